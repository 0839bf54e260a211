#include "commands/stream_access.h"

#include <algorithm>
#include <array>
#include <charconv>

namespace keelkv::commands {
namespace {

using IdBuffer = std::array<char, 41>;

std::optional<std::uint64_t> parse_id_part(std::string_view text) {
  std::uint64_t value = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
  if (error != std::errc() || end != text.data() + text.size()) return std::nullopt;
  return value;
}

std::string_view format_id(StreamId id, IdBuffer& buffer) {
  char* const separator = std::to_chars(buffer.begin(), buffer.end() - 1, id.milliseconds).ptr;
  *separator = '-';
  return {buffer.data(), std::to_chars(separator + 1, buffer.end(), id.sequence).ptr};
}

}  // namespace

store::StreamConsumer Stream::prepare_consumer(std::string_view group,
                                               std::string_view name) const {
  std::optional<store::StreamConsumer> consumer = find_consumer(group, name);
  if (!consumer) {
    consumer = {.name = std::string(name)};
    notify_event("xgroup-createconsumer");
  }
  consumer->seen_ms = context_.transaction.get_now_ms();
  return *std::move(consumer);
}

store::StreamGroup require_group(const Key& key, std::string_view group,
                                 std::string_view error_suffix) {
  if (key.exists()) {
    if (auto found = store::StreamReader(*key.get_stream()).find_group(group))
      return *std::move(found);
  }
  throw_error("NOGROUP No such key '{}' or consumer group '{}'{}", key.get_name(), group,
              error_suffix);
}

store::StreamGroup require_group(const Stream& stream, std::string_view group) {
  if (auto found = stream.find_group(group)) return *std::move(found);
  throw_error("NOGROUP No such consumer group '{}' for key name '{}'", group, stream.get_name());
}

std::optional<StreamId> try_parse_id(std::string_view text, std::uint64_t default_sequence) {
  const std::size_t separator = text.find('-');
  const auto milliseconds = parse_id_part(text.substr(0, separator));
  const auto sequence = separator == std::string_view::npos
                            ? default_sequence
                            : parse_id_part(text.substr(separator + 1));
  if (!milliseconds || !sequence) return std::nullopt;
  return StreamId{*milliseconds, *sequence};
}

StreamId parse_id(std::string_view text, std::uint64_t default_sequence) {
  const std::optional<StreamId> id = try_parse_id(text, default_sequence);
  if (!id) throw_error("ERR Invalid stream ID specified as stream command argument");
  return *id;
}

std::vector<StreamId> parse_ids(Arguments arguments) {
  std::vector<StreamId> ids;
  for (const std::string_view argument : arguments) ids.push_back(parse_id(argument));
  return ids;
}

StreamId parse_id_or_extreme(std::string_view text, std::uint64_t default_sequence) {
  if (text == "-") return kMinStreamId;
  return text == "+" ? kMaxStreamId : parse_id(text, default_sequence);
}

StreamId parse_range_start(std::string_view text) {
  if (!text.starts_with('(')) return parse_id_or_extreme(text, 0);
  const std::optional<StreamId> id = parse_id(text.substr(1), 0).get_next();
  if (!id) throw_error("ERR invalid start ID for the interval");
  return *id;
}

StreamId parse_range_end(std::string_view text) {
  if (!text.starts_with('(')) return parse_id_or_extreme(text, UINT64_MAX);
  const std::optional<StreamId> id = parse_id(text.substr(1), UINT64_MAX).get_previous();
  if (!id) throw_error("ERR invalid end ID for the interval");
  return *id;
}

StreamIdRange make_range_after(StreamId id) {
  const std::optional<StreamId> next_id = id.get_next();
  return next_id ? StreamIdRange{*next_id} : StreamIdRange{kMaxStreamId, kMinStreamId};
}

std::size_t get_trim_batch_entries(const CommandContext& context) {
  return std::clamp<std::size_t>(context.environment.get_settings().stream_trim_batch_entries, 1,
                                 UINT32_MAX);
}

std::int64_t compute_elapsed_ms(const CommandContext& context, std::int64_t time_ms) {
  const std::int64_t now_ms = context.transaction.get_now_ms();
  return now_ms - std::clamp<std::int64_t>(time_ms, 0, now_ms);
}

void throw_subcommand_syntax_error(std::string_view command, std::string_view subcommand) {
  throw_error("ERR unknown subcommand or wrong number of arguments for '{}'. Try {} HELP.",
              subcommand, command);
}

std::string format_id(StreamId id) {
  IdBuffer buffer;
  return std::string(format_id(id, buffer));
}

void write_id(resp::ReplyWriter& reply, StreamId id) {
  IdBuffer buffer;
  reply.write_bulk_string(format_id(id, buffer));
}

void write_entry(resp::ReplyWriter& reply, const store::StreamEntry& entry) {
  reply.write_array_header(2);
  write_id(reply, entry.id);
  reply.write_array_header(entry.string_count);
  entry.visit_strings([&](std::string_view string) { reply.write_bulk_string(string); });
}

void write_entries(resp::ReplyWriter& reply, const store::StreamReader& stream, StreamIdRange range,
                   std::size_t max_count, bool is_reversed) {
  const std::size_t position = reply.get_position();
  std::size_t count = 0;
  stream.visit_entries(range, is_reversed, [&](const store::StreamEntry& entry) {
    write_entry(reply, entry);
    return ++count < max_count;
  });
  reply.insert_array_header(position, count);
}

}  // namespace keelkv::commands
