#pragma once

#include <atomic>

#include "base/clock.h"
#include "store/compression/compression_batch.h"
#include "store/compression/dictionary_trainer.h"
#include "store/compression/rejection_filter.h"
#include "store/task_runner.h"

namespace keelkv::store {

enum class MemoryPressure : std::uint8_t {
  kNone,
  kHigh,      // Keys are compressed after seconds.
  kCritical,  // Writes also wait while their worker compresses.
};

// Holds what the databases of one node share. It must outlive them and the tasks of `run_task`.
struct CompressionContext {
  // An idle key is compressed after one to one and a half times this.
  Duration idle_duration{};
  TaskRunner run_task;
  std::size_t max_task_count = 1;
  // Otherwise only the values with an expired dictionary are compressed.
  bool is_enabled = true;

  std::atomic<MemoryPressure> pressure = MemoryPressure::kNone;
  // Expansions raise `pressure` themselves once they have taken this much, because the thread that
  // measures the memory can be late.
  std::atomic<std::int64_t> bytes_until_pressure = INT64_MAX;
  // A full node trains no dictionary, because samples and training take several MiB unreserved.
  std::atomic<bool> is_at_memory_limit = false;
  std::atomic<std::size_t> task_count = 0;
  DictionaryTrainer trainer = {};
  RejectionFilter rejection_filter = {};
  BatchPool batch_pool = {};
};

}  // namespace keelkv::store
