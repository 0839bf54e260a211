#include "log/storage/bulk_file_system.h"

#include "log/storage/forwarding_file_system.h"

namespace keelkv::log {
namespace {

class BulkFileSystem final : public ForwardingFileSystem {
 public:
  BulkFileSystem(FileSystem& file_system, std::uint64_t journal_bytes,
                 std::function<bool()> has_reserve)
      : ForwardingFileSystem(file_system),
        threshold_bytes_(compute_exhaustion_threshold_bytes(journal_bytes)),
        has_reserve_(std::move(has_reserve)) {}

  Result<std::unique_ptr<File>> open_file(const std::string& name, OpenOptions options) override;

  Status check_growth(const std::string& name, std::uint64_t file_bytes,
                      std::uint64_t added_bytes) {
    // A small file is exempt, because the snapshot of a flushed shard must always fit.
    if (has_reserve_() || file_bytes + added_bytes <= threshold_bytes_ / 4) return {};
    KEELKV_ASSIGN_OR_RETURN(const DiskSpace space, get_space());
    // Deletions are refused even without this file, so only a snapshot can free space.
    if (space.free_bytes + file_bytes < threshold_bytes_) return {};
    // The part above the threshold takes the records that arrive until the file is deleted.
    const std::uint64_t protected_bytes = threshold_bytes_ / 2 * 3;
    if (space.free_bytes >= protected_bytes + added_bytes) return {};
    return make_error(ErrorCode::kNoSpace,
                      "writing {} would use the last {} free bytes, which deletions need", name,
                      protected_bytes);
  }

 private:
  const std::uint64_t threshold_bytes_;
  const std::function<bool()> has_reserve_;
};

class BulkFile final : public ForwardingFile {
 public:
  BulkFile(std::unique_ptr<File> file, std::string name, BulkFileSystem& file_system)
      : ForwardingFile(std::move(file)), name_(std::move(name)), file_system_(file_system) {}

  Status write(std::uint64_t offset, std::string_view bytes) override {
    KEELKV_RETURN_IF_ERROR(file_system_.check_growth(name_, offset, bytes.size()));
    return ForwardingFile::write(offset, bytes);
  }

 private:
  std::string name_;
  BulkFileSystem& file_system_;
};

Result<std::unique_ptr<File>> BulkFileSystem::open_file(const std::string& name,
                                                        OpenOptions options) {
  KEELKV_ASSIGN_OR_RETURN(auto file, ForwardingFileSystem::open_file(name, options));
  return std::make_unique<BulkFile>(std::move(file), name, *this);
}

}  // namespace

std::unique_ptr<FileSystem> protect_deletion_space(FileSystem& file_system,
                                                   std::uint64_t journal_bytes,
                                                   std::function<bool()> has_reserve) {
  return std::make_unique<BulkFileSystem>(file_system, journal_bytes, std::move(has_reserve));
}

}  // namespace keelkv::log
