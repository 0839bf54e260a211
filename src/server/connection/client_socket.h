#pragma once

#include <array>
#include <optional>
#include <string>

#include "base/types.h"
#include "io/stream.h"
#include "server/connection/client_transport.h"
#include "server/connection/connection_exchange.h"

namespace keelkv::server {

// Represents the socket of a ClientConnection. A busy worker lends it to another, which makes the
// system calls and forwards the bytes. Only small requests and replies take that path: flow
// control, closing and large transfers first bring the socket back. The handler notices none of
// this.
class ClientSocket final : public ClientTransport {
 public:
  // A lent socket is brought back after this much output without input.
  static constexpr std::size_t kMaxLentOutputBytes = 128 * kKiB;

  // `id` is unique in the process. `handler` must consume all the input that it is given.
  ClientSocket(ConnectionExchange& exchange, std::uint64_t id, io::FileDescriptor socket,
               io::StreamHandler& handler, const io::StreamOptions& options, bool may_lend);
  // Continues with the socket of a connection that has moved here. It is never lent.
  ClientSocket(ConnectionExchange& exchange, std::uint64_t id, io::ReleasedStream stream,
               io::StreamHandler& handler);
  ClientSocket(const ClientSocket&) = delete;
  ClientSocket& operator=(const ClientSocket&) = delete;
  ~ClientSocket() override;

  // Calls `write(std::string&)`, which appends to the string, and returns the size of its output.
  template <typename Write>
  std::size_t append_output(Write write) {
    std::string& output = stream_ ? stream_->get_output() : get_remote_output();
    const std::size_t previous_size = output.size();
    write(output);
    const std::size_t byte_count = output.size() - previous_size;
    total_output_bytes_ += byte_count;
    if (state_ == State::kLent) {
      forward_output(byte_count);
    } else if (activity_period_ != exchange_.get_activity_period()) [[unlikely]] {
      report_activity();
    }
    return byte_count;
  }

  // ClientTransport
  std::size_t send_replies(shard::ReplyGate& gate) override {
    return append_output([&gate](std::string& output) { gate.release_replies(output); });
  }
  // This excludes the bounded output that the I/O worker holds.
  std::size_t get_queued_bytes() const override {
    return stream_ ? stream_->get_queued_bytes() : returning_output_.size();
  }
  std::uint64_t get_total_sent_bytes() const override {
    return total_output_bytes_ - get_queued_bytes();
  }
  std::optional<MonotonicTime> find_last_send_time() const override {
    return stream_ ? std::optional(stream_->get_last_send_time()) : std::nullopt;
  }
  void request_drain_notification() override;
  void set_input_paused(bool is_paused) override {
    if (std::exchange(is_input_paused_, is_paused) != is_paused) apply_requests();
  }
  void close_after_flush() override;
  void free_empty_buffers() override {
    if (stream_) stream_->free_empty_buffers();
  }
  void start_timer(Timer timer, Duration delay, std::function<void()> action) override;
  std::unique_ptr<InputMemoryWait> start_memory_wait(MemoryBudget& budget,
                                                     std::function<void()> retry) override {
    return std::make_unique<InputMemoryWait>(exchange_.loop_, budget, std::move(retry));
  }
  bool try_release_stream(std::move_only_function<void(io::ReleasedStream)> callback) override;
  bool try_offer_stream(StreamTaker take_stream) override;
  bool try_hold_input(bool is_held) override {
    if (std::exchange(is_input_held_, is_held) != is_held) apply_requests();
    return true;
  }

 private:
  friend class ConnectionExchange;

  enum class State : std::uint8_t { kLocal, kReleasing, kLent, kReturning };

  bool needs_local_socket() const { return is_input_paused_ || needs_drain_ || needs_close_; }
  bool can_release_stream() const {
    return state_ == State::kLocal && !needs_local_socket() &&
           get_queued_bytes() <= kMaxLentOutputBytes;
  }
  void apply_requests();
  void report_activity();
  void lend_socket(io::ReleasedStream released);
  std::string& get_remote_output();
  void forward_output(std::size_t byte_count);
  void reclaim_socket();
  void adopt_socket(io::ReleasedStream released);
  void handle_forwarded_input(std::string_view input);

  ConnectionExchange& exchange_;
  const std::uint64_t id_;
  io::StreamHandler& handler_;
  std::optional<io::Stream> stream_;  // It is present in kLocal and kReleasing.
  State state_ = State::kLocal;
  const bool may_lend_ = false;
  bool is_input_paused_ = false;
  bool is_input_held_ = false;
  bool needs_drain_ = false;
  bool needs_close_ = false;
  std::uint32_t activity_period_ = 0;
  std::size_t io_worker_index_ = 0;
  std::size_t output_bytes_since_input_ = 0;
  std::uint64_t total_output_bytes_ = 0;
  std::string returning_output_;
  std::array<std::unique_ptr<io::Timer>, std::to_underlying(Timer::kCount)> timers_;
};

}  // namespace keelkv::server
