#include "log/node/open_file_monitor.h"

#include <sys/stat.h>

#include <cerrno>
#include <thread>

#include "base/clock.h"
#include "log/storage/manifest.h"

namespace keelkv::log {
namespace {

constexpr Duration kCheckInterval = 250ms;

}  // namespace

Result<OpenFileMonitor> OpenFileMonitor::create(const std::filesystem::path& directory) {
  OpenFileMonitor monitor;
  for (const char* name : {JournalFile::kName, kManifestNames[0], kManifestNames[1]}) {
    KEELKV_ASSIGN_OR_RETURN(monitor.files_[directory / name], identify_file(directory / name));
  }
  return monitor;
}

Status OpenFileMonitor::check_files() const {
  for (const auto& [path, expected] : files_) {
    KEELKV_ASSIGN_OR_RETURN(const FileIdentity actual, identify_file(path));
    if (actual.device != expected.device || actual.inode != expected.inode ||
        actual.size_bytes < expected.size_bytes) {
      return make_error(ErrorCode::kIo, "{:?} has been replaced or truncated", path.native());
    }
  }
  return {};
}

Error OpenFileMonitor::wait_for_change() const {
  while (true) {
    std::this_thread::sleep_for(kCheckInterval);
    if (Status status = check_files(); !status) return std::move(status).error();
  }
}

Result<OpenFileMonitor::FileIdentity> OpenFileMonitor::identify_file(
    const std::filesystem::path& path) {
  struct stat status{};
  if (stat(path.c_str(), &status) != 0) {
    const int error_number = errno;
    return make_system_error(error_number, fmt::format("stat {:?}", path.native()));
  }
  return FileIdentity{status.st_dev, status.st_ino, static_cast<std::uint64_t>(status.st_size)};
}

}  // namespace keelkv::log
