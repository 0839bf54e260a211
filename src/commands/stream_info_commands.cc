// This file implements XINFO.
#include <optional>
#include <vector>

#include "commands/argument_parsing.h"
#include "commands/families.h"
#include "commands/help.h"
#include "commands/stream_access.h"

namespace keelkv::commands {
namespace {

constexpr std::size_t kDefaultFullCount = 10;

Key open_existing_stream(CommandContext& context) {
  Key key = open_key(context, context.arguments[2], ValueType::kStream);
  if (!key.exists()) throw_no_such_key_error();
  return key;
}

void write_field(resp::ReplyWriter& reply, std::string_view name,
                 std::optional<std::int64_t> value) {
  reply.write_bulk_string(name);
  value ? reply.write_integer(*value) : reply.write_null();
}

void write_field(resp::ReplyWriter& reply, std::string_view name, StreamId id) {
  reply.write_bulk_string(name);
  write_id(reply, id);
}

void write_name(resp::ReplyWriter& reply, std::string_view name) {
  reply.write_bulk_string("name");
  reply.write_bulk_string(name);
}

// Returns the number of entries added after the group's position, if that is known.
std::optional<std::int64_t> compute_lag(const Stream& stream, const store::StreamGroup& group) {
  const store::StreamMetadata metadata = stream.get_metadata();
  const bool is_count_current = metadata.added_count > 0 && group.read_count &&
                                !stream.has_deletions_from(metadata, group.last_delivered_id);
  const std::optional<std::int64_t> read_count =
      is_count_current ? group.read_count
                       : stream.derive_added_count(metadata, group.last_delivered_id);
  if (!read_count) return std::nullopt;
  return metadata.added_count - *read_count;
}

void write_group_position(resp::ReplyWriter& reply, const Stream& stream,
                          const store::StreamGroup& group) {
  write_field(reply, "last-delivered-id", group.last_delivered_id);
  write_field(reply, "entries-read", group.read_count);
  write_field(reply, "lag", compute_lag(stream, group));
}

void execute_xinfo_groups(CommandContext& context) {
  const Stream stream(context, open_existing_stream(context));
  const std::vector<store::StreamGroup> groups = stream.list_groups();
  context.reply.write_array_header(groups.size());
  for (const store::StreamGroup& group : groups) {
    context.reply.write_map_header(6);
    write_name(context.reply, group.name);
    write_field(context.reply, "consumers", stream.list_consumers(group.name).size());
    write_field(context.reply, "pending", stream.count_pending({group.name}));
    write_group_position(context.reply, stream, group);
  }
}

void execute_xinfo_consumers(CommandContext& context) {
  const Stream stream(context, open_existing_stream(context));
  const std::string group = require_group(stream, context.arguments[3]).name;
  const std::vector<store::StreamConsumer> consumers = stream.list_consumers(group);
  context.reply.write_array_header(consumers.size());
  for (const store::StreamConsumer& consumer : consumers) {
    context.reply.write_map_header(4);
    write_name(context.reply, consumer.name);
    write_field(context.reply, "pending", stream.count_pending({group, consumer.name}));
    write_field(context.reply, "idle", compute_elapsed_ms(context, consumer.seen_ms));
    write_field(context.reply, "inactive",
                consumer.active_ms < 0 ? -1 : compute_elapsed_ms(context, consumer.active_ms));
  }
}

// Writes the fields "pel-count" and "pending".
void write_pending_fields(resp::ReplyWriter& reply, const Stream& stream,
                          const store::PendingScope& scope, std::size_t max_count) {
  write_field(reply, "pel-count", stream.count_pending(scope));
  const std::vector<store::PendingEntry> entries = stream.list_pending(scope, {}, max_count);
  reply.write_bulk_string("pending");
  reply.write_array_header(entries.size());
  for (const store::PendingEntry& pending : entries) {
    reply.write_array_header(scope.consumer ? 3 : 4);
    write_id(reply, pending.id);
    if (!scope.consumer) reply.write_bulk_string(pending.consumer);
    reply.write_integer(pending.delivery_ms);
    reply.write_integer(pending.delivery_count);
  }
}

void write_full_group(resp::ReplyWriter& reply, const Stream& stream,
                      const store::StreamGroup& group, std::size_t max_count) {
  reply.write_map_header(7);
  write_name(reply, group.name);
  write_group_position(reply, stream, group);
  write_pending_fields(reply, stream, {group.name}, max_count);
  const std::vector<store::StreamConsumer> consumers = stream.list_consumers(group.name);
  reply.write_bulk_string("consumers");
  reply.write_array_header(consumers.size());
  for (const store::StreamConsumer& consumer : consumers) {
    reply.write_map_header(5);
    write_name(reply, consumer.name);
    write_field(reply, "seen-time", consumer.seen_ms);
    write_field(reply, "active-time", consumer.active_ms);
    write_pending_fields(reply, stream, {group.name, consumer.name}, max_count);
  }
}

// Returns the maximum length of the lists of the FULL form, or nullopt for the short form.
std::optional<std::size_t> parse_full_option(Arguments arguments) {
  if (arguments.size() == 3) return std::nullopt;
  const bool has_count = arguments.size() == 6 && is_keyword(arguments[4], "count");
  if (!is_keyword(arguments[3], "full") || (arguments.size() != 4 && !has_count)) {
    throw_subcommand_syntax_error("XINFO", arguments[1]);
  }
  const std::int64_t count = has_count ? parse_integer(arguments[5]) : -1;
  if (count < 0) return kDefaultFullCount;
  return count > 0 ? count : SIZE_MAX;
}

// Writes the seven fields that both forms of XINFO STREAM start with.
void write_stream_summary(CommandContext& context, const Stream& stream) {
  resp::ReplyWriter& reply = context.reply;
  const store::StreamMetadata metadata = stream.get_metadata();
  write_field(reply, "length", stream.count_entries());
  // There is no radix tree. Its keys correspond to the batches of approximate trimming.
  const std::size_t batch_entries = get_trim_batch_entries(context);
  const std::size_t batch_count = (stream.count_entries() + batch_entries - 1) / batch_entries;
  write_field(reply, "radix-tree-keys", batch_count);
  write_field(reply, "radix-tree-nodes", batch_count + 1);
  write_field(reply, "last-generated-id", metadata.last_id);
  write_field(reply, "max-deleted-entry-id", metadata.max_deleted_id);
  write_field(reply, "entries-added", metadata.added_count);
  write_field(reply, "recorded-first-entry-id", stream.get_first_id());
}

void execute_xinfo_stream(CommandContext& context) {
  const Stream stream(context, open_existing_stream(context));
  const std::optional<std::size_t> max_count = parse_full_option(context.arguments);
  const std::vector<store::StreamGroup> groups = stream.list_groups();
  resp::ReplyWriter& reply = context.reply;
  reply.write_map_header(max_count ? 9 : 10);
  write_stream_summary(context, stream);
  if (max_count) {
    reply.write_bulk_string("entries");
    write_entries(reply, stream, {}, *max_count);
    reply.write_bulk_string("groups");
    reply.write_array_header(groups.size());
    for (const store::StreamGroup& group : groups)
      write_full_group(reply, stream, group, *max_count);
    return;
  }
  write_field(reply, "groups", groups.size());
  for (const bool is_last : {false, true}) {
    reply.write_bulk_string(is_last ? "last-entry" : "first-entry");
    const std::optional<store::StreamEntry> entry = stream.find_entry({}, is_last);
    entry ? write_entry(reply, *entry) : reply.write_null();
  }
}

constexpr RowFactory make_row{kStreamCategory};

constexpr CommandSpec kCommands[] = {
    make_row("xinfo|consumers", 4, kReadOnly, kSubcommandKey, execute_xinfo_consumers, "key group"),
    make_row("xinfo|groups", 3, kReadOnly, kSubcommandKey, execute_xinfo_groups, "key"),
    make_help_command("xinfo|help", kStreamCategory),
    make_row("xinfo|stream", -3, kReadOnly, kSubcommandKey, execute_xinfo_stream,
             "key [FULL [COUNT count]]"),
};

}  // namespace

std::span<const CommandSpec> get_stream_info_commands() { return kCommands; }

}  // namespace keelkv::commands
