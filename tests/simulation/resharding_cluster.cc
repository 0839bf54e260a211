#include "simulation/resharding_cluster.h"

#include <fmt/ranges.h>

#include "base/codec.h"
#include "base/logging.h"
#include "base/overloaded.h"
#include "support/test_port.h"
#include "unit/shard/scripted_log.h"

namespace keelkv::simulation {
namespace {

constexpr std::size_t kMaxListedShardCount = 4;
constexpr Duration kMaxRunDuration = 10min;

bool is_refusal(const resp::Reply& reply) {
  return reply.is_error() &&
         (reply.text.starts_with("MOVED") || reply.text.starts_with("CLUSTERDOWN") ||
          reply.text.starts_with("EXECABORT"));
}

}  // namespace

// execute_once() drives the requests, so the port's scheduled actions never run.
class ReshardingCluster::Copy final : private server::TestWorker {
 public:
  Copy(ShardId id, const SlotSet& slots, Duration time)
      : log(id, make_slot_ranges(slots)), port(*this, log.shard) {
    log.now += time;
    port.settings.commands.max_inline_work = SIZE_MAX;
  }

  shard::ScriptedCopy log;
  server::TestPort port;

 private:
  MonotonicTime read_clock() const override { return log.now; }
  void schedule_at(MonotonicTime /*time*/, std::function<void()> /*action*/) override {}
  void schedule_offload_step(std::function<void()> /*action*/) override {}
  void handle_message(const server::Message& /*message*/) override {}
};

struct ReshardingCluster::ShardGroup {
  ShardGroup(ShardId id, const SlotSet& slots, Duration time)
      : mapped_slots(slots),
        primary(std::make_unique<Copy>(id, slots, time)),
        replica(std::make_unique<Copy>(id, slots, time)) {
    start_term();
  }

  void start_term() const {
    primary->log.session->become_leader();
    replica->log.session->announce_leader("other");
    replica->log.session->deliver({""}, /*is_own=*/false);
  }

  void feed_replica() {
    if (!unfed_records.empty())
      replica->log.session->deliver(std::exchange(unfed_records, {}), false);
  }

  const shard::SlotState& get_slot_state() const {
    return primary->log.shard.get_slot_ownership().get_state();
  }

