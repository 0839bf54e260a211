#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "io/stream.h"

namespace keelkv::server {

class ClientSocket;

// Represents one worker's part in lending sockets: it owns some connections whose sockets other
// workers serve, and serves some sockets of other workers. All events for one peer are posted as
// one batch per iteration, and arrive in order.
class ConnectionExchange {
 public:
  enum class EventType : std::uint8_t {
    // The owner sends these events to the I/O worker.
    kLend,
    kOutput,
    kReclaim,  // No kOutput follows it.
    kDestroy,
    // The I/O worker sends these events to the owner.
    kInput,
    kRequestReclaim,
    kReturn,
    kClosed,
  };

  // `peers` holds the exchange of each worker, this one at `index`, before any of the loops runs.
  ConnectionExchange(io::EventLoop& loop, std::size_t index,
                     const std::vector<ConnectionExchange*>& peers);
  ~ConnectionExchange();

  // Starts a new activity period, and returns how many local connections had output in the last.
  std::size_t start_activity_period();
  std::uint32_t get_activity_period() const { return activity_period_; }

  // Lends the first `count` local connections that have output in this period.
  void lend_active_connections(std::size_t io_worker_index, std::size_t count);
  // Brings back at most `count` of the sockets lent to `io_worker_index`, or to any worker.
  void reclaim_connections(std::optional<std::size_t> io_worker_index, std::size_t count);

  std::size_t get_lent_count() const { return lent_connections_.size(); }

 private:
  friend class ClientSocket;
  class LentSocket;

  struct Event {
    EventType type = EventType::kInput;
    std::uint64_t connection_id = 0;
    std::size_t byte_count = 0;  // Its share of Batch::bytes.
    std::unique_ptr<io::ReleasedStream> stream = nullptr;
  };

  struct Batch {
    std::vector<Event> events;
    std::string bytes;
  };

  // Returns the worker to lend the calling connection to, if any.
  std::optional<std::size_t> count_active_connection();
  // Append an event's bytes here, then call send_event().
  std::string& get_outgoing_bytes(std::size_t peer_index) { return outgoing_[peer_index].bytes; }
  void send_event(std::size_t peer_index, Event event);
  void post_batches();
  void handle_batch(std::size_t sender_index, Batch batch);
  void handle_owner_event(std::size_t owner_index, Event& event, std::string_view bytes);
  void handle_io_worker_event(Event& event, std::string_view bytes);

  io::EventLoop& loop_;
  const std::size_t index_;
  const std::vector<ConnectionExchange*>& peers_;
  io::IterationHook post_hook_;
  std::vector<Batch> outgoing_;  // The vector is indexed by worker.
  absl::flat_hash_map<std::uint64_t, ClientSocket*> lent_connections_;
  absl::flat_hash_map<std::uint64_t, std::unique_ptr<LentSocket>> lent_sockets_;
  std::uint32_t activity_period_ = 1;
  std::size_t active_connection_count_ = 0;
  std::size_t next_io_worker_index_ = 0;
  std::size_t remaining_lend_count_ = 0;
};

}  // namespace keelkv::server
