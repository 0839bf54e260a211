#include "server/connection/fan_out_guard.h"

#include "commands/shard_counters.h"
#include "server/fan_out_registry.h"
#include "server/session.h"

namespace keelkv::server {

using commands::CommandSpec;

namespace {

constexpr auto kTopologyCommands =
    std::to_array<std::string_view>({"cluster|nodes", "cluster|shards", "cluster|slots"});

FanOutKey make_fan_out_key(const ClientInfo& client, std::string_view command) {
  return {client.address.substr(0, client.address.rfind(':')), std::string(command)};
}

// Every move with a lower id than the result has ended.
shard::MoveId get_finished_move_limit(const control::Topology& topology) {
  return topology.moving_slots.none() ? topology.next_move_id : 0;
}

}  // namespace

FanOutGuard::FanOutGuard(Session& session)
    : session_(session),
      known_move_id_(find_last_move_id(session.get_port_executor())),
      known_move_time_(session.get_port_executor().read_clock()) {
  mark_shards_as_reported();
}

FanOutGuard::~FanOutGuard() {
  if (!has_recorded_fan_out_) return;
  const PortExecutor& port = session_.get_port_executor();
  for (const std::string_view command : kKeyspaceCommands) {
    port.get_context().fan_outs->close_connection(make_fan_out_key(session_.get_info(), command),
                                                  session_.get_id(), port.read_clock());
  }
}

std::optional<Dispatch> FanOutGuard::check_request(const CommandSpec& spec,
                                                   const ShardScope& scope) {
  if (std::exchange(has_checked_moves_, true)) return std::nullopt;
  PortExecutor& port = session_.get_port_executor();
  const std::optional<shard::MoveId> move_id = find_last_move_id(port);
  if (!known_move_id_) known_move_id_ = move_id;
  const std::string_view command = scope.keyspace_command;
  if (command.empty()) {
    if (std::ranges::count(kTopologyCommands, spec.name) == 0) return std::nullopt;
    if (move_id) mark_moves_as_reported(*move_id);
    mark_shards_as_reported();
    return std::nullopt;
  }
  FanOutRegistry* const fan_outs = port.get_context().fan_outs;
  const bool is_first_shard = port.find_shard() != nullptr && !port.get_topology().shards.empty() &&
                              port.get_topology().shards.front().id == port.find_shard()->get_id();
  if (move_id && move_id != known_move_id_) {
    if (fan_outs != nullptr && !is_first_shard && !has_unconfirmed_fan_out_) {
      session_.enter_state(RequestState::kAuthorizing);
      port.confirm_fan_out(session_.get_id(), make_fan_out_key(session_.get_info(), command),
                           *move_id);
      return Dispatch::kWaiting;
    }
    return report_missed_move();
  }
  if (scope.continues_scan) return std::nullopt;
  // The request may wait for a move, which does not wait for a client that omits its target.
  if (mark_shards_as_reported() && !port.get_topology().growing_shards.empty())
    return session_.refuse_request(make_rejection(kMissedMoveError));
  // EXEC belongs to the fan-out that was recorded when its command was queued.
  if (fan_outs == nullptr || spec.has_flag(kExecutesQueue)) return std::nullopt;
  has_recorded_fan_out_ = true;
  const FanOutKey key = make_fan_out_key(session_.get_info(), command);
  const shard::MoveId move_limit = get_finished_move_limit(port.get_topology());
  if (is_first_shard) {
    fan_outs->record_fan_out(key, session_.get_id(), move_limit, known_move_limit_,
                             session_.get_last_request_time());
  } else {
    fan_outs->record_other_shard_command(key, session_.get_id(), move_limit);
  }
  return std::nullopt;
}

MoveCheck FanOutGuard::make_move_check() const {
  const PortExecutor& port = session_.get_port_executor();
  const Duration age = port.read_clock() - known_move_time_;
  return {.last_move_id = find_last_move_id(port),
          .known_move_id = known_move_id_,
          .last_listed_shard_id = get_listed_shard_count_and_last_id(port).second,
          .is_timely_read = age <= commands::kMaxKeyspaceReadGap,
          .is_timely_flush = age <= commands::kMaxFanOutDuration};
}

Dispatch FanOutGuard::report_missed_move() {
  const PortExecutor& port = session_.get_port_executor();
  mark_moves_as_reported(*find_last_move_id(port));
  mark_shards_as_reported();
  known_move_limit_ = get_finished_move_limit(port.get_topology());
  return session_.refuse_request(make_rejection(kMissedMoveError));
}

void FanOutGuard::mark_moves_as_reported(shard::MoveId last_move_id) {
  known_move_id_ = last_move_id;
  known_move_time_ = session_.get_port_executor().read_clock();
  has_unconfirmed_fan_out_ = false;
}

bool FanOutGuard::mark_shards_as_reported() {
  const auto listed = get_listed_shard_count_and_last_id(session_.get_port_executor());
  return std::exchange(known_shard_count_and_last_id_, listed) != listed;
}

void FanOutGuard::handle_confirmation(shard::MoveId move_id, bool is_confirmed) {
  if (is_confirmed) known_move_id_ = move_id;
  has_unconfirmed_fan_out_ = !is_confirmed;
  has_checked_moves_ = false;
  session_.enter_state(RequestState::kWaiting);
  session_.wake();
}

}  // namespace keelkv::server
