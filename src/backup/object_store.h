// Stores an archive's objects in a directory or an S3-compatible bucket.
#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace keelkv::backup {

// Names are relative paths of letters, digits, '-' and '/'. Blocks. Thread-safe.
class ObjectStore {
 public:
  virtual ~ObjectStore() = default;

  // Creates or replaces the object, atomically and durably.
  virtual Status put_object(const std::string& name, std::string_view bytes) = 0;

  // Works like put_object(), for a name whose contents change. If the store has conditional writes,
  // a request of this call cannot take effect after a later call has succeeded.
  virtual Status replace_object(const std::string& name, std::string_view bytes) {
    return put_object(name, bytes);
  }

  // Returns whether a write can take effect after its call has returned, or its process has ended.
  virtual bool may_complete_writes_late() const { return false; }

  // Returns whether the name of any object starts with `prefix`, which has no '/'.
  virtual Result<bool> has_object_with_prefix(const std::string& prefix) = 0;

  // Fails with kNotFound if there is no such object.
  virtual Result<std::string> get_object(const std::string& name) = 0;

  // Returns, sorted, the names of the objects in `directory`, which ends with '/'.
  virtual Result<std::vector<std::string>> list_objects(const std::string& directory) = 0;

  // Succeeds if there is no such object.
  virtual Status delete_object(const std::string& name) = 0;

  // Reads the credentials and certificates again. Changes nothing on failure.
  virtual Status reload_credentials() { return {}; }
};

struct ArchiveLocation {
  std::string url;          // This is a directory, or s3://BUCKET[/PREFIX].
  std::string s3_endpoint;  // http[s]://HOST[:PORT]
  std::string s3_region = "us-east-1";
  std::string s3_ca_file;           // It is empty for the system's certificate authorities.
  std::string s3_credentials_file;  // See read_s3_credentials().
  std::string s3_profile = "default";
};

Result<std::unique_ptr<ObjectStore>> open_object_store(const ArchiveLocation& location);

}  // namespace keelkv::backup
