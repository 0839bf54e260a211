#include "backup/restore.h"

#include <mutex>
#include <set>

#include "backup/consistent_cut.h"
#include "backup/shard_rebuild.h"
#include "backup/timestamps.h"
#include "backup/verifier.h"
#include "base/injection.h"
#include "base/logging.h"
#include "base/parallel.h"
#include "commands/incomplete_slot.h"
#include "commands/scripting/stored_code.h"
#include "server/cross_shard/decision_table.h"
#include "store/migrating_slots.h"
#include "transfer/cluster_importer.h"

namespace keelkv::backup {
namespace {

namespace scripting = commands::scripting;
namespace cross_shard = server::cross_shard;

using Decisions = std::map<store::AttemptId, cross_shard::Decision>;

// The keys are the name and the SHA-1 of each version.
using Libraries = std::map<std::pair<std::string, std::string>, scripting::ExportedLibrary>;

struct ScriptPriority {
  bool is_loaded = false;
  std::size_t shard_count = 0;

  auto operator<=>(const ScriptPriority&) const = default;
};

struct PlannedHandover {
  const ReplayPlan* plan = nullptr;
  RebuiltShard::Handover handover;

  shard::MoveId get_move_id() const { return handover.move_id; }
};

// Returns `requested_time` or the latest restorable time, or says why that is not restorable.
Result<UnixMilliseconds> choose_time(const Catalog& catalog,
                                     std::optional<UnixMilliseconds> requested_time) {
  // Falling back to an earlier time would silently lose writes that were reported as archived.
  const Status damage = check_no_damage(
      catalog, requested_time ? DamageScope::kAll : DamageScope::kAfterNewestSnapshot);
  if (!damage && !requested_time) {
    return make_error(ErrorCode::kCorruption, "{}; choose a --time from `keelkv backup status`",
                      damage.error().message);
  }
  const std::vector<TimeRange> ranges = list_restorable_ranges(catalog);
  const auto refuse = [&](const std::string& cause) {
    return make_error(ErrorCode::kNotFound, "{}{}", cause,
                      damage ? "" : "; " + damage.error().message);
  };
  if (ranges.empty()) return refuse("the first backup is not complete yet");
  const UnixMilliseconds time = requested_time.value_or(ranges.back().latest);
  const auto range = std::ranges::lower_bound(ranges, time, {}, &TimeRange::latest);
  if (range == ranges.end()) {
    return refuse("the cluster is archived only until " + format_timestamp(ranges.back().latest));
  }
  if (range->contains(time)) return time;
  if (time <= catalog.creation_time) {
    return refuse(fmt::format("the cluster had no shard at {}; it was created at {}",
                              format_timestamp(time), format_timestamp(catalog.creation_time)));
  }
  if (range == ranges.begin()) {
    return refuse(fmt::format("the times before {} have expired or were never archived",
                              format_timestamp(range->earliest)));
  }
  return refuse(fmt::format("the archive has a gap between {} and {}",
                            format_timestamp(std::prev(range)->latest),
                            format_timestamp(range->earliest)));
}

// Returns the latest time up to `time` at which no shard has a write that may be later, or the
// first time that cannot be examined.
UnixMilliseconds find_certain_time(Archive& archive, const Catalog& catalog,
                                   UnixMilliseconds time) {
  for (UnixMilliseconds previous_time = time + 1; time < previous_time;) {
    previous_time = time;
    for (const auto& [id, shard] : catalog.shards) {
      if (!shard.exists_at(time)) continue;
      const Result<ReplayPlan> plan = plan_replay(archive, catalog, id, time);
      if (!plan) return time;
      time = std::min(time, plan->certain_until.value_or(time));
    }
  }
  return time;
}

bool is_migrating(RebuiltShard& shard) {
  const std::vector<SlotRange> ranges = make_slot_ranges(shard.get_served_slots());
  return !ranges.empty() && shard.read_database([&](store::Transaction& transaction) {
    return transaction.open_token(ranges.front().first, store::kMigrationEntryName).exists();
  });
}

// Each shard is cut by its own timestamps, so a slot that was moving can appear to have two owners
// or none. The first pass restores the served slots, and the later passes look for the others.
class Restore {
 public:
  Restore(Archive& archive, const RestoreOptions& options) : archive_(archive), options_(options) {}

