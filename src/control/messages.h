// Messages between the control threads of data nodes, encoded as messages.proto defines. New
// variant alternatives go at the end.
#pragma once

#include <functional>
#include <optional>
#include <set>
#include <string>
#include <variant>
#include <vector>

#include "control/cluster_map.h"
#include "control/copy_status.h"
#include "log/client/path_monitor.h"

namespace keelkv::control {

inline constexpr const char* kControlServiceName = "control";
inline constexpr const char* kAdminServiceName = "admin";

// Requests to change the cluster map, which only the controller executes.
struct InitializeCluster {
  std::string cluster_id;
  std::vector<NodeRecord> nodes;
  std::uint32_t shard_count = 0;
};

// Also updates the addresses of a known node, and cancels its removal.
struct AddNode {
  NodeRecord node;
};

struct RemoveNode {
  std::string name;
};

struct SetShardCount {
  std::uint32_t shard_count = 0;
  bool may_close_site_ports = false;
};

struct SetPreferredNodes {
  std::map<ShardId, std::string> node_by_shard;
};

struct StartRebalancing {};

struct FinalizeUpgrade {};

// Gives up a shard that has lost either its log or its record in the map.
struct AbandonShard {
  ShardId id = 0;
};

// The operator has stopped the nodes of list_unconfirmed_removals(). A controller of release 0.4
// cannot decode it, and leaves no such nodes.
struct ConfirmRemovals {};

// Drains or undrains a node, or the present nodes of a site. Needs ClusterVersion::k4.
struct SetDrained {
  std::string name;
  bool is_site = false;
  bool is_drained = false;
};

enum class SharedEditKind : std::uint8_t { kSetUser, kDeleteUsers, kSetParameters };

// Represents a change of users or settings, whose arguments only the SharedStatePolicy interprets.
struct EditSharedState {
  SharedEditKind kind = SharedEditKind::kSetUser;
  std::vector<std::string> arguments;
};

using MapRequest =
    std::variant<InitializeCluster, AddNode, RemoveNode, SetShardCount, SetPreferredNodes,
                 StartRebalancing, EditSharedState, FinalizeUpgrade, AbandonShard, ConfirmRemovals,
                 SetDrained, SlotAssignment>;

// Represents the client on whose behalf a node makes a request.
struct Requester {
  std::string user_name;  // It is empty for an operator on the peer port, who may do everything.
  std::uint64_t user_id = 0;
  std::string command;  // Its name in the command table, such as "acl|setuser".
};

struct ControllerRequest {
  Requester requester;
  MapRequest change;
};

// The receiver answers once its workers use a map with record `min_lsn`, and it has sent their
// fresh status.
struct PublishMap {
  Lsn min_lsn = 0;
};

// Asks how far the receiver has applied the system log.
struct MapPositionQuery {
  std::string cluster_id;  // A node of another cluster has no answer. Release 0.4 sends none.
};

// Asks for DataNodeHost::count_informed_fan_outs(), which the answer has as `change_count`.
struct FanOutQuery {
  std::string client_host;
  std::string command;
  std::uint64_t move_id = 0;
  std::uint64_t connection_age_ms = 0;
};

// Asks for DataNodeHost::answer_query(), which the answer has as `reply`. Needs ClusterVersion::k4.
struct NodeQuery {
  std::vector<std::string> arguments;  // This is a client's command.
  std::uint64_t caller_id = 0;
};

using PeerRequest =
    std::variant<PublishMap, MapPositionQuery, ControllerRequest, FanOutQuery, NodeQuery>;

struct RequestResult {
  // A MapPositionQuery gets both. A ControllerRequest gets the LSN of the record that it committed.
  Epoch epoch = 0;
  Lsn lsn = 0;
  std::uint64_t change_count = 0;  // The number of changes in that record.
  std::string reply = {};
};

using RequestCallback = std::function<void(const Result<RequestResult>& result)>;

// Commands to one shard copy. Each is idempotent, unacknowledged and safe at any time, so the
// sender repeats it until the copy's status shows the effect.
struct HandOver {
  Epoch epoch = 0;  // The primary of any other epoch ignores the request.
  std::string successor_node;
};

struct ReplaceLogMember {
  log::NodeAddress node;
};

// Deletes the log from a node that was unreachable when its member moved away.
struct DiscardLogMember {
  log::NodeAddress node;
};

struct StartSlotMove {
  SlotMove move;
  // The source copies the keys, but keeps the slots until a repetition has false here.
  bool is_target_unlisted = false;
};

// The message is from the other shard of a slot move, which repeats it if needed.
struct DeliverMoveMessage {
  std::string message;
};

struct TakeSnapshot {
  bool is_for_forced_recovery = false;  // The operator has given up what the members have lost.
};

// The exception: it may discard writes, so only an operator's request sends it.
struct ForceRecover {
  std::vector<std::string> required_nodes;  // The recovery does not proceed without these.
};

// Repairs the ownership of a shard whose log has lost moves. Only the
// primary of `epoch` acts, and only if its last move is still `finished_move_id`.
struct CorrectSlots {
  Epoch epoch = 0;
  std::uint64_t finished_move_id = 0;
  std::vector<SlotRange> owned_slots;
};

using CopyOperation = std::variant<HandOver, ReplaceLogMember, StartSlotMove, DeliverMoveMessage,
                                   TakeSnapshot, ForceRecover, DiscardLogMember, CorrectSlots>;

struct CopyCommand {
  static constexpr bool kHasSchema = true;
  std::string node;
  ShardId shard_id = 0;
  CopyOperation operation;
};

// The connecting side of a channel sends this message.
struct Request {
  static constexpr bool kHasSchema = true;
  std::uint64_t id = 0;
  PeerRequest body;
  // If this is not empty, the receiver passes the request to that node and returns its answer.
  std::string target_node = {};
};

struct Broadcast {
  static constexpr bool kHasSchema = true;
  std::string payload;
  // The receiver passes the message to these nodes, which its source cannot reach.
  std::vector<std::string> target_nodes = {};
  // These let a receiver drop a message that a later one has overtaken on another path. The
  // sequence number restarts with the random ID of the source's process.
  std::string source_node = {};
  std::uint64_t process_id = 0;
  std::uint64_t sequence = 0;
};

// Each level includes the previous ones.
enum class StatusLevel : std::uint8_t { kUrgentChanges, kMemoryChanges, kAllChanges };

// The answer is a complete NodeStatus, which the changes of `level` follow.
struct StatusSubscription {
  static constexpr bool kHasSchema = true;
  StatusLevel level = StatusLevel::kUrgentChanges;
};

// The observer of the receiver's site has lost its links to `nodes`.
struct FailureReport {
  static constexpr bool kHasSchema = true;
  std::set<std::string> nodes;
};

using ClientMessage =
    std::variant<Request, CopyCommand, Broadcast, StatusSubscription, FailureReport>;

// The accepting side sends this message. A complete NodeStatus lists every copy, and the others the
// changes.
struct NodeStatus {
  static constexpr bool kHasSchema = true;
  std::string version;
  std::uint64_t memory_capacity_bytes = 0;
  std::uint64_t resident_bytes = 0;
  bool is_shutting_down = false;
  std::vector<CopyStatus> changed_copies;
  std::vector<ShardId> removed_copies;
  UnixMilliseconds certificate_expiry_time = 0;  // See io::get_earliest_expiry_time().
  std::vector<log::PathDelay> path_delays;
  bool is_complete = false;
  // A complete status has the sender's NodeView::lagging_logs of each log node.
  std::map<std::string, std::set<ShardId>> lagging_logs;
  ClusterVersion supported_version = kNewestClusterVersion;
  bool has_paused = false;
  bool responds_slowly = false;
  bool is_drained = false;
  EndpointPorts endpoint_ports;
};

struct Reply {
  static constexpr bool kHasSchema = true;
  std::uint64_t request_id = 0;
  std::optional<Error> error;
  RequestResult result;
};

using ServerMessage = std::variant<NodeStatus, Reply>;

// `keelkv cluster` sends this to the AdminService, in place of `KEELKV subcommand arguments...`.
struct AdminRequest {
  static constexpr bool kHasSchema = true;
  std::string subcommand;
  std::vector<std::string> arguments;
};

struct AdminReply {
  static constexpr bool kHasSchema = true;
  std::optional<Error> error = {};
  std::string json = {};
};

}  // namespace keelkv::control
