// Hundreds of nodes that exchange status. Each data node runs the production StatusExchange,
// LocalStatus and topology builder. The links, the log nodes and the shards are models.
#pragma once

#include <map>
#include <memory>

#include "control/status_exchange.h"
#include "simulation/scheduler.h"

namespace keelkv::simulation {

class StatusCluster {
 public:
  // Holds what one node has sent and received, including pings.
  struct Traffic {
    std::uint64_t message_count = 0;
    std::uint64_t byte_count = 0;
  };

  // Opens all links. Each shard's primary is on its preferred node.
  explicit StatusCluster(control::ClusterMap cluster_map);
  ~StatusCluster();

  std::vector<std::string> list_data_nodes() const;
  const control::ClusterView& get_view(const std::string& node) const;
  control::StatusExchange& get_exchange(const std::string& node);
  void elect_primary(ShardId shard_id, const std::string& node);
  void set_resident_bytes(const std::string& node, std::uint64_t resident_bytes);

  const control::ClusterMap map;
  Scheduler scheduler{0};
  // These nodes reach each other and no others.
  std::set<std::string> isolated_nodes;
  std::set<std::pair<std::string, std::string>> cut_pairs;
  std::map<std::string, Traffic> traffic;

 private:
  class Node;

  bool is_cut(const std::string& first_node, const std::string& second_node) const;

  std::map<std::string, std::unique_ptr<Node>> nodes_;
  std::map<ShardId, std::pair<Epoch, std::string>> primaries_;
};

}  // namespace keelkv::simulation