  Result<RestoreSummary> run() {
    KEELKV_RETURN_IF_ERROR(plan_shards());
    for (const ReplayPlan& plan : plans_) summary_.cut_lsns[plan.shard] = plan.cut_lsn;
    if (options_.selector) restored_slots_ = ~options_.selector->get_slots();
    if (options_.only_plans) return summary_;
    KEELKV_RETURN_IF_ERROR(restore_slots());
    if (options_.report_library) KEELKV_RETURN_IF_ERROR(visit_libraries(options_.report_library));
    if (!options_.selector && !options_.only_prepares_slots) KEELKV_RETURN_IF_ERROR(write_code());
    return summary_;
  }

 private:
  Status restore_slots() {
    KEELKV_RETURN_IF_ERROR(
        run_in_parallel(plans_.size(), options_.concurrent_shard_count,
                        [this](std::size_t index) { return restore_served_slots(plans_[index]); }));
    KEELKV_RETURN_IF_ERROR(restore_departing_slots());
    KEELKV_RETURN_IF_ERROR(restore_arriving_slots());
    if (restored_slots_.all()) return {};
    return make_error(ErrorCode::kNotFound, "no archived shard owns slot {} at {}",
                      make_slot_ranges(~restored_slots_).front().first,
                      format_timestamp(summary_.time));
  }

  // Passes over the same cuts without their keys. Only the owner of a slot has its decisions,
  // because a partial import can be ahead of the source's cut.
  Result<Decisions> read_decisions() {
    Decisions decisions;
    std::mutex decisions_mutex;
    const auto add_decisions = [&](const SlotSet& slots, RebuiltShard& shard) {
      const std::lock_guard lock(decisions_mutex);
      return shard.read_database([&](store::Transaction& transaction) {
        for (Slot slot = 0; slot < kSlotCount; ++slot) {
          if (!slots[slot]) continue;
          const cross_shard::DecisionTable table(transaction, slot);
          for (const store::AttemptId& attempt : table.list_attempts(SIZE_MAX))
            decisions[attempt] = table.find_decision(attempt).value();
        }
        return Status();
      });
    };
    const RestoreOptions options{.concurrent_shard_count = options_.concurrent_shard_count,
                                 .selector = KeySelector::make_for_slots(~SlotSet()),
                                 .prepare_shard = add_decisions,
                                 .only_prepares_slots = true};
    Restore pass(archive_, options);
    pass.only_reads_decisions_ = true;
    pass.plans_ = plans_;
    {
      const std::lock_guard lock(mutex_);
      pass.summary_.time = summary_.time;
      pass.finished_move_ids_ = finished_move_ids_;
    }
    KEELKV_RETURN_IF_ERROR(pass.restore_slots());
    return decisions;
  }

  // A part commits exactly if the cut of its home has the decision.
  Result<std::optional<std::string>> resolve_lock(ShardId shard, const store::LockRecord& lock) {
    if (only_reads_decisions_ || reach_injection_point("bug_restore_without_roll_forward"))
      return std::nullopt;
    std::call_once(decisions_flag_, [this] { decisions_ = read_decisions(); });
    if (!decisions_) return std::unexpected(decisions_.error());
    const auto decision = decisions_->find(lock.attempt);
    if (decision == decisions_->end()) return std::nullopt;
    for (const cross_shard::DecidedPart& part : decision->second.parts) {
      if (part.slot == lock.slot && part.lock_position == shard::Cause{shard, lock.lsn})
        return part.effects;
    }
    return std::nullopt;
  }

  Result<RebuiltShard> rebuild_shard(const ReplayPlan& plan, Lsn lsn) {
    return RebuiltShard::rebuild_to(archive_, plan, lsn, make_key_filter(),
                                    std::bind_front(&Restore::resolve_lock, this, plan.shard));
  }

