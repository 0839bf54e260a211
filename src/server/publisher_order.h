#pragma once

#include <unordered_map>
#include <utility>

#include "base/message_id.h"

namespace keelkv::server {

// Keeps the order of a router's client whose messages have left from two endpoints, by dropping
// those of the earlier path that arrive late. It remembers the most recent publishers.
class PublisherOrder {
 public:
  bool accept_message(const MessagePublisher& publisher) {
    if (publisher.id == 0) return true;
    if (generations_.size() >= kMaxPublisherCount)
      older_generations_ = std::exchange(generations_, {});
    const auto [entry, is_new] = generations_.try_emplace(publisher.id);
    if (is_new && older_generations_.contains(publisher.id))
      entry->second = older_generations_[publisher.id];
    if (publisher.generation < entry->second) return false;
    entry->second = publisher.generation;
    return true;
  }

 private:
  static constexpr std::size_t kMaxPublisherCount = 32768;

  std::unordered_map<std::uint64_t, std::uint64_t> generations_;
  std::unordered_map<std::uint64_t, std::uint64_t> older_generations_;
};

}  // namespace keelkv::server
