// This file defines the owner of a copy's outcome table. On a primary, it also holds the changes
// that have yet to commit, knows the recorders of each origin, and expires origins.
#pragma once

#include <absl/container/node_hash_map.h>

#include <map>
#include <string>
#include <vector>

#include "shard/outcome_recorder.h"
#include "shard/outcome_table.h"
#include "shard/shard_context.h"

namespace keelkv::shard {

class OutcomeKeeper {
 public:
  // Holds what the primary knows of an origin in this term, which includes its uncommitted records.
  struct Origin {
    OriginId id = 0;
    std::vector<OutcomeRecorder*> recorders;
    MonotonicTime idle_since;  // This is when it lost its last recorder.

    // These describe the last fence of this term. An LSN is 0 once its record has committed.
    std::optional<Path> fence;
    Stamp fence_stamp = 0;
    Lsn fence_lsn = 0;
    Lsn first_fence_lsn = 0;  // That is the path's first one.
    // This is null until the path's first fence has committed.
    const OriginEntry* entry = nullptr;
    Stamp max_floor = 0;
    Stamp last_stamp = 0;

    Acknowledgement acknowledgement;  // This is the last one of the fence's path.
    Stamp logged_end_stamp = 0;
    Path logged_abandoned_path;
    bool has_new_receipt = false;  // This counts from the last tick.
    // This is set while the log may lack a part of `acknowledgement`.
    std::optional<MonotonicTime> deletion_due_time;
    std::size_t undeleted_bytes = 0;  // The last ReplyDeletion left this much.
    // These replies were too large for their receipts, so they serve only resends in this term.
    std::map<std::pair<Stamp, Slot>, std::string> omitted_replies;

    Path get_abandoned_path() const {
      return {fence->generation, acknowledgement.abandoned_attempt};
    }
    bool has_unlogged_abandonment() const {
      return acknowledgement.abandoned_attempt != 0 && get_abandoned_path() > logged_abandoned_path;
    }
  };

  explicit OutcomeKeeper(ShardContext& context) : context_(context) {}

  // --- For the shard ---

  // It has the committed state. A replica applies its entries to it.
  OutcomeTable& get_table() { return table_; }
  // Returns the record with the state after the last record of this copy, which on a primary may be
  // uncommitted. Returns an empty string if the table is empty.
  std::string encode_state() const;
  std::size_t get_memory_bytes() const {
    return table_.get_memory_bytes() + pending_.size() + omitted_reply_bytes_;
  }

  // Logs the result of OutcomeTable::encode_export().
  void log_import(std::string_view record) {
    ++uncommitted_import_count_;
    log_change(record);
  }
  void handle_commit(Lsn commit_lsn) {
    if (!pending_.empty()) apply_committed(commit_lsn);
  }
  // Discards the uncommitted changes, and ends every recorder.
  void end_term();
  // Logs acknowledgements and expiries. Precondition: the primary may append.
  void tick();

  // --- For the recorders ---

  bool is_primary() const { return context_.tracker->get_active_term_id() != 0; }
  Origin& add_recorder(OriginId id, OutcomeRecorder& recorder);
  void remove_recorder(Origin& origin, OutcomeRecorder& recorder);
  // Returns the highest path of `origin` that the log has.
  Path get_highest_path(const Origin& origin) const;
  void log_fence(Origin& origin, Path path, Stamp stamp);
  // `body` is that of the receipt of the next record.
  void add_receipt(std::string_view body) { add_pending(body, /*is_receipt=*/true); }
  // Does nothing if such replies would exceed ShardOptions::max_outcome_bytes.
  void keep_omitted_reply(Origin& origin, const RequestIdentity& request, std::string_view reply);
  void drop_omitted_replies(Origin& origin, const Acknowledgement& acknowledgement);
  void schedule_deletion(Origin& origin);
  // Returns whether the receipts of `origin` must be small, because memory or log space is short.
  bool is_space_short(const Origin& origin) const;
  // Returns whether a receipt may have a reply above kMaxOrdinaryReplyBytes.
  bool can_store_large_reply(std::size_t reply_bytes) const;
  // Returns whether the replies of `origin`, or those of the shard, have reached their soft limit.
  bool is_above_soft_limit(const Origin& origin, std::size_t reply_bytes) const;
  // Returns whether a reply that must be stored is within the hard limits.
  bool is_within_hard_limits(std::size_t reply_bytes) const;
  // Returns whether the node's memory lets the table take a further reply of `reply_bytes`.
  bool has_reply_memory(const Origin& origin, std::size_t reply_bytes) const;
  // Returns whether the table has used half of what has_reply_memory() grants to connected origins.
  bool is_reply_memory_short(const Origin& origin, std::size_t reply_bytes) const;
  // Returns whether `origin` has so many replies in a full table that it must store no further one.
  bool is_origin_at_limit(const Origin& origin) const {
    return table_.get_reply_bytes() > context_.options.max_outcome_bytes &&
           has_excess_replies(origin);
  }
  // A write waits for space, so the next tick deletes every acknowledged reply.
  void request_deletions() { are_deletions_requested_ = true; }
  // Returns the highest stamp that is accepted, which keeps the horizon from overflowing.
  Stamp get_max_stamp(const Origin& origin) const;

 private:
  struct CompetingBytes {
    std::size_t all_bytes = 0;
    std::size_t connected_bytes = 0;  // This part is of the origins with a recorder.
  };

  struct PendingHeader {
    Lsn lsn = 0;
    std::uint32_t size_bytes = 0;
    bool is_receipt = false;
  };

  void add_pending(std::string_view bytes, bool is_receipt);
  // Visits the uncommitted changes up to `max_lsn`, and returns their size.
  std::size_t visit_pending(
      Lsn max_lsn, absl::FunctionRef<void(const PendingHeader&, std::string_view)> visit) const;
  Lsn log_change(std::string_view record);
  void apply_committed(Lsn commit_lsn);
  void handle_committed_change(std::string_view record, Lsn lsn);
  void apply_table_entry(Origin& origin);
  // Ends the recorders below `path`, or all of them.
  void end_recorders(Origin& origin, std::optional<Path> path) const;

  std::size_t get_max_large_bytes() const { return context_.options.max_outcome_bytes / 2; }
  bool has_many_ordinary_replies(const Origin& origin) const;
  bool fits_among_large_replies(std::size_t reply_bytes) const;
  bool is_table_full() const;
  bool has_excess_replies(const Origin& origin) const;
  // Returns the size of the replies that compete with one of `reply_bytes`.
  CompetingBytes count_competing_bytes(const Origin& origin, std::size_t reply_bytes) const;
  bool has_recorder(OriginId id) const;
  bool is_deletion_due(const Origin& origin) const;
  void log_deletion(Origin& origin);
  std::vector<Stamp> list_stored_stamps(const OriginEntry& entry) const;
  void expire_origins();

  ShardContext& context_;
  OutcomeTable table_;
  FifoBuffer<std::string> pending_;  // Each uncommitted change follows its PendingHeader.
  absl::node_hash_map<OriginId, Origin> origins_;
  std::vector<OriginId> acknowledged_origin_ids_;  // These have a `deletion_due_time`.
  std::size_t pending_large_bytes_ = 0;            // This part of `pending_` is in large changes.
  std::size_t omitted_reply_bytes_ = 0;
  std::size_t omitted_large_bytes_ = 0;
  std::size_t uncommitted_import_count_ = 0;
  bool is_expiry_uncommitted_ = false;
  bool are_deletions_requested_ = false;
  MonotonicTime next_expiry_time_ = MonotonicTime::min();
};

}  // namespace keelkv::shard
