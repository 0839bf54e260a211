#pragma once

#include "support/slot_check/sequential_model.h"

namespace keelkv::slot_check {

// Searches for one order of all operations, across their keys, in which `model` gives every reply.
// The order must respect real time and each connection's order, and a deadline passes once, within
// `clock_tolerance_ms` of its time. Returns an empty string if it exists, and otherwise a report.
// `model` is unchanged afterwards.
std::string find_violation(const SlotHistory& history, SequentialModel& model,
                           std::int64_t clock_tolerance_ms);

}  // namespace keelkv::slot_check
