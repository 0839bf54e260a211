#include "config/node_directory.h"

#include <algorithm>
#include <cstdlib>

#include "base/check.h"

namespace keelkv::config {

std::filesystem::path resolve_node_directory(const Configuration& configuration,
                                             const NodeConfiguration& node) {
  if (!node.directory.empty()) return node.directory;
  if (const char* variable = std::getenv("STATE_DIRECTORY"); variable != nullptr && *variable) {
    // systemd joins several directories with colons.
    const std::string_view directories = variable;
    return std::filesystem::path(directories.substr(0, directories.find(':'))) / node.name;
  }
  const auto log_node = std::ranges::find_if(configuration.nodes, [&node](const auto& other) {
    return other.role == NodeRole::kLog && other.site == node.site;
  });
  KEELKV_CHECK(log_node != configuration.nodes.end(), "site {} has no log node", node.site);
  return (log_node->directory / ".." / node.name).lexically_normal();
}

}  // namespace keelkv::config
