#include "server/memory/replay_memory_guard.h"

#include <absl/cleanup/cleanup.h>

#include <thread>

#include "base/injection.h"
#include "base/work_monitor.h"
#include "io/process_memory.h"
#include "store/heap.h"

namespace keelkv::server {
namespace {

constexpr int kMaxPreemptionMilliseconds = 2000;
// The rest of the promised 110% is for one fragment and the pages that the allocator takes ahead.
constexpr std::uint64_t kMaxResidentPercent = 108;
// Those do not shrink with the limit: up to three huge pages, the feed and the waiting fragments.
constexpr std::uint64_t kMinHeadroomBytes = 9 * kMiB;
// The fragments that wait, and those that are being assembled, each get this part of the limit.
constexpr std::uint64_t kWaitingFragmentDivisor = 200;

struct OutOfMemory {
  std::uint64_t resident_bytes = 0;
};

class ReplayMemoryGuard final : private WorkMonitor {
 public:
  ReplayMemoryGuard(NodeContext& node, const std::atomic<bool>& is_copy_spare)
      : node_(node), budget_(node.memory_budget), is_copy_spare_(is_copy_spare) {}

  Status run_replay(shard::ReplayLimits::Replay replay) {
    const Scope scope(reach_injection_point("bug_skip_memory_reservation") ? nullptr : this);
    try {
      return replay();
    } catch (const OutOfMemory& failure) {
      return make_error(ErrorCode::kNoSpace,
                        "a large write would take resident memory to {} bytes; max_memory is {}",
                        failure.resident_bytes, budget_.get_limit_bytes());
    }
  }

 private:
  void check_work(std::size_t byte_count) override {
    if (may_allocate(byte_count)) return;
    reclaim_memory(byte_count);
    if (may_allocate(byte_count)) return;
    // Giving the copy up helps only if large writes hold a good part of the excess.
    const std::int64_t built_bytes = node_.open_group_bytes + store::measure_thread_allocations() -
                                     initial_allocated_bytes_ +
                                     static_cast<std::int64_t>(byte_count);
    const std::uint64_t resident_bytes = io::read_resident_bytes() + byte_count;
    if (built_bytes >= budget_.get_margin_bytes(MemoryUse::kRead) &&
        resident_bytes > get_max_resident_bytes()) {
      throw OutOfMemory{resident_bytes};
    }
  }

  void record_remote_free(std::size_t /*byte_count*/) override {}

  std::uint64_t get_max_resident_bytes() const {
    const std::uint64_t percent_bytes = budget_.get_limit_bytes() / 100;
    const std::uint64_t headroom_bytes = std::clamp(
        kMinHeadroomBytes, (110 - kMaxResidentPercent) * percent_bytes, 5 * percent_bytes);
    return (110 * percent_bytes) - headroom_bytes;
  }

  std::int64_t get_ceiling_bytes(MemoryUse use) const {
    return static_cast<std::int64_t>(budget_.get_limit_bytes()) + budget_.get_margin_bytes(use);
  }

  // A node that has started with too much data must be able to replay the removals. Most of a
  // sanitizer build's resident memory is the sanitizer's.
  bool may_allocate(std::size_t byte_count) const {
    return KEELKV_USE_JEMALLOC == 0 || !is_copy_spare_ ||
           node_.data_bytes - node_.open_group_bytes > get_ceiling_bytes(MemoryUse::kRead) ||
           io::read_resident_bytes() + byte_count <=
               std::min<std::uint64_t>(get_ceiling_bytes(MemoryUse::kInput),
                                       get_max_resident_bytes());
  }

  // Makes large reads fail and slow clients leave, and waits until the kernel has their memory.
  void reclaim_memory(std::size_t byte_count) {
    const auto demanded_bytes = static_cast<std::int64_t>(std::max<std::size_t>(byte_count, kMiB));
    budget_.add_demand(demanded_bytes);
    const absl::Cleanup remove_demand = [&] { budget_.add_demand(-demanded_bytes); };
    for (int count = 0; count < kMaxPreemptionMilliseconds; ++count) {
      const bool has_lent_memory = budget_.get_lent_bytes() > 0;
      store::release_free_pages();
      store::release_free_buffer_pages();
      if (!has_lent_memory || may_allocate(byte_count)) return;
      std::this_thread::sleep_for(1ms);
    }
  }

  NodeContext& node_;
  MemoryBudget& budget_;
  const std::atomic<bool>& is_copy_spare_;
  const std::int64_t initial_allocated_bytes_ = store::measure_thread_allocations();
};

}  // namespace

shard::ReplayLimits make_replay_limits(NodeContext& node,
                                       std::shared_ptr<const std::atomic<bool>> is_copy_spare) {
  shard::ReplayLimits limits;
  limits.max_waiting_bytes =
      std::clamp<std::size_t>(node.memory_budget.get_limit_bytes() / kWaitingFragmentDivisor, kMiB,
                              limits.max_waiting_bytes);
  limits.run_replay = [&node, is_copy_spare =
                                  std::move(is_copy_spare)](shard::ReplayLimits::Replay replay) {
    return ReplayMemoryGuard(node, *is_copy_spare).run_replay(replay);
  };
  return limits;
}

}  // namespace keelkv::server