  Status plan_shards() {
    KEELKV_ASSIGN_OR_RETURN(const Catalog catalog, read_verified_catalog(archive_));
    KEELKV_ASSIGN_OR_RETURN(summary_.time, choose_time(catalog, options_.time));
    if (!options_.time) skip_unfinished_load(catalog);
    summary_.shared_state = find_shared_state(catalog.shared_state, summary_.time);
    for (const auto& [id, shard] : catalog.shards) {
      if (shard.removal_time && *shard.removal_time <= summary_.time) {
        finished_move_ids_[id] = std::numeric_limits<shard::MoveId>::max();
        summary_.cut_lsns[id] = std::numeric_limits<Lsn>::max();
      }
      if (!shard.exists_at(summary_.time)) continue;
      KEELKV_ASSIGN_OR_RETURN(plans_.emplace_back(),
                              plan_replay(archive_, catalog, id, summary_.time));
      const std::optional<UnixMilliseconds> certain_until = plans_.back().certain_until;
      if (!options_.time || options_.allows_later_writes) continue;
      if (!certain_until && plans_.back().has_unverified_timestamps) {
        return make_error(ErrorCode::kInvalidArgument,
                          "shard {} has writes from before the upgrade to release 0.4 was "
                          "finalized, which may be later than {} if a clock was wrong; trust their "
                          "timestamps with --allow-later-writes",
                          id, format_timestamp(summary_.time));
      }
      if (!certain_until) continue;
      const UnixMilliseconds certain_time = find_certain_time(archive_, catalog, *certain_until);
      return make_error(ErrorCode::kInvalidArgument,
                        "shard {} has writes with wrong timestamps, which may be later than {}; "
                        "exclude them with --time {}, or include them with --allow-later-writes",
                        id, format_timestamp(summary_.time), format_timestamp(certain_time));
    }
    return make_cuts_consistent(archive_, catalog, summary_.time,
                                !options_.time || options_.allows_later_writes, plans_);
  }

  // Fails with kInvalidArgument if a migration was loading a selected slot. Writes nothing.
  Result<RestoreSummary> check_all_shards() const {
    RestoreOptions options = options_;
    options.time = summary_.time;
    options.allows_later_writes = options.only_prepares_slots = true;
    options.only_plans = false;
    options.prepare_shard = nullptr;
    options.report_library = nullptr;
    return Restore(archive_, options).run();
  }

  // Moves the default time before a migration's load, but only if a replay confirms that load.
  void skip_unfinished_load(const Catalog& catalog) {
    const std::vector<TimeRange> ranges = list_ranges_without_loads(catalog);
    if (ranges.empty() || ranges.back().contains(summary_.time)) return;
    const Result<RestoreSummary> check = check_all_shards();
    if (check || check.error().code != ErrorCode::kInvalidArgument) return;
    summary_.time = ranges.back().latest;
    log_warning("the archive ends during a migration's load, so its latest restorable time is {}",
                format_timestamp(summary_.time));
  }

  // A single slot is kept whole, because its keys often depend on each other.
  KeyFilter make_key_filter() const {
    // This pattern matches at most one key.
    if (only_reads_decisions_) return {.pattern = ""};
    if (!options_.selector) return {};
    const SlotSet& slots = options_.selector->get_slots();
    return slots.all() ? KeyFilter{.pattern = options_.selector->get_pattern()} : KeyFilter{slots};
  }

  bool has_claimed_all_slots() {
    const std::lock_guard lock(mutex_);
    return restored_slots_.all();
  }

  // A migration marks every slot, and may have been loading any shard. So if this one is marked,
  // all are checked before it is written.
  Result<RebuiltShard> rebuild_checked_shard(const ReplayPlan& plan) {
    {
      Result<RebuiltShard> shard = rebuild_shard(plan, plan.cut_lsn);
      if (!shard || options_.only_prepares_slots || plans_.size() == 1 ||
          !make_key_filter().slots.all() || !is_migrating(*shard))
        return shard;
    }
    std::call_once(migration_check_flag_, [this] { migration_check_ = check_all_shards(); });
    if (!migration_check_) return std::unexpected(migration_check_.error());
    return rebuild_shard(plan, plan.cut_lsn);
  }

  Status restore_served_slots(const ReplayPlan& plan) {
    if (options_.selector && has_claimed_all_slots()) return {};
    KEELKV_ASSIGN_OR_RETURN(RebuiltShard shard, rebuild_checked_shard(plan));
    {
      const std::lock_guard lock(mutex_);
      for (const auto& departure : shard.get_departures())
        departures_.push_back({&plan, departure});
      finished_move_ids_[plan.shard] = shard.get_finished_move_id();
    }
    // A shard without slots no longer gets the changes of the code.
    if (shard.get_served_slots().any()) collect_code(plan.shard, shard);
    return write_slots(plan.shard, shard, shard.get_served_slots());
  }

  // A source's copy of a slot is current until the target has finished the move.
  Status restore_departing_slots() {
    std::erase_if(departures_, [this](const PlannedHandover& departure) {
      return finished_move_ids_[departure.handover.target] >= departure.get_move_id() &&
             !reach_injection_point("bug_restore_superseded_departure");
    });
    std::ranges::sort(departures_, std::greater(), &PlannedHandover::get_move_id);
    return restore_handovers(departures_);
  }

