#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <map>
#include <string>
#include <string_view>

#include "base/clock.h"

namespace keelkv::server {

// A pop on several shards learns of an element first, and takes it later. This counts the clients
// that are between the two steps, so that a key wakes no more of them than it has elements.
class ElementClaims {
 public:
  // The client may have left, or taken an element of another key.
  static constexpr Duration kClaimLifetime = 50ms;

  // Returns whether `key` has more than the claimed elements for `group`, which is empty except for
  // a stream, and then adds a claim. Call it after each change of the key.
  bool try_claim(std::string_view key, std::string_view group, std::size_t element_count,
                 MonotonicTime now);

  MonotonicTime get_next_deadline() const {
    return expiries_.empty() ? MonotonicTime::max() : expiries_.front().first;
  }
  // Calls `handle_key` for each key that loses a claim.
  void expire_claims(MonotonicTime now, absl::FunctionRef<void(std::string_view)> handle_key);

 private:
  using KeyAndGroup = std::pair<std::string, std::string>;

  std::map<KeyAndGroup, std::deque<MonotonicTime>> deadlines_by_key_;
  std::deque<std::pair<MonotonicTime, KeyAndGroup>> expiries_;
};

}  // namespace keelkv::server
