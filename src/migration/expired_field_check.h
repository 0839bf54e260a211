// A source's stream is not exact for a command that names a hash field between its expiry and its
// deletion. See journal/source-clock-offset.md.
//
// - HPERSIST and HPEXPIREAT are replicated with all their fields, also the expired ones. The target
//   ignores deadlines while it migrates, so it revives those. A condition such as XX, or a SORT,
//   then has another result there.
// - HSETEX is replicated after an HDEL, which drops the key's deadline with its last field.
// - Valkey keeps an expired field that an HDEL names, and with it the key and the key's deadline.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "migration/source.h"

namespace keelkv::migration {

// Asks the source for the deadlines that such commands may have falsified, and sets them on the
// target. It works in rounds. A round's answers apply once the target has reached an offset that
// follows them, except for those that were written meanwhile, which the next round asks for again.
class ExpiredFieldCheck {
 public:
  // The arguments must outlive the check.
  ExpiredFieldCheck(client::ClusterClient& source, client::ClusterClient& target,
                    const SourceShard& shard)
      : source_(source), target_(target), shard_(shard) {}

  // Call this when a snapshot replaces the target's keys.
  void clear();
  // See ReplicationInfo::keeps_expired_fields.
  void set_source_keeps_expired_fields(bool keeps_fields) { keeps_expired_fields_ = keeps_fields; }
  // Discards the answers, which may belong to another history. Call it for each new stream.
  void restart_round();
  // Call this for each write of the stream, in order. An error says why only a new snapshot can
  // reproduce the write.
  Status record_write(const client::Request& write);
  // Returns the writes that correct the deadlines on a target that has exactly the writes up to
  // `offset`. If the source has no later write, no key of the target remains unchecked.
  Result<std::vector<client::Request>> find_repairs(std::int64_t offset);
  bool has_unchecked_deadlines() const {
    return !unchecked_.empty() || !round_.empty() || !absent_keys_.empty();
  }

 private:
  using Key = std::pair<Slot, std::string>;
  // Without a value, this stands for the deadline of the key itself.
  using Field = std::optional<std::string>;
  // Has the source's reply to HPEXPIRETIME or PEXPIRETIME for each field, if there is one.
  using Deadlines = std::map<Key, std::map<Field, std::optional<std::int64_t>>>;

  void add_unchecked_field(const Key& key, const Field& field);
  void discard_answer(const Key& key, const Field& field);
  void forget_key(const Key& key);
  void record_transfer(const Key& source_key, const Key& destination_key);
  Status check_sort_patterns(const client::Request& sort) const;
  Status start_round();
  void record_absent_keys();
  void finish_round(std::vector<client::Request>& repairs);

  client::ClusterClient& source_;
  client::ClusterClient& target_;
  const SourceShard& shard_;
  bool keeps_expired_fields_ = false;
  bool has_topology_ = false;
  std::optional<Key> deleted_field_key_;  // This is set if the previous write was an HDEL.
  Deadlines unchecked_;
  std::size_t unchecked_bytes_ = 0;
  Deadlines round_;
  std::int64_t round_offset_ = 0;
  // These hashes have only expired fields on the source, and do not exist on the target. Each is
  // checked again after its next write, which at the latest is the deletion of those fields.
  std::set<Key> absent_keys_;
};

}  // namespace keelkv::migration
