#include "server/acl/acl_log.h"

#include <algorithm>
#include <utility>

namespace keelkv::server {

void AclLog::add_denial(const Denial& denial, std::string_view user_name,
                        std::string_view client_address) {
  constexpr std::string_view kReasonNames[] = {"command", "key", "channel"};
  add_entry(kReasonNames[std::to_underlying(denial.reason)], denial.object, user_name,
            client_address);
}

void AclLog::add_authentication_failure(std::string_view user_name,
                                        std::string_view client_address) {
  add_entry("auth", "AUTH", user_name, client_address);
}

void AclLog::add_entry(std::string_view reason, std::string_view object, std::string_view user_name,
                       std::string_view client_address) {
  Entry entry{.reason = reason,
              .object = std::string(object.substr(0, kMaxNameBytes)),
              .user_name = std::string(user_name.substr(0, kMaxNameBytes)),
              .client_address = std::string(client_address),
              .time = get_unix_milliseconds(),
              .count = 1};
  const auto previous = std::ranges::find_if(entries_, [&entry](const Entry& other) {
    return other.reason == entry.reason && other.object == entry.object &&
           other.user_name == entry.user_name;
  });
  if (previous != entries_.end()) {
    entry.count += previous->count;
    entries_.erase(previous);
  }
  entries_.push_front(std::move(entry));
  if (entries_.size() > kMaxEntryCount) entries_.pop_back();
}

}  // namespace keelkv::server
