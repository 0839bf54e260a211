#include "shard/move_source.h"

#include "base/injection.h"
#include "base/logging.h"
#include "store/snapshot/slot_exporter.h"

namespace keelkv::shard {
namespace {

// Covers the round trip to the target and its commit (journal/resharding.md).
constexpr std::size_t kMaxInFlightBytes = 256 * kKiB;
// The slots stay frozen while the target commits what is left. If concurrent writes keep that above
// the preferred size for kMaxFreezeDelay, the maximum applies.
constexpr std::size_t kPreferredBytesAtFreeze = 32 * kKiB;
constexpr std::size_t kMaxBytesAtFreeze = 256 * kKiB;
constexpr Duration kMaxFreezeDelay = 100ms;
// Concurrent writes that the target has not taken. Above this it cannot keep up.
constexpr std::size_t kMaxPendingBytes = 256 * kMiB;

constexpr Duration kProgressTimeout = 2s;
constexpr Duration kAttemptRetryDelay = 100ms;
constexpr Duration kOutcomeRequestInterval = 100ms;

}  // namespace

MoveSource::MoveSource(MoveContext& context) : context_(context) {}
MoveSource::~MoveSource() = default;

void MoveSource::start_move(SlotMove move) {
  const SlotState& state = context_.get_slot_ownership().get_state();
  if (!context_.is_accepting_commands() || move_ ||
      move.move_id <= state.finished.attempt.move_id) {
    return;
  }
  if ((make_slot_set(move.slots) & ~make_slot_set(state.owned_slots)).none()) {
    move_ = std::move(move);
  }
}

void MoveSource::end_term() {
  move_.reset();
  attempt_.reset();
  freeze_time_.reset();
}

bool MoveSource::run_step(MonotonicTime now) {
  const SlotOwnership& ownership = context_.get_slot_ownership();
  if (!context_.is_accepting_commands() || ownership.has_uncommitted_state()) return false;
  const SlotState& state = ownership.get_state();
  if (state.frozen) {
    request_outcome(*state.frozen, now);
    return false;
  }
  if (const std::optional<MonotonicTime> freeze_time = std::exchange(freeze_time_, std::nullopt)) {
    log_info("shard {}: the slots of move {} were frozen for {:.1f} ms", context_.get_id(),
             move_->move_id, 1000 * to_seconds(now - *freeze_time));
  }
  if (move_ && move_->move_id <= state.finished.attempt.move_id) move_.reset();
  if (move_ && !attempt_ && now >= next_attempt_time_) start_attempt(now);
  if (!attempt_) return false;

  if (attempt_->exporter->is_invalid()) {
    abandon_attempt(now, "the keys were flushed");
  } else if (attempt_->exporter->get_pending_bytes() > kMaxPendingBytes) {
    abandon_attempt(now, "the slots are written faster than they transfer");
  } else if (attempt_->in_flight_sizes.empty()) {
    attempt_->last_progress_time = now;
  } else if (now - attempt_->last_progress_time > kProgressTimeout) {
    abandon_attempt(now, "the target does not respond");
  }
  return attempt_ && stream_chunks();
}

void MoveSource::start_attempt(MonotonicTime now) {
  attempt_ = Attempt{.id = {move_->move_id, context_.get_epoch(), ++attempt_count_},
                     .exporter = std::make_unique<store::SlotExporter>(context_.get_database(),
                                                                       make_slot_set(move_->slots)),
                     .last_progress_time = now};
  send_chunk({});
  reach_injection_point("move_source_started");
}

void MoveSource::abandon_attempt(MonotonicTime now, std::string_view reason) {
  log_warning("shard {}: restarting slot move {}: {}", context_.get_id(), attempt_->id.move_id,
              reason);
  reach_injection_point("move_source_abandoned");
  attempt_.reset();
  next_attempt_time_ = now + kAttemptRetryDelay;
}

bool MoveSource::stream_chunks() {
  store::SlotExporter& exporter = *attempt_->exporter;
  if (attempt_->in_flight_bytes >= kMaxInFlightBytes) return false;
  if (!exporter.is_scan_complete() && exporter.get_pending_bytes() == 0) exporter.run_step();
  const std::string chunk = exporter.take_chunk();
  // An empty chunk draws the reply on which the slots are frozen.
  if (!chunk.empty() || (exporter.is_scan_complete() && attempt_->in_flight_sizes.empty())) {
    send_chunk(chunk);
  }
  return !exporter.is_scan_complete() || exporter.get_pending_bytes() > 0;
}

void MoveSource::send_chunk(std::string_view effects) {
  attempt_->in_flight_sizes.push_back(effects.size());
  attempt_->in_flight_bytes += effects.size();
  context_.send_message(move_->target_shard,
                        ImportChunk{.transfer = {attempt_->id, context_.get_id(), move_->slots},
                                    .index = attempt_->sent_chunk_count++,
                                    .effects = effects});
}

// Commands without keys wait while slots are frozen, so all of these entries are committed.
MetadataEntries MoveSource::read_metadata() {
  MetadataEntries entries;
  context_.execute_internal(
      [&](store::Transaction& transaction) {
        for (const std::string_view name : transaction.list_metadata_names({})) {
          const store::Key key = transaction.open_metadata(name);
          if (name != kSlotStateName && key.get_type() == store::ValueType::kString)
            entries.emplace(name, key.get_string());
        }
      },
      nullptr);
  return entries;
}

void MoveSource::handle_reply(const ImportReply& reply, MonotonicTime now) {
  const SlotOwnership& ownership = context_.get_slot_ownership();
  if (!context_.is_accepting_commands() || ownership.has_uncommitted_state()) return;
  if (const auto& frozen = ownership.get_state().frozen) {
    if (reply.attempt == frozen->attempt && reply.outcome >= ImportOutcome::kOwned) {
      record_outcome(reply.outcome == ImportOutcome::kOwned, now);
    }
  } else if (attempt_ && reply.attempt == attempt_->id) {
    if (reply.outcome == ImportOutcome::kReceived) {
      handle_chunks_received(reply.chunk_count, now);
    } else {
      abandon_attempt(now, "the target was interrupted");
    }
  }
}

void MoveSource::handle_chunks_received(std::uint64_t chunk_count, MonotonicTime now) {
  Attempt& attempt = *attempt_;
  while (attempt.sent_chunk_count - attempt.in_flight_sizes.size() < chunk_count) {
    attempt.in_flight_bytes -= attempt.in_flight_sizes.front();
    attempt.in_flight_sizes.pop_front();
    attempt.last_progress_time = now;
  }
  reach_injection_point("move_source_streaming");
  const store::SlotExporter& exporter = *attempt.exporter;
  const std::size_t remaining_bytes = attempt.in_flight_bytes + exporter.get_pending_bytes();
  if (exporter.is_invalid() || !exporter.is_scan_complete() ||
      remaining_bytes > kMaxBytesAtFreeze) {
    return;
  }
  attempt.freeze_deadline = std::min(attempt.freeze_deadline, now + kMaxFreezeDelay);
  if (remaining_bytes <= kPreferredBytesAtFreeze || now >= attempt.freeze_deadline) {
    freeze_slots(now);
  }
}

void MoveSource::freeze_slots(MonotonicTime now) {
  freeze_time_ = now;
  for (std::string chunk; !(chunk = attempt_->exporter->take_chunk()).empty();) send_chunk(chunk);
  attempt_->exporter.reset();
  attempt_->digest = context_.get_database().get_digest(make_slot_set(move_->slots));

  SlotState state = context_.get_slot_ownership().get_state();
  state.frozen = {attempt_->id, move_->target_shard, move_->slots};
  context_.execute_internal([](store::Transaction&) {}, &state);
  next_outcome_request_time_ = MonotonicTime::min();
  reach_injection_point("move_source_freezing");
}

// Without the attempt, which belonged to an earlier primary, the request matches no import: the
// target then reports that it owns the slots, or refuses them.
void MoveSource::request_outcome(const SlotTransfer& frozen, MonotonicTime now) {
  if (now < next_outcome_request_time_) return;
  next_outcome_request_time_ = now + kOutcomeRequestInterval;
  reach_injection_point(attempt_ ? "move_source_frozen" : "move_source_inherited_freeze");
  context_.send_message(frozen.peer_shard,
                        ImportFinish{.transfer = {frozen.attempt, context_.get_id(), frozen.slots},
                                     .chunk_count = attempt_ ? attempt_->sent_chunk_count : 0,
                                     .digest = attempt_ ? attempt_->digest : 0,
                                     .metadata = read_metadata()});
}

void MoveSource::record_outcome(bool is_owned_by_target, MonotonicTime now) {
  reach_injection_point(is_owned_by_target ? "move_source_finishing" : "move_source_refused");
  SlotState state = context_.get_slot_ownership().get_state();
  const SlotTransfer transfer = *std::exchange(state.frozen, std::nullopt);
  if (is_owned_by_target) {
    state.owned_slots =
        make_slot_ranges(make_slot_set(state.owned_slots) & ~make_slot_set(transfer.slots));
    state.finished = transfer;
  }
  context_.execute_internal(
      [&](store::Transaction& transaction) {
        if (!is_owned_by_target) return;
        for (const SlotRange range : transfer.slots) transaction.delete_slots(range);
      },
      &state);
  attempt_.reset();
  next_attempt_time_ = is_owned_by_target ? now : now + kAttemptRetryDelay;
}

}  // namespace keelkv::shard
