#include "client/connection.h"

#include <algorithm>

namespace keelkv::client {
namespace {

constexpr std::string_view kTransientCodes[] = {
    "ASK",        "BUSY",     "CLUSTERDOWN", "LOADING",     "MASTERDOWN", "MOVED",
    "NOREPLICAS", "READONLY", "TRYAGAIN",    "UNAVAILABLE", "UNCERTAIN"};

Result<resp::Reply> convert_error_reply(resp::Reply reply, const io::Endpoint& endpoint) {
  if (!reply.is_error()) return reply;
  const std::string_view code = std::string_view(reply.text).substr(0, reply.text.find(' '));
  // A slot move interrupts a scan or a count of all shards with the code ERR.
  const bool is_transient = std::ranges::count(kTransientCodes, code) > 0 ||
                            reply.text.starts_with("ERR slots have moved") ||
                            reply.text.starts_with("ERR invalid cursor: ");
  return make_error(is_transient ? ErrorCode::kUnavailable : ErrorCode::kInvalidArgument, "{}: {}",
                    io::format_endpoint(endpoint), reply.text);
}

}  // namespace

std::string_view get_cause(const Error& error, const io::Endpoint& endpoint) {
  const std::string prefix = io::format_endpoint(endpoint) + ": ";
  return std::string_view(error.message)
      .substr(error.message.starts_with(prefix) ? prefix.size() : 0);
}

Connection::Connection(io::EventLoop& loop, const io::Endpoint& endpoint,
                       const ConnectionOptions& options)
    : endpoint_(endpoint),
      uses_tls_(options.credentials.tls != nullptr),
      channel_(loop, endpoint, *this, options) {
  destinations_.assign(channel_.get_handshake_reply_count(), &handshake_reply_);
}

void Connection::send_command(const Command& command, Result<resp::Reply>& destination) {
  send_without_reply(command);
  destinations_.push_back(&destination);
}

void Connection::fail_requests(const Error& error) {
  for (Result<resp::Reply>* destination : destinations_) *destination = std::unexpected(error);
  destinations_.clear();
  if (status_) status_ = std::unexpected(error);
  if (idle_callback_) std::exchange(idle_callback_, nullptr)();
}

void Connection::handle_close(const Error& error) {
  // A TLS port closes or resets a plaintext connection without a reply.
  const bool may_expect_tls =
      !uses_tls_ && consumed_bytes_ + buffered_bytes_ == 0 && error.message.ends_with(" peer");
  fail_requests(
      {ErrorCode::kUnavailable,
       fmt::format(
           "{}: {}{}", io::format_endpoint(endpoint_), error.message,
           may_expect_tls ? " before any reply; if that port uses TLS, see --tls-ca-file" : "")});
}

std::size_t Connection::handle_input(std::string_view input) {
  std::string_view rest = input;
  while (!is_idle()) {
    const Channel::Replies replies = channel_.take_replies(rest, 1);
    if (replies.status == resp::ParseStatus::kIncomplete) break;
    resp::Reply reply;
    if (resp::parse_reply(replies.bytes, reply).status != resp::ParseStatus::kComplete) {
      fail_requests({ErrorCode::kCorruption,
                     fmt::format("{} does not speak RESP", io::format_endpoint(endpoint_))});
      break;
    }
    *destinations_.front() = convert_error_reply(std::move(reply), endpoint_);
    destinations_.pop_front();
    if (!handshake_reply_) fail_requests(handshake_reply_.error());
  }
  consumed_bytes_ += input.size() - rest.size();
  buffered_bytes_ = rest.size();
  if (!is_idle()) return input.size() - rest.size();
  if (idle_callback_) std::exchange(idle_callback_, nullptr)();
  if (raw_input_handler_ && !is_closed()) raw_input_handler_(rest);
  return input.size();
}

}  // namespace keelkv::client
