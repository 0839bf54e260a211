#include "log/client/log_end_query.h"

#include <algorithm>

#include "base/injection.h"
#include "log/client/election.h"

namespace keelkv::log {
namespace {

constexpr Duration kQueryTimeout = 2s;
constexpr Duration kResendInterval = 100ms;

}  // namespace

LogEndQuery::LogEndQuery(ClientContext& context, ShardId shard_id,
                         std::span<const NodeAddress> nodes, LogClient::PositionCallback callback)
    : context_(context),
      shard_id_(shard_id),
      callback_(std::move(callback)),
      request_id_(context.generate_id()),
      deadline_(context.get_environment().get_time() + kQueryTimeout) {
  for (const NodeAddress& node : nodes) targets_.push_back({node, ConnectionHandle(context, node)});
}

void LogEndQuery::handle_status_result(ConnectionId connection, const StatusResult& result) {
  if (result.request_id != request_id_ || is_finished()) return;
  for (Target& target : targets_) {
    if (target.connection.get_id() != connection) continue;
    target.status = result.status;
    node_times_[target.node.name] = result.node_time;
  }
  if (const std::optional<Position> end = find_quorum_end()) result_ = *end;
}

MonotonicTime LogEndQuery::poll(MonotonicTime now) {
  if (is_finished()) return now;
  const auto lacks_log = [](const Target& target) {
    return target.status && !target.status->exists;
  };
  const auto may_answer = [this](const Target& target) {
    return !target.status && context_.is_connected(target.connection.get_id());
  };
  if (std::ranges::all_of(targets_, lacks_log)) {
    result_ = make_error(ErrorCode::kNotFound, "no log node stores log {}", shard_id_);
  } else if (now >= deadline_ || std::ranges::none_of(targets_, may_answer)) {
    result_ = make_error(ErrorCode::kUnavailable, "no quorum of log {} answers", shard_id_);
  } else if (now >= next_send_time_) {
    next_send_time_ = now + kResendInterval;
    for (const Target& target : targets_) {
      if (!context_.is_connected(target.connection.get_id())) continue;
      context_.send(target.connection.get_id(), shard_id_, StatusRequest{request_id_});
    }
  }
  return std::min(next_send_time_, deadline_);
}

std::optional<Position> LogEndQuery::find_quorum_end() const {
  std::vector<NodeReport> reports;
  for (const Target& target : targets_) {
    if (target.status && target.status->exists)
      reports.push_back({target.node.name, &*target.status});
  }
  const std::optional<Membership> membership = merge_reported_memberships(reports);
  if (!membership) return std::nullopt;
  Position end;
  std::size_t voting_count = 0;
  for (const Member& member : *membership) {
    const auto report = std::ranges::find(reports, member.node.name, &NodeReport::node_name);
    if (report == reports.end()) continue;
    if (get_member_health(member, report->status) != MemberHealth::kVoting) continue;
    ++voting_count;
    end = std::max(end, report->status->end);
  }
  if (voting_count == 1 && reach_injection_point("bug_read_log_end_from_one_member")) return end;
  return voting_count >= kQuorumSize ? std::optional(end) : std::nullopt;
}

}  // namespace keelkv::log
