#include "backup/history.h"

#include "backup/change_decoder.h"
#include "backup/cut_finder.h"
#include "backup/shard_rebuild.h"
#include "backup/timestamps.h"
#include "backup/verifier.h"
#include "base/logging.h"
#include "log/protocol/entry_time.h"

namespace keelkv::backup {
namespace {

constexpr std::size_t kMaxChangeCount = 1'000'000;

// Returns one base for each run of intact entries, starting at the last base that precedes `since`.
std::vector<ReplayBase> choose_bases(const ShardArchive& shard, UnixMilliseconds since) {
  std::vector<ReplayBase> bases;
  for (const ReplayBase& base : list_replay_bases(shard)) {
    if (base.times.earliest <= since) bases.clear();
    if (bases.empty() || base.last_lsn > bases.back().last_lsn) bases.push_back(base);
  }
  return bases;
}

class HistoryReader {
 public:
  HistoryReader(Archive& archive, const HistoryOptions& options)
      : archive_(archive), options_(options) {}

  Result<std::vector<ArchivedChange>> read_changes() {
    KEELKV_ASSIGN_OR_RETURN(catalog_, read_verified_catalog(archive_));
    if (const Status status = check_no_damage(catalog_); !status) {
      log_warning("changes may be missing: {}", status.error().message);
    }
    for (const auto& [id, shard] : catalog_.shards) KEELKV_RETURN_IF_ERROR(read_shard(id, shard));
    std::ranges::stable_sort(changes_, {}, &ArchivedChange::time);
    return std::move(changes_);
  }

 private:
  Status read_shard(ShardId id, const ShardArchive& shard) {
    ReplayPlan plan{id, shard.initial_slots};
    KEELKV_ASSIGN_OR_RETURN(plan.objects, archive_.list_log_objects(id));
    const std::vector<ReplayBase> bases = choose_bases(shard, options_.times.earliest);
    if (bases.empty()) log_warning("shard {}: the archive lacks its changes", id);
    UnixMilliseconds listed_until = std::max(options_.times.earliest, shard.creation_time);
    for (const ReplayBase& base : bases) {
      if (listed_until > options_.times.latest) break;
      if (base.times.earliest > listed_until) {
        log_warning("shard {}: the archive may lack changes between {} and {}", id,
                    format_timestamp(listed_until), format_timestamp(base.times.earliest));
      }
      plan.base = base;
      KEELKV_RETURN_IF_ERROR(read_entries(plan));
      listed_until = std::max(listed_until, base.times.latest);
    }
    return {};
  }

  Result<SlotSet> read_served_slots(const ReplayPlan& plan) {
    KeyFilter filter{.slots = SlotSet()};
    if (options_.reports_snapshot_keys) filter.report_other_key = options_.report_key;
    KEELKV_ASSIGN_OR_RETURN(const RebuiltShard shard,
                            RebuiltShard::rebuild_to(archive_, plan, plan.base.get_lsn(), filter));
    return shard.get_served_slots();
  }

  Lsn find_last_lsn(const ReplayPlan& plan) const {
    for (const LogObject& object : plan.objects) {
      if (object.get_window(catalog_).earliest - kClockToleranceMs > options_.times.latest) {
        return std::min(object.first_lsn - 1, plan.base.last_lsn);
      }
    }
    return plan.base.last_lsn;
  }

  Status read_entries(const ReplayPlan& plan) {
    const Lsn last_lsn = find_last_lsn(plan);
    if (last_lsn <= plan.base.get_lsn()) return {};
    KEELKV_ASSIGN_OR_RETURN(const SlotSet served_slots, read_served_slots(plan));
    ChangeDecoder decoder(options_.selector, served_slots, options_.report_key,
                          options_.report_token);
    UnixMilliseconds time = 0;
    const auto read_entry = [&](const log::EntryView& entry, const LogObject& object) {
      // A wrong timestamp must neither leave its object's window nor reorder the changes.
      const TimeRange window = object.get_window(catalog_);
      const bool is_plausible =
          TimeRange{window.earliest - kClockToleranceMs, window.latest + kClockToleranceMs}
              .contains(log::get_entry_time(entry.header));
      time = std::max(time, is_plausible ? log::get_entry_time(entry.header) : window.earliest);
      Status status;
      entry.for_each_record([&](Lsn /*lsn*/, std::string_view record) {
        if (status) status = add_changes(plan.shard, time, decoder, record);
      });
      return status;
    };
    return visit_entries(archive_, plan.shard, plan.objects, plan.base.get_lsn(), last_lsn,
                         read_entry);
  }

  Status add_changes(ShardId shard, UnixMilliseconds time, ChangeDecoder& decoder,
                     std::string_view record) {
    KEELKV_ASSIGN_OR_RETURN(std::vector<std::string> descriptions,
                            decoder.decode_record(record, time));
    if (!options_.times.contains(time)) return {};
    for (std::string& description : descriptions) {
      changes_.push_back({time, shard, std::move(description)});
    }
    if (changes_.size() <= kMaxChangeCount) return {};
    return make_error(ErrorCode::kInvalidArgument,
                      "more than {} changes match; select fewer keys, or use --since and --until",
                      kMaxChangeCount);
  }

  Archive& archive_;
  const HistoryOptions& options_;
  Catalog catalog_;
  std::vector<ArchivedChange> changes_;
};

}  // namespace

Result<std::vector<ArchivedChange>> list_changes(Archive& archive, const HistoryOptions& options) {
  return HistoryReader(archive, options).read_changes();
}

}  // namespace keelkv::backup
