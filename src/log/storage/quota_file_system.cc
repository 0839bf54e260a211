#include "log/storage/quota_file_system.h"

#include <algorithm>
#include <map>
#include <mutex>

#include "log/storage/forwarding_file_system.h"

namespace keelkv::log {
namespace {

class Quota {
 public:
  explicit Quota(std::uint64_t max_bytes) : max_bytes_(max_bytes) {}

  void add_file(const std::string& name, std::uint64_t size) {
    const std::lock_guard lock(mutex_);
    if (file_sizes_.try_emplace(name, size).second) used_bytes_ += size;
  }

  void remove_file(const std::string& name) {
    const std::lock_guard lock(mutex_);
    if (const auto file = file_sizes_.extract(name)) used_bytes_ -= file.mapped();
  }

  // Ignores a removed file, whose last write may still have been in progress.
  Status grow_file(const std::string& name, std::uint64_t size) {
    const std::lock_guard lock(mutex_);
    const auto file = file_sizes_.find(name);
    if (file == file_sizes_.end() || size <= file->second) return {};
    std::uint64_t& old_size = file->second;
    if (used_bytes_ + (size - old_size) > max_bytes_) {
      return make_error(ErrorCode::kNoSpace, "writing {} would exceed max_disk_bytes ({})", name,
                        max_bytes_);
    }
    used_bytes_ += size - std::exchange(old_size, size);
    return {};
  }

  void set_file_size(const std::string& name, std::uint64_t size) {
    const std::lock_guard lock(mutex_);
    const auto file = file_sizes_.find(name);
    if (file != file_sizes_.end()) used_bytes_ += size - std::exchange(file->second, size);
  }

  DiskSpace limit_space(const DiskSpace& space) {
    const std::lock_guard lock(mutex_);
    const std::uint64_t free_bytes = max_bytes_ - std::min(max_bytes_, used_bytes_);
    return {std::min(space.total_bytes, max_bytes_), std::min(space.free_bytes, free_bytes),
            used_bytes_};
  }

 private:
  const std::uint64_t max_bytes_;
  std::mutex mutex_;
  std::map<std::string, std::uint64_t> file_sizes_;
  std::uint64_t used_bytes_ = 0;
};

class QuotaFile final : public ForwardingFile {
 public:
  QuotaFile(std::unique_ptr<File> file, std::string name, Quota& quota)
      : ForwardingFile(std::move(file)), name_(std::move(name)), quota_(quota) {}

  Status write(std::uint64_t offset, std::string_view bytes) override {
    KEELKV_RETURN_IF_ERROR(quota_.grow_file(name_, offset + bytes.size()));
    return ForwardingFile::write(offset, bytes);
  }

  Status write_durably(std::uint64_t offset, std::string_view bytes) override {
    KEELKV_RETURN_IF_ERROR(quota_.grow_file(name_, offset + bytes.size()));
    return get_target().write_durably(offset, bytes);
  }

  std::optional<int> get_descriptor() const override { return get_target().get_descriptor(); }

  Status truncate(std::uint64_t size) override {
    quota_.set_file_size(name_, size);
    return ForwardingFile::truncate(size);
  }

  Status allocate(std::uint64_t size) override {
    KEELKV_RETURN_IF_ERROR(quota_.grow_file(name_, size));
    return ForwardingFile::allocate(size);
  }

 private:
  std::string name_;
  Quota& quota_;
};

class QuotaFileSystem final : public ForwardingFileSystem {
 public:
  QuotaFileSystem(FileSystem& file_system, std::uint64_t max_bytes)
      : ForwardingFileSystem(file_system), quota_(max_bytes) {}

  Status count_existing_files() {
    KEELKV_ASSIGN_OR_RETURN(const std::vector<std::string> names,
                            ForwardingFileSystem::list_files());
    for (const std::string& name : names) {
      const auto file = ForwardingFileSystem::open_file(name, {});
      if (!file) continue;  // The entry is not one of the node's files, for example lost+found.
      KEELKV_ASSIGN_OR_RETURN(const std::uint64_t size, (*file)->get_size());
      quota_.add_file(name, size);
    }
    return {};
  }

  Result<std::unique_ptr<File>> open_file(const std::string& name, OpenOptions options) override {
    KEELKV_ASSIGN_OR_RETURN(auto file, ForwardingFileSystem::open_file(name, options));
    if (options.create) quota_.add_file(name, 0);
    return std::make_unique<QuotaFile>(std::move(file), name, quota_);
  }

  Status remove_file(const std::string& name) override {
    quota_.remove_file(name);
    return ForwardingFileSystem::remove_file(name);
  }

  Result<DiskSpace> get_space() override {
    KEELKV_ASSIGN_OR_RETURN(const DiskSpace space, ForwardingFileSystem::get_space());
    return quota_.limit_space(space);
  }

 private:
  Quota quota_;
};

}  // namespace

Result<std::unique_ptr<FileSystem>> apply_quota(FileSystem& file_system, std::uint64_t max_bytes) {
  auto limited = std::make_unique<QuotaFileSystem>(file_system, max_bytes);
  KEELKV_RETURN_IF_ERROR(limited->count_existing_files());
  return limited;
}

}  // namespace keelkv::log
