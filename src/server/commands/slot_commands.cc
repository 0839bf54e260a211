// This file implements CLUSTERSCAN and CLUSTER SLOT-STATS.
#include <absl/strings/str_split.h>

#include "base/checksum.h"
#include "base/slot_tags.h"
#include "commands/incomplete_slot.h"
#include "commands/key_count.h"
#include "commands/scan.h"
#include "commands/slot_scope.h"
#include "commands/slot_statistics.h"
#include "server/commands/session_commands.h"
#include "store/keyspace_reader.h"
#include "store/types/key_hash.h"

namespace keelkv::server {
namespace {

using namespace commands;

SlotSet get_served_slots(const CommandContext& context) {
  return query_port(context, [](const ClientPort& port) {
    return port.find_shard()->get_slot_ownership().get_served_slots();
  });
}

// A cursor is "fingerprint-{tag}-position". Its tag routes it like a key. The position is valid
// only in the process with that fingerprint, so any other scans the slot from its start.
struct ClusterCursor {
  std::size_t slot = 0;
  std::uint64_t position = 0;
};

std::string get_fingerprint() {
  return fmt::format("{:08x}", compute_checksum("fingerprint", store::key_hash_seed) >> 32);
}

ClusterCursor parse_cluster_cursor(std::string_view text) {
  const std::vector<std::string> parts = absl::StrSplit(std::string(text), '-');
  if (parts.size() != 3 || !resp::parse_int64(parts[2])) throw_error("ERR Invalid cursor");
  return {get_key_slot(text), parts[0] == get_fingerprint() ? parse_scan_cursor(parts[2]) : 0};
}

void write_page(const CommandContext& context, std::optional<ClusterCursor> cursor,
                std::span<const std::string_view> names = {}) {
  context.reply.write_array_header(2);
  context.reply.write_bulk_string(
      cursor ? fmt::format("{}-{}-{}", cursor->position == 0 ? "0" : get_fingerprint(),
                           get_slot_tag(cursor->slot), cursor->position)
             : "0");
  context.reply.write_bulk_string_array(names);
}

void execute_clusterscan(CommandContext& context) {
  require_verified_slots(context);
  std::optional<Slot> selected_slot;
  std::vector<std::string_view> scan_arguments;
  for (ArgumentReader reader(context.arguments, 2); reader.has_next();) {
    if (reader.accept_keyword("slot", 1)) {
      selected_slot = parse_slot(reader.read_next());
    } else {
      scan_arguments.insert(scan_arguments.end(), {reader.read_next(), reader.read_next()});
    }
  }
  const ScanOptions options = parse_scan_options(scan_arguments, ValueType::kNone);
  const std::optional<Slot> only_slot =
      selected_slot || !options.pattern ? selected_slot : find_pattern_slot(*options.pattern);
  if (context.arguments[1] == "0") return write_page(context, ClusterCursor{only_slot.value_or(0)});
  ClusterCursor cursor = parse_cluster_cursor(context.arguments[1]);
  if (only_slot && cursor.slot != *only_slot) {
    if (selected_slot) throw_error("ERR Cursor slot mismatch with SLOT argument");
    return write_page(context, cursor.slot < *only_slot ? std::optional(ClusterCursor{*only_slot})
                                                        : std::nullopt);
  }

  const SlotSet served_slots = get_served_slots(context);
  const std::size_t end_slot = only_slot ? *only_slot + 1U : kSlotCount;
  store::KeyspaceReader keyspace(context.transaction);
  context.add_work(std::min<std::size_t>(options.count, keyspace.count_keys()));
  std::vector<store::ScannedKey> keys;
  while (keys.size() < options.count && cursor.slot < end_slot && served_slots[cursor.slot]) {
    if (context.transaction.is_migrating() && is_slot_incomplete(context.transaction, cursor.slot))
      throw_error("{}", kIncompleteSlotError);
    cursor.position =
        keyspace.scan_keys(cursor.position, options.count - keys.size(), keys, cursor.slot);
    if (cursor.position == 0) ++cursor.slot;
    context.add_work(1);
  }
  std::vector<std::string_view> names;
  for (const store::ScannedKey& key : keys) {
    context.add_work(2);
    if (options.type.value_or(key.type) == key.type && options.matches_pattern(context, key.name))
      names.push_back(key.name);
  }
  write_page(context, cursor.slot < end_slot ? std::optional(cursor) : std::nullopt, names);
}

void find_cursor_key(Arguments arguments, KeyIndexes& indexes) {
  if (arguments[1] != "0") indexes.push_back(1);
}

// Valkey reports further metrics only if cluster-slot-stats-enabled is set.
void execute_slot_stats(CommandContext& context) {
  const SlotSelection selection = parse_slot_selection(context.arguments);
  const SlotRange range = selection.range;
  const SlotSet served_slots =
      context.scope != nullptr ? make_slot_set(context.scope->ranges) : get_served_slots(context);
  std::vector<std::pair<Slot, std::int64_t>> counts;
  for (Slot slot = range.first; slot <= range.last && !context.transaction.must_wait(); ++slot) {
    if (served_slots[slot]) counts.emplace_back(slot, count_live_keys(context, slot));
  }
  std::ranges::sort(counts, std::greater(), [&](const auto& count) {
    return selection.get_rank(count.first, count.second);
  });
  counts.resize(std::min(counts.size(), selection.max_count));
  context.reply.write_array_header(counts.size());
  for (const auto& [slot, key_count] : counts) {
    context.reply.write_array_header(2);
    context.reply.write_integer(slot);
    context.reply.write_map_header(1);
    write_field(context.reply, "key-count", key_count);
  }
}

constexpr std::array kCommands{
    RowFactory{kKeyspaceCategory}("clusterscan", -2, kReadOnly | kNoFork,
                                  {.find_keys = find_cursor_key}, execute_clusterscan,
                                  "cursor [MATCH pattern] [COUNT count] [TYPE type] [SLOT slot]"),
    RowFactory{}("cluster|slot-stats", -4, kAllowStale, kNoKeys, execute_slot_stats,
                 "SLOTSRANGE first last | ORDERBY KEY-COUNT [LIMIT count] [ASC | DESC]"),
};

}  // namespace

std::span<const CommandSpec> get_slot_commands() { return kCommands; }

}  // namespace keelkv::server
