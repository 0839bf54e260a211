#include "migration/source_fence.h"

#include <absl/strings/str_split.h>

#include <set>

#include "migration/cluster_nodes.h"
#include "resp/numbers.h"

namespace keelkv::migration {
namespace {

constexpr std::string_view kConnectionNamePrefix = "keelkv-cutover-";
constexpr std::size_t kMaxListenerCount = 8;

// The import itself is listed too, with port 0.
std::vector<io::Endpoint> list_connected_replicas(std::string_view info) {
  std::vector<io::Endpoint> replicas;
  for (std::size_t index = 0;; ++index) {
    const std::string line(find_info_field(info, fmt::format("slave{}", index)));
    if (line.empty()) return replicas;
    std::map<std::string, std::string> fields = absl::StrSplit(line, absl::ByAnyChar(",="));
    const std::int64_t port = resp::parse_int64(fields["port"]).value_or(0);
    if (port > 0) replicas.push_back({fields["ip"], static_cast<std::uint16_t>(port)});
  }
}

// Returns the plaintext address of the server whose TLS listener is `node`. Its primary lists that
// address unless replication uses TLS.
std::optional<io::Endpoint> find_plaintext_endpoint(const io::Endpoint& node,
                                                    std::string_view info) {
  const auto port = resp::parse_int64(find_info_field(info, "tcp_port"));
  for (std::size_t index = 0; port && index < kMaxListenerCount; ++index) {
    const std::string_view listener = find_info_field(info, fmt::format("listener{}", index));
    if (listener.starts_with("name=tls,") && listener.ends_with(fmt::format(",port={}", node.port)))
      return io::Endpoint{node.host, static_cast<std::uint16_t>(*port)};
  }
  return std::nullopt;
}

// Returns the numeric address to which a connection to `host` leads, or `host` if that is
// uncertain.
std::string resolve_unique_host(const std::string& host) {
  auto addresses = io::look_up_host(host).value_or(std::vector{host});
  const auto is_ipv6 = [](const std::string& address) { return address.contains(':'); };
  if (!std::ranges::all_of(addresses, is_ipv6)) std::erase_if(addresses, is_ipv6);
  return addresses.size() == 1 ? addresses.front() : host;
}

client::Command make_pause_command(Duration duration) {
  return {"CLIENT", "PAUSE", std::to_string(duration / 1ms), "WRITE"};
}

}  // namespace

Status SourceFence::find_nodes(std::span<const SourceShard> shards, bool may_skip_replicas) {
  for (const SourceShard& shard : shards) primaries_.push_back(shard.primary);
  std::map<io::Endpoint, Status> visited;
  std::set<io::Endpoint> connected;
  std::set<io::Endpoint> aliases;
  // A node can be listed under another address than the one at which it has answered.
  std::map<std::string, ClusterNode> listed_nodes_by_id;
  std::set<std::string> answered_ids;
  std::set<io::Endpoint> pending(source_.get_known_addresses().begin(),
                                 source_.get_known_addresses().end());
  while (!pending.empty()) {
    const std::vector<io::Endpoint> nodes(pending.begin(), pending.end());
    const auto infos = source_.execute_on_nodes(nodes, {"INFO", "server", "replication"});
    for (std::size_t index = 0; index < nodes.size(); ++index) {
      visited[nodes[index]] = infos[index] ? Status() : std::unexpected(infos[index].error());
      if (!infos[index]) continue;
      // A primary lists numeric addresses, which the certificate may lack.
      const std::string host = resolve_unique_host(nodes[index].host);
      aliases.insert({host, nodes[index].port});
      if (const auto alias = find_plaintext_endpoint(nodes[index], infos[index]->text))
        aliases.insert({*alias, {host, alias->port}});
      for (const io::Endpoint& replica : list_connected_replicas(infos[index]->text)) {
        connected.insert(replica);
      }
      if (source_.is_standalone()) continue;
      KEELKV_ASSIGN_OR_RETURN(const auto listed_nodes, read_cluster_nodes(source_, nodes[index]));
      answered_ids.insert(listed_nodes.front().id);
      for (const ClusterNode& node : listed_nodes) listed_nodes_by_id.try_emplace(node.id, node);
    }
    pending = connected;
    for (const auto& [id, node] : listed_nodes_by_id) {
      if (answered_ids.contains(id) || node.endpoint.port == 0) continue;
      pending.insert(node.endpoint);
      if (node.is_connected) connected.insert(node.endpoint);
    }
    std::erase_if(pending, [&](const io::Endpoint& node) {
      return visited.contains(node) || aliases.contains(node);
    });
  }
  for (const auto& [node, status] : visited) {
    if (std::ranges::count(primaries_, node) > 0 || (!status && aliases.contains(node))) continue;
    if (status) {
      replicas_.push_back(node);
    } else if (connected.contains(node) && !may_skip_replicas) {
      return make_error(status.error().code,
                        "cannot pause a replica of the source: {}; stop it, or accept that it may "
                        "be promoted with --skip-unreachable-replicas",
                        status.error().message);
    } else {
      warnings_.push_back(
          fmt::format("this node was not paused, so keep it stopped: {}", status.error().message));
    }
  }
  return {};
}

Result<std::vector<resp::Reply>> SourceFence::execute_on_all(std::span<const io::Endpoint> nodes,
                                                             const client::Command& command) {
  std::vector<resp::Reply> replies;
  for (Result<resp::Reply>& reply : source_.execute_on_nodes(nodes, command)) {
    KEELKV_ASSIGN_OR_RETURN(replies.emplace_back(), std::move(reply));
  }
  return replies;
}

std::vector<io::Endpoint> SourceFence::list_nodes() const {
  std::vector<io::Endpoint> nodes = primaries_;
  nodes.insert(nodes.end(), replicas_.begin(), replicas_.end());
  return nodes;
}

// A connection stays open after `deadline`, so that CLIENT UNPAUSE cannot overtake a delayed pause.
Result<std::vector<resp::Reply>> SourceFence::send_in_order(std::span<const io::Endpoint> nodes,
                                                            const client::Command& command,
                                                            MonotonicTime deadline) {
  const std::size_t first_index = pause_replies_.size();
  for (const io::Endpoint& node : nodes) {
    client::Connection& connection = pause_connections_.at(node);
    if (connection.is_closed()) {
      pause_replies_.emplace_back(std::unexpected(connection.get_status().error()));
    } else {
      connection.send_command(command, pause_replies_.emplace_back());
    }
  }
  const auto is_idle = [this](const io::Endpoint& node) {
    return pause_connections_.at(node).is_idle();
  };
  loop_.run_until([&] { return std::ranges::all_of(nodes, is_idle); }, deadline);
  std::vector<resp::Reply> replies;
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    if (!is_idle(nodes[index])) {
      return make_error(ErrorCode::kTimeout, "{} has not answered {} {}",
                        io::format_endpoint(nodes[index]), command[0], command[1]);
    }
    // An error is copied, because open_connections() reads it again.
    Result<resp::Reply>& reply = pause_replies_[first_index + index];
    if (!reply) return std::unexpected(reply.error());
    replies.push_back(std::move(*reply));
  }
  return replies;
}

