// The limits of a Session's buffers. See journal/memory-budget.md.
#include "base/injection.h"
#include "base/logging.h"
#include "server/client_port.h"

namespace keelkv::server {
namespace {

// A larger input is copied as it grows, and leaves the last margin of the budget to smaller ones.
constexpr std::size_t kLargeInputBytes = kMiB;

std::string describe_buffers(std::size_t byte_count) {
  return fmt::format("it buffers {} bytes, and the node is at max_memory", byte_count);
}

}  // namespace

void Session::account_buffers(std::size_t buffer_bytes) {
  count_large_buffers(buffer_bytes > kLargeBufferBytes ? buffer_bytes : 0);
  // A socket frees the bytes that it has sent only together with the rest of their buffer.
  peak_socket_bytes_ =
      socket_queued_bytes_ == 0 ? 0 : std::max(peak_socket_bytes_, socket_queued_bytes_);
  const std::size_t allocated_bytes =
      buffer_bytes + (peak_socket_bytes_ - socket_queued_bytes_) +
      (input_.get_size() > kLargeInputBytes ? input_.get_size() : 0) +
      (has_pushed_output_ ? get_unsent_bytes() : 0);
  if (!reach_injection_point("bug_skip_memory_reservation")) {
    reserve_buffer_memory(allocated_bytes > kUnreservedBufferBytes ? allocated_bytes : 0);
  }
  if (buffer_memory_.get_size_bytes() > 0 && socket_queued_bytes_ > 0) {
    connection_->request_drain_notification();
  }
  client_wait_start_time_ = get_reserved_bytes() > 0 && waits_for_client()
                                ? std::min(client_wait_start_time_, MonotonicClock::now())
                                : MonotonicTime::max();
}

// Returns whether the buffers can shrink only if the client reads or sends.
bool Session::waits_for_client() const {
  if (socket_queued_bytes_ > 0) return true;
  if (input_memory_wait_) return false;
  if (has_pending_request() || has_forwarded_request() || !get_output().get_gate().is_empty()) {
    return false;
  }
  return !has_waiting_requests_ ||
         (find_forwarded_client() != nullptr && !find_forwarded_client()->can_execute());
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
  std::unique_ptr<InputMemoryWait> wait = std::move(input_memory_wait_);
  const bool has_grown = wait || allocated_bytes > buffer_memory_.get_size_bytes();
  buffer_memory_.resize(allocated_bytes);
  const bool is_mostly_output = get_unsent_bytes() > input_.get_size();
  // A pipeline of large replies, or a large input, must leave room for ordinary requests.
  const bool is_greedy = is_mostly_output
                             ? has_waiting_requests_
                             : allocated_bytes > kLargeInputBytes + get_forwarded_pipeline_bytes();
  const MemoryUse ordinary_use = is_mostly_output ? MemoryUse::kOutput : MemoryUse::kInput;
  buffer_memory_.set_use(is_greedy ? MemoryUse::kOutput : ordinary_use);
  if (!has_grown || is_closing_ || has_finished_slow_request()) return;
  MemoryBudget& budget = port_.get_node().memory_budget;
  if (!budget.is_exhausted(is_greedy ? MemoryUse::kWrite : ordinary_use)) return;
  if (is_mostly_output) return abort_at_memory_limit();
  if (!wait && is_greedy && may_wait_for_input_memory()) {
    wait = std::make_unique<InputMemoryWait>(port_.get_worker().get_loop(), budget,
                                             [this] { wake(); });
  }
  if (!wait || !wait->try_schedule_retry()) return refuse_input(allocated_bytes);
  input_memory_wait_ = std::move(wait);
}

// Returns whether the input can pause, and would fit without the buffers of other clients. Paused
// inputs stay within the last margin, apart from the step at which one begins to count twice.
bool Session::may_wait_for_input_memory() const {
  const MemoryBudget& budget = port_.get_node().memory_budget;
  return connection_ &&
         std::cmp_less_equal(buffer_memory_.get_size_bytes(), budget.get_preemptable_bytes()) &&
         std::cmp_less_equal(-budget.get_available_bytes(MemoryUse::kInput), 2 * kLargeInputBytes);
}

// A pipeline of ordinary requests waits in the socket of a direct client. A gateway holds a window
// of it instead, and so does the primary, whose input counts twice. Neither is a large request.
std::size_t Session::get_forwarded_pipeline_bytes() const {
  if (find_forwarded_client() == nullptr)
    return std::min(get_forwarding_bytes(), kMaxForwardedRequestBytes);
  return 2 * std::min(input_.get_size(), kMaxForwardedRequestBytes);
}

// Unsent messages can fill the budget before their client counts as stalled, so they have the
// smallest margin. Otherwise the requests of their sender would be refused instead.
bool Session::has_backlog_at_memory_limit() const {
  return get_reserved_bytes() > kLargeBufferBytes && socket_queued_bytes_ > 0 &&
         port_.get_node().memory_budget.is_exhausted(MemoryUse::kRead);
}

void Session::abort_at_memory_limit() {
  port_.get_node().memory_budget.record_refusal();
  abort_at_limit(describe_buffers(get_reserved_bytes()));
}

void Session::refuse_input(std::size_t byte_count) {
  port_.get_node().memory_budget.record_refusal();
  if (has_pending_request() || !connection_ || find_gateway_client() != nullptr) {
    return abort_at_limit(describe_buffers(byte_count));
  }
  get_reply().write_error("OOM the request does not fit below 'maxmemory'; it was not executed");
  close_after_replies();
}

void Session::free_empty_buffers() {
  input_.free_if_empty();
  get_output().get_gate().free_if_empty();
  if (connection_) connection_->free_empty_buffers();
  if (ForwardedClient* client = find_forwarded_client()) client->free_empty_buffers();
  if (GatewayClient* client = find_gateway_client()) client->free_empty_buffers();
}

bool Session::is_slow(MonotonicTime now) const {
  return !is_aborted_ &&
         std::max(client_wait_start_time_, get_last_request_time()) <= now - kPreemptionTimeout &&
         waits_for_client();
}

bool Session::check_stall(MonotonicTime now) {
  if (std::exchange(last_progress_, measure_progress()) != measure_progress()) {
    last_progress_time_ = now;
  }
  return std::max({last_progress_time_, client_wait_start_time_, get_last_request_time()}) <=
         now - kStallTimeoutAtLimit;
}

void Session::abort_at_limit(std::string_view cause) {
  if (is_aborted_) return;
  log_warning("disconnecting client {} at {}: {}", get_id(), get_info().address, cause);
  ++port_.get_statistics().buffer_limit_disconnection_count;
  // A client that reaches a limit again while it is closing loses its replies.
  is_closing_ ? abort() : close_or_abort();
}

// Several calls visit each session, because a forwarded one has to wait for its gateway's call.
void ClientPort::free_idle_buffers(MonotonicTime now) {
  for (const auto& [id, client] : get_clients()) {
    const Duration idle_duration = now - client->get_last_request_time();
    if (idle_duration >= 1s && idle_duration < 5s)
      static_cast<Session*>(client)->free_empty_buffers();
  }
}

void ClientPort::evict_slow_sessions(MonotonicTime now, std::uint64_t needed_bytes) {
  const MemoryBudget& budget = get_node().memory_budget;
  std::int64_t missing_bytes =
      static_cast<std::int64_t>(needed_bytes) - budget.get_available_bytes(MemoryUse::kRead);
  if (missing_bytes <= 0) return;
  const bool is_urgent = needed_bytes > 0 || budget.needs_lent_memory();
  std::multimap<std::pair<bool, std::size_t>, Session*, std::greater<>> candidates;
  for (const auto& [id, client] : get_clients()) {
    auto& session = static_cast<Session&>(*client);
    if (session.get_reserved_bytes() == 0) continue;
    const bool is_stalled = session.check_stall(now);
    if (session.is_slow(now) && (is_stalled || is_urgent)) {
      candidates.emplace(std::pair(is_stalled, session.get_reserved_bytes()), &session);
    }
  }
  for (const auto& [rank, session] : candidates) {
    if (missing_bytes <= 0) break;
    missing_bytes -= static_cast<std::int64_t>(session->get_reserved_bytes());
    session->abort_at_limit(fmt::format("its {} buffered bytes {}, and the node is at max_memory",
                                        session->get_reserved_bytes(),
                                        rank.first ? "do not move" : "move too slowly"));
  }
}

}  // namespace keelkv::server
