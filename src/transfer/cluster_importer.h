#pragma once

#include <optional>
#include <set>
#include <string_view>
#include <vector>

#include "base/clock.h"
#include "base/result.h"
#include "rdb/encoded_key.h"
#include "rdb/value.h"
#include "transfer/import_target.h"

namespace keelkv::transfer {

// Writes keys to a running cluster through its client protocol, and carries on through failovers
// and slot moves. Each key appears at once and whole, and replaces a key of the same name. No write
// executes after finish() has succeeded.
class ClusterImporter {
 public:
  explicit ClusterImporter(client::ClusterOptions options)
      : target_(make_cluster_target(std::move(options))) {}
  explicit ClusterImporter(std::unique_ptr<ImportTarget> target) : target_(std::move(target)) {}

  // Call it first. Fails if the cluster has keys, unless `allows_existing_keys`.
  Status connect(bool allows_existing_keys);

  // Makes a value that has expired on the target leave a key of the same name as it is.
  void keep_keys_of_expired_values() { keeps_keys_of_expired_values_ = true; }

  // Copies `value`. It is durable only after finish(). Skips a key that expired before connect().
  Status add_key(std::string_view name, const rdb::ValueView& value,
                 std::optional<UnixMilliseconds> deadline);
  // Precondition: key.exists().
  Status add_key(const store::Key& key);
  // Decodes `key` only if it is too large for one command.
  Status add_key(rdb::EncodedKey& key);
  // These load the code into every shard.
  Status add_function_library(std::string_view source);
  Status add_scripts(const std::set<std::string>& sources);
  Status finish();

  std::uint64_t get_key_count() const { return key_count_; }
  std::uint64_t get_expired_key_count() const { return expired_key_count_; }

 private:
  void read_target_clock();
  // Returns false if the key has expired.
  bool count_key(std::optional<UnixMilliseconds> deadline);
  Status add_payload(std::string_view name, std::string payload,
                     std::optional<UnixMilliseconds> deadline);
  Status add_key_by_rename(std::string_view name, const rdb::ValueView& value,
                           std::optional<UnixMilliseconds> deadline);

  std::unique_ptr<ImportTarget> target_;
  // Both this machine's clock and the target's have reached this time. It stays 0 if the target
  // refuses TIME; the target then drops the expired keys itself.
  UnixMilliseconds start_time_ = 0;
  bool keeps_keys_of_expired_values_ = false;
  std::vector<client::Request> batch_;
  std::size_t batch_bytes_ = 0;
  std::uint64_t key_count_ = 0;
  std::uint64_t expired_key_count_ = 0;
};

}  // namespace keelkv::transfer
