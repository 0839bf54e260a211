// This file defines what a front remembers of the keys that participants have refused to lock.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <string_view>

#include "base/clock.h"

namespace keelkv::server::cross_shard {

// The key with the highest rank determines a request's home.
enum class HomeRank : std::uint8_t {
  kNone,
  kOutdated,   // It has been hot or large. No participant can confirm that while it is on the home.
  kHot,        // If it is not on the home, its part is forced.
  kWasLarge,   // An earlier request could not export it.
  kLarge,      // This request cannot lock it, unless its part is forced.
  kUnmovable,  // This request cannot export it.
};

// A wrong hint costs only time, so it keeps hashes.
class HomeHints {
 public:
  static constexpr std::size_t kMaxHintCount = 4096;
  static constexpr Duration kHintLifetime = 10s;

  bool is_empty() const { return hints_.empty(); }

  // `rank` is kHot or kWasLarge.
  void add_hint(std::string_view key, HomeRank rank, MonotonicTime now) {
    if (hints_.size() >= kMaxHintCount) hints_.clear();
    hints_[absl::HashOf(key)] = {rank, now + kHintLifetime};
  }

  HomeRank get_rank(std::string_view key, MonotonicTime now) const {
    const auto hint = hints_.find(absl::HashOf(key));
    if (hint == hints_.end()) return HomeRank::kNone;
    return now < hint->second.end_time ? hint->second.rank : HomeRank::kOutdated;
  }

 private:
  struct Hint {
    HomeRank rank = HomeRank::kNone;
    MonotonicTime end_time;
  };

  absl::flat_hash_map<std::size_t, Hint> hints_;
};

}  // namespace keelkv::server::cross_shard
