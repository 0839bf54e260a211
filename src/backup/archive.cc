#include "backup/archive.h"

#include <algorithm>
#include <mutex>

#include "backup/archive_parity.h"
#include "backup/archived_snapshot_index.h"
#include "backup/object_names.h"
#include "backup/version1_catalog.h"
#include "base/checksum.h"
#include "base/codec.h"
#include "base/logging.h"

namespace keelkv::backup {
namespace {

constexpr const char* kCatalogName = "catalog";
constexpr const char* kCatalogCopyDirectory = "numbered-catalogs/";
constexpr std::size_t kSnapshotObjectBytes = 16 * kMiB;

std::uint64_t get_copy_number(std::string_view name) {
  return parse_name_field<std::uint64_t>(name, 0).value_or(0);
}

// Replaces `catalog` with its newest intact copy, if a late write has reverted it. Returns false if
// a backup has deleted a copy meanwhile, which it does only after it has written a newer one.
Result<bool> adopt_newest_copy(ObjectStore& store, Catalog& catalog) {
  KEELKV_ASSIGN_OR_RETURN(const auto names, store.list_objects(kCatalogCopyDirectory));
  const std::uint64_t stored_number = catalog.copy_number;
  const UnixMilliseconds stored_time = catalog.complete_until;
  for (const std::string& name : names) {
    if (get_copy_number(name) <= stored_number) continue;
    const Result<std::string> payload = read_payload(store, name);
    if (!payload && payload.error().code == ErrorCode::kNotFound) return false;
    if (!payload && !is_damage(payload.error())) return std::unexpected(payload.error());
    if (!payload) {
      log_warning("a newer copy of the catalog is ignored: {}", payload.error().message);
      continue;
    }
    KEELKV_ASSIGN_OR_RETURN(Catalog copy, decode<Catalog>(*payload));
    // Release 0.3 writes no number and no copy, so only the time shows whether its write was late.
    if (stored_number == 0 &&
        (copy.cluster_id != catalog.cluster_id || copy.complete_until <= stored_time))
      continue;
    // A copy whose own write was late shares its number with a later one.
    if (std::pair(copy.copy_number, copy.complete_until) >
        std::pair(catalog.copy_number, catalog.complete_until)) {
      catalog = std::move(copy);
    }
  }
  return true;
}

// Fails with `damage`, which is the catalog's, if no copy is intact.
Result<Catalog> read_newest_copy(ObjectStore& store, const Error& damage) {
  KEELKV_ASSIGN_OR_RETURN(const auto names, store.list_objects(kCatalogCopyDirectory));
  for (auto name = names.rbegin(); name != names.rend(); ++name) {
    const Result<std::string> payload = read_payload(store, *name);
    if (payload) {
      log_warning("using the catalog's copy {}: {}", *name, damage.message);
      return decode<Catalog>(*payload);
    }
    if (!is_damage(payload.error())) return std::unexpected(payload.error());
  }
  return std::unexpected(damage);
}

Result<Catalog> find_newest_catalog(ObjectStore& store, Catalog catalog) {
  constexpr int kMaxAttemptCount = 16;
  if (catalog.copy_number == 0 && !store.may_complete_writes_late()) return catalog;
  for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
    KEELKV_ASSIGN_OR_RETURN(const bool is_newest, adopt_newest_copy(store, catalog));
    if (is_newest) break;
    // The backup has also replaced the catalog since.
    KEELKV_ASSIGN_OR_RETURN(const std::string payload, read_payload(store, kCatalogName));
    KEELKV_ASSIGN_OR_RETURN(Catalog current, decode<Catalog>(payload));
    if (current.copy_number > catalog.copy_number) catalog = std::move(current);
  }
  return catalog;
}

// Fills `archived.locations`, and returns the section indexes of each object. An object has the
// sections of one tag, because a loader thread reads those in order.
std::vector<std::vector<std::size_t>> assign_sections_to_objects(ArchivedSnapshotIndex& archived) {
  std::vector<std::vector<std::size_t>> objects;
  std::map<std::uint64_t, SectionLocation> next_locations;
  for (const log::SnapshotSection& section : archived.index.sections) {
    const auto [entry, is_new_tag] = next_locations.try_emplace(section.tag);
    SectionLocation& location = entry->second;
    if (is_new_tag || location.offset + section.size_bytes > kSnapshotObjectBytes) {
      location = {.object_index = objects.size()};
      objects.emplace_back();
    }
    objects[location.object_index].push_back(archived.locations.size());
    archived.locations.push_back(location);
    location.offset += section.size_bytes;
  }
  return objects;
}

Result<ArchivedSnapshotIndex> decode_snapshot_index(const Object& object) {
  if (object.format_version > 1) return decode<ArchivedSnapshotIndex>(object.payload);
  ArchivedSnapshotIndex archived;
  KEELKV_ASSIGN_OR_RETURN(archived.index, decode<log::SnapshotIndex>(object.payload));
  for (std::size_t index = 0; index < archived.index.sections.size(); ++index) {
    archived.locations.push_back({.object_index = index});
  }
  return archived;
}

// Keeps the most recently read object of each tag.
class ArchiveDownload final : public log::SnapshotDownload {
 public:
  ArchiveDownload(ArchiveParity& objects, ShardId shard, const ArchivedSnapshot& snapshot,
                  ArchivedSnapshotIndex archived)
      : objects_(objects), shard_(shard), snapshot_(snapshot), archived_(std::move(archived)) {
    for (const auto& section : archived_.index.sections) cache_.try_emplace(section.tag);
  }

