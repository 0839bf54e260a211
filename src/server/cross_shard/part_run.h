#pragma once

#include <map>
#include <vector>

#include "commands/command_context.h"
#include "server/cross_shard/participant_messages.h"
#include "store/dry_run.h"

namespace keelkv::server {
class Session;
}

namespace keelkv::server::cross_shard {

// Calls `action` with the session of the request, which may be running on another thread.
void use_session(const commands::CommandContext& context, absl::FunctionRef<void(Session&)> action);
// Returns whether the primary of `session` serves `slot`, which is then not frozen.
bool serves_slot(const Session& session, Slot slot);

// Runs the steps that PREPARE and READ share. A step that returns false has set the refusal of the
// result, or has made the transaction wait.
class PartRun {
 public:
  struct KeyUse {
    std::string_view name;  // This is the client's name, also of a token.
    bool may_write = false;
    bool is_exclusive = false;
  };

  // Throws CommandError unless the words of the request are valid commands that its user may run.
  PartRun(commands::CommandContext& context, const PartWork& work);

  PartResult& get_result() { return result_; }
  const std::map<store::KeyName, KeyUse>& get_keys() const { return keys_; }
  KeyUse& add_key(std::string_view name);
  bool has_writing_command() const;
  bool refuse(PartRefusal refusal, std::string_view key);

  bool check_slots();
  // Deletes the keys that have expired, and checks the watches.
  bool open_keys();
  bool export_keys();
  // Sets the error of the result if the shard takes no such writes now.
  void check_write_limits();
  // Runs the commands and undoes them, unless the result has an error or a broken watch.
  bool run_commands();

  store::DryRun::Writes& get_writes() { return writes_; }
  std::vector<KeyspaceEvent>& get_events() { return events_; }

 private:
  struct Command {
    const commands::CommandSpec* spec = nullptr;
    commands::Arguments arguments;
  };

  void add_command(commands::Arguments arguments);
  void set_error(commands::Outcome outcome, std::string_view error);
  void keep_writes(store::DryRun::Writes writes);

  commands::CommandContext& context_;
  const PartWork& work_;
  std::vector<Command> commands_;
  std::map<store::KeyName, KeyUse> keys_;
  PartResult result_;
  store::DryRun::Writes writes_;
  std::vector<KeyspaceEvent> events_;
};

}  // namespace keelkv::server::cross_shard
