// A source replicates HPERSIST and HPEXPIREAT with all their fields, also those that had expired.
// The target ignores deadlines while it migrates, so it revives such a field. The source's later
// HDEL repairs that, unless a cutover's pause stops it. See journal/source-clock-offset.md.
#pragma once

#include <map>
#include <string>

#include "migration/source.h"

namespace keelkv::migration {

// Asks the source which fields of such commands it lacks, and expires those on the target. It works
// in rounds. A round's answers apply once the target has reached an offset that follows them,
// except for the fields that were written meanwhile, which the next round asks for again.
class ExpiredFieldCheck {
 public:
  // `source` and `shard` must outlive the check.
  ExpiredFieldCheck(client::ClusterClient& source, const SourceShard& shard)
      : source_(source), shard_(shard) {}

  // Discards the answers, which may belong to another history. Call it for each new stream.
  void restart_round();
  // Call this for each write of the stream, in order.
  void record_write(const client::Command& command);
  // Returns the writes that expire revived fields on a target that has exactly the writes up to
  // `offset`. If the source has no later write, no field remains unchecked.
  Result<std::vector<client::Request>> find_repairs(std::int64_t offset);

 private:
  // Maps each key and field to whether the source has answered that it lacks the field.
  using Fields = std::map<std::string, std::map<std::string, bool>>;

  void add_unchecked_field(const std::string& key, const std::string& field);
  void record_transfer(const std::string& source_key, const std::string& destination_key);
  void forget_key(const std::string& key);
  Status start_round();
  void finish_round(std::vector<client::Request>& repairs);

  client::ClusterClient& source_;
  const SourceShard& shard_;
  bool has_topology_ = false;
  Fields unchecked_fields_;
  std::size_t unchecked_bytes_ = 0;  // This includes the fields that were forgotten.
  Fields round_fields_;
  std::int64_t round_offset_ = 0;
};

}  // namespace keelkv::migration
