// This file defines the control thread of a data node. It follows the system shard, exchanges
// status with the other data nodes on the node's peer port, publishes the Topology, and runs the
// controller while it is the system shard's primary. Reads, writes and failover never wait for it.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/result.h"
#include "config/configuration.h"
#include "control/copy_status.h"
#include "control/memory_headroom.h"
#include "control/replica_wait.h"
#include "control/shared_state_policy.h"
#include "control/topology.h"
#include "io/peer_listener.h"

namespace keelkv::log {
class LeaseTable;
class WitnessStore;
}  // namespace keelkv::log

namespace keelkv::io {
class MetricSet;
}

namespace keelkv::shard {
class Shard;
}

namespace keelkv::control {

struct ClusterQuery;
struct FanOutQuery;
struct NodeQuery;

// Pub/Sub messages are dropped while a queue on their way has this size.
inline std::size_t get_max_message_queue_bytes(const config::NodeConfiguration& node) {
  return std::max<std::size_t>(node.max_memory_bytes / 100, 4 * kMiB);
}

// The data node implements this interface. It is called on the control thread, so each method posts
// to the workers and returns without blocking.
class DataNodeHost {
 public:
  using CopyTask = std::function<void(shard::Shard* copy)>;

  virtual ~DataNodeHost() = default;

  virtual void apply_topology(std::shared_ptr<const Topology> topology) = 0;

  // Covers the copies of the last Topology.
  virtual void apply_memory_headroom(const MemoryHeadroom& headroom) = 0;

  // These copies do not fit into the node's memory, and must hold no data. See CopyFitMonitor.
  virtual void apply_unloaded_shards(const std::set<ShardId>& shard_ids) = 0;

  // The last Topology has every change of users and settings that was acknowledged before `time`.
  virtual void apply_confirmation(MonotonicTime time) = 0;

  virtual const SharedStatePolicy& get_shared_state_policy() const = 0;

  virtual log::WitnessStore& get_witness_store() = 0;

  // See server::FanOutRegistry.
  virtual std::optional<std::size_t> count_informed_fan_outs(const FanOutQuery& query) = 0;

  // Executes a client's command on every port, then calls `callback` on any thread.
  virtual void answer_query(const NodeQuery& query,
                            std::function<void(std::string reply)> callback) = 0;

  // See io::get_earliest_expiry_time().
  virtual UnixMilliseconds get_certificate_expiry_time() const = 0;

  // Runs `task` exactly once: on the worker that owns the copy, or with nullptr if there is none.
  virtual void run_on_copy(ShardId shard_id, CopyTask task) = 0;

  // Makes every worker call ControlPlane::report_copies now, then calls `callback` on any thread.
  virtual void request_reports(std::function<void()> callback) = 0;

  // Starts a snapshot of the local copy, unless one is in progress.
  virtual void request_snapshot(ShardId shard_id) = 0;

  // Returns the further services of the node's peer port, by name.
  virtual std::map<std::string, io::PeerListener::Service> make_peer_services() = 0;

  // Receives a payload that another data node passed to ControlPlane::broadcast.
  virtual void deliver_broadcast(std::string payload) = 0;
  // Replaces deliver_broadcast() for a payload that could not be held until the users were
  // confirmed.
  virtual void handle_dropped_broadcast() = 0;
};

// All methods are thread-safe and return without blocking. Callbacks run on the control thread,
// exactly once unless the ControlPlane is destroyed first.
class ControlPlane {
 public:
  using ReplyCallback = std::function<void(Result<std::string> json)>;
  using StatusCallback = std::function<void(Status status)>;

  // Binds the peer port and starts the thread, which publishes an uninitialized Topology first.
  // `lease_table` and `host` must outlive the result, whose destructor stops the thread.
  static Result<std::unique_ptr<ControlPlane>> start(const config::Configuration& configuration,
                                                     const config::NodeConfiguration& node,
                                                     const io::PeerContext& peer_context,
                                                     log::LeaseTable& lease_table,
                                                     DataNodeHost& host);

  virtual ~ControlPlane() = default;

  // Replaces the status of these copies. Each worker reports all its copies every 250 ms, and a
  // single copy at once when its role, epoch or owned slots change.
  virtual void report_copies(std::vector<CopyStatus> copies) = 0;

  // From the node's max_memory on, every shard with a copy here refuses to grow.
  virtual void report_resident_memory(std::uint64_t resident_bytes) = 0;
  // See CopyFitMonitor::unload_copy().
  virtual void unload_copy(ShardId shard_id, Lsn min_snapshot_lsn) = 0;

  // Executes the subcommand of KEELKV that `requester` names. `arguments` follow the subcommand.
  virtual void execute_command(Requester requester, std::vector<std::string> arguments,
                               ReplyCallback callback) = 0;

  // See collect_cluster_metrics(). It sends no message.
  virtual void collect_metrics(std::function<void(const io::MetricSet&)> callback) = 0;

  // See SystemShard::submit_request.
  virtual void submit_request(ControllerRequest request, RequestCallback callback) = 0;

  // Calls `callback` with true after a DataNodeHost::apply_confirmation for a time after this call,
  // or with false if that takes longer than `timeout`.
  virtual void confirm_topology(Duration timeout, std::function<void(bool)> callback) = 0;

  // Calls `callback` with true if every node of the first shard has a count for `query`, and one
  // count is positive.
  virtual void confirm_fan_out(const FanOutQuery& query, std::function<void(bool)> callback) = 0;

  // See IsolationDetector::poll_isolation().
  virtual bool poll_isolation(bool is_urgent) = 0;

  // See PeerConnections::list_sites_with_lost_nodes().
  virtual std::set<std::string> list_sites_with_lost_nodes(MonotonicTime min_time) const = 0;

  // Sends the query to every data node, including this one.
  virtual void query_nodes(ClusterQuery query) = 0;

  virtual void wait_for_replicas(ReplicaWait wait) = 0;

  // Sends `payload` to every other connected data node, in order and at most once. With
  // `shard_id`, only the nodes with a copy of that shard get it.
  virtual void broadcast(std::string payload, std::optional<ShardId> shard_id) = 0;

  // Passes a slot move's `message` to the primary of `shard_id`, in order and at most once.
  virtual void send_to_shard(ShardId shard_id, std::string message) = 0;

  // Call on SIGTERM, before handing the primaries over: gives up the controller role, and tells
  // the other nodes not to hand shards to this one.
  virtual void begin_shutdown() = 0;
};

}  // namespace keelkv::control
