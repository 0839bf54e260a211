#include "bench/statistics.h"

namespace keelkv::bench {

void Statistics::record_errors(std::string_view cause, std::uint64_t count) {
  constexpr std::size_t kMaxCauseBytes = 100;
  std::string name(cause.substr(0, kMaxCauseBytes));
  if (error_counts_by_cause.size() >= kMaxErrorKindCount && !error_counts_by_cause.contains(name)) {
    name = "other";
  }
  error_counts_by_cause[name] += count;
  error_count += count;
}

void Statistics::merge(const Statistics& other) {
  write_latency.merge(other.write_latency);
  read_latency.merge(other.read_latency);
  clean_read_latency.merge(other.clean_read_latency);
  hot_read_latency.merge(other.hot_read_latency);
  generator_lag.merge(other.generator_lag);
  retry_count += other.retry_count;
  unknown_write_count += other.unknown_write_count;
  for (const auto& [cause, count] : other.error_counts_by_cause) record_errors(cause, count);
  wrong_answer_count += other.wrong_answer_count;
  for (const std::string& example : other.wrong_answer_examples) {
    if (wrong_answer_examples.size() < kMaxExampleCount) wrong_answer_examples.push_back(example);
  }
  longest_write_gap = std::max(longest_write_gap, other.longest_write_gap);
}

}  // namespace keelkv::bench
