// Carries framed, ordered messages between nodes.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "base/codec.h"
#include "base/types.h"
#include "io/peer_handshake.h"
#include "io/peer_versions.h"
#include "io/stream.h"

namespace keelkv::io {

inline constexpr std::size_t kMaxFrameBytes = 2 * kGiB;

// Describes who this process is, and how it reaches other nodes.
struct PeerContext {
  std::string cluster;
  std::string node;
  std::string site;               // It is empty for a command-line tool, which bypasses the relay.
  std::optional<Endpoint> relay;  // Carries the connections to other sites, if set.
  std::shared_ptr<TlsContext> tls;
  std::shared_ptr<PeerVersions> versions = std::make_shared<PeerVersions>();
  // If set, a BlockingPeerChannel polls it while it waits, and fails once it returns true.
  std::function<bool()> should_cancel;
};

struct PeerAddress {
  std::string node;
  std::string site;
  Endpoint endpoint;

  auto operator<=>(const PeerAddress&) const = default;
};

class PeerChannel final : private StreamHandler {
 public:
  // Callbacks run from the event loop, and may destroy the channel.
  struct Callbacks {
    std::function<void(std::string_view frame)> handle_frame;  // `frame` is valid during the call.
    std::function<void(const Error&)> handle_close;            // This is the last callback.
    std::function<void()> handle_open;  // If set, it is called once the peer has accepted.
    std::function<void()> handle_output_drained;  // This callback is optional.
  };

  // Connects to `service` on `peer`. Frames may be sent at once. The channel closes when the peer
  // has sent nothing for `idle_timeout` although it was pinged; zero disables this.
  PeerChannel(EventLoop& loop, const PeerContext& context, const PeerAddress& peer,
              std::string_view service, Callbacks callbacks, Duration idle_timeout = 1s);

  // PeerListener uses this constructor. The first frame is the PeerHello.
  PeerChannel(EventLoop& loop, const PeerContext& context, FileDescriptor socket,
              Callbacks callbacks);

  // Continues an accepted channel that another loop has released.
  PeerChannel(EventLoop& loop, ReleasedStream released, Callbacks callbacks, Duration idle_timeout);

  ~PeerChannel() override;

  // Replaces the callbacks, also from inside one.
  void set_callbacks(Callbacks callbacks);

  // Sends one frame, which `append_payload(std::string&)` appends to the output buffer.
  template <typename AppendPayload>
  void write_frame(AppendPayload&& append_payload) {
    std::string& output = stream_.get_output();
    const std::size_t start = begin_frame(output);
    append_payload(output);
    end_frame(output, start);
  }

  // Sends `head` and `body` as one frame. A large `body` is usually not copied.
  void send_frame(std::string_view head, std::string_view body);
  // See Stream::write_shared().
  void send_shared_frame(std::string_view head, std::shared_ptr<const std::string> body);

  void send_frame(std::string_view payload) {
    write_frame([payload](std::string& output) { output.append(payload); });
  }

  // Sends `message` as one frame, for decode<Message>().
  template <typename Message>
  void send_message(const Message& message) {
    write_frame([&message](std::string& output) {
      ByteWriter writer(output);
      encode_value(writer, message);
    });
  }

  // See Stream. The sender bounds get_queued_bytes().
  std::size_t get_queued_bytes() const { return stream_.get_queued_bytes(); }
  void request_drain_notification() { stream_.request_drain_notification(); }
  void close_after_flush() { stream_.close_after_flush(); }
  void release(std::move_only_function<void(ReleasedStream)> callback) {
    is_input_paused_ = true;
    stream_.release(std::move(callback));
  }
  Endpoint get_remote_endpoint() const { return stream_.get_remote_endpoint(); }
  void pause_input();
  void resume_input();
  // A channel whose idle check is disabled sends no pings, and does not notice a silent peer.
  void set_idle_check_enabled(bool is_enabled);

 private:
  friend class PeerListener;

  static std::size_t begin_frame(std::string& output);
  static void end_frame(std::string& output, std::size_t start, std::size_t unbuffered_bytes = 0);

  std::size_t handle_input(std::string_view input) override;
  void handle_close(const Error& error) override;
  void handle_output_drained() override;
  void handle_frame(std::string_view frame);
  void write_frame_head(std::string_view head, std::size_t body_bytes);
  void check_idle_time();

  // It is shared with a running callback, which may replace the callbacks or destroy the channel.
  std::shared_ptr<Callbacks> callbacks_;
  std::shared_ptr<bool> is_active_ = std::make_shared<bool>(true);
  Stream stream_;
  Timer idle_timer_;
  Duration idle_timeout_{};
  std::shared_ptr<const PeerVersions> versions_;
  std::uint32_t version_ = kNewestProtocolVersion;  // The handshake may lower it.
  std::size_t max_frame_bytes_ = kMaxHandshakeBytes;
  std::uint64_t sent_bytes_at_last_tick_ = 0;
  int idle_tick_count_ = 0;
  bool is_awaiting_hello_reply_ = false;
  bool is_input_paused_ = false;
};

}  // namespace keelkv::io
