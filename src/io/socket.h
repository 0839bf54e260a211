// The header is internal to src/io: the state behind a Stream. It receives, sends, buffers,
// encrypts and calls the handler. It outlives its Stream until nothing refers to it.
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "base/types.h"
#include "io/stream.h"
#include "io/watcher.h"

namespace keelkv::io {

class Backend;
class Connector;

class Socket {
 public:
  explicit Socket(Backend& backend);
  ~Socket();

  // Stream calls this. `server` is null for an accepted connection.
  void configure(EventLoop& loop, StreamHandler& handler, const StreamOptions& options,
                 const Endpoint* server);
  void connect(const Endpoint& endpoint);
  void open(FileDescriptor descriptor);
  void adopt(ReleasedStream released);
  void release(std::move_only_function<void(ReleasedStream)> callback);
  void detach();
  std::string& get_output();
  void write_unbuffered(std::string_view bytes);
  void write_shared(std::shared_ptr<const std::string> bytes);
  std::size_t get_queued_bytes() const {
    return output_.size() + shared_rest_.size() + get_unsent().size();
  }
  std::uint64_t get_total_sent_bytes() const { return total_sent_bytes_; }
  MonotonicTime get_last_send_time() const { return last_send_time_; }
  void free_empty_buffers();
  void request_drain_notification();
  void set_input_paused(bool is_paused);
  void close_after_flush();
  int get_descriptor() const { return descriptor_.get(); }

  // Backend calls these methods.
  bool is_urgent() const { return is_urgent_; }
  void flush();
  void notify_handler();
  bool is_referenced() const {
    return is_flush_scheduled_ || is_notification_scheduled_ || is_handshake_running_;
  }

 private:
  // Starts or stops receiving, to match should_receive().
  void update_receiving();
  Status continue_shared_output();
  void start_sending();
  void handle_events(std::uint32_t events);
  void receive();
  void handle_peer_close_while_paused();

  // One send of several megabytes would hold the loop for milliseconds.
  std::size_t get_max_send_bytes() const { return is_urgent_ ? kGiB : 256 * kKiB; }

  bool is_open() const { return descriptor_.is_valid(); }
  bool should_receive() const {
    return is_open() && !is_input_paused_ && !has_input_ended_ && !is_handshake_running_;
  }
  bool has_input_ended() const { return has_input_ended_; }
  std::string_view get_unsent() const { return std::string_view(sending_).substr(sent_bytes_); }

  void handle_received(std::string_view bytes);
  void handle_end_of_input();
  void handle_sent(std::size_t byte_count);
  void schedule_notification();
  void fail(int error_number, std::string_view operation);

  void close(Error error);
  // Works like close(), but the peer can still read the output. See LingeringSockets.
  void close_gracefully(Error error);
  void start_handshake_step(std::string_view ciphertext);
  void finish_handshake_step(Status status, std::string_view plaintext);
  void handle_decrypted(Status status, bool has_new_input);
  void finish_release();
  void present_buffered_input();
  void schedule_flush();

  Backend& backend_;
  EventLoop* loop_ = nullptr;
  StreamHandler* handler_ = nullptr;
  FileDescriptor descriptor_;
  std::optional<Watcher> watcher_;
  std::string input_;             // It holds unconsumed plaintext from input_offset_ on.
  std::string output_;            // This is the plaintext that the handler appends to.
  std::string sending_;           // This buffer only grows while part of it is unsent.
  std::string_view shared_rest_;  // This part of `shared_output_` goes before `output_`.
  std::size_t input_offset_ = 0;
  std::size_t sent_bytes_ = 0;
  std::uint64_t total_sent_bytes_ = 0;
  MonotonicTime last_send_time_;
  bool is_send_blocked_ = false;
  bool has_peer_closed_ = false;
  bool is_urgent_ = false;
  bool may_linger_ = false;
  bool is_adopted_ = false;
  bool is_sending_ = false;
  bool is_flush_scheduled_ = false;
  bool is_notification_scheduled_ = false;
  bool is_input_paused_ = false;
  bool should_present_input_ = false;
  bool has_input_ended_ = false;
  bool should_report_end_of_input_ = false;
  bool should_report_drain_ = false;
  bool should_close_after_flush_ = false;
  bool is_handshake_running_ = false;  // Another thread is using tls_.
  bool awaits_client_hello_ = false;   // This is the state of tls_ before the running step.
  std::uint8_t handshake_step_count_ = 0;
  std::uint64_t handshake_step_id_ = 0;
  std::string waiting_ciphertext_;  // It holds what was received during the step.
  std::shared_ptr<TlsSession> tls_;
  std::move_only_function<void(ReleasedStream)> release_callback_;
  std::unique_ptr<Connector> connector_;
  std::optional<Error> close_reason_;
  std::shared_ptr<const std::string> shared_output_;
};

}  // namespace keelkv::io
