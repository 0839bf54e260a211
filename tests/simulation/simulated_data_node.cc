#include "simulation/simulated_data_node.h"

#include "log/client/lease_keeper.h"

namespace keelkv::simulation {

struct SimulatedDataNode::Process {
  Process(SimulatedDataNode& node, const log::LogClientOptions& options)
      : worker(node.scheduler_, node.clock_),
        keeper_thread(node.scheduler_, node.clock_),
        witness_thread(node.scheduler_, node.clock_),
        witness_store(options.node_name, *node.witness_memory_, &node.disk_),
        worker_environment(node.network_, worker, {options.node_name, options.site}),
        keeper_environment(node.network_, keeper_thread, {options.node_name, options.site}),
        keeper({std::min(node.min_lease_duration, options.lease_duration), options.lease_duration},
               keeper_environment, lease_table) {
    log::LogClientOptions client_options = options;
    if (node.has_witness) client_options.witness_store = &witness_store;
    client = log::LogClient::create(std::move(client_options), worker_environment, lease_table,
                                    node.scheduler_.draw_integer());
    worker_environment.set_handler(*client);
    keeper_environment.set_handler(keeper);
    witness_thread.schedule_periodically(log::WitnessStore::kWriteInterval,
                                         [this] { witness_store.write_file(); });
  }

  Thread worker;
  Thread keeper_thread;
  Thread witness_thread;
  log::WitnessStore witness_store;
  SimulatedEnvironment worker_environment;
  SimulatedEnvironment keeper_environment;
  log::LeaseTable lease_table;
  log::LeaseKeeper keeper;
  std::unique_ptr<log::LogClient> client;
  std::unique_ptr<NodeApplication> application;
};

SimulatedDataNode::SimulatedDataNode(Scheduler& scheduler, Network& network, std::size_t index,
                                     log::LogClientOptions options, double max_clock_rate_error)
    : scheduler_(scheduler),
      network_(network),
      index_(index),
      options_(std::move(options)),
      clock_(scheduler, max_clock_rate_error) {}

SimulatedDataNode::~SimulatedDataNode() = default;

Thread& SimulatedDataNode::get_worker() const { return process_->worker; }
log::LogClient& SimulatedDataNode::get_log_client() const { return *process_->client; }
log::LeaseTable& SimulatedDataNode::get_lease_table() const { return process_->lease_table; }
NodeApplication& SimulatedDataNode::get_application() const { return *process_->application; }

void SimulatedDataNode::start(Application& application) {
  if (is_running()) return;
  scheduler_.trace("{} starts", get_name());
  process_ = std::make_unique<Process>(*this, options_);
  process_->client->set_log_nodes(log_nodes);
  process_->client->set_cluster_version(cluster_version_);
  process_->application = application.start_node(*this);
}

void SimulatedDataNode::set_cluster_version(ClusterVersion version) {
  scheduler_.trace("{} has cluster version {}", get_name(), get_version_number(version));
  cluster_version_ = version;
  if (!is_running()) return;
  process_->worker.run([this] {
    process_->client->set_cluster_version(cluster_version_);
    process_->application->apply_cluster_version();
  });
}

void SimulatedDataNode::kill() {
  if (!is_running()) return;
  scheduler_.trace("{} stops", get_name());
  // The destructors that run next must not release any lease.
  process_->worker_environment.close_connections();
  process_->application.reset();
  process_.reset();
}

void SimulatedDataNode::lose_power() {
  if (is_running()) {
    process_->worker_environment.go_silent();
    process_->keeper_environment.go_silent();
  }
  kill();
  disk_.lose_power();
  witness_memory_ = std::make_unique<log::WitnessMemory>();
}

void SimulatedDataNode::wipe_witness() {
  kill();
  disk_ = log::SimulatedFileSystem(index_);
  witness_memory_ = std::make_unique<log::WitnessMemory>();
}

void SimulatedDataNode::pause_for(Duration duration) {
  if (is_running()) process_->keeper_thread.pause_for(duration);
  stall_worker_for(duration);
}

void SimulatedDataNode::stall_worker_for(Duration duration) {
  if (is_running()) process_->worker.pause_for(duration);
}

void SimulatedDataNode::reset_local_connections() {
  if (is_running()) process_->worker_environment.reset_local_connections();
}

void SimulatedDataNode::reset_random_connection() {
  if (!is_running()) return;
  (scheduler_.draw_chance(0.75) ? process_->worker_environment : process_->keeper_environment)
      .reset_random_connection();
}

}  // namespace keelkv::simulation
