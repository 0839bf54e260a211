#include "log/storage/posix_file_system.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/uio.h>
#include <unistd.h>

#include <cerrno>
#include <thread>

#include "base/clock.h"
#include "base/injection.h"
#include "base/types.h"
#include "io/file_descriptor.h"

namespace keelkv::log {
namespace {

using io::FileDescriptor;

constexpr std::uint64_t kSlowDiskBytesPerSecond = 256 * kKiB;   // Only tests use this rate.
constexpr std::uint64_t kLimitedDiskBytesPerSecond = 8 * kMiB;  // Only tests use this rate.

std::unexpected<Error> make_path_error(std::string_view operation,
                                       const std::filesystem::path& path) {
  const int error_number = errno;
  return make_system_error(error_number, fmt::format("{} {:?}", operation, path.native()));
}

Status check_call(int result, std::string_view operation, const std::filesystem::path& path) {
  if (result != 0) return make_path_error(operation, path);
  return {};
}

class PosixFile final : public File {
 public:
  PosixFile(FileDescriptor descriptor, std::filesystem::path path, bool is_direct,
            ErrorCode unreadable_code)
      : descriptor_(std::move(descriptor)),
        path_(std::move(path)),
        is_direct_(is_direct),
        unreadable_code_(unreadable_code) {}

  Result<std::size_t> read(std::uint64_t offset, std::span<char> output) override {
    std::size_t total = 0;
    bool has_retried = false;
    while (total < output.size()) {
      const ssize_t count =
          pread(descriptor_.get(), output.data() + total, output.size() - total, offset + total);
      if (count < 0 && errno == EINTR) continue;
      if (count < 0 && errno == EIO && !std::exchange(has_retried, true)) continue;
      if (count < 0) return make_read_error();
      total += count;
      // A direct read cannot continue from the unaligned end of a file.
      if (count == 0 || (is_direct_ && total % kBlockBytes != 0)) break;
    }
    return total;
  }

  Status write(std::uint64_t offset, std::string_view bytes) override {
    return write_with_flags(offset, bytes, 0);
  }

  Status write_durably(std::uint64_t offset, std::string_view bytes) override {
    return write_with_flags(offset, bytes, RWF_DSYNC);
  }

  std::optional<int> get_descriptor() const override {
    if (reach_injection_point("log_slow_disk")) return std::nullopt;
    return descriptor_.get();
  }

  Status sync() override { return check_call(fdatasync(descriptor_.get()), "fdatasync", path_); }

  Result<std::uint64_t> get_size() override {
    struct stat status{};
    KEELKV_RETURN_IF_ERROR(check_call(fstat(descriptor_.get(), &status), "fstat", path_));
    return status.st_size;
  }

  Status truncate(std::uint64_t size) override {
    return check_call(ftruncate(descriptor_.get(), size), "ftruncate", path_);
  }

  Status allocate(std::uint64_t size) override {
    errno = posix_fallocate(descriptor_.get(), 0, size);
    return check_call(errno, "fallocate", path_);
  }

 private:
  std::unexpected<Error> make_read_error() const {
    const bool is_unreadable = errno == EIO;
    std::unexpected<Error> failure = make_path_error("read", path_);
    if (is_unreadable) failure.error().code = unreadable_code_;
    return failure;
  }

  Status write_with_flags(std::uint64_t offset, std::string_view bytes, int flags) {
    if (reach_injection_point("log_slow_disk")) {
      std::this_thread::sleep_for(Duration(1s) * bytes.size() / kSlowDiskBytesPerSecond);
    } else if (reach_injection_point("log_limited_disk")) {
      std::this_thread::sleep_for(Duration(1s) * bytes.size() / kLimitedDiskBytesPerSecond);
    }
    while (!bytes.empty()) {
      const iovec buffer{const_cast<char*>(bytes.data()), bytes.size()};
      const ssize_t count = pwritev2(descriptor_.get(), &buffer, 1, offset, flags);
      if (count < 0 && errno == EINTR) continue;
      if (count < 0) return make_path_error("write", path_);
      bytes.remove_prefix(count);
      offset += count;
    }
    return {};
  }

