#include "backup/archive_parity.h"

#include <algorithm>

#include "backup/object_names.h"
#include "backup/parity_group.h"
#include "base/checksum.h"
#include "base/injection.h"
#include "base/logging.h"
#include "base/parallel.h"

namespace keelkv::backup {
namespace {

constexpr std::string_view kLogParity = "parity-log";
constexpr std::string_view kSnapshotParity = "parity-snapshots";
constexpr std::size_t kGroupSize = ParityGroup::kMaxMemberCount;
constexpr std::size_t kConcurrentObjectCount = 4;
// A running backup replaces the newest parity object of a log in each round.
constexpr int kMaxListingCount = 8;
// One call of maintain_parity() stops adding parity to log objects at either limit.
constexpr std::size_t kMaxMaintenanceBytes = 16 * kMiB;
constexpr int kMaxMaintenanceGroupCount = 16;

// The name of a log object, and that of its parity, begin with their first and last LSN.
LogObject parse_log_name(std::string_view name) {
  LogObject object{parse_lsn_field(name, 0), parse_lsn_field(name, 1)};
  const auto earliest = parse_name_field<UnixMilliseconds>(name, 2);
  const auto latest = parse_name_field<UnixMilliseconds>(name, 3);
  if (earliest && latest) object.window = {*earliest, *latest};
  return object;
}

bool contains_entries(const LogObject& outer, const LogObject& inner) {
  return outer.first_lsn <= inner.first_lsn && inner.last_lsn <= outer.last_lsn;
}

// Different members give a different name, so that a late write changes no object.
std::string get_log_parity_name(ShardId shard, const ParityGroup& group) {
  const std::vector<ParityMember>& members = group.get_members();
  std::uint64_t checksum = 0;
  for (const ParityMember& member : members) checksum = compute_checksum(member.name, checksum);
  return fmt::format("{}{:020}-{:020}-{:016x}", get_directory(shard, kLogParity),
                     parse_lsn_field(members.front().name, 0),
                     parse_lsn_field(members.back().name, 1), checksum);
}

// Each new member rewrites the parity, so small objects do not join a much larger one.
bool can_join(const ParityGroup& group, std::size_t object_bytes) {
  return group.get_members().size() < kGroupSize &&
         group.get_size_bytes() <= std::max<std::size_t>(4 * object_bytes, 256 * kKiB);
}

std::size_t count_groups(const ArchivedSnapshot& snapshot) {
  return std::max<std::size_t>(1, (snapshot.object_count + kGroupSize - 1) / kGroupSize);
}

// Returns the error of `result`, unless that is damage.
template <typename T>
Status ignore_damage(const Result<T>& result) {
  if (result || is_damage(result.error())) return {};
  return std::unexpected(result.error());
}

}  // namespace

ArchiveParity::ShardState& ArchiveParity::get_state(ShardId shard) {
  const std::lock_guard lock(states_mutex_);
  return states_[shard];
}

Result<std::vector<std::string>> ArchiveParity::list_candidates(ShardId shard,
                                                                const std::string& name) {
  if (const std::string directory = get_directory(shard, "snapshots");
      name.starts_with(directory)) {
    const std::size_t part_offset = name.rfind('-') + 1;
    const std::int64_t object_index = std::strtoll(&name[part_offset], nullptr, 10);
    return std::vector{fmt::format("{}{}{}", get_directory(shard, kSnapshotParity),
                                   name.substr(directory.size(), part_offset - directory.size()),
                                   object_index / kGroupSize)};
  }
  KEELKV_ASSIGN_OR_RETURN(auto names, store_.list_objects(get_directory(shard, kLogParity)));
  std::erase_if(names, [object = parse_log_name(name)](const std::string& parity_name) {
    return !contains_entries(parse_log_name(parity_name), object);
  });
  return names;
}

// Fails with `damage` if no parity can rebuild the object.
Result<std::string> ArchiveParity::rebuild_object(ShardId shard, const std::string& name,
                                                  const Error& damage) {
  std::vector<std::string> previous_names;
  for (int count = 0; count < kMaxListingCount; ++count) {
    KEELKV_ASSIGN_OR_RETURN(const std::vector<std::string> names, list_candidates(shard, name));
    if (std::exchange(previous_names, names) == names) break;
    for (const std::string& parity_name : names) {
      const Result<ParityGroup> group = ParityGroup::read_from(store_, parity_name);
      Result<std::string> bytes =
          group ? group->rebuild_member(store_, name) : std::unexpected(group.error());
      if (bytes) return bytes;
      if (bytes.error().code != damage.code) KEELKV_RETURN_IF_ERROR(ignore_damage(bytes));
    }
  }
  return std::unexpected(damage);
}

Result<Object> ArchiveParity::read_object(ShardId shard, const std::string& name,
                                          std::string* stored_bytes) {
  Result<std::string> bytes = store_.get_object(name);
  Result<Object> object = bytes ? open_object(name, *bytes) : std::unexpected(bytes.error());
  if (!object &&
      (is_damage(object.error()) || object.error().code == ErrorCode::kPermissionDenied)) {
    KEELKV_ASSIGN_OR_RETURN(bytes, rebuild_object(shard, name, object.error()));
    log_warning("rebuilt archive object {} from its parity: {}", name, object.error().message);
    object = open_object(name, *bytes);
    if (stores_rebuilt_objects_) {
      const Status status = store_.put_object(name, *bytes);
      if (!status) log_warning("cannot replace that object: {}", status.error().message);
      repair_count_ += status ? 1 : 0;
    }
  }
  if (object && stored_bytes != nullptr) *stored_bytes = *std::move(bytes);
  return object;
}

// The parity is listed first, because it is written after its members and deleted before them.
Result<std::vector<LogObject>> ArchiveParity::list_log_objects(ShardId shard) {
  std::vector<LogObject> objects;
  for (int count = 0, replaced_count = 1; replaced_count > 0 && count < kMaxListingCount; ++count) {
    KEELKV_ASSIGN_OR_RETURN(const auto parity_names,
                            store_.list_objects(get_directory(shard, kLogParity)));
    KEELKV_ASSIGN_OR_RETURN(const auto names, store_.list_objects(get_directory(shard, "log")));
    objects.clear();
    for (const std::string& name : names) {
      if (const LogObject object = parse_log_name(name); name == get_object_name(shard, object))
        objects.push_back(object);
    }
    const std::vector<LostEntries> gaps = find_coverage(objects, 0, ~Lsn{0}).lost_entries;
    replaced_count = 0;
    for (const std::string& parity_name : parity_names) {
      const auto overlaps = [range = parse_log_name(parity_name)](const LostEntries& gap) {
        return gap.first_lsn <= range.last_lsn && range.first_lsn <= gap.last_lsn;
      };
      if (std::ranges::none_of(gaps, overlaps)) continue;
      const Result<ParityGroup> group = ParityGroup::read_from(store_, parity_name);
      KEELKV_RETURN_IF_ERROR(ignore_damage(group));
      if (!group && group.error().code == ErrorCode::kNotFound) ++replaced_count;
      if (!group) continue;
      for (const ParityMember& member : group->get_members()) {
        const LogObject object = parse_log_name(member.name);
        if (std::ranges::binary_search(names, member.name) ||
            std::ranges::count(objects, object) > 0)
          continue;
        const Result<Object> rebuilt = read_object(shard, member.name);
        KEELKV_RETURN_IF_ERROR(ignore_damage(rebuilt));
        if (!rebuilt) break;
        objects.insert(
            std::ranges::upper_bound(objects, object.first_lsn, {}, &LogObject::first_lsn), object);
      }
    }
  }
  return objects;
}

Status ArchiveParity::write_log_object(ShardId shard, const LogObject& object,
                                       std::string_view bytes) {
  const std::string name = get_object_name(shard, object);
  KEELKV_RETURN_IF_ERROR(store_.put_object(name, bytes));
  ShardState& state = get_state(shard);
  const std::lock_guard lock(state.append_mutex);
  ParityGroup group;
  std::string previous_name;
  if (!state.open_parity_name.empty() &&
      parse_lsn_field(state.open_parity_name, 1) + 1 == object.first_lsn) {
    // Reading it back saves up to 16 MiB of memory for each shard.
    Result<ParityGroup> previous = ParityGroup::read_from(store_, state.open_parity_name);
    if (previous && can_join(*previous, bytes.size())) {
      group = *std::move(previous);
      previous_name = state.open_parity_name;
    }
  }
  group.add_member(name, bytes);
  const std::string parity_name = get_log_parity_name(shard, group);
  KEELKV_RETURN_IF_ERROR(group.write_to(store_, parity_name));
  state.open_parity_name = group.get_members().size() < kGroupSize ? parity_name : "";
  // A leftover is valid, and expires with its members.
  if (!previous_name.empty()) std::ignore = store_.delete_object(previous_name);
  return {};
}

Status ArchiveParity::write_snapshot_group(ShardId shard, const ArchivedSnapshot& snapshot,
                                           std::size_t group_index,
                                           const SnapshotObjectSource& source) {
  ParityGroup group;
  std::mutex mutex;
  const auto add_object = [&](const std::string& name, std::optional<std::size_t> index) -> Status {
    KEELKV_ASSIGN_OR_RETURN(const std::string bytes, source(name, index));
    const std::lock_guard lock(mutex);
    group.add_member(name, bytes);
    return {};
  };
  const std::size_t first_index = group_index * kGroupSize;
  KEELKV_RETURN_IF_ERROR(
      run_in_parallel(std::min<std::size_t>(kGroupSize, snapshot.object_count - first_index),
                      kConcurrentObjectCount, [&](std::size_t offset) {
                        const std::size_t index = first_index + offset;
                        return add_object(get_snapshot_name(shard, snapshot, index), index);
                      }));
  if (group_index == 0)
    KEELKV_RETURN_IF_ERROR(add_object(get_snapshot_name(shard, snapshot, "index"), std::nullopt));
  return group.write_to(store_, get_snapshot_name(shard, snapshot, group_index, kSnapshotParity));
}

Status ArchiveParity::write_snapshot_parity(ShardId shard, const ArchivedSnapshot& snapshot,
                                            const SnapshotObjectSource& source) {
  for (std::size_t index = 0; index < count_groups(snapshot); ++index)
    KEELKV_RETURN_IF_ERROR(write_snapshot_group(shard, snapshot, index, source));
  return {};
}

Result<std::size_t> ArchiveParity::write_log_group(ShardId shard,
                                                   std::span<const LogObject>& objects) {
  ParityGroup group;
  std::size_t read_bytes = 0;
  for (bool is_continued = true; is_continued && group.get_members().size() < kGroupSize;) {
    const LogObject& object = objects.front();
    objects = objects.subspan(1);
    const std::string name = get_object_name(shard, object);
    std::string bytes;
    const Result<Object> result = read_object(shard, name, &bytes);
    KEELKV_RETURN_IF_ERROR(ignore_damage(result));
    if (result) group.add_member(name, bytes);
    read_bytes += bytes.size();
    is_continued = result && !objects.empty() && objects.front().first_lsn == object.last_lsn + 1;
  }
  if (!group.get_members().empty())
    KEELKV_RETURN_IF_ERROR(group.write_to(store_, get_log_parity_name(shard, group)));
  return read_bytes;
}

// The newest objects come first, because the present needs them.
Status ArchiveParity::add_log_parity(ShardId shard, const ShardArchive& state,
                                     std::span<const LogObject> objects,
                                     std::span<const std::string> names) {
  if (state.spans.empty()) return {};
  std::vector<LogObject> unprotected;
  Lsn protected_lsn = state.pruned_lsn;
  for (const LogObject& object : objects) {
    for (; !names.empty() && parse_lsn_field(names.front(), 0) <= object.first_lsn;
         names = names.subspan(1)) {
      protected_lsn = std::max(protected_lsn, parse_lsn_field(names.front(), 1));
    }
    if (protected_lsn < object.last_lsn && object.last_lsn <= state.spans.back().end.lsn)
      unprotected.push_back(object);
  }
  std::size_t read_bytes = 0;
  for (int count = 0; !unprotected.empty() && read_bytes < kMaxMaintenanceBytes &&
                      count < kMaxMaintenanceGroupCount;
       ++count) {
    const std::size_t older_count = unprotected.size() - std::min(unprotected.size(), kGroupSize);
    for (auto newest = std::span<const LogObject>(unprotected).subspan(older_count);
         !newest.empty();) {
      KEELKV_ASSIGN_OR_RETURN(const std::size_t size_bytes, write_log_group(shard, newest));
      read_bytes += size_bytes;
    }
    unprotected.resize(older_count);
  }
  return {};
}

// Writes at most one group.
Status ArchiveParity::add_snapshot_parity(ShardId shard, const ShardArchive& state,
                                          std::span<const std::string> names) {
  const auto read_bytes = [&](const std::string& name, auto) -> Result<std::string> {
    std::string bytes;
    KEELKV_RETURN_IF_ERROR(read_object(shard, name, &bytes));
    return bytes;
  };
  for (auto snapshot = state.snapshots.rbegin(); snapshot != state.snapshots.rend(); ++snapshot) {
    if (state.damage.snapshot_lsns.contains(snapshot->lsn)) continue;
    for (std::size_t index = 0; index < count_groups(*snapshot); ++index) {
      const std::string name = get_snapshot_name(shard, *snapshot, index, kSnapshotParity);
      if (!std::ranges::binary_search(names, name))
        return ignore_damage(write_snapshot_group(shard, *snapshot, index, read_bytes));
    }
  }
  return {};
}

Status ArchiveParity::maintain_parity(ShardId shard, const ShardArchive& state,
                                      std::span<const LogObject> log_objects) {
  const std::lock_guard lock(get_state(shard).maintenance_mutex);
  for (const std::string_view kind : {kLogParity, kSnapshotParity}) {
    KEELKV_ASSIGN_OR_RETURN(auto names, store_.list_objects(get_directory(shard, kind)));
    if (!names.empty()) {
      const std::uint64_t seed = compute_checksum(
          std::to_string(state.spans.empty() ? 0 : state.spans.back().complete_until));
      const auto sample = names.begin() + static_cast<std::ptrdiff_t>(seed % names.size());
      const Result<ParityGroup> group = ParityGroup::read_from(store_, *sample);
      KEELKV_RETURN_IF_ERROR(ignore_damage(group));
      if (!group && group.error().code != ErrorCode::kNotFound) {
        log_warning("{}; it will be replaced", group.error().message);
        KEELKV_RETURN_IF_ERROR(store_.delete_object(*sample));
        names.erase(sample);
      }
    }
    KEELKV_RETURN_IF_ERROR(kind == kLogParity ? add_log_parity(shard, state, log_objects, names)
                                              : add_snapshot_parity(shard, state, names));
  }
  return {};
}

Status ArchiveParity::delete_objects_before(ShardId shard, Lsn lsn) {
  const auto has_expired = [lsn](const LogObject& object) {
    return object.last_lsn <= lsn ||
           (object.first_lsn <= lsn && reach_injection_point("bug_prune_straddling_object"));
  };
  ShardState& state = get_state(shard);
  const std::lock_guard lock(state.maintenance_mutex);
  {
    const std::lock_guard append_lock(state.append_mutex);
    if (parse_lsn_field(state.open_parity_name, 0) <= lsn) state.open_parity_name.clear();
  }
  KEELKV_ASSIGN_OR_RETURN(const std::vector<LogObject> objects, list_log_objects(shard));
  KEELKV_ASSIGN_OR_RETURN(const auto names, store_.list_objects(get_directory(shard, kLogParity)));
  for (const std::string& name : names) {
    const LogObject range = parse_log_name(name);
    if (range.first_lsn > lsn) break;
    if (range.last_lsn > lsn) {
      // The members that stay get their new parity before they lose the old one.
      const Result<ParityGroup> group = ParityGroup::read_from(store_, name);
      KEELKV_RETURN_IF_ERROR(ignore_damage(group));
      const std::vector<ParityMember> members = group.value_or(ParityGroup()).get_members();
      std::vector<LogObject> kept;
      for (const ParityMember& member : members) {
        if (const LogObject object = parse_log_name(member.name); !has_expired(object))
          kept.push_back(object);
      }
      if (group && kept.size() == members.size()) continue;
      for (std::span<const LogObject> rest = kept; !rest.empty();)
        KEELKV_RETURN_IF_ERROR(write_log_group(shard, rest));
    }
    KEELKV_RETURN_IF_ERROR(store_.delete_object(name));
  }
  for (const LogObject& object : objects) {
    if (object.first_lsn > lsn) break;
    if (!has_expired(object)) continue;
    KEELKV_RETURN_IF_ERROR(store_.delete_object(get_object_name(shard, object)));
  }
  for (const std::string_view kind : {kSnapshotParity, std::string_view("snapshots")}) {
    KEELKV_ASSIGN_OR_RETURN(const auto snapshot_names,
                            store_.list_objects(get_directory(shard, kind)));
    for (const std::string& name : snapshot_names) {
      if (parse_name_field<std::uint64_t>(name, 0).value_or(lsn) >= lsn) continue;
      KEELKV_RETURN_IF_ERROR(store_.delete_object(name));
    }
  }
  return {};
}

}  // namespace keelkv::backup
