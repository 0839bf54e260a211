#pragma once

#include <cstdint>
#include <deque>
#include <string>
#include <vector>

#include "base/clock.h"
#include "resp/request_parser.h"

namespace keelkv::server {

// The most recent commands whose duration or size exceeded a threshold. Not thread-safe.
class CommandLog {
 public:
  static constexpr std::size_t kMaxArgumentCount = 32;
  static constexpr std::size_t kMaxArgumentBytes = 128;

  struct Entry {
    std::uint64_t id = 0;
    UnixMilliseconds time = 0;
    std::int64_t value = 0;  // This is in microseconds or bytes.
    std::vector<std::string> arguments;
    std::string client_address;
    std::string client_name;
    std::uint64_t index_in_millisecond = 0;  // This many earlier entries have the same time.
  };

  // Numbers `entry`, copies `arguments` into it within the limits above, and keeps the newest
  // `max_entry_count` entries.
  void add_entry(Entry entry, resp::Arguments arguments, std::size_t max_entry_count);

  // They are ordered newest first.
  const std::deque<Entry>& get_entries() const { return entries_; }
  void clear() { entries_.clear(); }

 private:
  std::deque<Entry> entries_;
  std::uint64_t next_id_ = 0;
};

}  // namespace keelkv::server
