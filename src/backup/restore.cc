#include "backup/restore.h"

#include <mutex>
#include <set>

#include "backup/replay_plan.h"
#include "backup/system_log_replay.h"
#include "backup/timestamps.h"
#include "base/logging.h"
#include "base/parallel.h"
#include "commands/scripting/stored_code.h"
#include "control/map_snapshots.h"
#include "rdb/cluster_importer.h"
#include "shard/divergence_monitor.h"
#include "shard/slot_ownership.h"
#include "shard/snapshot_format.h"

namespace keelkv::backup {
namespace {

namespace scripting = commands::scripting;

constexpr std::size_t kScanCount = 1000;

struct ShardTask {
  ReplayPlan plan;
  std::vector<SlotRange> initial_slots;
  // Set in the first pass. A move has frozen these slots, and its target may own them already.
  SlotSet frozen_slots;
};

Result<std::unique_ptr<store::Database>> load_base(Archive& archive, const ReplayPlan& plan) {
  if (!plan.snapshot) return std::make_unique<store::Database>();
  KEELKV_ASSIGN_OR_RETURN(const auto download, archive.open_snapshot(plan.shard, *plan.snapshot));
  std::atomic<std::uint32_t> percent = 0;
  return shard::load_database(*download, shard::kSnapshotLaneCount, percent, {});
}

Result<std::unique_ptr<store::Database>> rebuild_shard(Archive& archive, const ReplayPlan& plan) {
  KEELKV_ASSIGN_OR_RETURN(std::unique_ptr<store::Database> database, load_base(archive, plan));
  Lsn mismatch_lsn = 0;
  KEELKV_RETURN_IF_ERROR(replay_entries(archive, plan, [&](const log::EntryView& entry) {
    Status status;
    entry.for_each_record([&](Lsn lsn, std::string_view record) {
      if (!status || record.empty()) return;
      if (!shard::is_digest_record(record)) {
        status = database->apply_record(record);
      } else {
        mismatch_lsn = record == shard::encode_digest_record(database->get_digest()) ? 0 : lsn;
      }
    });
    while (database->has_background_work()) database->run_background_step();
    return status;
  }));
  // As on a replica, the log is the source of truth.
  if (mismatch_lsn != 0) {
    log_warning("shard {}: the primary's state differed from its log at lsn {}", plan.shard,
                mismatch_lsn);
  }
  return database;
}

// Calls `function` in a read-only transaction that expires nothing.
template <typename Function>
auto read_database(store::Database& database, Function function) {
  store::Transaction& transaction = database.begin({.mode = store::TransactionMode::kReplica});
  auto result = function(transaction);
  std::ignore = transaction.finish();
  return result;
}

Status visit_slot_keys(store::Database& database, Slot slot,
                       const std::function<Status(const store::Key&)>& visit) {
  std::uint64_t cursor = 0;
  do {
    KEELKV_RETURN_IF_ERROR(read_database(database, [&](store::Transaction& transaction) -> Status {
      std::vector<store::ScannedKey> keys;
      cursor = transaction.scan_keys(cursor, kScanCount, keys, slot);
      for (const store::ScannedKey& key : keys) {
        KEELKV_RETURN_IF_ERROR(visit(transaction.open(key.name)));
      }
      return {};
    }));
  } while (cursor != 0);
  return {};
}

class Restore {
 public:
  Restore(Archive& archive, const RestoreOptions& options) : archive_(archive), options_(options) {}

  Result<RestoreSummary> run() {
    KEELKV_RETURN_IF_ERROR(plan_shards());
    if (options_.target) {
      KEELKV_RETURN_IF_ERROR(
          rdb::ClusterImporter(*options_.target).connect(options_.allows_existing_keys));
    }
    KEELKV_RETURN_IF_ERROR(
        run_in_parallel(tasks_.size(), options_.concurrent_shard_count,
                        [this](std::size_t index) { return restore_served_slots(tasks_[index]); }));
    for (const ShardTask& task : tasks_) KEELKV_RETURN_IF_ERROR(restore_frozen_slots(task));
    if (!restored_slots_.all()) return make_ownership_error(~restored_slots_, "no owner");
    KEELKV_RETURN_IF_ERROR(write_code());
    return summary_;
  }

 private:
  Status plan_shards() {
    KEELKV_ASSIGN_OR_RETURN(const Catalog catalog, archive_.read_catalog());
    const std::optional<TimeRange> range = find_restorable_range(catalog);
    if (!options_.time && !range) {
      return make_error(ErrorCode::kNotFound, "the first backup is not complete yet");
    }
    summary_.time = options_.time ? *options_.time : range->latest;
    KEELKV_ASSIGN_OR_RETURN(const control::ClusterMap map, replay_map(catalog));
    for (const auto& [id, shard] : map.shards) {
      if (shard.state != control::ShardState::kActive) continue;
      KEELKV_ASSIGN_OR_RETURN(ReplayPlan plan, plan_replay(archive_, catalog, id, summary_.time));
      tasks_.push_back({std::move(plan), shard.initial_slots});
    }
    if (!tasks_.empty()) return {};
    return make_error(ErrorCode::kNotFound, "the cluster had no shard at {}; it was created at {}",
                      format_timestamp(summary_.time), format_timestamp(catalog.creation_time));
  }

