#include "server/data_node.h"

#include <openssl/evp.h>
#include <sched.h>

#include <csignal>
#include <future>
#include <latch>
#include <thread>

#include "base/audit_log.h"
#include "base/check.h"
#include "base/codec.h"
#include "base/logging.h"
#include "commands/scan.h"
#include "config/node_directory.h"
#include "config/peer_context.h"
#include "control/messages.h"
#include "io/cores.h"
#include "io/memory_holder.h"
#include "io/reservation_client.h"
#include "io/tls.h"
#include "io/watcher.h"
#include "log/client/witness_thread.h"
#include "server/client_port.h"
#include "server/commands/node_commands.h"
#include "server/commands/session_commands.h"
#include "server/memory/buffer_reclaim.h"
#include "server/memory/memory_monitor.h"
#include "server/monitoring.h"
#include "server/port_placement.h"
#include "server/shared_state_editor.h"
#include "store/heap.h"
#include "store/types/key_hash.h"

namespace keelkv::server {
namespace {

// A worker at the peak uses about 25 MiB. All workers together get at most 1/256 of max_memory.
constexpr std::uint64_t kHugeBufferBytesPerWorker = 32 * kMiB;
constexpr std::uint64_t kMemoryPerHugeBufferByte = 256;

config::NodeConfiguration resolve_defaults(config::NodeConfiguration node) {
  if (node.worker_count == 0) {
    const cpu_set_t cores = io::get_thread_cores();
    node.worker_count = io::compute_loop_count(CPU_COUNT(&cores), io::read_core_quota());
  }
  const std::uint64_t configured_bytes =
      std::exchange(node.max_memory_bytes, config::resolve_max_memory_bytes(node));
  if (node.max_memory_bytes < configured_bytes) {
    log_warning("max_memory is lowered from {} to {} bytes, to fit the cgroup's memory limit",
                configured_bytes, node.max_memory_bytes);
  }
  return node;
}

// The sanitizers, whose builds have no jemalloc, do not support a shared address space.
io::FileDescriptor try_start_memory_holder() {
  if (!KEELKV_USE_JEMALLOC) return {};
  Result<io::FileDescriptor> holder = io::start_memory_holder();
  if (holder) return *std::move(holder);
  log_warning("failover after a crash will be slower: {}", holder.error().message);
  return {};
}

Status load_credentials(NodeContext& node) {
  const config::SecuritySettings& security = node.configuration.security;
  KEELKV_ASSIGN_OR_RETURN(node.peer_context,
                          config::make_peer_context(node.configuration, node.self));
  if (!security.password_file.empty()) {
    KEELKV_ASSIGN_OR_RETURN(node.password, config::read_password_file(security.password_file));
  }
  if (const auto& tls = security.client_tls) {
    KEELKV_ASSIGN_OR_RETURN(
        node.client_tls,
        io::TlsContext::load({.certificate_file = tls->certificate_file,
                              .key_file = tls->key_file,
                              .ca_file = tls->ca_file,
                              .require_client_certificate = !tls->ca_file.empty(),
                              .role = io::TlsRole::kServer,
                              .client_hosts = {node.self.client_host, node.self.host}}));
  }
  return {};
}

// All nodes need the same seed, or a SCAN that continues after a failover would skip keys. The
// password is the only secret that they share until the cluster map has recorded a seed.
std::uint64_t derive_hash_seed(const std::string& password, const std::string& cluster_name) {
  constexpr int kIterationCount = 50'000;
  std::uint64_t seed = 0;
  KEELKV_CHECK(PKCS5_PBKDF2_HMAC(password.data(), password.size(),
                                 reinterpret_cast<const unsigned char*>(cluster_name.data()),
                                 cluster_name.size(), password.empty() ? 1 : kIterationCount,
                                 EVP_sha256(), sizeof(seed),
                                 reinterpret_cast<unsigned char*>(&seed)) == 1);
  return seed;
}

io::EventLoopOptions make_loop_options(const config::Configuration& configuration) {
  return {.busy_poll_duration = configuration.server.busy_poll_duration,
          .should_pin_thread = configuration.cluster.pin_threads,
          .should_limit_sending = true};
}

// A port that another program holds must not stop a node whose file was written without endpoints.
void open_endpoints(Worker& worker) {
  for (const EndpointKind kind : kEndpointKinds) {
    if (const Status status = worker.open_port(get_endpoint_port_index(kind)); !status) {
      log_error("{0} endpoint: {1}; or set {0}_endpoint_port", get_endpoint_name(kind),
                status.error().message);
    }
  }
}

// Owns the threads of the node, and connects the control thread with the workers.
class DataNode final : public control::DataNodeHost {
 public:
  explicit DataNode(NodeContext& node)
      : node_(node),
        state_(make_shared_state(node, user_codec_, {}, std::make_shared<control::Topology>())),
        placement_(node.self.worker_count),
        lease_thread_(node.peer_context, {node.configuration.log.min_lease_duration,
                                          node.configuration.log.lease_duration}),
        workers_created_(node.self.worker_count),
        workers_stopped_(node.self.worker_count) {
    node_.lease_table = &lease_thread_.get_lease_table();
    node_.witness_store = &witness_thread_.get_store();
    node_.placement = &placement_;
    node_.reservations = &reservations_;
    node_.workers.resize(node.self.worker_count);
    node_.exchanges.resize(node.self.worker_count);
    for (std::size_t index = 0; index < node.self.worker_count; ++index) {
      threads_.emplace_back(&DataNode::run_worker, this, index);
    }
    workers_created_.wait();
  }

