// Defines what ACL SETUSER, ACL DELUSER and CONFIG SET mean. The node that receives such a command
// makes an edit from its arguments alone, and the controller applies that to the committed map.
#pragma once

#include "control/shared_state_policy.h"
#include "server/acl/user_table.h"

namespace keelkv::server {

control::Requester make_requester(const User& user, const commands::CommandSpec& spec);

// `arguments` follow the subcommand. Passwords leave this node only as hashes.
Result<control::EditSharedState> make_set_user_edit(commands::Arguments arguments);
Result<control::EditSharedState> make_delete_users_edit(commands::Arguments arguments);
Result<control::EditSharedState> make_set_parameters_edit(commands::Arguments arguments);

// Returns the seed of all hash tables, if the cluster has recorded one.
std::optional<std::uint64_t> find_hash_seed(const control::SharedTable& settings);
// Returns whether the cursors of `seed` are marked. The result alternates with each change of the
// cluster's seed.
bool has_marked_cursors(const control::SharedTable& settings, std::uint64_t seed);

struct HashSeed {
  std::uint64_t value = 0;
  bool is_secret = false;  // It is derived from a password.
};

// This entry of the settings table has the secret with which endpoints sign the tickets of routers.
inline constexpr std::string_view kTicketKeyName = "ticket-key";

class SharedStateEditor final : public control::SharedStatePolicy {
 public:
  // `codec` must outlive this object. `hash_seed` and `ticket_key` become those of a cluster that
  // has none yet.
  explicit SharedStateEditor(const UserCodec& codec, std::optional<HashSeed> hash_seed = {},
                             std::string ticket_key = {})
      : codec_(codec), hash_seed_(hash_seed), ticket_key_(std::move(ticket_key)) {}

  Status authorize_request(const control::ClusterMap& map,
                           const control::Requester& requester) const override;
  Result<std::vector<control::SharedEntry>> plan_edit(
      const control::ClusterMap& map, Lsn map_lsn,
      const control::EditSharedState& edit) const override;
  std::vector<control::SharedEntry> plan_missing_entries(
      const control::ClusterMap& map) const override;

 private:
  const UserCodec& codec_;
  const std::optional<HashSeed> hash_seed_;
  const std::string ticket_key_;
};

}  // namespace keelkv::server
