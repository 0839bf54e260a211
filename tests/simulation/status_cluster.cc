#include "simulation/status_cluster.h"

#include "base/codec.h"
#include "control/topology_builder.h"

namespace keelkv::simulation {
namespace {

using control::StatusTransport;

// These are as in io::PeerChannel and io::PeerLink.
constexpr int kTicksPerTimeout = 4;
constexpr std::size_t kPingBytes = 4;
constexpr Duration kReconnectDelay = 100ms;

constexpr Duration kOneWayDelay = 1ms;
constexpr Duration kUpdateDelay = 3ms;
constexpr std::size_t kLogNodeStatusBytes = 64;

}  // namespace

class StatusCluster::Node final : public StatusTransport {
 public:
  Node(StatusCluster& cluster, const control::NodeRecord& self) : cluster_(cluster), self_(self) {
    view.nodes[self.name].is_reachable = true;
    view.nodes[self.name].capacity_bytes = 100 * kGiB;
    const control::Topology topology = control::build_topology("test", cluster.map, view, self, {});
    copies_ = topology.local_copies;
    local_status.set_assignments(copies_);
    exchange.set_topology(topology);
    report_copies();
    for (const auto& [name, node] : cluster.map.nodes) {
      if (name == self.name) continue;
      exchange.add_peer(node, get_time());
      schedule_connection(name, node.site == self.site ? 1ms : StatusTransport::kLinkTimeout);
    }
    scheduler_.schedule(scheduler_.draw_duration({}, control::StatusExchange::kTickInterval),
                        [this] { run_tick(); });
  }

  // Every shard is under load, so each report differs from the previous one.
  void report_copies() {
    for (const control::CopyAssignment& copy : copies_) {
      const auto& [epoch, primary] = cluster_.primaries_.at(copy.shard_id);
      control::CopyStatus status{
          .shard_id = copy.shard_id,
          .role = primary == self_.name ? control::CopyRole::kPrimary : control::CopyRole::kReplica,
          .epoch = epoch,
          .applied_lsn = static_cast<Lsn>(scheduler_.get_time().count())};
      if (local_status.update_copy(std::move(status), get_time())) schedule_update();
    }
  }

 private:
  struct Link {
    std::uint64_t generation = 0;  // Rises when the link opens or closes.
    std::uint64_t timer_generation = 0;
    int idle_tick_count = 0;
  };

  MonotonicTime get_time() const { return MonotonicTime(scheduler_.get_time()); }

  void run_tick() {
    report_copies();
    exchange.run_tick();
    scheduler_.schedule(control::StatusExchange::kTickInterval, [this] { run_tick(); });
  }

  void schedule_update() {
    if (std::exchange(is_update_scheduled_, true)) return;
    scheduler_.schedule(kUpdateDelay, [this] {
      is_update_scheduled_ = false;
      exchange.publish_status();
    });
  }

  void schedule_connection(const std::string& node, Duration max_delay) {
    scheduler_.schedule(scheduler_.draw_duration(max_delay / 2, max_delay), [this, node] {
      if (cluster_.is_cut(self_.name, node)) return schedule_connection(node, kLinkTimeout);
      ++links_[node].generation;
      set_link_monitored(node, true);
      exchange.handle_link_open(node);
    });
  }

  void schedule_idle_check(const std::string& node) {
    Link& link = links_[node];
    const auto check_idle_time = [this, node, &link, generation = link.timer_generation] {
      if (generation != link.timer_generation) return;
      if (++link.idle_tick_count > kTicksPerTimeout) {
        ++link.generation;
        exchange.handle_link_close(node, get_time());
        return schedule_connection(node, kReconnectDelay);
      }
      if (link.idle_tick_count == 2) {
        transmit(node, kPingBytes, [this, node] { receive(node, kPingBytes, [] {}); });
      }
      schedule_idle_check(node);
    };
    scheduler_.schedule(kLinkTimeout / kTicksPerTimeout, check_idle_time);
  }