  Result<control::ClusterMap> replay_map(const Catalog& catalog) {
    KEELKV_ASSIGN_OR_RETURN(const ReplayPlan plan,
                            plan_replay(archive_, catalog, kSystemShardId, summary_.time));
    control::ClusterMap map;
    if (plan.snapshot) {
      KEELKV_ASSIGN_OR_RETURN(const auto download,
                              archive_.open_snapshot(kSystemShardId, *plan.snapshot));
      KEELKV_ASSIGN_OR_RETURN(control::MapSnapshot snapshot, control::read_map_snapshot(*download));
      map = std::move(snapshot.map);
    }
    KEELKV_RETURN_IF_ERROR(replay_entries(archive_, plan, [&](const log::EntryView& entry) {
      return apply_system_entry(entry, map);
    }));
    return map;
  }

  Status restore_served_slots(ShardTask& task) {
    KEELKV_ASSIGN_OR_RETURN(const auto database, rebuild_shard(archive_, task.plan));
    shard::SlotOwnership ownership(task.initial_slots);
    read_database(*database, [&](store::Transaction& transaction) {
      collect_code(transaction);
      return ownership.load(transaction);
    });
    const SlotSet& served_slots = ownership.get_served_slots();
    task.frozen_slots = make_slot_set(ownership.get_state().owned_slots) & ~served_slots;
    return write_slots(task.plan.shard, *database, served_slots);
  }

  Status restore_frozen_slots(const ShardTask& task) {
    const SlotSet slots = task.frozen_slots & ~restored_slots_;
    if (slots.none()) return {};
    KEELKV_ASSIGN_OR_RETURN(const auto database, rebuild_shard(archive_, task.plan));
    return write_slots(task.plan.shard, *database, slots);
  }

  Status write_slots(ShardId shard, store::Database& database, const SlotSet& slots) {
    KEELKV_RETURN_IF_ERROR(claim_slots(slots));
    KEELKV_ASSIGN_OR_RETURN(const auto importer, connect_importer());
    std::uint64_t key_count = 0;
    for (Slot slot = 0; slot < kSlotCount; ++slot) {
      if (!slots[slot]) continue;
      KEELKV_RETURN_IF_ERROR(visit_slot_keys(database, slot, [&](const store::Key& key) {
        ++key_count;
        return importer ? importer->add_key(key) : Status();
      }));
    }
    if (importer) KEELKV_RETURN_IF_ERROR(importer->finish());
    log_info("shard {}: {} keys", shard, key_count);
    const std::lock_guard lock(mutex_);
    summary_.key_count += key_count;
    summary_.expired_key_count += importer ? importer->get_expired_key_count() : 0;
    return {};
  }

  Status claim_slots(const SlotSet& slots) {
    const std::lock_guard lock(mutex_);
    const SlotSet overlap = restored_slots_ & slots;
    if (overlap.any()) return make_ownership_error(overlap, "two owners");
    restored_slots_ |= slots;
    return {};
  }

  std::unexpected<Error> make_ownership_error(const SlotSet& slots, std::string_view cause) const {
    return make_error(ErrorCode::kInvalidArgument,
                      "slot {} has {} at {}, because it was moving between primaries whose clocks "
                      "differed; choose a time a second earlier or later",
                      make_slot_ranges(slots).front().first, cause,
                      format_timestamp(summary_.time));
  }

  void collect_code(store::Transaction& transaction) {
    const std::lock_guard lock(mutex_);
    for (const std::string& name : scripting::list_stored_libraries(transaction)) {
      libraries_.try_emplace(name, scripting::find_stored_library(transaction, name).value());
    }
    for (const std::string& sha : scripting::list_stored_scripts(transaction)) {
      scripts_.emplace(scripting::find_stored_script(transaction, sha).value());
    }
  }

  Status write_code() {
    KEELKV_ASSIGN_OR_RETURN(const auto importer, connect_importer());
    if (!importer) return {};
    for (const auto& [name, source] : libraries_) {
      KEELKV_RETURN_IF_ERROR(importer->add_function_library(source));
    }
    for (const std::string& source : scripts_) KEELKV_RETURN_IF_ERROR(importer->add_script(source));
    return importer->finish();
  }

  // Returns null if there is no target.
  Result<std::unique_ptr<rdb::ClusterImporter>> connect_importer() const {
    if (!options_.target) return nullptr;
    auto importer = std::make_unique<rdb::ClusterImporter>(*options_.target);
    KEELKV_RETURN_IF_ERROR(importer->connect(/*allows_existing_keys=*/true));
    return importer;
  }

  Archive& archive_;
  const RestoreOptions& options_;
  std::vector<ShardTask> tasks_;

  std::mutex mutex_;
  RestoreSummary summary_;
  SlotSet restored_slots_;
  std::map<std::string, std::string> libraries_;
  std::set<std::string> scripts_;
};

}  // namespace

Result<RestoreSummary> restore_cluster(Archive& archive, const RestoreOptions& options) {
  return Restore(archive, options).run();
}

}  // namespace keelkv::backup
