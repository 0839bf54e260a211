// Keeps the target's copy of one source shard up to date, on a thread of its own.
#pragma once

#include <atomic>
#include <future>
#include <stop_token>

#include "migration/expired_field_check.h"
#include "migration/options.h"
#include "migration/source.h"

namespace keelkv::migration {

class ReplicationLink;
class SlotMoveMonitor;
class SlotWriter;
class SourceClock;

// These are totals of all followers.
struct Counters {
  std::atomic<std::uint64_t> loaded_key_count = 0;
  std::atomic<std::uint64_t> write_count = 0;
  std::atomic<bool> has_loaded_shard = false;
  // This increases whenever the source's function libraries may have changed.
  std::atomic<std::uint64_t> library_change_count = 1;
};

class ShardFollower {
 public:
  // `owner_id` is the Control::owner_id of this process.
  ShardFollower(const Options& options, std::uint64_t owner_id, SourceShard shard,
                std::size_t load_thread_count, Counters& counters);
  // Waits for the thread.
  ~ShardFollower() { request_stop(); }

  void request_stop() { stop_source_.request_stop(); }
  const SourceShard& get_shard() const { return shard_; }
  // Returns nullopt while the follower connects or loads a snapshot.
  std::optional<std::int64_t> get_applied_offset() const;
  // Returns the error that has ended the thread, if any. Do not call it again after an error.
  Status poll_status();

 private:
  Status run_sessions();
  // A session lasts for one replication connection. It succeeds if the shard must be reloaded.
  Status run_session();
  Result<Control> allocate_epoch();
  Status reload_slots(ReplicationLink& link, SlotWriter& writer,
                      std::span<const SlotProgress> slots, Origin origin);
  // `monitor` is null for a standalone source.
  Status apply_stream(ReplicationLink& link, SlotWriter& writer, Origin checkpoint,
                      SourceClock& clock, SlotMoveMonitor* monitor);
  Status wait_for_observation(ReplicationLink& link, SlotWriter& writer, SlotMoveMonitor& monitor,
                              std::int64_t offset);
  Status repair_expired_fields(SlotWriter& writer, std::int64_t offset);
  bool is_source_shutting_down();
  Status mark_for_reload();
  void print_event(std::string_view text) const;

  Options options_;
  const std::uint64_t owner_id_;
  const SourceShard shard_;
  const std::size_t load_thread_count_;
  Counters& counters_;
  client::ClusterClient source_;
  client::ClusterClient target_;
  ExpiredFieldCheck field_check_{source_, target_, shard_};
  // `field_check_` has every unchecked deadline of the target.
  bool is_field_check_complete_ = false;
  std::atomic<std::int64_t> applied_offset_ = -1;
  int unfinished_snapshot_count_ = 0;
  std::stop_source stop_source_;
  std::future<Status> result_;
};

}  // namespace keelkv::migration
