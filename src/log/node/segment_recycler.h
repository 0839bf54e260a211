#pragma once

#include <atomic>
#include <deque>
#include <filesystem>
#include <mutex>

#include "log/storage/forwarding_file_system.h"

namespace keelkv::log {

// Keeps obsolete segments as spare files, and creates new segments from them. Freeing their blocks
// would make a file system that is mounted with `discard` stall the journal's syncs. A spare file
// reads as zeros, so the new segment differs from a created one only in its size. Thread-safe. See
// journal/segment-recycling.md.
class SegmentRecycler final : public ForwardingFileSystem {
 public:
  // `target` has the files of `directory`.
  SegmentRecycler(FileSystem& target, std::filesystem::path directory)
      : ForwardingFileSystem(target), directory_(std::move(directory)) {}

  static bool is_spare_file_name(std::string_view name);

  Result<std::unique_ptr<File>> open_file(const std::string& name, OpenOptions options) override;

  // Turns the file `name` into a spare one if it is a suitable segment and the limit permits.
  // Returns the name of the file that the caller still has to delete, if there is one.
  std::optional<std::string> recycle_file(const std::string& name);

  // The limit starts at 0. Returns whether the spare files exceed it.
  bool set_max_spare_bytes(std::uint64_t byte_count);
  // Returns a spare file that exceeds the limit, which the caller has to delete.
  std::optional<std::string> take_excess_file();

 private:
  struct SpareFile {
    std::string name;
    std::uint64_t size_bytes = 0;
  };

  std::string pop_spare_file();

  const std::filesystem::path directory_;
  std::atomic<std::uint64_t> max_spare_bytes_ = 0;
  std::atomic<std::uint64_t> spare_bytes_ = 0;
  std::mutex mutex_;  // It is held during a rename, so the event loop does not take it.
  std::deque<SpareFile> spare_files_;
};

}  // namespace keelkv::log
