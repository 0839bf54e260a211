#pragma once

#include <mutex>
#include <span>

#include "rdb/encoded_key.h"
#include "store/compression/compression_context.h"
#include "store/compression/memory_report.h"

namespace keelkv::transfer {

// Stores and compresses keys as a data node would, but holds only one batch at a time. Thread-safe.
class MemoryEstimator {
 public:
  Status add_keys(std::span<rdb::EncodedKey> keys);
  // Returns a table with a row for each key pattern, and the totals.
  std::string format_table();

 private:
  store::CompressionContext compression_;
  std::mutex mutex_;
  store::MemoryReport active_report_;
  store::MemoryReport idle_report_;
};

}  // namespace keelkv::transfer
