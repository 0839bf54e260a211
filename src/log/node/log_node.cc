#include "log/node/log_node.h"

#include <atomic>
#include <csignal>
#include <cstdlib>
#include <list>
#include <thread>

#include "base/logging.h"
#include "base/random.h"
#include "base/release.h"
#include "config/peer_context.h"
#include "io/http_server.h"
#include "io/prometheus.h"
#include "io/reservation_service.h"
#include "io/tls.h"
#include "log/client/peer_environment.h"
#include "log/node/bulk_server.h"
#include "log/node/file_deleter.h"
#include "log/node/interrupt_core_monitor.h"
#include "log/node/node_metrics.h"
#include "log/node/open_file_monitor.h"
#include "log/node/paced_file_system.h"
#include "log/node/scrubber.h"
#include "log/node/segment_copier.h"
#include "log/node/snapshot_rate_controller.h"
#include "log/node/snapshot_synchronizer.h"
#include "log/node/sync_latency_monitor.h"
#include "log/node/thread_disk_executor.h"
#include "log/storage/posix_file_system.h"
#include "log/storage/quota_file_system.h"

namespace keelkv::log {
namespace {

constexpr std::size_t kMaxQueuedStatusBytes = kMiB;
// A snapshot is as large as the log that it replaces. It is written, and then read back.
constexpr std::uint64_t kMinSnapshotRateFactor = 3;
constexpr std::size_t kSnapshotRequestBytes = 128 * kKiB;
constexpr std::size_t kRebuildRequestBytes = kMiB;
constexpr std::size_t kMaxWritebackThreadCount = 8;
constexpr double kLoadBytesPerSecond = 2 * kMiB;
constexpr Duration kShutdownTimeout = 5s;

void start_thread(const char* name, std::function<void()> function) {
  std::thread([name, function = std::move(function)] {
    io::set_thread_name(name);
    function();
  }).detach();
}

[[noreturn]] void handle_disk_failure(const Error& error) {
  log_error("stopping after a disk failure: {}", error.message);
  std::_Exit(EXIT_FAILURE);
}

// Connects the log service to the network, the disk and the background threads.
class LogNode final : private ProtocolHandler {
 public:
  LogNode(const config::Configuration& configuration, const config::NodeConfiguration& node,
          io::PeerContext context)
      : configuration_(configuration),
        node_(node),
        context_(std::move(context)),
        loop_({.should_pin_thread = configuration.cluster.pin_threads}),
        executor_(loop_, {configuration.log.max_concurrent_syncs,
                          [this] { return interrupt_cores_.are_cores_idle(); }}),
        environment_(loop_, context_),
        tick_timer_(loop_, [this] { tick(); }),
        signal_watcher_(loop_, {SIGTERM, SIGINT, SIGHUP},
                        [this](int signal) { handle_signal(signal); }) {}

  Status start() {
    KEELKV_RETURN_IF_ERROR(open_storage());
    KEELKV_RETURN_IF_ERROR(create_service());
    create_background_components();
    KEELKV_RETURN_IF_ERROR(open_listeners());
    supersede_other_proofs(*proof_, storage_->get_cluster_id(), node_.name);
    KEELKV_ASSIGN_OR_RETURN(file_monitor_, OpenFileMonitor::create(node_.directory));
    log_info("log node {:?} serves {} logs on port {} after its {} start", node_.name,
             storage_->list_logs().size(), node_.peer_port,
             get_start_kind_name(storage_->get_start_kind()));
    return {};
  }

  [[noreturn]] void run() {
    start_thread("bulk", [this] {
      may_serve_logs_.wait(false);
      bulk_server_->run();
    });
    start_thread("snapshot-sync", [this] {
      may_serve_logs_.wait(false);
      synchronizer_->run();
    });
    start_thread("repair", [this] {
      may_serve_logs_.wait(false);
      repairer_->run();
    });
    start_thread("scrub", [this] { scrubber_->run(); });
    start_thread("file-check", [this] { handle_disk_failure(file_monitor_->wait_for_change()); });
    environment_.set_handler(*this);
    tick_timer_.start_periodic(DiskStorage::kTickInterval);
    loop_.run();

    // After a reboot, damage to the journal's last frame would look like a torn write.
    storage_->request_checkpoint();
    loop_.run_until([this] { return !storage_->is_checkpoint_requested(); },
                    MonotonicClock::now() + kShutdownTimeout);
    std::_Exit(exit_status_);
  }

