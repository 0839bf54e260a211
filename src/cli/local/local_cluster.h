// Starts, stops and inspects the processes of a local cluster.
#pragma once

#include "cli/cluster/admin_client.h"
#include "cli/local/local_directory.h"
#include "cli/local/managed_process.h"

namespace keelkv::cli {

enum class IsolationDirection { kBoth, kInbound, kOutbound };

class LocalCluster {
 public:
  using Nodes = std::vector<config::NodeConfiguration>;

  explicit LocalCluster(LocalDirectory directory) : directory_(std::move(directory)) {}

  const LocalDirectory& get_directory() const { return directory_; }

  // Starts the processes that do not run, initializes a new cluster, and returns its status once
  // every shard serves.
  Result<Json> start_cluster();
  Status stop_cluster() const;
  bool has_running_process() const;

  // Each target is the name of a node, of a site or of a router. A site excludes its router, which
  // belongs to the clients. A router is returned as a node that has only a name.
  Result<Nodes> resolve_targets(const std::vector<std::string>& targets) const;

  Status start_nodes(const Nodes& nodes) const;
  Status kill_nodes(const Nodes& nodes) const;
  // Also discards what a reboot would, so the log nodes cannot prove that their disks are current.
  Status power_off_nodes(const Nodes& nodes) const;
  Status wipe_nodes(const Nodes& nodes) const;
  Status pause_nodes(const Nodes& nodes) const;
  Status resume_nodes(const Nodes& nodes) const;

  // Withholds the traffic between `site` and `other_site`, or all other sites if that is empty.
  Status isolate_site(const std::string& site, const std::string& other_site,
                      IsolationDirection direction) const;
  // Adds `delay` to each direction of the traffic between `nodes` and the other sites.
  Status delay_nodes(const Nodes& nodes, Duration delay) const;
  Status heal_network() const;

  // Combines the processes with the newest view that any data node has of each shard. Takes less
  // than 2 s whatever is down.
  Result<Json> collect_status() const;

 private:
  ManagedProcess get_process(const std::string& name) const;
  io::Endpoint get_relay_endpoint(std::uint16_t port_offset) const;
  Nodes list_nodes(config::NodeRole role) const;
  Nodes list_routers() const;
  bool is_router(const config::NodeConfiguration& node) const;
  Status start_routers(const Nodes& nodes) const;
  Result<io::Credentials> load_credentials() const;
  Status check_ports(const config::NodeConfiguration& node) const;
  Status start_relay() const;
  Status wait_until_listening(const std::string& name, const io::Endpoint& endpoint) const;
  Status check_processes() const;
  Status initialize_cluster();
  Result<Json> wait_until_serving() const;
  Status terminate_nodes(const Nodes& nodes) const;

  LocalDirectory directory_;
};

}  // namespace keelkv::cli
