#include "commands/scan.h"

#include <charconv>

#include "commands/argument_parsing.h"

namespace keelkv::commands {
namespace {

constexpr std::uint64_t kReplacedSeedBit = (UINT64_MAX >> store::kCursorZeroBitCount) + 1;
static_assert(2 * kReplacedSeedBit <= kScanCursorLimit);

// The names are in the order of ValueType.
constexpr std::string_view kTypeNames[] = {"none", "string", "list",  "set",
                                           "zset", "hash",   "stream"};

ValueType parse_type_name(std::string_view name) {
  for (std::size_t index = 1; index < std::size(kTypeNames); ++index) {
    if (is_keyword(name, kTypeNames[index])) return static_cast<ValueType>(index);
  }
  throw_error("ERR unknown type name '{}'", name);
}

}  // namespace

std::uint64_t parse_scan_cursor(std::string_view argument) {
  std::uint64_t cursor = 0;
  const auto [end, error] = std::from_chars(argument.begin(), argument.end(), cursor);
  if (error != std::errc() || end != argument.end()) throw_error("ERR invalid cursor");
  return cursor;
}

std::uint64_t parse_table_cursor(std::string_view argument) {
  const std::uint64_t cursor = parse_scan_cursor(argument);
  const bool has_replaced_seed = cursor / kReplacedSeedBit == 1;
  if (cursor != 0 && has_replaced_seed != is_hash_seed_replaced) {
    throw_error("ERR invalid cursor: a new password_file has changed the order; scan again");
  }
  return has_replaced_seed ? cursor - kReplacedSeedBit : cursor;
}

std::uint64_t make_table_cursor(std::uint64_t position) {
  return position != 0 && is_hash_seed_replaced ? position + kReplacedSeedBit : position;
}

ScanOptions parse_scan_options(Arguments options, ValueType scanned_type,
                               const ScanOptions& defaults) {
  ScanOptions parsed = defaults;
  for (ArgumentReader reader(options, 0); reader.has_next();) {
    if (reader.accept_keyword("count", 1)) {
      const std::int64_t count = reader.read_integer();
      if (count < 1) throw_syntax_error();
      parsed.count = count;
    } else if (reader.accept_keyword("match", 1)) {
      parsed.pattern = reader.read_next();
    } else if (scanned_type == ValueType::kNone && reader.accept_keyword("type", 1)) {
      parsed.type = parse_type_name(reader.read_next());
    } else if (reader.accept_keyword("novalues")) {
      if (scanned_type != ValueType::kHash) {
        throw_error("ERR NOVALUES option can only be used in HSCAN");
      }
      parsed.omits_values = true;
    } else if (reader.accept_keyword("noscores")) {
      if (scanned_type != ValueType::kSortedSet) {
        throw_error("ERR NOSCORES option can only be used in ZSCAN");
      }
      parsed.omits_values = true;
    } else {
      throw_syntax_error();
    }
  }
  return parsed;
}

void insert_scan_header(resp::ReplyWriter& reply, std::size_t position, std::uint64_t next_cursor,
                        std::size_t element_count) {
  std::string header;
  resp::ReplyWriter writer(header);
  writer.write_array_header(2);
  writer.write_bulk_string(fmt::format_int(next_cursor).c_str());
  writer.write_array_header(element_count);
  reply.insert_raw(position, header);
}

std::optional<Slot> find_pattern_slot(std::string_view pattern) {
  const std::size_t literal_size = pattern.find_first_of("*?[\\");
  if (literal_size == std::string_view::npos) return get_key_slot(pattern);
  const std::string_view prefix = pattern.substr(0, literal_size);
  const std::size_t open_index = prefix.find('{');
  const std::size_t close_index = prefix.find('}', open_index);
  if (close_index == std::string_view::npos || close_index == open_index + 1) return std::nullopt;
  return get_key_slot(prefix);
}

std::string_view get_type_name(ValueType type) { return kTypeNames[static_cast<int>(type)]; }

}  // namespace keelkv::commands
