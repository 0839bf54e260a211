// Stores snapshots of the ClusterMap on the system log's members, and fetches them.
#pragma once

#include <functional>
#include <vector>

#include "control/cluster_map.h"
#include "io/peer_channel.h"
#include "io/thread_pool.h"
#include "log/client/log_session.h"
#include "log/snapshot/snapshot_client.h"

namespace keelkv::control {

struct MapSnapshot {
  log::Position position;
  ClusterMap map;
};

Result<MapSnapshot> read_map_snapshot(log::SnapshotDownload& download);

// Blocks until it has a snapshot with an LSN of at least `min_lsn`, or fails.
Result<MapSnapshot> download_map_snapshot(const io::PeerContext& context,
                                          const std::vector<io::PeerAddress>& members, Lsn min_lsn);

// Runs one transfer at a time. Failures are logged, and the caller retries.
class MapSnapshotStore {
 public:
  virtual ~MapSnapshotStore() = default;

  virtual bool is_busy() const = 0;

  // Precondition of both: !is_busy(). `callback` runs later, and only after a success.
  virtual void upload(const log::SessionStatus& status, MapSnapshot snapshot) = 0;
  virtual void download(const log::SessionStatus& status,
                        std::function<void(MapSnapshot)> callback) = 0;
};

// Transfers the snapshots on a background thread, and runs the callbacks on `loop`.
class MapSnapshots final : public MapSnapshotStore {
 public:
  MapSnapshots(io::EventLoop& loop, io::PeerContext context)
      : loop_(loop), context_(std::move(context)) {}

  bool is_busy() const override { return is_busy_; }
  void upload(const log::SessionStatus& status, MapSnapshot snapshot) override;
  void download(const log::SessionStatus& status,
                std::function<void(MapSnapshot)> callback) override;

 private:
  // `transfer` returns what remains to be done on the loop.
  void run_transfer(std::function<Result<io::Task>()> transfer);

  io::EventLoop& loop_;
  const io::PeerContext context_;
  bool is_busy_ = false;
  io::ThreadPool thread_{"map-snapshot", 1};
};

}  // namespace keelkv::control