  // The control thread and the workers post to each other, so all stop before any is destroyed.
  ~DataNode() override {
    for (Worker* worker : node_.workers) worker->get_loop().stop();
    if (node_.control_plane == nullptr) may_run_workers_.count_down();
    workers_stopped_.wait();
    control_plane_.reset();
    may_destroy_workers_.count_down();
  }

  Status start() {
    std::promise<Status> port_status;
    node_.workers[0]->post([&] { port_status.set_value(node_.workers[0]->open_port(0)); });
    run_on_workers(node_, open_endpoints);
    KEELKV_ASSIGN_OR_RETURN(control_plane_, control::ControlPlane::start(
                                                node_.configuration, node_.self, node_.peer_context,
                                                *node_.lease_table, *this));
    node_.control_plane = control_plane_.get();
    may_run_workers_.count_down();
    return port_status.get_future().get();
  }

  void shut_down() {
    control_plane_->begin_shutdown();
    const auto finished = std::make_shared<std::latch>(std::ssize(node_.workers));
    run_on_workers(node_, [finished](Worker& worker) {
      worker.shut_down([finished] { finished->count_down(); });
    });
    finished->wait();
  }

 private:
  void run_worker(std::size_t index) {
    io::set_thread_name(fmt::format("worker-{}", index));
    store::reserve_huge_buffer_pages(
        std::min(kHugeBufferBytesPerWorker,
                 node_.self.max_memory_bytes / kMemoryPerHugeBufferByte / node_.self.worker_count));
    Worker worker(node_, index, state_);
    node_.workers[index] = &worker;
    node_.exchanges[index] = &worker.get_exchange();
    workers_created_.count_down();
    may_run_workers_.wait();
    if (node_.control_plane != nullptr) worker.get_loop().run();
    workers_stopped_.count_down();
    may_destroy_workers_.wait();
  }

  void apply_topology(std::shared_ptr<const control::Topology> topology) override {
    state_ = make_shared_state(node_, user_codec_, state_, std::move(topology));
    adopt_hash_seed(*state_.topology);
    const auto new_ports = placement_.assign_copies(state_.topology->local_copies);
    run_on_workers(node_, [state = state_, new_ports](Worker& worker) {
      worker.apply_state(state, new_ports[worker.get_index()]);
    });
  }

  void apply_memory_headroom(const control::MemoryHeadroom& headroom) override {
    run_on_workers(node_, [headroom](Worker& worker) {
      for (const auto& [port_index, port] : worker.get_ports()) {
        const auto entry = headroom.find(port_index);
        if (entry == headroom.end()) continue;
        port->set_memory_headroom(entry->second.write_bytes);
        if (ShardCopy* copy = port->find_copy())
          copy->set_import_headroom(entry->second.import_bytes);
      }
    });
  }

