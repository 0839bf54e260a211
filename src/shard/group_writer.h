#pragma once

#include <deque>
#include <memory>
#include <optional>

#include "shard/fragment_encoder.h"
#include "shard/shard_context.h"

namespace keelkv::shard {

// Logs the record group of one forked write, on the primary.
class GroupWriter {
 public:
  // Locks the keys and logs the begin record. The fork was created after the previous record.
  GroupWriter(ShardContext& context, const ForkKeys& keys, std::shared_ptr<ForkExecution> execution,
              MonotonicTime now);

  // Logs a bounded part of the result. Returns the outcome once the closing record, commit or
  // abort, is logged.
  std::optional<ForkOutcome> run_step(MonotonicTime now);
  // Returns whether another step can progress before the next commit, task or tick.
  bool has_work() const { return has_work_; }

  // Returns 0 until the closing record is logged.
  Lsn get_closing_lsn() const { return closing_lsn_; }
  const RecordGroup& get_group() const { return *group_; }
  const SlotSet& get_pinned_slots() const { return pinned_slots_; }

  // Ends the writer, after the records above `commit_lsn` were undone. Returns the group if it is
  // open at that LSN.
  std::unique_ptr<RecordGroup> take_open_group(Lsn commit_lsn);

 private:
  struct LoggedFragment {
    Lsn lsn = 0;
    std::size_t size_bytes = 0;
  };

  std::optional<ForkOutcome> check_result(MonotonicTime now);
  bool reserve_space();
  bool log_next_fragment();
  ForkOutcome commit_group();
  ForkOutcome abort_group(ForkOutcome outcome);

  ShardContext& context_;
  ForkExecution& execution_;
  std::unique_ptr<RecordGroup> group_;
  const SlotSet pinned_slots_;
  const Lsn begin_lsn_;
  const MonotonicTime begin_time_;
  // This is set once the result of the execution has been checked.
  std::optional<MonotonicTime> min_commit_time_;
  // This keeps `execution_` alive until the closing record is logged.
  std::optional<FragmentEncoder> encoder_;
  std::deque<LoggedFragment> uncommitted_fragments_;
  std::size_t uncommitted_bytes_ = 0;
  SpaceUsage usage_;
  bool is_out_of_space_ = false;
  bool has_work_ = false;
  Lsn closing_lsn_ = 0;
};

}  // namespace keelkv::shard
