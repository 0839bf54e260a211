// This file defines the arguments of CLUSTER SLOT-STATS.
#pragma once

#include "base/slot.h"
#include "commands/argument_parsing.h"

namespace keelkv::commands {

struct SlotSelection {
  // The reply lists the slots by descending rank.
  std::int64_t get_rank(std::int64_t slot, std::int64_t key_count) const {
    return (order * key_count * std::int64_t{kSlotCount}) - slot;
  }

  SlotRange range{0, kSlotCount - 1};
  std::size_t max_count = kSlotCount;
  std::int64_t order = 0;  // It is 1 for descending key counts, and -1 for ascending ones.
};

inline Slot parse_slot(std::string_view argument) {
  return parse_integer_in_range(argument, 0, kSlotCount - 1, "ERR Invalid or out of range slot");
}

SlotSelection parse_slot_selection(Arguments arguments);

}  // namespace keelkv::commands
