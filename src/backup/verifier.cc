#include "backup/verifier.h"

#include <algorithm>

#include "base/checksum.h"
#include "base/injection.h"
#include "base/logging.h"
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

// Appends the name after `cursor` to `sampled_names`. A new process starts at a name that `seed`
// selects, so that runs of a single backup do not all read the same objects.
void sample_name(const std::set<std::string>& names, std::uint64_t seed, std::string& cursor,
                 std::deque<std::string>& sampled_names) {
  const auto name = cursor.empty()
                        ? std::next(names.begin(), static_cast<std::ptrdiff_t>(seed % names.size()))
                        : names.upper_bound(cursor);
  cursor = name == names.end() ? *names.begin() : *name;
  sampled_names.push_back(cursor);
}

}  // namespace

Result<Catalog> read_verified_catalog(Archive& archive) {
  KEELKV_ASSIGN_OR_RETURN(Catalog catalog, archive.read_catalog());
  KEELKV_RETURN_IF_ERROR(run_in_parallel(
      catalog.shards.size(), kConcurrentListingCount, [&](std::size_t index) -> Status {
        auto& [id, state] = *std::next(catalog.shards.begin(), static_cast<std::ptrdiff_t>(index));
        KEELKV_ASSIGN_OR_RETURN(state.damage, Verifier::confirm_damage(archive, id, state));
        return {};
      }));
  if (check_no_damage(catalog)) return catalog;
  // An object is not missing if a running backup has expired it during the listing.
  KEELKV_ASSIGN_OR_RETURN(Catalog newer_catalog, archive.read_catalog());
  for (auto& [id, state] : newer_catalog.shards) {
    state.damage = catalog.shards[id].damage;
    state.damage.erase_expired(state.pruned_lsn);
  }
  return newer_catalog;
}

Result<Verifier::Turn> Verifier::Turn::list_objects(Archive& archive, ShardId shard,
                                                    const ShardArchive& state) {
  Turn turn{shard, state};
  KEELKV_ASSIGN_OR_RETURN(turn.log_objects, archive.list_log_objects(shard));
  KEELKV_ASSIGN_OR_RETURN(turn.snapshot_names, archive.list_snapshot_objects(shard));
  const auto add_name = [&](std::string name, bool was_damaged,
                            std::set<std::string>& intact_names) {
    if (was_damaged) return turn.damaged_names.push_back(std::move(name));
    intact_names.insert(std::move(name));
  };
  for (const LogObject& object : turn.log_objects) {
    add_name(get_object_name(shard, object), overlaps_lost_entries(state.damage, object),
             turn.intact_log_names);
  }
  for (const ArchivedSnapshot& snapshot : state.snapshots) {
    bool is_lost = false;
    for (std::string& name : list_object_names(shard, snapshot)) {
      if (!is_lost && !std::ranges::binary_search(turn.snapshot_names, name)) {
        const Result<std::size_t> rebuilt = archive.verify_object(shard, name);
        if (!rebuilt && !is_damage(rebuilt.error())) return std::unexpected(rebuilt.error());
        is_lost = !rebuilt;
        if (rebuilt)
          turn.snapshot_names.insert(std::ranges::lower_bound(turn.snapshot_names, name), name);
      }
      add_name(std::move(name), state.damage.snapshot_lsns.contains(snapshot.lsn),
               turn.intact_snapshot_names);
    }
  }
  return turn;
}

Result<std::size_t> Verifier::Turn::read_next_object(Archive& archive) {
  const bool was_damaged = !damaged_names.empty();
  std::deque<std::string>& names = was_damaged ? damaged_names : sampled_names;
  const std::string name = std::move(names.front());
  names.pop_front();
  Result<std::size_t> size = archive.verify_object(shard, name);
  if (size) return size;
  // A refusal concerns only this object if the credentials still give access to the catalog.
  const bool is_damaged =
      is_damage(size.error()) || (size.error().code == ErrorCode::kPermissionDenied &&
                                  archive.read_catalog() && !archive.verify_object(shard, name));
  if (is_damaged || was_damaged) {
    std::erase(snapshot_names, name);
    std::erase_if(log_objects,
                  [&](const LogObject& object) { return get_object_name(shard, object) == name; });
  }
  return is_damaged ? 0 : size;
}