  // If the source's snapshot is later than the move, the slots are taken from their next owner.
  Status restore_arriving_slots() {
    if (restored_slots_.all()) return {};
    std::vector<PlannedHandover> arrivals;
    for (const ReplayPlan& plan : plans_) {
      KEELKV_ASSIGN_OR_RETURN(RebuiltShard shard,
                              RebuiltShard::rebuild_to(archive_, plan, plan.cut_lsn));
      KEELKV_ASSIGN_OR_RETURN(const auto handovers, shard.find_arrivals(~restored_slots_));
      for (const RebuiltShard::Handover& handover : handovers)
        arrivals.push_back({&plan, handover});
    }
    std::ranges::sort(arrivals, std::less(), &PlannedHandover::get_move_id);
    return restore_handovers(arrivals);
  }

  // Takes each missing slot from the first of `handovers` that has it.
  Status restore_handovers(const std::vector<PlannedHandover>& handovers) {
    for (const auto& [plan, handover] : handovers) {
      if ((handover.slots & ~restored_slots_).none()) continue;
      KEELKV_ASSIGN_OR_RETURN(RebuiltShard shard, rebuild_shard(*plan, handover.lsn));
      collect_code(plan->shard, shard);
      KEELKV_RETURN_IF_ERROR(write_slots(plan->shard, shard, handover.slots));
    }
    return {};
  }

  Status check_complete_slots(RebuiltShard& shard, const SlotSet& slots) const {
    return shard.read_database([&](store::Transaction& transaction) -> Status {
      for (Slot slot = 0; slot < kSlotCount; ++slot) {
        if (!slots[slot] || !commands::is_slot_incomplete(transaction, slot)) continue;
        return make_error(ErrorCode::kInvalidArgument,
                          "slot {} lacked keys at {}, because a migration was loading it; choose a "
                          "--time before or after that load",
                          slot, format_timestamp(summary_.time));
      }
      return {};
    });
  }

  // Writes those of `offered_slots` that no other shard has written.
  Status write_slots(ShardId id, RebuiltShard& shard, const SlotSet& offered_slots) {
    const SlotSet slots = claim_slots(offered_slots);
    if (!only_reads_decisions_) KEELKV_RETURN_IF_ERROR(check_complete_slots(shard, slots));
    if (options_.prepare_shard) KEELKV_RETURN_IF_ERROR(options_.prepare_shard(slots, shard));
    if (options_.only_prepares_slots) return {};
    KEELKV_ASSIGN_OR_RETURN(const auto importer, connect_importer());
    std::uint64_t key_count = 0;
    for (Slot slot = 0; slot < kSlotCount; ++slot) {
      if (!slots[slot]) continue;
      KEELKV_RETURN_IF_ERROR(shard.visit_keys(slot, [&](const store::Key& key) {
        if (options_.selector && !options_.selector->matches_key(key.get_name())) return Status();
        ++key_count;
        return write_key(*importer, key);
      }));
    }
    KEELKV_RETURN_IF_ERROR(importer->finish());
    log_info("shard {}: {} keys", id, key_count);
    const std::lock_guard lock(mutex_);
    if (slots.any()) summary_.source_shards.insert(id);
    summary_.key_count += key_count;
    summary_.expired_key_count += importer->get_expired_key_count();
    return {};
  }

  Status write_key(transfer::ClusterImporter& importer, const store::Key& key) {
    const std::uint64_t expired_key_count = importer.get_expired_key_count();
    KEELKV_RETURN_IF_ERROR(importer.add_key(key));
    if (options_.report_key && importer.get_expired_key_count() == expired_key_count) {
      const std::lock_guard lock(mutex_);
      options_.report_key(key.get_name());
    }
    return {};
  }

  SlotSet claim_slots(const SlotSet& offered_slots) {
    const std::lock_guard lock(mutex_);
    const SlotSet slots = offered_slots & ~restored_slots_;
    restored_slots_ |= slots;
    return slots;
  }

  void collect_code(ShardId id, RebuiltShard& shard) {
    if (options_.selector) return;
    scripting::ExportedCode code = shard.read_database(
        [id](store::Transaction& transaction) { return scripting::export_code(transaction, id); });
    const std::lock_guard lock(mutex_);
    for (auto& [name, library] : code.libraries) {
      const auto [entry, is_new] = libraries_.try_emplace({name, library.sha}, library);
      entry->second.load_time_ms = std::max(entry->second.load_time_ms, library.load_time_ms);
    }
    for (auto& [sha, script] : code.scripts) {
      ScriptPriority& priority = scripts_[std::move(script.source)];
      priority.is_loaded |= !script.is_evaluated;
      ++priority.shard_count;
    }
  }

