// Multiplexes the log sessions of one thread onto one connection per log node. Performs no I/O.
// Not thread-safe. NetworkLogClient runs it on an event loop.
#pragma once

#include <array>
#include <functional>
#include <map>
#include <memory>
#include <string>

#include "base/cluster_version.h"
#include "base/result.h"
#include "log/client/lease_table.h"
#include "log/client/log_session.h"
#include "log/protocol/environment.h"

namespace keelkv::log {

class WitnessStore;

struct LogClientOptions {
  std::string node_name;  // This is the name of the local data node.
  std::string site;       // Followers prefer the member in this site.
  MachineId machine_id = 0;
  bool has_explicit_machine = false;  // The configuration sets `machine`.
  ReadMode read_mode = ReadMode::kConfirmed;
  Duration lease_duration = 300ms;
  // The LeaseKeeper stops renewing the leases of a client that was not polled for this long.
  Duration worker_stall_timeout = 5s;
  // The client sends appends at most this often, for all its sessions at once. At the peak, 300 us
  // saves about 5% of the log nodes' CPU time. It is off because it adds up to as much latency;
  // turn it on where CPU time matters more. See journal/commit-path.md.
  Duration min_append_interval{};
  std::uint64_t max_backlog_bytes = 64 * kMiB;  // The limit applies to each session.
  // Committed entries that a leader keeps for a member that lags.
  std::uint64_t max_retained_bytes = 8 * kMiB;
  // It must outlive the client. Without one, a session knows nothing of earlier sessions.
  WitnessStore* witness_store = nullptr;
  // Replicas answer reads under the leader's promises. See docs/contributors/local-reads.md.
  bool has_local_reads = false;
};

// Represents the outcome of LogClient::query_log_end.
struct LogEnd {
  Result<Position> position;
  // This is the elapsed-time clock of each log node that answered, also if they were no quorum.
  std::map<std::string, MonotonicTime> node_times;
};

class LogClient : public ProtocolHandler {
 public:
  using StatusCallback = std::function<void(Status status)>;
  using PositionCallback = std::function<void(const LogEnd& end)>;

  // `random_seed` must differ among all clients that ever exist. `environment` and `lease_table`
  // must outlive the result, and the result must outlive its sessions.
  static std::unique_ptr<LogClient> create(LogClientOptions options, Environment& environment,
                                           LeaseTable& lease_table, std::uint64_t random_seed);

  // Returns the round of a request that has arrived by now.
  virtual ReadRound get_read_round() const = 0;

  // Precondition: this client has no other session for options.shard_id.
  virtual std::unique_ptr<LogSession> open_session(SessionOptions options,
                                                   SessionListener& listener) = 0;

  // Names every log node of the cluster. An election that depends on a damaged member asks them
  // whether the log has moved.
  virtual void set_log_nodes(const std::vector<NodeAddress>& nodes) = 0;
  // The client sends nothing that needs a later version. It starts with the oldest.
  virtual void set_cluster_version(ClusterVersion version) = 0;

  // The client ignores the log nodes of any other cluster. An empty `cluster_id` changes nothing.
  // Until it is set, the client takes the ID that the log nodes of most sites report.
  virtual void set_cluster_id(const std::string& cluster_id) = 0;

  // Creates an empty log on `nodes`, one per site, which must all be reachable. Succeeds also if
  // the log exists already, so it can be repeated after kTimeout. Must not be called again once the
  // log is in use: it would recreate a log that all three nodes have lost.
  virtual void create_log(ShardId shard_id, std::array<NodeAddress, kMemberCount> nodes,
                          StatusCallback callback) = 0;

  // Deletes the log of a removed shard from `node`. `shard_id` must never be used again.
  // The node quarantines records that conflict with `lineage`, which is empty or a result of
  // LogSession::encode_lineage().
  virtual void delete_log(ShardId shard_id, NodeAddress node, std::string_view lineage,
                          StatusCallback callback) = 0;

  // Finds a position at or after every record that was committed before this call. Fails with
  // kNotFound if all `nodes` deny having the log, and with kUnavailable unless two voting members
  // are among them, connected and answer.
  virtual void query_log_end(ShardId shard_id, const std::vector<NodeAddress>& nodes,
                             PositionCallback callback) = 0;
};

}  // namespace keelkv::log
