#pragma once

#include <memory>

#include "backup/s3_credentials.h"

namespace keelkv::backup {

struct S3Request {
  const char* method = "GET";
  // libcurl 7.88 signs the URL as it is, so the path and the query must be in the canonical form of
  // Signature Version 4: encoded by encode_uri_component(), with the parameters sorted by name.
  std::string url;
  std::string_view body;  // Only a PUT has one.
  std::string condition_header = {};
};

struct S3Reply {
  long status_code = 0;
  std::string body;
  std::string etag;
};

// Percent-encodes every byte except letters, digits and "-._~".
std::string encode_uri_component(std::string_view text);

// A libcurl handle, which keeps its connection open between requests. Not thread-safe.
class S3Connection {
 public:
  S3Connection();

  // Blocks. Fails with kUnavailable if a retry may help. An HTTP error status is no failure.
  Result<S3Reply> send_request(const ArchiveLocation& location, const S3Credentials& credentials,
                               const S3Request& request);

 private:
  std::unique_ptr<void, void (*)(void*)> handle_;
};

}  // namespace keelkv::backup
