// This file implements XREAD and XREADGROUP.
#include <optional>
#include <string>
#include <vector>

#include "commands/argument_parsing.h"
#include "commands/families.h"
#include "commands/stream_access.h"

namespace keelkv::commands {
namespace {

struct ReadRequest {
  std::size_t max_count = SIZE_MAX;
  std::optional<std::int64_t> timeout_ms;
  std::optional<std::string_view> group;
  std::string_view consumer;
  bool tracks_pending = true;
  Arguments names;
  Arguments ids;
};

void require_group_command(bool is_group_command, std::string_view option) {
  if (is_group_command) return;
  throw_error("ERR The {} option is only supported by XREADGROUP. You called XREAD instead.",
              option);
}

ReadRequest parse_read_request(CommandContext& context, bool is_group_command) {
  ReadRequest request;
  ArgumentReader reader(context.arguments, 1);
  while (!reader.accept_keyword("streams", 1)) {
    if (reader.accept_keyword("block", 1)) {
      request.timeout_ms =
          parse_timeout_milliseconds(reader.read_next(), context.transaction.get_now_ms());
    } else if (reader.accept_keyword("count", 1)) {
      const std::int64_t count = reader.read_integer();
      request.max_count = count > 0 ? count : SIZE_MAX;
    } else if (reader.accept_keyword("group", 2)) {
      require_group_command(is_group_command, "GROUP");
      request.group = reader.read_next();
      request.consumer = reader.read_next();
    } else if (reader.accept_keyword("noack")) {
      require_group_command(is_group_command, "NOACK");
      request.tracks_pending = false;
    } else {
      throw_syntax_error();
    }
  }
  const Arguments remaining = reader.get_remaining();
  if (remaining.size() % 2 != 0) {
    throw_error(
        "ERR Unbalanced '{}' list of streams: for each stream key an ID or '{}' must be specified.",
        is_group_command ? "xreadgroup" : "xread", is_group_command ? '>' : '$');
  }
  if (is_group_command && !request.group) throw_error("ERR Missing GROUP option for XREADGROUP");
  request.names = remaining.first(remaining.size() / 2);
  request.ids = remaining.last(remaining.size() / 2);
  return request;
}

// Writes the reply, which pairs each stream that has a result with its entries.
class ReadReplyWriter {
 public:
  explicit ReadReplyWriter(resp::ReplyWriter& reply)
      : reply_(reply), position_(reply.get_position()) {}

  // The caller then writes an array of entries.
  void begin_stream(std::string_view name) {
    if (!reply_.is_resp3()) reply_.write_array_header(2);
    reply_.write_bulk_string(name);
    ++stream_count_;
  }

  // Returns false, having written nothing, if no stream had a result.
  bool finish() {
    if (stream_count_ == 0) return false;
    reply_.is_resp3() ? reply_.insert_map_header(position_, stream_count_)
                      : reply_.insert_array_header(position_, stream_count_);
    return true;
  }

