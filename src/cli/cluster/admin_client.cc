#include "cli/cluster/admin_client.h"

#include <algorithm>

#include "client/connection.h"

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
  return make_error(ErrorCode::kUnavailable, "{}", error.message);
}

}  // namespace

Result<Json> execute_on_node(const io::Endpoint& endpoint, const io::Credentials& credentials,
                             const std::vector<std::string>& arguments, Duration timeout) {
  io::EventLoop loop;
  Result<resp::Reply> reply;
  client::Connection connection(
      loop, endpoint, {.credentials = credentials, .authentication_command = {"KEELKV", "AUTH"}});
  client::Command command = arguments;
  command.insert(command.begin(), "KEELKV");
  connection.send_command(command, reply);
  if (!loop.run_until([&] { return connection.is_idle(); }, MonotonicClock::now() + timeout)) {
    return make_error(ErrorCode::kTimeout, "{} has not answered within {} s",
                      io::format_endpoint(endpoint), to_seconds(timeout));
  }
  if (!reply) return convert_error(reply.error(), endpoint);
  Json json = Json::parse(reply->text, nullptr, false);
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

void AdminClient::prefer_endpoint(const io::Endpoint& endpoint) {
  std::erase(endpoints_, endpoint);
  endpoints_.insert(endpoints_.begin(), endpoint);
}

void AdminClient::learn_endpoints(const Json& status) {
  for (const Json& node : status.at("nodes")) {
    const Result<io::Endpoint> endpoint = io::parse_endpoint(node.value("address", ""));
    if (endpoint && std::ranges::count(endpoints_, *endpoint) == 0) endpoints_.push_back(*endpoint);
  }
}

}  // namespace keelkv::cli
