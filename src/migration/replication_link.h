// The replica's side of the replication protocol of Redis and Valkey.
#pragma once

#include <atomic>
#include <condition_variable>
#include <mutex>
#include <thread>

#include "client/connection.h"
#include "migration/options.h"
#include "migration/source.h"
#include "rdb/file_reader.h"

namespace keelkv::migration {

// A thread copies all input to an unnamed spool file and sends acknowledgements, so a slow target
// neither fills the primary's output buffer nor makes it time out.
class ReplicationLink {
 public:
  // A request on `stop_token` ends every wait with ErrorCode::kCancelled.
  ReplicationLink(const Options& options, const io::Endpoint& primary, std::stop_token stop_token);

  // Call it first.
  Result<ReplicationInfo> connect();

  struct StreamStart {
    std::string replication_id;
    std::int64_t offset = 0;
    bool has_snapshot = false;
  };
  // Asks for the writes after `offset`, or for a snapshot if `replication_id` is empty. The primary
  // may answer with a snapshot in either case.
  Result<StreamStart> start_stream(const std::string& replication_id, std::int64_t offset);
  // Passes the snapshot to `load` as it arrives. `load` must wait for all of it, or fail.
  Status receive_snapshot(const std::function<Status(const rdb::GrowingFile&)>& load);
  // Appends the next bytes of the stream to `buffer`. With `should_wait`, there is at least one.
  Status read_stream(std::string& buffer, bool should_wait);
  // Returns the offset at which the received stream ends, or -1 before the stream has begun.
  // Thread-safe.
  std::int64_t get_received_offset();
  // Returns the error that has ended the connection, even if input remains. Thread-safe.
  Status get_status();

  // FAILOVER promotes a replica whose offset equals the primary's, and SHUTDOWN waits for that.
  // Unless `is_exact`, the link reports one byte more. No command is that short, so the offsets are
  // never equal, and WAIT counts the link for the same writes.
  void acknowledge_offset(std::int64_t offset, bool is_exact = false) {
    acknowledged_offset_ = offset + (is_exact ? 0 : 1);
  }

 private:
  // This describes a snapshot that starts at `read_position_`.
  struct SnapshotExtent {
    // If this is empty, the snapshot has `declared_bytes`.
    std::string delimiter;
    std::uint64_t declared_bytes = 0;
    std::uint64_t received_bytes = 0;
    bool is_complete = false;
  };

  void set_stream_position(std::uint64_t position);
  void run_receiver(const std::stop_token& stop_token);
  void append_input(std::string_view input);
  // Returns the size of the spool file, once it is at least `min_size`.
  Result<std::uint64_t> wait_for_size(std::uint64_t min_size);
  Status read_range(std::uint64_t offset, std::size_t size, std::string& buffer) const;
  Result<std::string> read_line();
  Status wait_for_snapshot(SnapshotExtent& extent, std::size_t min_bytes);

  const Options& options_;
  const io::Endpoint primary_;
  const std::stop_token stop_token_;
  io::FileDescriptor spool_file_;
  std::uint64_t read_position_ = 0;
  std::uint64_t freed_bytes_ = 0;
  std::int64_t start_offset_ = 0;
  // Nothing is acknowledged while this is negative.
  std::atomic<std::int64_t> acknowledged_offset_ = -1;

  // These belong to `receiver_` once it runs.
  io::EventLoop loop_;
  client::Connection connection_;
  MonotonicTime last_input_time_;
  Status spool_status_;

  std::mutex mutex_;
  std::condition_variable_any has_changed_;
  std::uint64_t spool_size_ = 0;
  // This is the position in the spool file that corresponds to `start_offset_`.
  std::optional<std::uint64_t> stream_position_;
  Status receiver_status_;

  std::jthread receiver_;
};

}  // namespace keelkv::migration
