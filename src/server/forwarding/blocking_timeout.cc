#include "server/forwarding/blocking_timeout.h"

#include <fmt/format.h>

#include <algorithm>
#include <vector>

#include "commands/argument_parsing.h"
#include "resp/reply_writer.h"
#include "resp/request_parser.h"

namespace keelkv::server {
namespace {

using commands::is_keyword;

// Returns the index of the value of the last BLOCK option. A group or consumer may have that name.
std::optional<std::size_t> find_block_option(commands::Arguments arguments) {
  std::optional<std::size_t> value_index;
  for (std::size_t index = 1;
       index + 1 < arguments.size() && !is_keyword(arguments[index], "streams"); ++index) {
    if (is_keyword(arguments[index], "block")) {
      value_index = ++index;
    } else if (is_keyword(arguments[index], "group")) {
      index += 2;
    }
  }
  return value_index;
}

}  // namespace

std::optional<std::string> reduce_blocking_timeout(const commands::CommandTable& table,
                                                   std::string_view command_bytes,
                                                   std::chrono::milliseconds elapsed_time,
                                                   std::int64_t now_ms) {
  std::vector<std::string_view> arguments;
  resp::RequestParser parser;
  if (parser.parse(command_bytes, arguments).status != resp::ParseStatus::kComplete)
    return std::nullopt;
  const commands::CommandSpec* spec =
      arguments.empty() ? nullptr : table.resolve_command(arguments);
  if (spec == nullptr) return std::nullopt;
  const bool is_stream_read = (spec->categories & commands::kStreamCategory) != 0;
  const std::optional<std::size_t> index = is_stream_read ? find_block_option(arguments)
                                           : spec->name.ends_with("mpop") ? 1
                                                                          : arguments.size() - 1;
  if (!index) return std::nullopt;
  std::int64_t timeout_ms = 0;
  try {
    timeout_ms = is_stream_read ? commands::parse_timeout_milliseconds(arguments[*index], now_ms)
                                : commands::parse_timeout_seconds(arguments[*index], now_ms);
  } catch (const commands::CommandError&) {
    return std::nullopt;  // The primary replies with this error.
  }
  if (timeout_ms == 0) return std::nullopt;
  timeout_ms = std::max<std::int64_t>(timeout_ms - elapsed_time.count(), 1);
  const std::string timeout = is_stream_read
                                  ? fmt::to_string(timeout_ms)
                                  : fmt::format("{}.{:03}", timeout_ms / 1000, timeout_ms % 1000);
  arguments[*index] = timeout;
  std::string bytes;
  resp::ReplyWriter(bytes).write_bulk_string_array(arguments);
  return bytes;
}

}  // namespace keelkv::server
