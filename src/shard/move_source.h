// This file defines the side of a slot move that gives the slots away: stream, freeze, learn the
// outcome, delete. Only the freeze is durable. Any failure before it starts a new attempt; after
// it, every primary of the shard asks the target for the outcome.
#pragma once

#include <deque>
#include <memory>
#include <optional>

#include "shard/admission_control.h"
#include "shard/keyspace_read_monitor.h"
#include "shard/move_throttle.h"

namespace keelkv::store {
class SlotExporter;
}

namespace keelkv::shard {

struct SlotMove {
  MoveId move_id = 0;
  ShardId target_shard = 0;
  std::vector<SlotRange> slots;
  bool is_target_unlisted = false;  // Some client may not know it, so the slots must not freeze.
};

class MoveSource {
 public:
  MoveSource(ShardContext& context, AdmissionControl& admission, const ForkCoordinator& forks);
  ~MoveSource();

  // It is idempotent. It is ignored unless this copy is the primary, owns the slots and has not
  // finished a move with this or a higher id. It is forgotten when its term ends.
  void start_move(SlotMove move);

  // Returns whether there is more to do at once.
  bool run_step(MonotonicTime now);
  bool is_active() const { return move_ || context_.slots.get_state().frozen; }
  // Returns whether an attempt to move one of `slots` is running or is about to start.
  bool is_exporting(const SlotSet& slots, MonotonicTime now) const;
  // Returns when run_step() must be called again, if no reply is expected that causes a call.
  std::optional<MonotonicTime> get_poll_time() const;
  void tick(MonotonicTime now);

  // Returns why the move makes no progress, or an empty string.
  std::string describe_problem(MonotonicTime now) const;

  void handle_reply(const ImportReply& reply, MonotonicTime now);

  void begin_term(MonotonicTime now) { reads_.record_read(now); }
  // Call before uncommitted writes are undone.
  void end_term();

 private:
  struct Attempt {
    MoveAttempt id;
    std::unique_ptr<store::SlotExporter> exporter;  // It is null once the slots are frozen.
    std::uint64_t sent_chunk_count = 0;
    std::deque<std::size_t> in_flight_sizes;
    std::size_t in_flight_bytes = 0;
    std::uint64_t received_bytes = 0;
    std::uint64_t digest = 0;
    MoveThrottle throttle;
    MonotonicTime last_progress_time;
    MonotonicTime next_poll_time;
    MonotonicTime freeze_deadline = MonotonicTime::max();

    // The target shows code at once, so it is sent only after the source has committed it.
    std::optional<commands::scripting::ExportedCode> unsent_code;
    bool is_code_committed = false;
    std::optional<std::uint64_t> code_digest;  // This is the metadata digest at the last export.
    std::size_t code_bytes = 0;
    MonotonicTime next_code_time;
  };

  // Holds what this primary knows about a move from all of its attempts.
  struct Progress {
    MonotonicTime last_advance_time;
    std::uint64_t max_received_bytes = 0;
    std::string_view stall_reason;
    // At this time, the move was first ready to freeze its slots.
    MonotonicTime ready_time = MonotonicTime::max();
    // The last drain of full length has had this duration, and has begun at this LSN.
    Duration drain_duration{};
    Lsn drain_lsn = 0;
    FlushCounts target_flushes;
    FlushCounts own_flushes;
    FlushCounts repeated_flushes;
  };

  void start_attempt(MonotonicTime now);
  void check_attempt(MonotonicTime now);
  void abandon_attempt(MonotonicTime now, std::string_view reason);
  void set_writes_paused(bool is_paused);
  bool stream_chunks(MonotonicTime now);
  void send_chunk(std::string_view effects, std::optional<FreezeRequest> freeze_request = {});
  void export_changed_code(MonotonicTime now);
  std::optional<FreezeRequest> make_freeze_request(MonotonicTime now);
  void update_flush_counts(const FlushCounts& target_flushes);
  void handle_chunks_received(const ImportReply& reply, MonotonicTime now);
  bool drain_locks(MonotonicTime now);
  Duration select_drain_duration(const SlotSet& slots);
  void freeze_slots(MonotonicTime now);
  void request_outcome(const SlotTransfer& frozen, MonotonicTime now);
  void record_outcome(ImportOutcome outcome, MonotonicTime now);

  ShardContext& context_;
  AdmissionControl& admission_;
  const ForkCoordinator& forks_;
  std::optional<SlotMove> move_;
  std::optional<Attempt> attempt_;
  std::optional<Progress> progress_;
  KeyspaceReadMonitor reads_;
  bool are_writes_paused_ = false;
  // This is set until the outcome of that freeze has committed.
  std::optional<MonotonicTime> freeze_time_;
  std::uint64_t attempt_count_ = 0;
  MonotonicTime next_attempt_time_ = MonotonicTime::min();
  MonotonicTime next_drain_time_ = MonotonicTime::min();
  MonotonicTime next_outcome_request_time_ = MonotonicTime::min();
};

}  // namespace keelkv::shard