 private:
  void handle_connected(ConnectionId connection) override {
    service_->handle_connected(connection);
  }

  void handle_disconnected(ConnectionId connection) override {
    service_->handle_disconnected(connection);
  }

  void handle_message(ConnectionId connection, std::string_view bytes) override {
    service_->handle_message(connection, bytes);
  }

  MonotonicTime poll() override {
    // The sync runs while the service feeds the replicas.
    storage_->flush();
    const MonotonicTime deadline = service_->poll();
    storage_->flush();
    if (!may_serve_logs_ && !service_->is_checking_identity()) {
      may_serve_logs_ = true;
      may_serve_logs_.notify_all();
    }
    return deadline;
  }

  void tick() {
    sync_monitor_.take_sample(executor_.get_sync_latency(), MonotonicClock::now());
    const StorageStatistics statistics = storage_->get_statistics();
    deleter_->set_urgent(statistics.is_nearly_full());
    snapshot_rate_.add_sample({.interval = DiskStorage::kTickInterval,
                               .total_appended_bytes = service_->get_counters().appended_bytes,
                               .snapshot_count = resources_->incoming_snapshots.count_snapshots(),
                               .is_space_low = statistics.is_space_low()});
    deleter_->set_min_rate(snapshot_rate_.get_peak_append_rate() * 3 / 2);
    resources_->is_under_load = snapshot_rate_.get_append_rate() >= kLoadBytesPerSecond;
    storage_->tick();
    if (storage_->get_cluster_version() >= kOldestClusterVersion) return;
    if (const auto old_node = context_.versions->find_unsupported_node(MonotonicClock::now()))
      refuse_upgrade(*old_node);
  }

  // The directory keeps its format version, so the release of `old_node` can open it again.
  void refuse_upgrade(std::string_view old_node) {
    if (std::exchange(exit_status_, EXIT_FAILURE) == EXIT_FAILURE) return;
    log_error("{}", io::describe_refused_upgrade(old_node));
    loop_.stop();
  }

  Status open_storage() {
    KEELKV_ASSIGN_OR_RETURN(directory_, open_data_directory(node_.directory));
    const std::uint64_t max_bytes = node_.max_disk_bytes;
    KEELKV_ASSIGN_OR_RETURN(file_system_,
                            apply_quota(*directory_, max_bytes != 0 ? max_bytes : UINT64_MAX));
    KEELKV_ASSIGN_OR_RETURN(
        proof_, map_restart_proof({configuration_.cluster.name, node_.name, node_.directory}));
    deleter_.emplace(*file_system_);
    auto storage = DiskStorage::open(*file_system_, executor_, *proof_, make_storage_options());
    if (!storage) {
      return make_error(storage.error().code, "cannot open {:?}: {}", node_.directory.native(),
                        storage.error().message);
    }
    storage_ = *std::move(storage);
    context_.versions->require_cluster_version(storage_->get_cluster_version());
    return {};
  }

  StorageOptions make_storage_options() {
    return {.owner = fmt::format("{}/{}", configuration_.cluster.name, node_.name),
            .seed = generate_random_integer(),
            .lease_duration = configuration_.log.lease_duration,
            .journal_bytes = round_up_to_block(configuration_.log.journal_bytes),
            .tail_cache_bytes = configuration_.log.tail_cache_bytes,
            .max_concurrent_syncs = configuration_.log.max_concurrent_syncs,
            .max_writeback_thread_count = kMaxWritebackThreadCount,
            .delete_file = [this](std::string name) { deleter_->delete_file(std::move(name)); },
            .handle_sync =
                [this] {
                  environment_.request_poll();
                  catalog_->handle_sync();
                },
            .handle_corruption =
                [this](ShardId shard, std::uint64_t file_id, const Error& error) {
                  repairer_->report_damage(shard, file_id, error);
                },
            .handle_failure = handle_disk_failure};
  }

