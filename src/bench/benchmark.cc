#include "bench/benchmark.h"

#include <filesystem>

#include "bench/report.h"
#include "bench/worker.h"

namespace keelkv::bench {
namespace {

Duration get_process_cpu_time() {
  timespec value{};
  clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &value);
  return std::chrono::seconds(value.tv_sec) + Duration(value.tv_nsec);
}

Sample make_sample(const Statistics& statistics, Duration duration) {
  return {.time = get_unix_milliseconds(),
          .duration = duration,
          .read_count = statistics.read_latency.get_count(),
          .write_count = statistics.write_latency.get_count(),
          .error_count = statistics.error_count,
          .wrong_answer_count = statistics.wrong_answer_count,
          .read_p99 = Duration(statistics.read_latency.get_quantile(0.99)),
          .write_p99 = Duration(statistics.write_latency.get_quantile(0.99))};
}

bool wait_for_all(const std::vector<std::future<void>>& futures, MonotonicTime deadline) {
  return std::ranges::all_of(futures, [deadline](const std::future<void>& future) {
    return future.wait_for(deadline - MonotonicClock::now()) == std::future_status::ready;
  });
}

class PhaseRunner {
 public:
  PhaseRunner(const Options& options, Ledger& ledger, const std::vector<ClientGroup>& groups,
              const std::atomic<bool>& is_interrupted)
      : options_(options),
        dataset_(options.dataset),
        gap_meter_(groups.front().topology),
        is_interrupted_(is_interrupted) {
    for (std::uint32_t index = 0; index < options.thread_count; ++index) {
      workers_.push_back(std::make_unique<Worker>(options, dataset_, ledger, groups, gap_meter_,
                                                  get_thread_items(options, index)));
    }
  }

  PhaseResult run_scan(PhaseKind kind) {
    std::vector<std::future<void>> futures;
    futures.reserve(workers_.size());
    for (const auto& worker : workers_) futures.push_back(worker->start_phase({.kind = kind}));
    PhaseResult result;
    observe_phase(kind, futures, result);
    return result;
  }

  PhaseResult run_measurement(double rate) {
    gap_meter_.reset();
    const MonotonicTime start_time = MonotonicClock::now() + options_.warmup;
    std::vector<std::future<void>> futures;
    for (std::size_t index = 0; index < workers_.size(); ++index) {
      Phase phase{.rate = rate / workers_.size(), .end_time = start_time + options_.duration};
      if (options_.request_limit) {
        phase.request_limit = (*options_.request_limit + index) / workers_.size();
      }
      futures.push_back(workers_[index]->start_phase(phase));
    }
    PhaseResult result{.offered_rate = rate};
    if (options_.warmup > Duration::zero()) {
      wait_for_all(futures, start_time);
      Statistics warmup = take_statistics();
      result.statistics.wrong_answer_count = warmup.wrong_answer_count;
      result.statistics.wrong_answer_examples = std::move(warmup.wrong_answer_examples);
    }
    observe_phase(PhaseKind::kMeasurement, futures, result);
    return result;
  }

 private:
  void observe_phase(PhaseKind kind, const std::vector<std::future<void>>& futures,
                     PhaseResult& result) {
    result.start_time = get_unix_milliseconds();
    const Duration start_cpu_time = get_process_cpu_time();
    const MonotonicTime start_time = MonotonicClock::now();
    for (bool has_ended = false; !has_ended;) {
      const auto interval_count = static_cast<std::int64_t>(result.timeline.size()) + 1;
      has_ended = wait_for_all(futures, start_time + interval_count * options_.report_interval);
      const Duration elapsed = MonotonicClock::now() - start_time;
      const Statistics statistics = take_statistics();
      result.statistics.merge(statistics);
      result.timeline.push_back(make_sample(statistics, elapsed - result.duration));
      result.duration = elapsed;
      if (options_.prints_progress) {
        fmt::print(stderr, "{}\n", format_progress(kind, elapsed, result.timeline.back()));
      }
      if (is_interrupted_ && kind == PhaseKind::kMeasurement) {
        for (const auto& worker : workers_) worker->end_phase();
      }
    }
    result.generator_cpu_time = get_process_cpu_time() - start_cpu_time;
  }

  Statistics take_statistics() {
    std::vector<std::future<std::unique_ptr<Statistics>>> futures;
    futures.reserve(workers_.size());
    for (const auto& worker : workers_) futures.push_back(worker->take_statistics());
    Statistics total;
    for (auto& future : futures) total.merge(*future.get());
    return total;
  }

  const Options& options_;
  const Dataset dataset_;
  WriteGapMeter gap_meter_;
  const std::atomic<bool>& is_interrupted_;
  std::vector<std::unique_ptr<Worker>> workers_;
};

Status check_phase(std::string_view name, const Statistics& statistics, bool allows_errors) {
  if (statistics.wrong_answer_count > 0) {
    return make_error(ErrorCode::kCorruption, "the {} had {} wrong answers, for example {}", name,
                      statistics.wrong_answer_count, statistics.wrong_answer_examples.front());
  }
  if (statistics.error_count > 0 && !allows_errors) {
    return make_error(ErrorCode::kUnavailable, "the {} stopped after the error {:?}", name,
                      statistics.error_counts_by_cause.begin()->first);
  }
  return {};
}

}  // namespace

Result<BenchmarkResult> run_benchmark(const Options& options,
                                      const std::atomic<bool>& is_interrupted) {
  Ledger ledger(options.dataset);
  std::error_code ignored_error;
  const bool is_loaded = std::filesystem::exists(options.state_file, ignored_error);
  if (is_loaded) KEELKV_RETURN_IF_ERROR(ledger.load(options.state_file));
  KEELKV_ASSIGN_OR_RETURN(const auto groups, make_client_groups(options));

  PhaseRunner runner(options, ledger, groups, is_interrupted);
  BenchmarkResult result;
  if (!is_loaded) result.load = runner.run_scan(PhaseKind::kLoad);
  if (!check_result(result)) return result;
  for (const double rate : options.rates) {
    if (options.duration == Duration::zero() || is_interrupted) break;
    result.measurements.push_back(runner.run_measurement(rate));
  }
  if (!options.state_file.empty()) KEELKV_RETURN_IF_ERROR(ledger.save(options.state_file));
  if (options.should_audit) result.audit = runner.run_scan(PhaseKind::kAudit);
  return result;
}

Status check_result(const BenchmarkResult& result) {
  if (result.load) KEELKV_RETURN_IF_ERROR(check_phase("load", result.load->statistics, false));
  for (const PhaseResult& measurement : result.measurements) {
    KEELKV_RETURN_IF_ERROR(check_phase("measurement", measurement.statistics, true));
  }
  if (result.audit) KEELKV_RETURN_IF_ERROR(check_phase("audit", result.audit->statistics, false));
  return {};
}

}  // namespace keelkv::bench
