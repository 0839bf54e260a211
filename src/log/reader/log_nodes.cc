#include "log/reader/log_nodes.h"

#include "log/snapshot/bulk_client.h"

namespace keelkv::log {
namespace {

class RemoteConnection final : public LogNodeConnection {
 public:
  RemoteConnection(const io::PeerContext& context, const io::PeerAddress& node)
      : client_(context, node) {}

  Status hold_trimming(const HoldTrimming& request) override {
    KEELKV_RETURN_IF_ERROR(client_.call(request));
    return {};
  }

  Result<UnixMilliseconds> read_clock() override { return client_.call(ReadWallClock{}); }

  Result<std::vector<LogExtent>> list_logs() override { return client_.call(ListLogs{}); }

  Result<std::string> read_entries(const ReadEntries& request) override {
    return client_.call(request, BulkClient::kTransferTimeout);
  }

 private:
  BulkClient client_;
};

class RemoteLogNodes final : public LogNodes {
 public:
  explicit RemoteLogNodes(io::PeerContext context) : context_(std::move(context)) {}

  std::unique_ptr<LogNodeConnection> open_connection(const io::PeerAddress& node) override {
    return std::make_unique<RemoteConnection>(context_, node);
  }

  Result<std::unique_ptr<SnapshotDownload>> open_snapshot(
      const std::vector<io::PeerAddress>& members, ShardId shard, Lsn min_lsn) override {
    return SnapshotDownload::open(context_, members, shard, min_lsn);
  }

  UnixMilliseconds read_local_clock() override { return get_unix_milliseconds(); }

 private:
  const io::PeerContext context_;
};

}  // namespace

std::unique_ptr<LogNodes> make_remote_log_nodes(io::PeerContext context) {
  return std::make_unique<RemoteLogNodes>(std::move(context));
}

}  // namespace keelkv::log
