#include "backup/directory_store.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <atomic>
#include <tuple>

#include "log/storage/posix_file_system.h"

namespace keelkv::backup {
namespace {

// No object name contains '.'.
constexpr std::string_view kTemporaryExtension = ".partial";

class DirectoryStore final : public ObjectStore {
 public:
  explicit DirectoryStore(std::filesystem::path root) : root_(std::move(root)) {}

  Status put_object(const std::string& name, std::string_view bytes) override {
    const std::filesystem::path path = root_ / name;
    // A root that was moved away must not be created again.
    if (has_root_) KEELKV_RETURN_IF_ERROR(log::open_posix_file_system(root_));
    KEELKV_RETURN_IF_ERROR(log::create_directory_durably(path.parent_path()));
    has_root_ = true;
    KEELKV_ASSIGN_OR_RETURN(const auto directory, log::open_posix_file_system(path.parent_path()));
    const std::string temporary_name = path.filename().native() + std::string(kTemporaryExtension);
    KEELKV_ASSIGN_OR_RETURN(const auto file,
                            directory->open_file(temporary_name, {.create = true}));
    // On a full disk, a partial file would keep the last free space.
    absl::Cleanup delete_temporary_file = [&] {
      std::ignore = delete_object(name + std::string(kTemporaryExtension));
    };
    KEELKV_RETURN_IF_ERROR(file->truncate(0));
    KEELKV_RETURN_IF_ERROR(file->write(0, bytes));
    KEELKV_RETURN_IF_ERROR(file->sync());
    std::error_code error;
    std::filesystem::rename(path.parent_path() / temporary_name, path, error);
    if (error) return make_system_error(error.value(), "rename to " + path.native());
    std::move(delete_temporary_file).Cancel();
    return directory->sync_directory();
  }

  Result<std::string> get_object(const std::string& name) override {
    const std::filesystem::path path = root_ / name;
    KEELKV_ASSIGN_OR_RETURN(const auto directory, log::open_posix_file_system(path.parent_path()));
    KEELKV_ASSIGN_OR_RETURN(const auto file,
                            directory->open_file(path.filename(), {.read_only = true}));
    KEELKV_ASSIGN_OR_RETURN(const std::uint64_t size, file->get_size());
    return log::read_range(*file, 0, size);
  }

  Result<std::vector<std::string>> list_objects(const std::string& directory_name) override {
    const auto directory = log::open_posix_file_system(root_ / directory_name);
    if (!directory && directory.error().code == ErrorCode::kNotFound) return {};
    if (!directory) return std::unexpected(directory.error());
    KEELKV_ASSIGN_OR_RETURN(std::vector<std::string> names, (*directory)->list_files());
    std::erase_if(names, [](const auto& name) { return name.ends_with(kTemporaryExtension); });
    for (std::string& name : names) name.insert(0, directory_name);
    std::ranges::sort(names);
    return names;
  }

  Result<bool> has_object_with_prefix(const std::string& prefix) override {
    std::error_code error;
    for (std::filesystem::recursive_directory_iterator entry(root_, error), end;
         !error && entry != end; entry.increment(error)) {
      if (entry.depth() == 0 && !entry->path().filename().native().starts_with(prefix)) {
        entry.disable_recursion_pending();
      } else if (entry->is_regular_file(error) &&
                 entry->path().extension() != kTemporaryExtension) {
        return true;
      }
    }
    if (!error || error == std::errc::no_such_file_or_directory) return false;
    return make_system_error(error.value(), "list " + root_.native());
  }

  Status delete_object(const std::string& name) override {
    std::error_code error;
    std::filesystem::remove(root_ / name, error);
    if (error) return make_system_error(error.value(), "remove " + (root_ / name).native());
    return {};
  }

 private:
  const std::filesystem::path root_;
  std::atomic<bool> has_root_ = false;
};

}  // namespace

std::unique_ptr<ObjectStore> open_directory_store(const std::filesystem::path& root) {
  return std::make_unique<DirectoryStore>(std::filesystem::absolute(root));
}

}  // namespace keelkv::backup
