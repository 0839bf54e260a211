#include "commands/key_count.h"
#include "commands/slot_statistics.h"
#include "server/commands/session_commands.h"
#include "server/topology_view.h"
#include "store/keyspace_reader.h"

namespace keelkv::server {
namespace {

using namespace commands;

void require_cluster_mode(const Session& session) {
  if (session.get_port().get_endpoint_kind() == EndpointKind::kStandalone)
    throw_error("ERR This instance has cluster support disabled");
}

TopologyView make_view(const Session& session) {
  require_cluster_mode(session);
  const ClientPort& port = session.get_port();
  if (port.is_endpoint()) {
    const io::Endpoint self =
        io::parse_endpoint(session.get_info().endpoint_address)
            .value_or(io::Endpoint{port.get_self().host, port.get_self().port});
    const io::Endpoint primary =
        session.get_info().is_routed ? self : port.get_successor().value_or(self);
    return TopologyView::make_endpoint_view(self, primary, port.get_node().self.site);
  }
  const shard::Shard* const shard = port.find_shard();
  const control::SiteView* const site_view = port.get_topology().find_site_view(session.get_view());
  return {site_view == nullptr ? port.get_topology().shards : site_view->shards,
          session.get_copy_address(), shard == nullptr ? Lsn() : shard->get_commit_lsn()};
}

// An error makes a client ask another node, whereas it would accept an empty map.
TopologyView make_initialized_view(const Session& session) {
  const ClientPort& port = session.get_port();
  if (!port.get_topology().is_initialized && !port.is_endpoint())
    throw_error("{}", kUninitializedError);
  return make_view(session);
}

// A new shard is listed with one slot that it redirects. This returns that slot to its owner, and
// lists the new shard with an empty range instead.
std::vector<control::ShardRoute> restore_slot_owners(const TopologyView& view,
                                                     const control::Topology& topology) {
  std::vector<control::ShardRoute> shards(view.shards.begin(), view.shards.end());
  for (control::ShardRoute& shard : shards) {
    if (shard.slots.size() != 1 || shard.slots[0].first != shard.slots[0].last) continue;
    const control::ShardRoute* const owner = topology.find_slot_owner(shard.slots[0].first);
    if (owner == nullptr || owner->id == shard.id) continue;
    const auto owner_entry = std::ranges::find(shards, owner->id, &control::ShardRoute::id);
    if (owner_entry != shards.end())
      owner_entry->slots.push_back(std::exchange(shard.slots[0], {1, 0}));
  }
  return shards;
}

// The tools that transfer data address each shard by itself, and ask an endpoint with DIRECT.
void execute_slots(Session& session, Arguments arguments, ReplyWriter& reply) {
  const bool is_direct = arguments.size() == 3 && is_keyword(arguments[2], "direct");
  if (arguments.size() > 2 && !is_direct) throw_arity_error("cluster|slots");
  if (is_direct && session.get_port().is_endpoint()) {
    return TopologyView{.shards = session.get_port().get_topology().shards, .self = {}}.write_slots(
        reply);
  }
  TopologyView view = make_initialized_view(session);
  std::vector<control::ShardRoute> shards;
  if (get_client_library(session.get_info().library_name).needs_current_slot_owners) {
    shards = restore_slot_owners(view, session.get_port().get_topology());
    view.shards = shards;
  }
  view.write_slots(reply);
}

void execute_shards(Session& session, Arguments /*arguments*/, ReplyWriter& reply) {
  make_initialized_view(session).write_shards(reply);
}

void execute_nodes(Session& session, Arguments /*arguments*/, ReplyWriter& reply) {
  reply.write_verbatim_string(make_initialized_view(session).describe_nodes());
}

void execute_info(Session& session, Arguments /*arguments*/, ReplyWriter& reply) {
  reply.write_verbatim_string(make_view(session).describe_state());
}

void execute_myid(Session& session, Arguments /*arguments*/, ReplyWriter& reply) {
  reply.write_bulk_string(make_view(session).self.cluster_node_id);
}

void execute_myshardid(Session& session, Arguments /*arguments*/, ReplyWriter& reply) {
  const TopologyView view = make_initialized_view(session);
  const control::ShardRoute* const shard = view.find_own_shard();
  reply.write_bulk_string(shard == nullptr ? view.self.cluster_node_id
                                           : fmt::format("{:040x}", shard->id));
}

void execute_keyslot(Session& session, Arguments arguments, ReplyWriter& reply) {
  require_cluster_mode(session);
  reply.write_integer(get_key_slot(arguments[2]));
}

void execute_replicas(Session& session, Arguments arguments, ReplyWriter& reply) {
  const TopologyView view = make_initialized_view(session);
  for (const control::ShardRoute& shard : view.shards) {
    if (shard.get_primary().cluster_node_id != arguments[2]) continue;
    reply.write_array_header(shard.copies.size() - 1);
    for (const control::CopyAddress& copy : shard.copies) {
      if (&copy != &shard.get_primary()) reply.write_bulk_string(view.describe_node(copy, &shard));
    }
    return;
  }
  throw_error("ERR Unknown primary node {:.128}", arguments[2]);
}

// A copy also holds the keys of slots that are being moved in or deleted, which it must not show.
bool is_slot_served(const CommandContext& context, Slot slot) {
  return query_port(context, [slot](const ClientPort& port) { return port.owns_slot(slot); });
}

void execute_countkeysinslot(CommandContext& context) {
  const Slot slot = parse_slot(context.arguments[2]);
  context.reply.write_integer(is_slot_served(context, slot) ? count_live_keys(context, slot) : 0);
}

void execute_getkeysinslot(CommandContext& context) {
  require_verified_slots(context);
  const Slot slot = parse_slot(context.arguments[2]);
  const std::size_t count = parse_count(context.arguments[3], "ERR Invalid number of keys");
  context.add_work(4 *
                   std::min<std::size_t>(
                       count, store::KeyspaceReader(context.transaction).count_keys_in_slot(slot)));
  std::vector<store::ScannedKey> keys;
  for (std::uint64_t cursor = 0; is_slot_served(context, slot) && keys.size() < count;) {
    cursor = store::KeyspaceReader(context.transaction)
                 .scan_keys(cursor, count - keys.size(), keys, slot);
    if (cursor == 0) break;
  }
  keys.resize(std::min(keys.size(), count));
  context.reply.write_array_header(keys.size());
  for (const store::ScannedKey& key : keys) context.reply.write_bulk_string(key.name);
}

void reject_reconfiguration(Session& /*session*/, Arguments /*arguments*/, ReplyWriter& /*reply*/) {
  throw_error("ERR the cluster is changed with `keelkv cluster`, not with CLUSTER subcommands");
}

constexpr CommandSpec make_unsupported_row(std::string_view name) {
  return make_session_row<reject_reconfiguration>(name, -2, kAnyRole | kAdmin | kNoScript, 0);
}

constexpr RowFactory make_row{};

constexpr std::array kCommands{
    make_session_row<execute_slots>("cluster|slots", -2, kAnyRole, 0, "[DIRECT]"),
    make_session_row<execute_shards>("cluster|shards", 2, kAnyRole, 0),
    make_session_row<execute_nodes>("cluster|nodes", 2, kAnyRole, 0),
    make_session_row<execute_info>("cluster|info", 2, kAnyRole, 0),
    make_session_row<execute_myid>("cluster|myid", 2, kAnyRole, 0),
    make_session_row<execute_myshardid>("cluster|myshardid", 2, kAnyRole, 0),
    make_session_row<execute_keyslot>("cluster|keyslot", 3, kAnyRole, 0, "key"),
    make_session_row<execute_replicas>("cluster|replicas", 3, kAnyRole, 0, "node-id"),
    make_session_row<execute_replicas>("cluster|slaves", 3, kAnyRole, 0, "node-id"),
    make_session_row<reply_empty_array>("cluster|links", 2, kAnyRole, 0),
    make_row("cluster|countkeysinslot", 3, kAllowStale, kNoKeys, execute_countkeysinslot, "slot"),
    make_row("cluster|getkeysinslot", 4, kAllowStale, kNoKeys, execute_getkeysinslot, "slot count"),
    make_unsupported_row("cluster|failover"),
    make_unsupported_row("cluster|forget"),
    make_unsupported_row("cluster|meet"),
    make_unsupported_row("cluster|replicate"),
    make_unsupported_row("cluster|reset"),
    make_unsupported_row("cluster|setslot"),
    make_help_command("cluster|help", 0),
};

}  // namespace

std::span<const CommandSpec> get_cluster_commands() { return kCommands; }

}  // namespace keelkv::server
