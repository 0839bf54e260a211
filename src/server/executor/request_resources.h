// The memory and the log space of one slow request. See journal/memory-budget.md.
#pragma once

#include <atomic>
#include <memory>
#include <string_view>

#include "base/memory_budget.h"
#include "base/remote_reservation.h"
#include "base/work_monitor.h"
#include "server/executor/atomic_request.h"
#include "shard/forked_request.h"

namespace keelkv::server {

class PortExecutor;

// Charges everything that the request's thread allocates to the node's MemoryBudget, and reserves
// room for the request's result on every copy and on the log's members.
class RequestResources final : private WorkMonitor {
 public:
  // --- On the worker ---

  RequestResources(PortExecutor& port, const AtomicRequest& request);

  // Call this until it returns something other than kPending, and again whenever `usage` grows.
  shard::SpaceDecision reserve_space(const shard::SpaceUsage& usage);
  // The request's record has been logged.
  void mark_committed();
  // Gives up the remote reservations, and `reply_bytes` of memory that the client now accounts for.
  void finish_request(std::size_t reply_bytes);

  // --- On the request's thread ---

  // Runs `execute`, and lets its RequestInterruption pass.
  void run_monitored(absl::FunctionRef<void()> execute);
  // See commands::Environment::reserve_result_memory().
  void reserve_result_memory(std::size_t byte_count);
  // Returns false if reserve_space() would grant an empty SpaceUsage in any case.
  bool has_large_result() const;

  // --- On any thread ---

  // This may block, to return freed pages to the kernel.
  ~RequestResources();
  // Makes the next check throw a RequestInterruption.
  void interrupt_request() { is_interrupted_ = true; }
  // Returns the error reply if a reservation has been refused, and an empty string otherwise.
  std::string_view get_error() const;

 private:
  // WorkMonitor
  void check_work(std::size_t byte_count) override;
  void record_remote_free(std::size_t byte_count) override;

  std::uint64_t measure_allocations() const;
  void shrink_reservation(std::uint64_t needed_bytes);
  bool try_reserve(std::uint64_t needed_bytes);
  bool preempt_other_uses(std::uint64_t needed_bytes);
  shard::SpaceDecision reserve_copy_memory(std::uint64_t needed_bytes);
  shard::SpaceDecision reserve_log_space(std::uint64_t logged_bytes, std::uint64_t result_bytes);
  void record_refusal(shard::SpaceDecision refusal);

  PortExecutor& port_;  // Only the worker uses the port.
  MemoryBudget* const budget_;
  const std::uint32_t flags_;  // This is the union of the commands' flags.
  const std::uint64_t argument_bytes_;
  const std::uint64_t max_result_bytes_;
  std::atomic<std::uint64_t> result_bytes_ = 0;
  std::atomic<bool> is_interrupted_ = false;
  std::atomic<shard::SpaceDecision> refusal_ = shard::SpaceDecision::kGranted;

  // The worker uses these only after run_monitored() has returned.
  MemoryReservation local_memory_;
  std::int64_t initial_allocated_bytes_ = 0;

  // These belong to the worker.
  std::uint64_t built_bytes_ = 0;
  std::uint64_t allowance_bytes_ = 0;
  std::unique_ptr<RemoteReservation> copy_memory_;
  std::unique_ptr<RemoteReservation> log_space_;
};

}  // namespace keelkv::server
