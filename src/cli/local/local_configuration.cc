#include "cli/local/local_configuration.h"

#include <toml++/toml.h>

#include <boost/algorithm/string.hpp>
#include <sstream>
#include <thread>

#include "base/random.h"
#include "config/configuration.h"
#include "control/site_ports.h"

namespace keelkv::cli {
namespace {

constexpr unsigned kClientPortCount = 900;
constexpr unsigned kPeerPortOffset = 900;
constexpr unsigned kMetricsPortOffset = 960;
constexpr std::size_t kNameSuffixLength = 8;
// Leaves cores for the log nodes, the relay and a load generator.
constexpr unsigned kCoresPerWorkerInSite = 8;

std::string format_toml(const toml::table& table) {
  std::ostringstream text;
  text << toml::toml_formatter(table, toml::format_flags::none) << '\n';
  return text.str();
}

// Returns whether a third of the client ports gives each copy of a site its site ports too, and
// whether the endpoints of all sites fit between the other ports.
bool fits_one_address(const LocalLayout& layout) {
  constexpr unsigned kLogNodePortCount = config::kLogNodePortCount + 1;
  constexpr unsigned kDataNodePortCount = 2 + kEndpointKinds.size();
  const unsigned node_count = layout.data_nodes_per_site;
  const unsigned site_port_count =
      (layout.log_nodes_per_site * kLogNodePortCount) + (node_count * kDataNodePortCount);
  return config::kSiteCount * site_port_count <= kRelayPortOffset - kPeerPortOffset &&
         layout.shard_count <= node_count * control::get_port_block_size(
                                                kClientPortCount / config::kSiteCount / node_count);
}

class NodeListBuilder {
 public:
  explicit NodeListBuilder(const LocalLayout& layout)
      : layout_(layout), shares_address_(fits_one_address(layout)) {}

  toml::array build() {
    for (unsigned site = 0; site < config::kSiteCount; ++site) {
      for (unsigned index = 0; index < layout_.log_nodes_per_site; ++index)
        add_log_node(site, index);
      for (unsigned index = 0; index < layout_.data_nodes_per_site; ++index) {
        add_data_node(site, index);
      }
    }
    return nodes_;
  }

 private:
  toml::table& add_node(std::string_view role, unsigned site, unsigned index) {
    const std::string site_name(1, static_cast<char>('a' + site));
    const auto node_index = static_cast<std::int64_t>(nodes_.size());
    const std::string name = fmt::format("{}-{}{}", role, site_name, index + 1);
    return nodes_.emplace_back<toml::table>(toml::table{
        {"name", name},
        {"machine", name},
        {"role", role},
        {"site", site_name},
        {"host", shares_address_ ? kLocalHost : fmt::format("127.0.0.{}", site + 1)},
        {"peer_port", layout_.base_port + kPeerPortOffset + config::kLogNodePortCount * node_index},
        {"metrics_port", layout_.base_port + kMetricsPortOffset + node_index}});
  }

  void add_log_node(unsigned site, unsigned index) {
    toml::table& node = add_node("log", site, index);
    node.insert("directory", node["name"].value_or(std::string()));
  }

  void add_data_node(unsigned site, unsigned index) {
    const unsigned per_site = layout_.data_nodes_per_site;
    const unsigned port_count =
        kClientPortCount / (shares_address_ ? config::kSiteCount : 1) / per_site;
    const unsigned range_index = (shares_address_ ? site * per_site : 0) + index;
    const unsigned worker_count =
        std::thread::hardware_concurrency() / kCoresPerWorkerInSite / per_site;
    const std::uint64_t memory_bytes =
        config::resolve_max_memory_bytes({}) / config::kSiteCount / per_site;
    toml::table& node = add_node("data", site, index);
    node.insert("client_port", layout_.base_port + range_index * port_count);
    node.insert("client_port_count", port_count);
    node.insert("workers", std::max(1U, worker_count));
    node.insert("max_memory", fmt::format("{}MiB", memory_bytes / kMiB));
  }

  const LocalLayout layout_;
  const bool shares_address_;
  toml::array nodes_;
};

// Text that is no TOML value, such as 10s or a path, is taken as a string.
void assign_value(toml::table& table, const std::string& key, const std::string& text) {
  try {
    table.insert_or_assign(key, toml::parse("value = " + text).at("value"));
  } catch (const toml::parse_error&) {
    table.insert_or_assign(key, text);
  }
}

Status apply_assignment(toml::table& root, const std::string& assignment) {
  const std::size_t separator = assignment.find('=');
  std::vector<std::string> path;
  boost::split(path, assignment.substr(0, separator), boost::is_any_of("."));
  const auto malformed =
      make_error(ErrorCode::kInvalidArgument, "--set {:?} is not SECTION.KEY=VALUE", assignment);
  if (separator == std::string::npos || path.size() < 2) return malformed;
  const std::string value = assignment.substr(separator + 1);

  if (path.size() == 2 && (path[0] == "data_nodes" || path[0] == "log_nodes")) {
    for (toml::node& element : *root["nodes"].as_array()) {
      toml::table& node = *element.as_table();
      if (boost::iequals(node["role"].value_or(std::string()) + "_nodes", path[0])) {
        assign_value(node, path[1], value);
      }
    }
    return {};
  }
  toml::table* table = &root;
  for (std::size_t index = 0; index + 1 < path.size(); ++index) {
    table = table->emplace<toml::table>(path[index]).first->second.as_table();
    if (table == nullptr) return malformed;
  }
  assign_value(*table, path.back(), value);
  return {};
}

}  // namespace

Result<std::string> generate_local_configuration(const LocalLayout& layout) {
  const unsigned max_shard_count = kClientPortCount - kClientPortCount % layout.data_nodes_per_site;
  if (layout.shard_count > max_shard_count) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--shards {} exceeds {}, the most that fit a local cluster's ports",
                      layout.shard_count, max_shard_count);
  }
  const std::string relay = fmt::format("{}:{}", kLocalHost, layout.base_port + kRelayPortOffset);
  // The random name keeps the nodes of two local clusters apart even if their ports collide.
  const std::string name = "local-" + generate_random_hex(kNameSuffixLength);
  return format_toml(toml::table{{"cluster", toml::table{{"name", name}, {"relay_address", relay}}},
                                 {"log", toml::table{{"journal_size", "64MiB"}}},
                                 {"nodes", NodeListBuilder(layout).build()}});
}

Result<std::string> apply_assignments(std::string_view toml_text,
                                      const std::vector<std::string>& assignments) {
  if (assignments.empty()) return std::string(toml_text);
  toml::table root = toml::parse(toml_text);
  for (const std::string& assignment : assignments) {
    KEELKV_RETURN_IF_ERROR(apply_assignment(root, assignment));
  }
  return format_toml(root);
}

}  // namespace keelkv::cli
