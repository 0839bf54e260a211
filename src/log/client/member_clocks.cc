#include "log/client/member_clocks.h"

#include "base/injection.h"
#include "log/client/client_context.h"

namespace keelkv::log {
namespace {

constexpr Duration kReadingInterval = 500us;

}  // namespace

void MemberClocks::set_member(std::size_t index, ConnectionId connection, const LogStatus* status) {
  // Guests of one hypervisor have different boot IDs, and are suspended together.
  const LogClientOptions& options = context_.get_options();
  const bool is_other_machine =
      status != nullptr && status->has_explicit_machine && options.has_explicit_machine &&
      are_different_machines(status->lease.machine_id, options.machine_id);
  const bool is_in_local_site = context_.is_in_local_site(connection);
  members_[index].connection = connection;
  members_[index].may_share_local_clock = is_in_local_site && !is_other_machine;
  if (confirmer_index_ == index) confirmer_index_.reset();
  if (is_in_local_site && is_other_machine) confirmer_index_ = index;
}

// A channel reports only its next result, which may be that of an earlier round.
void MemberClocks::handle_result() {
  bool has_request = false;
  for (std::size_t index = 0; index < kMemberCount; ++index) {
    const ReadRound round = std::exchange(members_[index].requested_round, 0);
    if (round == 0) continue;
    has_request = true;
    const ConfirmationResult* const result = find_result(index);
    if (result == nullptr || result->round < round) request_reading(index, round);
  }
  if (has_request && callback_) callback_();
}

ReadRound MemberClocks::get_read_round() const { return context_.get_read_round(); }

std::uint64_t MemberClocks::generate_id() const { return context_.generate_id(); }

const ConfirmationResult* MemberClocks::find_confirmer_result() const {
  return confirmer_index_ ? find_result(*confirmer_index_) : nullptr;
}

void MemberClocks::request_confirmer_reading() {
  if (confirmer_index_) request_reading(*confirmer_index_, get_read_round());
}

void MemberClocks::request_all_readings() {
  for (std::size_t index = 0; index < kMemberCount; ++index)
    request_reading(index, get_read_round());
}

const ConfirmationResult* MemberClocks::find_result(std::size_t index) const {
  const ConnectionId connection = members_[index].connection;
  if (!context_.is_connected(connection)) return nullptr;
  const ConfirmationResult& result = context_.get_confirmation_channel(connection).get_result();
  return result.round == 0 ? nullptr : &result;
}

void MemberClocks::request_reading(std::size_t index, ReadRound round) {
  MemberClock& member = members_[index];
  if (!context_.is_connected(member.connection)) return;
  member.requested_round = round;
  context_.get_confirmation_channel(member.connection).request_round(round, shard_id_);
  context_.get_environment().request_poll();
}

std::optional<MonotonicTime> PromiseTimeout::poll(MemberClocks& clocks, MonotonicTime now) {
  bool has_ended_locally = now - start_time_ >= kReadPromiseDuration;
  if (has_ended_locally && reach_injection_point("bug_end_promise_on_one_clock"))
    return std::nullopt;
  int other_machine_count = 0;
  for (std::size_t index = 0; index < kMemberCount; ++index) {
    const ConfirmationResult* const result = clocks.find_result(index);
    if (result == nullptr || result->round < round_) continue;
    ConfirmerReading& first_reading = first_readings_[index];
    if (first_reading.id != result->reading.id) first_reading = result->reading;
    if (result->reading.time - first_reading.time < kReadPromiseDuration) continue;
    if (clocks.members_[index].may_share_local_clock) {
      has_ended_locally = true;
    } else {
      ++other_machine_count;
    }
  }
  if (other_machine_count + (has_ended_locally ? 1 : 0) >= 2) return std::nullopt;
  if (now >= next_request_time_) {
    next_request_time_ = now + kReadingInterval;
    clocks.request_all_readings();
  }
  return next_request_time_;
}

}  // namespace keelkv::log
