#include "log/client/log_administration.h"

#include <algorithm>

#include "log/client/election.h"

namespace keelkv::log {
namespace {

constexpr Duration kTaskTimeout = 10s;
constexpr Duration kRoundTimeout = 500ms;
constexpr Duration kConnectionPollInterval = 5ms;

}  // namespace

AdministrationTask::AdministrationTask(ClientContext& context, Kind kind, ShardId shard_id,
                                       std::span<const NodeAddress> nodes,
                                       LogClient::StatusCallback callback)
    : context_(context),
      kind_(kind),
      shard_id_(shard_id),
      callback_(std::move(callback)),
      deadline_(context.get_environment().get_time() + kTaskTimeout) {
  for (const NodeAddress& node : nodes) targets_.push_back({node, ConnectionHandle(context, node)});
}

void AdministrationTask::handle_status_result(ConnectionId connection, const StatusResult& result) {
  if (result.request_id != request_id_ || is_finished()) return;
  for (Target& target : targets_) {
    if (target.connection.get_id() == connection) target.status = result.status;
  }
  if (kind_ == Kind::kCreate && result.status.state.promised_epoch > 0) {
    result_ = Status{};
    return;
  }
  if (!std::ranges::all_of(targets_, [](const Target& target) { return !!target.status; })) return;
  request_id_ = 0;
  next_round_time_ = {};
  kind_ == Kind::kCreate ? continue_creation() : continue_deletion();
}

MonotonicTime AdministrationTask::poll(MonotonicTime now) {
  if (is_finished() || now < next_round_time_) return next_round_time_;
  const auto silent_target = std::ranges::find_if(targets_, [this](const Target& target) {
    return !context_.is_connected(target.connection.get_id());
  });
  if (now >= deadline_) {
    result_ =
        make_error(ErrorCode::kTimeout, "cannot {} the log of shard {}: {}",
                   kind_ == Kind::kCreate ? "create" : "delete", shard_id_,
                   silent_target == targets_.end()
                       ? "the log nodes did not answer"
                       : fmt::format("log node {:?} is unreachable", silent_target->node.name));
    return now;
  }
  const bool is_connecting =
      silent_target != targets_.end() && now + kTaskTimeout < deadline_ + kRoundTimeout;
  next_round_time_ = now + (is_connecting ? kConnectionPollInterval : kRoundTimeout);
  if (is_connecting) return next_round_time_;

  request_id_ = context_.generate_id();
  for (Target& target : targets_) {
    target.status.reset();
    context_.send(target.connection.get_id(), shard_id_, StatusRequest{request_id_});
  }
  return next_round_time_;
}

void AdministrationTask::continue_creation() {
  const auto exists = [](const Target& target) { return target.status->exists; };
  if (std::ranges::all_of(targets_, exists)) {
    result_ = Status{};
    return;
  }
  Membership membership;
  if (const auto creator = std::ranges::find_if(targets_, exists); creator != targets_.end()) {
    membership = creator->status->state.membership;
  } else {
    std::ranges::transform(targets_, membership.begin(), [](const Target& target) {
      return Member{target.node, target.status->incarnation};
    });
    // Two equal rounds prove that the log was absent on all these incarnations at the same time,
    // so no earlier incarnation has voted in a log that an earlier attempt created.
    if (std::exchange(previous_membership_, membership) != membership) return;
  }
  for (const Target& target : targets_) {
    context_.send(target.connection.get_id(), shard_id_, CreateLog{membership});
  }
}

void AdministrationTask::continue_deletion() {
  if (targets_.front().status->exists) {
    const Epoch followed_epoch = targets_.front().status->state.followed_epoch;
    DeleteLog request = deletion_.covers_epoch(followed_epoch) ? deletion_ : DeleteLog{};
    // The log belongs to a forced recovery that the lineage lacks. This history contradicts each of
    // its commits, so the node quarantines it.
    if (!deletion_.history.starts.empty() &&
        get_recovery_count(followed_epoch) >
            get_recovery_count(deletion_.history.starts.back().epoch)) {
      request.history.starts = {{followed_epoch + 1, 1}};
    }
    context_.send(targets_.front().connection.get_id(), shard_id_, request);
  } else {
    result_ = Status{};
  }
}

}  // namespace keelkv::log
