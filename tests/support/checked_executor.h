#pragma once

#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "commands/command_table.h"
#include "commands/environment.h"
#include "commands/script_engine.h"
#include "store/database.h"

namespace keelkv::commands {

// Records what handlers ask of their session.
class FakeEnvironment : public Environment {
 public:
  FakeEnvironment() : Environment(settings) {}

  const CommandTable& get_command_table() const override;
  ScriptEngine& get_script_engine() override { return *script_engine; }
  void publish_keyspace_event(EventClass event_class, std::string_view event,
                              std::string_view key) override;
  bool request_blocking(BlockingRequest request) override;
  bool is_blocking_retry() const override { return is_retry; }
  std::optional<ScriptDenial> check_script_command(const CommandSpec& spec,
                                                   Arguments arguments) override;
  std::optional<std::string> check_permissions(const CommandSpec& spec,
                                               Arguments arguments) override;
  bool is_memory_limit_reached() const override { return is_memory_full; }

  CommandSettings settings{.enabled_event_classes = ~0U};
  std::unique_ptr<ScriptEngine> script_engine = std::make_unique<ScriptEngine>();
  bool can_block = true;
  bool is_retry = false;
  bool is_memory_full = false;
  // The user has no permission for this key.
  std::string denied_key = "denied";

  // Each is "event key".
  std::vector<std::string> events;
  // The last blocking request named these keys.
  std::vector<std::string> blocked_keys;
  std::int64_t blocking_timeout_ms = 0;
  std::vector<std::string> replacement_arguments;
};

// Executes each command as one transaction, without a server or a log. For every write it aborts
// unless these agree: the primary, a replica that applies the effects, the primary after undoing
// and replaying them, and a snapshot of the replica loaded into an empty database.
class CheckedExecutor {
 public:
  struct Options {
    resp::Protocol protocol = resp::Protocol::kResp2;
    UnixMilliseconds now_ms = 0;
    // Executes on the replica, read-only, instead of the primary.
    bool uses_replica = false;
    bool checks_snapshot = false;
  };

  struct Outcome {
    // This is RESP. It is empty if the command blocked.
    std::string reply;
    std::size_t effects_bytes = 0;
  };

  Outcome execute(Environment& environment, Arguments arguments, const Options& options);

 private:
  void verify_effects(const std::string& effects, std::uint64_t previous_digest,
                      Arguments arguments);
  void verify_snapshot(Arguments arguments);

  store::Database primary_;
  store::Database replica_;
  Lsn lsn_ = 0;
};

}  // namespace keelkv::commands
