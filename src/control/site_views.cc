#include "control/site_views.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <set>

#include "control/planning/draining.h"
#include "io/endpoint.h"

namespace keelkv::control {
namespace {

// The site ports of the data nodes in a cluster map.
class PortLayout {
 public:
  explicit PortLayout(const ClusterMap& map)
      : map_(map), full_nodes_(list_nodes_without_site_ports(map)) {
    for (const auto& [name, node] : map.nodes) sites_.insert(node.site);
  }

  const std::set<std::string>& get_sites() const { return sites_; }

  // Returns 0 if `node_name` has no site ports.
  std::uint16_t get_port_offset(const std::string& node_name, const std::string& site) const {
    const NodeRecord* const node = map_.find_node(node_name);
    if (node == nullptr || full_nodes_.contains(node_name)) return 0;
    return get_site_port_offset(node->client_port_count, get_site_index(node->site),
                                get_site_index(site));
  }

 private:
  std::size_t get_site_index(const std::string& site) const {
    return std::distance(sites_.begin(), sites_.find(site));
  }

  const ClusterMap& map_;
  std::set<std::string> sites_;
  std::set<std::string> full_nodes_;
};

class SiteViewBuilder {
 public:
  SiteViewBuilder(const ClusterMap& map, const ClusterView& view, const std::string& own_name)
      : map_(map),
        view_(view),
        own_name_(own_name),
        layout_(map),
        is_isolated_(std::ranges::none_of(view.nodes, [&own_name](const auto& entry) {
          return entry.second.is_reachable && entry.first != own_name;
        })) {}

  const PortLayout& get_layout() const { return layout_; }

  void add_shard(const ShardRoute& route, const std::vector<std::string>& election_order,
                 SiteView& site_view) const {
    // Among equals, the election order picks the probable primary, and is the same on all nodes.
    const std::string& gateway_node =
        *std::ranges::min_element(election_order, {}, [&](const std::string& node) {
          return rank_gateway(route, *route.find_copy(node), site_view.site);
        });
    const bool has_site_port = layout_.get_port_offset(gateway_node, site_view.site) != 0;
    std::vector<ShardRoute>& entries = site_view.shards;
    const std::size_t gateway_index = entries.size();
    entries.push_back(make_entry(
        route, has_site_port ? *route.find_copy(gateway_node) : route.get_primary(), site_view));

    // node-redis destroys its connections to unlisted nodes, and fails the requests on them. So a
    // former gateway keeps one slot until its clients have left.
    for (const CopyAddress& copy : route.copies) {
      const CopyStatus* const status = view_.find_copy(copy.node_name, route.id);
      std::vector<SlotRange>& slots = entries[gateway_index].slots;
      if (copy.node_name == gateway_node || status == nullptr ||
          (status->used_view_mask & (1U << site_view.id)) == 0 || count_slots(slots) < 2 ||
          layout_.get_port_offset(copy.node_name, site_view.site) == 0) {
        continue;
      }
      const Slot slot = slots.back().last;
      slots = make_slot_ranges(make_slot_set(slots).reset(slot));
      entries.emplace_back(make_entry(route, copy, site_view)).slots = {{slot, slot}};
    }
  }

 private:
  // The copy with the lowest rank becomes the gateway.
  std::array<bool, 7> rank_gateway(const ShardRoute& route, const CopyAddress& copy,
                                   const std::string& site) const {
    // A node that cannot even reach its own site sends its clients away. One whose whole site is
    // isolated keeps them, because they cannot reach another site either.
    const bool is_usable = is_isolated_ ? copy.node_name != own_name_
                                        : copy.is_serving && view_.is_available(copy.node_name);
    // A node whose map lacks the end of its drain would redirect the clients back.
    const bool is_node_drained =
        is_drained(map_, copy.node_name) || view_.get_node(copy.node_name).is_drained;
    // Release 0.4 would redirect the clients back to a slow node.
    const bool is_slow =
        view_.get_node(copy.node_name).responds_slowly && map_.get_version() >= ClusterVersion::k4;
    return {layout_.get_port_offset(copy.node_name, site) == 0,
            !is_usable,
            !copy.is_reachable,
            is_slow,
            is_node_drained,
            copy.site != site,
            map_.shards.at(route.id).find_copy(copy.node_name)->is_leaving};
  }

  ShardRoute make_entry(const ShardRoute& route, CopyAddress copy,
                        const SiteView& site_view) const {
    copy.port += layout_.get_port_offset(copy.node_name, site_view.site);
    return {.id = route.id,
            .epoch = route.epoch,
            .slots = route.slots,
            .copies = {std::move(copy)},
            // A gateway holds requests during an election, so its clients must not give up.
            .has_live_primary = route.epoch > 0};
  }

  const ClusterMap& map_;
  const ClusterView& view_;
  const std::string& own_name_;
  const PortLayout layout_;
  const bool is_isolated_;
};

// The addresses in `site` come first.
std::vector<std::string> list_seed_addresses(const ClusterMap& map, const PortLayout& layout,
                                             const std::string& site) {
  std::vector<std::string> addresses;
  for (const bool is_local : {true, false}) {
    for (const auto& [name, node] : map.nodes) {
      const std::uint16_t offset = layout.get_port_offset(name, site);
      if (offset == 0 || (node.site == site) != is_local) continue;
      addresses.push_back(io::format_endpoint(
          {node.client_host, static_cast<std::uint16_t>(node.client_port + offset)}));
    }
  }
  return addresses;
}

}  // namespace

std::set<std::string> list_nodes_without_site_ports(const ClusterMap& map) {
  std::set<std::string> nodes;
  for (const auto& [id, shard] : map.shards) {
    for (const CopyRecord& copy : shard.copies) {
      if (copy.port_index >= get_port_block_size(map.nodes.at(copy.node).client_port_count)) {
        nodes.insert(copy.node);
      }
    }
  }
  return nodes;
}

nlohmann::ordered_json describe_sites(const ClusterMap& map) {
  using Json = nlohmann::ordered_json;
  const PortLayout layout(map);
  Json sites = Json::array();
  for (const std::string& site : layout.get_sites()) {
    const std::vector<std::string> addresses = list_seed_addresses(map, layout, site);
    sites.push_back({{"name", site},
                     {"client_address", addresses.empty() ? Json() : Json(addresses.front())},
                     {"client_addresses", addresses}});
  }
  return sites;
}

std::vector<SiteView> build_site_views(
    const ClusterMap& map, const ClusterView& view, const Topology& topology,
    const std::map<ShardId, std::vector<std::string>>& election_orders,
    const std::string& own_name) {
  const SiteViewBuilder builder(map, view, own_name);
  std::vector<SiteView> site_views;
  for (const std::string& site : builder.get_layout().get_sites()) {
    SiteView site_view{.id = static_cast<ViewId>(site_views.size() + 1),
                       .site = site,
                       .local_port_offset = builder.get_layout().get_port_offset(own_name, site)};
    for (const ShardRoute& route : topology.shards) {
      builder.add_shard(route, election_orders.at(route.id), site_view);
    }
    site_views.push_back(std::move(site_view));
  }
  return site_views;
}

}  // namespace keelkv::control
