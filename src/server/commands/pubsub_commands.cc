#include "base/glob.h"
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
  if (const ClientConnection* const connection = session.find_connection();
      connection != nullptr && connection->find_routed_session() != nullptr &&
      connection->find_routed_session()->is_resend()) {
    return reply.write_integer(0);
  }
  ClientPort& port = session.get_port();
  port.get_outbox().add_message({kScope, std::string(arguments[1]), std::string(arguments[2])});
  reply.write_integer(port.get_subscriptions().count_receivers(kScope, arguments[1]));
}

const SubscriptionRegistry::SubscribersByName& get_subscribers(const Session& session,
                                                               SubscriptionKind kind) {
  return session.get_port().get_subscriptions().get_subscribers(kind);
}

template <SubscriptionKind kKind>
void execute_pubsub_channels(Session& session, Arguments arguments, ReplyWriter& reply) {
  if (arguments.size() > 3) throw_syntax_error();
  check_patterns(arguments.subspan(2));
  std::vector<std::string_view> channels;
  for (const auto& [channel, subscribers] : get_subscribers(session, kKind)) {
    if (arguments.size() == 2 || match_glob(arguments[2], channel)) channels.push_back(channel);
  }
  reply.write_bulk_string_array(channels);
}

template <SubscriptionKind kKind>
void execute_pubsub_numsub(Session& session, Arguments arguments, ReplyWriter& reply) {
  const SubscriptionRegistry::SubscribersByName& subscribers = get_subscribers(session, kKind);
  reply.write_array_header(2 * (arguments.size() - 2));
  for (const std::string_view channel : arguments.subspan(2)) {
    const auto entry = subscribers.find(channel);
    write_field(reply, channel, entry == subscribers.end() ? 0 : entry->second.size());
  }
}

void execute_pubsub_numpat(Session& session, Arguments /*arguments*/, ReplyWriter& reply) {
  reply.write_integer(get_subscribers(session, kPattern).size());
}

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
    make_session_row<execute_pubsub_channels<kChannel>>("pubsub|channels", -2, kQuery, 0,
                                                        "[pattern]"),
    make_session_row<execute_pubsub_channels<kShardChannel>>("pubsub|shardchannels", -2, kQuery, 0,
                                                             "[pattern]"),
    make_session_row<execute_pubsub_numsub<kChannel>>("pubsub|numsub", -2, kQuery, 0,
                                                      "[channel ...]"),
    make_session_row<execute_pubsub_numsub<kShardChannel>>("pubsub|shardnumsub", -2, kQuery, 0,
                                                           "[channel ...]"),
    make_session_row<execute_pubsub_numpat>("pubsub|numpat", 2, kQuery, 0),
    make_help_command("pubsub|help", 0),
};

}  // namespace

std::span<const CommandSpec> get_pubsub_commands() { return kCommands; }

}  // namespace keelkv::server