  void apply_unloaded_shards(const std::set<ShardId>& shard_ids) override {
    run_on_workers(node_, [shard_ids](Worker& worker) {
      for (const auto& [port_index, port] : worker.get_ports()) {
        if (ShardCopy* copy = port->find_copy()) {
          copy->set_unloaded(shard_ids.contains(copy->get_shard().get_id()));
        }
      }
    });
  }

  void apply_confirmation(MonotonicTime time) override {
    run_on_workers(node_, [time](Worker& worker) { worker.record_confirmation(time); });
  }

  const control::SharedStatePolicy& get_shared_state_policy() const override { return editor_; }

  std::optional<std::size_t> count_informed_fan_outs(const control::FanOutQuery& query) override {
    const std::chrono::milliseconds connection_age(query.connection_age_ms);
    if (!node_.fan_outs.is_complete_since(MonotonicClock::now() - connection_age))
      return std::nullopt;
    return node_.fan_outs.count_informed_fan_outs({query.client_host, query.command}, query.move_id,
                                                  MonotonicClock::now());
  }

  void answer_query(const control::NodeQuery& query,
                    std::function<void(std::string)> callback) override {
    answer_node_query(node_, query, std::move(callback));
  }

  log::WitnessStore& get_witness_store() override { return witness_thread_.get_store(); }

  UnixMilliseconds get_certificate_expiry_time() const override {
    return io::get_earliest_expiry_time({node_.client_tls.get(), node_.peer_context.tls.get()});
  }

  void run_on_copy(ShardId shard_id, CopyTask task) override {
    run_on_port(shard_id, [task = std::move(task)](ClientPort* port) {
      task(port == nullptr ? nullptr : port->find_shard());
    });
  }

  void request_snapshot(ShardId shard_id) override {
    run_on_port(shard_id, [](ClientPort* port) {
      if (port != nullptr) port->get_copy().request_snapshot();
    });
  }

  void request_reports(std::function<void()> callback) override {
    run_on_workers(node_, &Worker::report_copies, callback);
  }

  std::map<std::string, io::PeerListener::Service> make_peer_services() override {
    auto services = make_forwarding_services(node_);
    services.emplace(
        io::kReservationServiceName,
        io::make_reservation_service([this] { return get_reservable_memory(); },
                                     std::bind_front(&DataNode::free_memory, this),
                                     [this] { reclaim_buffer_pages(node_.memory_budget); }));
    return services;
  }

  // What the open groups have built is part of their reservations, so it must not count twice.
  ReservationLedger::Capacity get_reservable_memory() const {
    const MemoryBudget& budget = node_.memory_budget;
    return {.free_bytes =
                static_cast<std::int64_t>(budget.get_limit_bytes() - budget.get_used_bytes()) +
                node_.open_group_bytes,
            .removal_margin_bytes = budget.get_margin_bytes(MemoryUse::kWrite),
            .lent_bytes = budget.get_lent_bytes()};
  }

  // Disconnects slow clients before a replicated write needs the memory of their buffers.
  void free_memory(std::uint64_t needed_bytes) {
    const MemoryBudget& budget = node_.memory_budget;
    if (std::cmp_less_equal(needed_bytes, budget.get_available_bytes(MemoryUse::kRead))) return;
    run_on_workers(node_,
                   [needed_bytes](Worker& worker) { worker.evict_slow_sessions(needed_bytes); });
  }

  void deliver_broadcast(std::string payload) override {
    Result<std::vector<Message>> messages = decode_broadcast(payload);
    if (!messages) {
      log_warning("dropping the Pub/Sub messages of a peer: {}", messages.error().message);
      return;
    }
    const auto shared = std::make_shared<const std::vector<Message>>(*std::move(messages));
    for (Worker* worker : node_.workers) worker->post_messages(shared, payload.size());
  }

  void handle_dropped_broadcast() override {
    for (Worker* worker : node_.workers) worker->close_subscribers();
  }

  void run_on_port(ShardId shard_id, std::function<void(ClientPort*)> task) {
    Worker* const worker = node_.workers[placement_.find_worker_index(shard_id).value_or(0)];
    worker->post([this, worker, shard_id, task = std::move(task)] {
      ClientPort* const port = worker->find_port(shard_id);
      const bool has_moved = port == nullptr && placement_.find_worker_index(shard_id).value_or(
                                                    0) != worker->get_index();
      has_moved ? run_on_port(shard_id, task) : task(port);
    });
  }

