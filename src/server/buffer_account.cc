#include "server/buffer_account.h"

#include <algorithm>

#include "base/injection.h"

namespace keelkv::server {
namespace {

// A larger input is copied as it grows, and leaves the last margin of the budget to smaller ones.
constexpr std::size_t kLargeInputBytes = kMiB;

}  // namespace

BufferAccount::BufferAccount(BufferTotals& totals, MemoryBudget* budget)
    : memory_(budget, MemoryUse::kOutput), totals_(totals), budget_(budget) {
  ++totals_.session_count;
}

BufferAccount::~BufferAccount() {
  --totals_.session_count;
  count_large_buffers(0);
}

BufferAccount::Excess BufferAccount::update_usage(const BufferUsage& usage, bool is_retry) {
  const std::size_t total_bytes = usage.get_total_bytes();
  const bool is_within_limit =
      count_large_buffers(total_bytes > kLargeBufferBytes ? total_bytes : 0);
  // A socket frees the bytes that it has sent only together with the rest of their buffer.
  peak_socket_bytes_ =
      usage.socket_bytes == 0 ? 0 : std::max(peak_socket_bytes_, usage.socket_bytes);
  const std::size_t allocated_bytes =
      total_bytes + (peak_socket_bytes_ - usage.socket_bytes) +
      (usage.input_bytes > kLargeInputBytes ? usage.input_bytes : 0) +
      (usage.has_pushed_output ? usage.unsent_bytes : 0);
  const Excess excess =
      budget_ == nullptr || reach_injection_point("bug_skip_memory_reservation")
          ? Excess::kNone
          : reserve_memory(usage, allocated_bytes > kUnreservedBytes ? allocated_bytes : 0,
                           is_retry);
  return is_within_limit ? excess : Excess::kLargeBuffers;
}

bool BufferAccount::count_large_buffers(std::size_t byte_count) {
  const auto new_bytes = static_cast<std::int64_t>(byte_count);
  const auto old_bytes = static_cast<std::int64_t>(std::exchange(large_bytes_, byte_count));
  if (new_bytes == old_bytes) return true;
  const std::int64_t total_bytes = totals_.large_bytes += new_bytes - old_bytes;
  const std::int64_t count = totals_.large_count += int{new_bytes > 0} - int{old_bytes > 0};
  return new_bytes < old_bytes || std::cmp_less_equal(total_bytes, totals_.max_large_bytes) ||
         new_bytes * count < total_bytes;
}

BufferAccount::Excess BufferAccount::reserve_memory(const BufferUsage& usage,
                                                    std::size_t allocated_bytes, bool is_retry) {
  const bool must_check = is_retry || allocated_bytes > memory_.get_size_bytes();
  memory_.resize(allocated_bytes);
  const bool is_mostly_output = usage.unsent_bytes > usage.input_bytes;
  // A pipeline of large replies, or a large input, must leave room for ordinary requests.
  const bool has_low_priority = is_mostly_output
                                    ? usage.has_waiting_requests
                                    : allocated_bytes > kLargeInputBytes + usage.pipeline_bytes;
  const MemoryUse ordinary_use = is_mostly_output ? MemoryUse::kOutput : MemoryUse::kInput;
  memory_.set_use(has_low_priority ? MemoryUse::kOutput : ordinary_use);
  if (!must_check || !budget_->is_exhausted(has_low_priority ? MemoryUse::kWrite : ordinary_use))
    return Excess::kNone;
  if (is_mostly_output) return Excess::kOutput;
  // Paused inputs stay within the last margin, apart from the step at which one begins to count
  // twice.
  const bool may_pause =
      has_low_priority && std::cmp_less_equal(allocated_bytes, budget_->get_preemptable_bytes()) &&
      std::cmp_less_equal(-budget_->get_available_bytes(MemoryUse::kInput), 2 * kLargeInputBytes);
  return may_pause ? Excess::kLargeInput : Excess::kInput;
}

void BufferAccount::record_client_wait(bool is_waiting, MonotonicTime now) {
  client_wait_start_time_ = is_waiting && get_reserved_bytes() > 0
                                ? std::min(client_wait_start_time_, now)
                                : MonotonicTime::max();
}

bool BufferAccount::is_slow(MonotonicTime last_request_time, MonotonicTime now) const {
  return std::max(client_wait_start_time_, last_request_time) <= now - kPreemptionTimeout;
}

bool BufferAccount::check_stall(Progress progress, MonotonicTime last_request_time,
                                MonotonicTime now, Duration timeout) {
  if (std::exchange(last_progress_, progress) != progress) last_progress_time_ = now;
  return std::max({last_progress_time_, client_wait_start_time_, last_request_time}) <=
         now - timeout;
}

}  // namespace keelkv::server
