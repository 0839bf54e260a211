#include "shard/outcome_recorder.h"

#include <absl/container/flat_hash_map.h>

#include "base/check.h"
#include "base/injection.h"
#include "base/threshold.h"
#include "shard/kept_replies.h"
#include "shard/outcome_keeper.h"
#include "shard/shard.h"

namespace keelkv::shard {
namespace {

// A fence covers the stamps up to this far after that of its request, so that the resends of a
// stream rarely need a second one.
constexpr Threshold kFenceMarginMicroseconds{"fence_margin_microseconds", 1'000'000, 1, 100'000};
constexpr Threshold kMaxCarriedBytes{"carried_reply_bytes", KeptReplies::kMaxCarriedBytes, 1, 512};
static_assert(KeptReplies::kMaxCarriedBytes + kMaxOrdinaryReplyBytes + kKiB <= kMaxReceiptBytes);

// Returns the stamp below which `acknowledgement` covers every request.
Stamp get_contiguous_end(const Acknowledgement& acknowledgement) {
  Stamp end_stamp = acknowledgement.end_stamp;
  if (!acknowledgement.pending_stamps.empty())
    end_stamp = std::min(end_stamp, acknowledgement.pending_stamps.front());
  if (!acknowledgement.pending_ranges.empty())
    end_stamp = std::min(end_stamp, acknowledgement.pending_ranges.front().first);
  return end_stamp;
}

}  // namespace

struct OutcomeRecorder::State {
  bool has_fence() const { return origin->fence == path; }
  // The origin has it once the path has logged its fence.
  Acknowledgement& get_acknowledgement() {
    return is_fenced_in ? origin->acknowledgement : early_acknowledgement;
  }
  bool follows_excess_reply(const RequestIdentity& request) const {
    const auto excess = excess_reply_stamps.find(request.client_id);
    return excess != excess_reply_stamps.end() && excess->second >= request.client_end_stamp;
  }

  // These three are used only while the status is kExecute.
  Shard& shard;
  OutcomeKeeper& keeper;
  OutcomeKeeper::Origin* origin = nullptr;

