#include "log/storage/quota_file_system.h"

#include <algorithm>
#include <map>
#include <mutex>

namespace keelkv::log {
namespace {

class Quota {
 public:
  explicit Quota(std::uint64_t max_bytes) : max_bytes_(max_bytes) {}

  Status grow_file(const std::string& name, std::uint64_t size) {
    const std::lock_guard lock(mutex_);
    std::uint64_t& old_size = file_sizes_[name];
    if (size <= old_size) return {};
    if (used_bytes_ + (size - old_size) > max_bytes_) {
      return make_error(ErrorCode::kNoSpace, "writing {} would exceed max_disk_bytes ({})", name,
                        max_bytes_);
    }
    used_bytes_ += size - std::exchange(old_size, size);
    return {};
  }

  void set_file_size(const std::string& name, std::uint64_t size) {
    const std::lock_guard lock(mutex_);
    used_bytes_ += size - std::exchange(file_sizes_[name], size);
    if (size == 0) file_sizes_.erase(name);
  }

  DiskSpace limit_space(const DiskSpace& space) {
    const std::lock_guard lock(mutex_);
    const std::uint64_t free_bytes = max_bytes_ - std::min(max_bytes_, used_bytes_);
    return {std::min(space.total_bytes, max_bytes_), std::min(space.free_bytes, free_bytes)};
  }

 private:
  const std::uint64_t max_bytes_;
  std::mutex mutex_;
  std::map<std::string, std::uint64_t> file_sizes_;
  std::uint64_t used_bytes_ = 0;
};

class QuotaFile final : public File {
 public:
  QuotaFile(std::unique_ptr<File> file, std::string name, Quota& quota)
      : file_(std::move(file)), name_(std::move(name)), quota_(quota) {}

  Result<std::size_t> read(std::uint64_t offset, std::span<char> output) override {
    return file_->read(offset, output);
  }

  Status write(std::uint64_t offset, std::string_view bytes) override {
    KEELKV_RETURN_IF_ERROR(quota_.grow_file(name_, offset + bytes.size()));
    return file_->write(offset, bytes);
  }

  Status sync() override { return file_->sync(); }
  Status write_back(bool should_wait) override { return file_->write_back(should_wait); }
  Result<std::uint64_t> get_size() override { return file_->get_size(); }

  Status truncate(std::uint64_t size) override {
    quota_.set_file_size(name_, size);
    return file_->truncate(size);
  }

  Status allocate(std::uint64_t size) override {
    KEELKV_RETURN_IF_ERROR(quota_.grow_file(name_, size));
    return file_->allocate(size);
  }

 private:
  std::unique_ptr<File> file_;
  std::string name_;
  Quota& quota_;
};

class QuotaFileSystem final : public FileSystem {
 public:
  QuotaFileSystem(std::unique_ptr<FileSystem> file_system, std::uint64_t max_bytes)
      : file_system_(std::move(file_system)), quota_(max_bytes) {}

  Status count_existing_files() {
    KEELKV_ASSIGN_OR_RETURN(const std::vector<std::string> names, file_system_->list_files());
    for (const std::string& name : names) {
      const auto file = file_system_->open_file(name, {});
      if (!file) continue;  // Not one of the node's files, for example lost+found.
      KEELKV_ASSIGN_OR_RETURN(const std::uint64_t size, (*file)->get_size());
      quota_.set_file_size(name, size);
    }
    return {};
  }

  Result<std::unique_ptr<File>> open_file(const std::string& name, OpenOptions options) override {
    KEELKV_ASSIGN_OR_RETURN(auto file, file_system_->open_file(name, options));
    return std::make_unique<QuotaFile>(std::move(file), name, quota_);
  }

  Status remove_file(const std::string& name) override {
    quota_.set_file_size(name, 0);
    return file_system_->remove_file(name);
  }

  Result<std::vector<std::string>> list_files() override { return file_system_->list_files(); }
  Status sync_directory() override { return file_system_->sync_directory(); }

  Result<DiskSpace> get_space() override {
    KEELKV_ASSIGN_OR_RETURN(const DiskSpace space, file_system_->get_space());
    return quota_.limit_space(space);
  }

 private:
  std::unique_ptr<FileSystem> file_system_;
  Quota quota_;
};

}  // namespace

Result<std::unique_ptr<FileSystem>> apply_quota(std::unique_ptr<FileSystem> file_system,
                                                std::uint64_t max_bytes) {
  auto limited = std::make_unique<QuotaFileSystem>(std::move(file_system), max_bytes);
  KEELKV_RETURN_IF_ERROR(limited->count_existing_files());
  return limited;
}

}  // namespace keelkv::log
