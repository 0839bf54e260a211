#pragma once

#include <deque>
#include <functional>

#include "shard/commit_tracker.h"

namespace keelkv::shard {

// Side effects of commands, such as notifications, which wait as their replies do.
class GatedActions final : private CommitTracker::Waiter {
 public:
  // `schedule_run` asks for a call of run_released().
  GatedActions(CommitTracker& tracker, std::function<void()> schedule_run)
      : tracker_(tracker), schedule_run_(std::move(schedule_run)) {}

  void add(const Dependency& dependency, std::move_only_function<void()> action);

  // Runs the leading actions that are released, and drops those that failed.
  void run_released();
  bool is_empty() const { return entries_.empty(); }

 private:
  struct Entry {
    Dependency dependency;
    ExecutionStamp stamp;
    std::move_only_function<void()> action;
  };

  void wake() override { schedule_run_(); }

  CommitTracker& tracker_;
  std::function<void()> schedule_run_;
  std::deque<Entry> entries_;
};

}  // namespace keelkv::shard
