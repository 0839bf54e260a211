#include "server/cross_shard/transaction_finisher.h"

#include "base/injection.h"
#include "server/cross_shard/front_state.h"
#include "server/cross_shard/participant_messages.h"
#include "server/endpoint/endpoint_streams.h"
#include "server/executor/port_executor.h"

namespace keelkv::server::cross_shard {

struct TransactionFinisher::Delivery {
  AttemptId attempt;
  Slot home_slot = 0;
  std::size_t pending_count = 0;
  bool has_failed = false;
  std::vector<LogPosition> release_positions = {};
};

TransactionFinisher* find_finisher(PortExecutor& port) {
  EndpointStreams* const streams = port.find_endpoint_streams();
  return streams == nullptr ? nullptr : &streams->get_front().finisher;
}

void TransactionFinisher::abort_part(AttemptId attempt, Slot slot) {
  streams_.get_sender().send_request(
      slot, encode_release_request({.attempt = attempt, .slot = slot}), nullptr);
}

void TransactionFinisher::deliver_decision(AttemptId attempt, Slot home_slot, Decision decision,
                                           const std::vector<Slot>& part_slots) {
  for (const Slot slot : part_slots) {
    if (std::ranges::find(decision.parts, slot, &DecidedPart::slot) == decision.parts.end())
      abort_part(attempt, slot);
  }
  if (decision.parts.empty() || !delivered_attempts_.insert(attempt).second) return;
  const auto delivery = std::make_shared<Delivery>(attempt, home_slot, decision.parts.size());
  const auto handle_reply = [this, delivery](const InternalReply& reply) {
    const Result<ReleaseResult> result = decode_release_reply(reply.bytes);
    if (result && !reply.failure) {
      delivery->release_positions.push_back(result->position);
    } else {
      delivery->has_failed = true;
    }
    if (--delivery->pending_count == 0) finish_delivery(*delivery);
  };
  for (DecidedPart& part : decision.parts) {
    streams_.get_sender().send_request(
        part.slot,
        encode_release_request({.attempt = attempt,
                                .slot = part.slot,
                                .lock_position = part.lock_position,
                                .commit_position = decision.commit_position,
                                .effects = std::move(part.effects),
                                .events = std::move(part.events)}),
        handle_reply);
  }
  if (reach_injection_point("bug_forget_before_release")) finish_delivery(*delivery);
}

void TransactionFinisher::finish_delivery(const Delivery& delivery) {
  delivered_attempts_.erase(delivery.attempt);
  if (delivery.has_failed) return;
  streams_.start_ticks();
  ForgetRequest& request = forget_requests_[delivery.home_slot];
  request.home_slot = delivery.home_slot;
  request.attempts.push_back(delivery.attempt);
  // The highest position of a shard stands for all of its others.
  for (const LogPosition& position : delivery.release_positions) {
    const auto known =
        std::ranges::find(request.release_positions, position.shard, &LogPosition::shard);
    if (known == request.release_positions.end()) {
      request.release_positions.push_back(position);
    } else {
      known->lsn = std::max(known->lsn, position.lsn);
    }
  }
}

void TransactionFinisher::send_forget_requests() {
  for (const auto& [slot, request] : std::exchange(forget_requests_, {}))
    streams_.get_sender().send_request(slot, encode_forget_request(request), nullptr);
}

void TransactionFinisher::resolve_attempt(AttemptId attempt, Slot home_slot,
                                          const std::vector<Slot>& part_slots) {
  const auto [entry, is_new] = resolved_attempts_.try_emplace(attempt);
  entry->second.insert(part_slots.begin(), part_slots.end());
  if (!is_new) return;
  streams_.get_sender().send_request(
      home_slot, encode_resolve_request({.home_slot = home_slot, .attempt = attempt}),
      [this, attempt, home_slot](const InternalReply& reply) {
        const std::set<Slot> slots = std::move(resolved_attempts_.extract(attempt).mapped());
        if (Result<Decision> decision = decode_resolve_reply(reply.bytes);
            decision && !reply.failure)
          deliver_decision(attempt, home_slot, *std::move(decision),
                           std::vector(slots.begin(), slots.end()));
      });
}

}  // namespace keelkv::server::cross_shard
