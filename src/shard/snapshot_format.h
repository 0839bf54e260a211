// This file defines the bytes that a data node stores in a log::SnapshotIndex and its sections, and
// the parallel loader. docs/contributors/formats/snapshot.md specifies them. A section's tag is its
// partition.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <stop_token>
#include <string>
#include <string_view>

#include "base/result.h"
#include "log/snapshot/snapshot_client.h"
#include "store/database.h"
#include "store/snapshot/snapshot_digests.h"

namespace keelkv::shard {

// Bounds the number of threads that can load one snapshot.
inline constexpr std::size_t kSnapshotPartitionCount = 16;
// The one section with this tag has OutcomeKeeper::encode_state() instead of effects.
inline constexpr std::size_t kOutcomePartition = 256;

class OutcomeTable;

std::string encode_snapshot_metadata(const store::SnapshotDigests& digests);
Result<store::SnapshotDigests> decode_snapshot_digests(std::string_view metadata);

// Each replaces the contents of `output`.
void compress_section(std::string_view effects, std::string& output);
Status decompress_section(std::string_view section, std::string& output);

// Returns the effects of a section that are to be loaded. It is called on several threads.
using SectionFilter = std::function<Result<std::string>(std::string_view effects)>;

// Receives the part of the data that its thread has loaded, after each section. An error ends the
// load.
using LoadObserver = std::function<Status(const store::Database& part)>;

// Loads the partitions on up to `thread_count` threads and checks the digests. Blocks. `percent`
// receives the progress. With a `filter`, only the checksums of the sections are checked.
Result<std::unique_ptr<store::Database>> load_database(log::SnapshotDownload& download,
                                                       std::size_t thread_count,
                                                       std::atomic<std::uint32_t>& percent,
                                                       const std::stop_token& stop_token,
                                                       const SectionFilter& filter = {},
                                                       const LoadObserver& observer = {});
// Returns null if the snapshot has no outcomes. Blocks.
Result<std::unique_ptr<OutcomeTable>> load_outcomes(log::SnapshotDownload& download);

}  // namespace keelkv::shard
