// This file defines the commands that report or change the state of a port, such as SLOWLOG GET. On
// an endpoint they cover every port of every data node. See docs/contributors/cluster-commands.md.
#pragma once

#include <functional>
#include <span>

#include "control/node_queries.h"
#include "server/client_port.h"
#include "server/endpoint/reply_merging.h"

namespace keelkv::server {

struct PortCall {
  // Returns the ID of `session` as the caller sees it.
  std::uint64_t get_client_id(const Session& session) const {
    return get_id_base() + session.get_id();
  }
  std::uint64_t get_id_base() const { return is_partial ? port.get_node().client_id_base : 0; }

  ClientPort& port;
  commands::Arguments arguments;
  std::uint64_t caller_id = 0;
  bool is_partial = false;  // The reply uses RESP3, and is merged with those of the other ports.
};

using PortHandler = void (*)(const PortCall& call, resp::ReplyWriter& reply);

// Suspends the current request of `session`, which has a NodeCommand, until the nodes have
// answered.
void execute_on_nodes(Session& session, commands::Arguments arguments);

// This is the handler of the command's row.
template <PortHandler kHandler>
void execute_on_port(Session& session, commands::Arguments arguments, resp::ReplyWriter& reply) {
  if (session.get_port().is_endpoint()) return execute_on_nodes(session, arguments);
  kHandler({session.get_port(), arguments, session.get_id()}, reply);
}

struct MergeCall {
  commands::Arguments arguments;
  const RuntimeSettings& settings;
  bool is_final = false;  // The result goes to the client. Otherwise it is merged again.
};

struct NodeCommand {
  enum class Effect : std::uint8_t {
    kReads,
    kLists,  // The reply may be large.
    kChanges,
    kNotifies,  // The client gets OK even if no node answers.
  };

  std::string_view name;
  Effect effect = Effect::kReads;
  PortHandler execute = nullptr;
  // If this is null, the replies of all ports are equal.
  resp::Reply (*merge)(const MergeCall& call, ReplyParts&& parts) = nullptr;
};

inline resp::Reply merge_counts(const MergeCall& /*call*/, ReplyParts&& parts) {
  return add_integers(parts);
}

std::span<const NodeCommand> get_acl_node_commands();
std::span<const NodeCommand> get_administration_node_commands();
std::span<const NodeCommand> get_client_node_commands();
std::span<const NodeCommand> get_diagnostic_node_commands();
std::span<const NodeCommand> get_pubsub_node_commands();

// Returns null unless the row `name` has one.
const NodeCommand* find_node_command(std::string_view name);

// Thread-safe. Executes `query` on this node, and calls `callback` on any thread.
void answer_node_query(NodeContext& node, const control::NodeQuery& query,
                       std::function<void(std::string reply)> callback);

// Calls `make_part(Worker&)` on each worker, and then `finish(Worker&, parts)` on the last one.
template <typename MakePart, typename Finish>
void gather_from_workers(NodeContext& node, const MakePart& make_part, const Finish& finish) {
  struct Gathering {
    std::vector<std::invoke_result_t<MakePart, Worker&>> parts;
    std::atomic<std::size_t> pending_count;
  };
  const auto gathering = std::make_shared<Gathering>();
  gathering->parts.resize(node.workers.size());
  gathering->pending_count = node.workers.size();
  run_on_workers(node, [=](Worker& worker) {
    gathering->parts[worker.get_index()] = make_part(worker);
    if (--gathering->pending_count == 0) finish(worker, std::move(gathering->parts));
  });
}

}  // namespace keelkv::server
