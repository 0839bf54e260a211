#include "migration/replication_link.h"

#include <absl/strings/str_split.h>
#include <fcntl.h>

#include "base/thread_start.h"
#include "base/types.h"
#include "rdb/mapped_file.h"
#include "resp/numbers.h"

namespace keelkv::migration {
namespace {

constexpr Duration kHandshakeTimeout = 5s;
// This is the default of the source's repl-timeout. An idle primary sends PING every 10 s.
constexpr Duration kInputTimeout = 60s;
constexpr Duration kAcknowledgementInterval = 100ms;
constexpr std::size_t kMaxReadBytes = 4 * kMiB;
constexpr std::size_t kMaxLineBytes = 1024;
constexpr std::uint64_t kMinFreedBytes = 16 * kMiB;
// Earlier versions replicate relative deadlines and whole scripts.
constexpr std::int64_t kMinMajorVersion = 7;

}  // namespace

ReplicationLink::ReplicationLink(const Options& options, const io::Endpoint& primary,
                                 std::stop_token stop_token)
    : options_(options),
      primary_(primary),
      stop_token_(std::move(stop_token)),
      connection_(loop_, primary, {options.source.credentials}) {}

Result<ReplicationInfo> ReplicationLink::connect() {
  spool_file_ = io::FileDescriptor(
      ::open(options_.spool_directory.c_str(), O_TMPFILE | O_RDWR | O_CLOEXEC, 0600));
  if (!spool_file_.is_valid()) {
    return make_system_error(errno, "create a file in " + options_.spool_directory);
  }
  Result<resp::Reply> configuration;
  Result<resp::Reply> info;
  connection_.send_command({"REPLCONF", "capa", "eof", "capa", "psync2"}, configuration);
  // Without a version, Valkey refuses to send field deadlines. Redis rejects the option.
  Result<resp::Reply> ignored_reply;
  connection_.send_command({"REPLCONF", "version", "9.1.0"}, ignored_reply);
  connection_.send_command({"INFO"}, info);
  if (!loop_.run_until([this] { return connection_.is_idle(); },
                       MonotonicClock::now() + kHandshakeTimeout)) {
    connection_.handle_close({ErrorCode::kTimeout, "the replication handshake timed out"});
  }
  KEELKV_RETURN_IF_ERROR(std::move(configuration));
  KEELKV_ASSIGN_OR_RETURN(const resp::Reply reply, std::move(info));
  const std::string_view version = find_info_field(reply.text, "redis_version");
  if (resp::parse_int64(version.substr(0, version.find('.'))).value_or(0) < kMinMajorVersion) {
    return make_error(ErrorCode::kUnsupportedVersion,
                      "{} has version {:?}, and --follow needs {}.0 or later",
                      io::format_endpoint(primary_), version, kMinMajorVersion);
  }
  return parse_replication_info(reply.text, primary_);
}

Result<ReplicationLink::StreamStart> ReplicationLink::start_stream(
    const std::string& replication_id, std::int64_t offset) {
  KEELKV_RETURN_IF_ERROR(connection_.get_status());
  connection_.set_raw_input_handler([this](std::string_view input) { append_input(input); });
  connection_.send_without_reply(
      replication_id.empty()
          ? client::Command{"PSYNC", "?", "-1"}
          : client::Command{"PSYNC", replication_id, std::to_string(offset + 1)});
  KEELKV_ASSIGN_OR_RETURN(receiver_, try_start_thread([this](const std::stop_token& stop_token) {
                            run_receiver(stop_token);
                          }));

  KEELKV_ASSIGN_OR_RETURN(const std::string line, read_line());
  const std::vector<std::string> words = absl::StrSplit(line, ' ');
  if (words.size() == 2 && words[0] == "+CONTINUE" && words[1] == replication_id) {
    start_offset_ = offset;
    set_stream_position(read_position_);
    return StreamStart{replication_id, offset};
  }
  if (words.size() == 3 && words[0] == "+FULLRESYNC" && resp::parse_int64(words[2])) {
    start_offset_ = *resp::parse_int64(words[2]);
    return StreamStart{words[1], start_offset_, true};
  }
  // CONTINUE with another ID follows a failover since connect().
  const bool is_transient = words[0] == "+CONTINUE" || words[0] == "-NOMASTERLINK" ||
                            words[0] == "-LOADING" || words[0] == "-BUSY";
  return make_error(is_transient ? ErrorCode::kUnavailable : ErrorCode::kPermissionDenied,
                    "{} answered PSYNC with {:?}", io::format_endpoint(primary_), line);
}

void ReplicationLink::set_stream_position(std::uint64_t position) {
  const std::lock_guard lock(mutex_);
  stream_position_ = position;
}

std::int64_t ReplicationLink::get_received_offset() {
  const std::lock_guard lock(mutex_);
  if (!stream_position_) return -1;
  return start_offset_ + static_cast<std::int64_t>(spool_size_ - *stream_position_);
}

Status ReplicationLink::get_status() {
  const std::lock_guard lock(mutex_);
  return receiver_status_;
}

void ReplicationLink::run_receiver(const std::stop_token& stop_token) {
  const auto has_failed = [this] { return connection_.is_closed() || !spool_status_; };
  last_input_time_ = MonotonicClock::now();
  while (!stop_token.stop_requested() &&
         !loop_.run_until(has_failed, MonotonicClock::now() + kAcknowledgementInterval)) {
    if (const std::int64_t offset = acknowledged_offset_; offset >= 0) {
      connection_.send_without_reply({"REPLCONF", "ACK", std::to_string(offset)});
    }
    if (MonotonicClock::now() > last_input_time_ + kInputTimeout) {
      connection_.handle_close({ErrorCode::kTimeout, "the replication stream timed out"});
    }
  }
  const std::lock_guard lock(mutex_);
  receiver_status_ = spool_status_ ? connection_.get_status() : spool_status_;
  has_changed_.notify_one();
}

void ReplicationLink::append_input(std::string_view input) {
  while (!input.empty() && spool_status_) {
    const ssize_t size = ::write(spool_file_.get(), input.data(), input.size());
    if (size < 0) {
      spool_status_ = make_system_error(errno, "write a file in " + options_.spool_directory);
      return;
    }
    input.remove_prefix(size);
    const std::lock_guard lock(mutex_);
    spool_size_ += size;
  }
  last_input_time_ = MonotonicClock::now();
  has_changed_.notify_one();
}

Result<std::uint64_t> ReplicationLink::wait_for_size(std::uint64_t min_size) {
  std::unique_lock lock(mutex_);
  has_changed_.wait(lock, stop_token_,
                    [&] { return spool_size_ >= min_size || !receiver_status_; });
  if (stop_token_.stop_requested())
    return make_error(ErrorCode::kCancelled, "the link was stopped");
  if (spool_size_ < min_size) return std::unexpected(receiver_status_.error());
  return spool_size_;
}

Status ReplicationLink::read_range(std::uint64_t offset, std::size_t size,
                                   std::string& buffer) const {
  buffer.resize(buffer.size() + size);
  if (::pread(spool_file_.get(), buffer.data() + buffer.size() - size, size, offset) !=
      static_cast<ssize_t>(size)) {
    return make_system_error(errno, "read a file in " + options_.spool_directory);
  }
  return {};
}

// Skips the empty lines that a primary sends while it prepares a snapshot.
Result<std::string> ReplicationLink::read_line() {
  std::string line;
  while (!line.ends_with("\r\n") && line.size() < kMaxLineBytes) {
    KEELKV_RETURN_IF_ERROR(wait_for_size(read_position_ + 1));
    KEELKV_RETURN_IF_ERROR(read_range(read_position_++, 1, line));
    if (line == "\n") line.clear();
  }
  line.resize(line.size() - 2);
  return line;
}

// After a delimiter, the primary sends nothing more before an acknowledgement.
Status ReplicationLink::wait_for_snapshot(SnapshotExtent& extent, std::size_t min_bytes) {
  const std::size_t delimiter_bytes = extent.delimiter.size();
  const std::uint64_t other_bytes = read_position_ + delimiter_bytes;
  while (!extent.is_complete && extent.received_bytes < min_bytes) {
    KEELKV_ASSIGN_OR_RETURN(const std::uint64_t spool_size,
                            wait_for_size(other_bytes + extent.received_bytes + 1));
    extent.received_bytes = spool_size - other_bytes;
    if (delimiter_bytes == 0) {
      extent.received_bytes = std::min(extent.received_bytes, extent.declared_bytes);
      extent.is_complete = extent.received_bytes == extent.declared_bytes;
    } else {
      std::string suffix;
      KEELKV_RETURN_IF_ERROR(read_range(spool_size - delimiter_bytes, delimiter_bytes, suffix));
      extent.is_complete = suffix == extent.delimiter;
    }
  }
  if (!extent.is_complete) return {};
  set_stream_position(other_bytes + extent.received_bytes);
  acknowledge_offset(0);
  return {};
}

// The header is "$<size>", or "$EOF:<delimiter>" if the primary does not save the snapshot first.
Status ReplicationLink::receive_snapshot(
    const std::function<Status(const rdb::GrowingFile&)>& load) {
  constexpr std::string_view kDelimiterPrefix = "$EOF:";
  KEELKV_ASSIGN_OR_RETURN(const std::string header, read_line());
  const std::int64_t size =
      header.starts_with('$') ? resp::parse_int64(header.substr(1)).value_or(0) : 0;
  SnapshotExtent extent;
  if (header.starts_with(kDelimiterPrefix)) {
    extent.delimiter = header.substr(kDelimiterPrefix.size());
  } else if (size > 0) {
    extent.declared_bytes = size;
  } else {
    return make_error(ErrorCode::kUnavailable, "{} sent {:?} instead of a snapshot",
                      io::format_endpoint(primary_), header);
  }
  std::vector<rdb::MappedFile> mappings;
  KEELKV_RETURN_IF_ERROR(load([&](std::size_t min_bytes) -> Result<rdb::FilePrefix> {
    KEELKV_RETURN_IF_ERROR(wait_for_snapshot(extent, min_bytes));
    const std::uint64_t end_position = read_position_ + extent.received_bytes;
    if (mappings.empty() || mappings.back().get_contents().size() < end_position) {
      KEELKV_ASSIGN_OR_RETURN(rdb::MappedFile mapping,
                              rdb::MappedFile::map_descriptor(
                                  spool_file_.get(), options_.spool_directory, 2 * end_position));
      mappings.push_back(std::move(mapping));
    }
    return rdb::FilePrefix{
        mappings.back().get_contents().substr(read_position_, extent.received_bytes),
        extent.is_complete};
  }));
  read_position_ += extent.received_bytes + extent.delimiter.size();
  return {};
}

Status ReplicationLink::read_stream(std::string& buffer, bool should_wait) {
  KEELKV_ASSIGN_OR_RETURN(const std::uint64_t spool_size,
                          wait_for_size(read_position_ + (should_wait ? 1 : 0)));
  const std::size_t size = std::min(spool_size - read_position_, kMaxReadBytes);
  KEELKV_RETURN_IF_ERROR(read_range(read_position_, size, buffer));
  read_position_ += size;
  if (read_position_ - freed_bytes_ < kMinFreedBytes) return {};
  freed_bytes_ = read_position_;
  if (::fallocate(spool_file_.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0, freed_bytes_) !=
      0) {
    return make_system_error(errno, "free a part of a file in " + options_.spool_directory);
  }
  return {};
}

}  // namespace keelkv::migration
