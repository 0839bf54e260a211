#include "migration/cluster_nodes.h"

#include <absl/strings/str_split.h>

#include <algorithm>
#include <set>

#include "resp/numbers.h"

namespace keelkv::migration {
namespace {

constexpr std::size_t kAddressIndex = 1;
constexpr std::size_t kFlagsIndex = 2;
constexpr std::size_t kLinkStateIndex = 7;
constexpr std::size_t kFirstSlotIndex = 8;

// `text` is "host:port@bus-port", and an IPv6 address has no brackets.
io::Endpoint parse_node_address(std::string_view text) {
  text = text.substr(0, text.find('@'));
  const std::size_t colon_index = text.rfind(':');
  return {std::string(text.substr(0, colon_index)),
          static_cast<std::uint16_t>(resp::parse_int64(text.substr(colon_index + 1)).value_or(0))};
}

// `text` is "host:port@bus-port,hostname,field=value", in which the last two parts are optional.
std::string parse_host_name(const std::string& text) {
  const std::vector<std::string> parts = absl::StrSplit(text, ',');
  return parts.size() > 1 && !parts[1].contains('=') ? parts[1] : "";
}

// Makes `nodes` use their `host_names` if CLUSTER SLOTS does. A certificate may have only those.
void apply_host_names(const client::ClusterClient& source,
                      const std::vector<std::string>& host_names, std::vector<ClusterNode>& nodes) {
  if (source.get_primaries().empty() ||
      std::ranges::count(host_names, source.get_primaries().front().host) == 0)
    return;
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    if (!host_names[index].empty()) nodes[index].endpoint.host = host_names[index];
  }
}

// `text` is "slot", "first-last", "[slot->-target]" or "[slot-<-source]".
void add_slots(std::string_view text, ClusterNode& node) {
  if (const std::size_t index = text.find("->-"); index != std::string_view::npos)
    node.exported_slots.set(resp::parse_int64(text.substr(1, index - 1)).value_or(0) &
                            (kSlotCount - 1));
  node.is_importing |= text.contains("-<-");
  const auto first = resp::parse_int64(text.substr(0, text.find('-')));
  const auto last = resp::parse_int64(text.substr(text.find('-') + 1));
  if (!first || !last) return;
  for (std::int64_t slot = *first; slot <= *last && std::cmp_less(slot, kSlotCount); ++slot)
    node.slots.set(slot);
}

}  // namespace

Result<std::vector<ClusterNode>> read_cluster_nodes(client::ClusterClient& source,
                                                    const io::Endpoint& endpoint) {
  KEELKV_ASSIGN_OR_RETURN(
      const resp::Reply reply,
      std::move(source.execute_on_nodes({&endpoint, 1}, {"CLUSTER", "NODES"}).front()));
  std::vector<ClusterNode> nodes;
  std::vector<std::string> host_names;
  for (const std::string& line : std::vector<std::string>(absl::StrSplit(reply.text, '\n'))) {
    const std::vector<std::string> fields = absl::StrSplit(line, ' ');
    if (fields.size() < kFirstSlotIndex) continue;
    const std::set<std::string> flags = absl::StrSplit(fields[kFlagsIndex], ',');
    ClusterNode& node = nodes.emplace_back(ClusterNode{
        .id = fields.front(),
        .endpoint = parse_node_address(fields[kAddressIndex]),
        .is_myself = flags.contains("myself"),
        .is_replica = flags.contains("slave"),
        .is_connected = fields[kLinkStateIndex] == "connected" && !flags.contains("fail")});
    for (const std::string& field : std::span(fields).subspan(kFirstSlotIndex))
      add_slots(field, node);
    host_names.push_back(parse_host_name(fields[kAddressIndex]));
  }
  apply_host_names(source, host_names, nodes);
  const auto myself = std::ranges::find_if(nodes, &ClusterNode::is_myself);
  if (myself == nodes.end()) {
    return make_error(ErrorCode::kCorruption, "CLUSTER NODES of {} does not list that node",
                      io::format_endpoint(endpoint));
  }
  std::iter_swap(nodes.begin(), myself);
  return nodes;
}

}  // namespace keelkv::migration
