#include "shard/snapshot_format.h"

#include <zstd.h>

#include <algorithm>
#include <future>
#include <map>
#include <vector>

#include "base/bytes.h"
#include "base/check.h"
#include "base/injection.h"
#include "base/parallel.h"
#include "base/thread_start.h"
#include "shard/outcome_table.h"

namespace keelkv::shard {
namespace {

constexpr std::uint64_t kFormatVersion = 1;
constexpr int kCompressionLevel = 1;
// Smaller snapshots get fewer threads.
constexpr std::uint64_t kMinBytesPerThread = 1 * kMiB;
// Each read in flight has a connection of its own, which takes about 1 MiB of memory.
constexpr std::size_t kMaxReadsInFlight = 32;
constexpr std::uint64_t kMinBytesPerReadInFlight = 32 * kMiB;

struct Partition {
  std::vector<std::size_t> section_indexes;
  std::uint64_t size_bytes = 0;
};

// Returns the largest partition first, so that it does not start last.
std::vector<Partition> group_sections(const log::SnapshotIndex& index) {
  std::map<std::uint64_t, Partition> partitions_by_tag;
  for (std::size_t section_index = 0; section_index < index.sections.size(); ++section_index) {
    if (index.sections[section_index].tag == kOutcomePartition) continue;
    Partition& partition = partitions_by_tag[index.sections[section_index].tag];
    partition.section_indexes.push_back(section_index);
    partition.size_bytes += index.sections[section_index].size_bytes;
  }
  std::vector<Partition> partitions;
  partitions.reserve(partitions_by_tag.size());
  for (auto& [tag, partition] : partitions_by_tag) partitions.push_back(std::move(partition));
  std::ranges::sort(partitions, std::greater(), &Partition::size_bytes);
  return partitions;
}

// Each thread loads whole partitions into a Database of its own, so they share no data structure.
class ParallelLoader {
 public:
  ParallelLoader(log::SnapshotDownload& download, std::atomic<std::uint32_t>& percent,
                 std::stop_token stop_token, const SectionFilter& filter,
                 const LoadObserver& observer)
      : download_(download),
        filter_(filter),
        observer_(observer),
        partitions_(group_sections(download.get_index())),
        percent_(percent),
        stop_token_(std::move(stop_token)) {
    for (const Partition& partition : partitions_) total_bytes_ += partition.size_bytes;
  }

  Status load(store::Database& database, std::size_t thread_count) {
    thread_count =
        std::min({thread_count, partitions_.size(), total_bytes_ / kMinBytesPerThread + 1});
    reads_per_thread_ = std::min(kMaxReadsInFlight, total_bytes_ / kMinBytesPerReadInFlight) /
                        std::max<std::size_t>(thread_count, 1);
    std::vector<store::Database> parts(thread_count);
    std::vector<std::future<Status>> results;
    results.reserve(parts.size());
    for (store::Database& part : parts) {
      const auto load_part = [this, &part] { return load_partitions(part); };
      // A single part loads on this thread, under its WorkMonitor.
      results.push_back(parts.size() == 1 ? std::async(std::launch::deferred, load_part)
                                          : start_async(load_part));
    }
    for (std::future<Status>& result : results) KEELKV_RETURN_IF_ERROR(result.get());
    if (stop_token_.stop_requested()) return make_error(ErrorCode::kCancelled, "cancelled");
    for (store::Database& part : parts) KEELKV_RETURN_IF_ERROR(database.merge_from(part));
    return {};
  }

 private:
  Status load_partitions(store::Database& database) {
    std::string effects;
    for (std::size_t partition_index = 0;
         (partition_index = next_partition_index_++) < partitions_.size();) {
      const std::vector<std::size_t>& indexes = partitions_[partition_index].section_indexes;
      ReadAhead reads(indexes.size(), reads_per_thread_,
                      [&](std::size_t index) { return download_.read_section(indexes[index]); });
      for (std::size_t count = indexes.size(); count > 0; --count) {
        if (has_failed_ || stop_token_.stop_requested()) return {};
        if (Status status = load_next_section(reads, effects, database); !status) {
          has_failed_ = true;
          return status;
        }
      }
    }
    return {};
  }

  Status load_next_section(ReadAhead& reads, std::string& effects, store::Database& database) {
    KEELKV_ASSIGN_OR_RETURN(const std::string section, reads.take_next());
    KEELKV_RETURN_IF_ERROR(decompress_section(section, effects));
    if (filter_) {
      KEELKV_ASSIGN_OR_RETURN(effects, filter_(effects));
    }
    KEELKV_RETURN_IF_ERROR(database.load_snapshot_section(effects));
    reach_injection_point("snapshot_section_loaded");
    percent_ = (loaded_bytes_ += section.size()) * 100 / total_bytes_;
    return observer_ ? observer_(database) : Status();
  }

