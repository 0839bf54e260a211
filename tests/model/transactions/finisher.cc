#include "model/transactions/finisher.h"

namespace keelkv::transaction_model {
namespace {

// During the faults, the finisher's process may crash before any message.
void send_message(
    Cluster& cluster, Message message,
    std::function<void(const Reply&)> handle_reply = [](const Reply&) {}) {
  const bool has_crashed = cluster.get_environment().draw_timeout();
  cluster.send_message(std::move(message), std::make_shared<bool>(has_crashed),
                       std::move(handle_reply));
}

}  // namespace

void resolve_attempt(Cluster& cluster, const Attempt& attempt,
                     const std::vector<Part>& known_parts) {
  send_message(cluster,
               {.type = MessageType::kResolve, .slot = attempt.home_slot, .attempt = attempt},
               [=, &cluster](const Reply& reply) {
                 if (!reply.decision) return abort_parts(cluster, attempt, known_parts);
                 deliver_decision(cluster, *reply.decision, reply.position);
               });
}

void deliver_decision(Cluster& cluster, const Decision& decision, const Position& commit_position) {
  const auto forget = std::make_shared<Message>(Message{.type = MessageType::kForget,
                                                        .slot = decision.attempt.home_slot,
                                                        .attempt = decision.attempt});
  const std::size_t part_count =
      cluster.get_environment().has_bug("forget_after_first_release") ? 1 : decision.parts.size();
  for (const Part& part : decision.parts) {
    send_message(cluster,
                 {.type = MessageType::kRelease,
                  .slot = part.slot,
                  .attempt = decision.attempt,
                  .decision = decision,
                  .causes = {commit_position}},
                 [=, &cluster](const Reply& reply) {
                   forget->causes.push_back(reply.position);
                   if (forget->causes.size() == part_count) send_message(cluster, *forget);
                 });
  }
}

void abort_parts(Cluster& cluster, const Attempt& attempt, const std::vector<Part>& parts) {
  for (const Part& part : parts) {
    send_message(cluster, {.type = MessageType::kRelease, .slot = part.slot, .attempt = attempt});
  }
}

}  // namespace keelkv::transaction_model
