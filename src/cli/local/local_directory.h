// The files of a local cluster:
//
//   keelkv.toml   the configuration of its nodes, which may be edited
//   local.json    what only `keelkv local` needs
//   log-a1/ ...   the directory of each log node
//   output/       what each process prints
//   run/          pid files
#pragma once

#include <filesystem>
#include <optional>

#include "cli/local/local_configuration.h"
#include "config/configuration.h"
#include "io/file_descriptor.h"

namespace keelkv::cli {

// Represents the options of `local up`. An absent one keeps its default or previous value.
struct LocalOptions {
  std::optional<std::uint16_t> base_port;
  std::optional<std::uint32_t> shard_count;
  std::optional<unsigned> data_nodes_per_site;
  std::optional<unsigned> log_nodes_per_site;
  std::optional<double> site_delay_ms;
  std::optional<unsigned> worker_count;
  std::optional<std::string> router_kind;
  std::vector<std::string> assignments;
};

struct LocalState {
  LocalLayout layout;
  double site_delay_ms = 1;
  // Once set, `local up` never initializes the cluster again, even if every log node is wiped.
  bool is_initialized = false;
  // Unless this is "none", `local up` starts routers for the endpoints of this kind.
  std::string router_kind = "none";
};

class LocalDirectory {
 public:
  // Fails if `path` holds no local cluster.
  static Result<LocalDirectory> open(const std::filesystem::path& path);

  // Creates the files, or applies `options` to the existing ones. Invalid options change nothing.
  static Result<LocalDirectory> prepare(const std::filesystem::path& path,
                                        const LocalOptions& options);

  const std::filesystem::path& get_path() const { return path_; }
  std::filesystem::path get_configuration_file() const { return path_ / "keelkv.toml"; }
  const config::Configuration& get_configuration() const { return configuration_; }
  const LocalState& get_state() const { return state_; }

  Status mark_initialized();

  // Excludes other commands that start processes, until the result is closed.
  Result<io::FileDescriptor> acquire_lock() const;

 private:
  explicit LocalDirectory(const std::filesystem::path& path);

  std::filesystem::path get_state_file() const { return path_ / "local.json"; }
  Result<std::string> make_initial_configuration(const LocalOptions& options);
  Result<std::string> read_existing_configuration(const LocalOptions& options);
  Status write_state() const;

  std::filesystem::path path_;
  config::Configuration configuration_;
  LocalState state_;
};

}  // namespace keelkv::cli