Status Verifier::Turn::read_damaged_objects(Archive& archive) {
  while (!damaged_names.empty()) KEELKV_RETURN_IF_ERROR(read_next_object(archive));
  return {};
}

Status Verifier::Turn::read_objects(Archive& archive) {
  for (std::size_t object_count = 0, byte_count = 0;
       !is_finished() && object_count < kMaxStepObjectCount && byte_count < kMaxStepBytes;
       ++object_count) {
    KEELKV_ASSIGN_OR_RETURN(const std::size_t size, read_next_object(archive));
    byte_count += size;
  }
  return {};
}

ShardDamage Verifier::Turn::find_damage() const {
  return find_missing_objects(shard, state, log_objects, snapshot_names);
}

Result<ShardDamage> Verifier::confirm_damage(Archive& archive, ShardId shard,
                                             const ShardArchive& state) {
  KEELKV_ASSIGN_OR_RETURN(Turn turn, Turn::list_objects(archive, shard, state));
  KEELKV_RETURN_IF_ERROR(turn.read_damaged_objects(archive));
  return turn.find_damage();
}

Result<ShardDamage> Verifier::verify_shard(const Catalog& catalog, ShardId shard) {
  KEELKV_ASSIGN_OR_RETURN(Turn turn, start_turn(catalog, shard));
  KEELKV_RETURN_IF_ERROR(turn.read_damaged_objects(archive_));
  KEELKV_RETURN_IF_ERROR(turn.read_objects(archive_));
  return turn.find_damage();
}

Result<std::optional<Verifier::Report>> Verifier::run_step(const Catalog& catalog) {
  if (!turn_) {
    const auto next = catalog.shards.upper_bound(shard_);
    shard_ = (next == catalog.shards.end() ? catalog.shards.begin() : next)->first;
    KEELKV_ASSIGN_OR_RETURN(turn_, start_turn(catalog, shard_));
  }
  Turn& turn = turn_.value();
  KEELKV_RETURN_IF_ERROR(turn.read_objects(archive_));
  if (!turn.is_finished()) return std::nullopt;
  Report report{shard_, turn.find_damage()};
  turn_.reset();
  return report;
}

Result<Verifier::Turn> Verifier::start_turn(const Catalog& catalog, ShardId shard) {
  KEELKV_ASSIGN_OR_RETURN(Turn turn, Turn::list_objects(archive_, shard, catalog.shards.at(shard)));
  // The verification must go on while the store refuses writes.
  if (const Status status = archive_.maintain_parity(shard, turn.state, turn.log_objects); !status)
    log_warning("shard {}: cannot complete the parity: {}", shard, status.error().message);
  std::size_t log_count = turn.intact_log_names.size();
  std::size_t snapshot_count = turn.intact_snapshot_names.size();
  const std::size_t sample_count =
      std::max(kMaxStepObjectCount, (log_count + snapshot_count) / kSamplingRatio);
  const std::uint64_t seed = compute_checksum(std::to_string(catalog.complete_until));
  SamplingCursors& cursors = cursors_[shard];
  while (turn.sampled_names.size() < sample_count && log_count + snapshot_count > 0) {
    if (log_count == 0 || (snapshot_count > 0 && turn.sampled_names.size() % 2 == 1)) {
      sample_name(turn.intact_snapshot_names, seed, cursors.snapshot_name, turn.sampled_names);
      --snapshot_count;
    } else {
      sample_name(turn.intact_log_names, seed, cursors.log_name, turn.sampled_names);
      --log_count;
    }
  }
  return turn;
}

}  // namespace keelkv::backup