// The ACL rules for release 0.3 lack CLIENT SETNAME and CLIENT LIST.
Status SourceFence::accept_refusal(const Error& error) {
  if (error.code != ErrorCode::kInvalidArgument) return std::unexpected(error);
  if (std::exchange(is_exclusive_, false)) {
    warnings_.push_back("an earlier cutover that still runs could end the pause of this node: " +
                        error.message);
  }
  return {};
}

Status SourceFence::open_connections(MonotonicTime deadline) {
  std::erase_if(pause_connections_, [](const auto& pair) { return pair.second.is_closed(); });
  std::vector<io::Endpoint> nodes;
  for (const io::Endpoint& node : list_nodes()) {
    if (pause_connections_.try_emplace(node, loop_, node, client::ConnectionOptions{credentials_})
            .second)
      nodes.push_back(node);
  }
  const auto replies = send_in_order(
      nodes, {"CLIENT", "SETNAME", std::string(kConnectionNamePrefix) + id_}, deadline);
  // Another cutover could miss a connection that gets its name later.
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    client::Connection& connection = pause_connections_.at(nodes[index]);
    const auto& reply = pause_replies_[pause_replies_.size() - nodes.size() + index];
    if (!connection.is_idle() || (!reply && !accept_refusal(reply.error())))
      connection.handle_close({ErrorCode::kUnavailable, "CLIENT SETNAME has failed"});
  }
  return replies ? Status() : accept_refusal(replies.error());
}

