#include "client/connection.h"

#include <algorithm>

#include "resp/reply_writer.h"

namespace keelkv::client {
namespace {

constexpr std::string_view kTransientCodes[] = {"ASK",        "BUSY",     "CLUSTERDOWN", "LOADING",
                                                "MASTERDOWN", "MOVED",    "NOREPLICAS",  "READONLY",
                                                "TRYAGAIN",   "UNCERTAIN"};

Result<resp::Reply> convert_error_reply(resp::Reply reply, const io::Endpoint& endpoint) {
  if (!reply.is_error()) return reply;
  const std::string_view code = std::string_view(reply.text).substr(0, reply.text.find(' '));
  const bool is_transient = std::ranges::count(kTransientCodes, code) > 0;
  return make_error(is_transient ? ErrorCode::kUnavailable : ErrorCode::kInvalidArgument, "{}: {}",
                    io::format_endpoint(endpoint), reply.text);
}

}  // namespace

std::size_t open_stream(std::optional<io::Stream>& stream, io::EventLoop& loop,
                        const io::Endpoint& endpoint, io::StreamHandler& handler,
                        const ConnectionOptions& options) {
  const io::Credentials& credentials = options.credentials;
  stream.emplace(loop, options.relay.value_or(endpoint), handler,
                 io::StreamOptions{.tls = credentials.tls, .preamble = options.relay_preamble});
  std::vector<Command> handshake;
  if (!credentials.password.empty()) {
    Command& command = handshake.emplace_back(options.authentication_command);
    command.insert(command.end(), {credentials.user, credentials.password});
  }
  if (options.database != 0) handshake.push_back({"SELECT", std::to_string(options.database)});
  for (const Command& command : handshake)
    resp::ReplyWriter(stream->get_output()).write_bulk_string_array(command);
  return handshake.size();
}

std::string_view get_cause(const Error& error, const io::Endpoint& endpoint) {
  const std::string prefix = io::format_endpoint(endpoint) + ": ";
  return std::string_view(error.message)
      .substr(error.message.starts_with(prefix) ? prefix.size() : 0);
}

Connection::Connection(io::EventLoop& loop, const io::Endpoint& endpoint,
                       const ConnectionOptions& options)
    : endpoint_(endpoint) {
  destinations_.assign(open_stream(stream_, loop, endpoint, *this, options), &handshake_reply_);
}

void Connection::send_command(const Command& command, Result<resp::Reply>& destination) {
  send_without_reply(command);
  destinations_.push_back(&destination);
}

void Connection::send_without_reply(const Command& command) {
  resp::ReplyWriter(stream_->get_output()).write_bulk_string_array(command);
}

void Connection::fail_requests(const Error& error) {
  for (Result<resp::Reply>* destination : destinations_) *destination = std::unexpected(error);
  destinations_.clear();
  if (status_) status_ = std::unexpected(error);
  if (idle_callback_) std::exchange(idle_callback_, nullptr)();
}

void Connection::handle_close(const Error& error) {
  fail_requests({ErrorCode::kUnavailable,
                 fmt::format("{}: {}", io::format_endpoint(endpoint_), error.message)});
}

std::size_t Connection::handle_input(std::string_view input) {
  std::size_t offset = 0;
  while (!is_idle()) {
    resp::Reply reply;
    resp::ParseResult parsed = framer_.find_reply_end(input.substr(offset));
    if (parsed.status == resp::ParseStatus::kIncomplete) break;
    framer_ = {};
    parsed = resp::parse_reply(input.substr(offset), reply);
    if (parsed.status != resp::ParseStatus::kComplete) {
      fail_requests({ErrorCode::kCorruption,
                     fmt::format("{} does not speak RESP", io::format_endpoint(endpoint_))});
      break;
    }
    offset += parsed.byte_count;
    *destinations_.front() = convert_error_reply(std::move(reply), endpoint_);
    destinations_.pop_front();
    if (!handshake_reply_) fail_requests(handshake_reply_.error());
  }
  consumed_bytes_ += offset;
  buffered_bytes_ = input.size() - offset;
  if (!is_idle()) return offset;
  if (idle_callback_) std::exchange(idle_callback_, nullptr)();
  if (raw_input_handler_ && !is_closed()) raw_input_handler_(input.substr(offset));
  return input.size();
}

}  // namespace keelkv::client
