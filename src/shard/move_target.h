// The side of a slot move that receives the slots. It commits each chunk to its own log, and
// decides the outcome: committing either ownership or its refusal settles an attempt.
#pragma once

#include <optional>

#include "shard/admission_control.h"
#include "shard/keyspace_read_monitor.h"

namespace keelkv::shard {

class MoveTarget {
 public:
  MoveTarget(ShardContext& context, AdmissionControl& admission)
      : context_(context), admission_(admission) {}

  void handle_chunk(const ImportChunk& chunk, MonotonicTime now);
  // `source_lsn` is 0 before cluster version 5.
  void handle_finish(const ImportFinishWithOutcomes& request, MonotonicTime now,
                     Lsn source_lsn = 0);
  void tick(MonotonicTime now);
  void begin_term(MonotonicTime now) { reads_.record_read(now); }
  void end_term();
  // Returns an empty string unless a move waits for memory.
  std::string describe_problem() const;

 private:
  struct Import {
    MoveAttempt attempt;
    std::uint64_t chunk_count = 0;
    commands::scripting::ExportedCode code;
    MonotonicTime start_time;
    // Both are as of `start_time`.
    std::uint64_t initial_memory_bytes = 0;
    std::uint64_t headroom_bytes = 0;
  };

  bool start_import(const ImportChunk& chunk, MonotonicTime now);
  bool has_memory_for(const ImportChunk& chunk) const;
  void postpone_import(const SlotTransfer& transfer, MonotonicTime now);
  void merge_code(const commands::scripting::ExportedCode& code, bool is_final);
  bool grant_freeze(const FreezeRequest& request, MonotonicTime now);
  bool is_flush_pending(const FlushCounts& repeated_flushes);
  bool is_keyless_pause_overdue(MonotonicTime now) const;
  void abandon_keyless_pause(MonotonicTime now);
  void resume_keyless_commands();
  // Deletes what an earlier attempt imported, and commits `transfer` as the latest one.
  Dependency supersede_import(const SlotTransfer& transfer, bool is_importing);
  Dependency take_ownership(const ImportFinish& finish, bool is_source_being_read, Lsn source_lsn);
  void send_reply(const Dependency& dependency, const SlotTransfer& transfer, ImportOutcome outcome,
                  FlushCounts flushes = {}, bool may_freeze = false);

  ShardContext& context_;
  AdmissionControl& admission_;
  std::optional<Import> import_;  // The import started in this term, and no chunk is missing.
  std::optional<MonotonicTime> first_import_time_;  // Each term resets this.
  std::optional<MonotonicTime> keyless_pause_deadline_;
  std::optional<MonotonicTime> memory_retry_time_;  // An attempt of the move has lacked memory.
  KeyspaceReadMonitor reads_;
};

}  // namespace keelkv::shard
