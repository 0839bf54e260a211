#include "backup/verifier.h"

#include <algorithm>

#include "base/injection.h"
#include "base/parallel.h"

namespace keelkv::backup {
namespace {

constexpr std::size_t kMaxStepObjectCount = 16;
constexpr std::size_t kMaxStepBytes = 16 * kMiB;
// A turn reads one object in this many, so listing costs about one request of 1,000 names per step.
constexpr std::size_t kSamplingRatio = 64;
constexpr std::size_t kConcurrentListingCount = 16;

ShardDamage find_missing_objects(ShardId shard, const ShardArchive& state,
                                 std::span<const LogObject> log_objects,
                                 std::span<const std::string> snapshot_names) {
  ShardDamage damage;
  if (reach_injection_point("bug_skip_archive_verification")) return damage;
  for (const LogSpan& span : state.spans) {
    std::ranges::copy(find_coverage(log_objects, span.base_lsn, span.end.lsn).lost_entries,
                      std::back_inserter(damage.entries));
  }
  for (const ArchivedSnapshot& snapshot : state.snapshots) {
    for (const std::string& name : list_object_names(shard, snapshot)) {
      if (!std::ranges::binary_search(snapshot_names, name))
        damage.snapshot_lsns.insert(snapshot.lsn);
    }
  }
  return damage;
}

bool overlaps_lost_entries(const ShardDamage& damage, const LogObject& object) {
  return std::ranges::any_of(damage.entries, [&](const LostEntries& lost) {
    return lost.first_lsn <= object.last_lsn && object.first_lsn <= lost.last_lsn;
  });
}

void merge_damage(ShardDamage& damage, const ShardDamage& addition) {
  damage.snapshot_lsns.insert(addition.snapshot_lsns.begin(), addition.snapshot_lsns.end());
  for (const LostEntries& lost : addition.entries) {
    const bool is_known = std::ranges::any_of(damage.entries, [&](const LostEntries& known) {
      return known.first_lsn <= lost.first_lsn && lost.last_lsn <= known.last_lsn;
    });
    if (!is_known) damage.entries.push_back(lost);
  }
}

Status add_missing_objects(Archive& archive, Catalog& catalog) {
  return run_in_parallel(
      catalog.shards.size(), kConcurrentListingCount, [&](std::size_t index) -> Status {
        auto& [id, state] = *std::next(catalog.shards.begin(), static_cast<std::ptrdiff_t>(index));
        KEELKV_ASSIGN_OR_RETURN(const auto log_objects, archive.list_log_objects(id));
        KEELKV_ASSIGN_OR_RETURN(const auto snapshot_names, archive.list_snapshot_objects(id));
        merge_damage(state.damage, find_missing_objects(id, state, log_objects, snapshot_names));
        return {};
      });
}

}  // namespace

Result<Catalog> read_verified_catalog(Archive& archive) {
  KEELKV_ASSIGN_OR_RETURN(Catalog catalog, archive.read_catalog());
  KEELKV_RETURN_IF_ERROR(add_missing_objects(archive, catalog));
  if (check_no_damage(catalog)) return catalog;
  // An object is not missing if a running backup has expired it during the listing.
  KEELKV_ASSIGN_OR_RETURN(Catalog newer_catalog, archive.read_catalog());
  for (auto& [id, state] : newer_catalog.shards) {
    merge_damage(state.damage, catalog.shards[id].damage);
    state.damage.erase_expired(state.pruned_lsn);
  }
  return newer_catalog;
}

Result<std::optional<Verifier::Report>> Verifier::run_step(const Catalog& catalog) {
  if (!turn_) KEELKV_RETURN_IF_ERROR(start_turn(catalog));
  Turn& turn = turn_.value();
  for (std::size_t object_count = 0, byte_count = 0; !turn.unread_names.empty(); ++object_count) {
    if (object_count == kMaxStepObjectCount || byte_count >= kMaxStepBytes) return std::nullopt;
    const std::string& name = turn.unread_names.front();
    const Result<std::size_t> size = archive_.verify_object(name);
    if (!size && !is_damage(size.error())) return std::unexpected(size.error());
    if (!size) {
      std::erase(turn.snapshot_names, name);
      std::erase_if(turn.log_objects, [&](const LogObject& object) {
        return get_object_name(shard_, object) == name;
      });
    }
    byte_count += size.value_or(0);
    turn.unread_names.pop_front();
  }
  Report report{shard_,
                find_missing_objects(shard_, turn.state, turn.log_objects, turn.snapshot_names)};
  turn_.reset();
  return report;
}

Status Verifier::start_turn(const Catalog& catalog) {
  const auto next = catalog.shards.upper_bound(shard_);
  const auto& [id, state] = next == catalog.shards.end() ? *catalog.shards.begin() : *next;
  Turn turn{state};
  KEELKV_ASSIGN_OR_RETURN(turn.log_objects, archive_.list_log_objects(id));
  KEELKV_ASSIGN_OR_RETURN(turn.snapshot_names, archive_.list_snapshot_objects(id));

  std::set<std::string> intact_names;
  const auto add_name = [&](std::string name, bool was_damaged) {
    if (was_damaged) return turn.unread_names.push_back(std::move(name));
    intact_names.insert(std::move(name));
  };
  for (const LogObject& object : turn.log_objects) {
    add_name(get_object_name(id, object), overlaps_lost_entries(state.damage, object));
  }
  for (const ArchivedSnapshot& snapshot : state.snapshots) {
    for (std::string& name : list_object_names(id, snapshot)) {
      add_name(std::move(name), state.damage.snapshot_lsns.contains(snapshot.lsn));
    }
  }
  const std::size_t sample_count = std::min(
      intact_names.size(), std::max(kMaxStepObjectCount, intact_names.size() / kSamplingRatio));
  std::string& last_name = last_sampled_names_[id];
  for (std::size_t index = 0; index < sample_count; ++index) {
    const auto name = intact_names.upper_bound(last_name);
    last_name = name == intact_names.end() ? *intact_names.begin() : *name;
    turn.unread_names.push_back(last_name);
  }
  shard_ = id;
  turn_ = std::move(turn);
  return {};
}

}  // namespace keelkv::backup
