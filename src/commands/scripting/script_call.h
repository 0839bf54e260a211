#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "commands/command_context.h"

namespace keelkv::commands::scripting {

// The commands of one running script or function. Knows nothing about Lua.
class ScriptCall {
 public:
  // `flags` is a mask of ScriptFlag. Throws CommandError if they do not allow the script to start.
  // `reply_buffer` is reused between calls.
  ScriptCall(CommandContext& context, std::uint32_t flags, bool is_read_only_command,
             std::string& reply_buffer);

  // Returns the RESP reply, which is valid until the next command.
  std::string_view execute_request(Arguments arguments);

  Environment& get_environment() const { return context_.environment; }
  bool is_record_too_large() const;
  bool has_used_non_local_key() const { return has_used_non_local_key_; }

  // The protocol of the replies that the script receives.
  resp::Protocol protocol = resp::Protocol::kResp2;

 private:
  std::optional<std::string> find_refusal(const CommandSpec* spec, Arguments arguments);

  CommandContext& context_;
  std::string& reply_buffer_;
  bool is_read_only_;
  // A script that has started to write may finish.
  bool is_subject_to_memory_limit_;
  bool has_used_non_local_key_ = false;
};

}  // namespace keelkv::commands::scripting
