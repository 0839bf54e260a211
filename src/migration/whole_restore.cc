#include "migration/whole_restore.h"

#include <mutex>

#include "backup/archived_tokens.h"
#include "backup/timestamps.h"
#include "base/logging.h"
#include "migration/operations.h"
#include "migration/restore_lock.h"
#include "migration/shared_state_restore.h"

namespace keelkv::migration {
namespace {

constexpr std::size_t kMaxTokenBatchCount = 8192;
constexpr std::size_t kMaxTokenBatchBytes = 8 * kMiB;

class WholeRestore {
 public:
  WholeRestore(backup::Archive& archive, backup::RestoreOptions options,
               client::ClusterOptions cluster)
      : archive_(archive), options_(std::move(options)), lock_(std::move(cluster)) {}

  Result<backup::RestoreSummary> run(bool keeps_users) {
    KEELKV_RETURN_IF_ERROR(lock_.connect());
    KEELKV_ASSIGN_OR_RETURN(const backup::RestoreSummary plan, check_archive(/*only_plans=*/true));
    options_.allows_later_writes |= !options_.time;
    options_.time = plan.time;
    KEELKV_ASSIGN_OR_RETURN(const bool has_keys, examine_cluster());
    if (!keeps_users) KEELKV_RETURN_IF_ERROR(prepare_shared_state(plan));
    if (has_keys) KEELKV_RETURN_IF_ERROR(check_archive(/*only_plans=*/false));
    Result<backup::RestoreSummary> summary = load_contents();
    Status status = summary ? Status() : std::unexpected(summary.error());
    if (status)
      status = shared_state_ ? shared_state_->apply_and_release() : lock_.release(client_);
    if (shared_state_) shared_state_->delete_temporary_user();
    if (status) return summary;
    if (is_fenced(status.error()) || (is_locked_ && lock_.is_displaced()))
      return std::unexpected(make_takeover_error());
    if (is_locked_) {
      status.error().message +=
          "\nThe cluster refuses writes until the restore ends. Repeat the command, or run "
          "`keelkv restore --abort`";
    }
    return std::unexpected(status.error());
  }

 private:
  // Returns whether the cluster has keys. Fails if the restore must not delete them.
  Result<bool> check_keys() {
    KEELKV_ASSIGN_OR_RETURN(const auto sizes, client_.execute_on_all_shards({"DBSIZE"}));
    std::int64_t key_count = 0;
    for (const resp::Reply& size : sizes) key_count += size.integer;
    if (key_count == 0 || options_.allows_existing_keys) return key_count > 0;
    return make_error(ErrorCode::kAlreadyExists,
                      "the cluster has {} keys; --replace deletes all of them", key_count);
  }

  // Returns whether the cluster has keys that are worth keeping if the archive is unusable.
  Result<bool> examine_cluster() {
    KEELKV_ASSIGN_OR_RETURN(const Control control, read_control(client_));
    is_locked_ = control.phase == Phase::kRestoreLoading;
    if (is_locked_) return false;
    if (control.phase == Phase::kRestoreUnlocking) {
      KEELKV_RETURN_IF_ERROR(end_migration(client_, control));
      fmt::print("An interrupted restore had only to unlock the cluster, which is now done.\n");
    } else if (control.phase != Phase::kNone && !is_restore(control.phase)) {
      return make_error(ErrorCode::kAlreadyExists, "{}", describe_phase(control.phase));
    }
    return check_keys();
  }

  Result<backup::RestoreSummary> check_archive(bool only_plans) {
    backup::RestoreOptions check = options_;
    check.only_prepares_slots = true;
    check.only_plans = only_plans;
    return backup::restore_cluster(archive_, check);
  }

  Status prepare_shared_state(const backup::RestoreSummary& summary) {
    const std::optional<backup::ArchivedSharedState>& archived = summary.shared_state;
    if (!archived) {
      log_warning(
          "the archive lacks the ACL users and CONFIG values of {}, because it began later or "
          "release 0.4 or earlier wrote it; the cluster keeps its own, so check the rights of its "
          "default user before clients connect",
          backup::format_timestamp(summary.time));
      return {};
    }
    if (archived->certain_until && !options_.allows_later_writes) {
      return make_error(ErrorCode::kInvalidArgument,
                        "users or settings may have changed after {0}, and the archive does not "
                        "show whether before {1}; pass --time {0}, --allow-later-writes or "
                        "--keep-users",
                        backup::format_timestamp(*archived->certain_until),
                        backup::format_timestamp(summary.time));
    }
    return shared_state_.emplace(lock_, archived->state).check_users();
  }

  // This follows the rebuild of the first shard, so that a refused time changes nothing.
  Status lock_cluster() {
    const std::lock_guard lock(mutex_);
    if (lock_status_) return *lock_status_;
    lock_status_ = lock_.acquire([this]() -> Status {
      KEELKV_RETURN_IF_ERROR(check_keys());
      return {};
    });
    if (!*lock_status_) return *lock_status_;
    is_locked_ = true;
    lock_status_ = lock_.delete_contents(
        [this] { return shared_state_ ? shared_state_->prepare_load() : Status(); });
    return *lock_status_;
  }

  Status load_tokens(const SlotSet& slots, backup::RebuiltShard& shard) {
    const std::unique_ptr<transfer::ImportTarget> target = lock_.open_target();
    KEELKV_RETURN_IF_ERROR(
        target->retry_while_unavailable([&] { return target->refresh_topology(); }));
    std::vector<client::Request> batch;
    std::size_t batch_bytes = 0;
    for (const Slot slot : list_all_slots()) {
      if (!slots[slot]) continue;
      for (const store::Entry* token : backup::list_archived_tokens(shard, slot)) {
        std::optional<client::Request> request = backup::make_token_request(slot, *token);
        if (!request) continue;
        batch.push_back(*std::move(request));
        batch_bytes += token->get_string().size();
        if (batch.size() < kMaxTokenBatchCount && batch_bytes < kMaxTokenBatchBytes) continue;
        KEELKV_RETURN_IF_ERROR(target->execute_idempotent(std::exchange(batch, {})));
        batch_bytes = 0;
      }
    }
    return target->execute_idempotent(std::move(batch));
  }

  Result<backup::RestoreSummary> load_contents() {
    backup::RestoreOptions options = options_;
    options.open_target = [this] { return lock_.open_target(); };
    options.prepare_shard = [this](const SlotSet& slots, backup::RebuiltShard& shard) -> Status {
      KEELKV_RETURN_IF_ERROR(lock_cluster());
      return load_tokens(slots, shard);
    };
    KEELKV_ASSIGN_OR_RETURN(backup::RestoreSummary summary,
                            backup::restore_cluster(archive_, options));
    KEELKV_RETURN_IF_ERROR(lock_.finish_load());
    return summary;
  }

  backup::Archive& archive_;
  backup::RestoreOptions options_;
  std::optional<SharedStateRestore> shared_state_;

  RestoreLock lock_;
  client::ClusterClient& client_ = lock_.get_client();

  std::mutex mutex_;  // The thread that rebuilds the first shard locks the cluster.
  std::optional<Status> lock_status_;
  bool is_locked_ = false;
};

}  // namespace

Result<backup::RestoreSummary> restore_whole_cluster(backup::Archive& archive,
                                                     backup::RestoreOptions options,
                                                     client::ClusterOptions cluster,
                                                     bool keeps_users) {
  return WholeRestore(archive, std::move(options), std::move(cluster)).run(keeps_users);
}

}  // namespace keelkv::migration