  SlotSet mapped_slots;
  std::unique_ptr<Copy> primary;
  std::unique_ptr<Copy> replica;
  std::vector<std::string> unfed_records;
};

ReshardingCluster::ReshardingCluster(std::uint64_t seed)
    : random_(seed), has_faults_(draw(4) != 0) {
  groups_.push_back(std::make_unique<ShardGroup>(0, SlotSet().set(), time_));
}

ReshardingCluster::~ReshardingCluster() = default;

void ReshardingCluster::run_for(Duration duration) {
  for (const Duration end_time = time_ + duration; time_ < end_time;) run_step();
}

resp::Reply ReshardingCluster::execute_on_primary(ShardId shard_id,
                                                  const std::vector<Command>& commands) {
  for (;; run_step()) {
    resp::Reply reply = execute_once(*groups_[shard_id]->primary, commands, false);
    if (!is_refusal(reply)) return reply;
  }
}

resp::Reply ReshardingCluster::execute_on_owner(Slot slot, const std::vector<Command>& commands) {
  for (;; run_step()) {
    resp::Reply reply = execute_once(*groups_[get_mapped_owner(slot)]->primary, commands, false);
    if (!is_refusal(reply)) return reply;
  }
}

resp::Reply ReshardingCluster::execute_on_replica(ShardId shard_id,
                                                  const std::vector<Command>& commands) {
  return execute_once(*groups_[shard_id]->replica, commands, true);
}

resp::Reply ReshardingCluster::execute_once(Copy& copy, const std::vector<Command>& commands,
                                            bool is_read_only) {
  server::TestConnection test_connection(copy.port, 1, /*handle_reply=*/nullptr);
  server::ClientConnection& client = test_connection.get_connection();
  client.set_read_only(is_read_only);
  resp::Reply reply;
  for (const Command& command : commands) {
    const std::vector<std::string_view> arguments(command.begin(), command.end());
    const commands::CommandSpec* spec = client.get_command_table().resolve_command(arguments);
    for (;; run_step()) {
      copy.port.refresh_shard_time();
      MonotonicTime now = copy.log.now;
      server::ClientRequest request{spec, arguments};
      if (client.execute_request(request, now)) break;
    }
    slots_at_last_execution_ = copy.log.shard.get_slot_ownership().get_owned_slots();
    std::string output;
    for (;; run_step()) {
      client.get_output().get_gate().release_replies(output);
      if (!output.empty()) break;
    }
    log_debug("{:.3f} s, shard {}: {} returns {:?}", to_seconds(time_), copy.log.shard.get_id(),
              command, output);
    reply = {};
    if (resp::parse_reply(output, reply).byte_count != output.size()) {
      throw ReshardingViolation(fmt::format("{} has not one reply, but {:?}", command[0], output));
    }
  }
  return reply;
}

ShardId ReshardingCluster::get_mapped_owner(Slot slot) const {
  const auto is_owner = [slot](const auto& group) { return group->mapped_slots.test(slot); };
  return std::ranges::find_if(groups_, is_owner) - groups_.begin();
}

std::vector<ShardId> ReshardingCluster::list_shards() const {
  std::vector<ShardId> shard_ids;
  for (ShardId id = 0; id < groups_.size(); ++id) {
    const bool is_importing =
        is_moving_ && groups_[id]->get_slot_state().latest_import.move_id == moves_.size();
    if (is_importing || groups_[id]->mapped_slots.any()) shard_ids.push_back(id);
  }
  return shard_ids;
}

ShardId ReshardingCluster::get_newest_target_since(Duration time) const {
  ShardId shard_id = 0;
  for (auto move = moves_.rbegin(); move != moves_.rend(); ++move) {
    shard_id = std::max(shard_id, move->target);
    if (move->start_time <= time) break;
  }
  return shard_id;
}

void ReshardingCluster::settle() {
  has_faults_ = false;
  is_settling_ = true;
  while (is_moving_) run_step();
  run_for(1s);
  for (const auto& group : groups_) {
    group->feed_replica();
    if (group->primary->log.session->uncommitted_records.empty() &&
        group->primary->log.shard.get_database().get_ordered_digest() !=
            group->replica->log.shard.get_database().get_ordered_digest()) {
      throw ReshardingViolation("a replica differs from its primary");
    }
  }
}

void ReshardingCluster::run_step() {
  if (time_ > kMaxRunDuration) throw ReshardingViolation("a request or a move does not finish");
  const Duration duration = 1ms * static_cast<int>(1 + draw(6));
  time_ += duration;
  for (const auto& group : groups_) advance_shard(*group, duration);
  for (; !messages_.empty() && messages_.front().arrival_time <= time_; messages_.pop_front()) {
    const ShardGroup& group = *groups_[messages_.front().destination];
    (draw_fault(3000) ? group.replica : group.primary)
        ->log.shard.handle_move_message(messages_.front().bytes);
  }
  if (is_moving_) {
    advance_move();
  } else if (!is_settling_) {
    plan_move();
  }
}

bool ReshardingCluster::draw_fault(std::uint64_t rarity) {
  if (!has_faults_ || draw(rarity) != 0) return false;
  last_fault_time_ = time_;
  return true;
}

void ReshardingCluster::advance_shard(ShardGroup& group, Duration duration) {
  for (Copy* copy : {group.primary.get(), group.replica.get()}) {
    copy->log.advance_time(duration);
    for (std::string& bytes : copy->log.sent_messages) send_message(std::move(bytes));
    copy->log.sent_messages.clear();
  }
  const bool is_changing_owner = !group.primary->log.shard.get_slot_ownership().is_served({});
  if (draw_fault(is_changing_owner ? 50 : 2000)) fail_over(group);
  if (draw(3) != 0) {
    std::ranges::move(group.primary->log.session->commit(draw(2) == 0 ? SIZE_MAX : draw(4)),
                      std::back_inserter(group.unfed_records));
  }
  if (draw(4) == 0) group.feed_replica();
}

// The successor commits a random prefix of the uncommitted records.
void ReshardingCluster::fail_over(ShardGroup& group) {
  group.feed_replica();
  shard::ScriptedSession& session = *group.primary->log.session;
  std::copy_n(session.uncommitted_records.begin(), draw(session.uncommitted_records.size() + 1),
              std::back_inserter(group.unfed_records));
  group.primary->port.handle_shard_state_change();
  session.depose();
  group.primary->port.handle_shard_state_change();
  if (!group.unfed_records.empty()) session.deliver(group.unfed_records, /*is_own=*/true);
  group.feed_replica();
  std::swap(group.primary, group.replica);
  group.start_term();
}

void ReshardingCluster::send_message(std::string bytes) {
  const auto message = decode<shard::SlotMoveMessage>(bytes).value();
  const ShardId destination = std::visit(
      Overloaded{
          [&](const shard::ImportReply& reply) { return moves_[reply.attempt.move_id - 1].source; },
          [&](const shard::ImportFinishDuringRead& request) {
            return moves_[request.finish.transfer.attempt.move_id - 1].target;
          },
          [&](const shard::ImportFinishWithOutcomes& request) {
            return moves_[request.finish.transfer.attempt.move_id - 1].target;
          },
          [&](const shard::ImportFinishWithCause& finish) {
            return moves_[finish.request.finish.transfer.attempt.move_id - 1].target;
          },
          [&](const auto& request) { return moves_[request.transfer.attempt.move_id - 1].target; }},
      message);
  if (const auto* finish = std::get_if<shard::ImportFinish>(&message))
    finished_attempt_ = finish->transfer.attempt;
  if (const auto* request = std::get_if<shard::ImportFinishDuringRead>(&message))
    finished_attempt_ = request->finish.transfer.attempt;
  if (const auto* request = std::get_if<shard::ImportFinishWithOutcomes>(&message))
    finished_attempt_ = request->finish.transfer.attempt;
  if (const auto* finish = std::get_if<shard::ImportFinishWithCause>(&message))
    finished_attempt_ = finish->request.finish.transfer.attempt;
  const auto* reply = std::get_if<shard::ImportReply>(&message);
  if (reply != nullptr && last_fault_time_ < 0s &&
      ((reply->outcome == shard::ImportOutcome::kInterrupted &&
        reply->attempt > finished_attempt_) ||
       reply->outcome == shard::ImportOutcome::kRefused)) {
    throw ReshardingViolation("the target failed an attempt without a fault");
  }
  const bool is_about_outcome = reply != nullptr
                                    ? reply->outcome >= shard::ImportOutcome::kOwned
                                    : !std::holds_alternative<shard::ImportChunk>(message);
  if (draw_fault(is_about_outcome ? 8 : 1000)) return;
  messages_.push_back({time_ + 1ms * static_cast<int>(draw(8)), destination, std::move(bytes)});
  if (has_faults_ && draw(50) == 0) messages_.push_back(messages_[draw(messages_.size())]);
}

// Moves all or half of a shard's slots to a listed shard or to a new one.
void ReshardingCluster::plan_move() {
  const std::vector<ShardId> shard_ids = list_shards();
  Move move{.source = shard_ids[draw(shard_ids.size())],
            .target = shard_ids[draw(shard_ids.size())],
            .start_time = time_};
  if (move.source == move.target) {
    if (shard_ids.size() == kMaxListedShardCount || draw(2) == 0) return;
    move.target = groups_.size();
    groups_.push_back(std::make_unique<ShardGroup>(move.target, SlotSet(), time_));
  }
  move.slots = groups_[move.source]->mapped_slots;
  std::size_t kept_count = draw(4) == 0 ? 0 : move.slots.count() / 2;
  for (Slot slot = 0; kept_count > 0; ++slot) {
    if (move.slots[slot]) --kept_count;
    move.slots.reset(slot);
  }
  moves_.push_back(move);
  log_debug("{:.3f} s: move from shard {} to {}", to_seconds(time_), move.source, move.target);
  is_moving_ = true;
}

void ReshardingCluster::advance_move() {
  if (draw(4) != 0) return;
  const Move& move = moves_.back();
  ShardGroup& source = *groups_[move.source];
  source.primary->log.shard.start_slot_move(
      {moves_.size(), move.target, make_slot_ranges(move.slots)});
  if (source.get_slot_state().finished.attempt.move_id < moves_.size()) return;
  source.mapped_slots &= ~move.slots;
  groups_[move.target]->mapped_slots |= move.slots;
  is_moving_ = false;
}

}  // namespace keelkv::simulation
