#include "simulation/cluster.h"

#include <algorithm>

#include "base/checksum.h"
#include "log/client/election.h"

namespace keelkv::simulation {
namespace {

constexpr Duration kTrimInterval = 200ms;

std::string make_site_name(std::size_t node_index) {
  return {static_cast<char>('a' + node_index % log::kMemberCount)};
}

std::string make_node_name(std::string_view role, std::size_t node_index) {
  return fmt::format("{}-{}{}", role, make_site_name(node_index),
                     node_index / log::kMemberCount + 1);
}

}  // namespace

Cluster::Cluster(std::uint64_t seed, ClusterOptions options)
    : options_(std::move(options)), scheduler_(seed) {
  std::vector<log::NodeAddress> addresses(options_.log_nodes_per_site * log::kMemberCount);
  for (std::size_t index = 0; index < addresses.size(); ++index)
    addresses[index] = {make_node_name("log", index), make_site_name(index)};
  for (std::size_t index = 0; index < addresses.size(); ++index) {
    const log::NodeAddress& address = addresses[index];
    log::LogServiceOptions service_options{
        .node_name = address.name,
        .machine_id = make_machine_id(compute_checksum(address.name)),
        .has_explicit_machine = options_.has_explicit_machines,
        .lease_duration = options_.client.lease_duration,
        .request_snapshot =
            [this, index](ShardId shard_id, const log::NodeAddress& peer) {
              copy_snapshot(get_log_node(index), shard_id, peer);
            },
        .start_segment_copy =
            [this, index](ShardId shard_id, const log::NodeAddress& peer) {
              get_log_node(index).copy_segments(shard_id, find_log_node(peer.name));
            },
        .min_segment_copy_bytes = 1,
        .log_nodes = addresses};
    log_nodes_.push_back(std::make_unique<SimulatedLogNode>(
        scheduler_, network_, address, std::move(service_options), options_.max_clock_rate_error));
  }
  for (std::size_t index = 0; index < options_.data_node_count; ++index) {
    log::LogClientOptions client_options = options_.client;
    client_options.node_name = make_node_name("data", index);
    client_options.machine_id = make_machine_id(compute_checksum(make_node_name(
        options_.shared_machine_sites.contains(make_site_name(index)) ? "log" : "data", index)));
    client_options.has_explicit_machine = options_.has_explicit_machines;
    client_options.has_local_reads &= index != options_.index_without_local_reads;
    client_options.site = make_site_name(index);
    data_nodes_.push_back(std::make_unique<SimulatedDataNode>(
        scheduler_, network_, index, std::move(client_options), options_.max_clock_rate_error));
    data_nodes_.back()->min_lease_duration = options_.min_lease_duration;
    data_nodes_.back()->has_witness = options_.has_witnesses;
    data_nodes_.back()->log_nodes = addresses;
  }
}

Cluster::~Cluster() = default;

void Cluster::start(Application& application) {
  application_ = &application;
  for (const auto& node : log_nodes_) node->start();
  for (const auto& node : data_nodes_) node->start(application);
  create_logs();
  trim_logs();
}

void Cluster::stop() {
  for (const auto& node : data_nodes_) node->kill();
  for (const auto& node : log_nodes_) node->kill();
}

SimulatedLogNode& Cluster::find_log_node(std::string_view name) {
  return **std::ranges::find_if(
      log_nodes_, [name](const auto& node) { return node->get_address().name == name; });
}

log::SessionOptions Cluster::make_session_options(const SimulatedDataNode& node,
                                                  ShardId shard_id) const {
  const std::size_t count = data_nodes_.size();
  log::SessionOptions options{.shard_id = shard_id,
                              .election_rank = static_cast<std::uint32_t>(
                                  (node.get_index() + count - shard_id % count) % count)};
  for (const auto& log_node : log_nodes_) options.seeds.push_back(log_node->get_address());
  return options;
}

SimulatedDataNode* Cluster::find_leader(ShardId shard_id) {
  SimulatedDataNode* leader = nullptr;
  Epoch leader_epoch = 0;
  for (const auto& node : data_nodes_) {
    if (!node->is_running()) continue;
    const log::LogSession& session = node->get_application().get_session(shard_id);
    if (!session.is_leader() || session.get_epoch() < leader_epoch) continue;
    leader = node.get();
    leader_epoch = session.get_epoch();
  }
  return leader;
}

std::optional<log::Membership> Cluster::find_membership(ShardId shard_id) {
  std::deque<log::LogStatus> statuses;
  std::vector<log::NodeReport> reports;
  for (const auto& node : log_nodes_) {
    if (node->find_log(shard_id) == nullptr) continue;
    statuses.push_back(*node->get_service()->get_status(shard_id));
    reports.push_back({node->get_address().name, &statuses.back()});
  }
  return log::merge_reported_memberships(reports);
}

bool Cluster::are_all_members_voting() {
  for (ShardId shard_id = 0; shard_id < options_.shard_count; ++shard_id) {
    const std::optional<log::Membership> membership = find_membership(shard_id);
    if (!membership) return false;
    for (const log::Member& member : *membership) {
      const SimulatedLogNode& node = find_log_node(member.node.name);
      if (!node.is_synced()) return false;
      const std::optional<log::LogStatus> status = node.get_service()->get_status(shard_id);
      if (!status || log::get_member_health(member, &*status) != log::MemberHealth::kVoting) {
        return false;
      }
    }
  }
  return true;
}

void Cluster::shift_all_wall_clocks(UnixMilliseconds offset_ms) {
  scheduler_.trace("fault: all wall clocks jump by {} ms", offset_ms);
  for (const auto& node : get_log_nodes()) node->get_clock().shift_unix_time(offset_ms);
  for (const auto& node : get_data_nodes()) node->get_clock().shift_unix_time(offset_ms);
}

std::vector<Clock*> Cluster::list_clocks(MachineId machine_id) {
  std::vector<Clock*> clocks;
  const auto add_clocks = [&](const auto& nodes) {
    for (const auto& node : nodes) {
      if (node->get_machine_id() == machine_id) clocks.push_back(&node->get_clock());
    }
  };
  add_clocks(get_log_nodes());
  add_clocks(get_data_nodes());
  return clocks;
}

void Cluster::set_site_isolated(const std::string& site, bool is_isolated) {
  std::vector<std::string> inside;
  std::vector<std::string> outside;
  for (const auto& node : log_nodes_) {
    (node->get_address().site == site ? inside : outside).push_back(node->get_address().name);
  }
  for (const auto& node : data_nodes_) {
    (node->get_site() == site ? inside : outside).push_back(node->get_name());
  }
  const auto change_path = is_isolated ? &Network::cut_path : &Network::restore_path;
  for (const std::string& inner_node : inside) {
    for (const std::string& outer_node : outside) {
      (network_.*change_path)(inner_node, outer_node);
      (network_.*change_path)(outer_node, inner_node);
    }
  }
}

void Cluster::publish_snapshot(const SimulatedDataNode& node, ShardId shard_id,
                               StoredSnapshot snapshot) {
  snapshots_[{shard_id, snapshot.position}] = std::move(snapshot.bytes);
  for (SimulatedLogNode* member : list_current_members(shard_id)) {
    if (network_.is_cut(node.get_name(), member->get_address().name)) continue;
    member->store_snapshot(shard_id, snapshot.position);
  }
}

std::optional<StoredSnapshot> Cluster::download_snapshot(const SimulatedDataNode& node,
                                                         ShardId shard_id) {
  log::Position position;
  for (SimulatedLogNode* member : list_current_members(shard_id)) {
    if (network_.is_cut(member->get_address().name, node.get_name()) ||
        !member->find_log(shard_id)->has_intact_snapshot())
      continue;
    position = std::max(position, member->find_log(shard_id)->get_snapshot_position());
  }
  if (position.lsn == 0) return std::nullopt;
  return StoredSnapshot{position, snapshots_.at({shard_id, position})};
}

void Cluster::create_logs() {
  const std::array nodes{get_log_node(0).get_address(), get_log_node(1).get_address(),
                         get_log_node(2).get_address()};
  std::uint32_t created_count = 0;
  for (ShardId shard_id = 0; shard_id < options_.shard_count; ++shard_id) {
    get_data_node(0).get_log_client().create_log(shard_id, nodes, [&](const Status& status) {
      if (!status) scheduler_.report_violation("create_log failed: {}", status.error().message);
      ++created_count;
    });
  }
  scheduler_.run_until(1min, [&] { return created_count == options_.shard_count; }, 1ms);
}

void Cluster::copy_snapshot(SimulatedLogNode& destination, ShardId shard_id,
                            const log::NodeAddress& peer) {
  scheduler_.schedule(scheduler_.draw_log_uniform_duration(1ms, 200ms),
                      [this, &destination, shard_id, &source = find_log_node(peer.name)] {
                        const auto members = list_current_members(shard_id);
                        if (std::ranges::count(members, &source) == 0) return;
                        destination.store_snapshot(
                            shard_id, source.find_log(shard_id)->get_snapshot_position());
                      });
}

// A member trims once a member in another site has synced that snapshot or a newer one.
void Cluster::trim_logs() {
  for (ShardId shard_id = 0; shard_id < options_.shard_count; ++shard_id) {
    const std::vector<SimulatedLogNode*> members = list_current_members(shard_id);
    for (SimulatedLogNode* member : members) {
      const Lsn lsn = member->find_log(shard_id)->get_snapshot_position().lsn;
      const auto has_copy = [&](const SimulatedLogNode* other) {
        return other != member && other->is_synced() &&
               other->find_log(shard_id)->get_snapshot_position().lsn >= lsn;
      };
      if (std::ranges::any_of(members, has_copy)) member->trim_to_snapshot(shard_id);
    }
  }
  scheduler_.schedule(kTrimInterval, [this] { trim_logs(); });
}

// The running members that have the log, without those that a forced recovery has left behind.
std::vector<SimulatedLogNode*> Cluster::list_current_members(ShardId shard_id) {
  std::vector<SimulatedLogNode*> nodes;
  const std::optional<log::Membership> membership = find_membership(shard_id);
  for (std::size_t index = 0; membership && index < log::kMemberCount; ++index) {
    SimulatedLogNode& node = find_log_node((*membership)[index].node.name);
    if (node.find_log(shard_id) == nullptr) continue;
    if (log::has_obsolete_data((*membership)[index], *node.get_service()->get_status(shard_id))) {
      continue;
    }
    nodes.push_back(&node);
  }
  return nodes;
}

}  // namespace keelkv::simulation
