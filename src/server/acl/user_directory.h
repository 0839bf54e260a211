#pragma once

#include <algorithm>
#include <memory>

#include "base/clock.h"
#include "server/acl/user_table.h"

namespace keelkv::server {

// Represents one worker's copy of the users, with the lease during which it may authorize access to
// data.
class UserDirectory {
 public:
  UserDirectory(std::shared_ptr<const UserTable> users, Duration lease_duration)
      : users_(std::move(users)), lease_duration_(lease_duration) {}

  const UserTable& get_users() const { return *users_; }
  const User* find_user(std::string_view name) const {
    const auto entry = users_->find(name);
    return entry == users_->end() ? nullptr : &entry->second;
  }

  // The caller then calls ClientAuthorization::refresh_user() for each client.
  void set_users(std::shared_ptr<const UserTable> users) { users_ = std::move(users); }

  // See Topology::awaits_creation.
  bool awaits_creation() const { return awaits_creation_; }
  void set_awaits_creation(bool awaits_creation) { awaits_creation_ = awaits_creation; }

  // Without peer TLS, the peer port lets anyone diagnose and recover the node.
  bool has_peer_tls() const { return has_peer_tls_; }
  void set_has_peer_tls(bool has_peer_tls) { has_peer_tls_ = has_peer_tls; }

  // The users have every change that was acknowledged before `time`. A time before the previous one
  // shortens the lease.
  void record_confirmation(MonotonicTime time) {
    confirmed_time_ = std::max(confirmed_time_, time);
    lease_end_ = time + lease_duration_;
  }
  MonotonicTime get_confirmed_time() const { return confirmed_time_; }
  bool has_lease(MonotonicTime now) const { return now < lease_end_; }

 private:
  MonotonicTime lease_end_ = MonotonicTime::min();
  MonotonicTime confirmed_time_ = MonotonicTime::min();
  bool awaits_creation_ = false;
  bool has_peer_tls_ = false;
  std::shared_ptr<const UserTable> users_;
  const Duration lease_duration_;
};

}  // namespace keelkv::server
