// Commands for keys of any type and for the whole keyspace.
#include <limits>
#include <vector>

#include "base/injection.h"
#include "commands/argument_parsing.h"
#include "commands/families.h"
#include "commands/help.h"
#include "commands/incomplete_slot.h"
#include "commands/key_access.h"
#include "commands/key_count.h"
#include "commands/scan.h"
#include "commands/shard_counters.h"
#include "commands/slot_scope.h"
#include "commands/source_time.h"
#include "store/compression/memory_report.h"
#include "store/decision_hash.h"
#include "store/keyspace_reader.h"
#include "store/types/hash.h"
#include "store/types/list.h"
#include "store/types/set.h"
#include "store/types/sorted_set.h"

namespace keelkv::commands {
namespace {

constexpr std::size_t kKeysBatchSize = 1024;
// A scoped KEYS ends with the slot in which it passes this, so that it stays on the worker.
constexpr std::size_t kMaxScopedKeyCount = 4096;
// An endpoint's page may cost a round trip between sites, so it examines this many keys for MATCH
// or TYPE, which takes much less time.
constexpr std::size_t kMaxFilteredKeyCount = 2048;
constexpr std::uint64_t kStoreCursorCount = std::uint64_t{1} << store::kScanCursorBits;
constexpr SlotRange kAllSlots{0, kSlotCount - 1};

void execute_del(CommandContext& context) {
  std::size_t deleted_count = 0;
  for (const std::string_view name : context.arguments.subspan(1)) {
    Key key = context.transaction.open_without_value(name);
    if (delete_key_and_notify(context, key)) ++deleted_count;
  }
  context.reply.write_integer(deleted_count);
}

void execute_exists(CommandContext& context) {
  std::size_t existing_count = 0;
  for (const std::string_view name : context.arguments.subspan(1)) {
    if (context.transaction.has_key(name)) ++existing_count;
  }
  context.reply.write_integer(existing_count);
}

void execute_type(CommandContext& context) {
  context.reply.write_simple_string(
      get_type_name(context.transaction.open_without_value(context.arguments[1]).get_type()));
}

// Returns whether the key was renamed.
bool rename_first_key(CommandContext& context, bool replaces_destination) {
  Key source = context.transaction.open_without_value(context.arguments[1]);
  if (!source.exists()) throw_no_such_key_error();
  if (context.arguments[1] == context.arguments[2]) return false;
  Key destination = context.transaction.open_without_value(context.arguments[2]);
  if (destination.exists() && !replaces_destination) return false;
  if (destination.exists()) context.notify_event(kNewKeyEvent, "new", destination.get_name());
  context.transaction.rename_key(source, destination);
  context.notify_event(kGenericEvent, "rename_from", context.arguments[1]);
  context.notify_event(kGenericEvent, "rename_to", context.arguments[2]);
  return true;
}

void execute_rename(CommandContext& context) {
  rename_first_key(context, true);
  context.reply.write_ok();
}

void execute_renamenx(CommandContext& context) {
  context.reply.write_integer(rename_first_key(context, false));
}

// Only database 0 exists.
void check_database_index(std::string_view argument) {
  using Limits = std::numeric_limits<int>;
  if (parse_integer_in_range(argument, Limits::min(), Limits::max()) != 0) {
    throw_error("ERR DB index is out of range");
  }
}

[[noreturn]] void throw_same_object_error() {
  throw_error("ERR source and destination objects are the same");
}

// Valkey's COPY omits expired fields, and its replication stream does not say which ones.
void refuse_copy_of_expiring_fields(CommandContext& context, const SourceTime& source_time) {
  const store::Hash* const hash = context.transaction.open(context.arguments[1]).get_hash();
  const auto earliest = hash != nullptr ? hash->find_earliest_deadline() : std::nullopt;
  if (earliest) source_time.refuse_expired_field(context, earliest->deadline_ms);
}

void execute_copy(CommandContext& context) {
  bool replaces_destination = false;
  SourceTime source_time;
  for (ArgumentReader reader(context.arguments, 3); reader.has_next();) {
    if (reader.accept_keyword("replace")) {
      replaces_destination = true;
    } else if (reader.accept_keyword("db", 1)) {
      check_database_index(reader.read_next());
    } else if (!source_time.accept_option(context, reader)) {
      throw_syntax_error();
    }
  }
  if (context.arguments[1] == context.arguments[2]) throw_same_object_error();
  if (context.is_replicated) refuse_copy_of_expiring_fields(context, source_time);
  const Key source = context.transaction.open_without_value(context.arguments[1]);
  Key destination = context.transaction.open_without_value(context.arguments[2]);
  const bool is_allowed = source.exists() && (replaces_destination || !destination.exists());
  if (is_allowed) {
    constexpr std::size_t kClonedBytesPerWorkUnit = 16;
    context.add_work(source.get_bytes_cloned_by_copy() / kClonedBytesPerWorkUnit);
    reserve_result_memory(context, source.get_memory_bytes());
    if (destination.exists()) context.notify_event(kNewKeyEvent, "new", destination.get_name());
    context.transaction.copy_key(source, destination);
    context.notify_event(kGenericEvent, "copy_to", destination.get_name());
  }
  context.reply.write_integer(is_allowed);
}

void execute_move(CommandContext& context) {
  check_database_index(context.arguments[2]);
  throw_same_object_error();
}

void execute_swapdb(CommandContext& /*context*/) {
  throw_error("ERR SWAPDB is not allowed in cluster mode");
}

struct ScanCounts {
  std::size_t examined_count = 0;
  std::size_t written_count = 0;
};

// Writes the matching keys of one scan step in `range`, adds to `counts` and returns the next
// cursor.
std::uint64_t write_scanned_keys(CommandContext& context, SlotRange range, std::uint64_t cursor,
                                 const ScanOptions& options, ScanCounts& counts) {
  if (const auto slot = options.pattern ? find_pattern_slot(*options.pattern) : std::nullopt) {
    range = {std::max(range.first, *slot), std::min(range.last, *slot)};
    if (range.first > range.last || store::get_cursor_slot(cursor) > range.last) return 0;
  }
  store::KeyspaceReader keyspace(context.transaction);
  std::vector<store::ScannedKey> keys;
  if (options.count > kKeysBatchSize)
    context.add_work(std::min<std::size_t>(options.count, keyspace.count_keys()));
  cursor = keyspace.scan_range(range, cursor, options.count, keys);
  counts.examined_count += keys.size();
  for (const store::ScannedKey& key : keys) {
    context.add_work(2);
    if (options.type.value_or(key.type) == key.type && options.matches_pattern(context, key.name)) {
      context.reply.write_bulk_string(key.name);
      ++counts.written_count;
    }
  }
  return cursor;
}

// A script or transaction that has already written is no reader of every shard, and must not fail
// halfway.
void begin_keyspace_read(const CommandContext& context) {
  if (context.transaction.get_effects_bytes() == 0 && context.scope == nullptr)
    check_keyspace_read(context.transaction);
}

// A scan that passed an incomplete slot would miss keys that the source has had throughout.
void check_scanned_slots(const CommandContext& context, SlotRange range, std::uint64_t cursor,
                         std::uint64_t next_cursor, const ScanOptions& options) {
  if (!context.transaction.is_migrating()) return;
  const SlotSet slots =
      store::KeyspaceReader(context.transaction).get_scanned_slots(cursor, next_cursor);
  const std::optional<Slot> pattern_slot =
      options.pattern ? find_pattern_slot(*options.pattern) : std::nullopt;
  for (Slot slot = range.first; slot <= range.last; ++slot) {
    if (slots[slot] && pattern_slot.value_or(slot) == slot &&
        is_slot_incomplete(context.transaction, slot))
      throw_error("{}", kIncompleteSlotError);
  }
}

// Writes the reply of SCAN for a cursor of the store. It adds `cursor_base` to the next cursor,
// unless that is 0. It examines up to `max_examined_count` keys to find COUNT matching ones.
ScanCounts write_scan_page(CommandContext& context, SlotRange range, std::uint64_t cursor,
                           std::uint64_t cursor_base, const ScanOptions& options,
                           std::size_t max_examined_count) {
  const std::size_t position = context.reply.get_position();
  ScanCounts counts;
  std::uint64_t next_cursor = cursor;
  std::size_t step_count = 0;
  do {
    next_cursor = write_scanned_keys(context, range, next_cursor, options, counts);
  } while (next_cursor != 0 && counts.written_count < options.count &&
           ++step_count < max_examined_count / options.count);
  check_scanned_slots(context, range, cursor, next_cursor, options);
  insert_scan_header(context.reply, position, next_cursor == 0 ? 0 : cursor_base + next_cursor,
                     counts.written_count);
  return counts;
}

// Covers the first range. A position of another hash seed starts its slot again.
void execute_scoped_scan(CommandContext& context) {
  SlotScope& scope = *context.scope;
  scope.ranges.resize(1);
  const std::uint64_t cursor = parse_scan_cursor(context.arguments[1]);
  const std::uint64_t cursor_base = is_hash_seed_replaced ? kStoreCursorCount : 0;
  const bool is_continued = cursor - cursor_base < kStoreCursorCount &&
                            store::get_cursor_slot(cursor - cursor_base) == scope.ranges[0].first;
  const ScanOptions options = parse_scan_options(context.arguments.subspan(2), ValueType::kNone);
  const ScanCounts counts = write_scan_page(
      context, scope.ranges[0],
      is_continued ? cursor - cursor_base : store::get_first_cursor(scope.ranges[0].first),
      cursor_base, options, kMaxFilteredKeyCount);
  const std::size_t max_step_count = std::max<std::size_t>(kMaxFilteredKeyCount / options.count, 1);
  scope.value = std::max(counts.written_count, counts.examined_count / max_step_count);
}

// The upper bits of a cursor count the shard's slot changes. A scan of every shard that continued
// after one could miss the keys that moved. A replaced hash seed adds a constant to that count.
void execute_scan(CommandContext& context) {
  if (context.scope != nullptr) return execute_scoped_scan(context);
  require_verified_slots(context);
  constexpr std::uint64_t kGenerationCount = kScanCursorLimit / kStoreCursorCount;
  const std::uint64_t cursor = parse_scan_cursor(context.arguments[1]);
  const ScanOptions options = parse_scan_options(context.arguments.subspan(2), ValueType::kNone);
  const std::uint64_t generation =
      (read_shard_counter(context.transaction, ShardEvent::kSlotChange).count +
       (is_hash_seed_replaced ? kGenerationCount / 2 : 0)) %
      kGenerationCount;
  if (cursor == 0) begin_keyspace_read(context);
  if (cursor >= kScanCursorLimit) throw_error("ERR invalid cursor");
  if (cursor != 0 && cursor / kStoreCursorCount != generation &&
      !reach_injection_point("bug_continue_scan_after_slot_change")) {
    throw_error(
        "ERR invalid cursor: slots have moved during the scan, or password_file has changed; "
        "scan every shard again");
  }
  // The port on which the scan began may have been given to another shard.
  if (cursor != 0 &&
      !store::KeyspaceReader(context.transaction).serves_scan_cursor(cursor % kStoreCursorCount) &&
      !reach_injection_point("bug_continue_scan_after_slot_change")) {
    throw_error("ERR invalid cursor: it belongs to another shard; scan every shard again");
  }
  write_scan_page(context, kAllSlots, cursor % kStoreCursorCount, generation * kStoreCursorCount,
                  options, options.count);
}

void execute_keys(CommandContext& context) {
  require_verified_slots(context);
  begin_keyspace_read(context);
  const ScanOptions options{.count = kKeysBatchSize, .pattern = context.arguments[1]};
  const std::size_t position = context.reply.get_position();
  std::vector<SlotRange> all_slots{kAllSlots};
  std::vector<SlotRange>& ranges = context.scope != nullptr ? context.scope->ranges : all_slots;
  const std::size_t max_count = context.scope != nullptr ? kMaxScopedKeyCount : SIZE_MAX;
  ScanCounts counts;
  std::size_t range_count = 0;
  while (range_count < ranges.size() && counts.examined_count < max_count) {
    SlotRange& range = ranges[range_count++];
    for (std::uint64_t cursor = 0;
         (cursor = write_scanned_keys(context, range, cursor, options, counts)) != 0;) {
      if (counts.examined_count >= max_count) range.last = store::get_cursor_slot(cursor);
    }
  }
  ranges.resize(range_count);
  context.reply.insert_array_header(position, counts.written_count);
}

void execute_randomkey(CommandContext& context) {
  require_verified_slots(context);
  context.reply.write_bulk_string_or_null(
      store::KeyspaceReader(context.transaction).find_random_key());
}

void execute_dbsize(CommandContext& context) {
  begin_keyspace_read(context);
  if (context.scope == nullptr ||
      make_slot_set(context.scope->ranges) ==
          store::KeyspaceReader(context.transaction).get_served_slots()) {
    return context.reply.write_integer(count_live_keys(context, std::nullopt));
  }
  std::uint64_t key_count = 0;
  for (const SlotRange range : context.scope->ranges) {
    for (Slot slot = range.first; slot <= range.last && !context.transaction.must_wait(); ++slot)
      key_count += count_live_keys(context, slot);
  }
  context.reply.write_integer(key_count);
}

// An attempt that has to wait is undone, and repeated later.
void log_flush(const CommandContext& context, std::string_view name) {
  if (context.transaction.must_wait()) return;
  context.environment.use_session([name](Environment& session) { session.log_command(name); });
}

void execute_flushall(CommandContext& context) {
  ArgumentReader reader(context.arguments, 1);
  if (!reader.accept_keyword("sync")) reader.accept_keyword("async");
  reader.expect_end();
  if (context.scope != nullptr) {
    for (const SlotRange range : context.scope->ranges) context.transaction.delete_keys(range);
  } else {
    context.transaction.delete_all_keys();
    count_shard_event(context.transaction, ShardEvent::kKeyFlush);
  }
  log_flush(context, "FLUSHALL");
  context.reply.write_ok();
}

void execute_flushtokens(CommandContext& context) {
  const std::vector<SlotRange> ranges =
      context.scope != nullptr
          ? context.scope->ranges
          : make_slot_ranges(store::KeyspaceReader(context.transaction).get_served_slots());
  for (const SlotRange range : ranges) {
    context.add_work(range.last - range.first);
    store::delete_tokens_except_decisions(context.transaction, range);
  }
  log_flush(context, "FLUSHTOKENS");
  context.reply.write_ok();
}

// Returns the name of the closest Valkey encoding.
std::string_view get_encoding_name(const Key& key) {
  constexpr std::size_t kMaxEmbeddedBytes = 44;
  switch (key.get_type()) {
    case ValueType::kString:
      if (resp::parse_int64(key.get_string())) return "int";
      return key.get_string().size() <= kMaxEmbeddedBytes ? "embstr" : "raw";
    case ValueType::kList:
      return key.get_list()->is_packed() ? "listpack" : "quicklist";
    case ValueType::kSet:
      return key.get_set()->is_packed() ? "listpack" : "hashtable";
    case ValueType::kSortedSet:
      return key.get_sorted_set()->is_packed() ? "listpack" : "skiplist";
    case ValueType::kHash:
      return key.get_hash()->is_packed() ? "listpack" : "hashtable";
    default:
      return "stream";
  }
}

void execute_object_encoding(CommandContext& context) {
  const Key key = context.transaction.open(context.arguments[2]);
  key.exists() ? context.reply.write_bulk_string(get_encoding_name(key))
               : context.reply.write_null();
}

// Keys are never evicted or shared, so access times, frequencies and references are not tracked.
template <int kValue>
void execute_object_constant(CommandContext& context) {
  const Key key = context.transaction.open_without_value(context.arguments[2]);
  key.exists() ? context.reply.write_integer(kValue) : context.reply.write_null();
}

void execute_memory_usage(CommandContext& context) {
  ArgumentReader reader(context.arguments, 3);
  while (reader.accept_keyword("samples", 1)) {
    if (reader.read_integer() < 0) throw_syntax_error();
  }
  reader.expect_end();
  const Key key = context.transaction.open(context.arguments[2]);
  key.exists() ? context.reply.write_integer(key.get_memory_bytes()) : context.reply.write_null();
}

void execute_memory_patterns(CommandContext& context) {
  constexpr std::size_t kSampleCount = 2000;
  constexpr std::size_t kWorkPerSample = 64;
  constexpr std::size_t kMaxRowCount = 40;
  context.add_work(kSampleCount * kWorkPerSample);
  store::MemoryReport report;
  store::KeyspaceReader reader(context.transaction);
  reader.report_memory(report, kSampleCount);
  reader.report_key_tables(report);
  const std::vector<store::PatternUsage> rows = report.list_patterns(kMaxRowCount);
  context.reply.write_map_header(rows.size());
  for (const store::PatternUsage& usage : rows) {
    const auto fields = std::to_array<std::pair<std::string_view, double>>(
        {{"keys", usage.key_count},
         {"compressed-keys", usage.compressed_key_count},
         {"logical-bytes", usage.logical_bytes},
         {"memory-bytes", usage.memory_bytes}});
    context.reply.write_bulk_string(usage.pattern);
    context.reply.write_map_header(fields.size());
    for (const auto& [name, value] : fields) {
      context.reply.write_bulk_string(name);
      context.reply.write_integer(std::llround(value));
    }
  }
}

constexpr RowFactory make_row{kKeyspaceCategory};
constexpr RowFactory make_dangerous_row{kKeyspaceCategory | kDangerousCategory};

constexpr CommandSpec kCommands[] = {
    make_row("copy", -3, kWrite | kWritesSecondKey | kDenyOom, kTwoKeys, execute_copy,
             "source destination [DB 0] [REPLACE]"),
    make_row("dbsize", 1, kReadOnly | kFast, kNoKeys, execute_dbsize),
    mark_as_deleting(make_row("del", -2, kWrite, kAllKeys, execute_del, "key ...")),
    make_row("exists", -2, kReadOnly | kFast, kAllKeys, execute_exists, "key ..."),
    mark_as_deleting(
        make_dangerous_row("flushall", -1, kWrite, kNoKeys, execute_flushall, "[ASYNC | SYNC]")),
    mark_as_deleting(
        make_dangerous_row("flushdb", -1, kWrite, kNoKeys, execute_flushall, "[ASYNC | SYNC]")),
    mark_as_deleting(make_dangerous_row("flushtokens", 1, kWrite | kNoScript | kNoMulti, kNoKeys,
                                        execute_flushtokens, {})),
    make_dangerous_row("keys", 2, kReadOnly, kNoKeys, execute_keys, "pattern"),
    make_dangerous_row("memory|patterns", 2, kReadOnly | kNoScript, kNoKeys,
                       execute_memory_patterns),
    make_row("memory|usage", -3, kReadOnly, kSubcommandKey, execute_memory_usage,
             "key [SAMPLES count]"),
    make_help_command("memory|help", kKeyspaceCategory),
    make_row("move", 3, kWrite | kFast, kOneKey, execute_move, "key db"),
    make_row("object|encoding", 3, kReadOnly, kSubcommandKey, execute_object_encoding, "key"),
    make_row("object|freq", 3, kReadOnly, kSubcommandKey, execute_object_constant<0>, "key"),
    make_row("object|idletime", 3, kReadOnly, kSubcommandKey, execute_object_constant<0>, "key"),
    make_row("object|refcount", 3, kReadOnly, kSubcommandKey, execute_object_constant<1>, "key"),
    make_help_command("object|help", kKeyspaceCategory),
    make_row("randomkey", 1, kReadOnly, kNoKeys, execute_randomkey),
    make_row("rename", 3, kWrite, kTwoKeys, execute_rename, "key newkey"),
    make_row("renamenx", 3, kWrite | kFast, kTwoKeys, execute_renamenx, "key newkey"),
    make_row("scan", -2, kReadOnly | kHasCursor, kNoKeys, execute_scan,
             "cursor [MATCH pattern] [COUNT count] [TYPE type]"),
    make_dangerous_row("swapdb", 3, kWrite | kFast, kNoKeys, execute_swapdb, "index1 index2"),
    make_row("touch", -2, kReadOnly | kFast, kAllKeys, execute_exists, "key ..."),
    make_row("type", 2, kReadOnly | kFast, kOneKey, execute_type, "key"),
    mark_as_deleting(make_row("unlink", -2, kWrite | kFast, kAllKeys, execute_del, "key ...")),
};

}  // namespace

std::span<const CommandSpec> get_key_commands() { return kCommands; }

}  // namespace keelkv::commands
