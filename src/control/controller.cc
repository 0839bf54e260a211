#include "control/controller.h"

#include <fmt/ranges.h>

#include "base/injection.h"
#include "base/logging.h"
#include "base/overloaded.h"
#include "control/planning/map_requests.h"
#include "control/planning/planner.h"
#include "control/planning/resharding.h"
#include "control/planning/slot_repair.h"
#include "control/shard_ids.h"

namespace keelkv::control {
namespace {

constexpr Duration kStepInterval = 250ms;
// Lets the reports of one event, such as a site's failover, arrive before planning.
constexpr Duration kStepDelay = 2ms;
constexpr std::size_t kMaxQueuedRequests = 4096;
constexpr std::size_t kMaxRunningLogOperations = 64;
constexpr std::size_t kMaxHandoversPerStep = 16;

// Describes a change that the planner made to `map`, for the operator.
void log_planned_change(const ClusterMap& map, const MapChange& change) {
  const auto log_shard = [&map](const ShardRecord& shard) {
    if (map.shards.contains(shard.id) && shard.copies == map.shards.at(shard.id).copies) return;
    std::vector<std::string> copies;
    copies.reserve(shard.copies.size());
    for (const CopyRecord& copy : shard.copies) {
      copies.push_back(copy.node + (copy.is_leaving ? " (leaving)" : ""));
    }
    log_info("controller: shard {} has copies on [{}]", shard.id, fmt::join(copies, ", "));
  };
  const auto log_move = [](const SlotMove& move) {
    log_info("controller: moving {} slots from shard {} to shard {}", count_slots(move.slots),
             move.source, move.target);
  };
  const auto log_member_move = [](const LogRecord& log) {
    if (log.incoming_node.empty()) return;
    log_info("controller: moving a log member of shard {} to {}", log.id, log.incoming_node);
  };
  const auto log_removal = [](const EraseNode& erase) {
    log_info("controller: node {} has left the cluster", erase.name);
  };
  std::visit(Overloaded{log_shard, log_move, log_member_move, log_removal, [](const auto&) {}},
             change);
}

}  // namespace

Controller::Controller(const Dependencies& dependencies) : dependencies_(dependencies) {
  schedule_step();
}

void Controller::cancel_requests() {
  for (const auto& [request, callback] : std::exchange(requests_, {})) {
    callback(make_error(ErrorCode::kCancelled, "the controller changed"));
  }
}

void Controller::submit_request(ControllerRequest request, RequestCallback callback) {
  if (requests_.size() >= kMaxQueuedRequests) {
    return callback(make_error(ErrorCode::kUnavailable, "the controller has {} requests queued",
                               requests_.size()));
  }
  requests_.emplace_back(std::move(request), std::move(callback));
  schedule_step();
}

void Controller::schedule_step() {
  next_step_time_ = std::min(next_step_time_, dependencies_.host.get_time() + kStepDelay);
  dependencies_.host.request_poll();
}

MonotonicTime Controller::poll(MonotonicTime now) {
  if (now >= next_step_time_) {
    // After a pause, this node may have yet to learn that it was deposed and had failed itself.
    const bool was_paused = now - next_step_time_ > kStepInterval;
    next_step_time_ = now + kStepInterval;
    if (!was_paused) run_step(now);
  }
  return next_step_time_;
}

void Controller::run_step(MonotonicTime now) {
  if (!dependencies_.system_log.can_propose() || !dependencies_.view.has_current_details) return;
  const ClusterMap& map = dependencies_.system_log.get_map();
  const Epoch epoch = dependencies_.system_log.get_session().get_epoch();
  if (const std::vector<MapChange> changes = plan_recovery_record(map, epoch); !changes.empty())
    return dependencies_.system_log.propose(changes, [](const Result<Lsn>&) {});
  if (!requests_.empty()) return propose_next_request();
  if (!map.is_initialized()) return;
  if (has_unverified_slots(map)) dependencies_.system_log.set_recovery_unrecorded(false);
  if (dependencies_.system_log.is_recovery_unrecorded()) {
    return dependencies_.system_log.propose({make_unverified_slots_entry()},
                                            [](const Result<Lsn>&) {});
  }

  const PlanningInput input{dependencies_.view, dependencies_.settings, now, start_time_,
                            last_change_time_};
  std::vector<MapChange> changes;
  if (map.get_version() >= kOldestClusterVersion) {
    announcer_.publish_announcements(map);
    send_commands(input);
    create_logs();
    delete_orphaned_logs();
    changes = activate_created_shards();
  }
  if (changes.empty()) changes = plan_map_changes(map, input);
  std::ranges::move(plan_announcements(map, dependencies_.view), std::back_inserter(changes));
  std::ranges::move(dependencies_.policy.plan_missing_entries(map), std::back_inserter(changes));
  if (changes.empty()) return;
  for (const MapChange& change : changes) log_planned_change(map, change);
  reach_injection_point("controller_before_planned_change");
  last_change_time_ = input.now;
  dependencies_.system_log.propose(changes, [](const Result<Lsn>&) {});
}

void Controller::propose_next_request() {
  auto [request, callback] = std::move(requests_.front());
  requests_.pop_front();
  const Result<std::vector<MapChange>> changes = decide_request(request);
  if (changes && changes->empty() && reach_injection_point("bug_answer_request_without_commit")) {
    return callback(RequestResult{.lsn = dependencies_.system_log.get_map_lsn()});
  }
  const auto answer = [this, changes, callback = std::move(callback)](const Result<Lsn>& lsn) {
    // A refusal has changed nothing, so the next controller may decide the request again.
    if (!lsn && !changes)
      return callback(make_error(ErrorCode::kCancelled, "the controller changed"));
    if (!lsn) return callback(std::unexpected(lsn.error()));
    schedule_step();
    if (!changes) return callback(std::unexpected(changes.error()));
    callback(RequestResult{.lsn = *lsn, .change_count = changes->size()});
  };
  dependencies_.system_log.propose(changes.value_or(std::vector<MapChange>()), answer);
}

Result<std::vector<MapChange>> Controller::decide_request(const ControllerRequest& request) const {
  const SystemLog& system_log = dependencies_.system_log;
  const SharedStatePolicy& policy = dependencies_.policy;
  if (!request.requester.user_name.empty() &&
      !reach_injection_point("bug_skip_authorization_on_controller")) {
    KEELKV_RETURN_IF_ERROR(policy.authorize_request(system_log.get_map(), request.requester));
  }
  MapEditor editor(system_log.get_map());
  const auto plan_edit = [&](const EditSharedState& edit) {
    return policy.plan_edit(system_log.get_map(), system_log.get_map_lsn(), edit);
  };
  KEELKV_RETURN_IF_ERROR(apply_map_request(editor, dependencies_.view, request.change, plan_edit));
  return editor.get_changes();
}

std::vector<MapChange> Controller::activate_created_shards() {
  const ClusterMap& map = dependencies_.system_log.get_map();
  std::vector<MapChange> changes;
  for (const ShardId id : std::exchange(created_logs_, {})) {
    const auto entry = map.shards.find(id);
    if (entry == map.shards.end()) continue;
    ShardRecord shard = entry->second;
    shard.state = ShardState::kActive;
    changes.emplace_back(std::move(shard));
  }
  return changes;
}

void Controller::create_logs() {
  const ClusterMap& map = dependencies_.system_log.get_map();
  for (const auto& [id, shard] : map.shards) {
    if (shard.state != ShardState::kCreating || created_logs_.contains(id)) continue;
    if (auto callback = begin_operation({id, {}})) {
      const std::vector<log::NodeAddress> nodes = list_log_addresses(map, map.logs.at(id));
      dependencies_.log_client.create_log(id, {nodes.at(0), nodes.at(1), nodes.at(2)},
                                          std::move(callback));
    }
  }
}

// Shard ids are never reused, so an id that was allocated and is now absent stays absent. This is
// therefore safe on a deposed controller too.
void Controller::delete_orphaned_logs() {
  const ClusterMap& map = dependencies_.system_log.get_map();
  const std::set<ShardId> unknown_logs = list_unknown_logs(map, dependencies_.view);
  for (const auto& [name, node] : map.nodes) {
    if (!dependencies_.view.is_available(name)) continue;
    const NodeView& view = dependencies_.view.get_node(name);
    for (const ShardId id : view.stored_logs) {
      if (unknown_logs.contains(id) || map.logs.contains(id)) continue;
      if (std::ranges::count(view.held_logs, id) > 0) continue;
      if (auto callback = begin_operation({id, name})) {
        std::string lineage(find_removed_log_lineage(map, id));
        // Without a lineage, nothing shows that a recovered map has known the log's records.
        if (lineage.empty() && read_recovery_record(map).epoch != 0)
          lineage = make_abandoned_lineage_entry(id).value.value_or("");
        dependencies_.log_client.delete_log(id, make_node_address(node), lineage,
                                            std::move(callback));
      }
    }
  }
}

log::LogClient::StatusCallback Controller::begin_operation(const LogOperation& operation) {
  if (running_operations_.size() >= kMaxRunningLogOperations ||
      !running_operations_.insert(operation).second) {
    return nullptr;
  }
  return [weak_self = std::weak_ptr(self_), operation](const Status& status) {
    if (weak_self.expired()) return;
    Controller& self = **weak_self.lock();
    self.running_operations_.erase(operation);
    const auto& [id, node] = operation;
    if (!status) {
      log_warning("controller: cannot {} the log of shard {} yet: {}",
                  node.empty() ? "create" : "delete", id, status.error().message);
    } else if (node.empty()) {
      self.created_logs_.insert(id);
      self.schedule_step();
    }
  };
}

void Controller::send_commands(const PlanningInput& input) {
  std::size_t handover_count = 0;
  const ClusterMap& map = dependencies_.system_log.get_map();
  if (map.cluster.primary_rebalancing == PrimaryRebalancing::kHandOver) {
    handover_backoff_.record_requested_handovers([&input](ShardId id, const std::string& node) {
      const std::optional<LocatedCopy> primary = input.view.find_primary(id);
      return primary && primary->node == node;
    });
  }
  for (CopyCommand& command : plan_copy_commands(map, input)) {
    if (auto* start = std::get_if<StartSlotMove>(&command.operation))
      start->is_target_unlisted = announcer_.is_target_unlisted(map, start->move);
    if (const auto* handover = std::get_if<HandOver>(&command.operation)) {
      if (handover_count == kMaxHandoversPerStep ||
          !handover_backoff_.try_start_handover(command.shard_id, handover->successor_node,
                                                input.now)) {
        continue;
      }
      ++handover_count;
      const bool is_faster =
          dependencies_.view.is_copy_faster(handover->successor_node, command.shard_id);
      log_info("controller: handing shard {} over from {} to {}{}", command.shard_id, command.node,
               handover->successor_node,
               is_faster ? ", which reaches the log nodes several times faster" : "");
    }
    dependencies_.host.send_command(command);
  }
}

}  // namespace keelkv::control
