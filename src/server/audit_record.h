// Collects the administrative commands of one request until its result is known.
// See journal/monitoring.md.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "commands/command_spec.h"

namespace keelkv::server {

// Returns the arguments after the command's name for the audit log. An argument is hidden unless
// its position and syntax show that it is no password, value or code.
std::string format_audit_arguments(const commands::CommandSpec& spec,
                                   commands::Arguments arguments);

class AuditRecord {
 public:
  AuditRecord(std::string user_name, std::string address)
      : user_name_(std::move(user_name)), address_(std::move(address)) {}
  AuditRecord(const AuditRecord&) = delete;
  AuditRecord& operator=(const AuditRecord&) = delete;
  // Logs the commands with the result "unknown", unless finish_request() has logged them.
  ~AuditRecord() { write_lines("unknown"); }

  // `context` is a constant that names what contains the command, or is empty. A command that the
  // record has already is ignored, because a request can be attempted several times.
  void add_command(const commands::CommandSpec& spec, commands::Arguments arguments,
                   std::string_view context = {}, bool is_denied = false);
  // A router may have sent the request to another endpoint before.
  void mark_as_resend() { is_resend_ = true; }
  // The request is logged only if it fails, or if `*last_command` is another command. A request
  // that does not fail sets `*last_command`, which must exist until finish_request().
  void skip_if_repeated(const commands::CommandSpec** last_command) {
    last_command_ = last_command;
  }
  // The user may not run the request's commands, so its lines are subject to a rate limit.
  void mark_as_unauthorized() { is_unauthorized_ = true; }

  // `reply` decides the result, because it is about to be muted or wrapped in another one.
  void set_original_reply(std::string_view reply);
  // `reply` is empty if the request was forwarded.
  void finish_request(std::string_view reply);
  // The request will be attempted again on another session.
  void discard_commands() { commands_.clear(); }

 private:
  struct Command {
    const commands::CommandSpec* spec = nullptr;
    std::string arguments;
    std::string_view context;
    bool is_denied = false;

    bool operator==(const Command&) const = default;
  };

  void write_lines(std::string_view result);

  const std::string user_name_;  // It is empty before authentication.
  const std::string address_;
  std::vector<Command> commands_;
  std::string original_reply_prefix_;
  bool is_resend_ = false;
  bool is_unauthorized_ = false;
  const commands::CommandSpec** last_command_ = nullptr;
};

}  // namespace keelkv::server