  Status create_service() {
    LogServiceOptions options{.node_name = node_.name,
                              .machine_id = config::get_machine_id(node_),
                              .has_explicit_machine = node_.has_explicit_machine,
                              .run_id = generate_random_integer() | 1,
                              .lease_duration = configuration_.log.lease_duration,
                              .feed_interval = configuration_.log.feed_interval,
                              .request_snapshot =
                                  [this](ShardId shard, const NodeAddress& peer) {
                                    synchronizer_->request_install(shard, get_peer_address(peer));
                                  },
                              .start_segment_copy =
                                  [this](ShardId shard, const NodeAddress& peer) {
                                    segment_copier_->start_copy(shard, get_peer_address(peer));
                                  }};
    for (const config::NodeConfiguration& node : configuration_.nodes) {
      if (node.role == config::NodeRole::kLog)
        options.log_nodes.push_back({node.name, node.site, node.host, node.peer_port});
    }
    options.handle_foreign_directory = [this](const Error& error) {
      refuse_directory_without_id(error.message);
    };
    KEELKV_ASSIGN_OR_RETURN(service_,
                            LogService::create(std::move(options), *storage_, environment_));
    return {};
  }

  void create_background_components() {
    catalog_.emplace(loop_, *storage_, *service_, *file_system_, node_.site,
                     [this] { environment_.request_poll(); });
    const config::SnapshotSettings& settings = configuration_.snapshots;
    bulk_files_ = storage_->create_bulk_file_system();
    resources_.reset(new NodeResources{
        .context = context_,
        .file_system = *file_system_,
        .catalog = *catalog_,
        .snapshot_files = apply_pacing(
            *bulk_files_,
            {[this] { return snapshot_rate_.get_bytes_per_second(); }, kSnapshotRequestBytes,
             /*max_concurrent_requests=*/1,
             [this] { return kMinSnapshotRateFactor * snapshot_rate_.get_peak_append_rate(); }}),
        .rebuild_files = apply_pacing(
            *bulk_files_, {[&settings] { return settings.max_rebuild_bytes_per_second; },
                           kRebuildRequestBytes, /*max_concurrent_requests=*/2})});
    bulk_server_.emplace(*resources_);
    synchronizer_.emplace(*resources_);
    segment_copier_.emplace(*resources_);
    repairer_.emplace(*resources_);
    scrubber_.emplace(*resources_, *repairer_);
  }

  Status open_listeners() {
    const io::Endpoint endpoint{node_.bind_host, node_.peer_port};
    KEELKV_RETURN_IF_ERROR(bulk_server_->listen(get_bulk_endpoint(endpoint)));
    KEELKV_ASSIGN_OR_RETURN(listener_, io::PeerListener::open(loop_, context_, endpoint));
    listener_->add_service(std::string(kLogServiceName), [this](const auto&, auto channel) {
      environment_.accept_channel(std::move(channel));
    });
    listener_->add_service(std::string(kLogNodeStatusService),
                           [this](const io::PeerHello& hello, auto channel) {
                             accept_status_channel(hello, std::move(channel));
                           });
    const auto get_capacity = [this] {
      const std::uint64_t free_bytes = storage_->get_statistics().reservable_bytes;
      return ReservationLedger::Capacity{static_cast<std::int64_t>(free_bytes)};
    };
    listener_->add_service(std::string(io::kReservationServiceName),
                           io::make_reservation_service(get_capacity));
    if (node_.metrics_port == 0) return {};
    KEELKV_ASSIGN_OR_RETURN(
        http_server_,
        io::HttpServer::open(loop_, {node_.bind_host, node_.metrics_port}, make_http_routes()));
    return {};
  }

  void accept_status_channel(const io::PeerHello& hello,
                             std::unique_ptr<io::PeerChannel> accepted) {
    const auto item = status_channels_.insert(status_channels_.end(), std::move(accepted));
    io::PeerChannel& channel = **item;
    channel.set_callbacks(
        {.handle_frame =
             [this, hello, &channel](std::string_view frame) {
               answer_status_request(hello, channel, frame);
             },
         .handle_close = [this, item](const Error&) { status_channels_.erase(item); }});
  }

