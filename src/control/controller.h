// Runs on the data node that leads the system log. It executes map requests one at a time, creates
// and deletes logs, and carries out what the planner decides.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <set>

#include "control/messages.h"
#include "control/planning/map_editor.h"
#include "control/system_log.h"
#include "io/event_loop.h"

namespace keelkv::control {

class Controller {
 public:
  struct Dependencies {
    io::EventLoop& loop;
    log::LogClient& log_client;
    SystemLog& system_log;
    const ClusterView& view;
    const config::ControllerSettings& settings;
    std::function<void(const CopyCommand&)> send_command;
  };

  explicit Controller(Dependencies dependencies);
  // Fails the requests that it has not begun with kCancelled.
  ~Controller();

  void submit_request(MapRequest request, CommitCallback callback);

  // Plans again soon. Call it when the map or the role of a copy has changed.
  void schedule_step();

 private:
  // The creation of a log (with an empty node name), or its deletion from one node.
  using LogOperation = std::pair<ShardId, std::string>;

  void run_step();
  bool propose_next_request();
  std::vector<MapChange> activate_created_shards();
  void create_logs();
  void delete_orphaned_logs();
  // Returns the callback for `operation`, or nullptr if it must not start now.
  log::LogClient::StatusCallback begin_operation(const LogOperation& operation);
  void send_commands(const PlanningInput& input);

  const Dependencies dependencies_;
  const MonotonicTime start_time_ = MonotonicClock::now();
  MonotonicTime last_change_time_ = start_time_;
  std::deque<std::pair<MapRequest, CommitCallback>> requests_;
  std::set<LogOperation> running_operations_;
  std::set<ShardId> created_logs_;
  std::map<ShardId, MonotonicTime> handover_times_;
  io::Timer step_timer_;
  // Callbacks that may outlive the controller hold a weak reference.
  std::shared_ptr<Controller*> self_ = std::make_shared<Controller*>(this);
};

}  // namespace keelkv::control
