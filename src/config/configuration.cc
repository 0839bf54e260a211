#include "config/configuration.h"

#include <fmt/ranges.h>
#include <linux/magic.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <cerrno>
#include <cstdio>
#include <fstream>
#include <memory>

#include "base/checksum.h"
#include "base/machine_id.h"
#include "io/process_memory.h"

namespace keelkv::config {
namespace {

// Returns an empty string unless the kernel itself supplies the ID. LXC and systemd-nspawn mount a
// file with a random ID over it in each container, although all containers share the clocks.
std::string read_kernel_boot_id() {
  constexpr std::size_t kUuidLength = 36;
  const std::unique_ptr<std::FILE, int (*)(std::FILE*)> file(
      std::fopen("/proc/sys/kernel/random/boot_id", "re"), std::fclose);
  struct statfs file_system{};
  if (!file || fstatfs(fileno(file.get()), &file_system) != 0 ||
      file_system.f_type != PROC_SUPER_MAGIC) {
    return {};
  }
  std::string boot_id(kUuidLength, '\0');
  boot_id.resize(std::fread(boot_id.data(), 1, boot_id.size(), file.get()));
  return boot_id;
}

}  // namespace

Result<std::string> read_small_file(const std::filesystem::path& path) {
  std::ifstream file(path, std::ios::binary);
  std::string contents(kMaxSmallFileBytes + 1, '\0');
  if (file) file.read(contents.data(), static_cast<std::streamsize>(contents.size()));
  if (!file && !file.eof()) return make_system_error(errno, "cannot read " + path.string());
  contents.resize(file.gcount());
  if (contents.size() > kMaxSmallFileBytes) {
    return make_error(ErrorCode::kInvalidArgument, "{} is larger than {} bytes", path.string(),
                      kMaxSmallFileBytes);
  }
  return contents;
}

Result<Configuration> load_configuration(const std::filesystem::path& path) {
  KEELKV_ASSIGN_OR_RETURN(const std::string text, read_small_file(path));
  return parse_configuration(text, path);
}

Result<NodeConfiguration> find_node(const Configuration& configuration, std::string_view name,
                                    NodeRole role) {
  std::vector<std::string_view> names;
  for (const NodeConfiguration& node : configuration.nodes) {
    if (node.role != role) continue;
    if (node.name == name) return node;
    names.push_back(node.name);
  }
  return make_error(ErrorCode::kNotFound,
                    "the configuration has no {0} node {1:?}; its {0} nodes are: {2}",
                    get_role_name(role), name, fmt::join(names, ", "));
}

std::uint64_t resolve_max_memory_bytes(const NodeConfiguration& node) {
  constexpr std::uint64_t kDefaultPercent = 80;
  // Resident memory can exceed max_memory by 10%, and the kernel kills a process at the limit.
  constexpr std::uint64_t kMaxCgroupPercent = 90;
  // The limit is read once, because all threads of a node must use the same one.
  static const std::uint64_t cgroup_bytes = io::read_cgroup_memory_limit();
  if (node.max_memory_bytes != 0) {
    return std::min(node.max_memory_bytes, cgroup_bytes / 100 * kMaxCgroupPercent);
  }
  const std::uint64_t physical_bytes = sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE);
  return std::min(physical_bytes, cgroup_bytes) / 100 * kDefaultPercent;
}

MachineId get_machine_id(const NodeConfiguration& node) {
  const std::string machine = node.machine.empty() ? read_kernel_boot_id() : node.machine;
  return machine.empty() ? make_site_wide_machine_id(compute_checksum(node.site))
                         : make_machine_id(compute_checksum(machine));
}

Result<std::string> read_password_file(const std::filesystem::path& path) {
  constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
  KEELKV_ASSIGN_OR_RETURN(std::string password, read_small_file(path));
  if (password.starts_with(kByteOrderMark)) password.erase(0, kByteOrderMark.size());
  password = password.substr(0, password.find_first_of("\r\n"));
  if (password.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "{}:1: the password is empty", path.string());
  }
  return password;
}

std::vector<PortRange> list_port_ranges(const NodeConfiguration& node) {
  std::vector<PortRange> ranges = {
      {"peer_port", node.peer_port, node.role == NodeRole::kLog ? kLogNodePortCount : 1U}};
  if (node.metrics_port != 0) ranges.push_back({"metrics_port", node.metrics_port, 1});
  if (node.role == NodeRole::kData) {
    ranges.push_back({"client_port", node.client_port, node.client_port_count});
  }
  if (const std::uint16_t port = node.endpoint_ports.cluster; port != 0)
    ranges.push_back({"cluster_endpoint_port", port, 1});
  if (const std::uint16_t port = node.endpoint_ports.standalone; port != 0)
    ranges.push_back({"standalone_endpoint_port", port, 1});
  return ranges;
}

std::string_view get_role_name(NodeRole role) { return role == NodeRole::kLog ? "log" : "data"; }

}  // namespace keelkv::config
