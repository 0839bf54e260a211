#include "bench/worker.h"

#include <cmath>

#include "base/random.h"

namespace keelkv::bench {
namespace {

// These limits apply to each shard during loading and auditing.
constexpr PoolLimits kScanLimits{.connection_count = 2, .pipeline_depth = 256};
// With Options::scan_pipeline_depth, the rest of these are queued, so a slow shard delays no other.
constexpr std::uint32_t kScanPendingCountPerShard = 4096;
constexpr Duration kScanTimeout = 120s;
// A limited load that has been held up makes up for no more than this.
constexpr Duration kMaxLoadBurstDuration = 1s;
constexpr Duration kLoadBatchInterval = 10ms;
// An open loop counts arrivals beyond this many pending requests as errors.
constexpr std::uint64_t kMaxPendingRequestCount = 2'000'000;
// A generator that has fallen behind still reads replies between its batches.
constexpr int kMaxRequestsPerIteration = 4096;
// Keeps the generator's own wake-ups out of the measured latencies.
constexpr Duration kPinnedPollDuration = 5ms;

MonotonicTime round_up(MonotonicTime time, Duration interval) {
  if (interval == Duration::zero()) return time;
  return time + interval - time.time_since_epoch() % interval;
}

}  // namespace

Worker::Worker(const Options& options, const Dataset& dataset, Ledger& ledger,
               const std::vector<ClientGroup>& groups, WriteGapMeter& gap_meter, ItemRange items)
    : options_(options),
      dataset_(dataset),
      ledger_(ledger),
      generator_(options, dataset, ledger, items),
      random_(generate_random_integer()),
      gap_meter_(gap_meter),
      own_shard_count_(gap_meter.count_shards(dataset.get_slot_range(items.first, items.end - 1))) {
  std::promise<void> started;
  std::future<void> future = started.get_future();
  thread_ = std::jthread(
      [this, &groups, started = std::move(started)]() mutable { run_thread(groups, started); });
  future.wait();
}

Worker::~Worker() { loop_->stop(); }

std::future<void> Worker::start_phase(const Phase& phase) {
  std::promise<void> ended;
  std::future<void> future = ended.get_future();
  loop_->post([this, phase, ended = std::move(ended)]() mutable {
    phase_ended_ = std::move(ended);
    begin_phase(phase);
  });
  return future;
}

void Worker::end_phase() {
  loop_->post([this] {
    is_generating_ = false;
    generate_hook_->schedule();
  });
}

std::future<std::unique_ptr<Statistics>> Worker::take_statistics() {
  // The calling thread allocates, which keeps page faults out of the measured latencies.
  std::packaged_task task([this, empty = std::make_unique<Statistics>()]() mutable {
    return std::exchange(statistics_, std::move(empty));
  });
  auto future = task.get_future();
  loop_->post(std::move(task));
  return future;
}

void Worker::run_thread(const std::vector<ClientGroup>& groups, std::promise<void>& started) {
  io::EventLoopOptions loop_options = options_.event_loop;
  loop_options.should_pin_thread = true;
  loop_options.shared_core_fraction = 0;
  loop_options.pinned_poll_duration = kPinnedPollDuration;
  io::EventLoop loop(loop_options);
  std::deque<Router> routers;
  RouterListener& listener = *this;
  for (const auto& [options, topology] : groups) {
    routers_.push_back(&routers.emplace_back(loop, options, dataset_, topology, listener));
  }
  io::IterationHook generate_hook(loop, [this] { generate_requests(); });
  io::Timer arrival_timer(loop, [&generate_hook] { generate_hook.schedule(); });
  loop_ = &loop;
  generate_hook_ = &generate_hook;
  arrival_timer_ = &arrival_timer;
  started.set_value();
  loop.run();
}

void Worker::begin_phase(const Phase& phase) {
  PoolLimits limits = kScanLimits;
  if (phase.kind == PhaseKind::kMeasurement) {
    limits.connection_count = std::max<std::uint32_t>(
        1, options_.connection_count / options_.thread_count / own_shard_count_);
    limits.pipeline_depth = options_.pipeline_depth;
    configure_routers(limits, {.timeout = options_.request_timeout,
                               .retries_refusals = options_.retries_refusals});
  } else {
    if (options_.scan_pipeline_depth) {
      limits = {.connection_count = 1, .pipeline_depth = *options_.scan_pipeline_depth};
    }
    const Workload workload = get_workload(options_.dataset);
    generator_.start_scan(phase.kind == PhaseKind::kLoad ? workload.load_operations
                                                         : workload.audit_operations);
    configure_routers(limits, {.timeout = std::max(kScanTimeout, options_.request_timeout),
                               .are_writes_idempotent = true,
                               .retries_oom = options_.load_rate > 0,
                               .expects_late_replies = true});
  }
  phase_ = phase;
  closed_loop_pending_count_ = own_shard_count_ * limits.connection_count * limits.pipeline_depth;
  if (phase.kind != PhaseKind::kMeasurement && options_.scan_pipeline_depth) {
    closed_loop_pending_count_ = own_shard_count_ * kScanPendingCountPerShard;
  }
  is_generating_ = true;
  next_arrival_time_ = MonotonicClock::now();
  generate_hook_->schedule();
}

// The groups share the connections to each shard, but each has at least one.
void Worker::configure_routers(PoolLimits limits, RetryPolicy policy) {
  for (std::size_t index = 0; index < routers_.size(); ++index) {
    const std::uint32_t connection_count = (limits.connection_count + index) / routers_.size();
    routers_[index]->configure({std::max(1U, connection_count), limits.pipeline_depth}, policy);
  }
}

void Worker::generate_requests() {
  const MonotonicTime now = MonotonicClock::now();
  if (phase_.rate == 0) {
    generate_closed_loop_requests(now);
  } else {
    generate_open_loop_requests(now);
  }
  if (!is_generating_ && pending_count_ == 0 && phase_ended_) {
    std::exchange(phase_ended_, std::nullopt)->set_value();
  }
}

void Worker::generate_closed_loop_requests(MonotonicTime now) {
  const bool is_limited = phase_.kind == PhaseKind::kLoad && options_.load_rate > 0;
  while (is_generating_ && pending_count_ < closed_loop_pending_count_) {
    if (is_limited) {
      const MonotonicTime send_time = round_up(next_arrival_time_, kLoadBatchInterval);
      if (send_time > now) return arrival_timer_->start_at(send_time);
      next_arrival_time_ = std::max(next_arrival_time_, now - kMaxLoadBurstDuration) +
                           Duration(std::llround(1e9 * options_.thread_count / options_.load_rate));
    }
    submit_request(now, now);
  }
}

void Worker::generate_open_loop_requests(MonotonicTime now) {
  const double mean_gap_ns = 1e9 / phase_.rate;
  for (int count = 0; is_generating_ && count < kMaxRequestsPerIteration; ++count) {
    const MonotonicTime intended_time = get_next_intended_time();
    if (intended_time > now) break;
    statistics_->generator_lag.record((now - intended_time).count());
    submit_request(intended_time, now);
    next_arrival_time_ +=
        Duration(std::llround(-std::log(1 - random_.generate_fraction()) * mean_gap_ns));
  }
  if (is_generating_) arrival_timer_->start_at(get_next_intended_time());
}

void Worker::submit_request(MonotonicTime intended_time, MonotonicTime now) {
  std::optional<LoadRequest> request;
  if (now < phase_.end_time && phase_.request_limit > 0) {
    --phase_.request_limit;
    if (pending_count_ >= kMaxPendingRequestCount && phase_.rate > 0) {
      statistics_->record_errors("too many pending requests", 1);
      return;
    }
    request = phase_.kind == PhaseKind::kMeasurement ? generator_.generate_request(intended_time)
                                                     : generator_.generate_scan_request();
  }
  if (!request) {
    is_generating_ = false;
    return;
  }
  request->intended_time = intended_time;
  ++pending_count_;
  // The groups take turns with whole batches, which are thus as large as those of a single group.
  if (std::exchange(batch_time_, now) != now ||
      (phase_.kind == PhaseKind::kMeasurement && options_.pipeline_depth == 1)) {
    router_index_ = (router_index_ + 1) % routers_.size();
  }
  routers_[router_index_]->submit_request(*request, now);
}

MonotonicTime Worker::get_next_intended_time() const {
  return round_up(next_arrival_time_, options_.arrival_interval);
}

void Worker::handle_success(const LoadRequest& request, std::string_view replies,
                            MonotonicTime now) {
  if (!request.operation->check(dataset_, ledger_, request, replies)) [[unlikely]] {
    record_wrong_answer(request, replies);
  }
  record_latency(request, now);
  finish_request(request, Outcome::kAcknowledged);
}

void Worker::handle_failure(const LoadRequest& request, Outcome outcome, std::string_view code) {
  statistics_->record_errors(code, 1);
  if (request.may_have_executed) outcome = Outcome::kUnknown;
  if (outcome == Outcome::kUnknown && request.operation->is_write()) {
    ++statistics_->unknown_write_count;
  }
  // A load or an audit with a gap is void, so the rest of it is skipped.
  if (phase_.kind != PhaseKind::kMeasurement) is_generating_ = false;
  finish_request(request, outcome);
}

void Worker::finish_request(const LoadRequest& request, Outcome outcome) {
  if (phase_.kind == PhaseKind::kMeasurement) generator_.finish_request(request, outcome);
  --pending_count_;
  generate_hook_->schedule();
}

void Worker::record_latency(const LoadRequest& request, MonotonicTime now) {
  const std::uint64_t latency_ns = (now - request.intended_time).count();
  if (request.operation->is_write()) {
    statistics_->write_latency.record(latency_ns);
    statistics_->longest_write_gap =
        std::max(statistics_->longest_write_gap, gap_meter_.record_write(request.slot, now));
    return;
  }
  statistics_->read_latency.record(latency_ns);
  if (request.is_behind_write) return;
  (request.is_hot ? statistics_->hot_read_latency : statistics_->clean_read_latency)
      .record(latency_ns);
}

void Worker::record_wrong_answer(const LoadRequest& request, std::string_view replies) {
  constexpr std::size_t kMaxQuotedBytes = 120;
  ++statistics_->wrong_answer_count;
  if (statistics_->wrong_answer_examples.size() == Statistics::kMaxExampleCount) return;
  std::string command;
  request.operation->encode(dataset_, request, command);
  statistics_->wrong_answer_examples.push_back(fmt::format(
      "{} with version {}: sent {:?}, received {:?}", request.operation->name, request.version,
      command.substr(0, kMaxQuotedBytes), replies.substr(0, kMaxQuotedBytes)));
}

}  // namespace keelkv::bench
