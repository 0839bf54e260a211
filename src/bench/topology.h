#pragma once

#include <functional>
#include <vector>

#include "base/result.h"
#include "base/slot.h"
#include "bench/options.h"
#include "client/connection.h"
#include "client/slot_map.h"

namespace keelkv::bench {

using client::SlotOwners;
using Topology = client::SlotMap;

// The clients in one site, or all clients if they have no sites, or their share on one endpoint.
struct ClientGroup {
  Options options;
  Topology topology;
};

// A connection to another site goes through the relay, if there is one.
client::ConnectionOptions make_connection_options(const io::Endpoint& endpoint,
                                                  const Options& options);

// Asks one server for CLUSTER SLOTS. A server without cluster support owns every slot.
class TopologyQuery {
 public:
  using Callback = std::function<void(const Result<Topology>& topology)>;

  // Calls `callback` at most once. It has no timeout: destroy the query to give up.
  TopologyQuery(io::EventLoop& loop, const io::Endpoint& endpoint, const Options& options,
                Callback callback);

 private:
  Result<resp::Reply> reply_;
  client::Connection connection_;
};

// Each site gets the first answer of its seeds, which are asked in order. If those are endpoints,
// which name only themselves, each one that answers gets a group.
Result<std::vector<ClientGroup>> make_client_groups(const Options& options);

}  // namespace keelkv::bench
