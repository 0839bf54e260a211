#include "backup/consistent_cut.h"

#include "backup/cut_finder.h"
#include "backup/shard_rebuild.h"
#include "backup/timestamps.h"
#include "base/injection.h"
#include "base/logging.h"
#include "base/parallel.h"
#include "log/client/quorum_rules.h"
#include "log/protocol/entry_time.h"
#include "shard/causes.h"
#include "shard/record.h"

namespace keelkv::backup {
namespace {

// Trusted timestamps that differ by more than this are in their true order.
constexpr UnixMilliseconds kMaxSkewMs = 4 * kClockToleranceMs;
constexpr std::size_t kConcurrentShardCount = 8;

struct Dependency {
  Lsn previous_lsn = 0;  // This is the last cut without the dependent entry.
  shard::Cause cause;
  UnixMilliseconds latest_time = 0;  // The dependent record was written by this time.
};

struct EntryEnd {
  Lsn lsn = 0;
  UnixMilliseconds timestamp = 0;
  bool follows_forced_recovery = false;
};

// Represents the part of one shard's log in which its cut can move.
struct CutRange {
  ReplayPlan plan;
  bool is_removed = false;
  Lsn cut_lsn = plan.cut_lsn;
  Lsn min_cut_lsn = 0;
  std::vector<EntryEnd> entry_ends;      // The first one is where the range begins.
  std::vector<Dependency> dependencies;  // They are in the order of the log.
  // The causes of this many dependencies lie within the other shards' `min_cut_lsn`, or are lost.
  std::size_t required_count = 0;
};

class CutAdjuster {
 public:
  CutAdjuster(Archive& archive, const Catalog& catalog, UnixMilliseconds time,
              bool allows_later_writes)
      : archive_(archive),
        catalog_(catalog),
        time_(time),
        allows_later_writes_(allows_later_writes) {}

  Status adjust_plans(std::vector<ReplayPlan>& plans) {
    for (const ReplayPlan& plan : plans) add_shard(plan);
    KEELKV_RETURN_IF_ERROR(add_removed_shards());
    if (ranges_.size() < 2) return {};
    KEELKV_RETURN_IF_ERROR(
        run_in_parallel(ranges_.size(), kConcurrentShardCount, [this](std::size_t index) {
          return read_range(std::next(ranges_.begin(), static_cast<std::ptrdiff_t>(index))->second);
        }));
    KEELKV_RETURN_IF_ERROR(include_required_causes());
    move_cuts_back();
    plans.clear();
    for (auto& [id, range] : ranges_) {
      if (range.cut_lsn != range.plan.cut_lsn) {
        log_info("shard {}: the cut moves from lsn {} to {}, so that no transaction is split", id,
                 range.plan.cut_lsn, range.cut_lsn);
        KEELKV_RETURN_IF_ERROR(set_cut(catalog_, range.cut_lsn, range.plan));
      } else if (range.is_removed) {
        continue;
      }
      plans.push_back(std::move(range.plan));
    }
    return {};
  }

 private:
  void add_shard(const ReplayPlan& plan) {
    ranges_[plan.shard] = {plan};
    const LogCoverage next = find_coverage(plan.objects, plan.cut_lsn, plan.cut_lsn + 1);
    if (next.objects.empty()) return;
    horizon_ =
        std::min(horizon_, next.objects.front().get_window(catalog_).earliest - kClockToleranceMs);
  }

  // The owner of a slot depends on the causes of its earlier owners.
  Status add_removed_shards() {
    for (const auto& [id, shard] : catalog_.shards) {
      if (!shard.removal_time || *shard.removal_time > time_ || *shard.removal_time < horizon_)
        continue;
      const std::vector<ReplayBase> bases = list_replay_bases(shard);
      if (bases.empty()) continue;
      ReplayPlan plan{id, shard.initial_slots, bases.back(), {}, bases.back().last_lsn};
      KEELKV_ASSIGN_OR_RETURN(plan.objects, archive_.list_log_objects(id));
      ranges_[id] = {std::move(plan), /*is_removed=*/true};
    }
    return {};
  }

