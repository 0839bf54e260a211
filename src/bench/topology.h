#pragma once

#include <functional>
#include <vector>

#include "base/result.h"
#include "base/slot.h"
#include "bench/options.h"
#include "io/stream.h"

namespace keelkv::bench {

struct SlotOwners {
  SlotRange slots;
  // The primary, then the replicas.
  std::vector<io::Endpoint> endpoints;
};

using Topology = std::vector<SlotOwners>;

// The clients in one site, or all clients if they have no sites.
struct ClientGroup {
  Options options;
  Topology topology;
};

// Opens a connection and sends AUTH if `options` has a password. Returns whether it did.
bool open_stream(std::optional<io::Stream>& stream, io::EventLoop& loop,
                 const io::Endpoint& endpoint, io::StreamHandler& handler, const Options& options);

// Asks one server for CLUSTER SLOTS. A server without cluster support owns every slot.
class TopologyQuery final : private io::StreamHandler {
 public:
  using Callback = std::function<void(const Result<Topology>& topology)>;

  // Calls `callback` at most once. It has no timeout: destroy the query to give up.
  TopologyQuery(io::EventLoop& loop, const io::Endpoint& endpoint, const Options& options,
                Callback callback);

 private:
  std::size_t handle_input(std::string_view input) override;
  void handle_close(const Error& error) override;
  void finish_query(const Result<Topology>& topology);

  const io::Endpoint endpoint_;
  const Callback callback_;
  std::optional<io::Stream> stream_;
  bool expects_authentication_reply_;
};

// Each group gets the first answer of its seeds, which are asked in order.
Result<std::vector<ClientGroup>> make_client_groups(const Options& options);

}  // namespace keelkv::bench
