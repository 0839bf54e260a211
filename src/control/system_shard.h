// This node's part in the cluster-wide state: it follows the system log, runs the controller while
// it leads that log, routes requests to the controller, and confirms that its map is current.
// Performs no I/O, so the simulator runs it. Not thread-safe.
#pragma once

#include <optional>

#include "control/controller.h"
#include "control/map_confirmer.h"
#include "control/topology.h"

namespace keelkv::control {

class SystemShard {
 public:
  struct Options {
    std::string node_name;
    SystemLog::Options log;
    config::ControllerSettings controller;
    Duration confirmation_interval = 1s;
    Duration user_lease_duration = kUserLeaseDuration;
  };

  // These must outlive the SystemShard.
  struct Dependencies {
    SystemShardHost& host;
    log::LogClient& log_client;
    MapSnapshotStore& snapshots;
    const ClusterView& view;
    const SharedStatePolicy& policy;
  };

  // The host must call poll() once to start it.
  SystemShard(Options options, const Dependencies& dependencies);

  SystemLog& get_log() { return log_; }
  const SystemLog& get_log() const { return log_; }

  // Has the controller execute `request`, wherever it runs, at most once. Succeeds once this node's
  // workers use the result. An EditSharedState also waits for every other reachable data node, and
  // a change of users until the leases of the unreachable ones have ended.
  // After kTimeout the change may be committed, and after any other error it never is.
  void submit_request(const ControllerRequest& request, const RequestCallback& callback);

  // See MapConfirmer::confirm_map.
  void confirm_map(Duration timeout, std::function<void(bool is_confirmed)> callback) {
    confirmer_.confirm_map(timeout, std::move(callback));
  }

  // Answers what a data node has passed to SystemShardHost::send_request.
  void handle_request(PeerRequest request, RequestCallback callback);

  // Makes the controller, if it runs here, plan again soon. Call it when the view has changed.
  void schedule_planning();

  // Runs what is due, and returns when to call it again.
  MonotonicTime poll();

 private:
  struct LeaseTimer;

  void handle_log_change();
  void send_to_controller(const ControllerRequest& request, MonotonicTime deadline,
                          const RequestCallback& callback);
  std::string get_probable_controller();
  void wait_until_published(Lsn lsn, RequestCallback callback);
  void wait_for_data_nodes(const RequestResult& result, bool waits_for_leases,
                           const RequestCallback& callback);
  // Also records the first reading of each clock in `timer`.
  Duration measure_remote_duration(LeaseTimer& timer) const;
  void wait_for_lease_end(const std::shared_ptr<LeaseTimer>& timer, const RequestResult& result,
                          const RequestCallback& callback);

  const Options options_;
  const Dependencies dependencies_;
  SystemShardHost& host_;
  ConditionWaiter waiter_;
  SystemLog log_;
  MapConfirmer confirmer_;
  std::optional<Controller> controller_;
};

}  // namespace keelkv::control
