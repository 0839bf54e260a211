#pragma once

#include <string>
#include <utility>

#include "io/stream.h"

namespace keelkv::router {

// Represents the output side of a byte stream, whose input goes to an io::StreamHandler. The
// methods are those of io::Stream, and a simulator implements them with buffers.
class Connection {
 public:
  virtual ~Connection() = default;

  virtual std::string& get_output() = 0;
  virtual std::size_t get_queued_bytes() const = 0;
  virtual void request_drain_notification() = 0;
  virtual void set_input_paused(bool is_paused) = 0;
  virtual void close_after_flush() = 0;
};

class StreamConnection final : public Connection {
 public:
  // Takes the arguments of a constructor of io::Stream.
  template <typename... Arguments>
  explicit StreamConnection(io::EventLoop& loop, Arguments&&... arguments)
      : stream_(loop, std::forward<Arguments>(arguments)...) {}

  std::string& get_output() override { return stream_.get_output(); }
  std::size_t get_queued_bytes() const override { return stream_.get_queued_bytes(); }
  void request_drain_notification() override { stream_.request_drain_notification(); }
  void set_input_paused(bool is_paused) override {
    is_paused ? stream_.pause_input() : stream_.resume_input();
  }
  void close_after_flush() override { stream_.close_after_flush(); }

 private:
  io::Stream stream_;
};

}  // namespace keelkv::router
