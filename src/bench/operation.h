// An operation is one kind of request: how to encode it and how to check its reply.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "base/clock.h"
#include "bench/dataset.h"
#include "bench/ledger.h"

namespace keelkv::bench {

struct Operation;

struct LoadRequest {
  const Operation* operation = nullptr;
  // Latency counts from this time, not from the time of sending.
  MonotonicTime intended_time;
  ValueId value;
  // A store writes this version. For other requests, it is the oldest that the reply may show.
  Version version = 0;
  // Selects the inventory field or the leaderboard page.
  std::uint32_t random_detail = 0;
  Slot slot = 0;
  std::uint8_t reply_count = 0;
  // This is a read of a key that is being written.
  bool is_hot = false;
  bool is_behind_write = false;
  bool waits_for_aof = false;
  // It is set after a NOSCRIPT error.
  bool sends_script_body = false;
  // An earlier try has ended with an unknown outcome.
  bool may_have_executed = false;
};

struct Operation {
  std::string_view name;
  Field field = Field::kValue;
  WriteKind write_kind = WriteKind::kNone;
  // The operation applies only to items that are a multiple of this.
  std::uint32_t item_stride = 1;
  std::uint8_t command_count = 1;
  bool has_token = false;  // A write with an unknown outcome is then sent again.
  void (*encode)(const Dataset& dataset, const LoadRequest& request, std::string& output) = nullptr;
  // `replies` holds one complete reply per command, none of them an error.
  bool (*check)(const Dataset& dataset, Ledger& ledger, const LoadRequest& request,
                std::string_view replies) = nullptr;

  bool is_write() const { return write_kind != WriteKind::kNone; }
};

struct WeightedOperation {
  const Operation* operation;
  // The weight is relative to the other reads, or to the other writes.
  double weight;
};

struct Workload {
  std::span<const Operation* const> load_operations;
  std::span<const WeightedOperation> operations;
  // Together they read every value.
  std::span<const Operation* const> audit_operations;
};

Workload get_workload(const DatasetOptions& options);

// Recording a match schedules one of the two settlement operations for each of its players.
extern const Operation kRecordMatch;
extern const Operation kSettleWithScript;
extern const Operation kSettleWithTransaction;

}  // namespace keelkv::bench
