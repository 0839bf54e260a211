#pragma once

#include "backup/replay_plan.h"
#include "shard/slot_ownership.h"
#include "store/database.h"

namespace keelkv::backup {

// One shard's data, rebuilt in memory from an archive.
class RebuiltShard {
 public:
  // A move froze `slots`, and the shard's state at `lsn` has their final contents.
  struct Freeze {
    shard::MoveAttempt attempt;
    SlotSet slots;
    Lsn lsn = 0;
  };

  // Rebuilds the state at `lsn`. `archive` and `plan` must outlive the result.
  static Result<RebuiltShard> rebuild_to(Archive& archive, const ReplayPlan& plan, Lsn lsn);

  // Applies further entries, up to `lsn` or until the shard owns one of `awaited_slots`.
  Status replay_to(Lsn lsn, const SlotSet& awaited_slots = {});

  const SlotSet& get_served_slots() const { return ownership_.get_served_slots(); }

  // Returns the replayed freezes, except those of moves that their target refused.
  const std::vector<Freeze>& get_freezes() const { return freezes_; }

  // Calls `function` in a read-only transaction that expires nothing.
  template <typename Function>
  auto read_database(Function function) {
    store::Transaction& transaction = database_->begin({.mode = store::TransactionMode::kReplica});
    auto result = function(transaction);
    std::ignore = transaction.finish();
    return result;
  }

  Status visit_keys(Slot slot, const std::function<Status(const store::Key&)>& visit);

 private:
  RebuiltShard(Archive& archive, const ReplayPlan& plan, std::unique_ptr<store::Database> database);

  Status apply_entry(const log::EntryView& entry);
  void load_ownership();

  Archive& archive_;
  const ReplayPlan& plan_;
  std::unique_ptr<store::Database> database_;
  Lsn applied_lsn_;
  Lsn digest_mismatch_lsn_ = 0;
  shard::SlotOwnership ownership_;
  std::vector<Freeze> freezes_;
};

}  // namespace keelkv::backup
