#pragma once

#include <memory>

#include "io/peer_channel.h"

namespace keelkv::io {

// Keeps a channel to one peer open by reconnecting. handle_open and handle_close alternate; frames
// that were sent before a handle_close may be lost.
class PeerLink {
 public:
  PeerLink(EventLoop& loop, PeerContext context, PeerAddress peer, std::string service,
           PeerChannel::Callbacks callbacks, Duration idle_timeout = 1s);

  // Returns null while the link is down.
  PeerChannel* get_channel() { return is_open_ ? channel_.get() : nullptr; }
  // Counts the attempts to connect that have neither succeeded nor failed within the idle timeout.
  std::uint64_t get_unanswered_attempt_count() const { return unanswered_attempt_count_; }

 private:
  void finish_attempt();
  void connect();
  void handle_open();
  void handle_close(const Error& error);

  EventLoop& loop_;
  const PeerContext context_;
  const PeerAddress peer_;
  const std::string service_;
  const PeerChannel::Callbacks callbacks_;
  const Duration idle_timeout_;
  std::unique_ptr<PeerChannel> channel_;
  Timer reconnect_timer_;
  MonotonicTime last_close_time_ = MonotonicClock::now();
  std::uint64_t unanswered_attempt_count_ = 0;
  Duration reconnect_delay_;
  std::string last_logged_error_;
  bool is_open_ = false;
};

}  // namespace keelkv::io
