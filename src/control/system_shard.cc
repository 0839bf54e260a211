#include "control/system_shard.h"

#include <fmt/ranges.h>

#include "base/injection.h"
#include "base/logging.h"
#include "base/overloaded.h"

namespace keelkv::control {
namespace {

constexpr Duration kRequestTimeout = 10s;
constexpr Duration kRequestRetryDelay = 50ms;
// A data node that has not applied a committed change after this long counts as unreachable.
constexpr Duration kPropagationTimeout = 3s;

}  // namespace

SystemShard::SystemShard(Options options, const Dependencies& dependencies)
    : options_(std::move(options)),
      dependencies_(dependencies),
      host_(dependencies.host),
      waiter_([this] { host_.request_poll(); }),
      log_(dependencies.log_client, dependencies.snapshots, options_.log,
           [this] { handle_log_change(); }),
      confirmer_(log_, host_, dependencies.view, options_.confirmation_interval) {}

void SystemShard::submit_request(const ControllerRequest& request,
                                 const RequestCallback& callback) {
  const auto* edit = std::get_if<EditSharedState>(&request.change);
  const bool concerns_all_nodes = edit != nullptr;
  const bool changes_users = edit != nullptr && edit->kind != SharedEditKind::kSetParameters;
  const auto handle_commit = [=, this](const Result<RequestResult>& result) {
    if (!result) return callback(result);
    if (concerns_all_nodes) return wait_for_data_nodes(*result, changes_users, callback);
    wait_until_published(result->lsn, [=](const Result<RequestResult>& publication) {
      callback(publication ? result : publication);
    });
  };
  send_to_controller(request, host_.get_time() + kRequestTimeout, handle_commit);
}

void SystemShard::handle_request(PeerRequest request, RequestCallback callback) {
  const auto publish = [&](const PublishMap& body) {
    wait_until_published(body.min_lsn, std::move(callback));
  };
  const auto report_position = [&](const MapPositionQuery& query) {
    if (!query.cluster_id.empty() && log_.get_map().is_initialized() &&
        query.cluster_id != log_.get_map().cluster.id) {
      return callback(make_error(ErrorCode::kUnavailable, "node {} belongs to another cluster",
                                 options_.node_name));
    }
    if (const std::optional<log::Position> position = confirmer_.find_reportable_position()) {
      return callback(RequestResult{.epoch = position->epoch, .lsn = position->lsn});
    }
    callback(make_error(ErrorCode::kUnavailable, "node {} has not reached the system log",
                        options_.node_name));
  };
  const auto execute = [&](ControllerRequest& body) {
    if (controller_) return controller_->submit_request(std::move(body), std::move(callback));
    callback(
        make_error(ErrorCode::kCancelled, "node {} is not the controller", options_.node_name));
  };
  const auto count_fan_outs = [&](const FanOutQuery& query) {
    callback(host_.answer_fan_out_query(query));
  };
  const auto answer_query = [&](const NodeQuery& query) {
    host_.answer_node_query(query, callback);
  };
  std::visit(Overloaded{publish, report_position, execute, count_fan_outs, answer_query}, request);
}

void SystemShard::schedule_planning() {
  if (controller_) controller_->schedule_step();
}

MonotonicTime SystemShard::poll() {
  const MonotonicTime now = host_.get_time();
  MonotonicTime deadline = log_.poll(now);
  deadline = std::min(deadline, confirmer_.poll(now));
  deadline = std::min(deadline, waiter_.poll(now));
  return controller_ ? std::min(deadline, controller_->poll(now)) : deadline;
}

void SystemShard::handle_log_change() {
  const bool is_leader = log_.get_session().is_leader();
  if (is_leader && !controller_) {
    log_info("this node is now the controller");
    const auto publish_map = [this](bool waits_for_leases, const RequestCallback& callback) {
      wait_for_data_nodes({.lsn = log_.get_map_lsn()}, waits_for_leases, callback);
    };
    controller_.emplace(Controller::Dependencies{host_, dependencies_.log_client, log_,
                                                 dependencies_.view, options_.controller,
                                                 dependencies_.policy, publish_map});
  } else if (!is_leader && controller_) {
    log_info("this node is no longer the controller");
    controller_->cancel_requests();
    controller_.reset();
  }
  host_.request_poll();
  host_.handle_system_log_change();
}

void SystemShard::send_to_controller(const ControllerRequest& request, MonotonicTime deadline,
                                     const RequestCallback& callback) {
  const auto handle_reply = [=, this](const Result<RequestResult>& result) {
    // Only kCancelled proves that no controller has proposed the request.
    const bool may_resend = !result && (result.error().code == ErrorCode::kCancelled ||
                                        (result.error().code == ErrorCode::kTimeout &&
                                         reach_injection_point("bug_resend_uncertain_request")));
    if (!may_resend) return callback(result);
    const MonotonicTime retry_time = host_.get_time() + kRequestRetryDelay;
    if (retry_time >= deadline) {
      return callback(make_error(ErrorCode::kUnavailable,
                                 "no controller is reachable; see `keelkv cluster status`"));
    }
    waiter_.wait_until([] { return false; }, retry_time,
                       [=, this](bool) { send_to_controller(request, deadline, callback); });
  };
  host_.send_request(get_probable_controller(), request, kRequestTimeout, handle_reply);
}

// The view has only the nodes that this one reaches directly.
std::string SystemShard::get_probable_controller() {
  if (const auto leader = dependencies_.view.find_primary(kSystemShardId)) return leader->node;
  const std::string& elected_node = log_.get_session().get_status().leader_name;
  // An open link that has not reported the election may have failed, which would lose the request.
  const bool needs_proxy =
      !elected_node.empty() && !dependencies_.view.get_node(elected_node).is_reachable;
  return needs_proxy ? elected_node : options_.node_name;
}

void SystemShard::wait_until_published(Lsn lsn, RequestCallback callback) {
  const auto has_record = [this, lsn] {
    return lsn == 0 || (log_.is_loaded() && log_.get_map_lsn() >= lsn);
  };
  waiter_.wait_until(
      has_record, host_.get_time() + kRequestTimeout,
      [this, callback = std::move(callback)](bool is_applied) {
        if (is_applied) return host_.publish_map([callback] { callback(RequestResult{}); });
        callback(make_error(ErrorCode::kTimeout,
                            "the change is committed, but has not reached this node"));
      });
}

// Measures the time since a commit, on the local clock and on those of other sites' log nodes.
struct SystemShard::LeaseTimer {
  MonotonicTime start_time;
  std::map<std::string, MonotonicTime> remote_start_times;
};

Duration SystemShard::measure_remote_duration(LeaseTimer& timer) const {
  Duration duration{};
  for (const auto& [node, time] :
       confirmer_.get_remote_times(timer.start_time, options_.node_name)) {
    const MonotonicTime start_time = timer.remote_start_times.try_emplace(node, time).first->second;
    duration = std::max(duration, time - start_time);
  }
  return duration;
}

// Clock rates may differ by 10%. One clock may also jump, so a second machine must agree.
void SystemShard::wait_for_lease_end(const std::shared_ptr<LeaseTimer>& timer,
                                     const RequestResult& result, const RequestCallback& callback) {
  const Duration lease_duration = options_.user_lease_duration;
  const auto has_lease_ended = [=, this] {
    return measure_remote_duration(*timer) >= lease_duration * 10 / 9;
  };
  const auto send_reply = [=](bool has_ended) {
    if (has_ended) return callback(result);
    callback(make_error(ErrorCode::kTimeout,
                        "the change is committed, but no log node of another site confirms that "
                        "the leases of unreachable data nodes have ended"));
  };
  const auto wait_for_remote_clock = [=, this](bool) {
    confirmer_.confirm_map({}, [](bool) {});
    waiter_.wait_until(has_lease_ended, host_.get_time() + lease_duration * 3 / 2, send_reply);
  };
  const auto record_start_times = [=, this] {
    measure_remote_duration(*timer);
    return false;
  };
  waiter_.wait_until(record_start_times, timer->start_time + lease_duration * 9 / 8,
                     wait_for_remote_clock);
}

void SystemShard::wait_for_data_nodes(const RequestResult& result, bool waits_for_leases,
                                      const RequestCallback& callback) {
  const NodeNames nodes = list_data_nodes(log_.get_map());
  if (nodes.empty()) {
    return callback(
        make_error(ErrorCode::kTimeout, "the change is committed, but has not reached this node"));
  }
  // A node that lacks the change has not renewed its lease since.
  const auto timer = std::make_shared<LeaseTimer>(host_.get_time());
  if (waits_for_leases) {
    confirmer_.confirm_map(kPropagationTimeout,
                           [=, this](bool) { measure_remote_duration(*timer); });
  }
  const auto pending_count = std::make_shared<std::size_t>(nodes.size());
  const auto missing_nodes = std::make_shared<NodeNames>(nodes);
  for (const std::string& node : nodes) {
    const auto record_answer = [=, this](const Result<RequestResult>& answer) {
      if (answer) missing_nodes->erase(node);
      if (--*pending_count > 0) return;
      // Such a majority could go on confirming its outdated map; see MapConfirmer.
      if (!may_confirm_outdated_map(log_.get_map(), *missing_nodes) ||
          reach_injection_point("bug_acknowledge_edit_on_minority")) {
        if (missing_nodes->empty() || !waits_for_leases ||
            reach_injection_point("bug_acknowledge_edit_within_user_lease")) {
          return callback(result);
        }
        return wait_for_lease_end(timer, result, callback);
      }
      std::set<std::string> named_nodes = list_unconfirmed_removals(log_.get_map());
      named_nodes.insert(missing_nodes->begin(), missing_nodes->end());
      callback(
          make_error(ErrorCode::kTimeout,
                     "the change is committed, but most data nodes have not applied it: {}. Nodes "
                     "that were replaced meanwhile count too; start or remove the named ones, "
                     "and see `keelkv cluster status`",
                     fmt::join(named_nodes, ", ")));
    };
    host_.send_request(node, PublishMap{result.lsn}, kPropagationTimeout, record_answer);
  }
}

}  // namespace keelkv::control
