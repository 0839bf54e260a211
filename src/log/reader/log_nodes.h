// A reader's access to the log nodes, which tests replace.
#pragma once

#include <memory>
#include <vector>

#include "log/snapshot/bulk_messages.h"
#include "log/snapshot/snapshot_client.h"

namespace keelkv::log {

// Calls block. After an error, every call may fail. Not thread-safe.
class LogNodeConnection {
 public:
  virtual ~LogNodeConnection() = default;

  virtual Status hold_trimming(const HoldTrimming& request) = 0;
  virtual Result<UnixMilliseconds> read_clock() = 0;
  virtual Result<std::vector<LogExtent>> list_logs() = 0;
  virtual Result<std::string> read_entries(const ReadEntries& request) = 0;
};

// Thread-safe.
class LogNodes {
 public:
  virtual ~LogNodes() = default;

  virtual std::unique_ptr<LogNodeConnection> open_connection(const io::PeerAddress& node) = 0;

  // See SnapshotDownload::open().
  virtual Result<std::unique_ptr<SnapshotDownload>> open_snapshot(
      const std::vector<io::PeerAddress>& members, ShardId shard, Lsn min_lsn) = 0;

  // Returns the wall clock of the machine that runs the reader.
  virtual UnixMilliseconds read_local_clock() = 0;
};

// Reaches the log nodes through their bulk service.
std::unique_ptr<LogNodes> make_remote_log_nodes(io::PeerContext context);

}  // namespace keelkv::log
