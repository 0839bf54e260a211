// Stops all nodes of the source from acknowledging writes.
#pragma once

#include <deque>

#include "migration/source.h"

namespace keelkv::migration {

// No server has this many replicas, so as min-replicas-to-write it refuses every write.
inline constexpr std::string_view kUnreachableReplicaCount = "1000000";

class SourceFence {
 public:
  SourceFence(client::ClusterClient& source, io::Credentials credentials)
      : source_(source), credentials_(std::move(credentials)) {}

  // Finds the primaries of `shards`, the other known nodes, and the replicas of all of them. Unless
  // `may_skip_replicas`, it fails if a node that is connected to one of them does not answer.
  Status find_nodes(std::span<const SourceShard> shards, bool may_skip_replicas);

  // Opens the missing connections for the requests below, none of which connects by itself. Call it
  // before taking the cutover's lock, so that a later holder finds these connections.
  Status open_connections(MonotonicTime deadline);
  bool has_all_connections() const;
  // Makes the nodes close the connections of other cutovers, whose CLIENT UNPAUSE may be delayed.
  // Call it with the cutover's lock, before the first pause.
  Status close_other_connections(MonotonicTime deadline);
  // Returns false if a node has refused a command that close_other_connections() needs.
  bool is_exclusive() const { return is_exclusive_; }

  Status pause_primaries(Duration duration, MonotonicTime deadline);
  // A paused replica also stops applying its primary's writes.
  Status pause_replicas(Duration duration, MonotonicTime deadline);
  // Fails if any node accepts writes, apart from the primaries, which have `infos`.
  Status check_no_other_primary(std::span<const ReplicationInfo> infos);
  Status resume_writes(MonotonicTime deadline);

  // Makes the nodes refuse writes also after the pause and after a restart, as far as they permit.
  void disable_writes();

  // Each warning names a node that may accept writes again.
  const std::vector<std::string>& get_warnings() const { return warnings_; }

 private:
  Result<std::vector<resp::Reply>> execute_on_all(std::span<const io::Endpoint> nodes,
                                                  const client::Command& command);
  Status accept_refusal(const Error& error);
  Result<std::vector<resp::Reply>> send_in_order(std::span<const io::Endpoint> nodes,
                                                 const client::Command& command,
                                                 MonotonicTime deadline);
  std::vector<io::Endpoint> list_nodes() const;

  client::ClusterClient& source_;
  const io::Credentials credentials_;
  // This ends the name of each of `pause_connections_`.
  const std::string id_ = fmt::format("{:016x}", generate_id());
  io::EventLoop loop_;
  // A reply may arrive after its deadline.
  std::deque<Result<resp::Reply>> pause_replies_;
  std::map<io::Endpoint, client::Connection> pause_connections_;
  std::vector<io::Endpoint> primaries_;
  // These are all other nodes, also the primaries of a cluster that have no slots.
  std::vector<io::Endpoint> replicas_;
  std::vector<std::string> warnings_;
  bool is_exclusive_ = true;
};

}  // namespace keelkv::migration