  // Shards differ while a deployment goes from one to the next. As in a slot move, of two libraries
  // with the same name or function, the one that was loaded later wins.
  Status visit_libraries(const std::function<Status(const std::string&)>& visit) const {
    std::vector<const Libraries::value_type*> entries;
    entries.reserve(libraries_.size());
    for (const auto& entry : libraries_) entries.push_back(&entry);
    std::ranges::stable_sort(entries, std::greater(),
                             [](const auto* entry) { return entry->second.load_time_ms; });
    std::set<std::string_view> library_names;
    std::set<std::string_view> function_names;
    const auto is_taken = [&](std::string_view name) { return function_names.contains(name); };
    for (const auto* entry : entries) {
      const std::string& name = entry->first.first;
      const scripting::ExportedLibrary& library = entry->second;
      if (library_names.contains(name) || std::ranges::any_of(library.function_names, is_taken)) {
        log_warning(
            "function library {:?} of {} is omitted, because another shard has a later one with "
            "its name or functions",
            name, format_timestamp(library.load_time_ms));
        continue;
      }
      library_names.insert(name);
      function_names.insert(library.function_names.begin(), library.function_names.end());
      KEELKV_RETURN_IF_ERROR(visit(library.source));
    }
    return {};
  }

  // Every shard gets the scripts of all, which may exceed its limit. A client sends an omitted
  // script again after NOSCRIPT, so a tenth of the limit then stays free.
  std::set<std::string> select_scripts() const {
    constexpr std::size_t kOtherMetadataKeyCount = 32;
    std::size_t used_count = kOtherMetadataKeyCount;
    for (const auto& [name, library] : libraries_) used_count += 2 + library.function_names.size();
    const std::size_t capacity =
        scripting::kMaxStoredCodeCount - std::min(used_count, scripting::kMaxStoredCodeCount);
    std::vector<std::pair<ScriptPriority, std::string_view>> scripts;
    scripts.reserve(scripts_.size());
    for (const auto& [source, priority] : scripts_) scripts.emplace_back(priority, source);
    if (scripts.size() > capacity) {
      std::ranges::sort(scripts, std::greater());
      scripts.resize(capacity - (capacity / 10));
      log_warning("{} of {} scripts are omitted, because a shard holds at most {}",
                  scripts_.size() - scripts.size(), scripts_.size(),
                  scripting::kMaxStoredCodeCount);
    }
    std::set<std::string> sources;
    for (const auto& [priority, source] : scripts) sources.emplace(source);
    return sources;
  }

  Status write_code() {
    KEELKV_ASSIGN_OR_RETURN(const auto importer, connect_importer());
    KEELKV_RETURN_IF_ERROR(visit_libraries(
        [&](const std::string& source) { return importer->add_function_library(source); }));
    KEELKV_RETURN_IF_ERROR(importer->add_scripts(select_scripts()));
    return importer->finish();
  }

  Result<std::unique_ptr<transfer::ClusterImporter>> connect_importer() const {
    std::unique_ptr<transfer::ImportTarget> owned_target = options_.open_target();
    transfer::ImportTarget& target = *owned_target;
    auto importer = std::make_unique<transfer::ClusterImporter>(std::move(owned_target));
    KEELKV_RETURN_IF_ERROR(target.retry_while_unavailable(
        [&] { return importer->connect(/*allows_existing_keys=*/true); }));
    if (options_.keeps_new_keys) importer->keep_keys_of_expired_values();
    return importer;
  }

  Archive& archive_;
  const RestoreOptions& options_;
  std::vector<ReplayPlan> plans_;

  bool only_reads_decisions_ = false;

  std::once_flag decisions_flag_;
  Result<Decisions> decisions_;
  std::once_flag migration_check_flag_;
  Result<RestoreSummary> migration_check_;

  std::mutex mutex_;
  RestoreSummary summary_;
  SlotSet restored_slots_;
  std::vector<PlannedHandover> departures_;
  std::map<ShardId, shard::MoveId> finished_move_ids_;
  Libraries libraries_;
  std::map<std::string, ScriptPriority> scripts_;
};

}  // namespace

Result<RestoreSummary> restore_cluster(Archive& archive, const RestoreOptions& options) {
  return Restore(archive, options).run();
}

}  // namespace keelkv::backup
