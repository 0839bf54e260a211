#pragma once

#include <map>
#include <mutex>

#include "backup/object_store.h"
#include "base/checksum.h"

namespace keelkv::backup {

struct MemoryBucket {
  std::mutex mutex;
  std::map<std::string, std::string> objects;
  // This says whether a request fails depends only on these and on its name, not on the order of
  // threads.
  std::uint64_t failure_percent = 0;
  std::uint64_t failure_seed = 0;
  bool refuses_shard_objects = false;

  void delete_parity() {
    std::erase_if(objects, [](const auto& item) { return item.first.contains("/parity-"); });
  }
};

class MemoryStore final : public ObjectStore {
 public:
  explicit MemoryStore(MemoryBucket& bucket) : bucket_(bucket) {}

  // Half of the failed writes take effect, as when only the reply is lost.
  Status put_object(const std::string& name, std::string_view bytes) override {
    const std::lock_guard lock(bucket_.mutex);
    if (bucket_.refuses_shard_objects && name.starts_with("shard-"))
      return make_error(ErrorCode::kNoSpace, "no space for {}", name);
    const Status status = inject_failure(name);
    if (status || hash_name(name) / 100 % 2 == 0) bucket_.objects[name] = bytes;
    return status;
  }

  Result<std::string> get_object(const std::string& name) override {
    const std::lock_guard lock(bucket_.mutex);
    KEELKV_RETURN_IF_ERROR(inject_failure("get " + name));
    const auto object = bucket_.objects.find(name);
    if (object == bucket_.objects.end())
      return make_error(ErrorCode::kNotFound, "no object {}", name);
    return object->second;
  }

  Result<std::vector<std::string>> list_objects(const std::string& directory) override {
    const std::lock_guard lock(bucket_.mutex);
    KEELKV_RETURN_IF_ERROR(inject_failure(directory));
    std::vector<std::string> names;
    for (const auto& [name, bytes] : bucket_.objects) {
      if (name.starts_with(directory)) names.push_back(name);
    }
    return names;
  }

  Result<bool> has_object_with_prefix(const std::string& prefix) override {
    KEELKV_ASSIGN_OR_RETURN(const std::vector<std::string> names, list_objects(prefix));
    return !names.empty();
  }

  Status delete_object(const std::string& name) override {
    const std::lock_guard lock(bucket_.mutex);
    KEELKV_RETURN_IF_ERROR(inject_failure("delete " + name));
    bucket_.objects.erase(name);
    return {};
  }

 private:
  std::uint64_t hash_name(const std::string& name) const {
    return compute_checksum(name, bucket_.failure_seed);
  }

  Status inject_failure(const std::string& name) const {
    if (hash_name(name) % 100 >= bucket_.failure_percent) return {};
    return make_error(ErrorCode::kUnavailable, "injected failure of {}", name);
  }

  MemoryBucket& bucket_;
};

}  // namespace keelkv::backup