  log::SnapshotDownload& download_;
  const SectionFilter& filter_;
  const LoadObserver& observer_;
  const std::vector<Partition> partitions_;
  std::atomic<std::uint32_t>& percent_;
  const std::stop_token stop_token_;
  std::uint64_t total_bytes_ = 0;
  std::size_t reads_per_thread_ = 0;
  std::atomic<std::uint64_t> loaded_bytes_ = 0;
  std::atomic<std::size_t> next_partition_index_ = 0;
  std::atomic<bool> has_failed_ = false;
};

}  // namespace

std::string encode_snapshot_metadata(const store::SnapshotDigests& digests) {
  std::string metadata;
  ByteWriter writer(metadata);
  writer.write_varint(kFormatVersion);
  writer.write_fixed(digests.unordered);
  // Release 0.4 ignores the bytes after the first digest.
  if (digests.ordered) writer.write_fixed(*digests.ordered);
  return metadata;
}

Result<store::SnapshotDigests> decode_snapshot_digests(std::string_view metadata) {
  ByteReader reader(metadata);
  if (const std::uint64_t version = reader.read_varint(); version != kFormatVersion) {
    return make_error(ErrorCode::kUnsupportedVersion, "snapshot has format version {}, expected {}",
                      version, kFormatVersion);
  }
  store::SnapshotDigests digests{reader.read_fixed<std::uint64_t>()};
  if (!reader.is_at_end()) digests.ordered = reader.read_fixed<std::uint64_t>();
  if (reader.has_failed()) return make_error(ErrorCode::kCorruption, "snapshot has no digest");
  return digests;
}

void compress_section(std::string_view effects, std::string& output) {
  thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(),
                                                                                  ZSTD_freeCCtx);
  // The frame's checksum covers the compressor as well as the storage.
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_checksumFlag, 1);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_compressionLevel, kCompressionLevel);
  output.clear();
  output.resize_and_overwrite(
      ZSTD_compressBound(effects.size()), [&](char* bytes, std::size_t capacity) {
        const std::size_t size =
            ZSTD_compress2(context.get(), bytes, capacity, effects.data(), effects.size());
        KEELKV_CHECK(ZSTD_isError(size) == 0, "{}", ZSTD_getErrorName(size));
        return size;
      });
}

Status decompress_section(std::string_view section, std::string& output) {
  thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(),
                                                                                  ZSTD_freeDCtx);
  // The error values of this call are larger than the limit.
  const std::uint64_t size = ZSTD_getFrameContentSize(section.data(), section.size());
  if (size > log::kMaxSnapshotSectionBytes) {
    return make_error(ErrorCode::kCorruption, "snapshot section has an invalid frame header");
  }
  output.resize(size);
  const std::size_t result =
      ZSTD_decompressDCtx(context.get(), output.data(), size, section.data(), section.size());
  if (ZSTD_isError(result) == 0) return {};
  return make_error(ErrorCode::kCorruption, "cannot decompress a snapshot section: {}",
                    ZSTD_getErrorName(result));
}

Result<std::unique_ptr<store::Database>> load_database(
    log::SnapshotDownload& download, std::size_t thread_count, std::atomic<std::uint32_t>& percent,
    const std::stop_token& stop_token, const SectionFilter& filter, const LoadObserver& observer) {
  KEELKV_ASSIGN_OR_RETURN(const store::SnapshotDigests expected,
                          decode_snapshot_digests(download.get_index().description.metadata));
  auto database = std::make_unique<store::Database>();
  KEELKV_RETURN_IF_ERROR(ParallelLoader(download, percent, stop_token, filter, observer)
                             .load(*database, thread_count));
  KEELKV_RETURN_IF_ERROR(database->finish_loading());
  if (!filter) {
    KEELKV_RETURN_IF_ERROR(store::check_snapshot_digests(database->get_digest(),
                                                         database->get_ordered_digest(), expected));
  }
  return database;
}

Result<std::unique_ptr<OutcomeTable>> load_outcomes(log::SnapshotDownload& download) {
  const std::vector<log::SnapshotSection>& sections = download.get_index().sections;
  const auto found = std::ranges::find(sections, kOutcomePartition, &log::SnapshotSection::tag);
  if (found == sections.end()) return nullptr;
  KEELKV_ASSIGN_OR_RETURN(const std::string section,
                          download.read_section(found - sections.begin()));
  std::string record;
  KEELKV_RETURN_IF_ERROR(decompress_section(section, record));
  auto table = std::make_unique<OutcomeTable>();
  KEELKV_RETURN_IF_ERROR(table->apply_change(record));
  return table;
}

}  // namespace keelkv::shard