  // Damage before the plan's own base does not prevent a restore.
  Status read_range(CutRange& range) const {
    const std::vector<ReplayBase> bases = list_replay_bases(catalog_.shards.at(range.plan.shard));
    const ReplayBase& oldest_base = *std::ranges::find_if(
        bases, [&](const ReplayBase& base) { return base.last_lsn >= range.cut_lsn; });
    const Status status = read_range_from(oldest_base, range);
    return status || !is_damage(status.error()) ? status : read_range_from(range.plan.base, range);
  }

  Status read_range_from(const ReplayBase& base, CutRange& range) const {
    const ReplayPlan& plan = range.plan;
    Lsn first_lsn = base.get_lsn();
    UnixMilliseconds first_time = 0;
    for (const LogObject& object : find_coverage(plan.objects, first_lsn, plan.cut_lsn).objects) {
      const TimeRange window = object.get_window(catalog_);
      first_time = window.earliest;
      if (window.latest >= horizon_) break;
      first_lsn = std::min(object.last_lsn, plan.cut_lsn);
    }
    range.entry_ends = {{first_lsn}};
    range.dependencies.clear();
    if (base.snapshot && base.snapshot->archive_time > time_ - kMaxSkewMs)
      KEELKV_RETURN_IF_ERROR(read_snapshot_causes(base, range));
    CutFinder finder(plan.certain_until.value_or(time_) - kMaxSkewMs, first_lsn, first_time);
    KEELKV_RETURN_IF_ERROR(read_entries(plan.cut_lsn, range, &finder));
    const CutFinder::Cut early_cut = finder.get_cut();
    range.min_cut_lsn = std::min(early_cut.certain_lsn, early_cut.lsn);
    return {};
  }

  Status read_snapshot_causes(const ReplayBase& base, CutRange& range) const {
    const ReplayPlan plan{range.plan.shard, range.plan.initial_slots, base};
    KEELKV_ASSIGN_OR_RETURN(
        RebuiltShard shard,
        RebuiltShard::rebuild_to(archive_, plan, base.get_lsn(), {.slots = SlotSet()}));
    if (reach_injection_point("bug_restore_ignores_snapshot_causes")) return {};
    for (const auto& [id, lsn] : shard.read_highest_causes())
      range.dependencies.push_back({0, {id, lsn}, base.snapshot->restorable_since});
    return {};
  }

  // Extends `range` to the entry that has `last_lsn`. `finder` may be null.
  Status read_entries(Lsn last_lsn, CutRange& range, CutFinder* finder) const {
    const auto read_entry = [&](const log::EntryView& entry, const LogObject& object) {
      const TimeRange window = object.get_window(catalog_);
      if (finder != nullptr) finder->add_entry(entry, window);
      const UnixMilliseconds timestamp = log::get_entry_time(entry.header);
      const UnixMilliseconds latest_time =
          log::is_time_disputed(entry) || timestamp < window.earliest - kClockToleranceMs
              ? window.latest
              : timestamp;
      range.entry_ends.push_back(
          {entry.get_last_lsn(), timestamp, log::get_recovery_count(entry.header.epoch) > 0});
      entry.for_each_record([&](Lsn /*lsn*/, std::string_view record) {
        // No record with a cause is part of a group.
        const shard::DecodedRecord decoded = shard::decode_record(record);
        const auto* body = decoded.find_body<shard::EffectsRecord>();
        if (body == nullptr || !body->effects.contains(shard::kCausesName)) return;
        store::EffectReader reader(body->effects);
        for (store::KeyedEffect change; reader.read_next(change);) {
          if (const std::optional<shard::Cause> cause = shard::find_cause(change))
            range.dependencies.push_back({entry.header.first_lsn - 1, *cause, latest_time});
        }
      });
      return Status();
    };
    const Lsn read_lsn = range.entry_ends.back().lsn;
    if (last_lsn <= read_lsn) return {};
    return visit_entries(archive_, range.plan.shard, range.plan.objects, read_lsn, last_lsn,
                         read_entry);
  }

  Status include_required_causes() {
    for (bool has_changed = true; std::exchange(has_changed, false);) {
      for (auto& [id, range] : ranges_) {
        while (range.required_count < range.dependencies.size() &&
               range.dependencies[range.required_count].previous_lsn < range.min_cut_lsn) {
          KEELKV_RETURN_IF_ERROR(include_cause(id, range.dependencies[range.required_count++]));
          has_changed = true;
        }
      }
    }
    return {};
  }

