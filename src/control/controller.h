// Runs on the data node that leads the system log. It executes map requests one at a time, creates
// and deletes logs, and carries out what the planner decides. Performs no I/O.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <set>

#include "control/handover_backoff.h"
#include "control/messages.h"
#include "control/planning/map_editor.h"
#include "control/shard_announcer.h"
#include "control/shared_state_policy.h"
#include "control/system_log.h"
#include "control/system_shard_host.h"

namespace keelkv::control {

class Controller {
 public:
  struct Dependencies {
    SystemShardHost& host;
    log::LogClient& log_client;
    SystemLog& system_log;
    const ClusterView& view;
    const config::ControllerSettings& settings;
    const SharedStatePolicy& policy;
    ShardAnnouncer::MapPublisher publish_map;
  };

  explicit Controller(const Dependencies& dependencies);

  // Authorizes and decides `request` against the committed map. Every answer, a refusal too, waits
  // for a commit, which proves that no other controller has changed that map.
  void submit_request(ControllerRequest request, RequestCallback callback);

  // Fails the requests that it has not begun with kCancelled.
  void cancel_requests();

  // Plans again soon. Call it when the map or the role of a copy has changed.
  void schedule_step();

  // Runs a step if one is due, and returns the time of the next.
  MonotonicTime poll(MonotonicTime now);

 private:
  // Represents the creation of a log (with an empty node name), or its deletion from one node.
  using LogOperation = std::pair<ShardId, std::string>;

  void run_step(MonotonicTime now);
  void propose_next_request();
  Result<std::vector<MapChange>> decide_request(const ControllerRequest& request) const;
  std::vector<MapChange> activate_created_shards();
  void create_logs();
  void delete_orphaned_logs();
  // Returns the callback for `operation`, or nullptr if it must not start now.
  log::LogClient::StatusCallback begin_operation(const LogOperation& operation);
  void send_commands(const PlanningInput& input);

  const Dependencies dependencies_;
  const MonotonicTime start_time_ = dependencies_.host.get_time();
  MonotonicTime last_change_time_ = start_time_;
  std::deque<std::pair<ControllerRequest, RequestCallback>> requests_;
  std::set<LogOperation> running_operations_;
  std::set<ShardId> created_logs_;
  HandoverBackoff handover_backoff_;
  ShardAnnouncer announcer_{dependencies_.publish_map,
                            [&host = dependencies_.host] { return host.get_time(); }};
  MonotonicTime next_step_time_ = MonotonicTime::max();
  // Callbacks that may outlive the controller hold a weak reference.
  std::shared_ptr<Controller*> self_ = std::make_shared<Controller*>(this);
};

}  // namespace keelkv::control
