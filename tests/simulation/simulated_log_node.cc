#include "simulation/simulated_log_node.h"

#include "base/check.h"

namespace keelkv::simulation {
namespace {

constexpr std::uint64_t kUnlimitedDiskBytes = 1024 * kGiB;

// Small enough for every run to wrap the journal, evict from the cache and fill segments.
log::StorageOptions make_storage_options(const std::string& owner, std::uint64_t seed) {
  return {.owner = owner,
          .seed = seed,
          .journal_bytes = 256 * kKiB,
          .tail_cache_bytes = 16 * kKiB,
          .segment_bytes = 16 * kKiB,
          .chunk_bytes = 4 * kKiB};
}

}  // namespace

struct SimulatedLogNode::Process {
  Process(Scheduler& scheduler, Network& network, const Clock& clock, const log::NodeAddress& node)
      : thread(scheduler, clock),
        disk_thread(scheduler, clock),
        environment(network, thread, node) {}

  Thread thread;
  Thread disk_thread;
  SimulatedEnvironment environment;
  std::unique_ptr<log::DiskStorage> storage;
  log::SimulatedDiskExecutor executor;
  std::unique_ptr<log::LogService> service;
  std::array<Duration, log::kDiskQueueCount> queue_end_times{};
};

SimulatedLogNode::SimulatedLogNode(Scheduler& scheduler, Network& network, log::NodeAddress address,
                                   log::LogServiceOptions service_options,
                                   double max_clock_rate_error)
    : scheduler_(scheduler),
      network_(network),
      address_(std::move(address)),
      service_options_(std::move(service_options)),
      max_clock_rate_error_(max_clock_rate_error),
      clock_(std::in_place, scheduler, max_clock_rate_error),
      disk_(scheduler.draw_integer()) {}

SimulatedLogNode::~SimulatedLogNode() = default;

void SimulatedLogNode::start() {
  if (is_running()) return;
  disk_.clear_failure();
  process_ = std::make_unique<Process>(scheduler_, network_, *clock_, address_);
  Process& process = *process_;
  process.executor.set_submit_observer([this](log::DiskQueue queue) { schedule_disk_job(queue); });

  log::StorageOptions options = make_storage_options(address_.name, scheduler_.draw_integer());
  options.lease_duration = service_options_.lease_duration;
  if (varies_segment_size && options.seed % 2 != 0) options.segment_bytes = 512;
  if (varies_segment_size && options.seed % 3 == 0) options.large_entry_bytes = 128;
  if (large_entry_bytes) options.large_entry_bytes = *large_entry_bytes;
  options.handle_sync = [&process] { process.environment.request_poll(); };
  options.handle_failure = [this, &process](const Error&) {
    process.disk_thread.schedule({}, [this] { loses_power_on_failure_ ? lose_power() : kill(); });
  };
  auto storage = log::DiskStorage::open(disk_, process.executor, *proof_, std::move(options));
  if (!storage) {
    if (storage.error().code != ErrorCode::kNoSpace) {
      scheduler_.report_violation("{} cannot start: {}", address_.name, storage.error().message);
    }
    return process_.reset();
  }
  process.storage = *std::move(storage);
  scheduler_.trace("{} starts: {}, incarnation {:x}", address_.name,
                   log::get_start_kind_name(process.storage->get_start_kind()),
                   process.storage->get_incarnation() & 0xFFFF);
  log::LogServiceOptions service_options = service_options_;
  service_options.run_id = scheduler_.draw_integer() | 1;
  has_refused_directory_ = false;
  service_options.handle_foreign_directory = [this, &process](const Error&) {
    has_refused_directory_ = true;
    process.disk_thread.schedule({}, [this] { kill(); });
  };
  auto service =
      log::LogService::create(std::move(service_options), *process.storage, process.environment);
  if (!service) {
    scheduler_.report_violation("{} cannot start: {}", address_.name, service.error().message);
    return process_.reset();
  }
  process.service = *std::move(service);
  ++start_count_;
  process.environment.set_handler(*process.service, [&process] { process.storage->flush(); });
  process.environment.start_listening();
  process.thread.schedule_periodically(log::DiskStorage::kTickInterval,
                                       [&process] { process.storage->tick(); });
}

void SimulatedLogNode::kill() {
  if (is_running()) scheduler_.trace("{} stops", address_.name);
  process_.reset();
}

void SimulatedLogNode::pause_for(Duration duration) {
  if (is_running()) process_->thread.pause_for(duration);
}

void SimulatedLogNode::reset_random_connection() {
  if (is_running()) process_->environment.reset_random_connection();
}

void SimulatedLogNode::reset_remote_connections() {
  if (is_running()) process_->environment.reset_remote_connections();
}

void SimulatedLogNode::request_poll() {
  if (is_running()) process_->environment.request_poll();
}

Status SimulatedLogNode::bind_to_cluster(const std::string& cluster_id) {
  KEELKV_RETURN_IF_ERROR(process_->storage->bind_to_cluster(cluster_id));
  log::supersede_other_proofs(*proof_, cluster_id, address_.name,
                              [this](const auto& visit) { visit(*other_proof_); });
  return {};
}

void SimulatedLogNode::finalize_upgrade() {
  process_->storage->raise_cluster_version(kNewestClusterVersion);
}

void SimulatedLogNode::lose_power() {
  if (is_running()) process_->environment.go_silent();
  kill();
  disk_.lose_power();
  proof_ = std::make_unique<log::RestartProof>();
  other_proof_ = std::make_unique<log::RestartProof>();
  clock_.emplace(scheduler_, max_clock_rate_error_);
}

void SimulatedLogNode::fail_during_disk_write(bool loses_power) {
  loses_power_on_failure_ = loses_power;
  disk_.fail_after(1 + scheduler_.draw_index(8));
}

void SimulatedLogNode::stall_disk_for(Duration duration) {
  disk_stall_end_ = std::max(disk_stall_end_, scheduler_.get_time() + duration);
}

void SimulatedLogNode::limit_disk(std::optional<std::uint64_t> free_bytes) {
  disk_.set_capacity(free_bytes ? disk_.get_used_bytes() + *free_bytes : kUnlimitedDiskBytes);
}

void SimulatedLogNode::wipe_disk() {
  restore_disk(log::SimulatedFileSystem(scheduler_.draw_integer()));
}

void SimulatedLogNode::restore_disk(const log::SimulatedFileSystem& image) {
  kill();
  disk_ = image;
  limit_disk(std::nullopt);
}

void SimulatedLogNode::restore_machine(const MachineImage& image) {
  restore_disk(image.disk);
  proof_->incarnation = image.incarnation;
  proof_->run_number = image.run_number;
  proof_->synced_sequence = image.synced_sequence;
}

void SimulatedLogNode::remove_cluster_id() {
  kill();
  log::ManifestFiles files(disk_);
  log::Manifest manifest = files.load().value();
  manifest.cluster_id.clear();
  manifest.tracks_cluster_id = false;
  KEELKV_CHECK(files.store(manifest));
}

void SimulatedLogNode::switch_directory() {
  kill();
  if (!other_disk_) other_disk_ = disk_;
  std::swap(disk_, *other_disk_);
  std::swap(proof_, other_proof_);
}

void SimulatedLogNode::resume_image_after(Duration duration, bool keeps_local_connections) {
  scheduler_.schedule(duration,
                      [this, duration, image = copy_machine(), time = clock_->get_time()] {
                        restore_machine(image);
                        clock_->jump_by(time - clock_->get_time());
                        clock_->shift_unix_time(-duration / 1ms);
                        process_ = std::move(image_process_);
                        process_->environment.start_listening();
                        ++start_count_;
                        scheduler_.trace("{} resumes from its image", address_.name);
                      });
  image_process_ = std::move(process_);
  SimulatedEnvironment& environment = image_process_->environment;
  keeps_local_connections ? environment.reset_remote_connections()
                          : environment.close_connections();
  image_process_->thread.pause_for(duration);
  image_process_->disk_thread.pause_for(duration);
  start();
}

bool SimulatedLogNode::has_quarantined(ShardId shard_id, log::Position position) const {
  return is_running() &&
         std::ranges::any_of(process_->storage->get_quarantined_logs(), [&](const auto& log) {
           return log.second->get_manifest().shard == shard_id && log.second->contains(position);
         });
}

log::LogService* SimulatedLogNode::get_service() const {
  return is_running() ? process_->service.get() : nullptr;
}

log::DiskLog* SimulatedLogNode::find_log(ShardId shard_id) const {
  return is_running() ? process_->storage->find_log(shard_id) : nullptr;
}

bool SimulatedLogNode::is_synced() const { return is_running() && process_->storage->is_synced(); }

std::uint64_t SimulatedLogNode::get_write_sequence() const {
  return process_->storage->get_write_sequence();
}

std::uint64_t SimulatedLogNode::get_synced_sequence() const {
  return process_->storage->get_synced_sequence();
}

bool SimulatedLogNode::store_snapshot(ShardId shard_id, log::Position position) {
  log::DiskLog* log = find_log(shard_id);
  if (log == nullptr || process_->thread.is_paused() ||
      position.lsn <= log->get_snapshot_position().lsn ||
      !log->store_snapshot({.file_id = scheduler_.draw_integer() | 1, .position = position})) {
    return false;
  }
  process_->service->handle_snapshot_stored(shard_id);
  return true;
}

bool SimulatedLogNode::trim_to_snapshot(ShardId shard_id) {
  log::DiskLog* log = find_log(shard_id);
  if (log == nullptr || process_->thread.is_paused() ||
      log->get_snapshot_position().lsn <= log->get_start().lsn || !log->trim_to_snapshot()) {
    return false;
  }
  scheduler_.trace("{} trims shard {} to lsn {}", address_.name, shard_id, log->get_start().lsn);
  process_->service->handle_snapshot_stored(shard_id);
  return true;
}

void SimulatedLogNode::corrupt_snapshot(ShardId shard_id) {
  log::DiskLog& log = *find_log(shard_id);
  log.mark_snapshot_corrupt(log.get_contents().get_snapshot()->file_id);
  process_->service->handle_snapshot_stored(shard_id);
}

void SimulatedLogNode::corrupt_first_entry(ShardId shard_id) {
  const log::LogManifest& manifest = find_log(shard_id)->get_contents().get_manifest();
  disk_.flip_bit(log::get_segment_file_name(shard_id, manifest.segments.front().file_id), 0);
}

void SimulatedLogNode::copy_segments(ShardId shard_id, SimulatedLogNode& source) {
  const std::optional<log::ReadRequest> request = get_service()->make_catch_up_request(shard_id);
  schedule_copy_step(shard_id, [this, shard_id, &source, request]() -> Status {
    if (!request || !source.is_running()) return make_error(ErrorCode::kUnavailable, "no source");
    KEELKV_ASSIGN_OR_RETURN(
        const std::vector<log::SegmentRange> ranges,
        log::list_segment_ranges(*source.get_service(), *source.process_->storage, shard_id,
                                 *request, /*max_count=*/1));
    if (ranges.empty()) {
      get_service()->finish_segment_copy(shard_id, /*has_failed=*/false);
    } else {
      schedule_copy_step(shard_id, [this, shard_id, &source, range = ranges.front()] {
        return download_segment(shard_id, source, range);
      });
    }
    return {};
  });
}

void SimulatedLogNode::schedule_copy_step(ShardId shard_id, std::function<Status()> step) {
  process_->thread.schedule(scheduler_.draw_log_uniform_duration(100us, 20ms),
                            [this, shard_id, step = std::move(step)] {
                              if (!step())
                                get_service()->finish_segment_copy(shard_id, /*has_failed=*/true);
                            });
}

Status SimulatedLogNode::download_segment(ShardId shard_id, SimulatedLogNode& source,
                                          const log::SegmentRange& range) {
  const std::uint64_t file_id = scheduler_.draw_integer();
  const auto discard_on_failure = [this, shard_id, file_id](Status status) {
    if (!status) process_->storage->discard_file(log::get_segment_file_name(shard_id, file_id));
    return status;
  };
  return discard_on_failure([&]() -> Status {
    KEELKV_ASSIGN_OR_RETURN(auto writer,
                            log::SegmentFileWriter::create(disk_, shard_id, file_id, range));
    while (!writer.is_complete()) {
      KEELKV_ASSIGN_OR_RETURN(const std::string entry,
                              source.read_entry(shard_id, writer.get_end()));
      KEELKV_RETURN_IF_ERROR(writer.add_entries(entry));
    }
    KEELKV_ASSIGN_OR_RETURN(const log::CopiedSegment segment, writer.finish());
    schedule_copy_step(shard_id, [=, this, &source]() -> Status {
      KEELKV_RETURN_IF_ERROR(discard_on_failure(
          log::adopt_segment(*get_service(), *process_->storage, shard_id, segment)));
      copy_segments(shard_id, source);
      return {};
    });
    return {};
  }());
}

Result<std::string> SimulatedLogNode::read_entry(ShardId shard_id, log::Position previous) {
  log::DiskLog* log = find_log(shard_id);
  const Lsn lsn = previous.lsn + 1;
  if (log == nullptr || !log->get_contents().contains(previous) || lsn > log->get_end().lsn) {
    return make_error(ErrorCode::kNotFound, "{} has no lsn {}", address_.name, lsn);
  }
  const std::string_view cached = log->read_cached(lsn, log->get_end().lsn, /*max_bytes=*/1);
  if (!cached.empty()) return std::string(cached);
  const log::SegmentLocation location = log->get_contents().locate_entry(lsn);
  KEELKV_ASSIGN_OR_RETURN(
      auto reader,
      log::SegmentReader::open(disk_, log::get_segment_file_name(shard_id, location.file_id),
                               location.cursor));
  KEELKV_ASSIGN_OR_RETURN(const log::EntryView entry, reader.seek_entry(lsn));
  return std::string(entry.bytes);
}

// A job takes effect at the end of its duration, so a crash before that loses it.
void SimulatedLogNode::schedule_disk_job(log::DiskQueue queue) {
  Process& process = *process_;
  Duration& end_time = process.queue_end_times[static_cast<std::size_t>(queue)];
  end_time = std::max({end_time, scheduler_.get_time(), disk_stall_end_}) +
             scheduler_.draw_duration(min_sync_duration, max_sync_duration);
  process.disk_thread.schedule(end_time - scheduler_.get_time(), [&process, queue] {
    process.thread.schedule(10us,
                            [&process, completion = process.executor.run_job(queue)]() mutable {
                              completion();
                              process.environment.request_poll();
                            });
  });
}

}  // namespace keelkv::simulation
