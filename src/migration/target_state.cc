#include "migration/target_state.h"

#include <algorithm>
#include <numeric>

#include "base/checksum.h"
#include "base/codec.h"
#include "base/injection.h"
#include "base/random.h"
#include "base/slot_tags.h"
#include "rdb/dump_payload.h"
#include "resp/numbers.h"

namespace keelkv::migration {
namespace {

constexpr Slot kControlSlot = 0;
// The control entry of this slot holds the ID of the last migration that was aborted.
constexpr Slot kAbortedIdSlot = 1;
constexpr Slot kRestoreOrderSlot = 2;
constexpr Duration kFirstWaitReportDelay = 1s;
constexpr Duration kWaitReportInterval = 10s;

// Returns the stored value after the request.
Result<std::string> swap_control(client::ClusterClient& target, std::string expected,
                                 std::string next, Slot slot = kControlSlot) {
  client::Request request = make_slot_request("SWAP", slot);
  request.command.insert(request.command.end(), {std::move(expected), std::move(next)});
  KEELKV_ASSIGN_OR_RETURN(auto replies, target.execute_idempotent({std::move(request)}));
  return std::move(replies.front().text);
}

template <typename State>
Result<State> decode_state(std::string_view bytes) {
  return bytes.empty() ? State() : decode<State>(bytes);
}

std::string encode_state(const Control& control) {
  return control.phase == Phase::kNone ? "" : encode(control);
}

std::string encode_state(const RestoreOrder& order) { return encode(order); }

template <typename State>
Result<State> update_state(client::ClusterClient& target, Slot slot,
                           const std::function<Status(State&)>& change) {
  KEELKV_ASSIGN_OR_RETURN(std::string stored, swap_control(target, "", "", slot));
  while (true) {
    KEELKV_ASSIGN_OR_RETURN(State state, decode_state<State>(stored));
    KEELKV_RETURN_IF_ERROR(change(state));
    const std::string next = encode_state(state);
    KEELKV_ASSIGN_OR_RETURN(stored, swap_control(target, stored, next, slot));
    if (stored == next) return state;
  }
}

std::vector<client::Request> make_slot_requests(std::string_view subcommand,
                                                std::span<const Slot> slots,
                                                std::initializer_list<std::uint64_t> numbers) {
  std::vector<client::Request> requests;
  for (const Slot slot : slots) requests.push_back(make_slot_request(subcommand, slot, numbers));
  return requests;
}

Result<std::vector<SlotProgress>> read_progress(client::ClusterClient& target,
                                                std::vector<client::Request> requests) {
  KEELKV_ASSIGN_OR_RETURN(const auto replies, target.execute_idempotent(std::move(requests)));
  std::vector<SlotProgress> slots;
  for (const resp::Reply& reply : replies) {
    SlotProgress& progress = slots.emplace_back();
    if (reply.elements.size() != 2 || reply.elements[1].text.empty()) continue;
    progress.offset = reply.elements[0].integer;
    KEELKV_ASSIGN_OR_RETURN(progress.origin, decode<Origin>(reply.elements[1].text));
    if (progress.origin->generation == 0) progress.origin.reset();
  }
  return slots;
}

}  // namespace

std::uint64_t generate_id() { return generate_random_integer() >> 1 | 1; }

std::span<const Slot> list_all_slots() {
  static const std::vector<Slot> all_slots = [] {
    std::vector<Slot> slots(kSlotCount);
    std::iota(slots.begin(), slots.end(), 0);
    return slots;
  }();
  return all_slots;
}

std::uint64_t compute_scope(std::span<const Slot> slots, std::uint64_t database) {
  return compute_checksum({reinterpret_cast<const char*>(slots.data()), slots.size_bytes()},
                          database);
}

client::Request make_slot_request(std::string_view subcommand, Slot slot,
                                  std::initializer_list<std::uint64_t> numbers) {
  client::Command command{"MIGRATION", std::string(subcommand), get_slot_tag(slot)};
  for (const std::uint64_t number : numbers) command.push_back(std::to_string(number));
  return {slot, std::move(command)};
}

Result<Control> read_control(client::ClusterClient& target) {
  KEELKV_ASSIGN_OR_RETURN(const std::string stored, swap_control(target, "", ""));
  return decode_state<Control>(stored);
}

Result<Control> update_control(client::ClusterClient& target,
                               const std::function<Status(Control&)>& change) {
  return update_state(target, kControlSlot, change);
}

Result<RestoreOrder> update_restore_order(client::ClusterClient& target,
                                          const std::function<Status(RestoreOrder&)>& change) {
  return update_state(target, kRestoreOrderSlot, change);
}

Result<bool> is_cutover_running(client::ClusterClient& target, const Control& control) {
  if (control.cutover_id == 0) return false;
  KEELKV_ASSIGN_OR_RETURN(const UnixMilliseconds now, read_target_time(target));
  return now <= control.cutover_deadline;
}

Result<UnixMilliseconds> read_target_time(client::ClusterClient& target) {
  KEELKV_ASSIGN_OR_RETURN(const auto replies,
                          target.execute_idempotent({{kControlSlot, {"TIME"}}}));
  const std::vector<resp::Reply>& parts = replies.front().elements;
  if (parts.size() != 2) {
    return make_error(ErrorCode::kCorruption, "TIME returned {}", format_reply(replies.front()));
  }
  return (resp::parse_int64(parts[0].text).value_or(0) * 1000) +
         (resp::parse_int64(parts[1].text).value_or(0) / 1000);
}

Status begin_slots(client::ClusterClient& target, const Control& control) {
  KEELKV_RETURN_IF_ERROR(target.execute_idempotent(
      make_slot_requests("BEGIN", list_all_slots(), {control.migration_id})));
  return {};
}

Result<std::vector<SlotProgress>> read_slots(client::ClusterClient& target,
                                             std::span<const Slot> slots) {
  return read_progress(target, make_slot_requests("READ", slots, {}));
}

Result<std::vector<SlotProgress>> acquire_slots(client::ClusterClient& target,
                                                const Control& control,
                                                std::span<const Slot> slots) {
  return read_progress(target,
                       make_slot_requests("ACQUIRE", slots, {control.migration_id, control.epoch}));
}

Status execute_on_each_shard(
    client::ClusterClient& target,
    const std::function<std::vector<client::Request>(Slot)>& make_requests) {
  KEELKV_RETURN_IF_ERROR(target.retry_while_unavailable([&] { return target.refresh_topology(); }));
  return target.retry_while_unavailable([&]() -> Status {
    std::vector<client::Request> requests;
    for (const Slot slot : target.list_first_slots())
      std::ranges::move(make_requests(slot), std::back_inserter(requests));
    KEELKV_RETURN_IF_ERROR(target.execute_all(requests));
    // An old topology may lack a shard. The reads of confirm_primaries() could get LOADING.
    KEELKV_RETURN_IF_ERROR(target.execute_all(make_slot_requests("READ", list_all_slots(), {})));
    return {};
  });
}

Status replace_libraries(client::ClusterClient& target, const Control& control,
                         std::span<const std::string> libraries) {
  const std::string payload =
      rdb::dump_libraries(std::vector<std::string_view>(libraries.begin(), libraries.end()));
  return execute_on_each_shard(target, [&](Slot slot) {
    client::Request request =
        make_slot_request("LIBRARIES", slot, {control.migration_id, control.epoch});
    request.command.push_back(payload);
    return std::vector{std::move(request)};
  });
}

Result<bool> was_aborted(client::ClusterClient& target, std::uint64_t migration_id) {
  KEELKV_ASSIGN_OR_RETURN(const std::string stored, swap_control(target, "", "", kAbortedIdSlot));
  return stored == std::to_string(migration_id);
}

Status allow_reads(client::ClusterClient& target, const Control& control) {
  std::vector<client::Request> requests =
      make_slot_requests("END", list_all_slots(), {control.migration_id});
  for (client::Request& request : requests) request.command.emplace_back("PREPARE");
  const auto replies = target.execute_idempotent(std::move(requests));
  // Release 0.4 lacks PREPARE.
  if (replies || replies.error().message.contains("ERR syntax error")) return {};
  return std::unexpected(replies.error());
}

Status end_migration(client::ClusterClient& target, const Control& control,
                     std::span<const Slot> last_slots) {
  const std::string id = std::to_string(control.migration_id);
  for (std::string stored; is_aborted(control.phase) && stored != id;) {
    KEELKV_ASSIGN_OR_RETURN(stored, swap_control(target, stored, id, kAbortedIdSlot));
  }
  if (control.phase == Phase::kRestoreUnlocking || is_aborted(control.phase))
    KEELKV_RETURN_IF_ERROR(allow_reads(target, control));
  std::vector<Slot> first_slots;
  std::ranges::set_difference(list_all_slots(), last_slots, std::back_inserter(first_slots));
  for (const std::span<const Slot> slots : {std::span<const Slot>(first_slots), last_slots}) {
    std::vector<client::Request> requests =
        make_slot_requests("END", slots, {control.migration_id});
    for (client::Request& request : requests) {
      request.command.emplace_back(control.phase == Phase::kAborting ? "DISCARD" : "KEEP");
    }
    KEELKV_RETURN_IF_ERROR(target.execute_idempotent(std::move(requests)));
    reach_injection_point("migration_slots_ended");
  }
  KEELKV_RETURN_IF_ERROR(update_control(target, [&](Control& current) {
    if (current.migration_id == control.migration_id) current = {};
    return Status();
  }));
  return {};
}

std::optional<Origin> find_checkpoint(std::span<const SlotProgress> slots, std::uint64_t scope) {
  const std::optional<Origin>& checkpoint = slots.front().origin;
  if (!checkpoint || checkpoint->scope != scope ||
      checkpoint->resumption == Resumption::kNeedsReload)
    return std::nullopt;
  const bool is_shared = std::ranges::all_of(slots, [&](const SlotProgress& slot) {
    return slot.is_complete() && slot.origin->generation == checkpoint->generation;
  });
  return is_shared ? checkpoint : std::nullopt;
}

bool is_fenced(const Error& error) { return error.message.contains(": FENCED "); }

void mark_space_error_as_transient(Error& error) {
  if (error.message.contains(": OOM ")) error.code = ErrorCode::kUnavailable;
}

Status retry_until_stopped(client::ClusterClient& target, const std::stop_token& stop_token,
                           const std::function<Status()>& attempt) {
  MonotonicTime report_time = MonotonicClock::now() + kFirstWaitReportDelay;
  const auto is_waiting = [&](const Status& status) {
    if (status || status.error().code != ErrorCode::kUnavailable) return false;
    if (MonotonicClock::now() >= report_time) {
      fmt::print(stderr, "Waiting for KeelKV: {}\n", status.error().message);
      report_time = MonotonicClock::now() + kWaitReportInterval;
    }
    return true;
  };
  const Status cancellation = make_error(ErrorCode::kCancelled, "the import was stopped");
  while (!stop_token.stop_requested()) {
    Status status = target.retry_while_unavailable([&] {
      Status result = attempt();
      return is_waiting(result) && stop_token.stop_requested() ? cancellation : result;
    });
    if (!is_waiting(status)) return status;
  }
  return cancellation;
}

Status execute_until_stopped(client::ClusterClient& target, const std::stop_token& stop_token,
                             std::vector<client::Request> requests) {
  return retry_until_stopped(target, stop_token, [&]() -> Status {
    std::vector<client::Request> sent = std::exchange(requests, {});
    std::vector<Result<resp::Reply>> replies = target.execute_once(sent);
    Status status;
    for (std::size_t index = 0; index < sent.size(); ++index) {
      if (replies[index]) continue;
      Error& error = replies[index].error();
      mark_space_error_as_transient(error);
      if (error.code != ErrorCode::kUnavailable) return std::unexpected(error);
      if (status) status = std::unexpected(error);
      requests.push_back(std::move(sent[index]));
    }
    return status;
  });
}

}  // namespace keelkv::migration
