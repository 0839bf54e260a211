#include "store/part_locks.h"

#include "base/injection.h"
#include "base/protobuf.h"
#include "store/database_state.h"
#include "store/effect_applier.h"

namespace keelkv::store {
namespace {

// Passes on everything but creations while it exists. The events of a part have those already, in
// the order of its commands.
class CreationFilter final : public KeyObserver {
 public:
  explicit CreationFilter(DatabaseState& state) : state_(state), observer_(state.observer) {
    if (observer_ != nullptr) state_.observer = this;
  }
  CreationFilter(const CreationFilter&) = delete;
  CreationFilter& operator=(const CreationFilter&) = delete;
  ~CreationFilter() override { state_.observer = observer_; }

  void on_key_changed(std::string_view name) override { observer_->on_key_changed(name); }
  void on_all_keys_changed() override { observer_->on_all_keys_changed(); }
  void on_key_expired(std::string_view name) override { observer_->on_key_expired(name); }
  void on_hash_fields_expired(std::string_view name, bool is_key_deleted) override {
    observer_->on_hash_fields_expired(name, is_key_deleted);
  }

 private:
  DatabaseState& state_;
  KeyObserver* const observer_;
};

}  // namespace

std::vector<LockRecord> PartLocks::list_locks() {
  transaction_.depend_on_all_writes();
  std::vector<LockRecord> records;
  for (const auto& [name, part] : state_.key_locks.get_parts()) records.push_back(part);
  return records;
}

const LockRecord* PartLocks::find_lock(const AttemptId& attempt, Slot slot) {
  const std::string name = make_lock_name(attempt, slot);
  transaction_.open_metadata(name);
  const KeyLocks::Parts& parts = state_.key_locks.get_parts();
  const auto part = parts.find(name);
  return part == parts.end() ? nullptr : &part->second;
}

void PartLocks::wait_for_key(const KeyLocation& location, bool is_write) {
  if (!state_.key_locks.is_empty()) transaction_.wait_for_key_lock(location, is_write);
}

void PartLocks::wait_for_claim(const KeyLocation& location, bool is_write) {
  LockConflict& conflict = transaction_.prepare_lock_conflict();
  conflict.keys.push_back({location.hash, is_write});
  conflict.oldest_age = AttemptId();
  conflict.oldest_key = {location.table, std::string(location.name)};
  transaction_.wait_reason_ = WaitReason::kLock;
}

void PartLocks::wait_for_all_locks() {
  transaction_.wait_for_locks(0, kMetadataTable, /*is_write=*/true);
}

LockConflict* PartLocks::find_conflict() {
  return transaction_.wait_reason_ == WaitReason::kLock ? &state_.key_locks.get_conflict()
                                                        : nullptr;
}

void PartLocks::cancel_wait() {
  state_.key_locks.count_refusal();
  transaction_.roll_back();
  transaction_.wait_reason_ = WaitReason::kNone;
  state_.key_locks.get_conflict() = {};
}

void PartLocks::add_lock(LockRecord& record) {
  record.lsn = transaction_.lsn_;
  const std::string name = make_lock_name(record.attempt, record.slot);
  Key key = transaction_.open_metadata(name);
  transaction_.set_string(key, ProtobufCodec<LockRecord>::encode(record));
}

Result<std::vector<KeyspaceEvent>> PartLocks::commit_lock(const AttemptId& attempt, Slot slot,
                                                          std::string_view further_effects) {
  const std::string name = make_lock_name(attempt, slot);
  Key key = transaction_.open_metadata(name);
  Result<LockRecord> record = ProtobufCodec<LockRecord>::decode(key.get_string());
  if (!record) return std::unexpected(record.error());
  transaction_.delete_key(key);
  const CreationFilter filter(state_);
  UndoLog& undo_log = state_.undo_log;
  const std::uint64_t first_sequence = undo_log.get_end_sequence();
  KEELKV_RETURN_IF_ERROR(EffectApplier(transaction_).apply_prepared_effects(record->effects));
  KEELKV_RETURN_IF_ERROR(EffectApplier(transaction_).apply_prepared_effects(further_effects));
  // The client may have its reply already, so no read may take the versions from before.
  if (!reach_injection_point("bug_read_version_before_release")) {
    for (auto sequence = first_sequence; sequence < undo_log.get_end_sequence(); ++sequence)
      undo_log.get(sequence).is_old_version_stale = true;
  }
  return std::move(record->events);
}

void PartLocks::abort_lock(const AttemptId& attempt, Slot slot) {
  const std::string name = make_lock_name(attempt, slot);
  Key key = transaction_.open_metadata(name);
  transaction_.delete_key(key);
}

void PartLocks::abort_locks_in(const SlotSet& slots) {
  for (const LockRecord& part : list_locks()) {
    if (KeyLocks::is_part_in(part, slots)) abort_lock(part.attempt, part.slot);
  }
}

}  // namespace keelkv::store
