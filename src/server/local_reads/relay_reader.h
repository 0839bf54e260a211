// Answers the reads of one endpoint stream from the relay's copy, and announces its other requests.
// Performs no I/O. Not thread-safe. See docs/contributors/local-reads.md.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <functional>

#include "base/bytes.h"
#include "server/endpoint/stream_protocol.h"
#include "server/local_reads/local_reader.h"

namespace keelkv::server {

class RelayReader final : public LocalReader {
 public:
  using Forwarder = std::function<void(const Item&)>;

  // The relay `index` has the endpoint stream `number` on `link`. `forward_item` passes an item to
  // the primary.
  RelayReader(PortExecutor& port, SessionIndex index, Link& link, StreamNumber number,
              Forwarder forward_item)
      : LocalReader(port),
        index_(index),
        link_(link),
        number_(number),
        forward_item_(std::move(forward_item)) {}

  // Every item from the endpoint to the primary passes through this. Returns true if this object
  // answers or forwards it. `has_holders` is Gateway::has_conditional_offer().
  bool try_take_item(const Item& item, bool has_holders) {
    if (item.type != ItemType::kEndpointRequest) [[unlikely]] {
      observe_item(item);
      return false;
    }
    if (item.payload.size() <= sizeof(RequestHeader)) return false;
    const auto header = load_unaligned<RequestHeader>(item.payload.data());
    if ((header.flags & kIsSingleRead) != 0) {
      return (header.flags & ~kHasTotalOrder) == (kMayBeLocal | kIsSingleRead) &&
             try_take_read(item, header);
    }
    if (has_holders) forward_announced_request(item, header.slot);
    return has_holders;
  }

 private:
  struct PendingRead {
    RequestTag tag = 0;
    shard::ClientId client_id = 0;
    ContextIndex context_index = 0;
    Confirmation confirmation;
    std::size_t request_bytes = 0;
    std::string bytes = {};  // These are the payload of the request and the reply.
  };

  // LocalReader
  const Confirmation* find_first_confirmation() const override {
    return reads_.empty() ? nullptr : &reads_.front().confirmation;
  }
  void finish_first_read(bool is_confirmed) override;

  void observe_item(const Item& item);
  void forward_announced_request(const Item& item, Slot slot);
  bool try_take_read(const Item& item, const RequestHeader& header);
  void record_context(const Item& item);

  const SessionIndex index_;
  Link& link_;
  const StreamNumber number_;
  const Forwarder forward_item_;
  absl::flat_hash_map<ContextIndex, RequestContext> contexts_;
  std::deque<PendingRead> reads_;
  std::size_t pending_bytes_ = 0;
  std::size_t uncredited_cost_ = 0;
  std::vector<std::string_view> arguments_;  // This is a buffer that each read reuses.
};

}  // namespace keelkv::server
