#pragma once

#include <future>
#include <map>
#include <vector>

#include "io/event_loop.h"
#include "log/node/archive_holds.h"
#include "log/node/node_status.h"
#include "log/node/trim_holds.h"
#include "log/protocol/log_service.h"
#include "log/snapshot/bulk_messages.h"
#include "log/storage/segment_copy.h"

namespace keelkv::log {

// Represents a copy of one log's metadata.
struct LogDescription {
  LogManifest manifest;
  Lsn last_written_lsn = 0;  // The segment files hold the entries up to here.
  bool is_last_segment_sealed = false;
};

struct LogOverview {
  LogExtent extent;
  std::vector<io::PeerAddress> peers;  // The members in the other sites.
  io::PeerAddress local_member;        // This node, or the one that it replaces.
};

// Gives background threads access to the logs. Each call blocks until the event loop has run it,
// and a call for a log that does not exist fails with kNotFound.
class LogCatalog {
 public:
  LogCatalog(io::EventLoop& loop, DiskStorage& storage, LogService& service,
             FileSystem& file_system, std::string site, std::function<void()> request_poll);

  // Runs on the event loop, after the synced sequence has advanced.
  void handle_sync();

  // Runs on the event loop. Fills the fields of `status` that concern backups.
  void describe_holds(LogNodeStatus& status) const;

  // Everything that the result describes is durable.
  Result<std::vector<LogExtent>> list_durable_extents();
  bool is_space_low();
  std::vector<LogOverview> list_logs();
  Result<LogOverview> get_overview(ShardId shard);
  Result<LogDescription> describe_log(ShardId shard);
  bool contains(ShardId shard, Position position);
  Result<std::string> read_entries(const ReadEntries& request);

  // See segment_copy.h and LogService.
  std::optional<ReadRequest> make_catch_up_request(ShardId shard);
  Result<std::vector<SegmentRange>> list_segments(const ListSegments& request);
  Status adopt_segment(ShardId shard, const CopiedSegment& segment);
  void finish_segment_copy(ShardId shard, bool has_failed);

  // See OpenSnapshot.
  Result<SnapshotHandle> open_snapshot(ShardId shard, std::optional<std::uint64_t> index_checksum);

  // See DiskLog::store_snapshot. With `must_be_in_log`, the log must contain its position.
  Status store_snapshot(ShardId shard, const SnapshotDescriptor& snapshot, bool must_be_in_log);
  Status wait_until_synced();

  // Trims the log to its snapshot, if that is at or below `attested_lsn`, at which two sites hold a
  // snapshot. Does nothing yet if the log has not committed that far, or a reader lags.
  Status trim_log(ShardId shard, Lsn attested_lsn);
  Status hold_trimming(const HoldTrimming& request);
  // Returns the node's own holds, or nothing before ClusterVersion::k4.
  std::optional<ExchangeArchiveHolds> make_hold_exchange();
  Result<std::vector<ArchiveHold>> exchange_holds(const ExchangeArchiveHolds& request);

  void report_corrupt_snapshot(ShardId shard, std::uint64_t file_id, const Error& error);

  Status seal_last_segment(ShardId shard);
  // See Acceptor::discard_unreadable_entries(). Does nothing unless the log still ends at `end`.
  bool discard_unreadable_entries(ShardId shard, Lsn first_lsn, Position end);
  Status replace_segment(ShardId shard, std::uint64_t file_id,
                         const SegmentDescriptor& replacement);

  std::vector<QuarantineExtent> list_quarantined_logs();
  // Fails with kUnavailable until the log's entries are in its segment files.
  Result<LogManifest> get_quarantined_log(QuarantineId id);
  void discard_quarantined_log(QuarantineId id);

  // Does not block.
  void discard_file(std::string name);

 private:
  struct TrimDelay {
    MonotonicTime start_time;
    MonotonicTime last_reader_time;
  };

  template <typename Function>
  std::invoke_result_t<Function> run_on_loop(Function function);

  template <typename Function>
  std::invoke_result_t<Function, DiskLog&> run_on_log(ShardId shard, Function function);

  LogExtent get_extent(ShardId shard) const;
  LogOverview make_overview(ShardId shard) const;
  bool has_moved_here(ShardId shard) const;
  bool has_room_for_archive_holds() const;
  bool is_held_by_archive(ShardId shard, Lsn lsn) const;
  bool should_delay_trim(ShardId shard, Lsn lsn);

  io::EventLoop& loop_;
  DiskStorage& storage_;
  LogService& service_;
  const std::string site_;
  const std::function<void()> request_poll_;
  std::multimap<std::uint64_t, std::promise<void>> sync_waiters_;
  std::map<ShardId, TrimDelay> trim_delays_;  // These trims wait for a reader.
  TrimHolds trim_holds_;
  ArchiveHolds archive_holds_;
  bool has_awaited_holds_ = false;
};

}  // namespace keelkv::log
