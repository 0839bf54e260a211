#include "base/glob.h"
#include "server/commands/node_commands.h"
#include "server/commands/session_commands.h"
#include "server/endpoint/routed_session.h"

namespace keelkv::server {
namespace {

using namespace commands;
using enum SubscriptionKind;

// Below the size of a frame between nodes, and of a subscriber's output limit.
constexpr std::size_t kMaxMessageBytes = 16 * kMiB;

// These patterns are matched on the worker.
void check_patterns(Arguments patterns) {
  if (!std::ranges::all_of(patterns, is_linear_glob)) throw_error("ERR {}", kGlobLimitMessage);
}

template <SubscriptionKind kKind>
void execute_subscribe(ClientConnection& session, Arguments arguments, ReplyWriter& /*reply*/) {
  if (kKind == kPattern) check_patterns(arguments.subspan(1));
  if (session.get_port().redirects_subscriptions(session) ||
      (kKind == kShardChannel &&
       session.get_port().redirects_shard_channel(session, arguments[1]))) {
    throw_error("{}", session.make_redirection(get_key_slot(arguments[1])).error);
  }
  if (session.get_port().misses_messages()) {
    session.close_after_replies();
    throw_error("{} This node is not a member of the cluster, so it receives no messages",
                session.get_port().is_endpoint() ? "UNAVAILABLE" : "CLUSTERDOWN");
  }
  for (const std::string_view name : arguments.subspan(1)) {
    session.get_port().subscribe(session, kKind, name);
  }
}

template <SubscriptionKind kKind>
void execute_unsubscribe(ClientConnection& session, Arguments arguments, ReplyWriter& /*reply*/) {
  ClientPort& port = session.get_port();
  for (const std::string_view name : arguments.subspan(1)) port.unsubscribe(session, kKind, name);
  if (arguments.size() > 1) return;
  const Subscriber::NameSet& names = session.get_subscriptions(kKind);
  if (names.empty()) write_subscription_reply(session, kKind, false, std::nullopt);
  while (!names.empty()) port.unsubscribe(session, kKind, *names.begin());
}

// As in Redis Cluster, the reply counts only the receivers on this port. The endpoints of a node
// count as one.
template <MessageScope kScope>
void execute_publish(Session& session, Arguments arguments, ReplyWriter& reply) {
  const std::size_t message_bytes = arguments[1].size() + arguments[2].size();
  if (message_bytes > kMaxMessageBytes) {
    throw_error("ERR message of {} bytes exceeds {} bytes", message_bytes, kMaxMessageBytes);
  }
  // A message has no receipt, so another endpoint may have published it.
  ClientConnection* const connection = session.find_connection();
  if (connection != nullptr && connection->find_routed_session() != nullptr &&
      connection->find_routed_session()->is_resend()) {
    return reply.write_integer(0);
  }
  ClientPort& port = session.get_port();
  Message message{kScope, std::string(arguments[1]), std::string(arguments[2])};
  connection != nullptr ? connection->add_message(std::move(message))
                        : port.get_outbox().add_message(std::move(message));
  reply.write_integer(port.get_subscriptions().count_receivers(kScope, arguments[1]));
}

template <SubscriptionKind kKind>
void execute_pubsub_channels(const PortCall& call, ReplyWriter& reply) {
  const Arguments arguments = call.arguments;
  if (arguments.size() > 3) throw_syntax_error();
  check_patterns(arguments.subspan(2));
  std::vector<std::string_view> channels;
  for (const auto& [channel, subscribers] : call.port.get_subscriptions().get_subscribers(kKind)) {
    if (arguments.size() == 2 || match_glob(arguments[2], channel)) channels.push_back(channel);
  }
  reply.write_bulk_string_array(channels);
}

resp::Reply merge_names(const MergeCall& /*call*/, ReplyParts&& parts) {
  resp::Reply total = concatenate_elements(std::move(parts));
  std::vector<resp::Reply>& names = total.elements;
  std::ranges::sort(names, {}, &resp::Reply::text);
  names.erase(std::ranges::unique(names).begin(), names.end());
  return total;
}

template <SubscriptionKind kKind>
void execute_pubsub_numsub(const PortCall& call, ReplyWriter& reply) {
  const auto& subscribers = call.port.get_subscriptions().get_subscribers(kKind);
  const Arguments channels =
      call.is_partial && subscribers.empty() ? Arguments() : call.arguments.subspan(2);
  reply.write_array_header(2 * channels.size());
  for (const std::string_view channel : channels) {
    const auto entry = subscribers.find(channel);
    write_field(reply, channel, entry == subscribers.end() ? 0 : entry->second.size());
  }
}

// The part of a port without subscribers is empty.
resp::Reply merge_subscriber_counts(const MergeCall& call, ReplyParts&& parts) {
  resp::Reply total{.type = resp::ReplyType::kArray};
  for (const std::string_view channel : call.arguments.subspan(2)) {
    total.elements.push_back({.type = resp::ReplyType::kBulkString, .text = std::string(channel)});
    total.elements.push_back(make_integer_reply(0));
  }
  for (const resp::Reply& part : parts) add_nested_integers(total, part);
  return total;
}

// Several ports may have the same pattern, so a part lists them.
void execute_pubsub_numpat(const PortCall& call, ReplyWriter& reply) {
  if (call.is_partial) return execute_pubsub_channels<kPattern>(call, reply);
  reply.write_integer(call.port.get_subscriptions().get_subscribers(kPattern).size());
}

resp::Reply merge_patterns(const MergeCall& call, ReplyParts&& parts) {
  const resp::Reply total = merge_names(call, std::move(parts));
  return call.is_final ? make_integer_reply(std::ssize(total.elements)) : total;
}

using enum NodeCommand::Effect;

constexpr NodeCommand kNodeCommands[] = {
    {"pubsub|channels", kLists, execute_pubsub_channels<kChannel>, merge_names},
    {"pubsub|shardchannels", kLists, execute_pubsub_channels<kShardChannel>, merge_names},
    {"pubsub|numsub", kReads, execute_pubsub_numsub<kChannel>, merge_subscriber_counts},
    {"pubsub|shardnumsub", kReads, execute_pubsub_numsub<kShardChannel>, merge_subscriber_counts},
    {"pubsub|numpat", kLists, execute_pubsub_numpat, merge_patterns},
};

constexpr std::uint32_t kQuery = kPubSub | kAnyRole;
constexpr std::uint32_t kSubscription = kQuery | kNoScript | kAllowSubscribed | kIgnoresReplyMode;

constexpr std::array kCommands{
    make_session_row<execute_subscribe<kChannel>>(
        "subscribe", -2, kSubscription | kSubscribesToChannels, 0, "channel [channel ...]"),
    make_session_row<execute_subscribe<kPattern>>(
        "psubscribe", -2, kSubscription | kSubscribesToPatterns, 0, "pattern [pattern ...]"),
    make_session_row<execute_subscribe<kShardChannel>>(
        "ssubscribe", -2, kSubscription | kSubscribesToChannels | kChannelKeys, 0,
        "channel [channel ...]", kAllKeys),
    make_session_row<execute_unsubscribe<kChannel>>("unsubscribe", -1, kSubscription, 0,
                                                    "[channel ...]"),
    make_session_row<execute_unsubscribe<kPattern>>("punsubscribe", -1, kSubscription, 0,
                                                    "[pattern ...]"),
    make_session_row<execute_unsubscribe<kShardChannel>>(
        "sunsubscribe", -1, kSubscription | kChannelKeys, 0, "[channel ...]", kAllKeys),
    make_session_row<execute_publish<MessageScope::kCluster>>(
        "publish", 3, kQuery | kPublishes | kFast, 0, "channel message"),
    make_session_row<execute_publish<MessageScope::kShard>>(
        "spublish", 3, kQuery | kPublishes | kFast | kChannelKeys, 0, "channel message", kOneKey),
    make_session_row<execute_on_port<execute_pubsub_channels<kChannel>>>("pubsub|channels", -2,
                                                                         kQuery, 0, "[pattern]"),
    make_session_row<execute_on_port<execute_pubsub_channels<kShardChannel>>>(
        "pubsub|shardchannels", -2, kQuery, 0, "[pattern]"),
    make_session_row<execute_on_port<execute_pubsub_numsub<kChannel>>>("pubsub|numsub", -2, kQuery,
                                                                       0, "[channel ...]"),
    make_session_row<execute_on_port<execute_pubsub_numsub<kShardChannel>>>(
        "pubsub|shardnumsub", -2, kQuery, 0, "[channel ...]"),
    make_session_row<execute_on_port<execute_pubsub_numpat>>("pubsub|numpat", 2, kQuery, 0),
    make_help_command("pubsub|help", 0),
};

}  // namespace

std::span<const NodeCommand> get_pubsub_node_commands() { return kNodeCommands; }

std::span<const CommandSpec> get_pubsub_commands() { return kCommands; }

}  // namespace keelkv::server