  void answer_status_request(const io::PeerHello& hello, io::PeerChannel& channel,
                             std::string_view frame) {
    const Result<LogNodeStatusRequest> request = decode<LogNodeStatusRequest>(frame);
    if (request && !request->is_map_unconfirmed &&
        hello.newest_version < io::kNewestProtocolVersion &&
        std::max(request->required_version, storage_->get_cluster_version()) <
            kOldestClusterVersion) {
      refuse_upgrade(hello.source_node);
    }
    if (exit_status_ != EXIT_SUCCESS) return;
    if (request && storage_->predates_cluster_ids() &&
        request->required_version >= ClusterVersion::k3) {
      refuse_directory_without_id("a data node has finalized the upgrade");
    }
    // The node counts as unreachable until then, so no upgrade is finalized without it.
    if (service_->is_checking_identity()) return;
    if (request) bind_to_cluster(request->cluster_id);
    if (request && !request->is_map_unconfirmed) member_shards_ = request->member_shards;
    if (request && request->required_version <= kNewestClusterVersion) {
      context_.versions->require_cluster_version(request->required_version);
      storage_->raise_cluster_version(request->required_version);
    }
    if (channel.get_queued_bytes() < kMaxQueuedStatusBytes) channel.send_message(get_status());
  }

  [[noreturn]] void refuse_directory_without_id(std::string_view reason) const {
    log_error(
        "cannot use {:?}: its logs are from release 0.3 or earlier and have no cluster ID, and {}; "
        "the directory belongs to another cluster or is an old copy, so check that the other sites "
        "have the current logs, and start the node on an empty one",
        node_.directory.native(), reason);
    std::_Exit(EXIT_FAILURE);
  }

  void bind_to_cluster(const std::string& cluster_id) {
    const Status status = storage_->bind_to_cluster(cluster_id);
    if (status) return supersede_other_proofs(*proof_, storage_->get_cluster_id(), node_.name);
    log_error(
        "cannot use {:?}: {}; check which is the current cluster before you start the node on "
        "another directory",
        node_.directory.native(), status.error().message);
    std::_Exit(EXIT_FAILURE);
  }

  std::uint64_t count_stored_bytes(bool is_disk_full) const {
    // A reserve file of the journal's size exists until the disk is full.
    std::uint64_t stored_bytes = (is_disk_full ? 1 : 2) * configuration_.log.journal_bytes;
    for (const ShardId shard : storage_->list_logs()) {
      const LogContents& log = storage_->find_log(shard)->get_contents();
      stored_bytes += log.get_size_bytes();
      if (const SnapshotHandle& snapshot = log.get_snapshot()) {
        stored_bytes += snapshot->section_bytes + snapshot->index_bytes;
      }
    }
    return stored_bytes;
  }

  LogNodeStatus get_status() {
    const StorageStatistics statistics = storage_->get_statistics();
    LogNodeStatus status{
        .disk_used_bytes = statistics.space.total_bytes - statistics.space.free_bytes,
        .disk_capacity_bytes = statistics.space.total_bytes,
        .is_disk_full = statistics.is_disk_full,
        .damaged_file_count = repairer_->get_damaged_count(),
        .shards = service_->list_logs(),
        .certificate_expiry_time = io::get_earliest_expiry_time({context_.tls.get()})};
    status.quarantined_log_count = storage_->get_quarantined_logs().size();
    status.sync_latency = sync_monitor_.get_sustained_latency();
    status.stored_bytes = count_stored_bytes(statistics.is_disk_full);
    status.cluster_id = storage_->get_durable_cluster_id();
    status.release = get_release();
    status.stored_version = storage_->get_cluster_version();
    status.outdated_peers = context_.versions->list_outdated_peers(MonotonicClock::now());
    status.damaged_file_count += std::ranges::count_if(status.shards, [this](ShardId shard) {
      const DiskLog& log = *storage_->find_log(shard);
      return log.get_contents().get_snapshot() && !log.has_intact_snapshot();
    });
    catalog_->describe_holds(status);
    return status;
  }