  const log::SnapshotIndex& get_index() const override { return archived_.index; }

  Result<std::string> read_section(std::size_t section_index) override {
    const log::SnapshotSection& section = archived_.index.sections.at(section_index);
    const SectionLocation& location = archived_.locations.at(section_index);
    const std::string name = get_snapshot_name(shard_, snapshot_, location.object_index);
    CachedObject& cached = cache_.at(section.tag);
    const std::lock_guard lock(cached.mutex);
    if (cached.name != name) {
      KEELKV_ASSIGN_OR_RETURN(Object object, objects_.read_object(shard_, name));
      cached.payload = std::move(object.payload);
      cached.name = name;
    }
    if (location.offset + section.size_bytes > cached.payload.size()) {
      return make_error(ErrorCode::kCorruption, "archive object {} ends before section {}", name,
                        section_index);
    }
    return cached.payload.substr(location.offset, section.size_bytes);
  }

 private:
  struct CachedObject {
    std::mutex mutex;
    std::string name;
    std::string payload;
  };

  ArchiveParity& objects_;
  const ShardId shard_;
  const ArchivedSnapshot snapshot_;
  const ArchivedSnapshotIndex archived_;
  std::map<std::uint64_t, CachedObject> cache_;
};

}  // namespace

LogCoverage find_coverage(std::span<const LogObject> objects, Lsn base_lsn, Lsn last_lsn) {
  LogCoverage coverage;
  Lsn covered_lsn = base_lsn;
  UnixMilliseconds not_before = 0;
  for (const LogObject& object : objects) {
    if (covered_lsn >= last_lsn || object.first_lsn > last_lsn) break;
    if (object.last_lsn <= covered_lsn) continue;
    if (object.first_lsn > covered_lsn + 1) {
      coverage.lost_entries.push_back({covered_lsn + 1, object.first_lsn - 1, not_before});
    }
    coverage.objects.push_back(object);
    covered_lsn = object.last_lsn;
    if (object.has_valid_window()) not_before = object.window->earliest;
  }
  if (covered_lsn < last_lsn) {
    coverage.lost_entries.push_back({covered_lsn + 1, last_lsn, not_before});
  }
  return coverage;
}

std::string get_object_name(ShardId shard, const LogObject& object) {
  std::string name = fmt::format("{}{:020}-{:020}", get_directory(shard, "log"), object.first_lsn,
                                 object.last_lsn);
  if (object.window) {
    name += fmt::format("-{:020}-{:020}", object.window->earliest, object.window->latest);
  }
  return name;
}

std::vector<std::string> list_object_names(ShardId shard, const ArchivedSnapshot& snapshot) {
  std::vector<std::string> names{get_snapshot_name(shard, snapshot, "index")};
  for (std::uint64_t index = 0; index < snapshot.object_count; ++index) {
    names.push_back(get_snapshot_name(shard, snapshot, index));
  }
  return names;
}

Archive::Archive(std::unique_ptr<ObjectStore> store)
    : store_(std::move(store)), parity_(std::make_shared<ArchiveParity>(*store_)) {}

void Archive::enable_repairs() { parity_->enable_repairs(); }

std::uint64_t Archive::get_repair_count() const { return parity_->get_repair_count(); }

Result<Catalog> Archive::read_catalog() {
  const Result<Object> object = read_object(*store_, kCatalogName);
  if (!object) {
    const Error error{object.error().code,
                      "cannot read the archive's catalog: " + object.error().message};
    if (!is_damage(error)) return std::unexpected(error);
    return read_newest_copy(*store_, error);
  }
  if (object->format_version > 1) {
    KEELKV_ASSIGN_OR_RETURN(Catalog stored, decode<Catalog>(object->payload));
    return find_newest_catalog(*store_, std::move(stored));
  }
  Result<Catalog> catalog = convert_version1_catalog(*this, object->payload);
  // kNotFound would say that the archive is empty.
  if (!catalog && is_damage(catalog.error())) catalog.error().code = ErrorCode::kCorruption;
  return catalog;
}

