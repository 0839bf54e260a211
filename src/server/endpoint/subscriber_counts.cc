#include "server/endpoint/subscriber_counts.h"

#include <mutex>

namespace keelkv::server {

void SubscriberCounts::add_subscriber(SubscriptionKind kind, std::string_view name) {
  const std::lock_guard lock(mutex_);
  ++counts_[std::to_underlying(kind)][std::string(name)];
}

void SubscriberCounts::remove_subscriber(SubscriptionKind kind, std::string_view name) {
  const std::lock_guard lock(mutex_);
  CountsByName& counts = counts_[std::to_underlying(kind)];
  if (const auto entry = counts.find(name); --entry->second == 0) counts.erase(entry);
}

std::size_t SubscriberCounts::count_receivers(MessageScope scope, std::string_view channel) const {
  const std::shared_lock lock(mutex_);
  std::size_t receiver_count = 0;
  visit_subscriptions(counts_, scope, channel,
                      [&](std::size_t count, const std::string*) { receiver_count += count; });
  return receiver_count;
}

}  // namespace keelkv::server
