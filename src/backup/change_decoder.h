#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>

#include "backup/key_selector.h"
#include "shard/change_reader.h"

namespace keelkv::backup {

// Gets the name and the deadline of an idempotency token.
using TokenVisitor = std::function<void(std::string_view, UnixMilliseconds)>;

// Describes the flushes and the changes of selected keys that a shard::ChangeReader finds.
class ChangeDecoder {
 public:
  // Without `selector`, it finds only flushes. The first record must not be inside a record group.
  // If `report_key` is set, it gets the name of each changed key in place of a description.
  ChangeDecoder(std::optional<KeySelector> selector, const SlotSet& served_slots,
                std::function<void(std::string_view)> report_key = {},
                TokenVisitor report_token = {})
      : selector_(std::move(selector)),
        report_key_(std::move(report_key)),
        report_token_(std::move(report_token)),
        reader_(served_slots) {}

  // Returns a description of each flush and of each key that `record` changes. `time` is that of
  // the record. If the record releases a lock, `time` becomes that of the lock, because a restore
  // includes the change from the commit on, which lies between the two.
  Result<std::vector<std::string>> decode_record(std::string_view record, UnixMilliseconds& time);

 private:
  struct KeyChange {
    std::string description;
    std::size_t effect_count = 0;
  };

  bool is_selected(store::TableId table, std::string_view name) const;
  void track_lock(const store::KeyedEffect& change, UnixMilliseconds& time);
  void add_record_effect(const store::KeyedEffect& change);
  void add_fragment_effect(const store::KeyedEffect& change);
  void add_effect(std::string_view name, std::string_view description);
  void add_flush(const store::effect::ClearTables& flush);
  void finish_key_changes();

  const std::optional<KeySelector> selector_;
  const std::function<void(std::string_view)> report_key_;
  const TokenVisitor report_token_;
  shard::ChangeReader reader_;
  std::vector<std::string> descriptions_;
  std::map<std::string, KeyChange> key_changes_;
  std::map<std::string, UnixMilliseconds> times_by_lock_name_;
  bool has_released_unknown_lock_ = false;
  // These are the selected keys that the open group has locked.
  std::set<std::string, std::less<>> unreported_locked_keys_;
};

}  // namespace keelkv::backup
