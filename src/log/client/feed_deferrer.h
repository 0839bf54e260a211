// Passes everything on to a log client, but delivers the entries of its feeds from a background
// job, so that replicas' replay yields to the requests of the primaries on the same loop. The
// messages of one shard keep their order. The feeds' flow control bounds the queues, because the
// client grants credit only for entries that it has applied.
#pragma once

#include <deque>
#include <map>
#include <string>

#include "base/types.h"
#include "io/background_job.h"
#include "log/protocol/environment.h"

namespace keelkv::log {

class FeedDeferrer final : public ProtocolHandler {
 public:
  // All arguments must outlive this object.
  FeedDeferrer(io::BackgroundScheduler& scheduler, Environment& environment,
               ProtocolHandler& client);

  void handle_connected(ConnectionId connection) override { client_.handle_connected(connection); }
  void handle_disconnected(ConnectionId connection) override;
  void handle_message(ConnectionId connection, std::string_view bytes) override;
  MonotonicTime poll() override { return client_.poll(); }

 private:
  struct DeferredMessage {
    ConnectionId connection = 0;
    MonotonicTime arrival_time;
    std::string bytes;
  };

  using Queue = std::deque<DeferredMessage>;

  void run_step();
  void schedule_step(MonotonicTime now);
  void deliver_first_message(Queue& queue);
  void drain_queue(Queue& queue);

  Environment& environment_;
  ProtocolHandler& client_;
  std::map<ShardId, Queue> queues_;
  std::deque<Queue*> nonempty_queues_;  // These take turns.
  io::BackgroundJob job_;
};

}  // namespace keelkv::log
