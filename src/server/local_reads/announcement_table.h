#pragma once

#include <algorithm>
#include <boost/container/flat_map.hpp>
#include <optional>
#include <vector>

#include "base/clock.h"
#include "base/slot.h"
#include "base/types.h"

namespace keelkv::server {

// A gateway's statement to a holder that it has sent a request for `slot` to the primary.
struct Announcement {
  Lsn fence_lsn = 0;  // This identifies the gateway's stream.
  std::uint64_t number = 0;
  Slot slot = 0;
};

// Holds the announcements whose requests may have records of which a holder lacks the marks.
class AnnouncementTable {
 public:
  bool is_announced(Slot slot) const {
    return std::ranges::any_of(
        entries_, [slot](const Entry& entry) { return entry.announcement.slot == slot; });
  }
  std::size_t get_size() const { return entries_.size() + finished_numbers_.size(); }
  std::optional<MonotonicTime> find_oldest_time() const {
    return entries_.empty() ? std::nullopt : std::optional(entries_.front().arrival_time);
  }

  void add_announcement(const Announcement& announcement, MonotonicTime now) {
    if (announcement.number > finished_numbers_[announcement.fence_lsn])
      entries_.push_back({announcement, now});
  }
  // The primary has sent the marks of that stream's requests up to `number`.
  void finish_announcements(Lsn fence_lsn, std::uint64_t number) {
    finished_numbers_[fence_lsn] = number;
    std::erase_if(entries_, [=](const Entry& entry) {
      return entry.announcement.fence_lsn == fence_lsn && entry.announcement.number <= number;
    });
  }

 private:
  struct Entry {
    Announcement announcement;
    MonotonicTime arrival_time;
  };

  // An entry lasts about 1 ms, so there are few.
  std::vector<Entry> entries_;
  boost::container::flat_map<Lsn, std::uint64_t> finished_numbers_;
};

}  // namespace keelkv::server
