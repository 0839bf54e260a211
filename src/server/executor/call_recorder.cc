#include "server/executor/call_recorder.h"

#include <absl/strings/escaping.h>

#include "commands/argument_parsing.h"
#include "commands/command_table.h"
#include "commands/slot_scope.h"

namespace keelkv::server {
namespace {

constexpr std::size_t kMaxMonitoredBytes = 64 * kKiB;

// IDEMPOTENT accepts only data commands, but a refused one, such as AUTH, is recorded too.
bool wraps_other_command(commands::Arguments arguments) {
  static const commands::CommandTable data_commands;
  if (arguments.size() <= 2) return false;
  std::size_t index = commands::is_keyword(arguments[2], "ex") ? 4 : 2;
  if (commands::is_keyword(arguments[2], "nostore")) index = 3;
  for (const std::string_view option : {"ifwatched", "pause"}) {
    if (index + 2 < arguments.size() && commands::is_keyword(arguments[index], option)) index += 2;
  }
  return index < arguments.size() &&
         data_commands.resolve_command(arguments.subspan(index)) == nullptr;
}

// Such a request has a binary header, and then any commands of the client.
bool is_transaction_message(const commands::CommandSpec& spec) {
  return commands::is_scoped_request(spec) && !spec.name.ends_with("-slots");
}

// The arguments of a command flagged kSkipSlowLog can hold a password. A scoped request
// appears as the client's command.
commands::Arguments hide_secrets(const commands::CommandSpec& spec, commands::Arguments arguments) {
  if (commands::is_scoped_request(spec)) {
    if (!is_transaction_message(spec)) return arguments.subspan(commands::kScopedCommandIndex);
    const bool has_command = arguments.size() >= 5 && !commands::is_keyword(arguments[3], "auth");
    return arguments.subspan(has_command ? 3 : 0, 2);
  }
  const bool may_have_password = spec.has_flag(commands::kSkipSlowLog) ||
                                 (spec.name == "idempotent" && wraps_other_command(arguments));
  return may_have_password ? arguments.first(1) : arguments;
}

}  // namespace

void LatencyHistory::add_event(std::int64_t duration_ms) {
  const std::int64_t time_seconds = get_unix_milliseconds() / 1000;
  if (samples.empty() || samples.back().time_seconds != time_seconds)
    samples.push_back({time_seconds});
  if (samples.size() > kMaxSampleCount) samples.pop_front();
  samples.back().duration_ms = std::max(samples.back().duration_ms, duration_ms);
  max_duration_ms = std::max(max_duration_ms, duration_ms);
  total_duration_ms += duration_ms;
  ++event_count;
}

void CallRecorder::record_rejection(const commands::CommandSpec* spec, std::string_view error) {
  statistics_.record_error(error);
  if (spec != nullptr) ++statistics_.commands[spec->index].rejected_count;
}

void CallRecorder::add_nested_call(const commands::CommandSpec& spec, std::string_view reply) {
  nested_calls_.push_back(spec.index);
  if (reply.starts_with('-')) nested_failures_.emplace_back(spec.index, reply);
}

void CallRecorder::discard_nested_calls() {
  nested_calls_.clear();
  nested_failures_.clear();
}

void CallRecorder::move_nested_calls() {
  for (const std::uint32_t index : nested_calls_)
    statistics_.record_call(index, {}, Duration::zero());
  for (const auto& [index, reply] : nested_failures_) statistics_.record_failure(index, reply);
  discard_nested_calls();
}

void CallRecorder::add_log_entries(const commands::CommandSpec& spec, commands::Arguments arguments,
                                   CallCost cost, const ClientInfo& client) {
  using enum CommandLogType;
  const auto add_entry = [&](CommandLogType type, std::int64_t value, std::size_t max_entry_count) {
    get_log(type).add_entry({.time = get_unix_milliseconds(),
                             .value = value,
                             .client_address = client.address,
                             .client_name = client.name},
                            hide_secrets(spec, arguments), max_entry_count);
  };
  if (cost.duration >= settings_.slow_log_threshold)
    add_entry(kSlow, cost.duration / 1us, settings_.slow_log_max_entry_count);
  if (cost.request_bytes > settings_.large_request_bytes)
    add_entry(kLargeRequest, cost.request_bytes, settings_.large_request_max_entry_count);
  if (cost.reply_bytes > settings_.large_reply_bytes)
    add_entry(kLargeReply, cost.reply_bytes, settings_.large_reply_max_entry_count);
  if (cost.duration >= settings_.latency_monitor_threshold)
    latency_history_.add_event(cost.duration / 1ms);
}

void CallRecorder::report_to_monitors(const commands::CommandSpec& spec,
                                      commands::Arguments arguments,
                                      const ClientInfo& client) const {
  if (spec.has_flag(commands::kAdmin) || is_transaction_message(spec)) return;
  const auto time = std::chrono::system_clock::now().time_since_epoch();
  std::string line = fmt::format("{}.{:06} [0 {}]", time / 1s, time % 1s / 1us, client.address);
  for (const std::string_view argument : hide_secrets(spec, arguments)) {
    if (line.size() + argument.size() > kMaxMonitoredBytes) {
      line += " ...";
      break;
    }
    line += fmt::format(" \"{}\"", absl::CHexEscape({argument.data(), argument.size()}));
  }
  send_to_monitors(line);
}

}  // namespace keelkv::server
