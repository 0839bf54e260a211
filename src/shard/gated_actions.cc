#include "shard/gated_actions.h"

namespace keelkv::shard {

void GatedActions::add(const Dependency& dependency, std::move_only_function<void()> action) {
  if (dependency.was_undone) return;
  entries_.push_back({dependency, tracker_.read_clock(), std::move(action)});
  if (entries_.size() == 1) schedule_run_();
}

void GatedActions::run_released() {
  if (entries_.empty()) return;
  const MonotonicTime now = tracker_.read_clock();
  while (!entries_.empty()) {
    Entry& entry = entries_.front();
    const Verdict verdict = entry.dependency.term_id == 0
                                ? Verdict::kRelease
                                : tracker_.judge(entry.dependency, entry.executed_by, now);
    if (verdict == Verdict::kPending) {
      tracker_.wait_for_verdict(*this, entry.dependency, entry.executed_by);
      return;
    }
    auto action = std::move(entry.action);
    entries_.pop_front();
    if (verdict == Verdict::kRelease) action();
  }
}

}  // namespace keelkv::shard
