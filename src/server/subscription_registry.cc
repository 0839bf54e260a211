#include "server/subscription_registry.h"

#include "server/endpoint/subscriber_counts.h"

namespace keelkv::server {
namespace {

std::size_t estimate_subscription_bytes(std::string_view name) {
  constexpr std::size_t kTreeNodeBytes = 224;
  return (2 * name.size()) + kTreeNodeBytes;
}

}  // namespace

void SubscriptionRegistry::subscribe(Subscriber& subscriber, SubscriptionKind kind,
                                     std::string_view name) {
  const auto kind_index = static_cast<std::size_t>(kind);
  if (!subscriber.subscriptions_[kind_index].emplace(name).second) return;
  if (!subscriber.has_subscriptions()) ++subscriber_count_;
  subscriber.subscription_bytes_ += estimate_subscription_bytes(name);
  subscribers_[kind_index][std::string(name)].insert(&subscriber);
  if (shared_counts_ != nullptr) shared_counts_->add_subscriber(kind, name);
}

void SubscriptionRegistry::unsubscribe(Subscriber& subscriber, SubscriptionKind kind,
                                       std::string_view name) {
  const auto kind_index = static_cast<std::size_t>(kind);
  const auto entry = subscribers_[kind_index].find(name);
  if (entry == subscribers_[kind_index].end() || entry->second.erase(&subscriber) == 0) return;
  if (shared_counts_ != nullptr) shared_counts_->remove_subscriber(kind, name);
  subscriber.subscription_bytes_ -= estimate_subscription_bytes(name);
  if (!subscriber.has_subscriptions()) --subscriber_count_;
  subscriber.subscriptions_[kind_index].erase(entry->first);
  if (entry->second.empty()) subscribers_[kind_index].erase(entry);
}

void SubscriptionRegistry::unsubscribe_all(Subscriber& subscriber) {
  for (const SubscriptionKind kind : kSubscriptionKinds) {
    const Subscriber::NameSet& names = subscriber.get_subscriptions(kind);
    while (!names.empty()) unsubscribe(subscriber, kind, *names.begin());
  }
}

void SubscriptionRegistry::deliver_message(const Message& message) const {
  visit_subscriptions(
      subscribers_, message.scope, message.channel,
      [&message](const std::set<Subscriber*>& subscribers, const std::string* pattern) {
        for (Subscriber* subscriber : subscribers) {
          subscriber->receive_message(message, pattern);
        }
      });
}

std::size_t SubscriptionRegistry::count_receivers(MessageScope scope,
                                                  std::string_view channel) const {
  if (shared_counts_ != nullptr) return shared_counts_->count_receivers(scope, channel);
  std::size_t receiver_count = 0;
  visit_subscriptions(subscribers_, scope, channel,
                      [&](const std::set<Subscriber*>& subscribers, const std::string*) {
                        receiver_count += subscribers.size();
                      });
  return receiver_count;
}

void write_message(resp::ReplyWriter& reply, const Message& message, const std::string* pattern) {
  reply.write_push_header(pattern == nullptr ? 3 : 4);
  if (pattern != nullptr) {
    reply.write_bulk_string("pmessage");
    reply.write_bulk_string(*pattern);
  } else {
    reply.write_bulk_string(message.scope == MessageScope::kShard ? "smessage" : "message");
  }
  reply.write_bulk_string(message.channel);
  reply.write_bulk_string(message.payload);
}

}  // namespace keelkv::server
