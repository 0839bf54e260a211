#include "backup/archive.h"

#include <zstd.h>

#include <algorithm>
#include <charconv>

#include "base/checksum.h"
#include "base/codec.h"
#include "base/parallel.h"

namespace keelkv::backup {
namespace {

constexpr std::string_view kMagic = "KEELBKUP";
constexpr const char* kCatalogName = "catalog";
constexpr std::size_t kLsnDigitCount = 20;
constexpr std::size_t kConcurrentSectionCount = 8;

enum class Compression : std::uint8_t { kNone, kZstd };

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
  return store.put_object(name, bytes);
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

Result<std::string> read_object(ObjectStore& store, const std::string& name) {
  KEELKV_ASSIGN_OR_RETURN(const std::string bytes, store.get_object(name));
  ByteReader outer(bytes);
  const std::string_view contents = outer.read_bytes(bytes.size() - sizeof(std::uint64_t));
  ByteReader reader(contents);
  if (outer.read_fixed<std::uint64_t>() != compute_checksum(contents, compute_checksum(name)) ||
      reader.read_bytes(kMagic.size()) != kMagic) {
    return make_error(ErrorCode::kCorruption, "checksum mismatch in archive object {}", name);
  }
  if (const auto version = reader.read_fixed<std::uint32_t>(); version != kArchiveFormatVersion) {
    return make_error(ErrorCode::kUnsupportedVersion,
                      "archive object {} has format version {}, and this build reads version {}",
                      name, version, kArchiveFormatVersion);
  }
  const bool is_compressed = reader.read_byte() == std::to_underlying(Compression::kZstd);
  if (is_compressed) return decompress(name, reader.get_remaining());
  return std::string(reader.get_remaining());
}

std::string get_directory(ShardId shard, std::string_view kind) {
  if (shard == kSystemShardId) return fmt::format("shard-system/{}/", kind);
  return fmt::format("shard-{}/{}/", shard, kind);
}

std::string get_log_name(ShardId shard, LogObject object) {
  return fmt::format("{}{:020}-{:020}", get_directory(shard, "log"), object.first_lsn,
                     object.last_lsn);
}

std::string get_snapshot_name(ShardId shard, const ArchivedSnapshot& snapshot,
                              std::string_view part) {
  return fmt::format("{}{:020}-{:016x}-{}", get_directory(shard, "snapshots"), snapshot.lsn,
                     snapshot.index_checksum, part);
}

// Returns the LSN in field `field_index` of the last component of `name`.
std::optional<Lsn> parse_lsn_field(std::string_view name, std::size_t field_index) {
  const std::size_t offset = name.rfind('/') + 1 + field_index * (kLsnDigitCount + 1);
  if (offset + kLsnDigitCount > name.size()) return std::nullopt;
  const char* end = name.data() + offset + kLsnDigitCount;
  Lsn lsn = 0;
  if (std::from_chars(name.data() + offset, end, lsn).ptr != end) return std::nullopt;
  return lsn;
}

class ArchiveDownload final : public log::SnapshotDownload {
 public:
  ArchiveDownload(ObjectStore& store, ShardId shard, const ArchivedSnapshot& snapshot,
                  log::SnapshotIndex index)
      : store_(store), shard_(shard), snapshot_(snapshot), index_(std::move(index)) {}

  const log::SnapshotIndex& get_index() const override { return index_; }

  Result<std::string> read_section(std::size_t section_index) override {
    return read_object(store_, get_snapshot_name(shard_, snapshot_, std::to_string(section_index)));
  }

