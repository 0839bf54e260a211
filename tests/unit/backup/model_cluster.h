// A cluster as the archiver sees it: three log nodes whose logs have real entries, snapshots and
// slot moves, on a virtual clock. It remembers when each key was really written.
#pragma once

#include <array>
#include <functional>
#include <random>
#include <set>

#include "backup/log_extents.h"
#include "control/cluster_map.h"
#include "log/node/trim_holds.h"
#include "shard/causes.h"
#include "shard/slot_ownership.h"
#include "store/database.h"

namespace keelkv::backup {

class ModelRandom {
 public:
  explicit ModelRandom(std::uint64_t seed) : engine_(seed) {}

  // Both ends are inclusive.
  std::int64_t draw_integer(std::int64_t min, std::int64_t max) {
    return min + static_cast<std::int64_t>(draw_index(max - min + 1));
  }
  std::uint64_t draw_index(std::uint64_t count) { return engine_() % count; }
  bool draw_chance(std::uint64_t percent) { return draw_index(100) < percent; }

  auto& draw_element(auto& container) {
    return *std::next(container.begin(), static_cast<std::ptrdiff_t>(draw_index(container.size())));
  }

 private:
  std::mt19937_64 engine_;
};

class ModelCluster final : public LogNodes {
 public:
  static constexpr std::size_t kNodeCount = 3;
  static constexpr UnixMilliseconds kHourMs = 3'600'000;

  // Each write is sent and sealed at `time`, and acknowledged a millisecond later.
  struct KeyVersion {
    UnixMilliseconds time = 0;
    std::optional<std::string> value;
  };

  ModelCluster(ModelRandom& random, bool has_wrong_timestamps);

  UnixMilliseconds get_time() const { return now_; }
  static std::set<io::PeerAddress> list_addresses();
  ShardId find_owner(Slot slot) const;
  const std::vector<UnixMilliseconds>& get_move_times() const { return move_times_; }
  // Every key's first version is its absence, before time 0.
  const std::map<std::string, std::vector<KeyVersion>>& get_history() const { return history_; }

  void advance_time(UnixMilliseconds duration_ms) { now_ += duration_ms; }
  // The log nodes then report no cluster ID, as those of 0.3.0 do.
  void omit_cluster_id() { reports_cluster_id_ = false; }
  // Later records then have no digest prefix, like those below cluster version 3.
  void omit_digest_prefixes() { has_digest_prefixes_ = false; }
  bool has_digest_prefixes() const { return has_digest_prefixes_; }
  // From now on, each shard's clock has a constant error, and slot moves have causes.
  void enable_transactions(UnixMilliseconds max_clock_error_ms) {
    max_clock_error_ms_ = max_clock_error_ms;
  }
  // The later entries of all logs have this epoch.
  void set_epoch(Epoch epoch) { epoch_ = epoch; }
  // These slots do not move.
  void set_locked_slots(const SlotSet& slots) { locked_slots_ = slots; }
  // `write` runs on the owner of `slot`, and gets the position of its record.
  void write_record(Slot slot, const std::function<void(store::Transaction&, shard::Cause)>& write);
  void write_key();
  void replicate_logs();
  // Also trims every log, and deletes those of removed shards, as far as the holds allow.
  void take_snapshot();
  void add_shard();
  void move_slots();
  void remove_shard();
  // The index kNodeCount stops no node.
  void set_stopped_node(std::size_t node_index) { stopped_node_ = node_index; }
  void set_reachable(bool is_reachable) { is_reachable_ = is_reachable; }
  // Only one clock is wrong at a time. The index kNodeCount selects the archiver's, which also
  // follows that of node 0, as if they shared a machine.
  void set_wrong_clock(std::size_t clock_index, UnixMilliseconds offset_ms);
  // Corrects a log node's clock if another node is stopped, because two clocks have no majority.
  void restore_clock_majority();

  std::unique_ptr<LogNodeConnection> open_connection(const io::PeerAddress& node) override;
  Result<std::unique_ptr<log::SnapshotDownload>> open_snapshot(
      const std::vector<io::PeerAddress>& members, ShardId shard, Lsn min_lsn) override;
  UnixMilliseconds read_local_clock() override {
    return now_ + clock_offsets_[kNodeCount] + clock_offsets_[0];
  }

 private:
  class Connection;

  struct Log {
    std::vector<std::string> entries;  // Each has one record, so entry i has LSN i + 1.
    // An element is empty once deleted.
    std::array<std::optional<log::LogExtent>, kNodeCount> members;
    log::SnapshotIndex snapshot_index;
    std::vector<std::string> snapshot_sections;
  };

  struct Shard {
    explicit Shard(std::vector<SlotRange> slots) : ownership(std::move(slots)) {}

    store::Database database;
    shard::SlotOwnership ownership;
  };

  MonotonicTime get_elapsed_time() const { return MonotonicTime(1ms * now_); }
  UnixMilliseconds draw_timestamp_error();
  UnixMilliseconds get_clock_error(ShardId id);
  void create_log(ShardId id);
  control::ShardRecord create_shard(const std::vector<SlotRange>& slots);
  void append_record(ShardId id, std::string_view record, UnixMilliseconds timestamp_error_ms);
  void change_map(const std::vector<control::MapChange>& changes);
  void run_transaction(ShardId id, UnixMilliseconds timestamp_error_ms,
                       const std::function<void(store::Transaction&, Lsn)>& function);
  void transfer_slots(ShardId source, ShardId target, const SlotSet& slots);
  void write_snapshot(ShardId id, Log& log);

  ModelRandom& random_;
  const bool has_wrong_timestamps_;
  bool reports_cluster_id_ = true;
  bool has_digest_prefixes_ = true;
  UnixMilliseconds now_ = 1'800'000'000'000;
  std::array<UnixMilliseconds, kNodeCount + 1> clock_offsets_{};
  UnixMilliseconds max_clock_error_ms_ = 0;
  std::map<ShardId, UnixMilliseconds> clock_errors_ms_;
  Epoch epoch_ = 1;
  SlotSet locked_slots_;
  std::size_t stopped_node_ = kNodeCount;
  bool is_reachable_ = true;
  std::array<log::TrimHolds, kNodeCount> holds_;
  control::ClusterMap map_;
  std::map<ShardId, Log> logs_;
  std::map<ShardId, Shard> shards_;
  shard::MoveId last_move_id_ = 0;
  std::vector<UnixMilliseconds> move_times_;
  std::map<std::string, std::vector<KeyVersion>> history_;
};

}  // namespace keelkv::backup