  // The seed can change only before the first copy has hashed a key.
  void adopt_hash_seed(const control::Topology& topology) {
    if (has_had_copy_) return;
    has_had_copy_ = !topology.local_copies.empty();
    const std::optional<std::uint64_t> seed = find_hash_seed(topology.settings);
    if (seed && *seed != store::key_hash_seed) store::key_hash_seed = *seed;
    commands::is_hash_seed_replaced = has_marked_cursors(topology.settings, store::key_hash_seed);
  }

  NodeContext& node_;
  const UserCodec user_codec_{node_.commands, node_.password};
  const SharedStateEditor editor_{user_codec_,
                                  HashSeed{store::key_hash_seed, !node_.password.empty()},
                                  generate_random_hex(64)};
  bool has_had_copy_ = false;
  SharedState state_;  // Belongs to the control thread.
  PortPlacement placement_;
  log::LeaseThread lease_thread_;
  log::WitnessThread witness_thread_{
      {node_.configuration.cluster.name, node_.self.name,
       config::resolve_node_directory(node_.configuration, node_.self)}};
  io::ReservationClient reservations_{node_.peer_context};
  std::latch workers_created_;
  std::latch may_run_workers_{1};
  std::latch workers_stopped_;
  std::latch may_destroy_workers_{1};
  std::unique_ptr<control::ControlPlane> control_plane_;
  std::vector<std::jthread> threads_;
};

void reload_certificates(const NodeContext& node) {
  for (const std::shared_ptr<io::TlsContext>& tls : {node.client_tls, node.peer_context.tls}) {
    if (!tls) continue;
    const Status status = tls->reload();
    status ? log_info("reloaded a TLS certificate")
           : log_error("keeping the previous TLS certificate: {}", status.error().message);
  }
}

}  // namespace

Status run_data_node(const config::Configuration& configuration,
                     const config::NodeConfiguration& self) {
  io::block_signals({SIGTERM, SIGINT, SIGHUP});
  const io::FileDescriptor memory_holder = try_start_memory_holder();

  const std::jthread heap_thread = store::start_heap_maintenance();
  NodeContext node{.configuration = configuration,
                   .self = resolve_defaults(self),
                   .commands = commands::CommandTable(collect_session_commands())};
  KEELKV_RETURN_IF_ERROR(load_credentials(node));
  store::key_hash_seed = derive_hash_seed(node.password, configuration.cluster.name);
  node.loop_options = make_loop_options(configuration);

  node.snapshots = std::make_shared<SnapshotContext>(configuration.snapshots, node.peer_context);
  node.snapshots->max_memory_bytes = node.self.max_memory_bytes;
  node.snapshots->memory_budget = &node.memory_budget;

  enable_audit_log();
  DataNode data_node(node);
  KEELKV_RETURN_IF_ERROR(data_node.start());
  io::EventLoop loop;
  KEELKV_ASSIGN_OR_RETURN(const auto monitoring_server, open_monitoring_server(loop, node));
  MemoryMonitor memory_monitor(loop, node);
  const io::SignalWatcher signals(loop, {SIGTERM, SIGINT, SIGHUP}, [&](int signal) {
    signal == SIGHUP ? reload_certificates(node) : loop.stop();
  });
  log_info("data node {} runs {} workers, and its client ports start at {}:{}", self.name,
           node.self.worker_count, node.self.bind_host, node.self.client_port);
  for (const EndpointKind kind : kEndpointKinds) {
    if (const std::uint16_t port = self.endpoint_ports.get_port(kind); port != 0)
      log_info("its {} endpoint is {}", get_endpoint_name(kind),
               io::format_endpoint({self.bind_host, port}));
  }
  loop.run();
  log_info("data node {} is shutting down", self.name);
  data_node.shut_down();
  // Freeing tens of gigabytes key by key would delay the exit by minutes.
  node.is_exiting = true;
  // Their threads can block for a minute, and must not run beside static destructors.
  if (node.snapshots->uploads.is_in_use() || node.snapshots->loads.is_in_use()) std::_Exit(0);
  return {};
}

}  // namespace keelkv::server
