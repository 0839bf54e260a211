#include "server/executor/call_recorder.h"

namespace keelkv::server {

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

void CallRecorder::add_slow_log_entry(const commands::CommandSpec& spec,
                                      commands::Arguments arguments, Duration duration,
                                      const ClientInfo& client) {
  // The arguments of a command flagged kSkipSlowLog can hold a password.
  slow_log_.add_entry({.time = get_unix_milliseconds(),
                       .duration = duration,
                       .client_address = client.address,
                       .client_name = client.name},
                      spec.has_flag(commands::kSkipSlowLog) ? arguments.first(1) : arguments,
                      settings_.slow_log_max_entry_count);
}

}  // namespace keelkv::server
