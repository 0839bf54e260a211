#include "backup/archive.h"

#include <zstd.h>

#include <algorithm>
#include <charconv>
#include <mutex>

#include "backup/archived_snapshot_index.h"
#include "backup/version1_catalog.h"
#include "base/checksum.h"
#include "base/codec.h"
#include "base/injection.h"
#include "base/logging.h"
#include "base/parallel.h"

namespace keelkv::backup {
namespace {

constexpr std::string_view kMagic = "KEELBKUP";
constexpr const char* kCatalogName = "catalog";
constexpr const char* kCatalogCopyDirectory = "numbered-catalogs/";
constexpr std::size_t kFieldDigitCount = 20;
constexpr std::size_t kSnapshotObjectBytes = 16 * kMiB;
constexpr std::size_t kConcurrentUploadCount = 4;

enum class Compression : std::uint8_t { kNone, kZstd };

struct Object {
  std::uint32_t format_version = 0;
  std::string payload;
};

Status write_object(ObjectStore& store, const std::string& name, std::string_view payload,
                    Compression compression) {
  std::string compressed;
  if (compression == Compression::kZstd) {
    compressed.resize(ZSTD_compressBound(payload.size()));
    compressed.resize(ZSTD_compress(compressed.data(), compressed.size(), payload.data(),
                                    payload.size(), /*compressionLevel=*/1));
    payload = compressed;
  }
  std::string bytes(kMagic);
  ByteWriter writer(bytes);
  writer.write_fixed(kArchiveFormatVersion);
  writer.write_byte(std::to_underlying(compression));
  writer.write_bytes(payload);
  // The name is the seed, so that an object under another name is invalid.
  writer.write_fixed(compute_checksum(bytes, compute_checksum(name)));
  return name == kCatalogName ? store.replace_object(name, bytes) : store.put_object(name, bytes);
}

Result<std::string> decompress(const std::string& name, std::string_view bytes) {
  const std::uint64_t size = ZSTD_getFrameContentSize(bytes.data(), bytes.size());
  std::string payload(size <= kGiB ? size : 0, '\0');
  if (ZSTD_decompress(payload.data(), payload.size(), bytes.data(), bytes.size()) != size ||
      size != payload.size()) {
    return make_error(ErrorCode::kCorruption, "archive object {} does not decompress", name);
  }
  return payload;
}

Result<Object> read_object(ObjectStore& store, const std::string& name) {
  KEELKV_ASSIGN_OR_RETURN(const std::string bytes, store.get_object(name));
  ByteReader outer(bytes);
  const std::string_view contents = outer.read_bytes(bytes.size() - sizeof(std::uint64_t));
  ByteReader reader(contents);
  if (outer.read_fixed<std::uint64_t>() != compute_checksum(contents, compute_checksum(name)) ||
      reader.read_bytes(kMagic.size()) != kMagic) {
    return make_error(ErrorCode::kCorruption, "checksum mismatch in archive object {}", name);
  }
  const auto version = reader.read_fixed<std::uint32_t>();
  if (version == 0 || version > kArchiveFormatVersion) {
    return make_error(ErrorCode::kUnsupportedVersion,
                      "archive object {} has format version {}, and this build reads 1 to {}", name,
                      version, kArchiveFormatVersion);
  }
  if (reader.read_byte() != std::to_underlying(Compression::kZstd)) {
    return Object{version, std::string(reader.get_remaining())};
  }
  KEELKV_ASSIGN_OR_RETURN(std::string payload, decompress(name, reader.get_remaining()));
  return Object{version, std::move(payload)};
}

Result<std::string> read_payload(ObjectStore& store, const std::string& name) {
  KEELKV_ASSIGN_OR_RETURN(Object object, read_object(store, name));
  return std::move(object.payload);
}

std::string get_directory(ShardId shard, std::string_view kind) {
  if (shard == kSystemShardId) return fmt::format("shard-system/{}/", kind);
  return fmt::format("shard-{}/{}/", shard, kind);
}

// `part` is "index" or the index of an object.
std::string get_snapshot_name(ShardId shard, const ArchivedSnapshot& snapshot, const auto& part) {
  return fmt::format("{}{:020}-{:016x}-{}", get_directory(shard, "snapshots"), snapshot.lsn,
                     snapshot.index_checksum, part);
}

// Returns the number in field `field_index` of the last component of `name`.
template <typename Integer>
std::optional<Integer> parse_name_field(std::string_view name, std::size_t field_index) {
  const std::size_t offset = name.rfind('/') + 1 + field_index * (kFieldDigitCount + 1);
  if (offset + kFieldDigitCount > name.size()) return std::nullopt;
  const char* end = name.data() + offset + kFieldDigitCount;
  Integer value = 0;
  if (std::from_chars(name.data() + offset, end, value).ptr != end) return std::nullopt;
  return value;
}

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
  ArchiveDownload(ObjectStore& store, ShardId shard, const ArchivedSnapshot& snapshot,
                  ArchivedSnapshotIndex archived)
      : store_(store), shard_(shard), snapshot_(snapshot), archived_(std::move(archived)) {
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
      KEELKV_ASSIGN_OR_RETURN(cached.payload, read_payload(store_, name));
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

  ObjectStore& store_;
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

Result<Catalog> Archive::read_catalog() {
  const Result<Object> object = read_object(*store_, kCatalogName);
  if (!object) {
    return make_error(object.error().code, "cannot read the archive's catalog: {}",
                      object.error().message);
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
  if (!store_->may_complete_writes_late())
    return write_object(*store_, kCatalogName, encode(numbered), Compression::kZstd);

  // A store may ignore the condition of a write, but no late write changes the contents of a copy.
  KEELKV_ASSIGN_OR_RETURN(const auto older_names, store_->list_objects(kCatalogCopyDirectory));
  for (const std::string& name : older_names)
    numbered.copy_number = std::max(numbered.copy_number, get_copy_number(name));
  ++numbered.copy_number;
  const std::string payload = encode(numbered);
  const std::string copy_name = fmt::format("{}{:020}-{:016x}", kCatalogCopyDirectory,
                                            numbered.copy_number, compute_checksum(payload));
  KEELKV_RETURN_IF_ERROR(write_object(*store_, copy_name, payload, Compression::kZstd));
  KEELKV_RETURN_IF_ERROR(write_object(*store_, kCatalogName, payload, Compression::kZstd));
  for (const std::string& name : older_names) {
    // An old copy is harmless, and the next call tries again.
    if (!store_->delete_object(name)) break;
  }
  return {};
}

Result<bool> Archive::has_shard_objects() { return store_->has_object_with_prefix("shard-"); }

Result<std::vector<LogObject>> Archive::list_log_objects(ShardId shard) {
  KEELKV_ASSIGN_OR_RETURN(const auto names, store_->list_objects(get_directory(shard, "log")));
  std::vector<LogObject> objects;
  for (const std::string& name : names) {
    LogObject object{parse_name_field<std::uint64_t>(name, 0).value_or(0),
                     parse_name_field<std::uint64_t>(name, 1).value_or(0)};
    const auto earliest = parse_name_field<UnixMilliseconds>(name, 2);
    const auto latest = parse_name_field<UnixMilliseconds>(name, 3);
    if (earliest && latest) object.window = {*earliest, *latest};
    if (name == get_object_name(shard, object)) objects.push_back(object);
  }
  return objects;
}

Result<std::string> Archive::read_entries(ShardId shard, const LogObject& object) {
  return read_payload(*store_, get_object_name(shard, object));
}

Status Archive::write_entries(ShardId shard, const LogObject& object, std::string_view entries) {
  return write_object(*store_, get_object_name(shard, object), entries, Compression::kZstd);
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
  KEELKV_RETURN_IF_ERROR(run_in_parallel(
      objects.size(), kConcurrentUploadCount, [&](std::size_t object_index) -> Status {
        if (stop_token.stop_requested()) {
          return make_error(ErrorCode::kCancelled, "the backup is stopping");
        }
        std::string payload;
        for (const std::size_t section_index : objects[object_index]) {
          KEELKV_ASSIGN_OR_RETURN(const std::string section, source.read_section(section_index));
          if (visit_section) visit_section(section);
          payload += section;
        }
        return write_object(*store_, get_snapshot_name(shard, snapshot, object_index), payload,
                            Compression::kNone);
      }));
  KEELKV_RETURN_IF_ERROR(write_object(*store_, get_snapshot_name(shard, snapshot, "index"),
                                      encoded_index, Compression::kNone));
  return snapshot;
}

Result<std::unique_ptr<log::SnapshotDownload>> Archive::open_snapshot(
    ShardId shard, const ArchivedSnapshot& snapshot) {
  KEELKV_ASSIGN_OR_RETURN(const Object object,
                          read_object(*store_, get_snapshot_name(shard, snapshot, "index")));
  KEELKV_ASSIGN_OR_RETURN(ArchivedSnapshotIndex archived, decode_snapshot_index(object));
  return std::make_unique<ArchiveDownload>(*store_, shard, snapshot, std::move(archived));
}

Result<std::vector<std::string>> Archive::list_snapshot_objects(ShardId shard) {
  return store_->list_objects(get_directory(shard, "snapshots"));
}

Result<std::size_t> Archive::verify_object(const std::string& name) {
  KEELKV_ASSIGN_OR_RETURN(const std::string payload, read_payload(*store_, name));
  return payload.size();
}

Status Archive::delete_objects_before(ShardId shard, Lsn lsn) {
  KEELKV_ASSIGN_OR_RETURN(const std::vector<LogObject> objects, list_log_objects(shard));
  for (const LogObject& object : objects) {
    if (object.first_lsn > lsn) break;
    if (object.last_lsn > lsn && !reach_injection_point("bug_prune_straddling_object")) continue;
    KEELKV_RETURN_IF_ERROR(store_->delete_object(get_object_name(shard, object)));
  }
  KEELKV_ASSIGN_OR_RETURN(const auto names, list_snapshot_objects(shard));
  for (const std::string& name : names) {
    if (parse_name_field<std::uint64_t>(name, 0).value_or(lsn) >= lsn) continue;
    KEELKV_RETURN_IF_ERROR(store_->delete_object(name));
  }
  return {};
}

}  // namespace keelkv::backup
