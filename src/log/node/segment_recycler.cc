#include "log/node/segment_recycler.h"

#include <fcntl.h>

#include <cerrno>
#include <csignal>
#include <cstdio>

#include "base/types.h"
#include "io/file_descriptor.h"
#include "log/storage/manifest.h"

namespace keelkv::log {
namespace {

constexpr std::string_view kSparePrefix = "spare-";
// Deleting a smaller file takes one step. A larger one has a large entry, and its next segment
// would leave most of it unused.
constexpr std::uint64_t kMinSpareFileBytes = 1 * kMiB;
constexpr std::uint64_t kMaxSpareFileBytes = 24 * kMiB;

bool rename_without_replacing(const std::filesystem::path& source,
                              const std::filesystem::path& destination) {
  return renameat2(AT_FDCWD, source.c_str(), AT_FDCWD, destination.c_str(), RENAME_NOREPLACE) == 0;
}

// Makes the file read as zeros, but keeps its blocks. Fails if it is open elsewhere, because that
// reader would see the entries of another log.
bool clear_unused_file(const std::filesystem::path& path, std::uint64_t size_bytes) {
  const io::FileDescriptor file(open(path.c_str(), O_RDWR | O_CLOEXEC));
  // Only the sole user of a file gets a write lease. An open() meanwhile raises the lease's signal,
  // and SIGURG is ignored, unlike the default SIGIO.
  return file.is_valid() && fcntl(file.get(), F_SETSIG, SIGURG) == 0 &&
         fcntl(file.get(), F_SETLEASE, F_WRLCK) == 0 &&
         fallocate(file.get(), FALLOC_FL_ZERO_RANGE, 0, static_cast<off_t>(size_bytes)) == 0;
}

}  // namespace

bool SegmentRecycler::is_spare_file_name(std::string_view name) {
  return name.starts_with(kSparePrefix);
}

// The caller's syncs of the file and the directory also cover its clearing and both renames.
Result<std::unique_ptr<File>> SegmentRecycler::open_file(const std::string& name,
                                                         OpenOptions options) {
  if (options.create && is_segment_file_name(name)) {
    const std::lock_guard lock(mutex_);
    // Somebody may have deleted the spare file, which is then forgotten too.
    if (!spare_files_.empty() &&
        (rename_without_replacing(directory_ / spare_files_.front().name, directory_ / name) ||
         errno == ENOENT)) {
      pop_spare_file();
    }
  }
  return ForwardingFileSystem::open_file(name, options);
}

std::optional<std::string> SegmentRecycler::recycle_file(const std::string& name) {
  std::error_code error;
  const std::uint64_t size_bytes = std::filesystem::file_size(directory_ / name, error);
  std::string spare_name = std::string(kSparePrefix) + name;
  // After the rename, no further reader can open the file.
  if (error || !is_segment_file_name(name) || size_bytes < kMinSpareFileBytes ||
      size_bytes > kMaxSpareFileBytes || spare_bytes_ + size_bytes > max_spare_bytes_ ||
      !rename_without_replacing(directory_ / name, directory_ / spare_name)) {
    return name;
  }
  if (!clear_unused_file(directory_ / spare_name, size_bytes)) return spare_name;
  const std::lock_guard lock(mutex_);
  spare_files_.push_back({std::move(spare_name), size_bytes});
  spare_bytes_ += size_bytes;
  return std::nullopt;
}

bool SegmentRecycler::set_max_spare_bytes(std::uint64_t byte_count) {
  max_spare_bytes_ = byte_count;
  return spare_bytes_ > byte_count;
}

std::optional<std::string> SegmentRecycler::take_excess_file() {
  const std::lock_guard lock(mutex_);
  if (spare_bytes_ <= max_spare_bytes_) return std::nullopt;
  return pop_spare_file();
}

std::string SegmentRecycler::pop_spare_file() {
  SpareFile file = std::move(spare_files_.front());
  spare_files_.pop_front();
  spare_bytes_ -= file.size_bytes;
  return std::move(file.name);
}

}  // namespace keelkv::log
