// The limits of a Session's buffers. See journal/memory-budget.md.
#include "base/injection.h"
#include "base/logging.h"
#include "server/client_port.h"

namespace keelkv::server {
namespace {

// A larger input is copied as it grows, and leaves the last margin of the budget to smaller ones.
constexpr std::size_t kLargeInputBytes = kMiB;

}  // namespace

void Session::account_buffers(std::size_t buffer_bytes) {
  count_large_buffers(buffer_bytes > kLargeBufferBytes ? buffer_bytes : 0);
  // A socket frees the bytes that it has sent only together with the rest of their buffer.
  peak_socket_bytes_ =
      socket_queued_bytes_ == 0 ? 0 : std::max(peak_socket_bytes_, socket_queued_bytes_);
  const std::size_t allocated_bytes =
      buffer_bytes + (peak_socket_bytes_ - socket_queued_bytes_) +
      (input_.get_size() > kLargeInputBytes ? input_.get_size() : 0);
  if (!reach_injection_point("bug_skip_memory_reservation")) {
    reserve_buffer_memory(allocated_bytes > kUnreservedBufferBytes ? allocated_bytes : 0);
  }
  if (buffer_memory_.get_size_bytes() > 0 && socket_queued_bytes_ > 0) {
    connection_->request_drain_notification();
  }
}

// At the node's limit, a session that grows is disconnected unless it is smaller than the mean.
void Session::count_large_buffers(std::size_t buffer_bytes) {
  const auto new_bytes = static_cast<std::int64_t>(buffer_bytes);
  const auto old_bytes =
      static_cast<std::int64_t>(std::exchange(large_buffer_bytes_, buffer_bytes));
  if (new_bytes == old_bytes) return;
  NodeContext& node = port_.get_node();
  const std::int64_t total_bytes = node.large_buffer_bytes += new_bytes - old_bytes;
  const std::int64_t count = node.large_buffer_count += int{new_bytes > 0} - int{old_bytes > 0};
  const std::uint64_t max_bytes = node.configuration.server.max_client_buffer_bytes;
  if (new_bytes > old_bytes && std::cmp_greater(total_bytes, max_bytes) &&
      new_bytes * count >= total_bytes) {
    abort_at_limit(fmt::format("it buffers {} bytes, and the node is at max_client_buffer_size {}",
                               new_bytes, max_bytes));
  }
}

void Session::reserve_buffer_memory(std::size_t allocated_bytes) {
  const bool has_grown = allocated_bytes > buffer_memory_.get_size_bytes();
  buffer_memory_.resize(allocated_bytes);
  if (!has_grown || is_closing_ || has_finished_slow_request()) return;
  const bool is_mostly_output = get_unsent_bytes() > input_.get_size();
  // A pipeline of large replies, or a large input, must leave room for ordinary requests.
  const bool is_greedy =
      is_mostly_output ? has_waiting_requests_ : allocated_bytes > kLargeInputBytes;
  const MemoryUse ordinary_use = is_mostly_output ? MemoryUse::kOutput : MemoryUse::kInput;
  MemoryBudget& budget = port_.get_node().memory_budget;
  if (!budget.is_exhausted(is_greedy ? MemoryUse::kWrite : ordinary_use)) return;
  budget.record_refusal();
  if (is_mostly_output || has_pending_request() || !connection_ ||
      find_gateway_client() != nullptr) {
    return abort_at_limit(
        fmt::format("it buffers {} bytes, and the node is at max_memory", allocated_bytes));
  }
  get_reply().write_error("OOM the request does not fit below 'maxmemory'; it was not executed");
  close_after_replies();
}

std::size_t Session::measure_stalled_buffers(MonotonicTime now) {
  if (buffer_memory_.get_size_bytes() == 0 || !connection_ || is_aborted_) return 0;
  const bool waits_for_client =
      socket_queued_bytes_ > 0 || (!has_waiting_requests_ && !has_pending_request() &&
                                   !has_forwarded_request() && get_output().get_gate().is_empty());
  if (std::exchange(last_progress_, measure_progress()) != measure_progress() ||
      !waits_for_client) {
    last_progress_time_ = now;
  }
  const bool is_stalled =
      now - std::max(last_progress_time_, get_last_request_time()) >= kStallTimeoutAtLimit;
  return is_stalled ? buffer_memory_.get_size_bytes() : 0;
}

void Session::abort_at_limit(std::string_view cause) {
  if (is_aborted_) return;
  log_warning("disconnecting client {} at {}: {}", get_id(), get_info().address, cause);
  ++port_.get_statistics().buffer_limit_disconnection_count;
  abort();
}

void ClientPort::evict_stalled_sessions(MonotonicTime now, std::uint64_t needed_bytes) {
  std::int64_t missing_bytes = static_cast<std::int64_t>(needed_bytes) -
                               get_node().memory_budget.get_available_bytes(MemoryUse::kRead);
  if (missing_bytes <= 0) return;
  std::multimap<std::size_t, Session*, std::greater<>> stalled_sessions;
  for (const auto& [id, session] : sessions_) {
    if (const std::size_t byte_count = session->measure_stalled_buffers(now)) {
      stalled_sessions.emplace(byte_count, session.get());
    }
  }
  for (const auto& [byte_count, session] : stalled_sessions) {
    if (missing_bytes <= 0) break;
    missing_bytes -= static_cast<std::int64_t>(byte_count);
    session->abort_at_limit(fmt::format(
        "its {} buffered bytes do not move, and the node is at max_memory", byte_count));
  }
}

}  // namespace keelkv::server
