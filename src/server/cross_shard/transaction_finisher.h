// This file defines how a worker ends the attempts of transactions across shards: with RESOLVE,
// RELEASE and FORGET. Performs no I/O. Not thread-safe. See docs/contributors/transactions.md.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "server/cross_shard/home_messages.h"

namespace keelkv::server {
class EndpointStreams;
class PortExecutor;
}  // namespace keelkv::server

namespace keelkv::server::cross_shard {

// Serves the fronts and the timers of the shards. It gives up at a message that fails, because
// those timers call it again for each lock and decision that remains. No method calls back. A part
// is named by the slot that addresses it.
class TransactionFinisher {
 public:
  explicit TransactionFinisher(EndpointStreams& streams) : streams_(streams) {}

  // Precondition: the attempt cannot commit.
  void abort_part(AttemptId attempt, Slot slot);
  // Commits the parts of `decision`, aborts the others among `part_slots`, and then has the home
  // forget the decision. Precondition: the decision is durable.
  void deliver_decision(AttemptId attempt, Slot home_slot, Decision decision,
                        const std::vector<Slot>& part_slots = {});
  // Asks the home for the decision, which cancels an attempt without one, and delivers it.
  void resolve_attempt(AttemptId attempt, Slot home_slot, const std::vector<Slot>& part_slots);

  // Sends the FORGET messages that have been collected. The streams call it at each tick.
  void send_forget_requests();
  bool has_unsent_request() const { return !forget_requests_.empty(); }

 private:
  struct Delivery;

  void finish_delivery(const Delivery& delivery);

  EndpointStreams& streams_;
  // A repeated call for one of these attempts sends no second message.
  std::set<AttemptId> delivered_attempts_;
  std::map<AttemptId, std::set<Slot>> resolved_attempts_;
  std::map<Slot, ForgetRequest> forget_requests_;
};

// Returns the finisher of the port's worker, if it has one.
TransactionFinisher* find_finisher(PortExecutor& port);

}  // namespace keelkv::server::cross_shard
