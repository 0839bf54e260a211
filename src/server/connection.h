#pragma once

#include <optional>
#include <string>

#include "io/stream.h"

namespace keelkv::server {

// The socket of a session.
class Connection {
 public:
  Connection(io::EventLoop& loop, io::FileDescriptor socket, io::StreamHandler& handler,
             const io::StreamOptions& options)
      : stream_(loop, std::move(socket), handler, options) {}

  std::string& get_output() { return stream_.get_output(); }
  std::size_t get_queued_bytes() const { return stream_.get_queued_bytes(); }
  std::uint64_t get_total_sent_bytes() const { return stream_.get_total_sent_bytes(); }
  void request_drain_notification() { stream_.request_drain_notification(); }
  void set_input_paused(bool is_paused) {
    if (std::exchange(is_input_paused_, is_paused) == is_paused) return;
    is_paused ? stream_.pause_input() : stream_.resume_input();
  }
  void close_after_flush() { stream_.close_after_flush(); }

 private:
  io::Stream stream_;
  bool is_input_paused_ = false;
};

}  // namespace keelkv::server
