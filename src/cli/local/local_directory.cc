#include "cli/local/local_directory.h"

#include <fcntl.h>
#include <sys/file.h>

#include <nlohmann/json.hpp>

namespace keelkv::cli {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LocalLayout, base_port, shard_count, data_nodes_per_site,
                                   log_nodes_per_site)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(LocalState, layout, site_delay_ms, is_initialized,
                                                router_kind)

namespace {

namespace fs = std::filesystem;

// Replaces `path` atomically and durably: the cluster's data is unusable without these files.
Status replace_file(const fs::path& path, std::string_view contents) {
  const std::string temporary_path = path.string() + ".new";
  const io::FileDescriptor file(
      open(temporary_path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0644));
  const io::FileDescriptor directory(open(path.parent_path().c_str(), O_RDONLY | O_CLOEXEC));
  errno = file.is_valid() ? ENOSPC : errno;  // A short write sets no errno.
  if (!file.is_valid() ||
      write(file.get(), contents.data(), contents.size()) != std::ssize(contents) ||
      fsync(file.get()) != 0 || rename(temporary_path.c_str(), path.c_str()) != 0 ||
      fsync(directory.get()) != 0) {
    return make_system_error(errno, "cannot write " + path.string());
  }
  return {};
}

template <typename T>
Status check_unchanged(std::string_view option, const std::optional<T>& requested, T existing) {
  if (!requested || *requested == existing) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "this cluster was created with {0} {1}, and cannot restart with {0} {2}",
                    option, existing, *requested);
}

}  // namespace

LocalDirectory::LocalDirectory(const fs::path& path)
    : path_(fs::absolute(path).lexically_normal()) {}

Result<LocalDirectory> LocalDirectory::open(const fs::path& path) {
  LocalDirectory directory(path);
  const Result<std::string> text = config::read_small_file(directory.get_state_file());
  if (!text) {
    return make_error(text.error().code, "{} holds no local cluster: {}", path.string(),
                      text.error().message);
  }
  try {
    directory.state_ = nlohmann::json::parse(*text).get<LocalState>();
  } catch (const nlohmann::json::exception& error) {
    return make_error(ErrorCode::kCorruption, "{}: {}", directory.get_state_file().string(),
                      error.what());
  }
  KEELKV_ASSIGN_OR_RETURN(directory.configuration_,
                          config::load_configuration(directory.get_configuration_file()));
  return directory;
}

Result<LocalDirectory> LocalDirectory::prepare(const fs::path& path, const LocalOptions& options) {
  LocalDirectory directory(path);
  std::error_code error;
  KEELKV_ASSIGN_OR_RETURN(const std::string base_text,
                          fs::exists(directory.get_state_file(), error)
                              ? directory.read_existing_configuration(options)
                              : directory.make_initial_configuration(options));
  directory.state_.site_delay_ms = options.site_delay_ms.value_or(directory.state_.site_delay_ms);
  directory.state_.router_kind = options.router_kind.value_or(directory.state_.router_kind);
  std::vector<std::string> assignments = options.assignments;
  if (options.worker_count) {
    assignments.push_back(fmt::format("data_nodes.workers={}", *options.worker_count));
  }
  KEELKV_ASSIGN_OR_RETURN(const std::string text, apply_assignments(base_text, assignments));
  KEELKV_ASSIGN_OR_RETURN(directory.configuration_,
                          config::parse_configuration(text, directory.get_configuration_file()));

  fs::create_directories(directory.path_, error);
  if (error) return make_system_error(error.value(), "cannot create " + path.string());
  KEELKV_RETURN_IF_ERROR(replace_file(directory.get_configuration_file(), text));
  KEELKV_RETURN_IF_ERROR(directory.write_state());
  return directory;
}

Status LocalDirectory::mark_initialized() {
  return std::exchange(state_.is_initialized, true) ? Status() : write_state();
}

Result<io::FileDescriptor> LocalDirectory::acquire_lock() const {
  io::FileDescriptor descriptor(::open(path_.c_str(), O_RDONLY | O_CLOEXEC));
  if (!descriptor.is_valid() || flock(descriptor.get(), LOCK_EX) != 0) {
    return make_system_error(errno, "cannot lock " + path_.string());
  }
  return descriptor;
}

Result<std::string> LocalDirectory::make_initial_configuration(const LocalOptions& options) {
  if (std::error_code error; fs::exists(get_configuration_file(), error)) {
    return make_error(
        ErrorCode::kAlreadyExists,
        "{} exists, and `keelkv local up` did not write it; choose another --directory",
        get_configuration_file().string());
  }
  LocalLayout& layout = state_.layout;
  layout.base_port = options.base_port.value_or(layout.base_port);
  layout.shard_count = options.shard_count.value_or(layout.shard_count);
  layout.data_nodes_per_site = options.data_nodes_per_site.value_or(layout.data_nodes_per_site);
  layout.log_nodes_per_site = options.log_nodes_per_site.value_or(layout.log_nodes_per_site);
  return generate_local_configuration(layout);
}

Result<std::string> LocalDirectory::read_existing_configuration(const LocalOptions& options) {
  KEELKV_ASSIGN_OR_RETURN(*this, open(path_));
  const LocalLayout& layout = state_.layout;
  KEELKV_RETURN_IF_ERROR(check_unchanged("--base-port", options.base_port, layout.base_port));
  KEELKV_RETURN_IF_ERROR(
      check_unchanged("--data-nodes", options.data_nodes_per_site, layout.data_nodes_per_site));
  KEELKV_RETURN_IF_ERROR(
      check_unchanged("--log-nodes", options.log_nodes_per_site, layout.log_nodes_per_site));
  return config::read_small_file(get_configuration_file());
}

Status LocalDirectory::write_state() const {
  return replace_file(get_state_file(), nlohmann::json(state_).dump(2) + "\n");
}

}  // namespace keelkv::cli