  const Path path;
  Owner& owner;
  bool is_fenced_in = false;
  Stamp max_stamp = 0;  // It is 0 until the fence has committed.
  Acknowledgement early_acknowledgement;
  KeptReplies kept_replies;
  // This has the stamp of each client's unacknowledged reply above the table's soft limit.
  absl::flat_hash_map<ClientId, Stamp> excess_reply_stamps;
  std::shared_ptr<const void> write_permit = std::make_shared<char>();
};

OutcomeRecorder::OutcomeRecorder(Shard& shard, OriginId origin_id, Path path, Owner& owner)
    : state_(
          new State{.shard = shard, .keeper = shard.get_outcomes(), .path = path, .owner = owner}) {
  OutcomeKeeper& keeper = state_->keeper;
  if (!keeper.is_primary()) {
    set_final_status(std::nullopt);
    return;
  }
  state_->origin = &keeper.add_recorder(origin_id, *this);
  const Path highest_path = keeper.get_highest_path(*state_->origin);
  if (path >= highest_path || reach_injection_point("bug_accept_older_path")) return;
  keeper.remove_recorder(*state_->origin, *this);
  set_final_status(highest_path);
}

OutcomeRecorder::~OutcomeRecorder() {
  if (status_ == Verdict::kExecute) state_->keeper.remove_recorder(*state_->origin, *this);
}

Path OutcomeRecorder::get_path() const { return state_->path; }

std::shared_ptr<const void> OutcomeRecorder::get_write_permit() const {
  return state_->write_permit;
}

std::size_t OutcomeRecorder::get_memory_bytes() const {
  return state_->kept_replies.get_memory_bytes();
}

void OutcomeRecorder::set_final_status(std::optional<Path> higher_path) {
  status_ = higher_path && higher_path->generation > state_->path.generation ? Verdict::kSuperseded
                                                                             : Verdict::kEndStream;
  state_->origin = nullptr;
  state_->write_permit.reset();
  state_->kept_replies = {};
}

void OutcomeRecorder::end_path(std::optional<Path> higher_path) {
  set_final_status(higher_path);
  state_->owner.handle_path_end(*this);
}

Decision OutcomeRecorder::end_stream(Admission admission) {
  state_->keeper.remove_recorder(*state_->origin, *this);
  end_path(std::nullopt);
  return {status_, admission};
}

Decision OutcomeRecorder::check_request(const RequestIdentity& request, bool may_write,
                                        ReplyGate& gate) {
  if (status_ != Verdict::kExecute) [[unlikely]] {
    return {status_};
  }
  State& state = *state_;
  if (request.is_resend || request.stamp > state.max_stamp ||
      request.stamp <= state.origin->max_floor || state.origin->entry == nullptr) [[unlikely]] {
    if (Decision decision = check_with_table(request, gate); decision.verdict != Verdict::kExecute)
      return decision;
  }
  if (!may_write) return {};
  if (state.keeper.is_origin_at_limit(*state.origin)) [[unlikely]] {
    reach_injection_point("shard_outcome_table_full");
    state.keeper.request_deletions();
    return {Verdict::kTableFull};
  }
  if (request.client_end_stamp >= request.stamp) return {};
  const std::size_t max_bytes = state.keeper.is_space_short(*state.origin)
                                    ? kMaxAlwaysStoredReplyBytes
                                    : kMaxCarriedBytes.get();
  if (state.kept_replies.can_carry(request, state.get_acknowledgement(), max_bytes,
                                   state.shard.get_slot_ownership().get_served_slots())) {
    return {};
  }
  reach_injection_point("shard_acknowledgement_awaited");
  return {Verdict::kAwaitAcknowledgement};
}

// Once the fence has committed, the table has every record of the earlier paths. It describes a
// slot only while the shard serves that slot.
Decision OutcomeRecorder::check_with_table(const RequestIdentity& request, ReplyGate& gate) {
  State& state = *state_;
  OutcomeKeeper::Origin& origin = *state.origin;
  const Admission admission =
      state.shard.admit(gate, {.access = Access::kRead, .slot = request.slot});
  if (admission == Admission::kWait) return {Verdict::kWait};
  if (admission != Admission::kExecute) return end_stream(admission);

  const Stamp max_stamp = state.keeper.get_max_stamp(origin);
  const bool is_stamp_valid = request.stamp <= max_stamp;
  // An expiry must raise the horizon above a resend, or an earlier send could execute afterwards.
  const bool needs_higher_stamp =
      request.is_resend && is_stamp_valid && request.stamp > origin.fence_stamp;
  if (!state.has_fence() || needs_higher_stamp) {
    state.keeper.log_fence(origin, state.path,
                           (is_stamp_valid ? request.stamp : 0) + kFenceMarginMicroseconds.get());
  }
  if (!std::exchange(state.is_fenced_in, true) && state.early_acknowledgement.end_stamp != 0)
    acknowledge(std::exchange(state.early_acknowledgement, {}));
  if (origin.entry == nullptr || (request.is_resend && origin.fence_lsn != 0)) {
    state.shard.wait_for_commit(gate, origin.fence_lsn);
    return {Verdict::kWait};
  }
  state.max_stamp = max_stamp;

  const OriginEntry& entry = *origin.entry;
  StoredReplies::Match match;
  if (request.is_resend && !reach_injection_point("bug_ignore_stored_replies")) {
    if (state.path <= entry.abandoned_path) return end_stream(Admission::kExecute);
    match = entry.stored_replies.find_request(request);
  }
  if (match.header) {
    reach_injection_point(match.header->is_carried ? "shard_carried_reply_found"
                                                   : "shard_receipt_found");
    if (const auto omitted = origin.omitted_replies.find({request.stamp, request.slot});
        omitted != origin.omitted_replies.end()) {
      match.reply = omitted->second;
    }
    if (match.reply.empty()) return {Verdict::kUncertain};
    return {
        .verdict = Verdict::kStoredReply, .outcome = match.header->outcome, .reply = match.reply};
  }
  if (request.stamp <= entry.get_floor(request.slot) || !is_stamp_valid) {
    reach_injection_point("shard_stamp_refused");
    return {.verdict = request.is_resend ? Verdict::kUncertain : Verdict::kStaleStamp,
            .floor = origin.max_floor};
  }
  return {match.precedes_write ? Verdict::kOutOfOrder : Verdict::kExecute};
}

bool OutcomeRecorder::is_reply_within_soft_limits(std::size_t reply_bytes) const {
  if (reply_bytes <= kMaxAlwaysStoredReplyBytes) return true;
  const OutcomeKeeper& keeper = state_->keeper;
  return status_ == Verdict::kExecute && !keeper.is_space_short(*state_->origin) &&
         (reply_bytes <= kMaxOrdinaryReplyBytes || keeper.can_store_large_reply(reply_bytes));
}

// Above the soft limit a client gets one reply at a time, so that one which does not read its
// pipeline's replies leaves space for the others.
bool OutcomeRecorder::has_reply_space(const RequestIdentity& request, std::size_t reply_bytes) {
  if (status_ != Verdict::kExecute) return false;
  State& state = *state_;
  const bool has_had_turn = state.follows_excess_reply(request) &&
                            state.keeper.is_above_soft_limit(*state.origin, reply_bytes);
  if (!has_had_turn && state.keeper.is_within_hard_limits(reply_bytes)) return true;
  state.keeper.request_deletions();
  return false;
}

bool OutcomeRecorder::has_reply_memory(const RequestIdentity& request, std::size_t reply_bytes) {
  if (status_ != Verdict::kExecute) return false;
  State& state = *state_;
  if (!state.keeper.is_reply_memory_short(*state.origin, reply_bytes)) return true;
  state.keeper.request_deletions();
  return !state.follows_excess_reply(request) &&
         state.keeper.has_reply_memory(*state.origin, reply_bytes);
}

void OutcomeRecorder::write_receipt(const RequestIdentity& request, std::string_view reply,
                                    std::string& output, ReplyStorage storage) {
  State& state = *state_;
  KEELKV_CHECK(status_ == Verdict::kExecute && state.origin->entry != nullptr,
               "request {} writes on a path that is not open", request.stamp);
  OutcomeKeeper::Origin& origin = *state.origin;
  if (reply.size() > kMaxAlwaysStoredReplyBytes &&
      state.keeper.is_reply_memory_short(origin, reply.size())) [[unlikely]] {
    state.excess_reply_stamps[request.client_id] = request.stamp;
  }
  if (storage == ReplyStorage::kNever || !is_reply_within_soft_limits(reply.size())) [[unlikely]] {
    if (storage != ReplyStorage::kAlways) {
      state.keeper.keep_omitted_reply(origin, request, std::exchange(reply, {}));
    } else if (state.keeper.is_above_soft_limit(origin, reply.size())) {
      state.excess_reply_stamps[request.client_id] = request.stamp;
    }
  }
  // A reply may be deleted only once the log has the paths on which its request was abandoned.
  Stamp end_stamp = get_contiguous_end(origin.acknowledgement);
  if (end_stamp <= origin.logged_end_stamp || origin.has_unlogged_abandonment()) {
    end_stamp = 0;
  } else {
    origin.logged_end_stamp = end_stamp;
  }
  origin.has_new_receipt = true;

  thread_local std::string body;
  char buffer[kMaxReceiptPrefixBytes + kMaxEncodedReplyHeaderBytes];
  char* end = store_receipt_prefix(buffer, origin.entry->index, end_stamp, origin.last_stamp);
  body.clear();
  if (request.client_end_stamp < request.stamp && !reach_injection_point("bug_carry_no_reply")) {
    body.append(buffer, std::exchange(end, buffer) - buffer);
    state.kept_replies.carry_replies(request, origin.acknowledgement, origin.last_stamp, body);
  }
  end = store_reply_header(end, make_reply_header(request, reply), origin.last_stamp);
  body.append(buffer, end - buffer);
  const std::size_t body_bytes = body.size() + reply.size();
  end = store_varint(buffer + 1, body_bytes);
  buffer[0] = static_cast<char>(RecordType::kOriginReceipt);
  output.append(buffer, end - buffer).append(body).append(reply);
  state.keeper.add_receipt(std::string_view(output).substr(output.size() - body_bytes));
}

void OutcomeRecorder::keep_reply(const RequestIdentity& request, std::string_view reply,
                                 std::uint8_t outcome) {
  if (status_ == Verdict::kExecute) state_->kept_replies.keep_reply(request, reply, outcome);
}

void OutcomeRecorder::acknowledge(const Acknowledgement& acknowledgement) {
  if (status_ != Verdict::kExecute) return;
  State& state = *state_;
  state.kept_replies.drop_acknowledged(acknowledgement);
  state.keeper.drop_omitted_replies(*state.origin, acknowledgement);
  if (!state.excess_reply_stamps.empty()) [[unlikely]] {
    absl::erase_if(state.excess_reply_stamps, [&](const auto& entry) {
      return is_acknowledged(acknowledgement, entry.second);
    });
  }
  Acknowledgement& latest = state.get_acknowledgement();
  latest.abandoned_attempt = std::max(latest.abandoned_attempt, acknowledgement.abandoned_attempt);
  if (acknowledgement.end_stamp >= latest.end_stamp) {
    latest.end_stamp = acknowledgement.end_stamp;
    latest.pending_stamps = acknowledgement.pending_stamps;
    latest.pending_ranges = acknowledgement.pending_ranges;
  } else if (!latest.pending_stamps.empty()) {
    // A form without a list may follow one with a list, and end before it.
    std::erase_if(latest.pending_stamps,
                  [&](Stamp stamp) { return is_acknowledged(acknowledgement, stamp); });
  }
  if (state.is_fenced_in) state.keeper.schedule_deletion(*state.origin);
}

}  // namespace keelkv::shard