bool SourceFence::has_all_connections() const {
  return std::ranges::none_of(pause_connections_,
                              [](const auto& pair) { return pair.second.is_closed(); });
}

Status SourceFence::close_other_connections(MonotonicTime deadline) {
  const std::vector<io::Endpoint> nodes = list_nodes();
  const auto lists = send_in_order(nodes, {"CLIENT", "LIST", "TYPE", "normal"}, deadline);
  if (!lists) return accept_refusal(lists.error());
  const std::string name_prefix = fmt::format(" name={}", kConnectionNamePrefix);
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    // Each line starts with "id=<number> ".
    for (const std::string& line :
         std::vector<std::string>(absl::StrSplit((*lists)[index].text, '\n'))) {
      if (!line.contains(name_prefix) || line.contains(name_prefix + id_)) continue;
      KEELKV_RETURN_IF_ERROR(
          send_in_order({&nodes[index], 1},
                        {"CLIENT", "KILL", "ID", line.substr(3, line.find(' ') - 3)}, deadline));
    }
  }
  return {};
}

Status SourceFence::pause_primaries(Duration duration, MonotonicTime deadline) {
  KEELKV_RETURN_IF_ERROR(send_in_order(primaries_, make_pause_command(duration), deadline));
  return {};
}

Status SourceFence::pause_replicas(Duration duration, MonotonicTime deadline) {
  KEELKV_RETURN_IF_ERROR(send_in_order(replicas_, make_pause_command(duration), deadline));
  return {};
}

// A followed primary may be listed a second time, under another address.
Status SourceFence::check_no_other_primary(std::span<const ReplicationInfo> infos) {
  KEELKV_ASSIGN_OR_RETURN(const auto replies,
                          execute_on_all(replicas_, {"INFO", "server", "replication"}));
  for (std::size_t index = 0; index < replies.size(); ++index) {
    const std::string_view info = replies[index].text;
    if (find_info_field(info, "role") != "master" ||
        std::ranges::count(infos, find_info_field(info, "run_id"), &ReplicationInfo::run_id) > 0) {
      continue;
    }
    if (!source_.is_standalone()) {
      KEELKV_ASSIGN_OR_RETURN(const auto nodes, read_cluster_nodes(source_, replicas_[index]));
      if (nodes.front().slots.none() && !nodes.front().is_importing) continue;
    }
    return make_error(ErrorCode::kUnavailable,
                      "replica {} has become a primary, and may have writes that KeelKV lacks",
                      io::format_endpoint(replicas_[index]));
  }
  return {};
}

Status SourceFence::resume_writes(MonotonicTime deadline) {
  KEELKV_RETURN_IF_ERROR(send_in_order(list_nodes(), {"CLIENT", "UNPAUSE"}, deadline));
  return {};
}

void SourceFence::disable_writes() {
  std::vector<io::Endpoint> nodes = list_nodes();
  const auto run_step = [&](const client::Command& command, std::string_view consequence) {
    const std::vector<io::Endpoint> asked = std::exchange(nodes, {});
    const auto replies = source_.execute_on_nodes(asked, command);
    for (std::size_t index = 0; index < asked.size(); ++index) {
      if (replies[index]) {
        nodes.push_back(asked[index]);
      } else {
        warnings_.push_back(fmt::format("this node will accept writes {}: {}", consequence,
                                        replies[index].error().message));
      }
    }
  };
  // A maximum lag of 0 would disable the first setting.
  run_step({"CONFIG", "SET", "min-replicas-to-write", std::string(kUnreachableReplicaCount),
            "min-replicas-max-lag", "10"},
           "after its pause or a restart");
  run_step({"CONFIG", "REWRITE"}, "after a restart");
}

}  // namespace keelkv::migration
