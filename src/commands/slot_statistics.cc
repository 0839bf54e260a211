#include "commands/slot_statistics.h"

namespace keelkv::commands {

SlotSelection parse_slot_selection(Arguments arguments) {
  ArgumentReader reader(arguments, 2);
  if (reader.accept_keyword("slotsrange", 2)) {
    const SlotRange range{parse_slot(reader.read_next()), parse_slot(reader.read_next())};
    if (range.first > range.last) {
      throw_error("ERR Start slot number {} is greater than end slot number {}", range.first,
                  range.last);
    }
    reader.expect_end();
    return {.range = range};
  }
  if (!reader.accept_keyword("orderby", 1)) throw_syntax_error();
  if (!reader.accept_keyword("key-count")) throw_error("ERR Unrecognized sort metric for ORDERBY.");
  constexpr std::size_t kDefaultCount = 16;
  SlotSelection selection{.max_count = kDefaultCount, .order = 1};
  while (reader.has_next()) {
    if (reader.accept_keyword("limit", 1)) {
      selection.max_count = parse_integer_in_range(reader.read_next(), 1, kSlotCount);
    } else if (reader.accept_keyword("desc")) {
      selection.order = 1;
    } else if (reader.accept_keyword("asc")) {
      selection.order = -1;
    } else {
      throw_syntax_error();
    }
  }
  return selection;
}

}  // namespace keelkv::commands