  FileDescriptor descriptor_;
  std::filesystem::path path_;
  bool is_direct_;
  ErrorCode unreadable_code_;
};

class PosixFileSystem final : public FileSystem {
 public:
  // A read that fails twice with EIO is reported as `unreadable_code`.
  PosixFileSystem(FileDescriptor descriptor, std::filesystem::path directory,
                  ErrorCode unreadable_code)
      : descriptor_(std::move(descriptor)),
        directory_(std::move(directory)),
        unreadable_code_(unreadable_code) {}

  Result<std::unique_ptr<File>> open_file(const std::string& name, OpenOptions options) override {
    const int flags = (options.read_only ? O_RDONLY : O_RDWR) | O_CLOEXEC |
                      (options.create ? O_CREAT : 0) | (options.direct ? O_DIRECT : 0);
    FileDescriptor file(openat(descriptor_.get(), name.c_str(), flags, S_IRUSR | S_IWUSR));
    if (file.get() < 0) {
      return make_path_error(options.direct ? "open with O_DIRECT" : "open", directory_ / name);
    }
    return std::make_unique<PosixFile>(std::move(file), directory_ / name, options.direct,
                                       unreadable_code_);
  }

  Status remove_file(const std::string& name) override {
    if (unlinkat(descriptor_.get(), name.c_str(), 0) == 0 || errno == ENOENT) return {};
    return make_path_error("unlink", directory_ / name);
  }

  Result<std::vector<std::string>> list_files() override {
    std::vector<std::string> names;
    std::error_code error;
    for (std::filesystem::directory_iterator entry(directory_, error);
         !error && entry != std::filesystem::directory_iterator(); entry.increment(error)) {
      names.push_back(entry->path().filename());
    }
    if (error) return make_system_error(error.value(), "list " + directory_.native());
    return names;
  }

  Status sync_directory() override {
    return check_call(fsync(descriptor_.get()), "fsync", directory_);
  }

  Result<DiskSpace> get_space() override {
    struct statvfs status{};
    KEELKV_RETURN_IF_ERROR(check_call(fstatvfs(descriptor_.get(), &status), "statvfs", directory_));
    // Reserved blocks count as neither used nor free, as in df.
    const std::uint64_t block_count = status.f_blocks - status.f_bfree + status.f_bavail;
    return DiskSpace{.total_bytes = block_count * status.f_frsize,
                     .free_bytes = status.f_bavail * status.f_frsize};
  }

 private:
  FileDescriptor descriptor_;
  std::filesystem::path directory_;
  ErrorCode unreadable_code_;
};

Result<FileDescriptor> open_directory(const std::filesystem::path& directory) {
  FileDescriptor descriptor(open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (descriptor.get() < 0) return make_path_error("open", directory);
  return descriptor;
}

}  // namespace

Status create_directory_durably(const std::filesystem::path& directory) {
  if (access(directory.c_str(), F_OK) == 0) return {};
  const std::filesystem::path parent = directory.parent_path();
  KEELKV_RETURN_IF_ERROR(create_directory_durably(parent));
  if (mkdir(directory.c_str(), S_IRWXU) != 0 && errno != EEXIST) {
    return make_path_error("mkdir", directory);
  }
  KEELKV_ASSIGN_OR_RETURN(const FileDescriptor descriptor, open_directory(parent));
  return check_call(fsync(descriptor.get()), "fsync", parent);
}

Result<std::unique_ptr<FileSystem>> open_posix_file_system(const std::filesystem::path& directory) {
  KEELKV_ASSIGN_OR_RETURN(FileDescriptor descriptor, open_directory(directory));
  return std::make_unique<PosixFileSystem>(std::move(descriptor), directory, ErrorCode::kIo);
}

Result<std::unique_ptr<FileSystem>> open_data_directory(const std::filesystem::path& directory) {
  KEELKV_RETURN_IF_ERROR(create_directory_durably(std::filesystem::absolute(directory)));
  KEELKV_ASSIGN_OR_RETURN(FileDescriptor descriptor, open_directory(directory));
  if (flock(descriptor.get(), LOCK_EX | LOCK_NB) != 0) {
    if (errno != EWOULDBLOCK) return make_path_error("flock", directory);
    return make_error(ErrorCode::kAlreadyExists,
                      "directory {:?} is in use by another log node or data node",
                      directory.native());
  }
  // The other copy of the manifest, or the other sites, replace an unreadable sector.
  return std::make_unique<PosixFileSystem>(std::move(descriptor), directory,
                                           ErrorCode::kCorruption);
}

}  // namespace keelkv::log
