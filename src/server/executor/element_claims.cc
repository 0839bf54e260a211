#include "server/executor/element_claims.h"

namespace keelkv::server {

bool ElementClaims::try_claim(std::string_view key, std::string_view group,
                              std::size_t element_count, MonotonicTime now) {
  KeyAndGroup name{key, group};
  if (element_count == 0) {
    deadlines_by_key_.erase(name);
    return false;
  }
  std::deque<MonotonicTime>& deadlines = deadlines_by_key_[name];
  // The oldest claims have probably taken the missing elements.
  while (deadlines.size() > element_count) deadlines.pop_front();
  if (deadlines.size() == element_count) return false;
  deadlines.push_back(now + kClaimLifetime);
  expiries_.emplace_back(deadlines.back(), std::move(name));
  return true;
}

void ElementClaims::expire_claims(MonotonicTime now,
                                  absl::FunctionRef<void(std::string_view)> handle_key) {
  for (; get_next_deadline() <= now; expiries_.pop_front()) {
    const auto entry = deadlines_by_key_.find(expiries_.front().second);
    if (entry == deadlines_by_key_.end() || entry->second.front() > now) continue;
    entry->second.pop_front();
    handle_key(entry->first.first);
    if (entry->second.empty()) deadlines_by_key_.erase(entry);
  }
}

}  // namespace keelkv::server
