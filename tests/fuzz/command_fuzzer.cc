// Every data command, and through EVAL the Lua libraries, on a stream of arbitrary requests. Each
// must give one well-formed reply, and each write must replicate and undo exactly.
#include <cstdint>
#include <vector>

#include "base/check.h"
#include "resp/reply_parser.h"
#include "support/checked_executor.h"

namespace keelkv::commands {
namespace {

void execute_requests(std::string_view input) {
  FakeEnvironment environment;
  environment.can_block = false;
  environment.settings = {.max_string_bytes = 1 << 16,
                          .max_reply_bytes = 1 << 20,
                          .script_timeout = std::chrono::milliseconds(10)};
  CheckedExecutor executor;
  resp::RequestParser parser;
  for (UnixMilliseconds now_ms = 1'000'000;; now_ms += 500) {
    std::vector<std::string_view> arguments;
    const resp::ParseResult request = parser.parse(input, arguments);
    if (request.status != resp::ParseStatus::kComplete) return;
    input.remove_prefix(request.byte_count);
    if (arguments.empty()) continue;
    const auto protocol = input.size() % 2 == 0 ? resp::Protocol::kResp2 : resp::Protocol::kResp3;
    const std::string reply =
        executor.execute(environment, arguments, {.protocol = protocol, .now_ms = now_ms}).reply;
    const resp::ParseResult result = resp::ReplyFramer().find_reply_end(reply);
    KEELKV_CHECK(result.status == resp::ParseStatus::kComplete && result.byte_count == reply.size(),
                 "{:?} is not one reply", reply);
  }
}

}  // namespace
}  // namespace keelkv::commands

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  keelkv::commands::execute_requests({reinterpret_cast<const char*>(data), size});
  return 0;
}
