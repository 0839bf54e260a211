#include "server/memory/memory_monitor.h"

#include "base/buffer_retention.h"
#include "io/process_memory.h"
#include "server/memory/buffer_reclaim.h"
#include "server/worker.h"

namespace keelkv::server {
namespace {

constexpr double kHighPressureRatio = 0.8;
constexpr double kNearLimitRatio = 0.95;
// A change of memory is reported once it is this part of the limit.
constexpr double kReportedChangeRatio = 0.01;
// Memory is sampled again before growth at this rate could reach the limit.
constexpr std::uint64_t kMaxGrowthBytesPerMillisecond = 4 * kMiB;
constexpr Duration kMinSampleInterval = 2ms;
constexpr Duration kMaxSampleInterval = 250ms;
constexpr Duration kMinReclaimInterval = 50ms;
constexpr Duration kMaxReclaimInterval = 1s;
constexpr Duration kAdviceInterval = 1s;
constexpr int kReleasePauseFactor = 7;
constexpr Duration kMaxReleasePause = 2ms;
constexpr Duration kMaxPacedReleaseDuration = 15s;
constexpr Duration kEvictionInterval = 10ms;

store::MemoryPressure classify_memory_use(double used_ratio) {
  constexpr double kCriticalRatio = 0.92;
  if (used_ratio >= kCriticalRatio) return store::MemoryPressure::kCritical;
  return used_ratio >= kHighPressureRatio ? store::MemoryPressure::kHigh
                                          : store::MemoryPressure::kNone;
}

// A session has up to eight buffers. Those of all sessions may keep a quarter of the free memory.
std::size_t compute_retained_buffer_bytes(std::uint64_t free_bytes, std::uint64_t session_count) {
  constexpr std::uint64_t kDivisor = 32;
  return std::bit_floor(std::clamp<std::uint64_t>(free_bytes / kDivisor / (session_count + 1), 512,
                                                  kMaxRetainedBufferBytes));
}

}  // namespace

MemoryMonitor::MemoryMonitor(io::EventLoop& loop, NodeContext& node)
    : node_(node), timer_(loop, [this] { sample_memory(); }) {
  sample_memory();
}

void MemoryMonitor::sample_memory() {
  const std::uint64_t limit_bytes = node_.self.max_memory_bytes;
  node_.memory_budget.forget_released_bytes(returned_bytes_.exchange(0));
  // Most of a sanitizer build's resident memory is the sanitizer's.
  const std::uint64_t resident_bytes = KEELKV_USE_JEMALLOC ? io::read_resident_bytes() : 0;
  node_.memory_budget.record_resident_bytes(resident_bytes);
  if (node_.memory_budget.get_used_bytes() >= limit_bytes && reported_bytes_ < limit_bytes)
    reclaim_buffer_pages(node_.memory_budget);
  const std::uint64_t used_bytes =
      std::max<std::uint64_t>(discount_residue(node_.memory_budget.get_used_bytes()), 1);
  const std::uint64_t change_bytes =
      std::max(used_bytes, reported_bytes_) - std::min(used_bytes, reported_bytes_);
  if ((used_bytes >= limit_bytes) != (reported_bytes_ >= limit_bytes) ||
      change_bytes >= kReportedChangeRatio * limit_bytes) {
    reported_bytes_ = used_bytes;
    node_.control_plane->report_resident_memory(used_bytes);
  }
  const std::uint64_t total_bytes = std::max(used_bytes, resident_bytes);
  node_.is_near_memory_limit = total_bytes >= kNearLimitRatio * limit_bytes;
  node_.compression.bytes_until_pressure =
      static_cast<std::int64_t>((kHighPressureRatio * limit_bytes) - used_bytes);
  node_.compression.is_at_memory_limit = used_bytes >= limit_bytes;
  node_.compression.pressure = classify_memory_use(static_cast<double>(used_bytes) / limit_bytes);

  // The workers read this for every request, so it is written only when it changes.
  const std::size_t retained_bytes = compute_retained_buffer_bytes(
      limit_bytes - std::min(total_bytes, limit_bytes), node_.buffer_totals.session_count);
  if (retained_bytes != get_retained_buffer_bytes()) retained_buffer_bytes = retained_bytes;

  // Ordinary writes do not wait for lent memory, so its holders cannot wait for the workers' ticks.
  if (node_.memory_budget.needs_lent_memory() && MonotonicClock::now() >= next_eviction_time_) {
    next_eviction_time_ = MonotonicClock::now() + kEvictionInterval;
    run_on_workers(node_, [](Worker& worker) { worker.evict_slow_sessions(); });
  }

  // Buffers that grow or are released leave about their own size of free, resident pages behind.
  const std::uint64_t recent_bytes =
      node_.memory_budget.get_reserved_bytes() + node_.memory_budget.get_released_bytes();
  const std::uint64_t possible_bytes = std::max(total_bytes, used_bytes + 3 * recent_bytes);
  needs_immediate_release_ =
      recent_bytes >= kReportedChangeRatio * limit_bytes && possible_bytes >= limit_bytes;

  const Duration time_to_limit =
      1ms * ((limit_bytes - std::min(possible_bytes, limit_bytes)) / kMaxGrowthBytesPerMillisecond);
  timer_.start_after(std::clamp(time_to_limit, kMinSampleInterval, kMaxSampleInterval));
  const MonotonicTime now = MonotonicClock::now();
  const bool is_reclaim_due = now - last_reclaim_time_ >=
                              std::clamp(time_to_limit, kMinReclaimInterval, kMaxReclaimInterval);
  if ((is_reclaim_due || needs_immediate_release_ != has_immediate_release_) &&
      !is_reclaiming_.exchange(true)) {
    last_reclaim_time_ = now;
    reclaim_pool_.submit([this] { reclaim_memory(); });
  }
}

// A large request leaves fragmentation and buffers behind for a moment after its reservation ends.
// They must not make other clients' writes fail, unless the data grows too.
std::uint64_t MemoryMonitor::discount_residue(std::uint64_t used_bytes) {
  constexpr Duration kResidueDuration = 1s;
  const MemoryBudget& budget = node_.memory_budget;
  const std::uint64_t limit_bytes = budget.get_limit_bytes();
  const std::int64_t margin_bytes = budget.get_margin_bytes(MemoryUse::kRead);
  const MonotonicTime now = MonotonicClock::now();
  if (std::cmp_greater(budget.get_reserved_bytes() + budget.get_released_bytes(), margin_bytes))
    residue_end_time_ = now + kResidueDuration;
  if (used_bytes < limit_bytes) {
    data_bytes_below_limit_ = node_.data_bytes;
    return used_bytes;
  }
  const bool is_residue = reported_bytes_ < limit_bytes && now < residue_end_time_ &&
                          std::cmp_less(used_bytes - limit_bytes, margin_bytes) &&
                          node_.data_bytes <= data_bytes_below_limit_ + (margin_bytes / 4);
  return is_residue ? limit_bytes - 1 : used_bytes;
}

bool MemoryMonitor::is_memory_short() const {
  return node_.is_near_memory_limit || node_.compression.pressure != store::MemoryPressure::kNone;
}

// Each system call interrupts all workers, so they are spread over time unless memory is short.
void MemoryMonitor::release_free_pages() const {
  const MonotonicTime start_time = MonotonicClock::now();
  MonotonicTime wakeup_time = start_time;
  store::release_free_pages([&] {
    const MonotonicTime now = MonotonicClock::now();
    if (is_memory_short() || needs_immediate_release_ || node_.is_exiting ||
        now - start_time > kMaxPacedReleaseDuration)
      return;
    std::this_thread::sleep_for(
        std::min(kReleasePauseFactor * (now - wakeup_time), kMaxReleasePause));
    wakeup_time = MonotonicClock::now();
  });
}

void MemoryMonitor::reclaim_memory() {
  const std::uint64_t released_bytes = node_.memory_budget.get_released_bytes();
  if (const bool is_needed = needs_immediate_release_; is_needed != has_immediate_release_) {
    store::set_immediate_buffer_release(is_needed);
    has_immediate_release_ = is_needed;
  }
  const bool is_defragmenting = node_.defragmenting_worker_count > 0;
  const store::HeapUsage usage = store::measure_heap();
  const MonotonicTime now = MonotonicClock::now();
  node_.fragmented_bytes = usage.fragmented_bytes;
  const bool is_near_limit = node_.is_near_memory_limit;
  const HeapPolicy::Actions actions =
      is_memory_short()
          ? HeapPolicy::Actions{!is_defragmenting &&
                                    policy_.should_defragment(usage, is_near_limit, now),
                                HeapPolicy::should_release_pages(usage, is_near_limit)}
          : policy_.choose_deferrable_actions(usage, is_defragmenting, now);
  if (actions.should_defragment) {
    node_.defragmenting_worker_count = node_.workers.size();
    run_on_workers(node_, &Worker::start_defragmentation);
  }
  if (actions.should_release_pages) release_free_pages();
  returned_bytes_ = released_bytes;
  if (now >= next_advice_time_) {
    next_advice_time_ = now + kAdviceInterval;
    store::update_huge_page_advice();
  }
  is_reclaiming_ = false;
}

}  // namespace keelkv::server
