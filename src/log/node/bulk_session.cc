#include "log/node/bulk_session.h"

#include "base/injection.h"
#include "io/peer_handshake.h"

namespace keelkv::log {
namespace {

std::unexpected<Error> make_sequence_error(std::string_view request, std::string_view required) {
  return make_error(ErrorCode::kInvalidArgument, "{} without a preceding {}", request, required);
}

}  // namespace

Result<std::string> BulkSession::handle_frame(std::string_view frame) {
  KEELKV_ASSIGN_OR_RETURN(const BulkRequest request, decode<BulkRequest>(frame));
  return std::visit(
      [this]<typename Request>(const Request& alternative) -> Result<std::string> {
        auto response = handle_request(alternative);
        if (!response) {
          upload_.reset();  // Its file may fill the disk, and the client may close much later.
          return std::unexpected(std::move(response).error());
        }
        if constexpr (requires { typename Request::Response; }) {
          return encode_response(response);
        } else {
          return std::string();
        }
      },
      request);
}

Status BulkSession::handle_request(const BeginUpload& request) {
  KEELKV_RETURN_IF_ERROR(resources_.catalog.describe_log(request.shard));
  upload_.emplace(resources_, request.shard, SnapshotOrigin::kUpload);
  return {};
}

Status BulkSession::handle_request(const UploadSection& request) {
  if (!upload_) return make_sequence_error("UploadSection", "BeginUpload");
  return upload_->add_section(request.tag, request.checksum, request.bytes);
}

Result<std::monostate> BulkSession::handle_request(const StoreUpload& request) {
  if (!upload_) return make_sequence_error("StoreUpload", "BeginUpload");
  KEELKV_RETURN_IF_ERROR(upload_->store(request.description));
  upload_.reset();
  return std::monostate();
}

Result<std::monostate> BulkSession::handle_request(const TrimLog& request) {
  KEELKV_RETURN_IF_ERROR(resources_.catalog.trim_log(request.shard, request.lsn));
  KEELKV_RETURN_IF_ERROR(resources_.catalog.wait_until_synced());
  reach_injection_point("log_trimmed");
  return std::monostate();
}

Result<SnapshotIndex> BulkSession::handle_request(const OpenSnapshot& request) {
  open_shard_ = request.shard;
  KEELKV_ASSIGN_OR_RETURN(open_snapshot_,
                          resources_.catalog.open_snapshot(request.shard, request.index_checksum));
  // The index must not queue behind rate-limited sections, because this request has a short
  // timeout.
  auto reader = SnapshotFileReader::open(resources_.file_system, open_shard_, *open_snapshot_);
  if (!reader) return report_read_error(reader.error());
  KEELKV_RETURN_IF_ERROR(reader->reopen_file(*resources_.rebuild_files));
  reader_ = *std::move(reader);
  return reader_->get_index();
}

Result<std::string_view> BulkSession::handle_request(const ReadSections& request) {
  if (!reader_) return make_sequence_error("ReadSections", "OpenSnapshot");
  const Result<std::string_view> bytes = reader_->read_sections(request.first_index, request.count);
  if (!bytes) return report_read_error(bytes.error());
  resources_.counters.snapshot_read_bytes += bytes->size();
  return *bytes;
}

Result<std::vector<LogExtent>> BulkSession::handle_request(const ListLogs& /*request*/) {
  return resources_.catalog.list_durable_extents();
}

Result<std::string> BulkSession::handle_request(const ReadEntries& request) {
  return resources_.catalog.read_entries(request);
}

Result<std::monostate> BulkSession::handle_request(const HoldTrimming& request) {
  KEELKV_RETURN_IF_ERROR(resources_.catalog.hold_trimming(request));
  return std::monostate();
}

Result<std::vector<ArchiveHold>> BulkSession::handle_request(const ExchangeArchiveHolds& request) {
  return resources_.catalog.exchange_holds(request);
}

Result<UnixMilliseconds> BulkSession::handle_request(const ReadWallClock& /*request*/) {
  return get_unix_milliseconds();
}

Result<std::vector<SegmentRange>> BulkSession::handle_request(const ListSegments& request) {
  return resources_.catalog.list_segments(request);
}

Result<std::vector<QuarantineExtent>> BulkSession::handle_request(
    const ListQuarantinedLogs& /*request*/) {
  return resources_.catalog.list_quarantined_logs();
}

Result<SnapshotIndex> BulkSession::handle_request(const OpenQuarantinedLog& request) {
  KEELKV_ASSIGN_OR_RETURN(const LogManifest log,
                          resources_.catalog.get_quarantined_log(request.id));
  quarantine_reader_.emplace(resources_.file_system, log);
  if (!log.snapshot) return SnapshotIndex{};
  open_shard_ = log.shard;
  open_snapshot_ = std::make_shared<SnapshotDescriptor>(*log.snapshot);
  KEELKV_ASSIGN_OR_RETURN(
      reader_, SnapshotFileReader::open(*resources_.rebuild_files, log.shard, *log.snapshot));
  return reader_->get_index();
}

Result<std::string> BulkSession::handle_request(const ReadQuarantinedEntries& /*request*/) {
  if (!quarantine_reader_)
    return make_sequence_error("ReadQuarantinedEntries", "OpenQuarantinedLog");
  return quarantine_reader_->read_entries(kMiB);
}

Result<std::monostate> BulkSession::handle_request(const DiscardQuarantinedLog& request) {
  resources_.catalog.discard_quarantined_log(request.id);
  KEELKV_RETURN_IF_ERROR(resources_.catalog.wait_until_synced());
  return std::monostate();
}

std::unexpected<Error> BulkSession::report_read_error(const Error& error) {
  if (error.code != ErrorCode::kInvalidArgument) {
    resources_.catalog.report_corrupt_snapshot(open_shard_, open_snapshot_->file_id, error);
  }
  return std::unexpected(error);
}

}  // namespace keelkv::log
