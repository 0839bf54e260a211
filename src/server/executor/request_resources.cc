#include "server/executor/request_resources.h"

#include <absl/cleanup/cleanup.h>

#include <thread>

#include "base/injection.h"
#include "commands/interruption.h"
#include "server/executor/access_policy.h"
#include "server/executor/port_executor.h"
#include "server/memory/buffer_reclaim.h"
#include "store/heap.h"

namespace keelkv::server {

using shard::SpaceDecision;

namespace {

// A request that needs less than this is never refused, and reservations change in such steps.
constexpr std::uint64_t kStepBytes = 256 * kKiB;
// Freed pages stay resident for a moment, so they stay reserved. From this part of the memory limit
// on, the request returns them to the kernel instead.
constexpr std::uint64_t kPurgeDivisor = 128;
// A write's argument is copied into the request, the value and the effects.
constexpr std::uint64_t kCopiesPerArgument = 3;
// A fragment holds a whole argument, so the largest is also in the log's buffer and in the sockets.
constexpr std::uint64_t kLogCopyCount = 2;
constexpr std::uint64_t kOverheadBytesPerArgument = 48;
// A write waits this long for reads and stalled clients to release memory.
constexpr int kMaxPreemptionMilliseconds = 1000;
// A larger result takes too long to build for the port's growth allowance to cover it.
constexpr std::uint64_t kMaxAllowanceBytes = 4 * kMiB;
// The margin of a log node covers this much of every shard's group.
constexpr std::uint64_t kUnreservedLogBytes = 512 * kKiB;
// Full disks refuse every reservation, so a deletion that frees space takes this much of `reserve`.
constexpr std::uint64_t kUnreservedDeletionBytes = 2 * kMiB;

// Returns whether `byte_count` is small enough to need no reservation on other nodes.
bool is_exempt(std::uint64_t byte_count, std::uint64_t max_bytes) {
  return byte_count <= max_bytes && !reach_injection_point("reserve_every_result");
}

std::uint32_t merge_flags(const AtomicRequest& request) {
  std::uint32_t flags = request.is_block() ? 0 : request.spec->flags;
  for (const QueuedCommand& command : request.block) flags |= command.spec->flags;
  // A read with a token stores its reply.
  const bool stores_reply = request.token != nullptr && (flags & kWriteFlags) == 0;
  return stores_reply ? commands::kWrite | commands::kDenyOom : flags;
}

// A script may write anything, so it does not count as a removal.
bool is_removal(std::uint32_t flags) {
  return (flags & (kWriteFlags | commands::kDenyOom)) == commands::kWrite;
}

// The last reports of the copies' nodes can include freed pages, so reservations decide instead.
std::uint64_t get_max_result_bytes(const PortExecutor& port) {
  return port.get_available_memory_bytes() > 0 ? port.get_available_data_bytes() : 0;
}

SpaceDecision get_decision(const RemoteReservation& reservation, std::uint64_t needed_bytes,
                           SpaceDecision refusal) {
  if (reservation.is_refused()) return refusal;
  return reservation.get_granted_bytes() >= needed_bytes ? SpaceDecision::kGranted
                                                         : SpaceDecision::kPending;
}

// The log can be trimmed only after a snapshot, which holds the result a second time. Compression
// usually halves a result, so its memory is the first estimate of both. If the first fragments
// compress less, the estimate rises at once: a write that is refused later has wasted log space.
std::uint64_t estimate_disk_bytes(const shard::SpaceUsage& usage, std::uint64_t result_bytes) {
  constexpr std::uint64_t kMinSampleBytes = kUnreservedLogBytes / 2;
  if (usage.uncompressed_bytes < kMinSampleBytes) return result_bytes;
  const std::uint64_t compressed_percent = 100 * usage.logged_bytes / usage.uncompressed_bytes;
  return 2 * result_bytes * std::clamp<std::uint64_t>(compressed_percent, 50, 100) / 100;
}

}  // namespace

RequestResources::ArgumentSizes::ArgumentSizes(const AtomicRequest& request) {
  const auto add_arguments = [this](commands::Arguments arguments) {
    for (const std::string_view word : arguments) {
      total_bytes += word.size() + kOverheadBytesPerArgument;
      max_bytes = std::max(max_bytes, word.size());
    }
  };
  if (!request.is_block()) add_arguments(request.arguments);
  for (const QueuedCommand& command : request.block) add_arguments(command.arguments.get());
}

RequestResources::RequestResources(PortExecutor& port, const AtomicRequest& request)
    : port_(port),
      budget_(reach_injection_point("bug_skip_memory_reservation")
                  ? nullptr
                  : port.get_context().memory_budget),
      flags_(merge_flags(request)),
      argument_sizes_(request),
      timeout_(port.get_settings().large_command_timeout),
      last_check_time_(port.read_clock()),
      max_result_bytes_(is_removal(flags_) ? UINT64_MAX : get_max_result_bytes(port)),
      local_memory_(budget_, (flags_ & kWriteFlags) != 0 ? MemoryUse::kWrite : MemoryUse::kRead) {}

RequestResources::~RequestResources() {
  if (budget_ != nullptr &&
      local_memory_.get_size_bytes() > budget_->get_limit_bytes() / kPurgeDivisor) {
    store::release_free_pages();
    store::release_free_buffer_pages();
  }
}

void RequestResources::run_monitored(absl::FunctionRef<void()> execute,
                                     std::function<void()> check_limits) {
  check_limits_ = std::move(check_limits);
  const bool is_write = (flags_ & kWriteFlags) != 0;
  const std::uint64_t argument_bytes = argument_sizes_.total_bytes;
  // The worker has made the first copy of the arguments, and will make those of the log.
  const std::uint64_t worker_bytes =
      argument_bytes + (is_write ? kLogCopyCount * argument_sizes_.max_bytes : 0);
  initial_allocated_bytes_ =
      store::measure_thread_allocations() - static_cast<std::int64_t>(worker_bytes);
  const Scope scope(this);
  check_work(is_write ? (kCopiesPerArgument - 1) * argument_bytes : 0);
  const absl::Cleanup account_final_size = [this] {
    const std::uint64_t allocated_bytes = measure_allocations();
    shrink_reservation(allocated_bytes);
    local_memory_.resize(allocated_bytes);
  };
  if ((flags_ & commands::kDenyOom) != 0) result_bytes_ = argument_bytes;
  execute();
}

std::uint64_t RequestResources::measure_allocations() const {
  return std::max<std::int64_t>(store::measure_thread_allocations() - initial_allocated_bytes_, 0);
}

void RequestResources::record_remote_free(std::size_t byte_count) {
  initial_allocated_bytes_ += static_cast<std::int64_t>(byte_count);
}

void RequestResources::check_work(std::size_t byte_count) {
  check_limits_();
  if (is_interrupted_) throw commands::RequestInterruption();
  const std::uint64_t needed_bytes = (measure_allocations() + byte_count) / kStepBytes * kStepBytes;
  shrink_reservation(needed_bytes);
  if (budget_ == nullptr || needed_bytes == 0) return;
  const std::uint64_t size_bytes = std::max(needed_bytes, local_memory_.get_size_bytes());
  if (try_reserve(size_bytes)) return;
  reclaim_buffer_pages(*budget_);
  if (try_reserve(size_bytes) ||
      (local_memory_.get_use() == MemoryUse::kWrite && preempt_other_uses(size_bytes))) {
    return;
  }
  record_refusal(SpaceDecision::kOutOfMemory);
  throw commands::RequestInterruption();
}

void RequestResources::shrink_reservation(std::uint64_t needed_bytes) {
  if (budget_ == nullptr ||
      local_memory_.get_size_bytes() <= needed_bytes + budget_->get_limit_bytes() / kPurgeDivisor) {
    return;
  }
  store::release_thread_pages();
  local_memory_.resize(needed_bytes);
}

// Makes large reads fail and stalled clients leave, and waits for their memory. Returns false if
// that cannot help, or has not helped.
bool RequestResources::preempt_other_uses(std::uint64_t needed_bytes) {
  const auto added_bytes = static_cast<std::int64_t>(needed_bytes - local_memory_.get_size_bytes());
  if (added_bytes > budget_->get_preemptable_bytes()) return false;
  budget_->add_demand(added_bytes);
  const absl::Cleanup remove_demand = [&] { budget_->add_demand(-added_bytes); };
  for (int count = 0; count < kMaxPreemptionMilliseconds && !is_interrupted_ &&
                      added_bytes <= budget_->get_preemptable_bytes();
       ++count) {
    std::this_thread::sleep_for(1ms);
    if (try_reserve(needed_bytes)) return true;
  }
  return false;
}

// A reservation that does not grow still fails if the data has grown into it.
bool RequestResources::try_reserve(std::uint64_t needed_bytes) {
  return local_memory_.try_resize(needed_bytes) && !budget_->is_exhausted(local_memory_.get_use());
}

void RequestResources::reserve_result_memory(std::size_t byte_count) {
  result_bytes_ += byte_count;
  if (result_bytes_ > std::max(max_result_bytes_, kStepBytes) &&
      !reach_injection_point("bug_skip_memory_reservation")) {
    record_refusal(SpaceDecision::kOutOfMemory);
  }
  check_work(byte_count);
}

// A script does not announce its result, because it is not known before the script has ended.
void RequestResources::set_result_size(const store::SizeChange& change,
                                       std::uint64_t record_bytes) {
  if (std::cmp_greater(change.growth_bytes, result_bytes_.load()))
    result_bytes_ = change.growth_bytes;
  const bool is_exempt_deletion = is_removal(flags_) && record_bytes <= kUnreservedDeletionBytes &&
                                  store::frees_disk_space(change.removed_bytes, record_bytes);
  record_bytes_ = is_exempt_deletion ? 0 : record_bytes;
}

bool RequestResources::has_large_result() const {
  return !is_exempt(result_bytes_, kStepBytes) || record_bytes_ > kUnreservedLogBytes;
}

void RequestResources::record_refusal(SpaceDecision refusal) {
  SpaceDecision no_refusal = SpaceDecision::kGranted;
  if (refusal_.compare_exchange_strong(no_refusal, refusal) && budget_ != nullptr) {
    budget_->record_refusal();
  }
  interrupt_request();
}

bool RequestResources::check_timeout() {
  // A jump of the clock or a suspension of the machine counts only as this much.
  constexpr Duration kMaxCheckInterval = 1min;
  const MonotonicTime now = port_.read_clock();
  run_duration_ +=
      std::min<Duration>(now - std::exchange(last_check_time_, now), kMaxCheckInterval);
  if (run_duration_ < timeout_) return false;
  has_timed_out_ = true;
  interrupt_request();
  return true;
}

std::optional<Failure> RequestResources::find_failure() const {
  if (has_timed_out_) {
    return make_rejection(
        fmt::format("ERR the command has run for large-command-timeout, {} ms; nothing was changed",
                    timeout_ / 1ms));
  }
  if (refusal_ == SpaceDecision::kGranted) return std::nullopt;
  std::string_view cause = "the disks of the log nodes have no room for the result";
  if (refusal_ != SpaceDecision::kOutOfLogSpace) {
    cause = is_removal(flags_) ? "a removal of this size needs more memory than 'maxmemory' leaves"
                               : "the request would exceed 'maxmemory'";
  }
  return Failure{Outcome::kOutOfSpace,
                 fmt::format("OOM {}; nothing was changed{}", cause,
                             is_removal(flags_) ? ". Remove fewer elements at a time." : "")};
}

SpaceDecision RequestResources::reserve_space(const shard::SpaceUsage& usage) {
  if (refusal_ != SpaceDecision::kGranted) return refusal_;
  if (check_timeout()) return SpaceDecision::kTimedOut;
  const std::uint64_t result_bytes = std::max<std::uint64_t>(result_bytes_, usage.built_bytes);
  const SpaceDecision decision =
      std::max(reserve_copy_memory(result_bytes), reserve_log_space(usage, result_bytes));
  if (decision > SpaceDecision::kPending) {
    record_refusal(decision);
  } else if (decision == SpaceDecision::kGranted && usage.built_bytes > built_bytes_) {
    // From now on, the built values count as data.
    built_bytes_ = usage.built_bytes;
    local_memory_.release_bytes(built_bytes_);
  }
  return decision;
}

SpaceDecision RequestResources::reserve_copy_memory(std::uint64_t needed_bytes) {
  if (needed_bytes <= allowance_bytes_ || reach_injection_point("bug_skip_memory_reservation")) {
    return SpaceDecision::kGranted;
  }
  // Ordinary writes do not wait for a reservation, and can use up the memory that it was promised.
  if (needed_bytes > kStepBytes && !is_removal(flags_) &&
      (needed_bytes > max_result_bytes_ || port_.get_available_memory_bytes() == 0)) {
    return SpaceDecision::kOutOfMemory;
  }
  if (!copy_memory_ && is_exempt(needed_bytes, kMaxAllowanceBytes) &&
      port_.try_use_growth_allowance(needed_bytes - allowance_bytes_)) {
    allowance_bytes_ = needed_bytes;
    return SpaceDecision::kGranted;
  }
  if (is_exempt(needed_bytes, kStepBytes)) return SpaceDecision::kGranted;
  if (!copy_memory_) copy_memory_ = port_.open_memory_reservation(is_removal(flags_));
  if (!copy_memory_) return SpaceDecision::kGranted;
  // The surplus spares a result that outgrows its estimate a round trip for each step.
  if (needed_bytes > copy_memory_->get_requested_bytes()) {
    copy_memory_->request_bytes(
        std::max(needed_bytes, copy_memory_->get_requested_bytes() / 16 * 17));
  }
  return get_decision(*copy_memory_, needed_bytes, SpaceDecision::kOutOfMemory);
}

SpaceDecision RequestResources::reserve_log_space(const shard::SpaceUsage& usage,
                                                  std::uint64_t result_bytes) {
  std::uint64_t logged_bytes = usage.logged_bytes;
  if (record_bytes_ > kUnreservedLogBytes) logged_bytes += record_bytes_;
  const std::uint64_t estimated_bytes =
      std::max(is_removal(flags_) ? 0 : estimate_disk_bytes(usage, result_bytes), 2 * logged_bytes);
  if (logged_bytes == 0 || is_exempt(estimated_bytes, kUnreservedLogBytes) ||
      reach_injection_point("bug_skip_log_reservation")) {
    return SpaceDecision::kGranted;
  }
  const bool is_small = is_exempt(logged_bytes, kUnreservedLogBytes);
  if (!is_small &&
      port_.find_shard()->get_log_session().get_status().space_level != SpaceLevel::kAvailable) {
    return SpaceDecision::kOutOfLogSpace;
  }
  if (!log_space_) log_space_ = port_.open_log_reservation();
  if (!log_space_) return SpaceDecision::kGranted;
  log_space_->set_used_bytes(usage.logged_bytes);
  // An extension is requested early, so that it is granted before the fragments need it.
  const std::uint64_t surplus_bytes = 4 * kUnreservedLogBytes + estimated_bytes / 32;
  if (estimated_bytes + surplus_bytes > log_space_->get_requested_bytes()) {
    log_space_->request_bytes(estimated_bytes + 2 * surplus_bytes);
  }
  return is_small ? SpaceDecision::kGranted
                  : get_decision(*log_space_, 2 * logged_bytes, SpaceDecision::kOutOfLogSpace);
}

void RequestResources::mark_committed() {
  if (copy_memory_) copy_memory_->mark_committed();
  if (log_space_) log_space_->mark_committed();
}

void RequestResources::finish_request(std::size_t reply_bytes) {
  copy_memory_.reset();
  log_space_.reset();
  if (reply_bytes > 0) local_memory_.release_bytes(reply_bytes);
}

}  // namespace keelkv::server