  // A snapshot has only the highest cause of each shard, which hides those that have survived. So
  // the cut must keep every entry that can precede the dependent record.
  void handle_lost_cause(ShardId dependent_shard, const Dependency& dependency, CutRange& range) {
    if (lost_cause_shards_.insert(dependency.cause.shard).second) {
      log_warning(
          "shard {} depends on lsn {} of shard {}, which the archive lacks, as after a forced "
          "recovery; a transaction across them may be incomplete",
          dependent_shard, dependency.cause.lsn, dependency.cause.shard);
    }
    if (dependency.previous_lsn != 0) return;
    const UnixMilliseconds end_time = std::min(dependency.latest_time, time_) + kClockToleranceMs;
    for (const EntryEnd& end : std::span(range.entry_ends).subspan(1)) {
      if (end.timestamp > end_time) break;
      range.min_cut_lsn = std::max(range.min_cut_lsn, end.lsn);
    }
    range.cut_lsn = std::max(range.cut_lsn, range.min_cut_lsn);
  }

  Status include_cause(ShardId dependent_shard, Dependency dependency) {
    const shard::Cause cause = dependency.cause;
    const auto found = ranges_.find(cause.shard);
    if (found == ranges_.end() || cause.lsn <= found->second.min_cut_lsn) return {};
    CutRange& range = found->second;
    if (cause.lsn > range.plan.base.last_lsn) {
      if (!range.is_removed) handle_lost_cause(dependent_shard, dependency, range);
      return {};
    }
    KEELKV_RETURN_IF_ERROR(read_entries(cause.lsn, range, nullptr));
    const EntryEnd end = *std::ranges::lower_bound(range.entry_ends, cause.lsn, {}, &EntryEnd::lsn);
    // A cause precedes its dependent record, so a later entry has only reused the LSN.
    if (end.follows_forced_recovery && end.timestamp > dependency.latest_time + kMaxSkewMs &&
        !reach_injection_point("bug_restore_takes_reused_lsn")) {
      handle_lost_cause(dependent_shard, dependency, range);
      return {};
    }
    if (end.lsn > range.cut_lsn && end.timestamp > time_ + kMaxSkewMs && !allows_later_writes_) {
      return make_error(ErrorCode::kInvalidArgument,
                        "at {}, shard {} has part of a transaction whose part on shard {} has the "
                        "timestamp {}; choose a later --time, or include the writes until then "
                        "with --allow-later-writes",
                        format_timestamp(time_), dependent_shard, cause.shard,
                        format_timestamp(end.timestamp));
    }
    range.min_cut_lsn = end.lsn;
    range.cut_lsn = std::max(range.cut_lsn, end.lsn);
    return {};
  }

  bool is_included(shard::Cause cause) const {
    if (const auto range = ranges_.find(cause.shard); range != ranges_.end()) {
      const CutRange& other = range->second;
      return cause.lsn <= other.cut_lsn ||
             (other.is_removed && other.cut_lsn == other.plan.cut_lsn);
    }
    // Any other shard was removed long ago, or was created after the time.
    const auto shard = catalog_.shards.find(cause.shard);
    return shard == catalog_.shards.end() || shard->second.creation_time < time_;
  }

  void move_cuts_back() {
    for (bool has_changed = true; std::exchange(has_changed, false);) {
      for (auto& [id, range] : ranges_) {
        for (const auto& [previous_lsn, cause, latest_time] :
             std::span(range.dependencies).subspan(range.required_count)) {
          if (previous_lsn >= range.cut_lsn) break;
          if (is_included(cause) || reach_injection_point("bug_restore_ignores_causes")) continue;
          range.cut_lsn = previous_lsn;
          has_changed = true;
        }
      }
    }
  }

  Archive& archive_;
  const Catalog& catalog_;
  const UnixMilliseconds time_;
  const bool allows_later_writes_;
  // Whatever the timestamps are, the cuts have every record that was committed before this time.
  UnixMilliseconds horizon_ = time_ - kMaxSkewMs;
  std::map<ShardId, CutRange> ranges_;
  std::set<ShardId> lost_cause_shards_;
};

}  // namespace

Status make_cuts_consistent(Archive& archive, const Catalog& catalog, UnixMilliseconds time,
                            bool allows_later_writes, std::vector<ReplayPlan>& plans) {
  return CutAdjuster(archive, catalog, time, allows_later_writes).adjust_plans(plans);
}

}  // namespace keelkv::backup
