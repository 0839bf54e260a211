#include "log/node/snapshot_synchronizer.h"

#include <algorithm>

#include "base/injection.h"
#include "base/logging.h"
#include "base/parallel.h"
#include "log/snapshot/snapshot_client.h"

namespace keelkv::log {
namespace {

constexpr Duration kPollInterval = 1s;
constexpr Duration kMinRetryDelay = 1s;
constexpr std::size_t kCopyThreadCount = 4;

// Hide the round trip between the sites.
constexpr std::size_t kBatchesInFlight = 8;
constexpr std::uint64_t kBatchBytes = 2 * kMiB;

// Divides `sections` into batches that are read with one round trip.
std::vector<std::span<const SnapshotSection>> make_batches(
    std::span<const SnapshotSection> sections) {
  std::vector<std::span<const SnapshotSection>> batches;
  while (!sections.empty()) {
    std::size_t count = 0;
    for (std::uint64_t size_bytes = 0; count < sections.size() && size_bytes < kBatchBytes;
         ++count) {
      size_bytes += sections[count].size_bytes;
    }
    batches.push_back(sections.first(count));
    sections = sections.subspan(count);
  }
  return batches;
}

Status transfer_sections(SnapshotDownload& download, SnapshotReceiver& receiver) {
  const std::vector<SnapshotSection>& sections = download.get_index().sections;
  const std::vector<std::span<const SnapshotSection>> batches = make_batches(sections);
  ReadAhead reads(batches.size(), kBatchesInFlight, [&](std::size_t index) {
    return download.read_sections(batches[index].data() - sections.data(), batches[index].size());
  });
  for (const std::span<const SnapshotSection> batch : batches) {
    KEELKV_ASSIGN_OR_RETURN(const std::string bytes, reads.take_next());
    ByteReader reader(bytes);
    for (const SnapshotSection& section : batch) {
      KEELKV_RETURN_IF_ERROR(receiver.add_section(section.tag, section.checksum,
                                                  reader.read_bytes(section.size_bytes)));
    }
  }
  return {};
}

// Returns `peer`, then the log's other members. If all hold one snapshot and each copy is damaged,
// their intact sections can still add up to a whole.
std::vector<io::PeerAddress> list_sources(const LogOverview& log, const io::PeerAddress& peer) {
  std::vector<io::PeerAddress> sources = {peer};
  std::ranges::remove_copy(log.peers, std::back_inserter(sources), peer);
  sources.push_back(log.local_member);
  return sources;
}

bool is_improvement(const LogExtent& log, Lsn snapshot_lsn) {
  return snapshot_lsn > log.snapshot.lsn ||
         (snapshot_lsn == log.snapshot.lsn && snapshot_lsn != 0 && !log.is_snapshot_intact);
}

}  // namespace

SnapshotSynchronizer::SnapshotSynchronizer(NodeResources& resources)
    : resources_(resources), copy_threads_("snapshot-copy", kCopyThreadCount) {}

void SnapshotSynchronizer::run() {
  while (true) {
    std::this_thread::sleep_for(kPollInterval);
    synchronize_logs();
  }
}

void SnapshotSynchronizer::request_install(ShardId shard, const io::PeerAddress& peer) {
  start_copy(shard, peer, SnapshotOrigin::kInstall);
}

void SnapshotSynchronizer::synchronize_logs() {
  std::map<io::PeerAddress, ExtentMap> peer_logs;
  for (const LogOverview& log : resources_.catalog.list_logs()) {
    for (const io::PeerAddress& peer : log.peers) peer_logs.try_emplace(peer);
  }
  std::erase_if(clients_, [&](const auto& item) { return !peer_logs.contains(item.first); });
  for (auto& [peer, extents] : peer_logs) extents = query_extents(peer);
  copy_archive_holds();

  // The queries can take seconds, so the logs are listed again.
  ++round_count_;
  for (LogOverview& log : resources_.catalog.list_logs()) {
    // A peer whose snapshot cannot be read must not always be the first choice.
    if ((round_count_ + log.extent.shard) % 2 == 0) std::ranges::reverse(log.peers);
    for (const io::PeerAddress& peer : log.peers) {
      synchronize_log(log.extent, peer, peer_logs[peer][log.extent.shard]);
    }
  }
}

void SnapshotSynchronizer::synchronize_log(const LogExtent& log, const io::PeerAddress& peer,
                                           const LogExtent& peer_log) {
  if (are_different_clusters(log.cluster_id, peer_log.cluster_id)) return;
  const Position snapshot = peer_log.snapshot;
  const bool can_trim = log.trim_lsn < log.snapshot.lsn && snapshot.lsn >= log.snapshot.lsn &&
                        peer_log.is_snapshot_intact;
  const bool can_copy =
      is_improvement(log, snapshot.lsn) && !resources_.incoming_snapshots.has_snapshot(log.shard);
  // A peer that missed a forced recovery can hold a snapshot of a discarded history.
  if ((!can_trim && !can_copy) || !resources_.catalog.contains(log.shard, snapshot)) return;
  if (can_trim) std::ignore = resources_.catalog.trim_log(log.shard, snapshot.lsn);
  if (can_copy) start_copy(log.shard, peer, SnapshotOrigin::kCopy);
}

SnapshotSynchronizer::ExtentMap SnapshotSynchronizer::query_extents(const io::PeerAddress& peer) {
  std::unique_ptr<BulkClient>& client = clients_[peer];
  if (!client) client = std::make_unique<BulkClient>(resources_.context, peer);
  const Result<std::vector<LogExtent>> logs = client->call(ListLogs{});
  ExtentMap extents;
  if (!logs) {
    client.reset();
    return extents;
  }
  for (const LogExtent& log : *logs) extents[log.shard] = log;
  return extents;
}

// A node that was added or emptied while a backup was down has no other way to learn of its hold.
void SnapshotSynchronizer::copy_archive_holds() {
  std::optional<ExchangeArchiveHolds> request = resources_.catalog.make_hold_exchange();
  if (!request) return;
  ExchangeArchiveHolds received{request->cluster_id};
  for (auto& [peer, client] : clients_) {
    if (!client) continue;
    if (const auto holds = client->call(*request)) {
      received.holds.insert(received.holds.end(), holds->begin(), holds->end());
    } else {
      client.reset();
    }
  }
  if (const auto holds = resources_.catalog.exchange_holds(received); !holds)
    log_warning("cannot store the holds of archives: {}", holds.error().message);
}

void SnapshotSynchronizer::start_copy(ShardId shard, const io::PeerAddress& peer,
                                      SnapshotOrigin origin) {
  if (!copying_shards_.insert_if_absent(shard)) return;
  copy_threads_.submit([this, shard, peer, origin] {
    const MonotonicTime start_time = MonotonicClock::now();
    if (const Status status = copy_snapshot(shard, peer, origin); !status) {
      log_warning("shard {}: cannot copy the snapshot of {:?}: {}", shard, peer.node,
                  status.error().message);
      std::this_thread::sleep_for(std::max(kMinRetryDelay, MonotonicClock::now() - start_time));
    }
    copying_shards_.erase(shard);
  });
}

Status SnapshotSynchronizer::copy_snapshot(ShardId shard, const io::PeerAddress& peer,
                                           SnapshotOrigin origin) {
  KEELKV_ASSIGN_OR_RETURN(const LogOverview log, resources_.catalog.get_overview(shard));
  KEELKV_ASSIGN_OR_RETURN(
      const auto download,
      SnapshotDownload::open_from(resources_.context, list_sources(log, peer), shard));
  const SnapshotDescription& description = download->get_index().description;
  if (!is_improvement(log.extent, description.lsn)) return {};
  SnapshotReceiver receiver(resources_, shard, origin);
  KEELKV_RETURN_IF_ERROR(transfer_sections(*download, receiver));
  KEELKV_RETURN_IF_ERROR(receiver.store(description));
  ++resources_.counters.copied_snapshot_count;
  reach_injection_point("snapshot_copied");
  return {};
}

}  // namespace keelkv::log
