#include "backup/replay_plan.h"

#include <deque>
#include <ranges>

#include "backup/cut_finder.h"
#include "backup/timestamps.h"
#include "base/logging.h"
#include "base/parallel.h"
#include "log/protocol/entry_time.h"
#include "shard/record.h"

namespace keelkv::backup {
namespace {

// Reads many small objects at once, because the store's latency bounds those, but few large ones.
class ObjectReader {
 public:
  ObjectReader(Archive& archive, ShardId shard, std::span<const LogObject> objects)
      : archive_(archive), shard_(shard), later_objects_(objects) {}

  Result<std::string> take_next() {
    if (batch_remaining_count_ == 0) start_batch();
    --batch_remaining_count_;
    Result<std::string> entries = batch_->take_next();
    if (entries) max_object_bytes_ = std::max(max_object_bytes_, entries->size());
    return entries;
  }

 private:
  static constexpr std::size_t kMaxObjectsInFlight = 16;
  static constexpr std::size_t kMaxBytesInFlight = 64 * kMiB;
  static constexpr std::size_t kWindowsPerBatch = 4;

  void start_batch() {
    window_ = std::clamp<std::size_t>(kMaxBytesInFlight / std::exchange(max_object_bytes_, 1), 2,
                                      std::min(2 * window_, kMaxObjectsInFlight));
    batch_remaining_count_ = std::min(later_objects_.size(), kWindowsPerBatch * window_);
    batch_.emplace(batch_remaining_count_, window_,
                   [this, objects = later_objects_](std::size_t index) {
                     return archive_.read_entries(shard_, objects[index]);
                   });
    later_objects_ = later_objects_.subspan(batch_remaining_count_);
  }

  Archive& archive_;
  const ShardId shard_;
  std::span<const LogObject> later_objects_;
  std::size_t window_ = 1;
  std::size_t max_object_bytes_ = 1;
  std::size_t batch_remaining_count_ = 0;
  std::optional<ReadAhead> batch_;
};

Status check_coverage(ShardId shard, const LogCoverage& coverage) {
  if (coverage.lost_entries.empty()) return {};
  const LostEntries& lost = coverage.lost_entries.front();
  return make_error(ErrorCode::kNotFound, "the archive has no object with lsn {} to {} of shard {}",
                    lost.first_lsn, lost.last_lsn, shard);
}

bool contains_write(const log::EntryView& entry) {
  bool has_write = false;
  entry.for_each_record([&](Lsn /*lsn*/, std::string_view record) {
    has_write |= shard::decode_record(record).is_write();
  });
  return has_write;
}

// Returns whether `entry` may be of release 0.3 or earlier, which marks no disputed timestamp. From
// cluster version 3 on, each change has a digest prefix.
bool has_write_of_version_2(const log::EntryView& entry) {
  bool has_write = false;
  entry.for_each_record([&](Lsn /*lsn*/, std::string_view record) {
    const shard::DecodedRecord decoded = shard::decode_record(record);
    has_write |=
        decoded.digest_prefix.empty() && decoded.find_body<shard::EffectsRecord>() != nullptr;
  });
  return has_write;
}

// CutFinder has ignored the timestamp of `entry`. One that precedes `window` slightly is still
// right, because a stall or a partition delays an entry on its way to the log.
bool may_have_later_write(const log::EntryView& entry, TimeRange window) {
  constexpr UnixMilliseconds kMaxDelayMs = 60'000;
  if (!log::is_time_disputed(entry) &&
      TimeRange{window.earliest - kMaxDelayMs, window.earliest}.contains(entry.header.timestamp))
    return false;
  return contains_write(entry);
}

// Finds the writes before a time that a primary may have stamped between its suspension and its
// next clock samples. The members received those late, and they precede a disputed entry, another
// epoch or the end of the archive.
class SuspensionFinder {
 public:
  // `shard` must outlive the finder.
  SuspensionFinder(const ShardArchive& shard, UnixMilliseconds time) : shard_(shard), time_(time) {}

