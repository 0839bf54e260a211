// The side of a slot move that gives the slots away: stream, freeze, learn the outcome, delete.
// Only the freeze is durable. Any failure before it starts a new attempt; after it, every primary
// of the shard asks the target for the outcome.
#pragma once

#include <deque>
#include <memory>
#include <optional>

#include "shard/move_context.h"

namespace keelkv::store {
class SlotExporter;
}

namespace keelkv::shard {

struct SlotMove {
  MoveId move_id = 0;
  ShardId target_shard = 0;
  std::vector<SlotRange> slots;
};

class MoveSource {
 public:
  explicit MoveSource(MoveContext& context);
  ~MoveSource();

  // Idempotent. Ignored unless this copy is the primary, owns the slots and has not finished a move
  // with this or a higher id. Forgotten when its term ends.
  void start_move(SlotMove move);

  // Returns whether there is more to do at once.
  bool run_step(MonotonicTime now);
  bool is_active() const { return move_ || context_.get_slot_ownership().get_state().frozen; }

  void handle_reply(const ImportReply& reply, MonotonicTime now);

  // Call before uncommitted writes are undone.
  void end_term();

 private:
  struct Attempt {
    MoveAttempt id;
    std::unique_ptr<store::SlotExporter> exporter;  // Null once the slots are frozen.
    std::uint64_t sent_chunk_count = 0;
    std::deque<std::size_t> in_flight_sizes;
    std::size_t in_flight_bytes = 0;
    std::uint64_t digest = 0;
    MonotonicTime last_progress_time;
    MonotonicTime freeze_deadline = MonotonicTime::max();
  };

  void start_attempt(MonotonicTime now);
  void abandon_attempt(MonotonicTime now, std::string_view reason);
  bool stream_chunks();
  void send_chunk(std::string_view effects);
  MetadataEntries read_metadata();
  void handle_chunks_received(std::uint64_t chunk_count, MonotonicTime now);
  void freeze_slots(MonotonicTime now);
  void request_outcome(const SlotTransfer& frozen, MonotonicTime now);
  void record_outcome(bool is_owned_by_target, MonotonicTime now);

  MoveContext& context_;
  std::optional<SlotMove> move_;
  std::optional<Attempt> attempt_;
  std::optional<MonotonicTime> freeze_time_;  // Until the outcome of that freeze has committed.
  std::uint64_t attempt_count_ = 0;
  MonotonicTime next_attempt_time_ = MonotonicTime::min();
  MonotonicTime next_outcome_request_time_ = MonotonicTime::min();
};

}  // namespace keelkv::shard
