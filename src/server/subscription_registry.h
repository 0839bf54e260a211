#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/codec.h"
#include "base/glob.h"
#include "base/message_id.h"
#include "resp/reply_writer.h"

namespace keelkv::server {

enum class SubscriptionKind : std::uint8_t { kChannel, kPattern, kShardChannel };
inline constexpr std::array kSubscriptionKinds{
    SubscriptionKind::kChannel, SubscriptionKind::kPattern, SubscriptionKind::kShardChannel};

enum class MessageScope : std::uint8_t {
  kCluster,  // PUBLISH: channel and pattern subscribers of every port.
  kShard,    // SPUBLISH: shard channel subscribers of the shard's copies.
  kPort,     // This is a keyspace event: channel and pattern subscribers of this port.
  // This is a keyspace event of the primary: those subscribers that came through a site port.
  kSitePorts,
};

struct Message {
  MessageScope scope = MessageScope::kCluster;
  std::string channel;
  std::string payload;
  Unencoded<MessageId> id = {};  // Release 0.4 has none. The worker sets it when it publishes.
  Unencoded<MessagePublisher> publisher = {};
};

// Calls `visit(value, pattern)` for each subscription that matches `channel`. `maps` has a map from
// names to values for each SubscriptionKind.
void visit_subscriptions(const auto& maps, MessageScope scope, std::string_view channel,
                         const auto& visit) {
  using enum SubscriptionKind;
  const bool is_sharded = scope == MessageScope::kShard;
  const auto& channels = maps[std::to_underlying(is_sharded ? kShardChannel : kChannel)];
  if (const auto entry = channels.find(channel); entry != channels.end())
    visit(entry->second, nullptr);
  if (is_sharded) return;
  for (const auto& [pattern, value] : maps[std::to_underlying(kPattern)]) {
    if (match_glob(pattern, channel)) visit(value, &pattern);
  }
}

class SubscriberCounts;

class Subscriber {
 public:
  using NameSet = std::set<std::string, std::less<>>;

  virtual ~Subscriber() = default;

  // `pattern` is null for a channel subscription. Must not change any subscription.
  virtual void receive_message(const Message& message, const std::string* pattern) = 0;

  const NameSet& get_subscriptions(SubscriptionKind kind) const {
    return subscriptions_[static_cast<std::size_t>(kind)];
  }
  bool has_subscriptions() const { return subscription_bytes_ > 0; }
  // Returns an estimate of the memory that the subscriptions use.
  std::size_t get_subscription_bytes() const { return subscription_bytes_; }

 private:
  friend class SubscriptionRegistry;

  std::size_t subscription_bytes_ = 0;
  std::array<NameSet, kSubscriptionKinds.size()> subscriptions_;
};

// Represents the Pub/Sub subscriptions of one client port. Not thread-safe.
class SubscriptionRegistry {
 public:
  using SubscribersByName = std::map<std::string, std::set<Subscriber*>, std::less<>>;

  // Both are idempotent.
  void subscribe(Subscriber& subscriber, SubscriptionKind kind, std::string_view name);
  void unsubscribe(Subscriber& subscriber, SubscriptionKind kind, std::string_view name);

  // Must precede the destruction of `subscriber`.
  void unsubscribe_all(Subscriber& subscriber);

  bool is_empty() const { return subscriber_count_ == 0; }
  std::size_t get_subscriber_count() const { return subscriber_count_; }
  // Gateways on other nodes receive keyspace events for their own subscribers.
  void set_has_gateways(bool has_gateways) { has_gateways_ = has_gateways; }
  // So do endpoints, on their feeds.
  void set_has_feeds(bool has_feeds) { has_feeds_ = has_feeds; }
  bool has_event_receivers() const { return !is_empty() || has_gateways_ || has_feeds_; }
  // Makes count_receivers() cover every registry that shares `counts`. Precondition: is_empty().
  void share_counts(SubscriberCounts& counts) { shared_counts_ = &counts; }

  void deliver_message(const Message& message) const;
  std::size_t count_receivers(MessageScope scope, std::string_view channel) const;

  const SubscribersByName& get_subscribers(SubscriptionKind kind) const {
    return subscribers_[static_cast<std::size_t>(kind)];
  }

 private:
  std::array<SubscribersByName, kSubscriptionKinds.size()> subscribers_;
  std::size_t subscriber_count_ = 0;
  SubscriberCounts* shared_counts_ = nullptr;
  bool has_gateways_ = false;
  bool has_feeds_ = false;
};

// Writes the "message", "pmessage" or "smessage" push.
void write_message(resp::ReplyWriter& reply, const Message& message, const std::string* pattern);

}  // namespace keelkv::server
