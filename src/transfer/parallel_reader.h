// Distributes the keys of an RDB file over several threads.
#pragma once

#include <functional>
#include <optional>
#include <span>

#include "rdb/file_reader.h"

namespace keelkv::transfer {

inline constexpr std::string_view kProducerStateError =
    "has IDMP producer state, which KeelKV cannot store; stop using IDMP and wait for the stream's "
    "IDMP-DURATION, or pass --drop-producer-state";

inline constexpr std::size_t kDefaultThreadCount = 8;

struct ParallelReadOptions {
  // Without a selection, a key outside database 0 is an error.
  std::optional<std::uint64_t> database;
  std::size_t thread_count = kDefaultThreadCount;
  // Accepts a file whose keys in the slots that its server was importing may be incomplete.
  bool allows_slot_imports = false;
  // If this is false, a stream whose IDMP producer state has not expired is an error.
  bool may_drop_producer_state = false;
  // Calls with the same `thread_index` never overlap.
  std::function<Status(std::size_t thread_index, std::span<rdb::EncodedKey> keys)> process_keys;
  // This runs on the calling thread, while no call of process_keys does.
  std::function<Status(std::string_view source)> process_library;
  // This follows each call of process_keys. Its calls never overlap.
  std::function<void(std::size_t key_count)> report_batch;
};

// Decodes each of `keys`, and frees its value again.
Status check_keys(std::span<rdb::EncodedKey> keys);

// Returns once all calls have ended, with one of their errors or that of `file`.
Status read_in_parallel(const rdb::GrowingFile& file, const ParallelReadOptions& options);

}  // namespace keelkv::transfer
