#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <boost/container/flat_map.hpp>
#include <functional>
#include <string>

#include "base/check.h"
#include "base/result.h"
#include "server/forwarding/protocol.h"

namespace keelkv::server {

// Represents one end of the connection between two workers. It multiplexes the streams that either
// opens for its gateways, and batches their items into frames. It performs no I/O: a subclass
// carries the frames, in order, and always reads. Not thread-safe.
class Link {
 public:
  // Represents one end of a stream.
  class Receiver {
   public:
    virtual ~Receiver() = default;

    // Returns false if the item violates the protocol.
    virtual bool handle_item(const Item& item) = 0;
    // Follows a has_space() that returned false.
    virtual void handle_link_space() = 0;
    // The receiver has been detached, and must not use the link again.
    virtual void handle_link_close() = 0;
  };

  // Returns whether it has attached a receiver for a stream that the peer opens.
  using Acceptor = std::function<bool(Link&, StreamNumber, ShardId, const StreamRequest&)>;

  // Each value is the first number of the streams that this end opens. They keep its parity.
  enum class End : std::uint8_t { kConnecting = 1, kAccepting = 2 };

  Link(Acceptor acceptor, End end)
      : acceptor_(std::move(acceptor)), next_number_(std::to_underlying(end)) {}
  // Makes an end of a link on which only the end without an `acceptor` opens streams.
  explicit Link(const Acceptor& acceptor = {})
      : Link(acceptor, acceptor ? End::kAccepting : End::kConnecting) {}
  Link(const Link&) = delete;
  Link& operator=(const Link&) = delete;
  virtual ~Link() { close_streams(); }

  // --- For the streams ---

  StreamNumber open_stream(ShardId shard_id, const StreamRequest& request, Receiver& receiver);
  StreamNumber open_endpoint_stream(ShardId shard_id, Receiver& receiver);
  StreamNumber open_feed(ShardId shard_id, FeedTopic topic, Receiver& receiver);
  StreamNumber open_stream(const Item& item, Receiver& receiver);
  void attach_receiver(StreamNumber number, Receiver& receiver) { receivers_[number] = &receiver; }
  // Detaches the receiver, and tells the peer.
  void close_stream(StreamNumber number);

  // The peer gets `prefix` at the start of the payload.
  void send_item(StreamNumber number, const Item& item, std::string_view prefix = {}) {
    if (!std::exchange(has_urgent_item_, true)) schedule_flush();
    append_item(number, item, prefix);
  }
  // Works like send_item(), but the transport may wait briefly for another item to share the frame.
  void send_deferrable_item(StreamNumber number, const Item& item);
  // Returns whether a payload of `byte_count` may be sent now. Large ones wait sooner, so that they
  // do not delay the small ones.
  bool has_space(std::size_t byte_count) {
    const std::size_t max_bytes = byte_count > kMaxSmallPayloadBytes ? kMaxBytesBeforeLargePayload
                                                                     : kMaxBytesBeforeSmallPayload;
    if (queued_bytes_ + output_.size() < max_bytes) [[likely]] {
      return true;
    }
    if (!std::exchange(needs_space_, true)) schedule_flush();
    return false;
  }

  // Returns whether both ends are on one worker. A stream then calls its other end directly.
  virtual bool is_local() const { return false; }
  // Passes `item` to such an end at once. A large payload still takes the link's room until the
  // next flush, so that a large transfer lets other work proceed.
  void deliver_item(Receiver& receiver, const Item& item) {
    if (item.payload.size() > kMaxSmallPayloadBytes) queued_bytes_ += item.payload.size();
    const bool is_valid = receiver.handle_item(item);
    KEELKV_CHECK(is_valid, "a local stream has an invalid item of type {}",
                 std::to_underlying(item.type));
  }

  // --- For the transport ---

  // After an error, the transport must close the connection.
  Status handle_frame(std::string_view frame);
  // Works like handle_frame() for a transport that cannot close. An invalid item ends its stream.
  void handle_local_frame(std::string_view frame);
  // Passes `items` to `send_frame` in frames of whole items, each of at most `max_frame_bytes`. An
  // item that exceeds that by itself ends its stream instead.
  void cut_frames(std::string_view items, std::size_t max_frame_bytes,
                  absl::FunctionRef<void(std::string_view)> send_frame);
  // Ends all streams, because the connection has closed.
  void close_streams();

 protected:
  // Passes the items since the last call to `send_frame(std::string&)`, which may swap it.
  template <typename SendFrame>
  void flush_items(const SendFrame& send_frame) {
    if (output_.empty()) return;
    has_urgent_item_ = false;
    // A transport within the process may call send_item() meanwhile.
    output_.swap(sent_frame_);
    send_frame(sent_frame_);
    sent_frame_.clear();
    if (sent_frame_.capacity() > kMiB) sent_frame_.shrink_to_fit();
  }
  // Reports how much the transport has yet to pass to the kernel. While needs_space() holds, it
  // must report 0 as soon as that is so.
  void set_queued_bytes(std::size_t byte_count);
  bool needs_space() const { return needs_space_; }

 private:
  using CacheEntry = std::pair<StreamNumber, Receiver*>;

  static constexpr std::size_t kMaxSmallPayloadBytes = 16 * kKiB;
  static constexpr std::size_t kMaxBytesBeforeLargePayload = 256 * kKiB;
  static constexpr std::size_t kMaxBytesBeforeSmallPayload = 8 * kMiB;

  // Asks for a call of flush_items().
  virtual void schedule_flush() = 0;
  virtual void schedule_deferred_flush() { schedule_flush(); }

  void append_item(StreamNumber number, const Item& item, std::string_view prefix = {});
  CacheEntry& get_cache_entry(StreamNumber number) {
    return receiver_cache_[number % receiver_cache_.size()];
  }
  // Returns whether the stream had a receiver.
  bool detach_receiver(StreamNumber number);
  bool accept_stream(StreamNumber number, const Item& item);
  // Returns false if the item violates the protocol.
  bool dispatch_item(StreamNumber number, const Item& item);
  // Tells both ends that the stream has ended.
  void abort_stream(StreamNumber number);

  const Acceptor acceptor_;
  boost::container::flat_map<StreamNumber, Receiver*> receivers_;
  StreamNumber first_woken_number_ = 0;
  StreamNumber next_number_;
  std::string output_;
  std::string sent_frame_;
  std::size_t queued_bytes_ = 0;
  bool needs_space_ = false;
  bool has_urgent_item_ = false;  // `output_` has an item that is not deferrable.
  // The items of endpoint streams alternate between all of them. No stream has the number 0.
  std::array<CacheEntry, 256> receiver_cache_{};
};

}  // namespace keelkv::server
