#pragma once

#include <memory>
#include <optional>

#include "router/host.h"
#include "router/protocol.h"

namespace keelkv::router {

// Represents one connection to an endpoint: its upgrade, its heartbeats and its input. It carries
// sessions once it has a Receiver, and is a standby until then.
class EndpointLink final : private io::StreamHandler {
 public:
  // An error ends the link.
  class Receiver {
   public:
    virtual ~Receiver() = default;
    virtual Status handle_frame(const Output& frame, MonotonicTime now) = 0;
    virtual Status handle_frame(const InputCredit& frame, MonotonicTime now) = 0;
    virtual Status handle_frame(const RequestExempt& frame, MonotonicTime now) = 0;
    virtual Status handle_frame(const SessionClosed& frame, MonotonicTime now) = 0;
    virtual Status handle_frame(const MessagePosition& frame, MonotonicTime now) = 0;
  };

  // The link sets `has_news`, and schedules a flush, when it is established, fails, or gets another
  // health or directory.
  EndpointLink(Host& host, const io::Endpoint& address, std::string_view site,
               std::optional<Duration> min_round_trip_time, bool& has_news);

  bool is_established() const { return status_.has_value() && !error_; }
  const std::optional<Error>& get_error() const { return error_; }
  MonotonicTime get_start_time() const { return start_time_; }
  MonotonicTime get_input_time() const { return input_time_; }
  // Returns for how long the endpoint has sent nothing although an answer was due.
  Duration measure_silence(MonotonicTime now) const;
  std::optional<Duration> get_min_round_trip_time() const { return min_round_trip_time_; }
  // Returns the moving average by which the heartbeats have exceeded that minimum.
  Duration get_delay() const { return delay_; }
  // Returns a directory once.
  std::optional<Directory> take_directory() { return std::exchange(directory_, std::nullopt); }

  // The link passes on no further frame.
  void fail(const Error& error) { handle_close(error); }

  // These require is_established().
  const EndpointStatus& get_status() const { return *status_; }
  Connection& get_connection() { return *connection_; }
  void set_receiver(Receiver& receiver) { receiver_ = &receiver; }
  // Does nothing while one is unanswered, or within `interval` of the last.
  void send_heartbeat(MonotonicTime now, Duration interval, const Heartbeat& heartbeat);

 private:
  // io::StreamHandler
  std::size_t handle_input(std::string_view input) override;
  void handle_close(const Error& error) override;
  void handle_output_drained() override { host_.schedule_flush(); }

  Result<std::size_t> read_input(std::string_view input);
  void handle_status(const EndpointStatus& status);
  void report_news();

  Host& host_;
  bool& has_news_;
  Receiver* receiver_ = nullptr;
  const MonotonicTime start_time_;
  MonotonicTime input_time_ = start_time_;
  MonotonicTime heartbeat_time_ = start_time_;
  bool is_heartbeat_pending_ = true;  // The upgrade counts as the first.
  bool is_upgraded_ = false;
  std::optional<Duration> min_round_trip_time_;
  Duration delay_{};
  std::optional<Directory> directory_;
  std::optional<EndpointStatus> status_;
  std::optional<Error> error_;
  const std::unique_ptr<Connection> connection_;
};

}  // namespace keelkv::router
