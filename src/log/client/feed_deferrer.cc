#include "log/client/feed_deferrer.h"

#include "log/protocol/messages.h"

namespace keelkv::log {
namespace {

// Replay gets a larger share of the loop while the next message has waited for longer.
constexpr Duration kMaxReplayDelay = 5ms;

bool has_shard_id(const MessageBody& body) {
  return !std::holds_alternative<ConfirmationResult>(body) &&
         !std::holds_alternative<AcknowledgementReport>(body) &&
         !std::holds_alternative<LeaseResult>(body);
}

}  // namespace

FeedDeferrer::FeedDeferrer(io::BackgroundScheduler& scheduler, Environment& environment,
                           ProtocolHandler& client)
    : environment_(environment), client_(client), job_(scheduler, [this] { run_step(); }) {}

void FeedDeferrer::handle_disconnected(ConnectionId connection) {
  for (auto& [shard_id, queue] : queues_) {
    if (std::ranges::count(queue, connection, &DeferredMessage::connection) > 0) drain_queue(queue);
  }
  client_.handle_disconnected(connection);
}

void FeedDeferrer::handle_message(ConnectionId connection, std::string_view bytes) {
  const std::optional<Message> message = decode_message(bytes);
  if (message && std::holds_alternative<FeedData>(message->body)) {
    Queue& queue = queues_[message->shard_id];
    if (queue.empty()) nonempty_queues_.push_back(&queue);
    queue.push_back({connection, environment_.get_time(), std::string(bytes)});
    schedule_step();
    return;
  }
  if (message && !nonempty_queues_.empty() && has_shard_id(message->body)) {
    const auto entry = queues_.find(message->shard_id);
    if (entry != queues_.end()) drain_queue(entry->second);
  }
  client_.handle_message(connection, bytes);
}

void FeedDeferrer::run_step() {
  if (nonempty_queues_.empty()) return;
  Queue& queue = *nonempty_queues_.front();
  nonempty_queues_.pop_front();
  deliver_first_message(queue);
  if (!queue.empty()) nonempty_queues_.push_back(&queue);
  if (!nonempty_queues_.empty()) schedule_step();
  environment_.request_poll();
}

void FeedDeferrer::schedule_step() {
  const Duration delay = environment_.get_time() - nonempty_queues_.front()->front().arrival_time;
  job_.schedule(delay > kMaxReplayDelay ? io::BackgroundGroup::kCatchUp
                                        : io::BackgroundGroup::kReplay);
}

void FeedDeferrer::deliver_first_message(Queue& queue) {
  client_.handle_message(queue.front().connection, queue.front().bytes);
  queue.pop_front();
}

void FeedDeferrer::drain_queue(Queue& queue) {
  if (queue.empty()) return;
  std::erase(nonempty_queues_, &queue);
  while (!queue.empty()) deliver_first_message(queue);
}

}  // namespace keelkv::log
