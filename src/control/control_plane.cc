#include "control/control_plane.h"

#include <atomic>
#include <thread>

#include "control/admin_commands.h"
#include "control/cluster_metrics.h"
#include "control/control_node.h"
#include "control/isolation_detector.h"
#include "io/thread_pool.h"

namespace keelkv::control {
namespace {

// Even a node with much memory lets no more broadcasts than this wait for the control thread.
constexpr std::size_t kMaxPendingBroadcastBytes = 256 * kMiB;
constexpr std::size_t kBroadcastOverheadBytes = 128;

class ControlThread final : public ControlPlane {
 public:
  ControlThread(const config::Configuration& configuration, const config::NodeConfiguration& node,
                const io::PeerContext& context, log::LeaseTable& lease_table, DataNodeHost& host)
      : node_(loop_, configuration, node, context, lease_table, host),
        max_queue_bytes_(get_max_message_queue_bytes(node)) {}

  ~ControlThread() override { loop_.stop(); }

  Status run(const io::PeerContext& context, const io::Endpoint& endpoint) {
    KEELKV_RETURN_IF_ERROR(node_.listen(context, endpoint));
    thread_ = std::jthread([this] {
      io::set_thread_name("control");
      loop_.run();
    });
    return {};
  }

  void report_copies(std::vector<CopyStatus> copies) override {
    post(&ControlNode::report_copies, std::move(copies));
  }

  void unload_copy(ShardId shard_id, Lsn min_snapshot_lsn) override {
    post(&ControlNode::unload_copy, shard_id, min_snapshot_lsn);
  }

  void report_resident_memory(std::uint64_t resident_bytes) override {
    post(&ControlNode::report_resident_memory, resident_bytes);
  }

  void execute_command(Requester requester, std::vector<std::string> arguments,
                       ReplyCallback callback) override {
    post(execute_admin_command,
         AdminCall{std::move(requester), std::move(arguments), std::move(callback)});
  }

  void collect_metrics(std::function<void(const io::MetricSet&)> callback) override {
    loop_.post([this, callback = std::move(callback)] {
      callback(collect_cluster_metrics(node_.get_cluster_state(), node_.get_site()));
    });
  }

  void submit_request(ControllerRequest request, RequestCallback callback) override {
    post(&ControlNode::submit_request, std::move(request), std::move(callback));
  }

  void confirm_topology(Duration timeout, std::function<void(bool)> callback) override {
    post(&ControlNode::confirm_map, timeout, std::move(callback));
  }

  void confirm_fan_out(const FanOutQuery& query, std::function<void(bool)> callback) override {
    post(&ControlNode::confirm_fan_out, query, std::move(callback));
  }

  bool poll_isolation(bool is_urgent) override {
    return isolation_detector_.poll_isolation(is_urgent);
  }

  std::set<std::string> list_sites_with_lost_nodes(MonotonicTime min_time) const override {
    return node_.get_peers().list_sites_with_lost_nodes(min_time);
  }

  void query_nodes(ClusterQuery query) override {
    post(&ControlNode::query_nodes, std::move(query));
  }

  void wait_for_replicas(ReplicaWait wait) override {
    post(&ControlNode::wait_for_replicas, std::move(wait));
  }

  void broadcast(std::string payload, std::optional<ShardId> shard_id) override {
    if (pending_broadcast_bytes_ >= std::min(max_queue_bytes_, kMaxPendingBroadcastBytes)) return;
    const std::size_t size_bytes = payload.size() + kBroadcastOverheadBytes;
    pending_broadcast_bytes_ += size_bytes;
    loop_.post([this, size_bytes, shard_id, payload = std::move(payload)]() mutable {
      node_.broadcast(std::move(payload), shard_id, max_queue_bytes_);
      pending_broadcast_bytes_ -= size_bytes;
    });
  }

  void send_to_shard(ShardId shard_id, std::string message) override {
    post(&ControlNode::send_to_shard, shard_id, std::move(message));
  }

  void begin_shutdown() override { post(&ControlNode::begin_shutdown); }

 private:
  // Calls `function(node_, arguments...)` on the control thread.
  template <typename Function, typename... Arguments>
  void post(Function function, Arguments... arguments) {
    loop_.post([this, function, ... arguments = std::move(arguments)]() mutable {
      std::invoke(function, node_, std::move(arguments)...);
    });
  }

  io::EventLoop loop_;
  IsolationDetector isolation_detector_{loop_, std::bind_front(&ControlNode::query_quorum, &node_)};
  ControlNode node_;
  const std::size_t max_queue_bytes_;
  std::atomic<std::size_t> pending_broadcast_bytes_ = 0;
  std::jthread thread_;
};

}  // namespace

Result<std::unique_ptr<ControlPlane>> ControlPlane::start(
    const config::Configuration& configuration, const config::NodeConfiguration& node,
    const io::PeerContext& peer_context, log::LeaseTable& lease_table, DataNodeHost& host) {
  auto thread =
      std::make_unique<ControlThread>(configuration, node, peer_context, lease_table, host);
  KEELKV_RETURN_IF_ERROR(thread->run(peer_context, {node.bind_host, node.peer_port}));
  return thread;
}

}  // namespace keelkv::control
