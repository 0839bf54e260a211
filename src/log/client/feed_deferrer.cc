#include "log/client/feed_deferrer.h"

#include "log/protocol/messages.h"

namespace keelkv::log {
namespace {

// Replay gets a larger share of the loop while the next message has waited for longer.
constexpr Duration kMaxReplayDelay = 5ms;

bool has_shard_id(const MessageHeader& header) {
  return !header.has_body<ConfirmationResult>() && !header.has_body<AcknowledgementReport>() &&
         !header.has_body<LeaseResult>();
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
  const std::optional<MessageHeader> header = decode_message_header(bytes);
  if (header && header->has_body<FeedData>()) {
    const MonotonicTime now = environment_.get_time();
    Queue& queue = queues_[header->shard_id];
    if (queue.empty()) nonempty_queues_.push_back(&queue);
    queue.push_back({connection, now, std::string(bytes)});
    schedule_step(now);
    return;
  }
  if (header && !nonempty_queues_.empty() && has_shard_id(*header)) {
    const auto entry = queues_.find(header->shard_id);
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
  if (!nonempty_queues_.empty()) schedule_step(environment_.get_time());
  environment_.request_poll();
}

void FeedDeferrer::schedule_step(MonotonicTime now) {
  const Duration delay = now - nonempty_queues_.front()->front().arrival_time;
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
