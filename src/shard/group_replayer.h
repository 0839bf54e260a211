#pragma once

#include <atomic>
#include <memory>

#include "shard/record_group.h"
#include "shard/replay_limits.h"
#include "store/task_runner.h"

namespace keelkv::shard {

// Applies the committed records of record groups. Another thread assembles each result on a fork,
// so the caller does a bounded amount of work per record.
class GroupReplayer {
 public:
  // By default, apply_record() assembles results itself.
  explicit GroupReplayer(
      store::TaskRunner runner = [](store::BackgroundTask task) { task(); },
      ReplayLimits limits = {})
      : task_runner_(std::move(runner)), limits_(std::move(limits)) {}
  GroupReplayer(const GroupReplayer&) = delete;
  GroupReplayer& operator=(const GroupReplayer&) = delete;
  ~GroupReplayer() { discard_group(); }

  // `database` must outlive the open group. `record` has the bytes of a GroupRecord.
  Status apply_record(store::Database& database, std::string_view record);
  // Passes waiting fragments on. Call it after each task has ended.
  void continue_assembly();
  // While this is true, the caller must not begin another entry.
  bool is_behind() const;

  bool has_open_group() const { return group_ != nullptr; }
  // Continues a group that this copy began as the primary. If the log has its commit record, the
  // group already has the result, so its fragments are skipped.
  void adopt_group(std::unique_ptr<RecordGroup> group) { group_ = std::move(group); }
  void discard_group();

 private:
  struct Assembly {
    Assembly(store::Database& database, const ForkKeys& keys) : fork(database, keys.shared) {}
    Status apply_records(const std::vector<std::string>& records);

    // The other members belong to the task while this is true.
    std::atomic<bool> is_running = false;
    store::Fork fork;
    Status status;
  };

  Status commit_group(store::Database& database, std::string_view effects);
  void discard_assembly();

  store::TaskRunner task_runner_;
  const ReplayLimits limits_;
  std::unique_ptr<RecordGroup> group_;
  std::shared_ptr<Assembly> assembly_;  // This is null for an adopted group, and after a failure.
  // A failure matters only if the group commits. A result that does not fit usually aborts.
  Status assembly_status_;
  std::vector<std::string> waiting_records_;
  std::size_t waiting_bytes_ = 0;
  bool is_prepared_ = false;
};

}  // namespace keelkv::shard
