// This file defines what the transactions across shards of one worker share.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "server/cross_shard/home_hints.h"
#include "server/cross_shard/transaction_finisher.h"
#include "server/cross_shard/transaction_request.h"

namespace keelkv::server::cross_shard {

struct FrontState {
  explicit FrontState(EndpointStreams& streams) : finisher(streams) {}

  TransactionFinisher finisher;
  HomeHints hints;
  SpanningScripts scripts;
  std::uint64_t last_attempt_number = 0;
  std::uint64_t last_age_number = 0;
  // The time of the last participant was this far ahead of a wrong wall clock.
  UnixMilliseconds clock_correction_ms = 0;
  // The key is the index of the home's shard, and the value the duration of its last EXECUTE.
  absl::flat_hash_map<std::size_t, Duration> execute_durations;
};

}  // namespace keelkv::server::cross_shard
