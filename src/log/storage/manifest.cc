#include "log/storage/manifest.h"

#include <algorithm>
#include <tuple>

#include "base/check.h"
#include "base/checksum.h"
#include "base/codec.h"
#include "base/injection.h"
#include "base/logging.h"

namespace keelkv::log {
namespace {

constexpr std::string_view kMagic = "KEELMNFT";
constexpr std::uint32_t kFirstProtobufVersion = 3;
constexpr std::string_view kSegmentPrefix = "segment-";
constexpr std::string_view kSnapshotPrefix = "snapshot-";

// The framing is the same in every format version.
std::string encode_copy(const Manifest& manifest) {
  const std::string payload = ProtobufCodec<Manifest>::encode(manifest);
  std::string bytes(kMagic);
  ByteWriter writer(bytes);
  const std::uint32_t version = get_storage_format_version(manifest.cluster_version);
  writer.write_fixed(version);
  writer.write_fixed(compute_checksum(payload, version));
  writer.write_string(payload);
  return bytes;
}

Result<Manifest> decode_copy(std::string_view name, std::string_view bytes) {
  if (bytes.empty()) return make_error(ErrorCode::kNotFound, "{} is empty", name);
  ByteReader reader(bytes);
  const std::string_view magic = reader.read_bytes(kMagic.size());
  const auto version = reader.read_fixed<std::uint32_t>();
  const auto checksum = reader.read_fixed<std::uint64_t>();
  const std::string_view payload = reader.read_string();
  if (magic != kMagic || checksum != compute_checksum(payload, version)) {
    return make_error(ErrorCode::kCorruption, "checksum mismatch in {}", name);
  }
  if (version < kOldestStorageFormatVersion || version > kStorageFormatVersion) {
    return make_error(ErrorCode::kUnsupportedVersion,
                      "{} has format version {}, and this build reads versions {} to {}", name,
                      version, kOldestStorageFormatVersion, kStorageFormatVersion);
  }
  return version < kFirstProtobufVersion ? decode<Manifest>(payload)
                                         : ProtobufCodec<Manifest>::decode(payload);
}

Result<Manifest> load_copy(std::string_view name, File& file) {
  // The previous process may have died before its sync.
  KEELKV_RETURN_IF_ERROR(make_fatal(file.sync()));
  KEELKV_ASSIGN_OR_RETURN(const std::uint64_t size, file.get_size());
  KEELKV_ASSIGN_OR_RETURN(const std::string bytes, read_range(file, 0, size));
  return decode_copy(name, bytes);
}

bool is_newer(const Manifest& manifest, const Manifest& other) {
  return std::tie(manifest.identity.run_number, manifest.checkpoint_number) >
         std::tie(other.identity.run_number, other.checkpoint_number);
}

}  // namespace

Epoch LogManifest::get_epoch_at(Lsn lsn) const {
  KEELKV_CHECK(lsn >= start.lsn && lsn <= end.lsn, "lsn {} is not in [{}, {}]", lsn, start.lsn,
               end.lsn);
  const auto next = std::ranges::upper_bound(epoch_starts, lsn, {}, &EpochStart::first_lsn);
  return next == epoch_starts.begin() ? start.epoch : next[-1].epoch;
}

Result<Manifest> ManifestFiles::load() {
  Result<Manifest> newest = make_error(ErrorCode::kNotFound, "there is no manifest");
  for (const char* name : kManifestNames) {
    KEELKV_ASSIGN_OR_RETURN(auto file, file_system_.open_file(name, {.create = true}));
    Result<Manifest> copy = load_copy(name, *file);
    const bool is_chosen = copy && (!newest || is_newer(*copy, *newest));
    copies_.insert(is_chosen ? copies_.end() : copies_.begin(), std::move(file));
    if (is_chosen) {
      newest = std::move(copy);
    } else if (!copy && copy.error().code == ErrorCode::kCorruption) {
      log_warning("{}", copy.error().message);
      if (!newest) newest = std::move(copy);
    } else if (!copy && copy.error().code != ErrorCode::kNotFound) {
      return copy;
    }
  }
  return newest;
}

Status ManifestFiles::store(const Manifest& manifest) {
  std::string bytes = encode_copy(manifest);
  // A write of part of a block would first read it, which fails if a sector is unreadable.
  bytes.resize(round_up_to_block(bytes.size()));
  for (std::size_t count = 0; count < copies_.size(); ++count) {
    KEELKV_RETURN_IF_ERROR(copies_.front()->write(0, bytes));
    // The spare block lets a start on a full disk store a longer identity.
    std::ignore = copies_.front()->allocate(bytes.size() + kBlockBytes);
    KEELKV_RETURN_IF_ERROR(make_fatal(copies_.front()->sync()));
    std::swap(copies_.front(), copies_.back());
    reach_injection_point("checkpoint_manifest_copy_written");
  }
  return {};
}

std::string get_segment_file_name(ShardId shard, std::uint64_t file_id) {
  return fmt::format("{}{}-{:016x}", kSegmentPrefix, shard, file_id);
}

std::string get_snapshot_file_name(ShardId shard, std::uint64_t file_id) {
  return fmt::format("{}{}-{:016x}", kSnapshotPrefix, shard, file_id);
}

bool is_segment_or_snapshot_file_name(std::string_view name) {
  return name.starts_with(kSegmentPrefix) || name.starts_with(kSnapshotPrefix);
}

}  // namespace keelkv::log
