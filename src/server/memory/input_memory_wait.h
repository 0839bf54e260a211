#pragma once

#include "base/memory_budget.h"
#include "base/types.h"
#include "io/event_loop.h"

namespace keelkv::server {

// Represents the pause of a large request's input, during which slow clients and large reads must
// release the memory that they hold.
class InputMemoryWait {
 public:
  // `retry` must check the budget again later, and may not destroy this object itself.
  InputMemoryWait(io::EventLoop& loop, MemoryBudget& budget, std::function<void()> retry)
      : budget_(budget), timer_(loop, std::move(retry)) {
    budget_.add_demand(kDemandedBytes);
  }
  InputMemoryWait(const InputMemoryWait&) = delete;
  InputMemoryWait& operator=(const InputMemoryWait&) = delete;
  ~InputMemoryWait() { budget_.add_demand(-kDemandedBytes); }

  // Returns false once the wait has timed out. A pause of the process counts as one interval.
  bool try_schedule_retry() {
    if (timer_.is_running()) return true;
    timer_.start_after(kRetryInterval);
    return ++retry_count_ <= kTimeout / kRetryInterval;
  }

 private:
  static constexpr std::int64_t kDemandedBytes = kMiB;
  static constexpr Duration kRetryInterval = 5ms;
  static constexpr Duration kTimeout = 400ms;

  MemoryBudget& budget_;
  io::Timer timer_;
  int retry_count_ = 0;
};

}  // namespace keelkv::server
