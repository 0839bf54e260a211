#pragma once

#include <optional>

#include "log/node/snapshot_receiver.h"
#include "log/snapshot/bulk_messages.h"
#include "log/storage/log_file_reader.h"

namespace keelkv::log {

// Handles the requests of one connection to the bulk service, one at a time. Blocks.
class BulkSession {
 public:
  explicit BulkSession(NodeResources& resources) : resources_(resources) {}

  // Returns the response frame, which is empty if the request has none.
  Result<std::string> handle_frame(std::string_view frame);

  bool has_superseded_upload(MonotonicTime now) const {
    return upload_ && upload_->is_superseded(now);
  }
  bool has_open_snapshot() const { return open_snapshot_ != nullptr && !quarantine_reader_; }

 private:
  Status handle_request(const BeginUpload& request);
  Status handle_request(const UploadSection& request);
  Result<std::monostate> handle_request(const StoreUpload& request);
  Result<std::monostate> handle_request(const TrimLog& request);
  Result<SnapshotIndex> handle_request(const OpenSnapshot& request);
  Result<std::string_view> handle_request(const ReadSections& request);
  Result<std::vector<LogExtent>> handle_request(const ListLogs& request);
  Result<std::string> handle_request(const ReadEntries& request);
  Result<std::monostate> handle_request(const HoldTrimming& request);
  Result<std::vector<ArchiveHold>> handle_request(const ExchangeArchiveHolds& request);
  static Result<UnixMilliseconds> handle_request(const ReadWallClock& request);
  Result<std::vector<SegmentRange>> handle_request(const ListSegments& request);
  Result<std::vector<QuarantineExtent>> handle_request(const ListQuarantinedLogs& request);
  Result<SnapshotIndex> handle_request(const OpenQuarantinedLog& request);
  Result<std::string> handle_request(const ReadQuarantinedEntries& request);
  Result<std::monostate> handle_request(const DiscardQuarantinedLog& request);

  std::unexpected<Error> report_read_error(const Error& error);

  NodeResources& resources_;
  std::optional<SnapshotReceiver> upload_;
  ShardId open_shard_ = 0;
  SnapshotHandle open_snapshot_;
  std::optional<SnapshotFileReader> reader_;
  std::optional<LogFileReader> quarantine_reader_;
};

}  // namespace keelkv::log
