#pragma once

#include <deque>
#include <string>
#include <string_view>

#include "base/clock.h"
#include "server/acl/user.h"

namespace keelkv::server {

// The latest refused requests and failed authentications, for ACL LOG. Not thread-safe.
class AclLog {
 public:
  static constexpr std::size_t kMaxEntryCount = 128;
  static constexpr std::size_t kMaxNameBytes = 256;

  struct Entry {
    std::string_view reason;
    std::string object;
    std::string user_name;
    std::string client_address = {};  // The latest occurrence sets this.
    UnixMilliseconds time = 0;
    std::uint64_t count = 0;
  };

  void add_denial(const Denial& denial, std::string_view user_name,
                  std::string_view client_address);
  void add_authentication_failure(std::string_view user_name, std::string_view client_address);

  // They are ordered newest first. Repetitions share an entry.
  const std::deque<Entry>& get_entries() const { return entries_; }
  void clear() { entries_.clear(); }

 private:
  void add_entry(std::string_view reason, std::string_view object, std::string_view user_name,
                 std::string_view client_address);

  std::deque<Entry> entries_;
};

}  // namespace keelkv::server
