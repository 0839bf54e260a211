#include "shard/shard_context.h"

#include "base/codec.h"
#include "base/injection.h"
#include "shard/outcome_keeper.h"
#include "shard/time_wait.h"

namespace keelkv::shard {

ShardContext::ShardContext(ShardOptions shard_options, ShardHost& shard_host)
    : options(std::move(shard_options)),
      host(shard_host),
      tracker(std::make_shared<CommitTracker>(
          options.reply_timeout,
          CommitTracker::Callbacks{
              .make_stamp =
                  [this] {
                    return ExecutionStamp{host.read_monotonic_clock(), session->get_read_round()};
                  },
              .get_confirmed_round =
                  [this](MonotonicTime read_time) {
                    return session->get_confirmed_round(read_time);
                  },
              .request_confirmation =
                  [this](ReadRound round) { session->request_confirmation(round); }})),
      gated_actions(*tracker, [this] { host.schedule_background_work(); }),
      slots(options.initial_slots),
      outcomes(std::make_unique<OutcomeKeeper>(*this)) {
  database->set_served_slots(slots.get_served_slots());
  database->set_task_runner(make_task_runner(TaskLength::kLong));
}

ShardContext::~ShardContext() = default;

void ShardContext::defer_event(std::move_only_function<void()> event) const {
  offload->deferred_events.push_back(std::move(event));
}

void ShardContext::reclaim_database() {
  database = std::move(offload->database);
  database->set_observer(key_observer);
  refresh_time();
}

void ShardContext::refresh_time() {
  now = host.read_monotonic_clock();
  wall_time = host.read_wall_clock();
  time = session->get_clock().compute_time(now, wall_time);
  time_bounds = compute_time_bounds(time, role == Role::kPrimary);
  time_bounds.clock_offset_ms = compute_clock_offset(time.now_ms, now);
  // The target of a move may own the frozen slots already, and may have extended their deadlines.
  time_bounds.trusts_watermark = !slots.get_state().frozen;
}

UnixMilliseconds ShardContext::read_unix_time() const {
  const MonotonicTime now = host.read_monotonic_clock();
  return session->get_clock().compute_time(now, host.read_wall_clock()).now_ms;
}

store::Transaction& ShardContext::begin_internal_transaction() {
  refresh_time();
  const store::TimeBounds bounds{.passed_before_ms = time.confirmed_ms,
                                 .future_from_ms = time.confirmed_ms,
                                 .clock_offset_ms = time_bounds.clock_offset_ms};
  return database->begin(
      {.now_ms = time.now_ms, .lsn = session->get_last_lsn() + 1, .time_bounds = &bounds});
}

Dependency ShardContext::execute_internal(absl::FunctionRef<void(store::Transaction&)> write,
                                          const SlotState* slot_state) {
  store::Transaction& transaction = begin_internal_transaction();
  write(transaction);
  if (slot_state != nullptr) slots.write(transaction, *slot_state, session->get_last_lsn() + 1);
  Dependency dependency;
  log_transaction(transaction.finish(), dependency);
  if (slot_state != nullptr) database->set_served_slots(slots.get_served_slots());
  return dependency;
}

Lsn ShardContext::append_change(std::string_view record) const {
  if (reach_injection_point("bug_omit_digest")) return session->append(record);
  return append_observed_record(record, encode_digest_prefix(*database));
}

SpaceLevel ShardContext::get_log_space_level() const {
  const log::SessionStatus& status = session->get_status();
  if (status.space_level != SpaceLevel::kCritical) [[likely]] {
    return status.space_level;
  }
  const bool is_used_up = log_allowance && log_allowance->snapshot_lsn == status.snapshot.lsn &&
                          log_allowance->remaining_bytes == 0;
  return is_used_up ? SpaceLevel::kCritical : SpaceLevel::kLow;
}

// These records take the space of the next snapshot, so they must stay a small part of it.
void ShardContext::count_logged_bytes(std::size_t byte_count) {
  constexpr std::uint64_t kMinAllowanceBytes = 128 * kKiB;
  constexpr std::uint64_t kDataBytesPerAllowedByte = 64;
  constexpr std::uint64_t kEntryHeaderBytes = 32;
  const log::SessionStatus& status = session->get_status();
  if (status.space_level != SpaceLevel::kCritical) [[likely]] {
    return;
  }
  if (!log_allowance || log_allowance->snapshot_lsn != status.snapshot.lsn) {
    const std::uint64_t data_bytes = is_offloaded() ? 0 : database->get_memory_bytes();
    log_allowance = {status.snapshot.lsn,
                     std::max(kMinAllowanceBytes, data_bytes / kDataBytesPerAllowedByte)};
  }
  std::uint64_t& remaining_bytes = log_allowance->remaining_bytes;
  remaining_bytes -= std::min(remaining_bytes, kEntryHeaderBytes + kDigestPrefixBytes + byte_count);
}

void ShardContext::hand_over(std::string successor_node) {
  if (std::exchange(is_accepting_commands, false)) {
    session->release_leadership(std::move(successor_node));
    if (is_offloaded()) host.handle_state_change();
  }
}

// A replica still answers for a frozen slot, because its reads may be stale anyway. It must then
// count and scan the slot's keys too.
void ShardContext::update_served_slots() const {
  const bool hides_frozen_slots =
      role == Role::kPrimary || reach_injection_point("bug_hide_frozen_slots_on_replica");
  database->set_served_slots(hides_frozen_slots ? slots.get_served_slots()
                                                : slots.get_owned_slots());
}

void ShardContext::schedule_database_work() const {
  if (database->has_background_work()) host.schedule_background_work();
}

store::TaskRunner ShardContext::make_task_runner(TaskLength length) {
  return [this, length](store::BackgroundTask task) {
    host.run_task(length, [task = std::move(task), has_ended = has_task_ended]() mutable {
      std::exchange(task, nullptr)();
      *has_ended = true;
    });
  };
}

void ShardContext::send_message(ShardId destination, const SlotMoveMessage& message) const {
  host.send_to_shard(destination, encode(message));
}

}  // namespace keelkv::shard
