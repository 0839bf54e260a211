#pragma once

#include <memory>
#include <span>
#include <string>

#include "control/topology.h"
#include "io/endpoint.h"
#include "resp/reply_writer.h"

namespace keelkv::server {

// Describes a Topology in Redis Cluster's terms, from the viewpoint of one port. Each shard
// copy is a cluster node, and so is a port without a copy: a primary with no slots.
struct TopologyView {
  std::span<const control::ShardRoute> shards;  // This is Topology::shards or SiteView::shards.
  control::CopyAddress self;
  // This is the replication offset of `self`. Those of other nodes are shown as 0.
  Lsn applied_lsn = 0;
  std::shared_ptr<const control::ShardRoute> endpoint_shard = nullptr;  // `shards` may refer to it.

  // Returns the view of a cluster endpoint's client: `primary` has all slots.
  static TopologyView make_endpoint_view(const io::Endpoint& self, const io::Endpoint& primary,
                                         std::string_view site);

  // Returns the shard that `self` is a copy of, or nullptr.
  const control::ShardRoute* find_own_shard() const;

  void write_slots(resp::ReplyWriter& reply) const;
  void write_shards(resp::ReplyWriter& reply) const;
  std::string describe_nodes() const;
  // One line of CLUSTER NODES, without its line ending. `shard` is null for a node without one.
  std::string describe_node(const control::CopyAddress& node,
                            const control::ShardRoute* shard) const;
  std::string describe_state() const;
};

}  // namespace keelkv::server
