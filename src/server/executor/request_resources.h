// This file defines the memory and the log space of one slow request. See journal/memory-budget.md.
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
  // Precondition: run_monitored() has returned.
  std::uint64_t get_reserved_bytes() const { return local_memory_.get_size_bytes(); }
  // Gives up the remote reservations, and `reply_bytes` of memory that the client now accounts for.
  void finish_request(std::size_t reply_bytes);

  // --- On the request's thread ---

  // Runs `execute`, and lets its RequestInterruption pass. Each check of the work also calls
  // `check_limits`, which may throw one.
  void run_monitored(absl::FunctionRef<void()> execute, std::function<void()> check_limits = [] {});
  // See commands::Environment::reserve_result_memory().
  void reserve_result_memory(std::size_t byte_count);
  // A request that logs its writes as one record calls this once it has executed.
  void set_result_size(const store::SizeChange& change, std::uint64_t record_bytes);
  // Returns false if reserve_space() would grant an empty SpaceUsage in any case.
  bool has_large_result() const;

  // --- On the worker or the offload thread ---

  // Interrupts the request, and returns true, once it has run for large-command-timeout.
  bool check_timeout();

  // --- On any thread ---

  // This may block, to return freed pages to the kernel.
  ~RequestResources();
  // Makes the next check throw a RequestInterruption.
  void interrupt_request() { is_interrupted_ = true; }
  bool has_timed_out() const { return has_timed_out_; }
  // Returns nothing unless a reservation was refused or the request has timed out.
  std::optional<Failure> find_failure() const;

 private:
  struct ArgumentSizes {
    explicit ArgumentSizes(const AtomicRequest& request);

    std::uint64_t total_bytes = 0;
    std::uint64_t max_bytes = 0;
  };

  // WorkMonitor
  void check_work(std::size_t byte_count) override;
  void record_remote_free(std::size_t byte_count) override;

  std::uint64_t measure_allocations() const;
  void shrink_reservation(std::uint64_t needed_bytes);
  bool try_reserve(std::uint64_t needed_bytes);
  bool preempt_other_uses(std::uint64_t needed_bytes);
  shard::SpaceDecision reserve_copy_memory(std::uint64_t needed_bytes);
  shard::SpaceDecision reserve_log_space(const shard::SpaceUsage& usage,
                                         std::uint64_t result_bytes);
  void record_refusal(shard::SpaceDecision refusal);

  PortExecutor& port_;  // Only the worker uses the port.
  MemoryBudget* const budget_;
  const std::uint32_t flags_;  // This is the union of the commands' flags.
  const ArgumentSizes argument_sizes_;
  const Duration timeout_;
  MonotonicTime last_check_time_;
  Duration run_duration_{};
  const std::uint64_t max_result_bytes_;
  std::atomic<std::uint64_t> result_bytes_ = 0;
  std::atomic<bool> is_interrupted_ = false;
  std::atomic<bool> has_timed_out_ = false;
  std::atomic<shard::SpaceDecision> refusal_ = shard::SpaceDecision::kGranted;

  // The worker uses these only after run_monitored() has returned.
  MemoryReservation local_memory_;
  std::int64_t initial_allocated_bytes_ = 0;
  std::function<void()> check_limits_;
  std::uint64_t record_bytes_ = 0;

  // These belong to the worker.
  std::uint64_t built_bytes_ = 0;
  std::uint64_t allowance_bytes_ = 0;
  std::unique_ptr<RemoteReservation> copy_memory_;
  std::unique_ptr<RemoteReservation> log_space_;
};

}  // namespace keelkv::server
