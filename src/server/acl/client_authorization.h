// Describes who one client is, and whether this node's users are recent enough to decide its next
// request. Performs no I/O and reads no clock, so the simulator runs it.
#pragma once

#include <optional>
#include <string>

#include "server/acl/user_directory.h"

namespace keelkv::server {

// These are bits of CommandSpec::flags.
//
// The command waits until this node has every change of users, settings and placement that was
// acknowledged before it arrived.
inline constexpr std::uint32_t kNeedsConfirmation = 1U << 29;
// If that fails, the command still runs for a default user that needs no password on a node without
// peer TLS, because it repairs such a failure. Other operators use the peer port; see AdminService.
inline constexpr std::uint32_t kAllowUnconfirmed = 1U << 30;

// Returns whether the reply tells a client which shards exist. Such a command needs the lease, so
// that it lists every shard that has taken slots.
bool lists_shards(const commands::CommandSpec& spec);

// Returns false for a command that only concerns the client's own connection.
bool shows_node_state(const commands::CommandSpec& spec);

class ClientAuthorization {
 public:
  enum class Decision : std::uint8_t {
    kProceed,  // Check the permissions of get_user(), and execute.
    kConfirm,  // Confirm the users, call record_confirmation() and decide the same request again.
    kRefuse,
  };

  // `directory` must outlive this object. The client is unauthenticated until reset().
  explicit ClientAuthorization(const UserDirectory& directory) : directory_(directory) {}

  // Returns null until the client has authenticated.
  const User* get_user() const { return user_; }
  const std::string& get_user_name() const { return user_name_; }

  // Returns whether the client has a user, and no outdated users can have admitted it.
  bool is_admission_confirmed() const {
    return user_ != nullptr && unconfirmed_admission_time_ < directory_.get_confirmed_time();
  }

  // Makes the client the default user if that needs no password, and otherwise unauthenticated.
  void reset(MonotonicTime now);
  // Returns false, and changes nothing, unless the user is enabled and accepts `password`.
  bool authenticate(std::string_view name, std::string_view password, MonotonicTime now);
  // Follows UserDirectory::set_users(). Returns false if the client's user was deleted. A client
  // whose credential turns out to have been revoked before it was used becomes unauthenticated.
  bool refresh_user();
  // Makes the client the user that a gateway has authenticated, or unauthenticated if this node has
  // no such user.
  void adopt_user(std::string_view name, std::uint64_t id);

  // If true, decide_request() would return kProceed.
  bool may_proceed(std::uint32_t flags, MonotonicTime now) const {
    return (flags & kNeedsConfirmation) == 0 && directory_.has_lease(now);
  }
  // `transaction_flags` is set for EXEC, to the union of the flags of the queued commands.
  Decision decide_request(const commands::CommandSpec& spec, commands::Arguments arguments,
                          std::optional<std::uint32_t> transaction_flags, MonotonicTime now);
  // Returns whether the client may see the node's state even if the users are outdated.
  bool may_diagnose_unconfirmed() const { return may_diagnose_unconfirmed(user_name_); }
  // After kConfirm, returns how long the request may wait.
  Duration get_confirmation_timeout() const { return confirmation_timeout_; }
  void record_confirmation(bool is_confirmed, MonotonicTime now);

 private:
  // Returns whether `name` is the default user, and the last known users admit everyone as that.
  bool is_public_user(std::string_view name) const;
  bool may_diagnose_unconfirmed(std::string_view name) const {
    return !directory_.has_peer_tls() && is_public_user(name);
  }
  void set_user(const User* user);

  const UserDirectory& directory_;
  const User* user_ = nullptr;
  std::string user_name_{kDefaultUserName};
  std::uint64_t user_id_ = 0;
  // The client was admitted by users that may have been outdated at this time.
  std::optional<MonotonicTime> unconfirmed_admission_time_;
  Duration confirmation_timeout_{};
  // The waiting request needs the outcome of its own confirmation, and not only a lease.
  bool needs_outcome_ = false;
  bool was_confirmed_ = false;  // This is the outcome of the last confirmation.
  MonotonicTime next_renewal_time_ = MonotonicTime::min();
};

}  // namespace keelkv::server
