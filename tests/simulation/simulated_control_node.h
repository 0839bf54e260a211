// Runs the production SystemShard on a simulated data node. Requests between data nodes are lost,
// late or unanswered, and the node's view of the controller is often outdated.
#pragma once

#include "control/system_shard.h"
#include "simulation/cluster.h"

namespace keelkv::simulation {

class SimulatedControlNode final : private control::SystemShardHost,
                                   private control::MapSnapshotStore {
 public:
  // The running nodes of one system log, by name.
  using Registry = std::map<std::string, SimulatedControlNode*>;

  // Stands for the workers of the node, except that observe_map() is called without a delay.
  class Listener {
   public:
    virtual ~Listener() = default;
    virtual void observe_map(Lsn lsn, const control::ClusterMap& map) = 0;
    virtual void apply_map(const control::ClusterMap& map) = 0;
    virtual void apply_confirmation(MonotonicTime time) = 0;
  };

  static constexpr Duration kConfirmationInterval = 100ms;

  // Log `log_id` of the cluster serves as the system log.
  SimulatedControlNode(Cluster& cluster, SimulatedDataNode& node, ShardId log_id,
                       Registry& registry, const control::SharedStatePolicy& policy,
                       Listener& listener);
  ~SimulatedControlNode() override;

  control::SystemShard& get_system_shard() { return system_shard_; }
  // Runs `action` after everything that the listener was sent so far.
  void post_to_worker(Action action);

 private:
  MonotonicTime get_time() const override { return node_.get_clock().get_time(); }
  void request_poll() override;
  void send_request(const std::string& node, control::PeerRequest request, Duration timeout,
                    control::RequestCallback callback) override;
  void send_command(control::CopyCommand /*command*/) override {}
  void handle_system_log_change() override;
  void publish_map(std::function<void()> callback) override;
  void publish_confirmation(MonotonicTime time) override;

  bool is_busy() const override { return is_downloading_; }
  void upload(const log::SessionStatus& status, control::MapSnapshot snapshot) override;
  void download(const log::SessionStatus& status,
                std::function<void(control::MapSnapshot)> callback) override;

  void poll_system_shard();
  void refresh_view();
  void initialize_map();

  Cluster& cluster_;
  Scheduler& scheduler_;
  SimulatedDataNode& node_;
  const ShardId log_id_;
  Registry& registry_;
  Listener& listener_;
  const Duration worker_delay_;
  control::ClusterView view_;
  bool is_poll_scheduled_ = false;
  MonotonicTime timer_deadline_ = MonotonicTime::max();
  bool is_downloading_ = false;
  Lsn observed_lsn_ = 0;
  Lsn published_lsn_ = 0;
  std::map<std::uint64_t, control::RequestCallback> pending_requests_;
  control::SystemShard system_shard_;
};

}  // namespace keelkv::simulation
