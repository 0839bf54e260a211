// This file defines the arguments and reply shared by SCAN, HSCAN, SSCAN and ZSCAN.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "base/glob.h"
#include "base/slot.h"
#include "commands/key_access.h"
#include "store/types/cell_table.h"

namespace keelkv::commands {

// Every cursor is below this, because Lua's tostring() keeps only 14 digits of a number.
inline constexpr std::uint64_t kScanCursorLimit = 100'000'000'000'000;
static_assert(UINT64_MAX >> store::kCursorZeroBitCount < kScanCursorLimit);

struct ScanOptions {
  std::size_t count = 10;
  std::optional<std::string_view> pattern;
  // This is TYPE, for SCAN.
  std::optional<ValueType> type;
  // This is NOVALUES for HSCAN, NOSCORES for ZSCAN.
  bool omits_values = false;

  bool matches_pattern(const CommandContext& context, std::string_view name) const {
    if (!pattern) return true;
    // Matching can take a step for each pair of bytes.
    context.add_byte_work(name.size() * pattern->size());
    return match_glob(*pattern, name);
  }
};

// This alternates with each replacement of the cluster's hash seed, so that cursors differ from
// those of the former seed, which has another order. It is set before the first scan.
inline bool is_hash_seed_replaced = false;

std::uint64_t parse_scan_cursor(std::string_view argument);

// These convert between a position in one hash table and its cursor. The first throws a
// CommandError for a cursor of another hash seed.
std::uint64_t parse_table_cursor(std::string_view argument);
std::uint64_t make_table_cursor(std::uint64_t position);

// `options` are the arguments after the cursor. `scanned_type` is kNone for the keyspace.
ScanOptions parse_scan_options(Arguments options, ValueType scanned_type,
                               const ScanOptions& defaults = {});

// Completes a reply whose `element_count` elements were written since `position`.
void insert_scan_header(resp::ReplyWriter& reply, std::size_t position, std::uint64_t next_cursor,
                        std::size_t element_count);

// Executes HSCAN, SSCAN or ZSCAN. `scan(key, cursor, options, element_count)` writes the elements
// of an existing key, adds their number to `element_count` and returns the next cursor.
template <typename Scanner>
void scan_first_key(CommandContext& context, ValueType type, Scanner scan) {
  std::uint64_t cursor = parse_table_cursor(context.arguments[2]) << store::kCursorZeroBitCount;
  const Key key = open_first_key(context, type);
  const std::size_t position = context.reply.get_position();
  std::size_t element_count = 0;
  if (key.exists()) {
    const ScanOptions options = parse_scan_options(context.arguments.subspan(3), type);
    // No element takes less memory than this.
    constexpr std::size_t kMinElementBytes = 8;
    context.add_work(std::min(options.count, key.get_memory_bytes() / kMinElementBytes) *
                     kLookupWork);
    cursor = scan(key, cursor, options, element_count);
  } else {
    cursor = 0;
  }
  insert_scan_header(context.reply, position,
                     make_table_cursor(cursor >> store::kCursorZeroBitCount), element_count);
}

// Returns the slot of every key that matches the glob `pattern`, if a literal hash tag fixes it.
std::optional<Slot> find_pattern_slot(std::string_view pattern);

// Returns the name that TYPE returns.
std::string_view get_type_name(ValueType type);

}  // namespace keelkv::commands
