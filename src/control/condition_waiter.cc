#include "control/condition_waiter.h"

#include <algorithm>

namespace keelkv::control {

void ConditionWaiter::wait_until(std::function<bool()> condition, MonotonicTime deadline,
                                 std::function<void(bool)> callback) {
  waits_.push_back({std::move(condition), deadline, std::move(callback)});
  notify();
}

void ConditionWaiter::notify() {
  if (!waits_.empty()) timer_.start_after({});
}

void ConditionWaiter::run_callbacks() {
  const MonotonicTime now = MonotonicClock::now();
  for (Wait& wait : std::exchange(waits_, {})) {
    if (const bool holds = wait.condition(); holds || now >= wait.deadline) {
      wait.callback(holds);
    } else {
      waits_.push_back(std::move(wait));
    }
  }
  if (!waits_.empty() && !timer_.is_running()) {
    timer_.start_at(std::ranges::min_element(waits_, {}, &Wait::deadline)->deadline);
  }
}

}  // namespace keelkv::control
