// Performs no I/O. Not thread-safe. See docs/contributors/router.md.
#pragma once

#include <boost/intrusive/list.hpp>
#include <map>
#include <optional>
#include <string>
#include <utility>

#include "base/clock.h"
#include "base/types.h"

namespace keelkv::server {

// Keeps what the router links of one port must know together about unauthenticated input and about
// killed users.
class RouterGuard {
 public:
  static constexpr std::size_t kMaxUnauthenticatedBytes = 4 * kMiB;

  // Represents the buffers of a link that has had no authenticated session.
  class Buffers : public boost::intrusive::list_base_hook<> {
   public:
    // Destroys the link, which must call set_buffer_bytes() with 0 first.
    virtual void evict_link() = 0;

   protected:
    ~Buffers() = default;

   private:
    friend class RouterGuard;
    std::size_t byte_count_ = 0;
  };

  void set_buffer_bytes(Buffers& buffers, std::size_t byte_count) {
    total_bytes_ += byte_count - std::exchange(buffers.byte_count_, byte_count);
    if (buffers.is_linked() == (byte_count > 0)) return;
    byte_count > 0 ? buffers_.push_back(buffers)
                   : void(buffers_.erase(buffers_.iterator_to(buffers)));
  }
  // Evicts the links that have buffered for longest, until the rest fit into the limit.
  void enforce_buffer_limit() {
    while (total_bytes_ > kMaxUnauthenticatedBytes) buffers_.front().evict_link();
  }

  // CLIENT KILL has selected all clients of the user. It cannot reach those whose router is
  // between two endpoints, or has missed the end of their sessions.
  void record_kill(const std::string& user_name, UnixMilliseconds time) {
    kill_times_[user_name] = time;
  }
  std::optional<UnixMilliseconds> find_kill_time(const std::string& user_name) const {
    const auto entry = kill_times_.find(user_name);
    return entry == kill_times_.end() ? std::nullopt : std::optional(entry->second);
  }
  // No ticket from before `time` is valid any longer.
  void forget_kills(UnixMilliseconds time) {
    std::erase_if(kill_times_, [time](const auto& entry) { return entry.second < time; });
  }

 private:
  boost::intrusive::list<Buffers> buffers_;
  std::size_t total_bytes_ = 0;
  std::map<std::string, UnixMilliseconds> kill_times_;
};

}  // namespace keelkv::server
