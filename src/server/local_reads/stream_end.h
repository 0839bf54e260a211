#pragma once

#include <utility>

#include "server/forwarding/link.h"

namespace keelkv::server {

// Represents one end of a stream between two copies of a shard, which closes it when destroyed.
class StreamEnd : public Link::Receiver {
 public:
  StreamEnd() = default;
  StreamEnd(const StreamEnd&) = delete;
  StreamEnd& operator=(const StreamEnd&) = delete;
  ~StreamEnd() override { close_stream(); }

  bool is_open() const { return link_ != nullptr; }
  // `type` is that of the item that opens the stream. Both require !is_open().
  void open_stream(Link& link, ItemType type, ShardId shard_id) {
    link_ = &link;
    number_ = link.open_stream({.type = type, .value = shard_id}, *this);
  }
  void accept_stream(Link& link, StreamNumber number) {
    link_ = &link;
    number_ = number;
    link.attach_receiver(number, *this);
  }
  void close_stream() {
    if (link_ != nullptr) std::exchange(link_, nullptr)->close_stream(number_);
  }

  // A stream whose link is full ends, so that these items need no flow control.
  void send_item(const Item& item) {
    if (link_ == nullptr) return;
    link_->has_space(0) ? link_->send_item(number_, item) : handle_overflow();
  }
  // The item is dropped if the link is full, so it must not be needed for safety.
  void send_deferrable_item(const Item& item) {
    if (link_ != nullptr && link_->has_space(0)) link_->send_deferrable_item(number_, item);
  }

 private:
  // The stream has ended. `is_closed_by_peer` is false if the peer may not know that.
  virtual void handle_end(bool is_closed_by_peer) = 0;
  // Returns false if the item violates the protocol.
  virtual bool handle_stream_item(const Item& item) = 0;

  bool handle_item(const Item& item) final {
    if (item.type != ItemType::kCloseStream) return handle_stream_item(item);
    close_stream();
    handle_end(/*is_closed_by_peer=*/true);
    return true;
  }
  void handle_link_space() final {}
  void handle_link_close() final {
    link_ = nullptr;
    handle_end(/*is_closed_by_peer=*/false);
  }
  void handle_overflow() {
    close_stream();
    handle_end(/*is_closed_by_peer=*/false);
  }

  Link* link_ = nullptr;
  StreamNumber number_ = 0;
};

}  // namespace keelkv::server
