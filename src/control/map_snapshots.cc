#include "control/map_snapshots.h"

#include "base/logging.h"

namespace keelkv::control {
namespace {

std::vector<io::PeerAddress> list_member_addresses(const log::SessionStatus& status,
                                                   Lsn min_snapshot_lsn = 0) {
  std::vector<io::PeerAddress> addresses;
  addresses.reserve(status.members.size());
  for (const log::MemberStatus& member : status.members) {
    if (member.snapshot_lsn < min_snapshot_lsn) continue;
    addresses.push_back({member.node.name, member.node.site, {member.node.host, member.node.port}});
  }
  return addresses;
}

}  // namespace

Result<MapSnapshot> download_map_snapshot(const io::PeerContext& context,
                                          const std::vector<io::PeerAddress>& members,
                                          Lsn min_lsn) {
  KEELKV_ASSIGN_OR_RETURN(const auto download,
                          log::SnapshotDownload::open(context, members, kSystemShardId, min_lsn));
  return read_map_snapshot(*download);
}

Result<MapSnapshot> read_map_snapshot(log::SnapshotDownload& download) {
  const log::SnapshotIndex& index = download.get_index();
  MapSnapshot snapshot{{index.description.epoch, index.description.lsn}};
  for (std::size_t section = 0; section < index.sections.size(); ++section) {
    KEELKV_ASSIGN_OR_RETURN(const std::string record, download.read_section(section));
    KEELKV_ASSIGN_OR_RETURN(const std::vector<MapChange> changes, decode_map_record(record));
    for (const MapChange& change : changes) snapshot.map.apply_change(change);
  }
  return snapshot;
}

// The only section is a record that turns an empty map into the snapshot's.
void MapSnapshots::upload(const log::SessionStatus& status, MapSnapshot snapshot) {
  run_transfer([this, members = list_member_addresses(status),
                snapshot = std::move(snapshot)]() -> Result<io::Task> {
    log::SnapshotUpload upload(context_, members, kSystemShardId);
    KEELKV_RETURN_IF_ERROR(upload.add_section(0, encode_map_record(snapshot.map.list_records())));
    KEELKV_RETURN_IF_ERROR(
        upload.publish({snapshot.position.lsn, snapshot.position.epoch, get_unix_milliseconds()}));
    return [] {};
  });
}

void MapSnapshots::download(const log::SessionStatus& status,
                            std::function<void(MapSnapshot)> callback) {
  run_transfer([this, members = list_member_addresses(status, /*min_snapshot_lsn=*/1),
                min_lsn = status.snapshot.lsn,
                callback = std::move(callback)]() -> Result<io::Task> {
    KEELKV_ASSIGN_OR_RETURN(MapSnapshot snapshot,
                            download_map_snapshot(context_, members, min_lsn));
    return std::bind_front(callback, std::move(snapshot));
  });
}

void MapSnapshots::run_transfer(std::function<Result<io::Task>()> transfer) {
  is_busy_ = true;
  thread_.submit([this, transfer = std::move(transfer)] {
    loop_.post([this, completion = transfer()]() mutable {
      is_busy_ = false;
      if (completion) return (*completion)();
      log_warning("transfer of a cluster map snapshot failed: {}", completion.error().message);
    });
  });
}

}  // namespace keelkv::control
