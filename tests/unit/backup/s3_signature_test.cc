#include "backup/s3_signature.h"

#include <gtest/gtest.h>

namespace keelkv::backup {
namespace {

// The example "GET Bucket (List Objects)" of Amazon's documentation, with its placeholder secret.
TEST(S3Signature, MatchesPublishedExample) {
  constexpr std::time_t kTime = 1'369'353'600;  // 2013-05-24T00:00:00Z
  HttpRequest request{.method = "GET", .path = "/", .query = "max-keys=2&prefix=J"};
  request.headers["host"] = "examplebucket.s3.amazonaws.com";
  sign_s3_request(request, {"id", "wJalrXUtnFEMI/K7MDENG/bPxRfiCYEXAMPLEKEY"}, "us-east-1", kTime);
  EXPECT_EQ(request.headers["authorization"],
            "AWS4-HMAC-SHA256 Credential=id/20130524/us-east-1/s3/aws4_request,"
            "SignedHeaders=host;x-amz-content-sha256;x-amz-date,"
            "Signature=34b48302e7b5fa45bde8084f4b7868a86f0a534bc59db6670ed5711ef69dc6f7");
}

}  // namespace
}  // namespace keelkv::backup
