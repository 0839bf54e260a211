// Everything that the control thread owns. Not thread-safe; ControlPlane posts to it.
#pragma once

#include <memory>
#include <optional>

#include "control/condition_waiter.h"
#include "control/control_plane.h"
#include "control/control_service.h"
#include "control/controller.h"
#include "control/member_lag_monitor.h"
#include "control/peer_connections.h"
#include "log/client/network_log_client.h"

namespace keelkv::control {

class ControlNode {
 public:
  using StatusCallback = ControlPlane::StatusCallback;

  ControlNode(io::EventLoop& loop, config::Configuration configuration,
              const config::NodeConfiguration& node, const io::PeerContext& context,
              log::LeaseTable& lease_table, DataNodeHost& host);

  Status listen(const io::PeerContext& context, const io::Endpoint& endpoint);

  // Empty until this node has loaded the system log.
  const ClusterMap& get_map() const;
  const ClusterView& get_view() const { return view_; }
  const config::Configuration& get_configuration() const { return configuration_; }
  const std::string& get_name() const { return self_.name; }

  // The nodes of the map, or those of the configuration file until there is a map.
  std::vector<NodeRecord> list_nodes() const;

  void report_copies(std::vector<CopyStatus> copies);
  void begin_shutdown();
  void broadcast(std::string payload) { peers_.broadcast(std::move(payload)); }
  void send_command(CopyCommand command);
  void send_to_shard(ShardId shard_id, std::string message);

  // Calls `callback` once every reachable node has sent fresh status, or a short timeout passes.
  void refresh_view(std::function<void()> callback);

  // Has the controller execute `request`, wherever it runs. Succeeds once this node has published
  // a Topology that contains the result.
  void submit_request(const MapRequest& request, const StatusCallback& callback);

  // Creates the system log on the configured log nodes, unless it is in use already. Refuses if
  // they store other logs, or if one cannot be asked.
  void create_system_log(StatusCallback callback);

 private:
  void schedule_update();
  void run_update();
  void run_tick();
  void handle_system_log_change();
  void report_system_log();
  void publish_topology();
  void handle_request(std::optional<MapRequest> request, CommitCallback callback);
  void execute_command(CopyCommand command);
  void send_to_controller(const MapRequest& request, MonotonicTime deadline,
                          const StatusCallback& callback);
  void wait_until_published(Lsn lsn, StatusCallback callback);

  io::EventLoop& loop_;
  const config::Configuration configuration_;
  const NodeRecord self_;
  DataNodeHost& host_;
  ClusterView view_;
  LocalStatus local_status_;
  MemberLagMonitor lag_monitor_{configuration_.controller.replace_lagging_member_after};
  std::shared_ptr<const Topology> topology_ = std::make_shared<Topology>();
  Lsn published_lsn_ = 0;
  std::uint64_t tick_count_ = 0;
  MonotonicTime last_update_time_;
  io::Timer update_timer_;
  io::Timer tick_timer_;
  ConditionWaiter waiter_;
  ControlService service_;
  PeerConnections peers_;
  log::NetworkLogClient log_client_;
  MapSnapshots snapshots_;
  SystemLog system_log_;
  std::optional<Controller> controller_;
};

}  // namespace keelkv::control
