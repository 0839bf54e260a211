#include "migration/operations.h"

#include <algorithm>

namespace keelkv::migration {
namespace {

std::unexpected<Error> make_phase_error(Phase phase) {
  return make_error(ErrorCode::kInvalidArgument, "{}", describe_phase(phase));
}

Status check_no_cutover(client::ClusterClient& target, const Control& control) {
  KEELKV_ASSIGN_OR_RETURN(const bool is_running, is_cutover_running(target, control));
  if (!is_running) return {};
  return make_error(ErrorCode::kAlreadyExists,
                    "another cutover is running; if it was killed, wait for its timeout");
}

}  // namespace

std::string_view describe_phase(Phase phase) {
  switch (phase) {
    case Phase::kNone:
      return "no migration is in progress";
    case Phase::kStarting:
      return "the migration is starting";
    case Phase::kFollowing:
      return "the migration is in progress";
    case Phase::kSealed:
      return "a cutover is checking the copy";
    case Phase::kFinishing:
      return "the copy is final; if the cutover or detach was interrupted, run it again";
    case Phase::kAborting:
    case Phase::kCancelling:
      return "the copy is being deleted; if the abort was interrupted, run it again";
    case Phase::kRestoreLocking:
    case Phase::kRestoreLoading:
    case Phase::kRestoreUnlocking:
      return "a restore is in progress; if it was interrupted, repeat it or run `keelkv restore "
             "--abort`";
  }
  return "the migration was started by a later release";
}

Status abort_migration(client::ClusterClient& target, std::optional<std::uint64_t> owner_id) {
  const auto begin_abort = [&](Control& control) -> Status {
    if (control.phase == Phase::kNone || control.phase == Phase::kFinishing ||
        is_restore(control.phase) || control.owner_id != owner_id.value_or(control.owner_id)) {
      return make_phase_error(control.phase);
    }
    KEELKV_RETURN_IF_ERROR(check_no_cutover(target, control));
    // Until all slots have begun, whatever the cluster holds was written by its clients.
    if (!is_aborted(control.phase)) {
      control.phase = control.phase == Phase::kStarting ? Phase::kCancelling : Phase::kAborting;
    }
    control.cutover_id = 0;
    ++control.epoch;
    return {};
  };
  KEELKV_ASSIGN_OR_RETURN(const Control control, update_control(target, begin_abort));
  if (control.phase == Phase::kAborting) {
    // A slot is fenced only if an earlier abort has come further.
    const auto slots = acquire_slots(target, control, list_all_slots());
    const Status status =
        slots ? replace_libraries(target, control, {}) : std::unexpected(slots.error());
    if (!status && !is_fenced(status.error())) return status;
  }
  return end_migration(target, control);
}

Result<std::size_t> detach_copy(client::ClusterClient& target, bool allows_incomplete_copy) {
  KEELKV_ASSIGN_OR_RETURN(const Control control, read_control(target));
  if (control.phase == Phase::kFinishing) {
    KEELKV_RETURN_IF_ERROR(allow_reads(target, control));
    KEELKV_RETURN_IF_ERROR(end_migration(target, control));
    return 0;
  }
  std::size_t incomplete_count = 0;
  const auto check_slots = [&](const Result<std::vector<SlotProgress>>& slots) -> Status {
    if (!slots) return std::unexpected(slots.error());
    incomplete_count = slots->size() - std::ranges::count_if(*slots, &SlotProgress::is_complete);
    if (incomplete_count == 0 || allows_incomplete_copy) return {};
    return make_error(ErrorCode::kInvalidArgument,
                      "{} of {} slots have not been loaded completely; wait for the import, or "
                      "accept that with --allow-incomplete",
                      incomplete_count, slots->size());
  };
  constexpr Duration kLockDuration = 10s;
  CutoverLock lock(target, kLockDuration);
  KEELKV_RETURN_IF_ERROR(lock.acquire());
  // The first check avoids fencing a load, whose snapshot may be the last copy of the source.
  Status status = check_slots(read_slots(target, list_all_slots()));
  if (status) status = check_slots(lock.seal_slots());
  if (!status) {
    KEELKV_RETURN_IF_ERROR(lock.release());
    return std::unexpected(status.error());
  }
  KEELKV_RETURN_IF_ERROR(lock.commit());
  if (incomplete_count > 0) KEELKV_RETURN_IF_ERROR(allow_reads(target, lock.get_control()));
  KEELKV_RETURN_IF_ERROR(end_migration(target, lock.get_control()));
  return incomplete_count;
}

Status CutoverLock::update(const std::function<Status(Control&)>& change) {
  KEELKV_ASSIGN_OR_RETURN(control_, update_control(target_, change));
  return {};
}

Status CutoverLock::check_holder(const Control& control) const {
  if (control.cutover_id == id_) return {};
  return make_error(ErrorCode::kCancelled,
                    "another process has taken over after this one's timeout");
}

Status CutoverLock::acquire() {
  return update([&](Control& control) -> Status {
    if (control.phase != Phase::kFollowing && control.phase != Phase::kSealed) {
      return make_phase_error(control.phase);
    }
    if (control.cutover_id != id_) KEELKV_RETURN_IF_ERROR(check_no_cutover(target_, control));
    KEELKV_ASSIGN_OR_RETURN(const UnixMilliseconds now, read_target_time(target_));
    control.cutover_id = id_;
    control.cutover_deadline = now + duration_ / 1ms;
    return {};
  });
}

Result<std::vector<SlotProgress>> CutoverLock::seal_slots() {
  KEELKV_RETURN_IF_ERROR(update([&](Control& control) {
    control.phase = Phase::kSealed;
    ++control.epoch;
    return check_holder(control);
  }));
  return acquire_slots(target_, control_, list_all_slots());
}

Status CutoverLock::commit() {
  return update([&](Control& control) {
    control.phase = Phase::kFinishing;
    return check_holder(control);
  });
}

Status CutoverLock::release() {
  return update([&](Control& control) {
    if (control.cutover_id == id_ && control.phase != Phase::kFinishing) {
      control.phase = Phase::kFollowing;
      control.cutover_id = 0;
    }
    return Status();
  });
}

}  // namespace keelkv::migration
