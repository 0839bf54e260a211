#include "cli/cluster/admin_client.h"

#include <algorithm>

#include "base/types.h"
#include "io/stream.h"
#include "resp/reply_parser.h"
#include "resp/reply_writer.h"

namespace keelkv::cli {
namespace {

constexpr Duration kStatusTimeout = 2s;
constexpr Duration kCommandTimeout = 45s;
constexpr std::size_t kMaxReplyBytes = 64 * kMiB;

// Keeps the first error reply, or else the last of `reply_count` replies.
class ReplyCollector final : public io::StreamHandler {
 public:
  explicit ReplyCollector(std::size_t reply_count) : remaining_count_(reply_count) {}

  const std::optional<Result<resp::Reply>>& get_result() const { return result_; }

 private:
  std::size_t handle_input(std::string_view input) override {
    std::size_t offset = 0;
    while (!result_) {
      resp::Reply reply;
      const resp::ParseResult parsed = resp::parse_reply(input.substr(offset), reply);
      if (parsed.status == resp::ParseStatus::kIncomplete && input.size() <= kMaxReplyBytes) break;
      if (parsed.status != resp::ParseStatus::kComplete) {
        result_ = make_error(ErrorCode::kCorruption, "the reply is malformed or too large");
      } else if (reply.is_error() || --remaining_count_ == 0) {
        result_ = std::move(reply);
      }
      offset += parsed.byte_count;
    }
    return result_ ? input.size() : offset;
  }

  void handle_close(const Error& error) override {
    if (!result_) result_ = make_error(ErrorCode::kUnavailable, "{}", error.message);
  }

  std::size_t remaining_count_;
  std::optional<Result<resp::Reply>> result_;
};

Result<Json> parse_admin_reply(const resp::Reply& reply) {
  constexpr std::string_view kGenericCode = "ERR ";
  if (reply.is_error() && reply.text.starts_with(kGenericCode)) {
    return make_error(ErrorCode::kInvalidArgument, "{}", reply.text.substr(kGenericCode.size()));
  }
  if (reply.is_error()) {
    const bool is_denied = reply.text.starts_with("NOAUTH") || reply.text.starts_with("NOPERM") ||
                           reply.text.starts_with("WRONGPASS");
    if (!is_denied) return make_error(ErrorCode::kUnavailable, "{}", reply.text);
    return make_error(ErrorCode::kPermissionDenied, "{} (see --user and --password-file)",
                      reply.text);
  }
  Json json = Json::parse(reply.text, nullptr, false);
  if (!json.is_object())
    return make_error(ErrorCode::kCorruption, "the reply is not a JSON object");
  return json;
}

}  // namespace

Result<Json> execute_on_node(const io::Endpoint& endpoint, const io::Credentials& credentials,
                             const std::vector<std::string>& arguments, Duration timeout) {
  const bool should_authenticate = !credentials.password.empty();
  io::EventLoop loop;
  ReplyCollector collector(should_authenticate ? 2 : 1);
  io::Stream stream(loop, endpoint, collector, {.tls = credentials.tls});
  resp::ReplyWriter writer(stream.get_output());
  if (should_authenticate) {
    writer.write_bulk_string_array(
        std::vector<std::string>{"KEELKV", "AUTH", credentials.user, credentials.password});
  }
  writer.write_array_header(arguments.size() + 1);
  writer.write_bulk_string("KEELKV");
  for (const std::string& argument : arguments) writer.write_bulk_string(argument);

  const auto& result = collector.get_result();
  const std::string address = io::format_endpoint(endpoint);
  if (!loop.run_until([&result] { return result.has_value(); }, MonotonicClock::now() + timeout)) {
    return make_error(ErrorCode::kTimeout, "{} has not answered within {} s", address,
                      to_seconds(timeout));
  }
  if (!*result) return make_error(result->error().code, "{}: {}", address, result->error().message);
  return parse_admin_reply(**result);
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
    switch_node();
  }
  return std::unexpected(*first_error);
}

Result<Json> AdminClient::execute_command(const std::vector<std::string>& arguments) const {
  return execute_on_node(endpoints_[0], credentials_, arguments, kCommandTimeout);
}

void AdminClient::switch_node() { std::ranges::rotate(endpoints_, endpoints_.begin() + 1); }

void AdminClient::learn_endpoints(const Json& status) {
  for (const Json& node : status.at("nodes")) {
    const Result<io::Endpoint> endpoint = io::parse_endpoint(node.value("address", ""));
    if (endpoint && std::ranges::count(endpoints_, *endpoint) == 0) endpoints_.push_back(*endpoint);
  }
}

}  // namespace keelkv::cli
