#pragma once

#include <string>

#include "commands/unchecked_environment.h"
#include "server/forwarding/protocol.h"

namespace keelkv::server {

class PortExecutor;

// Executes forwarded reads on the gateway's own copy, between two records of the log. All its reads
// share one budget of work. Precondition: each satisfies is_repeatable_read(), and was authorized.
class ReadRepeater final : private commands::UncheckedEnvironment<> {
 public:
  // `now_ms` is the time of the reads, such as the timestamp of the log's current entry.
  ReadRepeater(PortExecutor& port, resp::Protocol protocol, UnixMilliseconds now_ms,
               std::size_t max_reply_bytes = kMaxLoggedReplyBytes);

  // Returns the reply to the last command in `request_bytes`, which is valid until the next call.
  // It is empty if this copy cannot answer at once.
  std::string_view execute_read(std::string_view request_bytes);
  // Works like that for a parsed command, whose keys are in `slot`.
  std::string_view execute_read(const commands::CommandSpec& spec, commands::Arguments arguments,
                                std::optional<Slot> slot, const store::TimeBounds& bounds);

 private:
  // commands::Environment
  const commands::CommandTable& get_command_table() const override;
  commands::ScriptEngine& get_script_engine() override;
  void publish_keyspace_event(commands::EventClass /*event_class*/, std::string_view /*event*/,
                              std::string_view /*key*/) override {}
  void handle_work_limit(std::size_t unit_count) override;

  PortExecutor& port_;
  const UnixMilliseconds now_ms_;
  commands::CommandSettings settings_;
  std::string reply_buffer_;
  resp::ReplyWriter reply_;
};

}  // namespace keelkv::server
