#pragma once

#include <array>
#include <map>
#include <shared_mutex>

#include "server/subscription_registry.h"

namespace keelkv::server {

// Counts the subscribers on all endpoints of one node, for the reply to PUBLISH. Thread-safe.
class SubscriberCounts {
 public:
  void add_subscriber(SubscriptionKind kind, std::string_view name);
  void remove_subscriber(SubscriptionKind kind, std::string_view name);
  std::size_t count_receivers(MessageScope scope, std::string_view channel) const;

 private:
  using CountsByName = std::map<std::string, std::size_t, std::less<>>;

  mutable std::shared_mutex mutex_;
  std::array<CountsByName, kSubscriptionKinds.size()> counts_;
};

}  // namespace keelkv::server
