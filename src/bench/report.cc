#include "bench/report.h"

#include <nlohmann/json.hpp>

namespace keelkv::bench {
namespace {

using Json = nlohmann::ordered_json;

struct LatencyClass {
  std::string_view name;
  Histogram Statistics::* histogram;
};

constexpr auto kLatencyClasses = std::to_array<LatencyClass>({
    {"write", &Statistics::write_latency},
    {"read", &Statistics::read_latency},
    {"clean_read", &Statistics::clean_read_latency},
    {"hot_read", &Statistics::hot_read_latency},
    {"generator_lag", &Statistics::generator_lag},
});

double get_quantile_ms(const Histogram& histogram, double quantile) {
  return to_milliseconds(Duration(std::min(histogram.get_quantile(quantile), histogram.get_max())));
}

double compute_rate(std::uint64_t count, Duration duration) {
  return static_cast<double>(count) / to_seconds(duration);
}

std::uint64_t count_successes(const Statistics& statistics) {
  return statistics.read_latency.get_count() + statistics.write_latency.get_count();
}

std::string format_measurement(const PhaseResult& phase) {
  const Statistics& statistics = phase.statistics;
  std::string text = fmt::format(
      "\n{}: {:.0f} reads/s and {:.0f} writes/s for {:.1f} s, generator on {:.1f} cores\n",
      phase.offered_rate > 0 ? fmt::format("Open loop at {:.0f}/s", phase.offered_rate)
                             : "Closed loop",
      compute_rate(statistics.read_latency.get_count(), phase.duration),
      compute_rate(statistics.write_latency.get_count(), phase.duration),
      to_seconds(phase.duration),
      to_seconds(phase.generator_cpu_time) / to_seconds(phase.duration));
  text += fmt::format("  {:<14}{:>12}{:>10}{:>10}{:>10}{:>10}\n", "ms", "count", "p50", "p99",
                      "p99.9", "max");
  for (const auto& [name, member] : kLatencyClasses) {
    const Histogram& histogram = statistics.*member;
    if (histogram.get_count() == 0) continue;
    text += fmt::format("  {:<14}{:>12}{:>10.3f}{:>10.3f}{:>10.3f}{:>10.3f}\n", name,
                        histogram.get_count(), get_quantile_ms(histogram, 0.5),
                        get_quantile_ms(histogram, 0.99), get_quantile_ms(histogram, 0.999),
                        get_quantile_ms(histogram, 1));
  }
  text += fmt::format(
      "  {} wrong answers, {} errors ({} writes of unknown outcome), {} retries, "
      "longest write gap {:.1f} ms\n",
      statistics.wrong_answer_count, statistics.error_count, statistics.unknown_write_count,
      statistics.retry_count, to_milliseconds(statistics.longest_write_gap));
  for (const auto& [cause, count] : statistics.error_counts_by_cause) {
    text += fmt::format("  {} x {:?}\n", count, cause);
  }
  return text;
}

Json make_json(const Histogram& histogram) {
  return {{"count", histogram.get_count()},
          {"p50_ms", get_quantile_ms(histogram, 0.5)},
          {"p99_ms", get_quantile_ms(histogram, 0.99)},
          {"p999_ms", get_quantile_ms(histogram, 0.999)},
          {"max_ms", get_quantile_ms(histogram, 1)}};
}

Json make_json(const Sample& sample) {
  return {{"end_unix_ms", sample.time},
          {"seconds", to_seconds(sample.duration)},
          {"reads", sample.read_count},
          {"writes", sample.write_count},
          {"errors", sample.error_count},
          {"read_p99_ms", to_milliseconds(sample.read_p99)},
          {"write_p99_ms", to_milliseconds(sample.write_p99)}};
}

Json make_json(const PhaseResult& phase) {
  const Statistics& statistics = phase.statistics;
  Json json = {
      {"offered_rate", phase.offered_rate},
      {"start_unix_ms", phase.start_time},
      {"seconds", to_seconds(phase.duration)},
      {"operations_per_second", compute_rate(count_successes(statistics), phase.duration)},
      {"wrong_answers", statistics.wrong_answer_count},
      {"wrong_answer_examples", statistics.wrong_answer_examples},
      {"errors", statistics.error_count},
      {"errors_by_cause", statistics.error_counts_by_cause},
      {"unknown_writes", statistics.unknown_write_count},
      {"retries", statistics.retry_count},
      {"longest_write_gap_ms", to_milliseconds(statistics.longest_write_gap)},
      {"generator_cpu_seconds", to_seconds(phase.generator_cpu_time)},
  };
  for (const auto& [name, member] : kLatencyClasses) json[name] = make_json(statistics.*member);
  for (const Sample& sample : phase.timeline) json["timeline"].push_back(make_json(sample));
  return json;
}

}  // namespace

std::string format_progress(PhaseKind kind, Duration elapsed, const Sample& sample) {
  constexpr auto kPhaseNames = std::to_array<std::string_view>({"load", "run", "audit"});
  return fmt::format(
      "{:<5} {:6.1f} s {:9.0f} reads/s (p99 {:7.2f} ms) {:8.0f} writes/s (p99 {:7.2f} ms) "
      "{} errors, {} wrong",
      kPhaseNames[std::to_underlying(kind)], to_seconds(elapsed),
      compute_rate(sample.read_count, sample.duration), to_milliseconds(sample.read_p99),
      compute_rate(sample.write_count, sample.duration), to_milliseconds(sample.write_p99),
      sample.error_count, sample.wrong_answer_count);
}

std::string format_text_report(const Options& options, const BenchmarkResult& result) {
  std::string text =
      fmt::format("Seed {}, {} items\n", options.dataset.seed, options.dataset.item_count);
  if (result.load) {
    text += fmt::format("Load: {} writes in {:.1f} s\n", count_successes(result.load->statistics),
                        to_seconds(result.load->duration));
  }
  for (const PhaseResult& phase : result.measurements) text += format_measurement(phase);
  if (result.audit) {
    const Statistics& statistics = result.audit->statistics;
    text += fmt::format("\nAudit: {} values read, {} lost or wrong, {} errors\n",
                        count_successes(statistics), statistics.wrong_answer_count,
                        statistics.error_count);
  }
  return text;
}

std::string format_json_report(const Options& options, const BenchmarkResult& result) {
  Json json = {{"passed", check_result(result).has_value()},
               {"seed", options.dataset.seed},
               {"items", options.dataset.item_count},
               {"load", result.load ? make_json(*result.load) : Json()},
               {"measurements", Json::array()},
               {"audit", result.audit ? make_json(*result.audit) : Json()}};
  for (const PhaseResult& phase : result.measurements) {
    json["measurements"].push_back(make_json(phase));
  }
  // Error replies may hold bytes that are not UTF-8.
  return json.dump(-1, ' ', false, Json::error_handler_t::replace) + '\n';
}

}  // namespace keelkv::bench
