#pragma once

#include <cstdint>
#include <future>
#include <limits>
#include <memory>
#include <thread>

#include "bench/request_generator.h"
#include "bench/router.h"
#include "bench/statistics.h"
#include "bench/write_gap_meter.h"

namespace keelkv::bench {

enum class PhaseKind : std::uint8_t { kLoad, kMeasurement, kAudit };

// Represents one worker's share of a phase.
struct Phase {
  PhaseKind kind = PhaseKind::kMeasurement;
  // This counts poisson arrivals per second, or 0 for a closed loop that keeps every pipeline full.
  double rate = 0;
  MonotonicTime end_time = MonotonicTime::max();
  std::uint64_t request_limit = std::numeric_limits<std::uint64_t>::max();
};

// A thread that sends the requests for a range of items. The main thread calls the public methods.
class Worker final : private RouterListener {
 public:
  Worker(const Options& options, const Dataset& dataset, Ledger& ledger,
         const std::vector<ClientGroup>& groups, WriteGapMeter& gap_meter, ItemRange items);
  ~Worker() override;

  // The future becomes ready once the phase has ended and each of its requests has an outcome.
  std::future<void> start_phase(const Phase& phase);
  // Creates no more requests in this phase.
  void end_phase();
  // Returns the statistics since the previous call.
  std::future<std::unique_ptr<Statistics>> take_statistics();

 private:
  void handle_success(const LoadRequest& request, std::string_view replies,
                      MonotonicTime now) override;
  void handle_failure(const LoadRequest& request, Outcome outcome, std::string_view code) override;
  void handle_retry() override { ++statistics_->retry_count; }

  void run_thread(const std::vector<ClientGroup>& groups, std::promise<void>& started);
  void begin_phase(const Phase& phase);
  void configure_routers(PoolLimits limits, RetryPolicy policy);
  void generate_requests();
  void generate_closed_loop_requests(MonotonicTime now);
  void generate_open_loop_requests(MonotonicTime now);
  void submit_request(MonotonicTime intended_time, MonotonicTime now);
  MonotonicTime get_next_intended_time() const;
  void finish_request(const LoadRequest& request, Outcome outcome);
  void record_latency(const LoadRequest& request, MonotonicTime now);
  void record_wrong_answer(const LoadRequest& request, std::string_view replies);

  const Options& options_;
  const Dataset& dataset_;
  Ledger& ledger_;
  RequestGenerator generator_;
  RandomGenerator random_;
  WriteGapMeter& gap_meter_;
  // The shards that own this worker's items.
  std::size_t own_shard_count_ = 0;
  std::unique_ptr<Statistics> statistics_ = std::make_unique<Statistics>();

  Phase phase_;
  std::optional<std::promise<void>> phase_ended_;
  bool is_generating_ = false;
  std::uint64_t pending_count_ = 0;
  std::uint64_t closed_loop_pending_count_ = 0;
  MonotonicTime next_arrival_time_;
  MonotonicTime batch_time_;

  // These exist while the thread runs, and belong to it.
  io::EventLoop* loop_ = nullptr;
  std::vector<Router*> routers_;  // There is one for each ClientGroup.
  std::size_t router_index_ = 0;
  io::Timer* arrival_timer_ = nullptr;
  io::IterationHook* generate_hook_ = nullptr;
  std::jthread thread_;
};

}  // namespace keelkv::bench
