#include "client/slot_map.h"

namespace keelkv::client {

Result<SlotMap> parse_slot_map(const resp::Reply& reply, const io::Endpoint& server) {
  const auto make_reply_error = [&] {
    return make_error(ErrorCode::kUnavailable, "no slot map in the reply {:.200}",
                      resp::format_reply(reply));
  };
  SlotMap slot_map;
  for (const resp::Reply& row : reply.elements) {
    if (row.elements.size() < 3) return make_reply_error();
    const std::uint64_t first = row.elements[0].integer;
    const std::uint64_t last = row.elements[1].integer;
    if (first > last || last >= kSlotCount) return make_reply_error();
    SlotOwners& owners = slot_map.emplace_back(SlotRange(first, last));
    for (const resp::Reply& node : std::span(row.elements).subspan(2)) {
      if (node.elements.size() < 2) return make_reply_error();
      // An empty host stands for the host that answered.
      const std::string& host = node.elements[0].text;
      owners.endpoints.emplace_back(host.empty() ? server.host : host, node.elements[1].integer);
    }
  }
  if (slot_map.empty()) return make_reply_error();
  return slot_map;
}

}  // namespace keelkv::client
