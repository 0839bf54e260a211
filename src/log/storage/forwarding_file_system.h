// This file provides base classes for file systems that change a few operations of another.
#pragma once

#include "log/storage/file_system.h"

namespace keelkv::log {

class ForwardingFile : public File {
 public:
  explicit ForwardingFile(std::unique_ptr<File> file) : file_(std::move(file)) {}

  Result<std::size_t> read(std::uint64_t offset, std::span<char> output) override {
    return file_->read(offset, output);
  }
  Status write(std::uint64_t offset, std::string_view bytes) override {
    return file_->write(offset, bytes);
  }
  Status sync() override { return file_->sync(); }
  Result<std::uint64_t> get_size() override { return file_->get_size(); }
  Status truncate(std::uint64_t size) override { return file_->truncate(size); }
  Status allocate(std::uint64_t size) override { return file_->allocate(size); }

 protected:
  File& get_target() const { return *file_; }

 private:
  std::unique_ptr<File> file_;
};

class ForwardingFileSystem : public FileSystem {
 public:
  // `target` must outlive this object.
  explicit ForwardingFileSystem(FileSystem& target) : target_(target) {}

  Result<std::unique_ptr<File>> open_file(const std::string& name, OpenOptions options) override {
    return target_.open_file(name, options);
  }
  Status remove_file(const std::string& name) override { return target_.remove_file(name); }
  Result<std::vector<std::string>> list_files() override { return target_.list_files(); }
  Status sync_directory() override { return target_.sync_directory(); }
  Result<DiskSpace> get_space() override { return target_.get_space(); }

 private:
  FileSystem& target_;
};

}  // namespace keelkv::log
