// This file holds everything that the control thread owns. It is not thread-safe; ControlPlane
// posts to it.
#pragma once

#include <deque>
#include <memory>
#include <optional>

#include "control/admin_service.h"
#include "control/control_plane.h"
#include "control/control_service.h"
#include "control/copy_fit_monitor.h"
#include "control/diagnosis.h"
#include "control/member_lag_monitor.h"
#include "control/node_queries.h"
#include "control/peer_connections.h"
#include "control/replica_waiter.h"
#include "control/slow_copy_monitor.h"
#include "control/slow_node_monitor.h"
#include "control/system_shard.h"
#include "log/client/network_log_client.h"

namespace keelkv::control {

class ControlNode final : private SystemShardHost, private StatusTransport {
 public:
  using StatusCallback = ControlPlane::StatusCallback;

  ControlNode(io::EventLoop& loop, config::Configuration configuration,
              const config::NodeConfiguration& node, const io::PeerContext& context,
              log::LeaseTable& lease_table, DataNodeHost& host);

  Status listen(const io::PeerContext& context, const io::Endpoint& endpoint);

  // The map is empty until this node has loaded the system log.
  const ClusterMap& get_map() const;
  const ClusterView& get_view() const { return view_; }
  const config::Configuration& get_configuration() const { return configuration_; }
  const std::string& get_name() const { return self_.name; }
  const std::string& get_site() const { return self_.site; }
  const PeerConnections& get_peers() const { return peers_; }
  ClusterState get_cluster_state() const {
    return {configuration_,          self_.name,        list_nodes(), get_map(), view_, get_time(),
            get_unix_milliseconds(), is_map_confirmed()};
  }

  // The nodes of the map, or those of the configuration file until there is a map.
  std::vector<NodeRecord> list_nodes() const;

  void report_copies(std::vector<CopyStatus> copies);
  void report_resident_memory(std::uint64_t resident_bytes);
  void unload_copy(ShardId shard_id, Lsn min_snapshot_lsn);
  // See IsolationDetector::Query.
  void query_quorum(std::function<void(bool)> callback);
  void begin_shutdown();
  void broadcast(std::string payload, std::optional<ShardId> shard_id,
                 std::size_t max_queued_bytes) {
    peers_.broadcast(std::move(payload), shard_id ? topology_->find_shard(*shard_id) : nullptr,
                     max_queued_bytes);
  }
  void send_command(CopyCommand command) override;
  void send_to_shard(ShardId shard_id, std::string message);

  // Calls `callback` once every reachable node has sent fresh status, or a short timeout passes.
  void refresh_view(std::function<void()> callback);

  void wait_for_replicas(ReplicaWait wait) { replica_waiter_.add_wait(std::move(wait)); }

  // See ControlPlane::confirm_fan_out().
  void confirm_fan_out(const FanOutQuery& query, const std::function<void(bool)>& callback);

  void query_nodes(ClusterQuery query) { node_queries_.add_query(std::move(query), get_time()); }

  // See SystemShard.
  void submit_request(const ControllerRequest& request, const RequestCallback& callback) {
    system_shard_.submit_request(request, callback);
  }
  void confirm_map(Duration timeout, std::function<void(bool is_confirmed)> callback) {
    system_shard_.confirm_map(timeout, std::move(callback));
  }
  // Returns whether the map was confirmed to be current within the last few seconds.
  bool is_map_confirmed() const;

  // Creates the system log on the configured log nodes, unless it is in use already. Refuses if
  // they store other logs, or if one cannot be asked.
  void create_system_log(StatusCallback callback);

 private:
  struct HeldBroadcast {
    MonotonicTime accept_time;  // Its channel was accepted no later than this.
    std::string payload;
  };

  MonotonicTime get_time() const override { return MonotonicClock::now(); }
  void request_poll() override { poll_hook_.schedule(); }
  void send_request(const std::string& node, PeerRequest request, Duration timeout,
                    RequestCallback callback) override;
  void handle_system_log_change() override;
  void publish_map(std::function<void()> callback) override;
  void publish_confirmation(MonotonicTime time) override;
  Result<RequestResult> answer_fan_out_query(const FanOutQuery& query) override;
  void answer_node_query(const NodeQuery& query, const RequestCallback& callback) override;

  void set_link_monitored(const std::string& node, bool is_monitored) override {
    peers_.set_link_monitored(node, is_monitored);
  }
  void send_to_data_node(const std::string& node, const ClientMessage& message) override {
    peers_.send_message(node, message);
  }
  void poll_log_node(const std::string& node) override { peers_.poll_log_node(node); }
  void send_status(const std::set<std::string>& subscribers, NodeStatus status) override {
    service_.send_status(subscribers, std::move(status));
  }

  void handle_request(const std::string& target_node, PeerRequest request,
                      RequestCallback callback);
  std::vector<std::string> list_data_nodes() const;
  void handle_command(CopyCommand command);
  void handle_broadcast(Broadcast message);
  void refresh_node(const std::string& node, std::function<void()> callback);
  void poll_system_shard();
  bool has_unpublished_map() const;
  void schedule_update();
  void run_update();
  // Exits if a node of an older release runs the cluster below kOldestClusterVersion.
  void check_version_floor();
  void run_tick();
  void report_pauses();
  void report_slowness();
  void report_system_log();
  void publish_topology();
  void publish_memory_headroom();
  void check_copy_sizes();
  void check_snapshot_digests();
  void execute_command(CopyCommand command);

  io::EventLoop& loop_;
  config::Configuration
      configuration_;  // It lacks the nodes that have left the map since the start.
  std::set<std::string> mapped_node_names_;
  const NodeRecord self_;
  DataNodeHost& host_;
  log::LeaseTable& lease_table_;
  ClusterView view_;
  LocalStatus local_status_;
  StatusExchange exchange_{self_, {*this, view_, local_status_}, [this] { schedule_update(); }};
  SlowCopyMonitor slow_copy_monitor_;
  SlowNodeMonitor slow_node_monitor_{self_.name};
  CopyFitMonitor fit_monitor_;
  MemberLagMonitor lag_monitor_{configuration_.controller.replace_lagging_member_after};
  std::shared_ptr<const Topology> topology_ = std::make_shared<Topology>();
  MemoryHeadroom memory_headroom_;
  // This is the state of the system log when the Topology was last built.
  Lsn published_lsn_ = 0;
  bool was_loaded_when_published_ = false;
  MonotonicTime confirmed_time_ = MonotonicTime::min();
  MonotonicTime last_update_time_;
  io::Timer update_timer_;
  io::Timer tick_timer_;
  io::Timer poll_timer_;
  io::IterationHook poll_hook_;
  ConditionWaiter waiter_;
  std::deque<HeldBroadcast> held_broadcasts_;
  std::size_t held_broadcast_bytes_ = 0;
  ReplicaWaiter replica_waiter_{loop_, view_, std::bind_front(&ControlNode::refresh_node, this)};
  NodeQueries node_queries_{
      {.list_data_nodes = std::bind_front(&ControlNode::list_data_nodes, this),
       .send_request = std::bind_front(&ControlNode::send_request, this),
       .request_poll = std::bind_front(&ControlNode::request_poll, this)}};
  AdminService admin_service_{*this};
  ControlService service_;
  const std::shared_ptr<io::PeerVersions> peer_versions_;
  PeerConnections peers_;
  log::NetworkLogClient log_client_;
  MapSnapshots snapshots_;
  SystemShard system_shard_;
  SystemLog& system_log_ = system_shard_.get_log();
};

}  // namespace keelkv::control