  void add_entry(const log::EntryView& entry) {
    const UnixMilliseconds timestamp = log::get_entry_time(entry.header);
    const bool begins_epoch = std::exchange(epoch_, entry.header.epoch) != entry.header.epoch;
    // A primary of release 0.4 does not mark its first entry, so only a short gap excludes a
    // suspension. Any other unmarked epoch is a reconfiguration, which the primary has outlived.
    const bool may_be_takeover =
        (!shard_.lists_late_entries || entry.header.first_lsn <= shard_.last_unmarked_lsn) &&
        timestamp > last_timestamp_ + kClockToleranceMs;
    last_timestamp_ = timestamp;
    if (log::is_time_disputed(entry) || begins_epoch) {
      if (timestamp >= time_ && (log::is_time_disputed(entry) || may_be_takeover))
        distrust_last_writes();
      write_times_.clear();
      if (log::is_time_disputed(entry)) return;
    }
    while (!write_times_.empty() && write_times_.front() < timestamp - kMaxSampleDelayMs)
      write_times_.pop_front();
    if (timestamp < time_ && may_have_arrived_later(entry) && contains_write(entry))
      write_times_.push_back(timestamp);
  }

  void distrust_last_writes() {
    if (needs_more_entries()) first_write_time_ = write_times_.front();
  }

  bool needs_more_entries() const { return !first_write_time_ && !write_times_.empty(); }
  std::optional<UnixMilliseconds> get_first_write_time() const { return first_write_time_; }

 private:
  bool may_have_arrived_later(const log::EntryView& entry) const {
    return !shard_.lists_late_entries ||
           log::find_late_arrival(shard_.late_entries, entry.get_last_lsn()) >= time_;
  }

