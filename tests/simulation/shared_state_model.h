// This file defines a sequential model of the users and settings, and the history of what the
// system log committed.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "server/acl/user_table.h"
#include "simulation/scheduler.h"

namespace keelkv::simulation {

struct ModelUser {
  bool is_enabled = false;
  bool has_permissions = false;  // It may run every command on every key, or else nothing.
  std::set<std::string> password_hashes;

  static ModelUser describe(const server::User& user);
  bool accepts_password(const std::string& password) const;

  bool operator==(const ModelUser&) const = default;
};

struct ModelState {
  // This excludes the default user, which no request changes.
  std::map<std::string, ModelUser> users;
  std::map<std::string, std::string, std::less<>> parameters;
  std::uint32_t target_shard_count = 0;
  // This is how often a user of each name has been created.
  std::map<std::string, int> creation_counts;

  // Executes ACL SETUSER, ACL DELUSER, CONFIG SET or KEELKV RESHARD, and returns the number of
  // deleted users.
  std::size_t apply_request(const std::vector<std::string>& request);

  // Returns the user, unless it was created more than `max_creation_count` times.
  const ModelUser* find_user(const std::string& name, int max_creation_count) const;

  bool operator==(const ModelState&) const = default;
};

class SharedStateHistory {
 public:
  SharedStateHistory(Scheduler& scheduler, const server::UserCodec& codec)
      : scheduler_(scheduler), codec_(codec) {}

  // Checks that all nodes agree on the map at `lsn`, and that no unique value is written twice.
  void record_map(Lsn lsn, const control::ClusterMap& map);
  // A request that would have written this password hash or parameter value was refused.
  void record_refusal(const std::string& unique_value);

  Lsn get_last_lsn() const { return states_.rbegin()->first; }
  const ModelState& get_state(Lsn lsn) const { return std::prev(states_.upper_bound(lsn))->second; }
  // Returns the newest state from the one at `min_lsn` on that satisfies `predicate`, or nullptr.
  const ModelState* find_state(Lsn min_lsn,
                               const std::function<bool(const ModelState&)>& predicate) const;

 private:
  Scheduler& scheduler_;
  const server::UserCodec& codec_;
  std::map<Lsn, control::ClusterMap> maps_{{0, {}}};
  std::map<Lsn, ModelState> states_{{0, {}}};
  std::set<std::string> settled_values_;  // Each was written once, or refused.
};

}  // namespace keelkv::simulation
