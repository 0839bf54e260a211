// usage: checked_executor 2|3
// Reads requests from standard input, runs them in a CheckedExecutor and writes the replies, in
// that RESP version, to standard output. A blocking command times out at once.
#include <unistd.h>

#include <array>
#include <iostream>

#include "support/checked_executor.h"

namespace keelkv::commands {
namespace {

int serve_requests(resp::Protocol protocol) {
  FakeEnvironment environment;
  environment.settings.enabled_event_classes = 0;
  environment.settings.script_timeout = std::chrono::minutes(1);
  CheckedExecutor executor;
  resp::RequestParser parser;
  std::string input;
  std::array<char, 1 << 16> buffer{};
  while (true) {
    std::vector<std::string_view> arguments;
    const resp::ParseResult result = parser.parse(input, arguments);
    if (result.status == resp::ParseStatus::kError) return 1;
    if (result.status == resp::ParseStatus::kIncomplete) {
      const ssize_t byte_count = read(STDIN_FILENO, buffer.data(), buffer.size());
      if (byte_count <= 0) return 0;
      input.append(buffer.data(), byte_count);
      continue;
    }
    const CheckedExecutor::Options options{
        .protocol = protocol, .now_ms = get_unix_milliseconds(), .checks_snapshot = true};
    std::string reply = executor.execute(environment, arguments, options).reply;
    if (reply.empty()) resp::ReplyWriter(reply, protocol).write_null_array();
    std::cout << reply << std::flush;
    input.erase(0, result.byte_count);
  }
}

}  // namespace
}  // namespace keelkv::commands

int main(int argument_count, char** arguments) {
  using keelkv::resp::Protocol;
  const bool is_resp3 = argument_count > 1 && std::string_view(arguments[1]) == "3";
  return keelkv::commands::serve_requests(is_resp3 ? Protocol::kResp3 : Protocol::kResp2);
}
