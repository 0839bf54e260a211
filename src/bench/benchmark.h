// Loads a dataset into any Redis Cluster, measures it under load, and audits what it stores.
#pragma once

#include <atomic>
#include <optional>
#include <vector>

#include "base/result.h"
#include "bench/options.h"
#include "bench/statistics.h"

namespace keelkv::bench {

// Represents one report interval.
struct Sample {
  // This is the end of the interval.
  UnixMilliseconds time = 0;
  Duration duration{};
  std::uint64_t read_count = 0;
  std::uint64_t write_count = 0;
  std::uint64_t error_count = 0;
  std::uint64_t wrong_answer_count = 0;
  Duration read_p99{};
  Duration write_p99{};
};

struct PhaseResult {
  // It is 0 for a closed loop.
  double offered_rate = 0;
  // This is the measured period, which excludes the warm-up.
  UnixMilliseconds start_time = 0;
  Duration duration{};
  Duration generator_cpu_time{};
  Statistics statistics;
  std::vector<Sample> timeline;
};

struct BenchmarkResult {
  std::optional<PhaseResult> load;
  std::vector<PhaseResult> measurements;
  std::optional<PhaseResult> audit;
};

// Setting `is_interrupted` ends the measurements early. The audit still follows.
Result<BenchmarkResult> run_benchmark(const Options& options,
                                      const std::atomic<bool>& is_interrupted);

// Returns an error if an answer was wrong, or if the load or the audit is incomplete.
Status check_result(const BenchmarkResult& result);

}  // namespace keelkv::bench
