#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/histogram.h"

namespace keelkv::bench {

// Holds what happened during some period. The histograms hold nanoseconds.
struct Statistics {
  static constexpr std::size_t kMaxExampleCount = 10;
  static constexpr std::size_t kMaxErrorKindCount = 20;

  // Successful requests, from the intended time to the reply.
  Histogram write_latency;
  Histogram read_latency;
  // The reads that were not behind a write on their connection, by whether the key was hot.
  Histogram clean_read_latency;
  Histogram hot_read_latency;
  // The lag is the time from when a request was due until the generator created it.
  Histogram generator_lag;

  std::uint64_t retry_count = 0;
  std::uint64_t error_count = 0;
  // These are the errors that leave a write's outcome unknown.
  std::uint64_t unknown_write_count = 0;
  std::map<std::string, std::uint64_t> error_counts_by_cause;
  std::uint64_t wrong_answer_count = 0;
  std::vector<std::string> wrong_answer_examples;
  // The longest time between two acknowledged writes to one shard.
  Duration longest_write_gap{};

  void record_errors(std::string_view cause, std::uint64_t count);
  void merge(const Statistics& other);
};

}  // namespace keelkv::bench
