#include "server/client_port.h"

namespace keelkv::server {

void write_subscription_reply(Session& session, SubscriptionKind kind, bool is_subscribe,
                              std::optional<std::string_view> name) {
  constexpr std::string_view kPrefixes[] = {"", "p", "s"};
  const auto count_subscriptions = [&session](SubscriptionKind counted_kind) {
    return session.get_subscriptions(counted_kind).size();
  };
  resp::ReplyWriter& reply = session.get_reply();
  reply.write_push_header(3);
  reply.write_bulk_string(
      fmt::format("{}{}subscribe", kPrefixes[std::to_underlying(kind)], is_subscribe ? "" : "un"));
  reply.write_bulk_string_or_null(name);
  reply.write_integer(kind == SubscriptionKind::kShardChannel
                          ? count_subscriptions(kind)
                          : count_subscriptions(SubscriptionKind::kChannel) +
                                count_subscriptions(SubscriptionKind::kPattern));
}

void ClientPort::subscribe(Session& session, SubscriptionKind kind, std::string_view name) {
  subscriptions_.subscribe(session, kind, name);
  worker_.set_has_subscribers(*this, true);
  update_key_observer();
  write_subscription_reply(session, kind, true, name);
}

void ClientPort::unsubscribe(Session& session, SubscriptionKind kind, std::string_view name) {
  const std::string stable_name(name);  // `name` may point into the subscription.
  subscriptions_.unsubscribe(session, kind, stable_name);
  worker_.set_has_subscribers(*this, !subscriptions_.is_empty());
  write_subscription_reply(session, kind, false, stable_name);
}

void ClientPort::unsubscribe_all(Session& session) {
  if (!session.has_subscriptions()) return;
  subscriptions_.unsubscribe_all(session);
  worker_.set_has_subscribers(*this, !subscriptions_.is_empty());
}

// The unsolicited confirmation makes a client subscribe again, at the slot's new owner.
void ClientPort::unsubscribe_from_moved_channels() {
  constexpr SubscriptionKind kKind = SubscriptionKind::kShardChannel;
  std::vector<std::pair<Session*, std::string>> moved_subscriptions;
  for (const auto& [channel, subscribers] : subscriptions_.get_subscribers(kKind)) {
    if (owns_slot(get_key_slot(channel))) continue;
    for (Subscriber* subscriber : subscribers) {
      moved_subscriptions.emplace_back(static_cast<Session*>(subscriber), channel);
    }
  }
  for (const auto& [session, channel] : moved_subscriptions) {
    unsubscribe(*session, kKind, channel);
    session->wake();
  }
}

void ClientPort::queue_keyspace_event(std::string_view event, std::string_view key) {
  if (subscriptions_.is_empty()) return;
  if (get_settings().publishes_keyspace_channel) {
    queue_message({MessageScope::kPort, fmt::format("__keyspace@0__:{}", key), std::string(event)});
  }
  if (get_settings().publishes_keyevent_channel) {
    queue_message({MessageScope::kPort, fmt::format("__keyevent@0__:{}", event), std::string(key)});
  }
}

void ClientPort::on_key_created(std::string_view name) {
  if ((get_settings().commands.enabled_event_classes & commands::kNewKeyEvent) != 0) {
    queue_keyspace_event("new", name);
  }
}

void ClientPort::on_key_expired(std::string_view name) {
  if ((get_settings().commands.enabled_event_classes & commands::kExpiredEvent) != 0) {
    queue_keyspace_event("expired", name);
  }
}

void ClientPort::on_hash_fields_expired(std::string_view name, bool is_key_deleted) {
  const std::uint32_t event_classes = get_settings().commands.enabled_event_classes;
  if ((event_classes & commands::kExpiredEvent) != 0) queue_keyspace_event("hexpired", name);
  if ((event_classes & commands::kGenericEvent) != 0 && is_key_deleted) {
    queue_keyspace_event("del", name);
  }
}

std::size_t ClientPort::publish_queued_messages(const shard::Dependency& dependency) {
  std::vector<Message> messages = std::exchange(queued_messages_, {});
  std::size_t byte_count = 0;
  for (const Message& message : messages) {
    byte_count += sizeof(Message) + message.channel.size() + message.payload.size();
  }
  io::Task send = [this, messages = std::move(messages)]() mutable {
    send_messages(std::move(messages));
  };
  // Never at once: a subscriber that publishes must get its reply before its message.
  if (copy_) {
    copy_->get_shard().run_when_released(dependency, std::move(send));
  } else {
    worker_.get_loop().post(std::move(send));
  }
  return byte_count;
}

void ClientPort::send_messages(std::vector<Message> messages) {
  for (Message& message : messages) {
    if (message.scope == MessageScope::kPort) {
      deliver_message(message);
    } else {
      worker_.broadcast_message(std::move(message));
    }
  }
}

}  // namespace keelkv::server
