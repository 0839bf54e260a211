#include "router/endpoint_link.h"

#include "base/overloaded.h"

namespace keelkv::router {
namespace {

constexpr std::size_t kMaxUpgradeReplyBytes = kKiB;
// With these, one stall of either process cannot make an endpoint count as slow.
constexpr Duration kMaxDelaySample = 100ms;
constexpr int kDelaySmoothing = 8;

}  // namespace

EndpointLink::EndpointLink(Host& host, const io::Endpoint& address, std::string_view site,
                           std::optional<Duration> min_round_trip_time, bool& has_news)
    : host_(host),
      has_news_(has_news),
      start_time_(host.read_clock()),
      min_round_trip_time_(min_round_trip_time),
      connection_(host.connect(address, site, *this)) {
  connection_->get_output().append(kUpgradeRequest);
}

Duration EndpointLink::measure_silence(MonotonicTime now) const {
  if (!is_heartbeat_pending_) return Duration::zero();
  return now - std::max(heartbeat_time_ + min_round_trip_time_.value_or(0s), input_time_);
}

void EndpointLink::send_heartbeat(MonotonicTime now, Duration interval,
                                  const Heartbeat& heartbeat) {
  if (is_heartbeat_pending_ || now - heartbeat_time_ < interval) return;
  is_heartbeat_pending_ = true;
  heartbeat_time_ = now;
  write_frame<RouterFrame>(connection_->get_output(), heartbeat);
}

std::size_t EndpointLink::handle_input(std::string_view input) {
  if (error_) return input.size();
  input_time_ = host_.read_clock();
  const Result<std::size_t> consumed_bytes = read_input(input);
  if (!consumed_bytes) handle_close(consumed_bytes.error());
  return consumed_bytes.value_or(input.size());
}

Result<std::size_t> EndpointLink::read_input(std::string_view input) {
  std::size_t reply_bytes = 0;
  if (!is_upgraded_) [[unlikely]] {
    if (!input.contains('\n') && input.size() < kMaxUpgradeReplyBytes) return 0;
    if (!input.starts_with(kUpgradeReply)) {
      return make_error(ErrorCode::kInvalidArgument, "it answered KEELKV ROUTE with {:?}",
                        input.substr(0, std::min(input.find('\r'), kMaxUpgradeReplyBytes)));
    }
    is_upgraded_ = true;
    reply_bytes = kUpgradeReply.size();
  }
  const Overloaded handle_frame{[this](const Directory& directory) -> Status {
                                  directory_ = directory;
                                  report_news();
                                  return {};
                                },
                                [this](const EndpointStatus& status) -> Status {
                                  handle_status(status);
                                  return {};
                                },
                                [this](const auto& frame) -> Status {
                                  if (receiver_ != nullptr)
                                    return receiver_->handle_frame(frame, input_time_);
                                  return make_error(ErrorCode::kCorruption,
                                                    "it sent a session's frame on a standby link");
                                }};
  KEELKV_ASSIGN_OR_RETURN(const std::size_t frame_bytes,
                          read_frames<EndpointFrame>(input.substr(reply_bytes), handle_frame));
  return reply_bytes + frame_bytes;
}

void EndpointLink::handle_status(const EndpointStatus& status) {
  if (!status_ || status_->health != status.health) report_news();
  if (status.answers_heartbeat) {
    const Duration sample = input_time_ - heartbeat_time_;
    min_round_trip_time_ = std::min(min_round_trip_time_.value_or(sample), sample);
    // The first sample includes the handshakes.
    if (status_)
      delay_ +=
          (std::min(sample - *min_round_trip_time_, kMaxDelaySample) - delay_) / kDelaySmoothing;
    is_heartbeat_pending_ = false;
  }
  status_ = status;
}

void EndpointLink::handle_close(const Error& error) {
  if (!error_) error_ = error;
  report_news();
}

void EndpointLink::report_news() {
  has_news_ = true;
  host_.schedule_flush();
}

}  // namespace keelkv::router