 private:
  resp::ReplyWriter& reply_;
  std::size_t position_;
  std::size_t stream_count_ = 0;
};

void block_or_write_null(CommandContext& context, const ReadRequest& request,
                         std::vector<std::string> replacement_arguments = {}) {
  if (!request.timeout_ms ||
      !context.request_blocking({{request.names.begin(), request.names.end()},
                                 *request.timeout_ms,
                                 std::move(replacement_arguments)})) {
    context.reply.write_null_array();
  }
}

// Returns the ID after which XREAD starts. `key` is a stream or is missing.
StreamId resolve_read_id(const Key& key, std::string_view text) {
  if (text == ">") {
    throw_error(
        "ERR The > ID can be specified only when calling XREADGROUP using the GROUP <group> "
        "<consumer> option.");
  }
  if (text != "$" && text != "+") return parse_id(text);
  if (key.get_stream() == nullptr) return kMinStreamId;
  const store::StreamReader stream(*key.get_stream());
  if (text == "$") return stream.get_last_id();
  const std::optional<store::StreamEntry> last = stream.find_entry({}, true);
  return last ? last->id.get_previous().value_or(kMinStreamId) : kMinStreamId;
}

void execute_xread(CommandContext& context) {
  const ReadRequest request = parse_read_request(context, false);
  ReadReplyWriter writer(context.reply);
  std::vector<StreamId> ids;
  for (std::size_t index = 0; index < request.names.size(); ++index) {
    const Key key = context.transaction.open(request.names[index]);
    // A blocked read ignores a key that was given another type.
    if (key.has_other_type(ValueType::kStream) && !context.environment.is_blocking_retry()) {
      throw_wrong_type_error();
    }
    ids.push_back(resolve_read_id(key, request.ids[index]));
    if (key.get_stream() == nullptr) continue;
    const store::StreamReader stream(*key.get_stream());
    const StreamIdRange range = make_range_after(ids.back());
    if (stream.count_entries(range) == 0) continue;
    writer.begin_stream(key.get_name());
    write_entries(context.reply, stream, range, request.max_count);
  }
  if (writer.finish()) return;
  // Later executions must wait for entries after what "$" means now.
  std::vector<std::string> arguments(context.arguments.begin(),
                                     context.arguments.end() - ids.size());
  for (const StreamId id : ids) arguments.push_back(format_id(id));
  block_or_write_null(context, request, std::move(arguments));
}

// Returns nullopt for ">", which asks for entries that the group has not received.
std::optional<StreamId> parse_group_read_id(std::string_view text) {
  if (text == "$" || text == "+") {
    throw_error(
        "ERR The {0} ID is meaningless in the context of XREADGROUP: you want to read the history "
        "of this consumer by specifying a proper ID, or use the > ID to get new messages. The {0} "
        "ID would just return an empty result set.",
        text);
  }
  const StreamId id = text == ">" ? kMaxStreamId : parse_id(text);
  return id != kMaxStreamId ? std::optional(id) : std::nullopt;
}

void advance_group(const Stream& stream, store::StreamGroup& group, std::span<const StreamId> ids) {
  const store::StreamMetadata metadata = stream.get_metadata();
  const StreamId first_id = stream.get_first_id();
  for (const StreamId id : ids) {
    if (group.read_count && group.read_count < INT64_MAX && group.last_delivered_id >= first_id &&
        !stream.has_deletions_from(metadata, group.last_delivered_id)) {
      ++*group.read_count;
    } else {
      group.read_count = stream.derive_added_count(metadata, id);
    }
    group.last_delivered_id = id;
  }
}

void deliver_new_entries(CommandContext& context, const ReadRequest& request, Stream& stream,
                         store::StreamGroup& group) {
  const std::size_t position = context.reply.get_position();
  std::vector<StreamId> ids;
  stream.visit_entries(make_range_after(group.last_delivered_id), false,
                       [&](const store::StreamEntry& entry) {
                         write_entry(context.reply, entry);
                         ids.push_back(entry.id);
                         return ids.size() < request.max_count;
                       });
  context.reply.insert_array_header(position, ids.size());
  advance_group(stream, group, ids);
  stream.put_group(group);
  if (!request.tracks_pending) return;
  for (const StreamId id : ids) {
    stream.put_pending(group.name,
                       {id, std::string(request.consumer), context.transaction.get_now_ms(), 1});
  }
}

void redeliver_pending_entries(CommandContext& context, const ReadRequest& request, Stream& stream,
                               StreamId after_id) {
  std::vector<store::PendingEntry> entries = stream.list_pending(
      {*request.group, request.consumer}, make_range_after(after_id), request.max_count);
  context.reply.write_array_header(entries.size());
  for (store::PendingEntry& pending : entries) {
    if (const auto entry = stream.find_entry({pending.id, pending.id})) {
      write_entry(context.reply, *entry);
      pending.delivery_ms = context.transaction.get_now_ms();
      ++pending.delivery_count;
      stream.put_pending(*request.group, pending);
    } else {
      context.reply.write_array_header(2);
      write_id(context.reply, pending.id);
      context.reply.write_null_array();
    }
  }
}

void read_as_consumer(CommandContext& context, const ReadRequest& request, Stream& stream,
                      std::optional<StreamId> after_id, ReadReplyWriter& writer) {
  store::StreamGroup group = require_group(stream, *request.group);
  const bool has_result =
      after_id || stream.count_entries(make_range_after(group.last_delivered_id)) > 0;
  // A write here would wake the other blocked consumers, whose writes would wake this one.
  if (!has_result && context.environment.is_blocking_retry()) return;

  store::StreamConsumer consumer = stream.prepare_consumer(group.name, request.consumer);
  if (has_result && !after_id && request.tracks_pending) consumer.active_ms = consumer.seen_ms;
  stream.put_consumer(group.name, consumer);
  if (!has_result) return;
  writer.begin_stream(stream.get_name());
  after_id ? redeliver_pending_entries(context, request, stream, *after_id)
           : deliver_new_entries(context, request, stream, group);
}

void execute_xreadgroup(CommandContext& context) {
  const ReadRequest request = parse_read_request(context, true);
  std::vector<std::pair<Key, std::optional<StreamId>>> sources;
  for (std::size_t index = 0; index < request.names.size(); ++index) {
    const Key key = open_key(context, request.names[index], ValueType::kStream);
    require_group(key, *request.group, " in XREADGROUP with GROUP option");
    sources.emplace_back(key, parse_group_read_id(request.ids[index]));
  }
  ReadReplyWriter writer(context.reply);
  for (const auto& [key, after_id] : sources) {
    Stream stream(context, key);
    read_as_consumer(context, request, stream, after_id, writer);
  }
  if (!writer.finish()) block_or_write_null(context, request);
}

// The keys are the first half of the arguments after STREAMS.
void find_stream_keys(Arguments arguments, KeyIndexes& indexes) {
  for (std::size_t index = 1; index < arguments.size(); ++index) {
    const std::string_view option = arguments[index];
    if (is_keyword(option, "streams")) {
      const std::size_t remaining_count = arguments.size() - index - 1;
      if (remaining_count % 2 != 0) return;
      for (std::size_t offset = 1; offset <= remaining_count / 2; ++offset) {
        indexes.push_back(index + offset);
      }
      return;
    }
    if (is_keyword(option, "group")) index += 2;
    if (is_keyword(option, "count") || is_keyword(option, "block")) ++index;
  }
}

constexpr RowFactory make_row{kStreamCategory};

constexpr CommandSpec kCommands[] = {
    make_row("xread", -4, kReadOnly | kBlocking, {.find_keys = find_stream_keys}, execute_xread,
             "[COUNT count] [BLOCK milliseconds] STREAMS key ... id ..."),
    make_row(
        "xreadgroup", -7, kWrite | kBlocking, {.find_keys = find_stream_keys}, execute_xreadgroup,
        "GROUP group consumer [COUNT count] [BLOCK milliseconds] [NOACK] STREAMS key ... id ..."),
};

}  // namespace

std::span<const CommandSpec> get_stream_read_commands() { return kCommands; }

}  // namespace keelkv::commands
