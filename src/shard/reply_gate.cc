#include "shard/reply_gate.h"

#include <span>
#include <utility>

#include "base/buffer_retention.h"
#include "base/injection.h"
#include "shard/lock_queue.h"
#include "store/types/memory.h"

namespace keelkv::shard {
namespace {

// At most this many bytes of replies wait for a later reply of their batch.
constexpr std::size_t kMaxCoalescedBytes = 32 * kKiB;

}  // namespace

bool ReplyGate::holds_uncommitted_reply() const {
  return get_held_reply_count() > 0 &&
         !tracker_->is_committed({max_dependency_lsn_, marks_.back().dependency.term_id});
}

void ReplyGate::prefetch_buffers(std::size_t command_count) const {
  constexpr std::size_t kMaxCommandCount = 8;
  constexpr std::size_t kTypicalReplyBytes = 192;
  command_count = std::min(command_count, kMaxCommandCount);
  if (get_held_reply_count() > 0) {
    store::prefetch_line(&marks_[first_mark_index_].dependency);
    store::prefetch_line(&marks_.back().dependency);
  }
  store::prefetch_bytes(marks_.data() + marks_.size(), command_count * sizeof(Mark));
  store::prefetch_bytes(
      buffer_.data() + buffer_.size(),
      std::min(command_count * kTypicalReplyBytes, buffer_.capacity() - buffer_.size()));
}

// A read that is queued behind a write is confirmed while that write commits.
MonotonicTime ReplyGate::stamp_new_replies() {
  ExecutionStamp stamp = tracker_->refresh_confirmation();
  stamp.round = std::min(stamp.round, arrival_round_);
  for (Mark& mark : std::span(marks_).subspan(first_unstamped_mark_index_)) {
    mark.stamp = stamp;
    tracker_->request_confirmation(mark.dependency, stamp.round);
  }
  first_unstamped_mark_index_ = marks_.size();
  return stamp.time;
}

void ReplyGate::release_replies(std::string& output) {
  const MonotonicTime now = get_held_reply_count() > 0 ? stamp_new_replies() : MonotonicTime();
  for (; first_mark_index_ < marks_.size(); ++first_mark_index_) {
    const Mark& mark = marks_[first_mark_index_];
    const ReplyStatus status = tracker_->get_reply_status(mark.dependency, mark.stamp, now);
    if (status == ReplyStatus::kRelease) [[likely]] {
      continue;
    }
    move_bytes(mark.begin, output);
    if (status == ReplyStatus::kPending) {
      tracker_->wait_for_reply(reply_waiter_, mark.dependency, mark.stamp);
      compact();
      return;
    }
    replace_reply(mark, status, output);
  }

  if (released_bytes_ == 0 && output.empty() && buffer_.size() > output.capacity()) {
    output.swap(buffer_);
  } else {
    move_bytes(buffer_.size(), output);
  }
  clear();
}

const ReplyGate::Mark* ReplyGate::find_unofferable_mark(MonotonicTime now) const {
  const std::span<const Mark> marks = std::span(marks_).subspan(first_mark_index_);
  for (const Mark& mark : marks) {
    if (mark.stamp.time != marks[0].stamp.time || mark.begin - released_bytes_ > kMaxCoalescedBytes)
      break;
    if (mark.dependency.lsn > tracker_->get_offerable_lsn() &&
        mark.dependency.term_id == tracker_->get_active_term_id() &&
        tracker_->get_reply_status(mark.dependency, mark.stamp, now) == ReplyStatus::kPending) {
      return &mark;
    }
  }
  return nullptr;
}

void ReplyGate::release_replies(Consumer& consumer, bool may_offer) {
  const MonotonicTime now = get_held_reply_count() > 0 ? stamp_new_replies() : MonotonicTime();
  // An offer takes only one sync. The replies of a batch wait for it together, and then share one
  // frame and one send to the client.
  if (const Mark* mark = may_offer ? find_unofferable_mark(now) : nullptr) {
    return tracker_->wait_for_offer(reply_waiter_, mark->dependency, mark->stamp);
  }
  for (; first_mark_index_ < marks_.size(); ++first_mark_index_) {
    const Mark& mark = marks_[first_mark_index_];
    pass_ungated_bytes(mark.begin, consumer);
    const ReplyStatus status = tracker_->get_reply_status(mark.dependency, mark.stamp, now);
    if (status == ReplyStatus::kRelease) {
      pass_reply(mark, 0, consumer);
    } else if (status != ReplyStatus::kPending) [[unlikely]] {
      std::string error;
      replace_reply(mark, status, error);
      consumer.consume_ungated_replies(error);
    } else if (may_offer && tracker_->is_confirmed(mark.dependency, mark.stamp) &&
               consumer.try_offer(mark.dependency.lsn)) {
      pass_reply(mark, mark.dependency.lsn, consumer);
    } else {
      may_offer ? tracker_->wait_for_offer(reply_waiter_, mark.dependency, mark.stamp)
                : tracker_->wait_for_reply(reply_waiter_, mark.dependency, mark.stamp);
      return compact();
    }
  }
  pass_ungated_bytes(buffer_.size(), consumer);
  clear();
}

// The commit of a record also confirms the leadership for every reply that was written before it.
void ReplyGate::release_final_replies(Consumer& consumer) {
  std::span<const Mark> marks = std::span(marks_).subspan(first_mark_index_);
  while (!marks.empty() && !(marks.back().dependency.wrote_record &&
                             tracker_->is_committed(marks.back().dependency))) {
    marks = marks.first(marks.size() - 1);
  }
  for (const Mark& mark : marks) {
    pass_ungated_bytes(mark.begin, consumer);
    pass_reply(mark, 0, consumer);
  }
}

inline void ReplyGate::pass_ungated_bytes(std::size_t end, Consumer& consumer) {
  const std::size_t begin = std::exchange(released_bytes_, end);
  if (begin < end) consumer.consume_ungated_replies({buffer_.data() + begin, end - begin});
}

inline void ReplyGate::pass_reply(const Mark& mark, Lsn uncommitted_lsn, Consumer& consumer) {
  released_bytes_ = mark.end;
  if (mark.begin == mark.end) return;
  const bool is_last = &mark == &marks_.back() && mark.end == buffer_.size();
  consumer.consume_reply({buffer_.data() + mark.begin, mark.end - mark.begin}, uncommitted_lsn,
                         is_last ? &buffer_ : nullptr);
}

void ReplyGate::prepend_to_reply(std::size_t position, std::string_view bytes) {
  buffer_.insert(position, bytes);
  for (auto mark = marks_.rbegin(); mark != marks_.rend() && mark->end > position; ++mark) {
    if (mark->begin > position) mark->begin += bytes.size();
    mark->end += bytes.size();
  }
}

void ReplyGate::set_reply_kind(std::size_t position, ReplyKind kind) {
  if (get_held_reply_count() == 0 || marks_.back().end <= position) return;
  marks_.back().end = std::min(marks_.back().end, buffer_.size());
  marks_.back().kind = kind;
}

ReplyGate::ReplyGate(Owner& owner) : reply_waiter_(owner), admission_waiter_(owner) {}

ReplyGate::~ReplyGate() = default;

void ReplyGate::destroy_lock_wait() { std::exchange(lock_wait_, nullptr)->end(); }

void ReplyGate::free_if_empty() {
  if (!buffer_.empty() || !marks_.empty()) return;
  buffer_.shrink_to_fit();
  marks_.shrink_to_fit();
}

void ReplyGate::clear() {
  buffer_.clear();
  marks_.clear();
  const std::size_t retained_bytes = get_retained_buffer_bytes();
  if (buffer_.capacity() > retained_bytes) buffer_.shrink_to_fit();
  if (marks_.capacity() * sizeof(Mark) > retained_bytes) marks_.shrink_to_fit();
  released_bytes_ = first_mark_index_ = first_unstamped_mark_index_ = max_dependency_lsn_ = 0;
}

void ReplyGate::replace_reply(const Mark& mark, ReplyStatus status, std::string& output) {
  released_bytes_ = mark.end;
  // The client has sent CLIENT REPLY OFF, or the command has blocked.
  if (mark.begin == mark.end) {
    if (mark.is_write && mark.dependency.wrote_record)
      reply_waiter_.owner.handle_muted_write_failure();
    return;
  }
  // The record of a read only deletes an expired key, so the read can be sent again.
  const bool is_uncertain = status == ReplyStatus::kUncertain && mark.is_write;
  if (is_uncertain) {
    reach_injection_point("shard_reply_uncertain");
  } else {
    reach_injection_point("shard_reply_refused");
  }
  reply_waiter_.owner.write_failed_reply({is_uncertain, mark.is_write, mark.kind, mark.slot},
                                         output);
}

void ReplyGate::move_bytes(std::size_t end, std::string& output) {
  output.append(buffer_, released_bytes_, end - released_bytes_);
  released_bytes_ = end;
}

// A pipelining client's gate may never be empty. Moving at most as much as was released keeps the
// cost per byte constant.
void ReplyGate::compact() {
  if (first_mark_index_ < marks_.size() / 2 || released_bytes_ < buffer_.size() / 2) return;
  marks_.erase(marks_.begin(), marks_.begin() + static_cast<std::ptrdiff_t>(first_mark_index_));
  buffer_.erase(0, released_bytes_);
  for (Mark& mark : marks_) {
    mark.begin -= released_bytes_;
    mark.end -= released_bytes_;
  }
  released_bytes_ = first_mark_index_ = 0;
  first_unstamped_mark_index_ = marks_.size();
}

}  // namespace keelkv::shard
