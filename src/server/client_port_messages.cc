#include "server/client_port.h"

namespace keelkv::server {

void write_subscription_reply(ClientConnection& connection, SubscriptionKind kind,
                              bool is_subscribe, std::optional<std::string_view> name) {
  constexpr std::string_view kPrefixes[] = {"", "p", "s"};
  const auto count_subscriptions = [&connection](SubscriptionKind counted_kind) {
    return connection.get_subscriptions(counted_kind).size();
  };
  resp::ReplyWriter& reply = connection.get_reply();
  reply.write_push_header(3);
  reply.write_bulk_string(
      fmt::format("{}{}subscribe", kPrefixes[std::to_underlying(kind)], is_subscribe ? "" : "un"));
  reply.write_bulk_string_or_null(name);
  reply.write_integer(kind == SubscriptionKind::kShardChannel
                          ? count_subscriptions(kind)
                          : count_subscriptions(SubscriptionKind::kChannel) +
                                count_subscriptions(SubscriptionKind::kPattern));
}

void ClientPort::subscribe(ClientConnection& connection, SubscriptionKind kind,
                           std::string_view name) {
  get_subscriptions().subscribe(connection, kind, name);
  worker_.set_has_subscribers(*this, true);
  update_key_observer();
  write_subscription_reply(connection, kind, true, name);
}

void ClientPort::unsubscribe(ClientConnection& connection, SubscriptionKind kind,
                             std::string_view name) {
  const std::string stable_name(name);  // `name` may point into the subscription.
  get_subscriptions().unsubscribe(connection, kind, stable_name);
  handle_subscription_change();
  write_subscription_reply(connection, kind, false, stable_name);
}

void ClientPort::handle_subscription_change() {
  worker_.set_has_subscribers(*this, !get_subscriptions().is_empty());
}

// The unsolicited confirmation makes a client subscribe again, at the slot's new owner.
void ClientPort::unsubscribe_from_moved_channels() {
  constexpr SubscriptionKind kKind = SubscriptionKind::kShardChannel;
  if (is_endpoint()) return;
  std::vector<std::pair<ClientConnection*, std::string>> moved_subscriptions;
  for (const auto& [channel, subscribers] : get_subscriptions().get_subscribers(kKind)) {
    const Slot slot = get_key_slot(channel);
    if (owns_slot(slot)) continue;
    for (Subscriber* subscriber : subscribers) {
      auto* const connection = static_cast<ClientConnection*>(subscriber);
      if (!get_locator().serves_channels(slot, connection->get_view()))
        moved_subscriptions.emplace_back(connection, channel);
    }
  }
  for (const auto& [connection, channel] : moved_subscriptions) {
    unsubscribe(*connection, kKind, channel);
    connection->wake();
  }
}

// A primary closes its streams to a suspended node. An event from after a revocation that this node
// has missed therefore arrives on a new stream, and waits until the users are confirmed.
void ClientPort::deliver_forwarded_event(Message event, std::uint64_t stream_number) {
  constexpr std::size_t kMaxHeldEventBytes = 4 * kMiB;
  if (std::exchange(event_stream_number_, stream_number) != stream_number) {
    first_event_time_ = read_clock();
    get_node().control_plane->confirm_topology({}, [](bool) {});
  }
  if (get_context().users.get_confirmed_time() >= first_event_time_) return deliver_message(event);
  if (get_subscriptions().is_empty()) return;
  if (held_event_bytes_ >= kMaxHeldEventBytes) {
    has_dropped_message_ = true;
    return;
  }
  held_event_bytes_ += sizeof(Message) + event.channel.size() + event.payload.size();
  held_events_.push_back(std::move(event));
}

void ClientPort::release_held_events() {
  if (get_context().users.get_confirmed_time() < first_event_time_) return;
  held_event_bytes_ = 0;
  for (const Message& event : std::exchange(held_events_, {})) deliver_message(event);
}

void ClientPort::send_messages(std::vector<Message> messages) {
  for (Message& message : messages) {
    if (message.scope == MessageScope::kPort) {
      message.id.value = worker_.issue_message_id();
      get_primary_streams().send_event(message);
      get_feeds().send_event(message);
      deliver_message(message);
    } else if (message.scope == MessageScope::kSitePorts) {
      deliver_forwarded_event(std::move(message), get_gateway().get_open_count());
    } else {
      const bool has_endpoint_subscribers = get_feeds().has_feeds(FeedTopic::kShardMessages);
      worker_.broadcast_message(std::move(message),
                                has_endpoint_subscribers ? nullptr : find_shard());
    }
  }
}

}  // namespace keelkv::server
