#include "server/executor/blocked_command.h"

#include "server/session.h"

namespace keelkv::server {
namespace {

// A longer timeout would overflow the clock, and counts as none.
constexpr std::int64_t kMaxTimeoutMilliseconds = std::chrono::years(100) / 1ms;

BlockingRegistry::Kind get_blocking_kind(const commands::CommandSpec& spec) {
  using enum BlockingRegistry::Kind;
  if ((spec.categories & commands::kListCategory) != 0) return kList;
  if ((spec.categories & commands::kSortedSetCategory) != 0) return kSortedSet;
  return spec.has_flag(commands::kWrite) ? kStreamGroup : kStream;
}

}  // namespace

BlockedCommand::BlockedCommand(Session& session, const commands::CommandSpec& spec,
                               commands::Arguments arguments, std::optional<Slot> slot,
                               const commands::BlockingRequest& request)
    : session_(session),
      spec_(spec),
      arguments_(request.replacement_arguments.empty()
                     ? OwnedArguments(arguments)
                     : OwnedArguments(request.replacement_arguments)),
      keys_(request.keys),
      slot_(slot),
      has_replaced_arguments_(!request.replacement_arguments.empty()),
      is_secondary_(request.is_secondary) {
  PortExecutor& port = session.get_port_executor();
  const bool has_timeout = request.timeout_ms > 0 && request.timeout_ms < kMaxTimeoutMilliseconds;
  position_ = port.get_blocked_commands().add_command(
      *this, get_blocking_kind(request.awaiting_command ? *request.awaiting_command : spec),
      keys_.get(),
      has_timeout ? port.read_clock() + request.timeout_ms * 1ms : MonotonicTime::max());
  if (is_secondary_) port.get_blocked_commands().add_secondary_count(1);
  port.schedule_next_timeout();
  port.update_key_observer();
}

BlockedCommand::~BlockedCommand() {
  BlockingRegistry& registry = session_.get_port_executor().get_blocked_commands();
  registry.remove_command(position_, keys_.get());
  if (is_secondary_) registry.add_secondary_count(-1);
}

// The null reply states that the keys are empty, so it has to pass the gate like any read.
void BlockedCommand::time_out() {
  has_timed_out_ = true;
  schedule_retry();
}

void BlockedCommand::schedule_retry() {
  needs_retry_ = true;
  session_.wake();
}

BlockedCommand::RetryResult BlockedCommand::retry(std::optional<MonotonicTime> arrival_time) {
  if (session_.is_closing()) return RetryResult::kNotAttempted;
  if (session_.is_blocked()) return session_.get_executor().retry_blocked_command(arrival_time);
  needs_retry_ = true;
  return RetryResult::kNotAttempted;
}

void BlockedCommand::record_retry(bool is_complete) {
  is_deferred_ = !is_complete;
  needs_retry_ = is_deferred_ || has_timed_out_;
}

}  // namespace keelkv::server
