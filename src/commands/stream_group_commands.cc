// Commands that manage consumer groups and their pending entries.
#include <algorithm>
#include <optional>
#include <string>
#include <vector>

#include "commands/argument_parsing.h"
#include "commands/families.h"
#include "commands/help.h"
#include "commands/stream_access.h"

namespace keelkv::commands {
namespace {

using store::PendingEntry;

struct GroupOptions {
  bool creates_key = false;
  std::optional<std::int64_t> read_count;
};

GroupOptions parse_group_options(Arguments arguments, bool allows_creation) {
  GroupOptions options;
  for (ArgumentReader reader(arguments, 5); reader.has_next();) {
    if (allows_creation && reader.accept_keyword("mkstream")) {
      options.creates_key = true;
    } else if (reader.accept_keyword("entriesread", 1)) {
      const std::int64_t count = reader.read_integer();
      if (count < -1) throw_error("ERR value for ENTRIESREAD must be positive or -1");
      options.read_count = count >= 0 ? std::optional(count) : std::nullopt;
    } else {
      throw_subcommand_syntax_error("XGROUP", arguments[1]);
    }
  }
  return options;
}

Key open_group_key(CommandContext& context, bool may_be_missing = false) {
  Key key = open_key(context, context.arguments[2], ValueType::kStream);
  if (!key.exists() && !may_be_missing) {
    throw_error(
        "ERR The XGROUP subcommand requires the key to exist. Note that for CREATE you may want to "
        "use the MKSTREAM option to create an empty stream automatically.");
  }
  return key;
}

void execute_xgroup_create(CommandContext& context) {
  const GroupOptions options = parse_group_options(context.arguments, true);
  Key key = open_group_key(context, options.creates_key);
  const bool starts_at_end = context.arguments[4] == "$";
  const StreamId id = starts_at_end ? kMinStreamId : parse_id(context.arguments[4]);
  if (!key.exists()) context.transaction.create_stream(key);
  Stream stream(context, key);
  const std::string_view name = context.arguments[3];
  if (stream.find_group(name)) throw_error("BUSYGROUP Consumer Group name already exists");
  stream.put_group(
      {std::string(name), starts_at_end ? stream.get_last_id() : id, options.read_count});
  stream.notify_event("xgroup-create");
  context.reply.write_ok();
}

void execute_xgroup_setid(CommandContext& context) {
  const GroupOptions options = parse_group_options(context.arguments, false);
  Stream stream(context, open_group_key(context));
  store::StreamGroup group = require_group(stream, context.arguments[3]);
  const std::string_view id = context.arguments[4];
  group.last_delivered_id = id == "$" ? stream.get_last_id() : parse_id_or_extreme(id);
  group.read_count = options.read_count;
  stream.put_group(group);
  stream.notify_event("xgroup-setid");
  context.reply.write_ok();
}

void execute_xgroup_destroy(CommandContext& context) {
  Stream stream(context, open_group_key(context));
  const bool exists = stream.find_group(context.arguments[3]).has_value();
  if (exists) {
    stream.delete_group(context.arguments[3]);
    stream.notify_event("xgroup-destroy");
  }
  context.reply.write_integer(exists);
}

void execute_xgroup_createconsumer(CommandContext& context) {
  Stream stream(context, open_group_key(context));
  const std::string group = require_group(stream, context.arguments[3]).name;
  const bool is_new = !stream.find_consumer(group, context.arguments[4]);
  if (is_new) stream.put_consumer(group, stream.prepare_consumer(group, context.arguments[4]));
  context.reply.write_integer(is_new);
}

void execute_xgroup_delconsumer(CommandContext& context) {
  Stream stream(context, open_group_key(context));
  const std::string group = require_group(stream, context.arguments[3]).name;
  const std::string_view consumer = context.arguments[4];
  context.reply.write_integer(stream.count_pending({group, consumer}));
  if (!stream.find_consumer(group, consumer)) return;
  stream.delete_consumer(group, consumer);
  stream.notify_event("xgroup-delconsumer");
}

void execute_xack(CommandContext& context) {
  const Key key = open_first_key(context, ValueType::kStream);
  if (!key.exists()) return context.reply.write_integer(0);
  Stream stream(context, key);
  const std::string_view group = context.arguments[2];
  if (!stream.find_group(group)) return context.reply.write_integer(0);
  std::size_t acknowledged_count = 0;
  for (const StreamId id : parse_ids(context.arguments.subspan(3))) {
    acknowledged_count += stream.delete_pending(group, id);
  }
  context.reply.write_integer(acknowledged_count);
}

void write_pending_summary(resp::ReplyWriter& reply, const Stream& stream, std::string_view group) {
  reply.write_array_header(4);
  reply.write_integer(stream.count_pending({group}));
  const std::optional<StreamId> last_id = stream.find_last_pending_id(group);
  if (!last_id) {
    reply.write_null();
    reply.write_null();
    return reply.write_null_array();
  }
  write_id(reply, stream.list_pending({group}, {}, 1).front().id);
  write_id(reply, *last_id);
  const std::size_t position = reply.get_position();
  std::size_t consumer_count = 0;
  for (const store::StreamConsumer& consumer : stream.list_consumers(group)) {
    const std::size_t pending_count = stream.count_pending({group, consumer.name});
    if (pending_count == 0) continue;
    reply.write_array_header(2);
    reply.write_bulk_string(consumer.name);
    reply.write_bulk_integer(static_cast<std::int64_t>(pending_count));
    ++consumer_count;
  }
  reply.insert_array_header(position, consumer_count);
}

std::int64_t get_idle_ms(const CommandContext& context, const PendingEntry& pending) {
  return compute_elapsed_ms(context, pending.delivery_ms);
}

struct PendingQuery {
  std::int64_t min_idle_ms = 0;
  StreamIdRange range;
  std::int64_t max_count = 0;
  std::optional<std::string_view> consumer;
};

PendingQuery parse_pending_query(Arguments arguments) {
  if (arguments.size() < 6 || arguments.size() > 9) throw_syntax_error();
  PendingQuery query;
  ArgumentReader reader(arguments, 3);
  if (reader.accept_keyword("idle")) query.min_idle_ms = reader.read_integer();
  const std::string_view start = reader.read_next();
  const std::string_view end = reader.read_next();
  query.max_count = reader.read_integer();
  query.range = {parse_range_start(start), parse_range_end(end)};
  if (reader.has_next()) query.consumer = reader.read_next();
  return query;
}

void execute_xpending(CommandContext& context) {
  std::optional<PendingQuery> query;
  if (context.arguments.size() > 3) query = parse_pending_query(context.arguments);
  const Key key = open_first_key(context, ValueType::kStream);
  const std::string group = require_group(key, context.arguments[2]).name;
  const Stream stream(context, key);
  resp::ReplyWriter& reply = context.reply;
  if (!query) return write_pending_summary(reply, stream, group);

  const std::size_t position = reply.get_position();
  std::int64_t count = 0;
  stream.visit_pending({group, query->consumer}, query->range, [&](const PendingEntry& pending) {
    if (count >= query->max_count) return false;
    if (get_idle_ms(context, pending) < query->min_idle_ms) return true;
    reply.write_array_header(4);
    write_id(reply, pending.id);
    reply.write_bulk_string(pending.consumer);
    reply.write_integer(get_idle_ms(context, pending));
    reply.write_integer(pending.delivery_count);
    ++count;
    return true;
  });
  reply.insert_array_header(position, count);
}

struct ClaimOptions {
  std::int64_t min_idle_ms = 0;
  std::int64_t delivery_ms = 0;
  std::optional<std::uint64_t> delivery_count;
  bool writes_only_ids = false;
};

// Transfers pending entries to the consumer named by argument 3, and writes an array of them.
class Claim {
 public:
  Claim(CommandContext& context, Stream& stream, const ClaimOptions& options)
      : context_(context),
        stream_(stream),
        options_(options),
        group_(context.arguments[2]),
        consumer_(stream.prepare_consumer(group_, context.arguments[3])),
        position_(context.reply.get_position()) {}

