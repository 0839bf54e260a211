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

// Opens a connection and sends AUTH if `options` has a password. Returns whether it did.
bool open_stream(std::optional<io::Stream>& stream, io::EventLoop& loop,
                 const io::Endpoint& endpoint, io::StreamHandler& handler,
                 const io::Credentials& options);

// Asks one server for CLUSTER SLOTS. A server without cluster support owns every slot.
class TopologyQuery final : private io::StreamHandler {
 public:
  using Callback = std::function<void(const Result<Topology>& topology)>;

  // Calls `callback` at most once. It has no timeout: destroy the query to give up.
  TopologyQuery(io::EventLoop& loop, const io::Endpoint& endpoint, const io::Credentials& options,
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

// Returns the first answer of options.seed_endpoints, asked in order.
Result<Topology> fetch_topology(const Options& options);

}  // namespace keelkv::bench
