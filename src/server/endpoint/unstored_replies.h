#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <vector>

#include "shard/origin.h"

namespace keelkv::server {

// Lists the replies of one routed connection that have no record, and that its router has not
// acknowledged. If this endpoint fails, their requests execute again. So no later write of their
// order may be sent, unless its receipt carries them. See BUG_SEND_BEHIND_UNSTORED_REPLY in
// spec/outcomes.md.
class UnstoredReplies {
 public:
  struct Entry {
    shard::Stamp stamp = 0;
    std::uint64_t attempt = 0;       // It is 0 if no receipt can carry the reply.
    std::optional<Slot> slot;        // Without it, the request is ordered with all others.
    bool follows_all_slots = false;  // See shard::RequestIdentity. It matters only for a write.
  };

  std::size_t get_count() const { return entries_.size(); }

  // `route_change_count` is EndpointStreams::get_route_change_count().
  void add_reply(const Entry& entry, std::uint64_t route_change_count) {
    if (entries_.empty()) valid_change_count_ = route_change_count;
    only_attempt_ = entries_.empty() || entry.attempt == only_attempt_ ? entry.attempt : 0;
    if (entry.attempt == 0 || !entry.slot) valid_change_count_.reset();
    entries_.push_back(entry);
  }

  void acknowledge_replies(shard::Stamp last_stamp) {
    std::erase_if(entries_, [=](const Entry& entry) { return entry.stamp <= last_stamp; });
  }

  // Returns whether `write` must wait for an acknowledgement.
  bool delays_write(const Entry& write, bool has_total_order,
                    std::uint64_t route_change_count) const {
    if (write.slot && valid_change_count_ == route_change_count &&
        (!has_total_order || only_attempt_ == write.attempt)) {
      return false;
    }
    return std::ranges::any_of(entries_, [&](const Entry& entry) {
      if (entry.stamp >= write.stamp) return false;
      if (!entry.slot || !write.slot) return true;
      return (has_total_order || write.follows_all_slots || entry.slot == write.slot) &&
             entry.attempt != write.attempt;
    });
  }

 private:
  std::vector<Entry> entries_;
  // While the routes have changed this often, each entry is from the active stream of its slot.
  std::optional<std::uint64_t> valid_change_count_;
  std::uint64_t only_attempt_ = 0;  // Unless this is 0, every entry has it.
};

}  // namespace keelkv::server
