#include "server/worker.h"

#include "base/codec.h"
#include "base/logging.h"
#include "server/client_port.h"
#include "server/connection/balancing_policy.h"
#include "server/endpoint/worker_endpoint.h"
#include "server/port_placement.h"

namespace keelkv::server {
namespace {

constexpr Duration kReportInterval = 250ms;
// Moving a connection that has had no request for this long would relieve no worker.
constexpr Duration kMaxMovedIdleDuration = 100ms;
// A batch is sent once it has this size, so that the limits of the queues that it passes apply.
constexpr std::size_t kMaxBroadcastBytes = kMiB;
constexpr std::size_t kMaxIncomingMessageBytes = 64 * kMiB;

log::LogClientOptions make_log_client_options(const NodeContext& node) {
  const config::LogSettings& settings = node.configuration.log;
  return {.node_name = node.self.name,
          .site = node.self.site,
          .machine_id = config::get_machine_id(node.self),
          .has_explicit_machine = node.self.has_explicit_machine,
          .read_mode = settings.read_mode,
          .lease_duration = settings.lease_duration,
          .worker_stall_timeout = settings.worker_stall_timeout,
          .min_append_interval = settings.min_append_interval,
          .max_backlog_bytes = settings.max_backlog_bytes,
          .witness_store = node.witness_store,
          .has_local_reads = settings.has_local_reads()};
}

}  // namespace

Worker::Worker(NodeContext& node, std::size_t index, SharedState state)
    : node_(node),
      index_(index),
      state_(std::move(state)),
      loop_(node.loop_options),
      log_client_(loop_, node.peer_context, make_log_client_options(node), *node.lease_table),
      exchange_(loop_, index, node.exchanges),
      scheduler_(loop_, node.commands, node.configuration.server.write_timeout,
                 [this] { links_.send_queued_items(); }),
      tick_timer_(loop_, [this] { tick(); }),
      broadcast_hook_(loop_, [this] { flush_broadcasts(); }),
      endpoint_(std::make_unique<WorkerEndpoint>(*this)) {
  tick_timer_.start_periodic(shard::Shard::kTickInterval);
}

Worker::~Worker() = default;

EndpointStreams& Worker::get_endpoint_streams() const { return endpoint_->get_streams(); }

Status Worker::open_port(std::uint16_t port_index) {
  std::unique_ptr<ClientPort>& port = ports_[port_index];
  port = std::make_unique<ClientPort>(*this, port_index);
  return port->open_listener();
}

void Worker::apply_state(SharedState state, const std::vector<std::uint16_t>& new_port_indexes) {
  const SharedState previous = std::exchange(state_, std::move(state));
  if (state_.settings != previous.settings) settings_ = *state_.settings;
  get_log_client().set_log_nodes(state_.topology->log_nodes);
  get_log_client().set_cluster_version(state_.topology->cluster_version);
  get_log_client().set_cluster_id(state_.topology->cluster_id);
  user_directory_.set_users(state_.users);
  user_directory_.set_has_peer_tls(get_node().configuration.security.peer_tls.has_value());
  user_directory_.set_awaits_creation(state_.topology->awaits_creation);
  links_.apply_topology();
  get_endpoint_streams().apply_topology(state_.topology);
  for (const std::uint16_t port_index : new_port_indexes) {
    if (const Status status = open_port(port_index); !status) {
      log_error("{}", status.error().message);
    }
  }
  const std::vector<control::CopyAssignment>& assignments = state_.topology->local_copies;
  const auto find_assignment = [&assignments](std::uint16_t port_index) {
    const auto entry =
        std::ranges::find(assignments, port_index, &control::CopyAssignment::port_index);
    return entry == assignments.end() ? nullptr : &*entry;
  };
  // Copies stop first, because a shard may continue on another port.
  for (const auto& [port_index, port] : ports_) {
    port->apply_state(previous);
    const control::CopyAssignment* const assignment = find_assignment(port_index);
    const shard::Shard* const shard = port->find_shard();
    if (assignment == nullptr || (shard != nullptr && shard->get_id() != assignment->shard_id)) {
      port->apply_assignment(nullptr);
    }
  }
  for (const auto& [port_index, port] : ports_) {
    if (const auto* assignment = find_assignment(port_index)) port->apply_assignment(assignment);
  }
}

void Worker::record_confirmation(MonotonicTime time) {
  user_directory_.record_confirmation(time);
  for (const auto& [port_index, port] : ports_) port->release_held_events();
}

void Worker::shut_down(io::Task on_finished) {
  shutdown_ = std::make_unique<WorkerShutdown>(*this, std::move(on_finished));
}

ClientPort* Worker::find_port(ShardId shard_id) const {
  for (const auto& [port_index, port] : ports_) {
    const shard::Shard* const shard = port->find_shard();
    if (shard != nullptr && shard->get_id() == shard_id) return port.get();
  }
  return nullptr;
}

void Worker::tick() {
  const MonotonicTime now = MonotonicClock::now();
  for (const auto& [port_index, port] : ports_) port->tick(now);
  get_endpoint_streams().handle_worker_tick(get_scheduler().is_overloaded());
  get_scheduler().age_queued_requests();
  if (node_.configuration.server.spread_connections) balance_connections(now);
  if (now < next_report_time_) return;
  next_report_time_ = now + kReportInterval - (shard::Shard::kTickInterval / 2);
  saturation_monitor_.record_sample(loop_.get_statistics(), now);
  report_copies();
}

void Worker::balance_connections(MonotonicTime now) {
  const io::LoopStatistics previous = std::exchange(last_statistics_, loop_.get_statistics());
  const double busy_seconds =
      to_seconds(last_statistics_.get_foreground_duration() - previous.get_foreground_duration());
  const double period_seconds = to_seconds(now - std::exchange(last_tick_time_, now));
  const std::size_t active_local_count = exchange_.start_activity_period();
  const bool has_own_clients = active_local_count + exchange_.get_lent_count() > 0;
  const std::uint64_t request_count = get_endpoint_streams().get_statistics().request_count;
  const std::uint64_t new_request_count =
      request_count - std::exchange(endpoint_request_count_, request_count);
  const double delay_seconds =
      (last_statistics_.delay_integral - previous.delay_integral) / period_seconds;
  load_ = {.delay_seconds = static_cast<float>(delay_seconds),
           .utilization_percent =
               static_cast<std::uint8_t>(100 * std::min(1.0, busy_seconds / period_seconds)),
           .has_own_clients = has_own_clients || new_request_count > 0};
  average_delay_seconds_ = update_average_delay(average_delay_seconds_, delay_seconds);
  if (is_worth_moving(new_request_count / period_seconds)) move_connections(now);
  if (!has_own_clients) return;
  std::vector<LoopLoad> loads;
  loads.reserve(node_.workers.size());
  for (const Worker* worker : node_.workers) loads.push_back(worker->load_);
  const BalancingStep step =
      plan_balancing_step({index_, loads, active_local_count, exchange_.get_lent_count()});
  exchange_.lend_active_connections(step.lend_to_index, step.lend_count);
  for (std::size_t index = 0; index < loads.size(); ++index) {
    if (const std::size_t count = step.reclaim_counts[index]; count > 0) {
      exchange_.reclaim_connections(index, count);
    }
  }
}

void Worker::move_connections(MonotonicTime now) {
  std::vector<double> delays_seconds;
  delays_seconds.reserve(node_.workers.size());
  for (const Worker* worker : node_.workers)
    delays_seconds.push_back(worker->average_delay_seconds_);
  for (const auto& [port_index, port] : ports_) {
    if (!port->is_endpoint()) continue;
    const MoveStep step = plan_move_step(index_, delays_seconds, port->get_connections().size());
    port->get_mover().move_connections(step, now - kMaxMovedIdleDuration);
  }
}

void Worker::evict_slow_sessions(std::uint64_t needed_bytes) {
  const MonotonicTime now = MonotonicClock::now();
  for (const auto& [port_index, port] : ports_) port->evict_slow_sessions(now, needed_bytes);
}

void Worker::report_copies() {
  std::vector<control::CopyStatus> copies;
  for (const auto& [port_index, port] : ports_) {
    if (ShardCopy* copy = port->find_copy()) copies.push_back(copy->get_status());
  }
  if (!copies.empty()) node_.control_plane->report_copies(std::move(copies));
}

void Worker::set_has_subscribers(ClientPort& port, bool has_subscribers) {
  if (has_subscribers) {
    ports_with_subscribers_.insert(&port);
  } else {
    ports_with_subscribers_.erase(&port);
  }
  has_subscribers_ = !ports_with_subscribers_.empty();
}

void Worker::broadcast_message(Message message, const shard::Shard* source_shard) {
  if (!broadcast_id_) broadcast_id_ = issue_message_id();
  message.id.value = *broadcast_id_;
  deliver_messages({&message, 1});
  outgoing_messages_.add_message(
      std::move(message), source_shard ? std::optional(source_shard->get_id()) : std::nullopt,
      *get_state().topology);
  outgoing_messages_.get_size_bytes() < kMaxBroadcastBytes ? broadcast_hook_.schedule()
                                                           : flush_broadcasts();
}

void Worker::flush_broadcasts() {
  broadcast_hook_.cancel();
  broadcast_id_.reset();
  for (OutgoingMessages::Batch& batch : outgoing_messages_.take_batches()) {
    const auto messages = std::make_shared<const std::vector<Message>>(std::move(batch.messages));
    std::string payload = encode_broadcast(*messages, get_state().topology->cluster_version);
    for (Worker* worker : node_.workers) {
      if (worker != this) worker->post_messages(messages, payload.size());
    }
    node_.control_plane->broadcast(std::move(payload), batch.shard_id);
  }
}

void Worker::post_messages(const std::shared_ptr<const std::vector<Message>>& messages,
                           std::size_t byte_count) {
  if (!has_subscribers_) return;
  const std::size_t max_bytes =
      control::get_max_message_queue_bytes(node_.self) / node_.workers.size();
  if (incoming_message_bytes_ > std::min(max_bytes, kMaxIncomingMessageBytes)) {
    dropped_message_count_ += messages->size();
    return;
  }
  incoming_message_bytes_ += byte_count;
  post([this, messages, byte_count] {
    incoming_message_bytes_ -= byte_count;
    deliver_messages(*messages);
  });
}

void Worker::close_subscribers() {
  if (!has_subscribers_ || is_subscriber_close_posted_.exchange(true)) return;
  post([this] {
    is_subscriber_close_posted_ = false;
    for (const ClientPort* port : ports_with_subscribers_) port->close_subscribers();
  });
}

void Worker::deliver_messages(std::span<const Message> messages) {
  if (ports_with_subscribers_.empty()) return;
  for (const Message& message : messages) {
    if (!publisher_order_.accept_message(message.publisher.value)) continue;
    for (ClientPort* port : ports_with_subscribers_) port->deliver_message(message);
  }
}

void run_on_workers(NodeContext& node, const std::function<void(Worker&)>& task,
                    const std::function<void()>& on_finished) {
  const auto remaining_count = std::make_shared<std::atomic<std::size_t>>(node.workers.size());
  node.placement->suspend_moves();
  for (Worker* worker : node.workers) {
    worker->post([=] {
      task(*worker);
      if (--*remaining_count > 0) return;
      worker->get_node().placement->resume_moves();
      on_finished();
    });
  }
}

}  // namespace keelkv::server
