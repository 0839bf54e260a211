#pragma once

#include <optional>

#include "log/storage/manifest.h"
#include "log/storage/segment_reader.h"

namespace keelkv::log {

// Reads all entries of a log that no longer changes from its segment files. Blocks.
class LogFileReader {
 public:
  LogFileReader(FileSystem& file_system, LogManifest log)
      : file_system_(file_system), log_(std::move(log)), next_lsn_(log_.start.lsn + 1) {}

  // Returns the next encoded entries, and no further one once `max_bytes` is reached. The result is
  // empty at the end of the log.
  Result<std::string> read_entries(std::size_t max_bytes);

 private:
  FileSystem& file_system_;
  const LogManifest log_;
  Lsn next_lsn_;
  std::optional<SegmentReader> segment_;
  Lsn segment_last_lsn_ = 0;
};

}  // namespace keelkv::log
