#include "io/output_file.h"

#include <fcntl.h>

#include <algorithm>

#include "base/random.h"

namespace keelkv::io {
namespace {

FileDescriptor create_file(const std::filesystem::path& path) {
  return FileDescriptor(open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
}

// Sets errno on failure. NFS and many FUSE file systems lack RENAME_NOREPLACE, and the latter also
// lack links, so an empty file reserves the name there.
bool rename_without_replacing(const std::filesystem::path& source,
                              const std::filesystem::path& destination) {
  if (renameat2(AT_FDCWD, source.c_str(), AT_FDCWD, destination.c_str(), RENAME_NOREPLACE) == 0)
    return true;
  if (errno == EEXIST) return false;
  if (link(source.c_str(), destination.c_str()) == 0) {
    unlink(source.c_str());
    return true;
  }
  if (!create_file(destination).is_valid()) return false;
  if (rename(source.c_str(), destination.c_str()) == 0) return true;
  const int rename_error = errno;
  unlink(destination.c_str());
  errno = rename_error;
  return false;
}

}  // namespace

OutputFile::OutputFile(std::filesystem::path path)
    : path_(std::move(path)),
      temporary_path_(fmt::format("{}.{}.partial", path_.string(), generate_random_hex(8))) {}

Result<OutputFile> OutputFile::create(const std::filesystem::path& path) {
  if (std::error_code error; std::filesystem::exists(path, error)) {
    return make_error(ErrorCode::kAlreadyExists, "{} exists already", path.string());
  }
  OutputFile output(path);
  output.file_ = create_file(output.temporary_path_);
  if (!output.file_.is_valid()) return make_system_error(errno, "create " + path.string());
  return output;
}

OutputFile::~OutputFile() {
  if (file_.is_valid()) unlink(temporary_path_.c_str());
}

Status OutputFile::append(std::string_view bytes) {
  const auto offset = static_cast<off_t>(size_bytes_);
  KEELKV_RETURN_IF_ERROR(write_at(size_bytes_, bytes));
  // publish() reports any error of the write-back.
  sync_file_range(file_.get(), offset, static_cast<off_t>(bytes.size()), SYNC_FILE_RANGE_WRITE);
  return {};
}

Status OutputFile::write_at(std::uint64_t offset, std::string_view bytes) {
  while (!bytes.empty()) {
    const ssize_t written_bytes =
        pwrite(file_.get(), bytes.data(), bytes.size(), static_cast<off_t>(offset));
    if (written_bytes < 0) return make_system_error(errno, "write " + temporary_path_.string());
    bytes.remove_prefix(written_bytes);
    offset += written_bytes;
  }
  size_bytes_ = std::max(size_bytes_, offset);
  return {};
}

Status OutputFile::publish() {
  // A network file system may upload the file, and report an error, only when a descriptor closes.
  if (fsync(file_.get()) != 0 || close(dup(file_.get())) != 0 ||
      !rename_without_replacing(temporary_path_, path_)) {
    return make_system_error(errno, "save " + path_.string());
  }
  file_.reset();
  const FileDescriptor directory(
      open(std::filesystem::absolute(path_).parent_path().c_str(), O_RDONLY | O_CLOEXEC));
  // EINVAL means that the file system cannot sync a directory.
  if (directory.is_valid() && (fsync(directory.get()) == 0 || errno == EINVAL)) return {};
  return make_system_error(errno, "sync the directory of the complete file " + path_.string());
}

}  // namespace keelkv::io