  std::size_t get_claimed_count() const { return claimed_count_; }
  // The pending entries that were dropped because their stream entry is gone.
  const std::vector<StreamId>& get_deleted_ids() const { return deleted_ids_; }

  void claim_entry(PendingEntry pending, bool ignores_idle_time = false) {
    const std::optional<store::StreamEntry> entry = stream_.find_entry({pending.id, pending.id});
    if (!entry) {
      if (stream_.delete_pending(group_, pending.id)) deleted_ids_.push_back(pending.id);
      return;
    }
    if (!ignores_idle_time && get_idle_ms(context_, pending) < options_.min_idle_ms) return;
    options_.writes_only_ids ? write_id(context_.reply, entry->id)
                             : write_entry(context_.reply, *entry);
    ++claimed_count_;
    pending.consumer = consumer_.name;
    pending.delivery_ms = options_.delivery_ms;
    pending.delivery_count =
        options_.delivery_count.value_or(pending.delivery_count + !options_.writes_only_ids);
    stream_.put_pending(group_, pending);
  }

  void finish() {
    if (claimed_count_ > 0) consumer_.active_ms = consumer_.seen_ms;
    stream_.put_consumer(group_, consumer_);
    context_.reply.insert_array_header(position_, claimed_count_);
  }

 private:
  CommandContext& context_;
  Stream& stream_;
  ClaimOptions options_;
  std::string_view group_;
  store::StreamConsumer consumer_;
  std::size_t position_;
  std::size_t claimed_count_ = 0;
  std::vector<StreamId> deleted_ids_;
};

struct ClaimRequest {
  ClaimOptions options;
  std::vector<StreamId> ids;
  bool creates_pending = false;
  StreamId last_delivered_id;
};

ClaimRequest parse_xclaim(const CommandContext& context) {
  const std::int64_t now_ms = context.transaction.get_now_ms();
  ArgumentReader reader(context.arguments, 4);
  const auto read_integer = [&](std::string_view name) {
    return parse_integer(reader.read_next(),
                         fmt::format("ERR Invalid {} argument for XCLAIM", name));
  };
  // A time before 1970 or in the future means now.
  const auto is_in_range = [&](std::int64_t value) { return value >= 0 && value <= now_ms; };
  ClaimRequest request{.options = {read_integer("min-idle-time"), now_ms}};
  while (reader.has_next() && try_parse_id(reader.get_remaining().front())) {
    request.ids.push_back(parse_id(reader.read_next()));
  }
  while (reader.has_next()) {
    if (reader.accept_keyword("force")) {
      request.creates_pending = true;
    } else if (reader.accept_keyword("justid")) {
      request.options.writes_only_ids = true;
    } else if (reader.accept_keyword("idle", 1)) {
      const std::int64_t idle_ms = read_integer("IDLE option");
      request.options.delivery_ms = is_in_range(idle_ms) ? now_ms - idle_ms : now_ms;
    } else if (reader.accept_keyword("time", 1)) {
      const std::int64_t time_ms = read_integer("TIME option");
      request.options.delivery_ms =
          is_in_range(time_ms) || context.is_replicated ? time_ms : now_ms;
    } else if (reader.accept_keyword("retrycount", 1)) {
      const std::int64_t count = read_integer("RETRYCOUNT option");
      request.options.delivery_count = count >= 0 ? std::optional(count) : std::nullopt;
    } else if (reader.accept_keyword("lastid", 1)) {
      request.last_delivered_id = parse_id(reader.read_next());
    } else {
      throw_error("ERR Unrecognized XCLAIM option '{}'", reader.read_next());
    }
  }
  return request;
}

void execute_xclaim(CommandContext& context) {
  const Key key = open_first_key(context, ValueType::kStream);
  store::StreamGroup group = require_group(key, context.arguments[2]);
  const ClaimRequest request = parse_xclaim(context);
  Stream stream(context, key);
  group.last_delivered_id = std::max(group.last_delivered_id, request.last_delivered_id);
  stream.put_group(group);

  Claim claim(context, stream, request.options);
  for (const StreamId id : request.ids) {
    if (std::optional<PendingEntry> pending = stream.find_pending(group.name, id)) {
      claim.claim_entry(*std::move(pending));
    } else if (request.creates_pending) {
      claim.claim_entry({.id = id, .delivery_count = 1}, true);
    }
  }
  claim.finish();
}

void execute_xautoclaim(CommandContext& context) {
  constexpr std::size_t kExaminedPerClaimed = 10;
  ClaimOptions options{
      parse_integer(context.arguments[4], "ERR Invalid min-idle-time argument for XAUTOCLAIM"),
      context.transaction.get_now_ms()};
  const StreamId start_id = parse_range_start(context.arguments[5]);
  std::size_t max_count = 100;
  for (ArgumentReader reader(context.arguments, 6); reader.has_next();) {
    if (reader.accept_keyword("count", 1)) {
      max_count =
          parse_integer_in_range(reader.read_next(), 1, INT64_MAX / 16, "ERR COUNT must be > 0");
    } else if (reader.accept_keyword("justid")) {
      options.writes_only_ids = true;
    } else {
      throw_syntax_error();
    }
  }
  const Key key = open_first_key(context, ValueType::kStream);
  const std::string group = require_group(key, context.arguments[2]).name;
  Stream stream(context, key);

  context.reply.write_array_header(3);
  const std::size_t cursor_position = context.reply.get_position();
  Claim claim(context, stream, options);
  // The entry after the last examined one is the cursor.
  std::vector<PendingEntry> next = stream.list_pending({group}, {start_id}, 1);
  for (std::size_t examined_count = 0;
       !next.empty() && examined_count < kExaminedPerClaimed * max_count &&
       claim.get_claimed_count() + claim.get_deleted_ids().size() < max_count;
       ++examined_count) {
    const StreamId id = next.front().id;
    claim.claim_entry(std::move(next.front()));
    next = stream.list_pending({group}, make_range_after(id), 1);
  }
  claim.finish();

  std::string cursor;
  resp::ReplyWriter cursor_writer(cursor);
  write_id(cursor_writer, next.empty() ? kMinStreamId : next.front().id);
  context.reply.insert_raw(cursor_position, cursor);
  context.reply.write_array_header(claim.get_deleted_ids().size());
  for (const StreamId id : claim.get_deleted_ids()) write_id(context.reply, id);
}

constexpr RowFactory make_row{kStreamCategory};

constexpr CommandSpec kCommands[] = {
    make_row("xack", -4, kWrite | kFast, kOneKey, execute_xack, "key group id ..."),
    make_row("xautoclaim", -6, kWrite | kFast, kOneKey, execute_xautoclaim,
             "key group consumer min-idle-time start [COUNT count] [JUSTID]"),
    make_row("xclaim", -6, kWrite | kFast, kOneKey, execute_xclaim,
             "key group consumer min-idle-time id ... [IDLE milliseconds] [TIME unix-milliseconds] "
             "[RETRYCOUNT count] [FORCE] [JUSTID] [LASTID id]"),
    make_row("xgroup|create", -5, kWrite | kDenyOom, kSubcommandKey, execute_xgroup_create,
             "key group (id | $) [MKSTREAM] [ENTRIESREAD count]"),
    make_row("xgroup|createconsumer", 5, kWrite | kDenyOom, kSubcommandKey,
             execute_xgroup_createconsumer, "key group consumer"),
    make_row("xgroup|delconsumer", 5, kWrite, kSubcommandKey, execute_xgroup_delconsumer,
             "key group consumer"),
    make_row("xgroup|destroy", 4, kWrite, kSubcommandKey, execute_xgroup_destroy, "key group"),
    make_help_command("xgroup|help", kStreamCategory),
    make_row("xgroup|setid", -5, kWrite, kSubcommandKey, execute_xgroup_setid,
             "key group (id | $) [ENTRIESREAD count]"),
    make_row("xpending", -3, kReadOnly, kOneKey, execute_xpending,
             "key group [[IDLE min-idle-time] start end count [consumer]]"),
};

}  // namespace

std::span<const CommandSpec> get_stream_group_commands() { return kCommands; }

}  // namespace keelkv::commands