  io::HttpServer::Routes make_http_routes() {
    return {{"/health", [](const auto& respond) { respond({.body = "ok\n"}); }},
            {"/ready", [this](const auto& respond) { respond(check_readiness()); }},
            {"/metrics", [this](const auto& respond) {
               respond({.body = render_metrics({*storage_, *service_, executor_.get_sync_latency(),
                                                resources_->counters, get_status(), node_.name,
                                                node_.site}),
                        .content_type = std::string(io::kPrometheusContentType)});
             }}};
  }

  io::HttpResponse check_readiness() {
    const LogNodeStatus status = get_status();
    if (status.is_disk_full) return {503, "the disk is full\n"};
    // A removed node keeps only the tombstones of its logs, and no data node asks for its status.
    if (status.shards.empty() && !storage_->list_logs().empty() && status_channels_.empty()) {
      return {503, "its logs have moved away, and no data node uses it\n"};
    }
    // The disk may have been replaced, so only a data node knows which logs belong here.
    if (!member_shards_) return {503, "no data node has named its logs yet\n"};
    std::set<ShardId> shards(status.shards.begin(), status.shards.end());
    shards.insert(member_shards_->begin(), member_shards_->end());
    const std::size_t recovering_count = std::max<std::size_t>(
        service_->count_missing_logs(), std::ranges::count_if(shards, [this](ShardId shard) {
          return !service_->is_voting(shard);
        }));
    if (recovering_count == 0) return {.body = "ok\n"};
    return {503, fmt::format("{} logs are recovering\n", recovering_count)};
  }

  void handle_signal(int signal) {
    if (signal != SIGHUP) {
      log_info("log node {:?} stops on signal {}", node_.name, signal);
      loop_.stop();
      return;
    }
    if (!context_.tls) return;
    if (const Status status = context_.tls->reload()) {
      log_info("reloaded the certificates");
    } else {
      log_error("keeping the old certificates: {}", status.error().message);
    }
  }

  const config::Configuration& configuration_;
  const config::NodeConfiguration& node_;
  const io::PeerContext context_;
  io::EventLoop loop_;
  std::unique_ptr<FileSystem> directory_;
  std::unique_ptr<FileSystem> file_system_;
  std::optional<FileDeleter> deleter_;
  std::shared_ptr<RestartProof> proof_;
  InterruptCoreMonitor interrupt_cores_;
  ThreadDiskExecutor executor_;
  SyncLatencyMonitor sync_monitor_;
  std::unique_ptr<DiskStorage> storage_;
  std::unique_ptr<FileSystem> bulk_files_;
  PeerEnvironment environment_;
  std::unique_ptr<LogService> service_;
  std::atomic<bool> may_serve_logs_ = false;           // See LogService::is_checking_identity().
  std::optional<std::vector<ShardId>> member_shards_;  // See LogNodeStatusRequest.
  int exit_status_ = EXIT_SUCCESS;

  SnapshotRateController snapshot_rate_{configuration_.snapshots.max_write_bytes_per_second};
  std::optional<LogCatalog> catalog_;
  std::unique_ptr<NodeResources> resources_;
  std::optional<BulkServer> bulk_server_;
  std::optional<SnapshotSynchronizer> synchronizer_;
  std::optional<SegmentCopier> segment_copier_;
  std::optional<SegmentRepairer> repairer_;
  std::optional<Scrubber> scrubber_;
  std::optional<OpenFileMonitor> file_monitor_;

  std::unique_ptr<io::PeerListener> listener_;
  std::list<std::unique_ptr<io::PeerChannel>> status_channels_;
  std::unique_ptr<io::HttpServer> http_server_;
  io::Timer tick_timer_;
  io::SignalWatcher signal_watcher_;
};

}  // namespace

Status run_log_node(const config::Configuration& configuration,
                    const config::NodeConfiguration& node) {
  io::block_signals({SIGTERM, SIGINT, SIGHUP});
  KEELKV_ASSIGN_OR_RETURN(io::PeerContext context, config::make_peer_context(configuration, node));
  LogNode log_node(configuration, node, std::move(context));
  KEELKV_RETURN_IF_ERROR(log_node.start());
  log_node.run();
}

}  // namespace keelkv::log