  // Carries a message in either direction of this node's link to `node`.
  void transmit(const std::string& node, std::size_t byte_count, Action deliver) {
    for (const std::string& name : {self_.name, node}) {
      ++cluster_.traffic[name].message_count;
      cluster_.traffic[name].byte_count += byte_count;
    }
    if (cluster_.is_cut(self_.name, node)) return;
    const Link& link = links_[node];
    scheduler_.schedule(kOneWayDelay, [&link, generation = link.generation,
                                       deliver = std::move(deliver)]() mutable {
      if (generation == link.generation) deliver();
    });
  }

  void receive(const std::string& node, std::size_t byte_count, Action deliver) {
    transmit(node, byte_count, [&link = links_[node], deliver = std::move(deliver)]() mutable {
      link.idle_tick_count = 0;
      deliver();
    });
  }

  void set_link_monitored(const std::string& node, bool is_monitored) override {
    ++links_[node].timer_generation;
    links_[node].idle_tick_count = 0;
    if (is_monitored) schedule_idle_check(node);
  }

  void send_to_data_node(const std::string& node, const control::ClientMessage& message) override {
    transmit(node, encode(message).size(), [this, node, message] {
      control::StatusExchange& receiver = cluster_.get_exchange(node);
      if (const auto* subscription = std::get_if<control::StatusSubscription>(&message)) {
        return receiver.add_subscriber(self_.name, subscription->level);
      }
      receiver.handle_failure_report(std::get<control::FailureReport>(message), get_time());
    });
  }

  void poll_log_node(const std::string& node) override {
    transmit(node, kPingBytes, [this, node] {
      receive(node, kLogNodeStatusBytes,
              [this, node] { exchange.handle_complete_status(node, get_time()); });
    });
  }

  void send_status(const std::set<std::string>& subscribers, control::NodeStatus status) override {
    const std::size_t byte_count = encode(status).size();
    for (const std::string& name : subscribers) {
      Node& subscriber = *cluster_.nodes_.at(name);
      subscriber.receive(self_.name, byte_count, [this, &subscriber, status] {
        subscriber.exchange.handle_data_node_status(self_.name, status, get_time());
      });
    }
  }

  StatusCluster& cluster_;
  Scheduler& scheduler_ = cluster_.scheduler;
  const control::NodeRecord self_;
  std::vector<control::CopyAssignment> copies_;
  std::map<std::string, Link> links_;
  bool is_update_scheduled_ = false;

 public:
  control::ClusterView view;
  control::LocalStatus local_status{view.nodes[self_.name]};
  control::StatusExchange exchange{
      self_, {*this, view, local_status}, [this] { schedule_update(); }};
};

StatusCluster::StatusCluster(control::ClusterMap cluster_map) : map(std::move(cluster_map)) {
  for (const auto& [id, shard] : map.shards) primaries_[id] = {1, shard.preferred_node};
  for (const auto& [name, node] : map.nodes) {
    if (node.role == config::NodeRole::kData) nodes_[name] = std::make_unique<Node>(*this, node);
  }
  scheduler.run_until(2 * StatusTransport::kLinkTimeout);
  traffic.clear();
}

StatusCluster::~StatusCluster() = default;

std::vector<std::string> StatusCluster::list_data_nodes() const {
  std::vector<std::string> names;
  names.reserve(nodes_.size());
  for (const auto& [name, node] : nodes_) names.push_back(name);
  return names;
}

const control::ClusterView& StatusCluster::get_view(const std::string& node) const {
  return nodes_.at(node)->view;
}

control::StatusExchange& StatusCluster::get_exchange(const std::string& node) {
  return nodes_.at(node)->exchange;
}

void StatusCluster::elect_primary(ShardId shard_id, const std::string& node) {
  primaries_[shard_id] = {primaries_[shard_id].first + 1, node};
  nodes_.at(node)->report_copies();
}

void StatusCluster::set_resident_bytes(const std::string& node, std::uint64_t resident_bytes) {
  nodes_.at(node)->local_status.set_resident_bytes(resident_bytes);
}

bool StatusCluster::is_cut(const std::string& first_node, const std::string& second_node) const {
  return isolated_nodes.contains(first_node) != isolated_nodes.contains(second_node) ||
         cut_pairs.contains({first_node, second_node}) ||
         cut_pairs.contains({second_node, first_node});
}

}  // namespace keelkv::simulation
