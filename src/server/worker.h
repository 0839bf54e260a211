#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <set>
#include <vector>

#include "base/histogram.h"
#include "control/control_plane.h"
#include "io/event_loop.h"
#include "log/client/network_log_client.h"
#include "server/acl/user_directory.h"
#include "server/connection/balancing_policy.h"
#include "server/connection/connection_exchange.h"
#include "server/forwarding/worker_links.h"
#include "server/memory/compression_job.h"
#include "server/memory/defragmentation_job.h"
#include "server/node_context.h"
#include "server/outgoing_messages.h"
#include "server/publisher_order.h"
#include "server/saturation_monitor.h"
#include "server/shared_state.h"
#include "server/worker_scheduler.h"
#include "server/worker_shutdown.h"

namespace keelkv::server {

class ClientPort;
class EndpointStreams;
class WorkerEndpoint;

// One event loop, with the client ports and shard copies that it owns and their connection to the
// log. It is created, run and destroyed on one thread; only the methods marked so are thread-safe.
class Worker {
 public:
  // The keys are port indexes.
  using PortMap = std::map<std::uint16_t, std::unique_ptr<ClientPort>>;

  Worker(NodeContext& node, std::size_t index, SharedState state);
  ~Worker();

  // Thread-safe.
  void post(io::Task task) { loop_.post(std::move(task)); }
  // Thread-safe. Delivers `messages` to this worker's subscribers, or drops them if it lags.
  void post_messages(const std::shared_ptr<const std::vector<Message>>& messages,
                     std::size_t byte_count);
  // Thread-safe. The subscribers get no message that is posted after this call.
  void close_subscribers();

  // Opens the port, which then listens even without a copy.
  Status open_port(std::uint16_t port_index);
  // Opens further ports, and runs the copies that the topology assigns to this worker's ports.
  void apply_state(SharedState state, const std::vector<std::uint16_t>& new_port_indexes);
  // The state has every change of users that was acknowledged before `time`.
  void record_confirmation(MonotonicTime time);

  // See ClientPort::evict_slow_sessions().
  void evict_slow_sessions(std::uint64_t needed_bytes = 0);
  void start_defragmentation() { defragmentation_job_.start_pass(); }

  // Sends the status of all copies to the control thread.
  void report_copies();

  // Hands the primaries over, redirects the clients until they have left, and closes the
  // connections. Then calls `on_finished`.
  void shut_down(io::Task on_finished);
  bool is_shutting_down() const { return shutdown_ != nullptr; }
  WorkerShutdown* find_shutdown() const { return shutdown_.get(); }

  // Sends `message` to the subscribers of all workers and nodes at the end of the iteration.
  MessageId issue_message_id() { return {last_message_id_.source, ++last_message_id_.sequence}; }
  void broadcast_message(Message message, const shard::Shard* source_shard);
  void set_has_subscribers(ClientPort& port, bool has_subscribers);

  NodeContext& get_node() const { return node_; }
  std::size_t get_index() const { return index_; }
  io::EventLoop& get_loop() { return loop_; }
  log::LogClient& get_log_client() { return log_client_.get_client(); }
  ConnectionExchange& get_exchange() { return exchange_; }
  WorkerLinks& get_links() { return links_; }
  EndpointStreams& get_endpoint_streams() const;
  RequestScheduler& get_scheduler() { return scheduler_.get_scheduler(); }
  const SharedState& get_state() const { return state_; }
  const UserDirectory& get_user_directory() const { return user_directory_; }
  const RuntimeSettings& get_settings() const { return settings_; }
  const PortMap& get_ports() const { return ports_; }
  ClientPort* find_port(ShardId shard_id) const;
  // Nanoseconds, of all primaries that this worker has run.
  Histogram& get_commit_latency() { return commit_latency_; }
  bool is_saturated() const { return saturation_monitor_.is_saturated(); }
  std::uint64_t get_dropped_message_count() const { return dropped_message_count_; }

 private:
  void tick();
  void balance_connections(MonotonicTime now);
  void move_connections(MonotonicTime now);
  void flush_broadcasts();
  void deliver_messages(std::span<const Message> messages);

  NodeContext& node_;
  const std::size_t index_;
  SharedState state_;
  RuntimeSettings settings_ = *state_.settings;  // The ports keep references to this copy.
  UserDirectory user_directory_{state_.users, control::kUserLeaseDuration};
  io::EventLoop loop_;
  log::NetworkLogClient log_client_;
  ConnectionExchange exchange_;
  WorkerScheduler scheduler_;
  io::Timer tick_timer_;
  MonotonicTime next_report_time_;
  MonotonicTime last_tick_time_ = MonotonicClock::now();
  io::LoopStatistics last_statistics_;
  std::uint64_t endpoint_request_count_ = 0;  // This is from the last tick.
  std::atomic<LoopLoad> load_;  // This describes the last tick interval. Other workers read it.
  std::atomic<double> average_delay_seconds_ = 0;  // Other workers read this too.
  SaturationMonitor saturation_monitor_{last_tick_time_};
  Histogram commit_latency_;

  io::IterationHook broadcast_hook_;
  OutgoingMessages outgoing_messages_;
  PublisherOrder publisher_order_;
  MessageId last_message_id_{generate_random_integer()};
  std::optional<MessageId> broadcast_id_;  // All of `outgoing_messages_` have it.
  std::set<ClientPort*> ports_with_subscribers_;
  std::atomic<bool> has_subscribers_ = false;
  std::atomic<bool> is_subscriber_close_posted_ = false;
  std::atomic<std::size_t> incoming_message_bytes_ = 0;
  std::atomic<std::uint64_t> dropped_message_count_ = 0;

  DefragmentationJob defragmentation_job_{*this};
  CompressionJob compression_job_{*this};
  WorkerLinks links_{*this};
  const std::unique_ptr<WorkerEndpoint> endpoint_;
  PortMap ports_;
  std::unique_ptr<WorkerShutdown> shutdown_;
};

// Runs `task` on every worker, and then `on_finished` on the last of them.
void run_on_workers(
    NodeContext& node, const std::function<void(Worker&)>& task,
    const std::function<void()>& on_finished = [] {});

}  // namespace keelkv::server
