// Replaces the data of a source shard's slots on the target.
#pragma once

#include <atomic>
#include <stop_token>

#include "migration/options.h"
#include "migration/slot_writer.h"
#include "rdb/file_reader.h"

namespace keelkv::migration {

// Waits for all of `snapshot`, and fails if load_snapshot() could not decode or write it.
Status check_snapshot(const Options& options, const rdb::GrowingFile& snapshot,
                      std::size_t thread_count);

// Writes the keys of `snapshot` that are in the slots of `writer`, and adds the number of keys to
// `key_count` as it proceeds.
Status load_snapshot(const Options& options, const rdb::GrowingFile& snapshot, SlotWriter& writer,
                     std::size_t thread_count, const std::stop_token& stop_token,
                     std::atomic<std::uint64_t>& key_count);

}  // namespace keelkv::migration
