// The bulk service of a log node transfers snapshots and stored log entries. It listens on the
// port after the peer port and runs on its own threads, so that it never delays an append.
//
// A connection's requests are handled in order. A response is a bool that tells success, then the
// request's Response or an Error. The first error is also the connection's last response.
#pragma once

#include <map>
#include <string_view>
#include <variant>
#include <vector>

#include "io/peer_channel.h"
#include "log/protocol/entry.h"
#include "log/protocol/late_entries.h"
#include "log/protocol/membership.h"
#include "log/protocol/messages.h"
#include "log/snapshot/archive_hold.h"
#include "log/snapshot/snapshot_index.h"

namespace keelkv::log {

inline constexpr std::string_view kBulkService = "log-bulk";

inline io::Endpoint get_bulk_endpoint(io::Endpoint peer_endpoint) {
  ++peer_endpoint.port;
  return peer_endpoint;
}

inline io::PeerAddress get_peer_address(const NodeAddress& node) {
  return {node.name, node.site, {node.host, node.port}};
}

inline io::PeerAddress get_bulk_address(io::PeerAddress peer) {
  peer.endpoint = get_bulk_endpoint(peer.endpoint);
  return peer;
}

// Starts the connection's upload. Like UploadSection, it has a response only if it fails.
struct BeginUpload {
  static constexpr bool kHasSchema = true;
  ShardId shard = 0;
};

struct UploadSection {
  std::uint64_t tag = 0;
  std::uint64_t checksum = 0;
  std::string_view bytes;
};

// Syncs and verifies the upload, and makes it the log's snapshot unless that is newer.
struct StoreUpload {
  static constexpr bool kHasSchema = true;
  using Response = std::monostate;
  SnapshotDescription description;
};

// The sender attests that two sites have stored a snapshot at or above `lsn`.
struct TrimLog {
  static constexpr bool kHasSchema = true;
  using Response = std::monostate;
  ShardId shard = 0;
  Lsn lsn = 0;
};

// Selects the log's snapshot for ReadSections, and keeps its file until the connection closes.
struct OpenSnapshot {
  static constexpr bool kHasSchema = true;
  using Response = SnapshotIndex;
  ShardId shard = 0;
  // If set, selects the snapshot with this index, also a superseded one that is still open.
  std::optional<std::uint64_t> index_checksum;
};

// Returns the sections' concatenation.
struct ReadSections {
  static constexpr bool kHasSchema = true;
  using Response = std::string;
  std::uint64_t first_index = 0;
  std::uint64_t count = 0;
};

struct LogExtent {
  static constexpr bool kHasSchema = true;
  ShardId shard = 0;
  Lsn trim_lsn = 0;
  Position snapshot;  // This is {0, 0} if the node has none.
  bool is_snapshot_intact = false;
  Lsn commit_lsn = 0;
  Lsn last_lsn = 0;
  bool is_voting = false;
  Epoch last_epoch = 0;
  std::string cluster_id;             // See LogStorage::get_cluster_id().
  bool reports_late_entries = false;  // Release 0.4 does not report `late_entries`.
  std::vector<LateEntries> late_entries = {};
};

struct ListLogs {
  static constexpr bool kHasSchema = true;
  using Response = std::vector<LogExtent>;
};

// Returns one or more encoded entries after `previous`, none beyond `last_lsn`. Entries above the
// commit LSN may be uncommitted. Fails with kNotFound if the log does not hold the next entry, and
// with kInvalidArgument if it has another epoch at previous.lsn.
struct ReadEntries {
  static constexpr bool kHasSchema = true;
  using Response = std::string;
  ShardId shard = 0;
  Position previous;
  Lsn last_lsn = 0;
};

// Asks the node not to trim entries that a backup has yet to read. The node obeys for
// kTrimHoldDuration, and only while its disk has room for two more snapshots. The request also
// advances the ArchiveHold of `archive_id`.
struct HoldTrimming {
  static constexpr bool kHasSchema = true;
  using Response = std::monostate;
  // The log of a removed shard is not deleted until its archived LSN has this value.
  static constexpr Lsn kWholeLog = ~Lsn{0};

