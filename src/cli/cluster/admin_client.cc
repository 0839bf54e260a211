#include "cli/cluster/admin_client.h"

#include <algorithm>

#include "client/connection.h"
#include "control/messages.h"

namespace keelkv::cli {
namespace {

constexpr Duration kStatusTimeout = 2s;
constexpr Duration kCommandTimeout = 45s;

std::unexpected<Error> convert_error(const Error& error, const io::Endpoint& endpoint) {
  constexpr std::string_view kGenericCode = "ERR ";
  const std::string_view cause = client::get_cause(error, endpoint);
  if (cause.starts_with(kGenericCode)) {
    return make_error(ErrorCode::kInvalidArgument, "{}", cause.substr(kGenericCode.size()));
  }
  if (cause.starts_with("NOAUTH") || cause.starts_with("NOPERM") ||
      cause.starts_with("WRONGPASS")) {
    return make_error(ErrorCode::kPermissionDenied, "{} (see --user and --password-file)", cause);
  }
  if (cause.starts_with("CLUSTERDOWN") || cause.starts_with("UNAVAILABLE")) {
    return make_error(ErrorCode::kUnavailable,
                      "{}. In an outage, run `status` or `force-recover` with `--config FILE` in "
                      "place of --address",
                      error.message);
  }
  return make_error(ErrorCode::kUnavailable, "{}", error.message);
}

// Both overloads return nothing after a timeout.
std::optional<Result<std::string>> send_request(const io::Endpoint& endpoint,
                                                const io::PeerContext& context,
                                                const std::vector<std::string>& arguments,
                                                Duration timeout) {
  io::EventLoop loop;
  std::optional<Result<std::string>> json;
  const auto record_reply = [&json](std::string_view frame) {
    const Result<control::AdminReply> reply = decode<control::AdminReply>(frame);
    if (reply && !reply->error) {
      json = reply->json;
    } else {
      json = make_error(ErrorCode::kInvalidArgument, "{}",
                        reply ? reply->error->message : reply.error().message);
    }
  };
  const auto record_close = [&](const Error& error) {
    if (!json)
      json = make_error(ErrorCode::kUnavailable, "{}: {}", io::format_endpoint(endpoint),
                        error.message);
  };
  io::PeerChannel channel(loop, context, {.endpoint = endpoint}, control::kAdminServiceName,
                          {.handle_frame = record_reply, .handle_close = record_close},
                          /*idle_timeout=*/{});
  channel.send_message(
      control::AdminRequest{arguments.front(), {arguments.begin() + 1, arguments.end()}});
  loop.run_until([&] { return json.has_value(); }, MonotonicClock::now() + timeout);
  return json;
}

std::optional<Result<std::string>> send_request(const io::Endpoint& endpoint,
                                                const io::Credentials& credentials,
                                                const std::vector<std::string>& arguments,
                                                Duration timeout) {
  io::EventLoop loop;
  Result<resp::Reply> reply;
  client::Connection connection(
      loop, endpoint, {.credentials = credentials, .authentication_command = {"KEELKV", "AUTH"}});
  client::Command command = arguments;
  command.insert(command.begin(), "KEELKV");
  connection.send_command(command, reply);
  if (!loop.run_until([&] { return connection.is_idle(); }, MonotonicClock::now() + timeout))
    return std::nullopt;
  if (!reply) return convert_error(reply.error(), endpoint);
  return std::move(reply->text);
}

}  // namespace

Result<Json> execute_on_node(const io::Endpoint& endpoint, const AdminCredentials& credentials,
                             const std::vector<std::string>& arguments, Duration timeout) {
  std::optional<Result<std::string>> reply =
      std::visit([&](const auto& kind) { return send_request(endpoint, kind, arguments, timeout); },
                 credentials);
  if (!reply) {
    return make_error(ErrorCode::kTimeout, "{} has not answered within {} s",
                      io::format_endpoint(endpoint), to_seconds(timeout));
  }
  KEELKV_ASSIGN_OR_RETURN(const std::string text, *std::move(reply));
  Json json = Json::parse(text, nullptr, false);
  if (!json.is_object())
    return make_error(ErrorCode::kCorruption, "the reply is not a JSON object");
  return json;
}

Result<Json> AdminClient::fetch_status() {
  std::optional<Error> first_error;
  for (std::size_t attempt = 0; attempt < endpoints_.size(); ++attempt) {
    Result<Json> status = execute_on_node(endpoints_[0], credentials_, {"STATUS"}, kStatusTimeout);
    if (status) {
      learn_endpoints(*status);
      return status;
    }
    if (!first_error) first_error = status.error();
    rotate_endpoints();
  }
  return std::unexpected(*first_error);
}

Result<Json> AdminClient::execute_command(const std::vector<std::string>& arguments) const {
  return execute_on_node(endpoints_[0], credentials_, arguments, kCommandTimeout);
}

void AdminClient::switch_node() {
  if (!keeps_node_) rotate_endpoints();
}

void AdminClient::rotate_endpoints() { std::ranges::rotate(endpoints_, endpoints_.begin() + 1); }

Status AdminClient::prefer_node(const Json& node) {
  KEELKV_ASSIGN_OR_RETURN(const io::Endpoint endpoint, parse_node_endpoint(node));
  std::erase(endpoints_, endpoint);
  endpoints_.insert(endpoints_.begin(), endpoint);
  return {};
}

Result<io::Endpoint> AdminClient::parse_node_endpoint(const Json& node) const {
  const bool uses_peer_port = std::holds_alternative<io::PeerContext>(credentials_);
  return io::parse_endpoint(node.value(uses_peer_port ? "peer_address" : "address", ""));
}

void AdminClient::learn_endpoints(const Json& status) {
  for (const Json& node : status.at("nodes")) {
    if (node.at("role") != "data") continue;
    const Result<io::Endpoint> endpoint = parse_node_endpoint(node);
    if (endpoint && std::ranges::count(endpoints_, *endpoint) == 0) endpoints_.push_back(*endpoint);
  }
}

}  // namespace keelkv::cli
