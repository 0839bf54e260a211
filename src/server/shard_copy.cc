#include "server/shard_copy.h"

#include <tuple>

#include "base/logging.h"
#include "control/control_plane.h"
#include "server/client_port.h"
#include "server/executor/migration_commands.h"
#include "server/memory/replay_memory_guard.h"
#include "store/database_state.h"
#include "store/heap.h"

namespace keelkv::server {
namespace {

constexpr std::string_view kUnloadedProblem =
    "the copy stays empty, because it does not fit below its node's max_memory";

shard::ShardOptions make_shard_options(const ClientPort& port,
                                       const control::CopyAssignment& assignment) {
  return {.node_name = port.get_node().self.name,
          .session = {.shard_id = assignment.shard_id,
                      .seeds = assignment.log_seeds,
                      .is_eligible = !port.get_worker().is_shutting_down(),
                      .election_rank = assignment.election_rank},
          .initial_slots = assignment.initial_slots,
          .reply_timeout = port.get_node().configuration.server.write_timeout};
}

control::CopyRole get_copy_role(shard::Role role) {
  if (role == shard::Role::kLoading) return control::CopyRole::kLoading;
  return role == shard::Role::kPrimary ? control::CopyRole::kPrimary : control::CopyRole::kReplica;
}

}  // namespace

ShardCopy::ShardCopy(ClientPort& port, const control::CopyAssignment& assignment)
    : port_(port),
      assignment_(assignment),
      state_hook_(port.get_worker().get_loop(), [this] { publish_state(); }),
      background_hook_(port.get_worker().get_loop(), [this] { start_background_work(); }),
      background_job_(port.get_worker().get_loop().get_background_scheduler(),
                      [this] { run_background_step(); }),
      background_timer_(port.get_worker().get_loop(), [this] { background_hook_.schedule(); }),
      shard_(make_shard_options(port, assignment), port.get_worker().get_log_client(), *this),
      snapshots_(port.get_worker().get_loop(), shard_, *port.get_node().snapshots) {
  snapshots_.apply_topology(port.get_topology());
}

ShardCopy::~ShardCopy() { account_memory(0); }

void ShardCopy::apply_assignment(const control::CopyAssignment& assignment) {
  snapshots_.apply_topology(port_.get_topology());
  if (assignment == assignment_) return;
  assignment_ = assignment;
  shard_.get_log_session().set_election_rank(assignment.election_rank);
  shard_.get_log_session().set_seeds(assignment.log_seeds);
}

void ShardCopy::set_unloaded(bool is_unloaded) {
  if (is_unloaded == shard_.get_rebuilder().is_unloaded()) return;
  if (is_unloaded) {
    log_warning("shard {}: {}", shard_.get_id(), kUnloadedProblem);
    snapshots_.cancel_load();
  }
  shard_.get_rebuilder().set_unloaded(is_unloaded);
}

void ShardCopy::tick(MonotonicTime now) {
  shard_.tick();
  if (!shard_.is_offloaded()) account_memory(static_cast<std::int64_t>(shard_.get_memory_bytes()));
  if (now - latency_window_start_ < kLatencyWindow) return;
  latency_window_start_ = now;
  commit_latency_p99_ = {};
  if (Histogram& latency = shard_.get_commit_latency(); latency.get_count() > 0) {
    commit_latency_p99_ = Duration(latency.get_quantile(0.99));
    port_.get_worker().get_commit_latency().merge(std::exchange(latency, {}));
  }
}

const ShardCopy::DataStatistics& ShardCopy::get_committed_statistics() {
  const store::Database* const database = shard_.find_database();
  if (database == nullptr) return committed_statistics_;
  const UncommittedStatistics current{shard_.get_applied_lsn(),
                                      {database->get_statistics(), database->get_memory_bytes()}};
  if (!uncommitted_statistics_ || current.lsn <= shard_.get_commit_lsn()) {
    uncommitted_statistics_ = current;
  }
  if (uncommitted_statistics_->lsn <= shard_.get_commit_lsn()) {
    committed_statistics_ = std::exchange(*uncommitted_statistics_, current).statistics;
  }
  return committed_statistics_;
}

Lsn ShardCopy::find_last_change_lsn() {
  const store::Database* const database = shard_.find_database();
  if (database == nullptr) return last_change_lsn_;
  const std::uint64_t digest = database->get_ordered_digest();
  if (std::exchange(last_digest_, digest) != digest) {
    last_change_lsn_ = shard_.get_applied_lsn();
  }
  // A copy can load a snapshot and apply a flush between two calls.
  if (shard_.get_role() == shard::Role::kLoading) last_digest_.reset();
  return last_change_lsn_;
}

void ShardCopy::fill_committed_digest(control::CopyStatus& status) {
  // Every data node is told of each change of the digest, so this bounds their rate.
  constexpr Duration kMinStallDuration = 250ms;
  const MonotonicTime now = MonotonicClock::now();
  if (std::exchange(reported_commit_lsn_, status.commit_lsn) != status.commit_lsn)
    commit_change_time_ = now;
  if (status.role == control::CopyRole::kLoading) {
    primary_epoch_ = 0;
    return;
  }
  if (status.role == control::CopyRole::kPrimary) primary_epoch_ = status.epoch;
  const log::SessionStatus& log_status = shard_.get_log_session().get_status();
  const store::Database* const database = shard_.find_database();
  if (database == nullptr || now - commit_change_time_ < kMinStallDuration ||
      (log_status.has_live_leader && log_status.space_level < SpaceLevel::kCritical)) {
    return;
  }
  if (const auto digest = database->find_committed_digest()) status.committed_digest = *digest | 1;
  status.was_commit_primary = primary_epoch_ == status.commit_epoch;
}

control::CopyStatus ShardCopy::get_status() {
  const log::SessionStatus& log_status = shard_.get_log_session().get_status();
  const DataStatistics& statistics = get_committed_statistics();
  const shard::SlotState& slots = shard_.get_slot_ownership().get_state();
  control::CopyStatus status;
  status.shard_id = shard_.get_id();
  status.role = get_copy_role(shard_.get_role());
  status.epoch = shard_.get_epoch();
  status.applied_lsn = shard_.get_applied_lsn();
  status.commit_lsn = shard_.get_commit_lsn();
  status.commit_epoch = shard_.get_log_session().get_commit_position().epoch;
  status.snapshot_lsn = log_status.snapshot.lsn;
  status.snapshot_epoch = log_status.snapshot.epoch;
  status.trim_lsn = log_status.trim_lsn;
  status.log_bytes = log_status.log_bytes;
  status.last_change_lsn = find_last_change_lsn();
  status.key_count = statistics.database.key_count;
  status.memory_bytes = statistics.memory_bytes;
  status.saved_bytes = statistics.database.saved_bytes;
  status.command_count = port_.get_statistics().command_count;
  status.commit_latency_p99 = commit_latency_p99_;
  if (status.role == control::CopyRole::kLoading && log_status.known_commit_lsn > 0) {
    status.load_percent = std::min<Lsn>(99, 100 * status.applied_lsn / log_status.known_commit_lsn);
  }
  status.log_members = log_status.members;
  status.wrong_clocks = log::measure_clock_offsets(
      shard_.get_log_session(), shard_.get_options().node_name, control::kMinReportedClockOffset);
  status.commit_loss = log_status.commit_loss;
  status.used_view_mask = port_.get_view_usage().get_used_view_mask(MonotonicClock::now());
  status.is_forwarding = status.used_view_mask != 0 || port_.get_gateway().has_unanswered_request();
  status.owned_slots = slots.owned_slots;
  if (slots.owned_slots.empty()) status.log_lineage = shard_.get_log_session().encode_lineage();
  status.finished_move_id = slots.finished.attempt.move_id;
  status.latest_import_move_id = slots.latest_import.move_id;
  status.problem = port_.get_listener_problem().empty()
                       ? shard_.get_divergence_monitor().describe_problem(status.epoch)
                       : port_.get_listener_problem();
  if (shard_.get_rebuilder().is_unloaded()) status.problem = kUnloadedProblem;
  if (status.problem.empty()) status.problem = shard_.describe_move_problem();
  if (status.problem.empty() && status.role == control::CopyRole::kPrimary &&
      !shard_.is_offloaded())
    status.problem = describe_restore_lock(shard_.get_database());
  transaction_monitor_.fill_status(port_, port_.get_topology(), status);
  status.has_primary_diverged = shard_.get_divergence_monitor().has_primary_diverged(status.epoch);
  if (status.role == control::CopyRole::kPrimary) status.load = port_.get_load_sampler().get_load();
  status.load.worker_index = port_.get_worker().get_index();
  status.load.is_worker_saturated = port_.get_worker().is_saturated();
  fill_committed_digest(status);
  snapshots_.fill_status(status);
  return status;
}

ClusterVersion ShardCopy::get_cluster_version() const {
  return port_.get_topology().cluster_version;
}

void ShardCopy::handle_state_change() {
  *is_spare_ = shard_.get_role() != shard::Role::kPrimary && !shard_.get_primary_node().empty();
  port_.handle_shard_state_change();
  state_hook_.schedule();
}

void ShardCopy::handle_rollback() {
  uncommitted_statistics_.reset();
  port_.handle_shard_state_change();
  state_hook_.schedule();
}

void ShardCopy::publish_state() {
  port_.get_node().control_plane->report_copies({get_status()});
  port_.handle_shard_change();
}

void ShardCopy::handle_expiry(const shard::Dependency& dependency) {
  if (!port_.get_outbox().is_empty()) port_.publish_messages(dependency);
}

void ShardCopy::send_to_shard(ShardId shard_id, std::string message) {
  port_.get_node().control_plane->send_to_shard(shard_id, std::move(message));
}

std::function<void()> ShardCopy::make_background_waker() const {
  return [mailbox = port_.get_worker().get_loop().get_mailbox(), self = std::weak_ptr(self_)] {
    mailbox->post([self] {
      if (const auto copy = self.lock()) (*copy)->schedule_background_work();
    });
  };
}

void ShardCopy::run_task(shard::TaskLength length, store::BackgroundTask task) {
  NodeContext& node = port_.get_node();
  io::FairThreadPool& pool =
      length == shard::TaskLength::kShort ? node.short_task_pool : node.long_task_pool;
  const std::uint64_t queue_id =
      2 * port_.get_index() + (length == shard::TaskLength::kLongRead ? 1 : 0);
  pool.submit(queue_id, [task = std::move(task), wake = make_background_waker()]() mutable {
    task();
    wake();
  });
}

shard::ReplayLimits ShardCopy::get_replay_limits() {
  shard::ReplayLimits limits = make_replay_limits(port_.get_node(), is_spare_);
  limits.report_memory = [this] { update_memory_accounting(); };
  return limits;
}

// A reply takes up to twice its size, and a busy table has two shares. The tables of a node then
// take half of its free memory and 4% of max_memory. Crashed origins can add a third share.
std::uint64_t ShardCopy::get_max_stored_reply_bytes() const {
  constexpr std::uint64_t kMinBytes = 256 * kKiB;
  const std::uint64_t node_bytes =
      (port_.get_settings().max_memory_bytes / 100) + (port_.get_available_memory_bytes() / 8);
  return std::max(kMinBytes,
                  node_bytes / std::max<std::size_t>(port_.get_topology().local_copies.size(), 1));
}

void ShardCopy::handle_memory_overflow(Lsn lsn) {
  port_.get_node().control_plane->unload_copy(shard_.get_id(), lsn);
}

void ShardCopy::dispose_database(std::unique_ptr<store::Database> database) {
  // A sanitizer build, which has no jemalloc, frees it, so that real leaks stand out.
  if (KEELKV_USE_JEMALLOC && port_.get_node().is_exiting) {
    std::ignore = database.release();
    return;
  }
  port_.get_node().disposal_pool.submit(
      [database = std::move(database),
       permit = port_.get_node().snapshots->disposals.try_acquire(SIZE_MAX)]() mutable {
        database.reset();
        store::flush_thread_cache();
        store::release_free_pages();
      });
}

void ShardCopy::start_background_work() {
  shard_.run_released_actions();
  background_job_.schedule(io::BackgroundGroup::kMaintenance);
}

void ShardCopy::run_background_step() {
  if (shard_.run_background_step()) background_job_.schedule(io::BackgroundGroup::kMaintenance);
}

void ShardCopy::account_memory(std::int64_t bytes) {
  const auto group_bytes =
      static_cast<std::int64_t>(bytes == 0 ? 0 : shard_.get_database().get_state().fork_bytes);
  if (group_bytes != accounted_group_bytes_) {
    port_.get_node().open_group_bytes +=
        group_bytes - std::exchange(accounted_group_bytes_, group_bytes);
  }
  if (bytes == accounted_bytes_) return;
  port_.get_node().data_bytes += bytes - std::exchange(accounted_bytes_, bytes);
}

}  // namespace keelkv::server
