#pragma once

#include <list>
#include <memory>
#include <optional>

#include "shard/group_writer.h"

namespace keelkv::shard {

// Runs the forked requests of one shard copy: several reads, and one write at a time.
class ForkScheduler {
 public:
  // A fragment holds about `fragment_bytes` of effects.
  ForkScheduler(ShardContext& context, std::size_t fragment_bytes)
      : context_(context), fragment_bytes_(fragment_bytes) {}

  bool can_start(const ForkKeys& keys) const;
  // The last transaction has opened the shared keys, and had `dependency`.
  void start_request(const ForkKeys& keys, std::shared_ptr<ForkedRequest> request,
                     const Dependency& dependency, MonotonicTime now);

  bool is_active() const { return !jobs_.empty() || writer_; }
  // Returns whether a request that had to wait may now succeed.
  bool run_step(MonotonicTime now);
  bool has_work() const { return writer_ && writer_->has_work() && context_.is_accepting_commands; }

  // Returns null unless the last logged record is inside a group.
  const RecordGroup* find_open_group() const {
    return writer_ && writer_->get_closing_lsn() == 0 ? &writer_->get_group() : nullptr;
  }
  bool has_open_group_in(const SlotSet& slots) const {
    return find_open_group() != nullptr && (writer_->get_pinned_slots() & slots).any();
  }

  // Interrupts all requests, after the records above `commit_lsn` were undone. Returns the group
  // that is open at that LSN, if any.
  std::unique_ptr<RecordGroup> interrupt_requests(Lsn commit_lsn);

 private:
  struct Job {
    std::shared_ptr<ForkExecution> execution;
    Dependency dependency;
    bool is_write = false;
  };

  std::optional<ForkOutcome> advance_job(Job& job, MonotonicTime now);

  ShardContext& context_;
  const std::size_t fragment_bytes_;
  std::list<Job> jobs_;
  // This remains until the group's closing record has committed.
  std::optional<GroupWriter> writer_;
};

}  // namespace keelkv::shard
