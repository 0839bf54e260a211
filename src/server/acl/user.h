#pragma once

#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "commands/command_table.h"

namespace keelkv::server {

// Represents the cause of a refused request.
struct Denial {
  enum class Reason { kCommand, kKey, kChannel };

  Reason reason = Reason::kCommand;
  std::string object;  // This is the name of the command, key or channel.
};

// An ACL user: credentials, and the commands, keys and channels that it may use. A new user is
// disabled and may use nothing.
class User {
 public:
  // `table` must outlive the user.
  User(std::string name, const commands::CommandTable& table);

  // Builds a user from the output of describe_rules().
  static Result<User> parse(std::string name, std::string_view rules,
                            const commands::CommandTable& table);

  // Applies one ACL SETUSER rule. A failed call changes nothing.
  Status apply_rule(std::string_view rule);

  // Returns space-separated rules that rebuild this user. Passwords appear only as hashes.
  std::string describe_rules() const;
  std::string describe_command_rules() const;
  std::string describe_key_rules() const;
  std::string describe_channel_rules() const;

  const std::string& get_name() const { return name_; }
  // Tells this user apart from a deleted one that had the same name.
  std::uint64_t get_id() const { return id_; }
  void set_id(std::uint64_t id) { id_ = id; }
  const std::set<std::string>& get_password_hashes() const { return password_hashes_; }
  bool is_enabled() const { return is_enabled_; }
  bool accepts_any_password() const { return accepts_any_password_; }
  // `hash` is a result of hash_password(), or empty for a client that gave no password.
  bool accepts_password_hash(std::string_view hash) const;

  // If true, check_request() allows every request.
  bool is_unrestricted() const { return is_unrestricted_; }
  bool may_use_all_keys() const;

  bool may_run(const commands::CommandSpec& spec) const { return allowed_commands_[spec.index]; }

  // These two guard against clients that resend a write, or that lose a WATCH. The executor
  // enforces them, because they concern a whole transaction.
  bool requires_token() const { return requires_token_; }
  bool requires_watch() const { return requires_watch_; }
  bool has_write_requirement() const { return requires_token_ || requires_watch_; }
  // A gateway then sends no pop whose timeout has passed during a failover, because a client with
  // its own deadline would discard the element. It is off by default, because it turns another
  // site's failure into an error. See journal/restarted-blocking-timeout.md.
  bool refuses_late_pops() const { return refuses_late_pops_; }
  // Returns the rules that ACL GETUSER lists as flags.
  std::vector<std::string> list_flags() const;

  // `arguments` satisfy the arity of `spec`.
  std::optional<Denial> check_request(const commands::CommandSpec& spec,
                                      commands::Arguments arguments) const;

  // A subscription pattern must equal one of the user's patterns; a channel must match one.
  bool may_read_key(std::string_view key) const { return may_use_key(key, /*is_write=*/false); }
  bool may_use_channel(std::string_view channel, bool is_pattern) const;

 private:
  struct KeyPattern {
    std::string pattern;
    bool allows_write = true;

    bool operator==(const KeyPattern&) const = default;
  };

  bool apply_keyword_rule(std::string_view keyword);
  Status apply_prefixed_rule(std::string_view rule);
  Status apply_password_rule(std::string_view rule);
  Status apply_key_rule(std::string_view rule);
  Status apply_command_rule(std::string_view rule);
  void set_all_commands(bool is_allowed);
  bool may_use_key(std::string_view key, bool is_write) const;
  std::optional<Denial> check_keys(const commands::CommandSpec& spec,
                                   commands::Arguments arguments) const;
  std::optional<Denial> check_channels(const commands::CommandSpec& spec,
                                       commands::Arguments arguments) const;

  std::string name_;
  std::uint64_t id_ = 0;
  const commands::CommandTable* table_;
  bool is_enabled_ = false;
  bool accepts_any_password_ = false;
  bool is_unrestricted_ = false;
  bool requires_token_ = false;
  bool requires_watch_ = false;
  bool refuses_late_pops_ = false;
  std::set<std::string> password_hashes_;  // This is SHA-256, in lowercase hexadecimal.
  std::vector<KeyPattern> key_patterns_;   // describe_key_rules() omits the duplicates.
  std::set<std::string, std::less<>> channel_patterns_;
  std::vector<std::string> command_rules_;  // The first is "+@all" or "-@all".
  std::vector<bool> allowed_commands_;      // It is indexed by CommandSpec::index.
};

// Returns the SHA-256 hash in lowercase hexadecimal.
std::string hash_password(std::string_view password);

// Returns the bit of CommandSpec::categories that `name` stands for, in any letter case.
std::optional<std::uint32_t> find_acl_category(std::string_view name);

// Returns the error reply for `denial`.
std::string describe_denial(const Denial& denial, std::string_view user_name);

}  // namespace keelkv::server