  // A data shard that is absent is new to the reader, so its whole log is held.
  std::map<ShardId, Lsn> archived_lsns;
  std::uint64_t reader_id = 0;  // A request replaces only the previous one of the same reader.
  bool is_released = false;
  std::uint64_t archive_id = 0;  // It is 0 while the backup does not know its archive.
  std::string cluster_id;
  // Unless this is empty, the node creates the archive's hold if it is missing or retired.
  // It is empty before ClusterVersion::k4.
  std::string archive_location;
  // The archive has lost entries, and needs a snapshot at each of these LSNs or later.
  std::map<ShardId, Lsn> required_snapshot_lsns;
};

// Merges `holds` into the node's own, and returns all of those. Needs ClusterVersion::k4.
struct ExchangeArchiveHolds {
  static constexpr bool kHasSchema = true;
  using Response = std::vector<ArchiveHold>;
  std::string cluster_id;  // The request fails if this is not empty and not the node's.
  std::vector<ArchiveHold> holds;
};

inline constexpr Duration kTrimHoldDuration = 60s;
// A node that restarts trims nothing for this long, so that running backups can renew their holds.
inline constexpr Duration kRestartTrimDelay = 5s;

struct ReadWallClock {
  static constexpr bool kHasSchema = true;
  using Response = UnixMilliseconds;
};

// The entries in (previous.lsn, end.lsn] of the log of the leader of `leader_epoch`.
struct SegmentRange {
  static constexpr bool kHasSchema = true;
  Epoch leader_epoch = 0;
  Position previous;
  Position end;
};

// See list_segment_ranges().
struct ListSegments {
  static constexpr bool kHasSchema = true;
  using Response = std::vector<SegmentRange>;
  ShardId shard = 0;
  ReadRequest read;
  std::uint64_t max_count = 0;
};

// Holds what a node has kept of a log that continued without these records.
struct QuarantineExtent {
  static constexpr bool kHasSchema = true;
  std::uint64_t id = 0;
  ShardId shard = 0;
  Lsn snapshot_lsn = 0;  // It is 0 unless a snapshot holds lost records that the entries do not.
  Lsn first_lsn = 0;
  Lsn last_lsn = 0;
  Lsn commit_lsn = 0;  // Later records may have been acknowledged too.
};

struct ListQuarantinedLogs {
  static constexpr bool kHasSchema = true;
  using Response = std::vector<QuarantineExtent>;
};

// Selects a quarantined log for ReadQuarantinedEntries, and its snapshot for ReadSections. The
// index has no section if there is no snapshot.
struct OpenQuarantinedLog {
  static constexpr bool kHasSchema = true;
  using Response = SnapshotIndex;
  std::uint64_t id = 0;
};

// Returns the next encoded entries of the selected log.
struct ReadQuarantinedEntries {
  static constexpr bool kHasSchema = true;
  using Response = std::string;
};

struct DiscardQuarantinedLog {
  static constexpr bool kHasSchema = true;
  using Response = std::monostate;
  std::uint64_t id = 0;
};

using BulkRequest =
    std::variant<BeginUpload, UploadSection, StoreUpload, TrimLog, OpenSnapshot, ListLogs,
                 ReadEntries, HoldTrimming, ListSegments, ReadSections, ReadWallClock,
                 ListQuarantinedLogs, OpenQuarantinedLog, ReadQuarantinedEntries,
                 DiscardQuarantinedLog, ExchangeArchiveHolds>;

template <typename Response>
std::string encode_response(const Result<Response>& response) {
  std::string frame = encode(response.has_value());
  ByteWriter writer(frame);
  if (response) {
    encode_value(writer, *response);
  } else {
    encode_value(writer, response.error());
  }
  return frame;
}

template <typename Response>
Result<Response> decode_response(std::string_view frame) {
  ByteReader reader(frame);
  if (reader.read_byte() != 0) return decode<Response>(reader.get_remaining());
  KEELKV_ASSIGN_OR_RETURN(Error error, decode<Error>(reader.get_remaining()));
  return std::unexpected(std::move(error));
}

}  // namespace keelkv::log
