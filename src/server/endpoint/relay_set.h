// The relays of one gateway. Performs no I/O. Not thread-safe.
// See docs/contributors/endpoints.md.
#pragma once

#include <absl/container/btree_map.h>

#include <memory>
#include <string>
#include <vector>

#include "base/fifo_buffer.h"
#include "server/forwarding/link.h"

namespace keelkv::server {

class Gateway;

// A relay continues one endpoint stream inside the gateway's stream. It keeps no request and reads
// no payload. It holds each reply until that is durable, and ends with the gateway's stream.
class RelaySet {
 public:
  explicit RelaySet(Gateway& gateway);
  ~RelaySet();

  bool is_empty() const { return relays_.empty(); }
  void accept_stream(Link& link, StreamNumber number);

  // These follow the gateway's stream. Relays that wait for a stream outlast the end of one.
  void handle_stream_start();
  // Precedes handle_stream_end() if the primary on `node_name` has not closed the stream.
  void handle_primary_loss(std::string_view node_name);
  void handle_stream_end();
  void close_relays();

  // `item` comes from the primary.
  void handle_item(const Item& item);
  bool has_held_items() const { return !held_items_.empty() || !held_reads_.empty(); }
  void release_durable_items();

 private:
  class Relay;

  struct HeldItem {
    Item item;  // Its payload is in `held_bytes_`.
    std::size_t payload_bytes = 0;
  };

  struct HeldRead {
    Item item;
    std::string payload;
  };

  void hold_read(const Item& item);
  void release_durable_reads();
  void count_delayed_writes();
  bool is_durable(const Item& item) const;
  void pass_item(const Item& item);

  Gateway& gateway_;
  SessionIndex next_index_ = 0;
  absl::btree_map<SessionIndex, std::unique_ptr<Relay>> relays_;
  // The LSNs of all relays ascend together, so one queue serves them.
  FifoBuffer<std::vector<HeldItem>> held_items_;
  FifoBuffer<std::string> held_bytes_;
  std::size_t counted_item_count_ = 0;  // count_delayed_writes() has passed this prefix.
  // These items of type kLocalReply wait for the holders' marks, which the writes behind them need
  // not.
  std::vector<HeldRead> held_reads_;
};

}  // namespace keelkv::server