 private:
  ObjectStore& store_;
  ShardId shard_;
  ArchivedSnapshot snapshot_;
  log::SnapshotIndex index_;
};

}  // namespace

std::optional<UnixMilliseconds> ShardArchive::find_gapless_since() const {
  if (gapless_after_lsn == 0) return 0;
  const auto snapshot =
      std::ranges::lower_bound(snapshots, gapless_after_lsn, {}, &ArchivedSnapshot::lsn);
  if (snapshot == snapshots.end()) return std::nullopt;
  return snapshot->timestamp + 1;
}

std::optional<TimeRange> find_restorable_range(const Catalog& catalog) {
  TimeRange range{catalog.creation_time + 1, std::numeric_limits<UnixMilliseconds>::max()};
  for (const auto& [id, shard] : catalog.shards) {
    const std::optional<UnixMilliseconds> since = shard.find_gapless_since();
    if (!shard.is_removed) range.latest = std::min(range.latest, shard.complete_until);
    if (!since && !shard.is_removed) return std::nullopt;
    range.earliest = std::max(range.earliest, since.value_or(shard.complete_until));
  }
  if (catalog.shards.empty() || range.earliest > range.latest) return std::nullopt;
  return range;
}

Result<Catalog> Archive::read_catalog() {
  const Result<std::string> bytes = read_object(*store_, kCatalogName);
  if (bytes) return decode<Catalog>(*bytes);
  return make_error(bytes.error().code, "cannot read the archive's catalog: {}",
                    bytes.error().message);
}

Status Archive::write_catalog(const Catalog& catalog) {
  return write_object(*store_, kCatalogName, encode(catalog), Compression::kNone);
}

Result<std::vector<LogObject>> Archive::list_log_objects(ShardId shard) {
  KEELKV_ASSIGN_OR_RETURN(const auto names, store_->list_objects(get_directory(shard, "log")));
  std::vector<LogObject> objects;
  for (const std::string& name : names) {
    const std::optional<Lsn> first_lsn = parse_lsn_field(name, 0);
    const std::optional<Lsn> last_lsn = parse_lsn_field(name, 1);
    if (first_lsn && last_lsn) objects.push_back({*first_lsn, *last_lsn});
  }
  return objects;
}

Result<std::string> Archive::read_entries(ShardId shard, LogObject object) {
  return read_object(*store_, get_log_name(shard, object));
}

Status Archive::write_entries(ShardId shard, LogObject object, std::string_view entries) {
  return write_object(*store_, get_log_name(shard, object), entries, Compression::kZstd);
}

Result<ArchivedSnapshot> Archive::write_snapshot(ShardId shard, log::SnapshotDownload& source,
                                                 const std::stop_token& stop_token) {
  const log::SnapshotIndex& index = source.get_index();
  const std::string encoded_index = encode(index);
  const ArchivedSnapshot snapshot{index.description.lsn, index.description.timestamp,
                                  compute_checksum(encoded_index)};
  KEELKV_RETURN_IF_ERROR(run_in_parallel(
      index.sections.size(), kConcurrentSectionCount, [&](std::size_t section_index) -> Status {
        if (stop_token.stop_requested())
          return make_error(ErrorCode::kCancelled, "the backup stops");
        KEELKV_ASSIGN_OR_RETURN(const std::string bytes, source.read_section(section_index));
        return write_object(*store_,
                            get_snapshot_name(shard, snapshot, std::to_string(section_index)),
                            bytes, Compression::kNone);
      }));
  KEELKV_RETURN_IF_ERROR(write_object(*store_, get_snapshot_name(shard, snapshot, "index"),
                                      encoded_index, Compression::kNone));
  return snapshot;
}

Result<std::unique_ptr<log::SnapshotDownload>> Archive::open_snapshot(
    ShardId shard, const ArchivedSnapshot& snapshot) {
  KEELKV_ASSIGN_OR_RETURN(const std::string bytes,
                          read_object(*store_, get_snapshot_name(shard, snapshot, "index")));
  KEELKV_ASSIGN_OR_RETURN(log::SnapshotIndex index, decode<log::SnapshotIndex>(bytes));
  return std::make_unique<ArchiveDownload>(*store_, shard, snapshot, std::move(index));
}

Status Archive::delete_objects_before(ShardId shard, Lsn lsn) {
  KEELKV_ASSIGN_OR_RETURN(const std::vector<LogObject> objects, list_log_objects(shard));
  for (const LogObject& object : objects) {
    if (object.last_lsn > lsn) continue;
    KEELKV_RETURN_IF_ERROR(store_->delete_object(get_log_name(shard, object)));
  }
  KEELKV_ASSIGN_OR_RETURN(const auto names,
                          store_->list_objects(get_directory(shard, "snapshots")));
  for (const std::string& name : names) {
    if (parse_lsn_field(name, 0).value_or(lsn) >= lsn) continue;
    KEELKV_RETURN_IF_ERROR(store_->delete_object(name));
  }
  return {};
}

}  // namespace keelkv::backup
