#include "server/forwarding/blocking_timeout.h"

#include <fmt/format.h>

#include <algorithm>
#include <vector>

#include "commands/argument_parsing.h"
#include "resp/reply_writer.h"
#include "resp/request_parser.h"

namespace keelkv::server {
namespace {

using commands::Arguments;
using commands::CommandSpec;
using commands::is_keyword;

// Returns the index of the value of the last BLOCK option. A group or consumer may have that name.
std::optional<std::size_t> find_block_option(Arguments arguments) {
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

struct Timeout {
  std::size_t argument_index = 0;
  std::chrono::milliseconds duration;
};

bool is_stream_read(const CommandSpec& spec) {
  return (spec.categories & commands::kStreamCategory) != 0;
}

std::optional<std::size_t> find_timeout_index(const CommandSpec& spec, Arguments arguments) {
  if (is_stream_read(spec)) return find_block_option(arguments);
  return spec.name.ends_with("mpop") ? 1 : arguments.size() - 1;
}

// Returns nothing if the command has no timeout, or one that is invalid at `now_ms`.
std::optional<Timeout> find_timeout(const CommandSpec& spec, Arguments arguments,
                                    std::int64_t now_ms) {
  const std::optional<std::size_t> index = find_timeout_index(spec, arguments);
  if (!index) return std::nullopt;
  try {
    const std::chrono::milliseconds timeout = parse_blocking_timeout(spec, arguments, now_ms);
    return timeout == 0ms ? std::nullopt : std::optional(Timeout{*index, timeout});
  } catch (const commands::CommandError&) {
    return std::nullopt;  // The primary replies with this error.
  }
}

// Returns null unless `command_bytes` encode a command of `table`.
const CommandSpec* parse_command(const commands::CommandTable& table,
                                 std::string_view command_bytes,
                                 std::vector<std::string_view>& arguments) {
  const bool is_complete =
      resp::RequestParser().parse(command_bytes, arguments).status == resp::ParseStatus::kComplete;
  return is_complete && !arguments.empty() ? table.resolve_command(arguments) : nullptr;
}

std::string encode_command(Arguments arguments) {
  std::string bytes;
  resp::ReplyWriter(bytes).write_bulk_string_array(arguments);
  return bytes;
}

}  // namespace

bool may_block(const CommandSpec& spec, Arguments arguments) {
  return !is_stream_read(spec) || find_block_option(arguments);
}

std::chrono::milliseconds parse_blocking_timeout(const CommandSpec& spec, Arguments arguments,
                                                 std::int64_t now_ms) {
  const std::string_view text = arguments[find_timeout_index(spec, arguments).value()];
  return std::chrono::milliseconds(is_stream_read(spec)
                                       ? commands::parse_timeout_milliseconds(text, now_ms)
                                       : commands::parse_timeout_seconds(text, now_ms));
}

bool is_timed_pop(const CommandSpec& spec, Arguments arguments) {
  if (!spec.has_flag(commands::kBlocking) || !spec.has_flag(commands::kWrite) ||
      spec.name == "blmove" || spec.name == "brpoplpush") {
    return false;
  }
  const auto is_noack = [](std::string_view argument) { return is_keyword(argument, "noack"); };
  return (!is_stream_read(spec) || std::ranges::any_of(arguments, is_noack)) &&
         find_timeout(spec, arguments, /*now_ms=*/0);
}

std::optional<std::string> reduce_blocking_timeout(const commands::CommandTable& table,
                                                   std::string_view command_bytes,
                                                   std::chrono::milliseconds elapsed_time,
                                                   std::int64_t now_ms) {
  std::vector<std::string_view> arguments;
  const CommandSpec* const spec = parse_command(table, command_bytes, arguments);
  if (spec == nullptr || !spec->has_flag(commands::kBlocking)) return std::nullopt;
  const auto timeout = find_timeout(*spec, arguments, now_ms);
  if (!timeout) return std::nullopt;
  const std::int64_t rest_ms = std::max(timeout->duration - elapsed_time, 1ms).count();
  const std::string argument = is_stream_read(*spec)
                                   ? fmt::to_string(rest_ms)
                                   : fmt::format("{}.{:03}", rest_ms / 1000, rest_ms % 1000);
  arguments[timeout->argument_index] = argument;
  return encode_command(arguments);
}

std::optional<std::string> make_probe_if_overdue(const commands::CommandTable& table,
                                                 std::string_view command_bytes,
                                                 std::chrono::milliseconds elapsed_time) {
  std::vector<std::string_view> arguments;
  const CommandSpec* const spec = parse_command(table, command_bytes, arguments);
  if (spec == nullptr || !is_timed_pop(*spec, arguments) ||
      elapsed_time < find_timeout(*spec, arguments, /*now_ms=*/0)->duration) {
    return std::nullopt;
  }
  std::vector<std::string_view> probe{"EXISTS"};
  for (const std::uint32_t index : commands::get_key_indexes(*spec, arguments))
    probe.push_back(arguments[index]);
  return encode_command(probe);
}

}  // namespace keelkv::server