Status Archive::write_catalog(const Catalog& catalog) {
  Catalog numbered = catalog;
  numbered.copy_number = 0;
  // A store may ignore the condition of a write, but no late write changes the contents of a copy.
  // The copy also replaces a damaged catalog.
  KEELKV_ASSIGN_OR_RETURN(const auto older_names, store_->list_objects(kCatalogCopyDirectory));
  for (const std::string& name : older_names)
    numbered.copy_number = std::max(numbered.copy_number, get_copy_number(name));
  ++numbered.copy_number;
  const std::string payload = encode(numbered);
  const std::string copy_name = fmt::format("{}{:020}-{:016x}", kCatalogCopyDirectory,
                                            numbered.copy_number, compute_checksum(payload));
  const std::uint32_t version =
      catalog.has_cluster_version_5 ? kNewestArchiveFormatVersion : kArchiveFormatVersion;
  KEELKV_RETURN_IF_ERROR(
      store_->put_object(copy_name, seal_object(copy_name, payload, Compression::kZstd, version)));
  KEELKV_RETURN_IF_ERROR(store_->replace_object(
      kCatalogName, seal_object(kCatalogName, payload, Compression::kZstd, version)));
  for (const std::string& name : older_names) {
    // An old copy is harmless, and the next call tries again.
    if (!store_->delete_object(name)) break;
  }
  return {};
}

Result<bool> Archive::has_shard_objects() { return store_->has_object_with_prefix("shard-"); }

Result<std::vector<LogObject>> Archive::list_log_objects(ShardId shard) {
  return parity_->list_log_objects(shard);
}

Result<std::string> Archive::read_entries(ShardId shard, const LogObject& object) {
  KEELKV_ASSIGN_OR_RETURN(Object stored,
                          parity_->read_object(shard, get_object_name(shard, object)));
  return std::move(stored.payload);
}

Status Archive::write_entries(ShardId shard, const LogObject& object, std::string_view entries) {
  return parity_->write_log_object(
      shard, object, seal_object(get_object_name(shard, object), entries, Compression::kZstd));
}

Result<ArchivedSnapshot> Archive::write_snapshot(
    ShardId shard, log::SnapshotDownload& source, const std::stop_token& stop_token,
    const std::function<void(std::string_view)>& visit_section) {
  ArchivedSnapshotIndex archived{source.get_index()};
  const std::vector<std::vector<std::size_t>> objects = assign_sections_to_objects(archived);
  const std::string encoded_index = encode(archived);
  const ArchivedSnapshot snapshot{.lsn = archived.index.description.lsn,
                                  .timestamp = archived.index.description.timestamp,
                                  .index_checksum = compute_checksum(encoded_index),
                                  .object_count = objects.size()};
  const auto store_object = [&](const std::string& name,
                                std::optional<std::size_t> object_index) -> Result<std::string> {
    if (stop_token.stop_requested())
      return make_error(ErrorCode::kCancelled, "the backup is stopping");
    std::string bytes = object_index ? "" : encoded_index;
    for (const std::size_t section_index :
         object_index ? objects[*object_index] : std::vector<std::size_t>()) {
      KEELKV_ASSIGN_OR_RETURN(const std::string section, source.read_section(section_index));
      if (visit_section) visit_section(section);
      bytes += section;
    }
    bytes = seal_object(name, bytes, Compression::kNone);
    KEELKV_RETURN_IF_ERROR(store_->put_object(name, bytes));
    return bytes;
  };
  KEELKV_RETURN_IF_ERROR(parity_->write_snapshot_parity(shard, snapshot, store_object));
  return snapshot;
}

Result<std::unique_ptr<log::SnapshotDownload>> Archive::open_snapshot(
    ShardId shard, const ArchivedSnapshot& snapshot) {
  KEELKV_ASSIGN_OR_RETURN(const Object object,
                          parity_->read_object(shard, get_snapshot_name(shard, snapshot, "index")));
  KEELKV_ASSIGN_OR_RETURN(ArchivedSnapshotIndex archived, decode_snapshot_index(object));
  return std::make_unique<ArchiveDownload>(*parity_, shard, snapshot, std::move(archived));
}

Result<std::vector<std::string>> Archive::list_snapshot_objects(ShardId shard) {
  return store_->list_objects(get_directory(shard, "snapshots"));
}

Result<std::size_t> Archive::verify_object(ShardId shard, const std::string& name) {
  KEELKV_ASSIGN_OR_RETURN(const Object object, parity_->read_object(shard, name));
  return object.payload.size();
}

Status Archive::maintain_parity(ShardId shard, const ShardArchive& state,
                                std::span<const LogObject> log_objects) {
  return parity_->maintain_parity(shard, state, log_objects);
}

Status Archive::delete_objects_before(ShardId shard, Lsn lsn) {
  return parity_->delete_objects_before(shard, lsn);
}

}  // namespace keelkv::backup
