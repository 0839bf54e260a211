// AWS Signature Version 4, as S3 uses it.
#pragma once

#include <ctime>

#include "backup/http_client.h"

namespace keelkv::backup {

struct S3Credentials {
  std::string access_key_id;
  std::string secret_access_key;
  std::string session_token;  // Only with temporary credentials.
};

// Percent-encodes all but unreserved characters, and '/' unless `keep_slashes` is set.
std::string encode_uri(std::string_view text, bool keep_slashes);

// Adds the x-amz-* and authorization headers. `request` must have its host header.
void sign_s3_request(HttpRequest& request, const S3Credentials& credentials,
                     std::string_view region, std::time_t time);

}  // namespace keelkv::backup
