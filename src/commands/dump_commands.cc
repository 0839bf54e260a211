// This file implements DUMP and RESTORE, with Valkey's payload format, and DUMPSCAN.
#include <optional>

#include "base/overloaded.h"
#include "base/random.h"
#include "base/types.h"
#include "commands/argument_parsing.h"
#include "commands/families.h"
#include "commands/key_access.h"
#include "rdb/dump_payload.h"

namespace keelkv::commands {
namespace {

// Bounds what a small, compressed payload can allocate.
constexpr std::size_t kMaxRestoredBytes = 256 * kMiB;
constexpr std::size_t kEncodedBytesPerWorkUnit = 48;
constexpr std::size_t kDecodedBytesPerWorkUnit = 8;

void execute_dump(CommandContext& context) {
  const Key key = context.transaction.open(context.arguments[1]);
  if (!key.exists()) return context.reply.write_null();
  context.add_work(key.get_memory_bytes() / kEncodedBytesPerWorkUnit);
  // The payload is smaller than the value, but its buffer doubles as it grows.
  announce_allocation((key.has_hidden_data() ? 3 : 2) * key.get_memory_bytes());
  rdb::ValueView value = rdb::make_view(key);
  store::Hash live_hash;
  if (key.has_hidden_data()) {
    key.get_live_fields().visit_fields(
        [&](const store::HashField& field) { live_hash.set(field); });
    value = &live_hash;
  }
  context.reply.write_bulk_string(rdb::dump_value(value));
}

void execute_dumpscan(CommandContext& context) {
  const std::uint64_t cursor = parse_count(context.arguments[2], "ERR invalid cursor");
  Result<store::ValuePage> page;
  if (cursor != 0) {
    page = context.transaction.read_value_page(context.arguments[1], cursor);
  } else if (const Key key = context.transaction.open(context.arguments[1]); key.exists()) {
    page = context.transaction.open_value_cursor(key, generate_random_integer());
  } else {
    return context.reply.write_null_array();
  }
  if (!page) throw_error("ERR {}", page.error().message);
  // The cursor has advanced, so a large element must not cause a second execution.
  context.reply.set_position_limit(SIZE_MAX);
  context.reply.write_array_header(2);
  context.reply.write_bulk_integer(static_cast<std::int64_t>(page->next_cursor));
  context.reply.write_bulk_string(page->effects);
}

struct RestoreOptions {
  bool may_replace = false;
  bool is_absolute = false;
};

// IDLETIME and FREQ serve eviction, so they are only validated.
RestoreOptions parse_restore_options(Arguments arguments) {
  RestoreOptions options;
  bool has_idle_time = false;
  bool has_frequency = false;
  for (ArgumentReader reader(arguments, 4); reader.has_next();) {
    if (reader.accept_keyword("replace")) {
      options.may_replace = true;
    } else if (reader.accept_keyword("absttl")) {
      options.is_absolute = true;
    } else if (!has_frequency && reader.accept_keyword("idletime", 1)) {
      if (reader.read_integer() < 0) throw_error("ERR Invalid IDLETIME value, must be >= 0");
      has_idle_time = true;
    } else if (!has_idle_time && reader.accept_keyword("freq", 1)) {
      if (static_cast<std::uint64_t>(reader.read_integer()) > 255) {
        throw_error("ERR Invalid FREQ value, must be >= 0 and <= 255");
      }
      has_frequency = true;
    } else {
      throw_syntax_error();
    }
  }
  return options;
}

UnixMilliseconds parse_deadline(CommandContext& context, bool is_absolute) {
  const std::int64_t time_ms = parse_integer(context.arguments[2]);
  if (time_ms < 0) throw_error("ERR Invalid TTL value, must be >= 0");
  if (time_ms == 0) return kNoDeadline;
  UnixMilliseconds deadline = 0;
  if (__builtin_add_overflow(
          time_ms, is_absolute ? 0 : context.transaction.get_lifetime_start(time_ms), &deadline)) {
    throw_error("ERR invalid expire time in 'restore' command");
  }
  return deadline;
}

void execute_restore(CommandContext& context) {
  const RestoreOptions options = parse_restore_options(context.arguments);
  Key key = context.transaction.open(context.arguments[1]);
  if (key.exists() && !options.may_replace) throw_error("BUSYKEY Target key name already exists.");
  const UnixMilliseconds deadline = parse_deadline(context, options.is_absolute);
  context.add_work(context.arguments[3].size() / kDecodedBytesPerWorkUnit);
  const Result<rdb::PayloadContents> contents = rdb::open_payload(context.arguments[3]);
  if (!contents) throw_error("ERR DUMP payload version or checksum are wrong");
  Result<rdb::Value> value = rdb::restore_value(*contents, kMaxRestoredBytes);
  if (!value) throw_error("ERR Bad data format: {}", value.error().message);
  // A live migration has asked the operator instead.
  const UnixMilliseconds producer_deadline = rdb::get_producer_deadline(*value);
  if (producer_deadline != 0 && !context.transaction.is_migrating() &&
      producer_deadline > context.transaction.get_now_ms()) {
    throw_error(
        "ERR the stream has IDMP producer state until Unix time {} ms, which KeelKV cannot store",
        producer_deadline);
  }

  if (deadline != kNoDeadline && context.transaction.has_reached(deadline)) {
    delete_key_and_notify(context, key);
  } else {
    if (key.exists()) context.notify_event(kNewKeyEvent, "new", key.get_name());
    rdb::put_value(context.transaction, key, *value, deadline);
    if (key.exists()) reserve_result_memory(context, key.get_memory_bytes());
    context.notify_event(kGenericEvent, "restore", key.get_name());
  }
  context.reply.write_ok();
}

constexpr CommandSpec make_restore_row(std::string_view name) {
  return RowFactory{kKeyspaceCategory | kDangerousCategory}(
      name, -4, kWrite | kDenyOom, kOneKey, execute_restore,
      "key ttl payload [REPLACE] [ABSTTL] [IDLETIME seconds | FREQ frequency]");
}

constexpr CommandSpec kCommands[] = {
    RowFactory{kKeyspaceCategory}("dump", 2, kReadOnly, kOneKey, execute_dump, "key"),
    RowFactory{kKeyspaceCategory}("dumpscan", 3, kReadOnly | kNoScript | kNoMulti | kNoFork,
                                  kOneKey, execute_dumpscan, "key cursor"),
    make_restore_row("restore"),
    make_restore_row("restore-asking"),
};

}  // namespace

std::span<const CommandSpec> get_dump_commands() { return kCommands; }

}  // namespace keelkv::commands
