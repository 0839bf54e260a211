#include "server/snapshot/snapshot_agent.h"

#include <algorithm>

#include "base/injection.h"
#include "base/logging.h"

namespace keelkv::server {
namespace {

constexpr Duration kScheduleInterval = 1s;
constexpr Duration kRequestRetryInterval = 20ms;
// This is longer than the age of a session's status, which must reflect a snapshot before the next
// starts.
constexpr Duration kMinSnapshotInterval = 2s;
// A primary that could not check its snapshot has done much work, and will likely fail again.
constexpr Duration kUncheckedRetryInterval = 30s;
constexpr Duration kLoadPollInterval = 5ms;
constexpr Duration kLoadRetryInterval = 500ms;

// The limit applies to each data node. Scheduled snapshots run one at a time, which staggers them,
// until they are urgent.
constexpr std::size_t kMaxUploadCount = 4;
constexpr double kHighUrgency = 1.5;
constexpr std::size_t kMaxLoadCount = 4;

// Any copy takes the snapshot if the designated one has not done so after this long, plus the time
// that the data takes at the given rate.
constexpr Duration kTakeoverDelay = 60s;
constexpr std::uint64_t kTakeoverBytesPerSecond = 10 * kMiB;

// Each thread takes about 4 MiB for its buffers and its arena, which must remain a small part of
// the node's memory even during kMaxLoadCount loads.
std::size_t compute_load_thread_count(std::uint64_t max_memory_bytes) {
  constexpr std::uint64_t kNodeBytesPerThread = 256 * kMiB;
  return std::clamp<std::size_t>(max_memory_bytes / kNodeBytesPerThread, 1,
                                 std::max(std::thread::hardware_concurrency() / 2, 2U));
}

}  // namespace

double compute_snapshot_urgency(const config::SnapshotSettings& settings,
                                const log::SessionStatus& status, Lsn commit_lsn,
                                std::uint64_t data_bytes) {
  if (commit_lsn <= status.snapshot.lsn) return 0;
  const auto record_count = static_cast<double>(commit_lsn - status.snapshot.lsn);
  const double max_log_bytes =
      std::max<double>(settings.min_log_bytes, settings.log_ratio * data_bytes);
  return std::max(status.log_bytes_after_snapshot / max_log_bytes,
                  record_count / settings.max_log_record_count);
}

bool is_snapshot_taker(const control::ShardRoute& route, std::string_view node_name) {
  std::vector<const control::CopyAddress*> replicas;
  for (const control::CopyAddress& copy : route.copies) {
    if (copy.is_serving && &copy != &route.get_primary()) replicas.push_back(&copy);
  }
  const control::CopyAddress& taker =
      replicas.empty() ? route.get_primary() : *replicas[route.id % replicas.size()];
  return taker.node_name == node_name;
}

SnapshotAgent::SnapshotAgent(io::EventLoop& loop, shard::Shard& shard, SnapshotContext& context)
    : loop_(loop),
      shard_(shard),
      context_(context),
      schedule_timer_(loop, [this] { consider_snapshot(); }),
      load_timer_(loop, [this] { continue_load(); }) {
  schedule_timer_.start_after(kScheduleInterval);
}

void SnapshotAgent::apply_topology(const control::Topology& topology) {
  const control::ShardRoute* route = topology.find_shard(shard_.get_id());
  is_taker_ = route != nullptr && is_snapshot_taker(*route, context_.peer_context.node);
}

void SnapshotAgent::fill_status(control::CopyStatus& status) const {
  const Lsn newest_lsn = shard_.get_log_session().get_status().snapshot.lsn;
  status.snapshot_time = newest_snapshot_.lsn >= newest_lsn ? newest_snapshot_.time : 0;
  status.is_taking_snapshot = is_requested_ || job_ != nullptr;
  if (loader_ != nullptr) status.load_percent = loader_->get_percent();
  // A newer snapshot ends the problem, whichever copy took it.
  if (status.problem.empty() && newest_lsn <= problem_snapshot_lsn_) status.problem = problem_;
}

TransferOptions SnapshotAgent::make_transfer_options(TransferLimiter::Permit permit,
                                                     Lsn min_snapshot_lsn) const {
  TransferOptions options{.peer_context = context_.peer_context,
                          .shard_id = shard_.get_id(),
                          .max_memory_bytes = context_.max_memory_bytes,
                          .permit = std::move(permit)};
  auto members = shard_.get_log_session().get_status().members;
  std::ranges::stable_partition(members, [](const log::MemberStatus& member) {
    return member.health != log::MemberHealth::kUnreachable;
  });
  for (const log::MemberStatus& member : members) {
    if (member.snapshot_lsn < min_snapshot_lsn) continue;
    const log::NodeAddress& node = member.node;
    options.members.push_back({node.name, node.site, {node.host, node.port}});
  }
  return options;
}

void SnapshotAgent::report_problem(std::string problem) {
  if (problem != problem_) log_warning("shard {}: {}", shard_.get_id(), problem);
  problem_ = std::move(problem);
  problem_snapshot_lsn_ = shard_.get_log_session().get_status().snapshot.lsn;
}

void SnapshotAgent::request_snapshot() {
  if (job_ != nullptr) return;
  is_requested_ = true;
  schedule_timer_.start_after(0s);
}

// Returns how many uploads the node may run, this copy's included: 0 if no snapshot is due.
std::size_t SnapshotAgent::get_upload_limit(MonotonicTime now) {
  if (is_requested_) return kMaxUploadCount;
  const log::SessionStatus& status = shard_.get_log_session().get_status();
  const std::uint64_t data_bytes = shard_.get_database().get_memory_bytes();
  const double urgency =
      compute_snapshot_urgency(context_.settings, status, shard_.get_commit_lsn(), data_bytes);
  if (urgency < 1) {
    due_since_.reset();
    // The requester of a snapshot must see why it has failed.
    if (now >= next_scheduled_time_) problem_.clear();
    return 0;
  }
  // Without a primary, no digest would confirm the snapshot.
  if (!status.has_live_leader && status.space_level < SpaceLevel::kCritical) return 0;
  if (!due_since_ || due_since_->second != status.snapshot.lsn)
    due_since_ = {now, status.snapshot.lsn};
  const Duration takeover_delay = kTakeoverDelay + 1s * (data_bytes / kTakeoverBytesPerSecond);
  if (now < next_scheduled_time_ || (!is_taker_ && now < due_since_->first + takeover_delay))
    return 0;
  return urgency < kHighUrgency ? 1 : kMaxUploadCount;
}

void SnapshotAgent::consider_snapshot() {
  if (shard_.is_offloaded()) return schedule_timer_.start_after(1ms);
  if (job_ == nullptr && shard_.get_role() != shard::Role::kLoading &&
      shard_.get_commit_lsn() > 0) {
    if (auto permit = context_.uploads.try_acquire(get_upload_limit(MonotonicClock::now()))) {
      if (!shard_.reserve_snapshot_position()) {
        // Only a primary ends a record group, so the requester must not wait for this snapshot.
        is_requested_ &= !shard_.get_primary_node().empty();
        return schedule_timer_.start_after(kRequestRetryInterval);
      }
      is_requested_ = false;
      job_ = std::make_unique<SnapshotJob>(
          loop_, shard_, make_transfer_options(std::move(permit), /*min_snapshot_lsn=*/0),
          newest_snapshot_.lsn, context_.memory_budget,
          [this](Result<std::uint64_t> size_bytes) { handle_job_result(std::move(size_bytes)); });
    }
  }
  schedule_timer_.start_after(is_requested_ ? kRequestRetryInterval : kScheduleInterval);
}

void SnapshotAgent::handle_job_result(Result<std::uint64_t> size_bytes) {
  const std::unique_ptr<SnapshotJob> job = std::move(job_);
  const MonotonicTime now = MonotonicClock::now();
  next_scheduled_time_ = now + kMinSnapshotInterval;
  if (size_bytes) {
    newest_snapshot_.lsn = job->get_position().lsn;
    newest_snapshot_.time = job->get_timestamp();
    problem_.clear();
    log_info("shard {}: stored a snapshot at LSN {}: {} bytes in {:.2f} s", shard_.get_id(),
             newest_snapshot_.lsn, *size_bytes, to_seconds(now - job->get_start_time()));
  } else if (size_bytes.error().code == ErrorCode::kCancelled) {
    log_info("shard {}: snapshot cancelled: {}", shard_.get_id(), size_bytes.error().message);
  } else if (size_bytes.error().code == ErrorCode::kCorruption) {
    // The data in memory is not what the writes produced.
    shard_.get_rebuilder().report_corruption(size_bytes.error());
  } else {
    if (job->has_failed_replay()) next_scheduled_time_ = now + kUncheckedRetryInterval;
    report_problem("the last snapshot failed: " + size_bytes.error().message);
  }
}

void SnapshotAgent::load_snapshot(Lsn min_lsn) {
  load_min_lsn_ = min_lsn;
  loader_.reset();
  load_timer_.start_after(0s);
}

void SnapshotAgent::cancel_load() {
  loader_.reset();
  load_timer_.cancel();
}

void SnapshotAgent::continue_load() {
  load_timer_.start_after(kLoadPollInterval);
  if (loader_ == nullptr) {
    // The node may not have the memory for both a replaced database and its replacement.
    if (context_.disposals.is_in_use()) return;
    if (auto permit = context_.loads.try_acquire(kMaxLoadCount)) {
      load_start_time_ = MonotonicClock::now();
      loader_ = std::make_unique<SnapshotLoader>(
          make_transfer_options(std::move(permit), /*min_snapshot_lsn=*/1), load_min_lsn_,
          compute_load_thread_count(context_.max_memory_bytes));
    }
    return;
  }
  std::optional<Result<LoadedSnapshot>> result = loader_->poll();
  if (!result) return;
  loader_.reset();
  // The snapshot that was asked for can be lost with its members, in a forced recovery.
  load_min_lsn_ = shard_.get_log_session().get_status().snapshot.lsn;
  if (!*result && result->error().code == ErrorCode::kNotFound && load_min_lsn_ == 0) {
    *result = LoadedSnapshot{.database = std::make_unique<store::Database>()};
  }
  if (!*result) {
    report_problem("cannot load a snapshot: " + result->error().message);
    load_timer_.start_after(kLoadRetryInterval);
    return;
  }
  load_timer_.cancel();
  auto& [database, description, outcomes] = **result;
  newest_snapshot_.lsn = description.lsn;
  newest_snapshot_.time = description.timestamp;
  problem_.clear();
  log_info("shard {}: loaded the snapshot at LSN {}: {} keys, {} bytes of memory in {:.2f} s",
           shard_.get_id(), description.lsn, database->get_statistics().key_count,
           database->get_memory_bytes(), to_seconds(MonotonicClock::now() - load_start_time_));
  reach_injection_point("snapshot_before_install");
  shard_.get_rebuilder().install_database(std::move(database), {description.epoch, description.lsn},
                                          std::move(outcomes));
}

}  // namespace keelkv::server
