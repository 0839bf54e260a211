#pragma once

#include <functional>
#include <memory>

#include "log/storage/file_system.h"

namespace keelkv::log {

struct PacingOptions {
  // The limit applies to reads, and separately to writes. It is read before each request, on any
  // thread.
  std::function<std::uint64_t()> get_bytes_per_second;
  std::size_t request_bytes = 0;  // This is a multiple of kBlockBytes.
  std::size_t max_concurrent_requests = 1;
  // If this is set, requests grow beyond `request_bytes` while the disk's latency would keep them
  // below this rate.
  std::function<std::uint64_t()> get_min_bytes_per_second = {};
};

// Returns a view of `file_system` that splits reads and writes into evenly spaced requests. A
// journal write then waits behind at most request_bytes x max_concurrent_requests of them.
std::unique_ptr<FileSystem> apply_pacing(FileSystem& file_system, const PacingOptions& options);

}  // namespace keelkv::log
