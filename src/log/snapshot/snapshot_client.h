// Blocking transfer of snapshots to and from log nodes, for background threads and tools.
// `members` holds the peer addresses of the log's members.
#pragma once

#include <memory>
#include <vector>

#include "io/peer_channel.h"
#include "log/snapshot/snapshot_index.h"

namespace keelkv::log {

// Streams one snapshot to all members. A member that is down or stalls is left out and later
// copies the snapshot from another. Destroying an unpublished upload discards it. Not thread-safe.
class SnapshotUpload {
 public:
  // The queue of a slow member takes only a small part of the node's `max_memory_bytes`.
  SnapshotUpload(const io::PeerContext& context, const std::vector<io::PeerAddress>& members,
                 ShardId shard, std::uint64_t max_memory_bytes = UINT64_MAX);
  ~SnapshotUpload();

  // Blocks while the members pace the upload. Fails once no member is left.
  Status add_section(std::uint64_t tag, std::string_view bytes);

  // Returns once members in two sites have stored and verified the snapshot, and trimmed their log
  // up to description.lsn, which must be committed. Also succeeds if they hold a newer snapshot.
  Status publish(const SnapshotDescription& description);

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

// Reads one snapshot. The members keep it while the download exists, even if it is superseded.
class SnapshotDownload {
 public:
  // Selects the snapshot of the first member that has one with lsn >= min_lsn, trying the members
  // in context.site first. Fails with kNotFound if every member answered and none has one.
  static Result<std::unique_ptr<SnapshotDownload>> open(const io::PeerContext& context,
                                                        std::vector<io::PeerAddress> members,
                                                        ShardId shard, Lsn min_lsn);

  // Selects the snapshot of members.front(). The others serve only sections of that snapshot.
  static Result<std::unique_ptr<SnapshotDownload>> open_from(const io::PeerContext& context,
                                                             std::vector<io::PeerAddress> members,
                                                             ShardId shard);

  virtual ~SnapshotDownload() = default;

  virtual const SnapshotIndex& get_index() const = 0;

  // Returns a section whose checksum was verified, from another member if one fails. It is
  // thread-safe: concurrent calls use separate connections.
  virtual Result<std::string> read_section(std::size_t section_index) = 0;

  // Works like read_section(), for the concatenation of `count` sections, with fewer round trips.
  virtual Result<std::string> read_sections(std::size_t first_index, std::size_t count);
};

}  // namespace keelkv::log
