// A synchronous, pipelining Redis Cluster client for bulk transfers.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/result.h"
#include "base/slot.h"
#include "client/connection.h"
#include "io/credentials.h"
#include "io/endpoint.h"
#include "io/event_loop.h"
#include "resp/reply_parser.h"

namespace keelkv::client {

struct ClusterOptions {
  std::vector<io::Endpoint> seed_endpoints;
  io::Credentials credentials;
  // This is how long an operation may make no progress, as during a failover.
  Duration timeout = 60s;
  // Treats a primary that is not in cluster mode as the owner of all slots.
  bool allows_standalone = false;
  std::uint64_t database = 0;
  // An earlier client has learned these nodes. They are used once a node is unavailable.
  std::vector<io::Endpoint> fallback_endpoints = {};
};

// Represents a command for the primary of `slot`.
struct Request {
  Slot slot = 0;
  Command command;
  // If this write gets no definite reply, the client sends nothing else until the write can no
  // longer execute. Only KeelKV supports it, and not in a transaction or with IDEMPOTENT.
  bool is_fenced = false;
  // If this is set, the write is sent after the reply to a WATCH of this key, and is refused if
  // the key or the function libraries have changed since. So it cannot undo a later write, even if
  // it outlives this process. The client repeats a refused write, after the other requests. It
  // needs `is_fenced`, or a command that begins with IDEMPOTENT token EX seconds.
  std::optional<std::string> watched_key = {};
  // The client sets this for the repetitions. See the PAUSE option of IDEMPOTENT.
  std::int64_t pause_ms = 0;
};

// Returns the key, which never exists, that the scope of a fence's token names.
std::string make_fence_key(Slot slot);
// Returns the request after which no fenced write with `fence_id` executes in `slot`.
Request make_fence_request(Slot slot, std::string_view fence_id);

// Errors have the same meaning as those of a Connection.
class ClusterClient {
 public:
  explicit ClusterClient(ClusterOptions options);
  ~ClusterClient();

  // No later operation waits beyond `deadline`.
  void set_deadline(MonotonicTime deadline) { deadline_ = deadline; }

  Status refresh_topology();
  bool is_standalone() const { return is_standalone_; }
  // Returns the primary of each slot.
  const std::vector<io::Endpoint>& get_primaries() const { return primaries_; }
  const std::vector<io::Endpoint>& get_known_addresses() const { return known_addresses_; }
  // Returns the lowest slot of each primary.
  std::vector<Slot> list_first_slots() const;

  // Returns the slots that have the same primary as `slot`.
  SlotSet get_shard_slots(Slot slot) const;
  // Returns kUnavailable unless each of `slots` is served by its primary in get_primaries(). A node
  // that is cut off reports an old topology, and a command without keys is not redirected.
  Status confirm_primaries(const SlotSet& slots);

  // Executes each request at most once. The requests for one primary execute in order.
  // Precondition: refresh_topology() has succeeded.
  std::vector<Result<resp::Reply>> execute_once(std::span<const Request> requests);
  // Sends `command` once to each of `endpoints`, which may be any nodes.
  std::vector<Result<resp::Reply>> execute_on_nodes(std::span<const io::Endpoint> endpoints,
                                                    const Command& command);
  // Works like execute_once(), but returns only the first error if there is one.
  Result<std::vector<resp::Reply>> execute_all(std::span<const Request> requests);
  // Repeats requests through failovers and slot moves, so they may execute twice or out of order.
  Result<std::vector<resp::Reply>> execute_idempotent(std::vector<Request> requests);
  // Repeats `command` until all primaries have executed it. The replies are in the order of
  // list_first_slots().
  Result<std::vector<resp::Reply>> execute_on_all_shards(const Command& command);
  // Works like execute_on_all_shards() for several writes, each of which is fenced.
  Status write_to_all_shards(std::span<const Command> commands);
  // Executes one idempotent command, whose first argument is its key.
  Result<resp::Reply> execute_on_key(Command command);

  // Stops the fenced writes that got no definite reply. If there were any, the fence ID changes.
  Status raise_fences();
  const std::string& get_fence_id() const { return fence_id_; }

  // Calls `attempt`, after refreshing the topology, until it does not return kUnavailable or
  // ClusterOptions::timeout has passed since its first failure.
  Status retry_while_unavailable(const std::function<Status()>& attempt);

 private:
  Connection& get_connection(const io::Endpoint& endpoint);
  void wait_for_replies(Duration timeout);
  std::vector<Result<resp::Reply>> send_requests(std::span<const Request> requests);
  // Returns the reply of each request's WATCH, or an empty one if it needs none.
  std::vector<Result<resp::Reply>> watch_keys(std::span<const Request> requests);
  std::vector<Result<resp::Reply>> attempt_requests(std::span<const Request> requests);
  Result<std::vector<resp::Reply>> broadcast_commands(std::span<const Command> commands,
                                                      bool is_fenced);
  // Returns the shards' own addresses also if `endpoint` serves all of them.
  Result<resp::Reply> fetch_slot_map(const io::Endpoint& endpoint);
  // Call this after wait_for_replies(), with the reply to a request for `endpoint`.
  void explain_unreachable_shard(const io::Endpoint& endpoint, Result<resp::Reply>& reply) const;
  Status fetch_topology(const io::Endpoint& endpoint);
  Status adopt_standalone_primary(const io::Endpoint& endpoint, std::string_view info);

  ClusterOptions options_;
  io::EventLoop loop_;
  std::map<io::Endpoint, std::unique_ptr<Connection>> connections_;
  // These are the seeds and every node that a topology named.
  std::vector<io::Endpoint> known_addresses_;
  std::vector<io::Endpoint> primaries_;
  bool is_standalone_ = false;
  // An endpoint has named the shards' own addresses, which its user may not expect.
  bool has_left_endpoint_ = false;
  // A fenced write executes only while the token of its slot and this ID is unused.
  std::string fence_id_;
  // These slots have fenced writes with `fence_id_` that may still execute.
  SlotSet unfenced_slots_;
  MonotonicTime deadline_ = MonotonicTime::max();
};

}  // namespace keelkv::client
