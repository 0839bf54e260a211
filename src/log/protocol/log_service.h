// The acceptors of all logs of one log node. Performs no I/O. Not thread-safe.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "log/protocol/environment.h"
#include "log/protocol/log_storage.h"
#include "log/protocol/messages.h"

namespace keelkv::log {

inline constexpr std::size_t kMaxConcurrentSegmentCopies = 2;

struct LogServiceOptions {
  std::string node_name;
  MachineId machine_id = 0;
  bool has_explicit_machine = false;  // The configuration sets `machine`.
  std::uint64_t run_id = 0;  // It is random, different in each run of the node, and never 0.
  Duration lease_duration = 300ms;
  // Followers receive new commits at most this often, for all logs at once.
  Duration feed_interval = 2ms;
  // Limits what this node reads from its peers to catch up, over all logs.
  std::uint64_t max_catch_up_bytes_per_second = 800 * kMiB;
  // It is called repeatedly while a log cannot catch up because `peer` has trimmed the entries. The
  // log resumes by itself once StoredLog::get_snapshot_position() is ahead of it.
  std::function<void(ShardId shard_id, const NodeAddress& peer)> request_snapshot;
  // It is called for a log that is about min_segment_copy_bytes or more behind. The log then reads
  // nothing itself until LogService::finish_segment_copy(), which must not be called from inside
  // this.
  std::function<void(ShardId shard_id, const NodeAddress& peer)> start_segment_copy;
  std::uint64_t min_segment_copy_bytes = 32 * kMiB;
  std::vector<NodeAddress> log_nodes;  // These are the log nodes of the configuration.
  // It is called, maybe repeatedly, if a directory without a cluster ID fails its IdentityCheck.
  std::function<void(const Error&)> handle_foreign_directory;
};

struct LogServiceCounters {
  std::uint64_t appended_entry_count = 0;
  std::uint64_t appended_bytes = 0;
  std::uint64_t rejected_append_count = 0;
  std::uint64_t promise_count = 0;
  std::uint64_t confirmation_count = 0;
  std::uint64_t quorum_round_count = 0;
  std::uint64_t revoked_lease_count = 0;
  std::uint64_t feed_bytes = 0;
  std::uint64_t catch_up_bytes = 0;
  std::uint64_t malformed_message_count = 0;
  std::uint64_t revert_count = 0;
};

// poll() notices that the storage's synced sequence has advanced, so it must also run after a sync
// completes. It can mutate the storage, so the storage is flushed after it.
class LogService : public ProtocolHandler {
 public:
  // Fails if a stored state is unreadable. `storage` and `environment` must outlive the result.
  static Result<std::unique_ptr<LogService>> create(LogServiceOptions options, LogStorage& storage,
                                                    Environment& environment);

  // Returns true while the service ignores requests, because the directory has no cluster ID and
  // has not passed its IdentityCheck.
  virtual bool is_checking_identity() const = 0;

  // Call after a snapshot was stored or found corrupt, or the log was trimmed.
  virtual void handle_snapshot_stored(ShardId shard_id) = 0;

  // See Acceptor::discard_unreadable_entries().
  virtual bool discard_unreadable_entries(ShardId shard_id, Lsn first_lsn) = 0;

  // Returns what the log has to read from a peer. Returns nothing if it is not behind, or if it
  // ends with entries that the leader may not have.
  virtual std::optional<ReadRequest> make_catch_up_request(ShardId shard_id) const = 0;
  // Returns the last LSN that this node can serve for a peer's `request`, or nothing if there is
  // none. The peer then counts for has_reader_before().
  virtual std::optional<Lsn> admit_catch_up_read(ShardId shard_id, const ReadRequest& request) = 0;
  // Call after appending a segment that answers make_catch_up_request().
  virtual void handle_segment_appended(ShardId shard_id, std::uint64_t size_bytes) = 0;
  virtual void finish_segment_copy(ShardId shard_id, bool has_failed) = 0;

  // Unlike the storage, these two leave out the tombstones of former memberships.
  virtual bool has_log(ShardId shard_id) const = 0;
  virtual std::vector<ShardId> list_logs() const = 0;

  // Returns nothing if the log does not exist on this node.
  virtual std::optional<LogStatus> get_status(ShardId shard_id) const = 0;
  // Returns false while this node's copy of the log is recovering or absent.
  virtual bool is_voting(ShardId shard_id) const = 0;
  // Returns the number of absent logs of which a shard copy considers this node a member.
  virtual std::size_t count_missing_logs() const = 0;
  // Returns true if a responsive follower or lagging peer has yet to read an entry up to `lsn`.
  virtual bool has_reader_before(ShardId shard_id, Lsn lsn) const = 0;
  virtual const LogServiceCounters& get_counters() const = 0;
};

}  // namespace keelkv::log
