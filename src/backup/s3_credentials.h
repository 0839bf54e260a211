#pragma once

#include "backup/object_store.h"

namespace keelkv::backup {

struct S3Credentials {
  std::string access_key_id;
  std::string secret_access_key;
  std::string session_token;  // It is empty for permanent credentials.

  bool operator==(const S3Credentials&) const = default;
};

// Uses the first of these that is set: location.s3_credentials_file, AWS_ACCESS_KEY_ID with its
// related variables, and AWS_SHARED_CREDENTIALS_FILE.
Result<S3Credentials> read_s3_credentials(const ArchiveLocation& location);

}  // namespace keelkv::backup
