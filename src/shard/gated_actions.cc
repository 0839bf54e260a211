#include "shard/gated_actions.h"

namespace keelkv::shard {

void GatedActions::add(const Dependency& dependency, std::move_only_function<void()> action) {
  if (dependency.was_undone) return;
  entries_.push_back({dependency, tracker_.make_stamp(), std::move(action)});
  if (entries_.size() == 1) schedule_run_();
}

void GatedActions::run_released() {
  if (entries_.empty()) return;
  const MonotonicTime now = tracker_.refresh_confirmation().time;
  while (!entries_.empty()) {
    Entry& entry = entries_.front();
    const ReplyStatus status = entry.dependency.term_id == 0
                                   ? ReplyStatus::kRelease
                                   : tracker_.get_reply_status(entry.dependency, entry.stamp, now);
    if (status == ReplyStatus::kPending) {
      tracker_.wait_for_reply(*this, entry.dependency, entry.stamp);
      return;
    }
    auto action = std::move(entry.action);
    entries_.pop_front();
    if (status == ReplyStatus::kRelease) action();
  }
}

}  // namespace keelkv::shard