  const ShardArchive& shard_;
  const UnixMilliseconds time_;
  Epoch epoch_ = 0;
  UnixMilliseconds last_timestamp_ = 0;
  std::deque<UnixMilliseconds> write_times_;
  std::optional<UnixMilliseconds> first_write_time_;
};

// Adds the entries after `read_lsn` that can report a suspension before it.
Status add_later_entries(Archive& archive, const ReplayPlan& plan, Lsn read_lsn,
                         SuspensionFinder& finder) {
  for (const LogObject& object :
       find_coverage(plan.objects, read_lsn - 1, plan.base.last_lsn).objects) {
    if (!finder.needs_more_entries()) break;
    const Lsn last_lsn = std::min(object.last_lsn, plan.base.last_lsn);
    if (last_lsn <= read_lsn) continue;
    Status status =
        visit_entries(archive, plan.shard, plan.objects, std::exchange(read_lsn, last_lsn),
                      last_lsn, [&](const log::EntryView& entry, const LogObject& /*object*/) {
                        finder.add_entry(entry);
                        return Status();
                      });
    // Damage after the time is like the end of the log.
    if (!status) return is_damage(status.error()) ? Status() : status;
  }
  return {};
}

// Reads the objects whose windows contain `time`, and few more. Sets `plan.certain_until`.
Result<Lsn> find_cut_lsn(Archive& archive, const Catalog& catalog, ReplayPlan& plan,
                         UnixMilliseconds time) {
  Lsn min_lsn = plan.base.get_lsn();
  Lsn max_lsn = plan.base.last_lsn;
  for (const LogObject& object : find_coverage(plan.objects, min_lsn, max_lsn).objects) {
    const TimeRange window = object.get_window(catalog);
    if (window.latest < time) min_lsn = std::clamp(object.last_lsn, min_lsn, max_lsn);
    if (window.earliest >= time) max_lsn = std::clamp(object.first_lsn - 1, min_lsn, max_lsn);
  }
  if (min_lsn == max_lsn) return min_lsn;

  UnixMilliseconds base_time = catalog.creation_time;
  if (const auto& snapshot = plan.base.snapshot; snapshot && snapshot->timestamp < time) {
    base_time = std::max(base_time, snapshot->timestamp);
  }
  for (const LogObject& object : find_coverage(plan.objects, min_lsn, min_lsn + 1).objects) {
    base_time = std::max(base_time, object.get_window(catalog).earliest);
  }
  CutFinder finder(time, min_lsn, base_time);
  SuspensionFinder suspension_finder(catalog.shards.at(plan.shard), time);
  std::optional<Lsn> first_unverified_lsn;
  KEELKV_RETURN_IF_ERROR(
      visit_entries(archive, plan.shard, plan.objects, min_lsn, max_lsn,
                    [&](const log::EntryView& entry, const LogObject& object) {
                      suspension_finder.add_entry(entry);
                      if (!first_unverified_lsn && (!object.window || object.has_valid_window()) &&
                          object.get_window(catalog).latest > time + kClockToleranceMs &&
                          has_write_of_version_2(entry))
                        first_unverified_lsn = entry.header.first_lsn;
                      finder.add_entry(entry, object.get_window(catalog));
                      return Status();
                    }));
  KEELKV_RETURN_IF_ERROR(add_later_entries(archive, plan, max_lsn, suspension_finder));
  // The primary of a removed shard has outlived its writes.
  if (!catalog.shards.at(plan.shard).removal_time) suspension_finder.distrust_last_writes();
  plan.certain_until = suspension_finder.get_first_write_time();
  const CutFinder::Cut cut = finder.get_cut();
  plan.has_unverified_timestamps = first_unverified_lsn && *first_unverified_lsn <= cut.lsn;
  if (cut.certain_lsn >= cut.lsn) return cut.lsn;
  KEELKV_RETURN_IF_ERROR(visit_entries(
      archive, plan.shard, plan.objects, cut.certain_lsn, cut.lsn,
      [&](const log::EntryView& entry, const LogObject& object) {
        if (may_have_later_write(entry, object.get_window(catalog)))
          plan.certain_until = std::min(cut.certain_until, plan.certain_until.value_or(time));
        return Status();
      }));
  log_warning(
      "shard {}: the timestamps of lsn {} to {} do not show whether they precede {}; --time {} "
      "excludes them",
      plan.shard, cut.certain_lsn + 1, cut.lsn, format_timestamp(time),
      format_timestamp(cut.certain_until));
  return cut.lsn;
}

}  // namespace

Result<ReplayPlan> plan_replay(Archive& archive, const Catalog& catalog, ShardId shard,
                               UnixMilliseconds time) {
  const ShardArchive& state = catalog.shards.at(shard);
  const std::vector<ReplayBase> bases = list_replay_bases(state);
  const auto base = std::ranges::find_if(
      bases.rbegin(), bases.rend(),
      [time](const auto& candidate) { return candidate.times.contains(time); });
  if (base == bases.rend()) {
    return make_error(ErrorCode::kNotFound, "shard {} is not archived at {}", shard,
                      format_timestamp(time));
  }
  ReplayPlan plan{shard, state.initial_slots, *base};
  KEELKV_ASSIGN_OR_RETURN(plan.objects, archive.list_log_objects(shard));
  KEELKV_ASSIGN_OR_RETURN(const Lsn cut_lsn, find_cut_lsn(archive, catalog, plan, time));
  KEELKV_RETURN_IF_ERROR(set_cut(catalog, cut_lsn, plan));
  return plan;
}

// Once the cut is an LSN, the choice of the snapshot depends on no timestamp.
Status set_cut(const Catalog& catalog, Lsn cut_lsn, ReplayPlan& plan) {
  plan.cut_lsn = cut_lsn;
  for (const ReplayBase& base : list_replay_bases(catalog.shards.at(plan.shard))) {
    if (base.get_lsn() <= cut_lsn) plan.base = base;
  }
  return check_coverage(plan.shard, find_coverage(plan.objects, plan.base.get_lsn(), cut_lsn));
}

Status visit_entries(Archive& archive, ShardId shard, std::span<const LogObject> objects,
                     Lsn base_lsn, Lsn last_lsn, const EntryVisitor& visit) {
  const LogCoverage coverage = find_coverage(objects, base_lsn, last_lsn);
  KEELKV_RETURN_IF_ERROR(check_coverage(shard, coverage));
  ObjectReader reads(archive, shard, coverage.objects);
  Lsn visited_lsn = base_lsn;
  for (const LogObject& object : coverage.objects) {
    const Result<std::string> entries = reads.take_next();
    if (!entries) {
      // After an interrupted round, other objects may hold the same entries.
      std::vector<LogObject> others(objects.begin(), objects.end());
      std::erase(others, object);
      if (!is_damage(entries.error()) ||
          !check_coverage(shard, find_coverage(others, visited_lsn, last_lsn))) {
        return std::unexpected(entries.error());
      }
      return visit_entries(archive, shard, others, visited_lsn, last_lsn, visit);
    }
    for (std::string_view rest = *entries; const auto entry = log::take_verified_entry(rest);) {
      if (entry->get_last_lsn() <= visited_lsn) continue;
      if (entry->header.first_lsn != visited_lsn + 1) break;
      KEELKV_RETURN_IF_ERROR(visit(*entry, object));
      visited_lsn = entry->get_last_lsn();
      if (visited_lsn >= last_lsn) return {};
    }
    if (visited_lsn != object.last_lsn) {
      return make_error(ErrorCode::kCorruption, "archive object {} has no valid entry after lsn {}",
                        get_object_name(shard, object), visited_lsn);
    }
  }
  return {};
}

}  // namespace keelkv::backup
