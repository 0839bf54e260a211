#pragma once

#include <gtest/gtest.h>

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "commands/command_table.h"
#include "commands/environment.h"
#include "commands/script_engine.h"
#include "resp/reply_parser.h"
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
  std::optional<std::string> check_script_command(const CommandSpec& spec,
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
  // From the last blocking request.
  std::vector<std::string> blocked_keys;
  std::int64_t blocking_timeout_ms = 0;
  std::vector<std::string> replacement_arguments;
};

// Runs each command as one transaction. For every write it also checks that undoing it restores the
// previous digest, and that a replica that applies its effects reaches the new one.
class CommandTest : public testing::Test {
 protected:
  // Returns resp::format_reply() of the reply, or "blocked". `line` is an inline command, so
  // arguments with spaces need quotes.
  std::string execute(std::string_view line);
  std::string execute_arguments(const std::vector<std::string>& arguments);
  // Returns nullopt if the command blocked.
  std::optional<resp::Reply> execute_for_reply(const std::vector<std::string>& arguments);

  // Returns and clears the keyspace events.
  std::vector<std::string> take_events();

  FakeEnvironment environment_;
  resp::Protocol protocol_ = resp::Protocol::kResp2;
  UnixMilliseconds now_ms_ = 1'800'000'000'000;
  // Executes on the replica, read-only, instead of the primary.
  bool uses_replica_ = false;
  // The size of the last command's log record.
  std::size_t effects_bytes_ = 0;

 private:
  void verify_effects(const std::string& effects, std::uint64_t previous_digest);

  store::Database primary_;
  store::Database replica_;
  Lsn lsn_ = 0;
};

}  // namespace keelkv::commands
