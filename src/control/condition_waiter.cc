#include "control/condition_waiter.h"

#include <algorithm>
#include <utility>

namespace keelkv::control {

void ConditionWaiter::wait_until(std::function<bool()> condition, MonotonicTime deadline,
                                 std::function<void(bool)> callback) {
  waits_.push_back({std::move(condition), deadline, std::move(callback)});
  request_poll_();
}

MonotonicTime ConditionWaiter::poll(MonotonicTime now) {
  for (Wait& wait : std::exchange(waits_, {})) {
    if (const bool holds = wait.condition(); holds || now >= wait.deadline) {
      wait.callback(holds);
    } else {
      waits_.push_back(std::move(wait));
    }
  }
  if (waits_.empty()) return MonotonicTime::max();
  return std::ranges::min_element(waits_, {}, &Wait::deadline)->deadline;
}

}  // namespace keelkv::control
