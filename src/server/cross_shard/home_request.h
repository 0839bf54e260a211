#pragma once

#include <optional>
#include <span>
#include <vector>

#include "commands/command_context.h"
#include "server/cross_shard/key_owners.h"
#include "server/executor/atomic_request.h"

namespace keelkv::server::cross_shard {

// Represents the client's request within the arguments of EXECUTE, which must outlive it.
class HomeRequest {
 public:
  // Throws CommandError if the arguments are malformed, or the user may not send the request.
  explicit HomeRequest(const commands::CommandContext& context);
  HomeRequest(const HomeRequest&) = delete;
  HomeRequest& operator=(const HomeRequest&) = delete;

  const ExecuteRequest& get_header() const { return header_; }
  const AtomicRequest& get_atomic_request() const { return request_; }
  // These omit the IDEMPOTENT of a block.
  std::span<const PlannedCommand> get_planned_commands() const { return planned_commands_; }
  const KeyOwners& get_owners() const { return owners_; }
  // Returns the keys, and the token, that the plan expects on the home.
  std::span<const std::string_view> get_home_keys() const { return home_keys_; }

 private:
  void parse_commands(const commands::CommandContext& context);
  void check_command(commands::Environment& environment, const commands::CommandSpec& spec,
                     commands::Arguments arguments) const;
  void locate_keys(const commands::CommandSpec& spec, commands::Arguments arguments,
                   const PlannedCommand& plan);

  const ExecuteRequest header_;
  CommandQueue queue_;
  std::optional<TokenRequest> token_;
  std::span<const PlannedCommand> planned_commands_;
  AtomicRequest request_;
  KeyOwners owners_;
  std::vector<std::string_view> home_keys_;
  std::vector<std::string_view> remotely_written_keys_;
};

}  // namespace keelkv::server::cross_shard
