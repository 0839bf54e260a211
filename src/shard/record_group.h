// A record group logs one write that executes on a store::Fork. Other records lie between its own:
//
//   begin     names the keys. The write is ordered here, and the keys that it writes are locked.
//   fragment  holds a part of the write's effects, which every copy applies to its own fork.
//   prepare   ends an entry. A replica applies no further entry until its fork is complete.
//   commit    moves the written keys from the fork to the database, and unlocks them.
//   abort     only unlocks them. A new primary logs it for a group that it finds open.
//
// At most one group is open at a time. See journal/large-commands.md.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/slot.h"
#include "shard/record_type.h"
#include "store/fork.h"

namespace keelkv::shard {

struct ForkKeys {
  // Returns the slots that must not move while the record group is open. A request with keys of
  // several slots needs all slots on its shard, and its receipt is ordered with all of them.
  SlotSet get_pinned_slots() const;

  // These are the keys that the fork starts with.
  std::vector<store::KeyName> shared;
  // These are the keys that the request may write. Without any, it needs no record group.
  std::vector<store::KeyName> locked;
};

std::string encode_group_record(RecordType type, std::string_view payload = {});
std::string encode_begin_record(const ForkKeys& keys);
Result<ForkKeys> decode_begin_record(std::string_view record);
// These two compress and decompress the effects.
std::string encode_fragment_record(const store::Fragment& fragment);
Status decode_fragment_record(std::string_view record, store::Fragment& fragment);

// Describes what an open record group holds in a database: its locks, and its result once that is
// complete.
class RecordGroup {
 public:
  // Locks the keys. `database` must outlive the group.
  RecordGroup(store::Database& database, std::vector<store::KeyName> locked_keys);
  RecordGroup(const RecordGroup&) = delete;
  RecordGroup& operator=(const RecordGroup&) = delete;
  ~RecordGroup();

  const std::vector<store::KeyName>& get_locked_keys() const { return locked_keys_; }
  void set_locked(bool is_locked);

  // Counts the memory of the unfinished result toward the database.
  void set_fork_bytes(std::size_t fork_bytes) { database_.set_fork_bytes(fork_bytes); }
  // Takes the result from `fork`.
  void stage_changes(store::Fork& fork);
  const std::optional<store::StagedChanges>& get_changes() const { return changes_; }

 private:
  store::Database& database_;
  const std::vector<store::KeyName> locked_keys_;
  std::optional<store::StagedChanges> changes_;
};

}  // namespace keelkv::shard
