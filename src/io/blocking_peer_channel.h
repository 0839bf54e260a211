#pragma once

#include <deque>
#include <optional>

#include "io/peer_channel.h"

namespace keelkv::io {

// A channel with blocking calls, for background threads and command-line tools. After an error,
// every call fails. A connection failure is reported by the first call.
class BlockingPeerChannel {
 public:
  // `timeout` bounds each call.
  BlockingPeerChannel(const PeerContext& context, const PeerAddress& peer, std::string_view service,
                      Duration timeout);

  void set_timeout(Duration timeout) { timeout_ = timeout; }

  // Returns once the kernel has taken the frame.
  Status send_frame(std::string_view payload);
  Result<std::string> receive_frame();

  template <typename Message>
  Status send_message(const Message& message) {
    channel_.send_message(message);
    return wait_until_sent();
  }

  // Message must own its strings.
  template <typename Message>
  Result<Message> receive_message() {
    KEELKV_ASSIGN_OR_RETURN(const std::string frame, receive_frame());
    return decode<Message>(frame);
  }

 private:
  Status wait_until_sent();
  Status wait_until(const std::function<bool()>& condition);

  const std::string node_;
  const std::function<bool()> should_cancel_;
  Duration timeout_;
  std::deque<std::string> frames_;
  std::optional<Error> error_;
  EventLoop loop_;
  PeerChannel channel_;
};

}  // namespace keelkv::io
