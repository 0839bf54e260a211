#pragma once

#include "resp/reply_writer.h"
#include "shard/reply_gate.h"

namespace keelkv::server {

// Represents the state of CLIENT REPLY.
enum class ReplyMode : std::uint8_t { kOn, kOff, kSkipNext, kSkipCurrent };

// The replies of one client that have not been released yet.
class ClientOutput {
 public:
  explicit ClientOutput(shard::ReplyGate::Owner& owner)
      : gate_(owner), writer_(gate_.get_buffer()) {}

  shard::ReplyGate& get_gate() { return gate_; }
  const shard::ReplyGate& get_gate() const { return gate_; }
  resp::ReplyWriter& get_writer() { return writer_; }
  const resp::ReplyWriter& get_writer() const { return writer_; }

  ReplyMode get_mode() const { return mode_; }
  void set_mode(ReplyMode mode) { mode_ = mode; }
  // Counts one finished request toward CLIENT REPLY SKIP.
  void advance_mode() {
    if (mode_ == ReplyMode::kOff) return;
    mode_ = mode_ == ReplyMode::kSkipNext ? ReplyMode::kSkipCurrent : ReplyMode::kOn;
  }

  // Returns the highest dependency among the held replies.
  const shard::Dependency& get_last_dependency() const { return last_dependency_; }
  void add_dependency(const shard::Dependency& dependency) {
    if (dependency.lsn != 0 &&
        (dependency.term_id != last_dependency_.term_id || dependency.lsn > last_dependency_.lsn)) {
      // Copying a temporary would stall on its narrower stores.
      last_dependency_.lsn = dependency.lsn;
      last_dependency_.term_id = dependency.term_id;
      last_dependency_.wrote_record = dependency.wrote_record;
    }
  }

  // The messages that a client publishes count as its output until its replies have left.
  void add_message_bytes(std::size_t byte_count) { message_bytes_ += byte_count; }
  std::size_t get_held_bytes() const { return gate_.get_held_bytes() + message_bytes_; }

  // Precondition: the gate is empty.
  void forget_released_replies() {
    message_bytes_ = 0;
    last_dependency_ = {};
  }

 private:
  ReplyMode mode_ = ReplyMode::kOn;
  std::size_t message_bytes_ = 0;
  shard::Dependency last_dependency_;
  shard::ReplyGate gate_;
  resp::ReplyWriter writer_;
};

}  // namespace keelkv::server
