#include "server/cross_shard/home_environment.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "base/injection.h"
#include "commands/script_engine.h"
#include "server/session.h"

namespace keelkv::server::cross_shard {
namespace {

using commands::Arguments;
using commands::CommandSpec;

// A script continues behind an undeclared key as if that were missing, so that one retry can export
// many. It gets an error after this many further calls.
constexpr std::size_t kMaxSpeculativeCallCount = 4096;
// This is that of ClientEnvironment.
constexpr std::size_t kReplyCostFactor = 4;

}  // namespace

HomeEnvironment::HomeEnvironment(RequestEnvironment& outer, resp::ReplyWriter& reply,
                                 const ExecuteRequest& request,
                                 std::span<const PlannedCommand> commands, const KeyOwners& owners,
                                 const SlotSet& owned_slots, store::ImportedKeys& imported)
    : RequestEnvironment(outer.get_settings()),
      outer_(outer),
      reply_(reply),
      request_(request),
      commands_(commands),
      owners_(owners),
      owned_slots_(owned_slots),
      imported_(imported),
      replies_(1),
      unused_keys_(request.undeclared_keys.begin(), request.undeclared_keys.end()) {
  if (outer.is_inline()) set_inline();
  set_remaining_work(0);
  outer.set_admits_foreign_keys(true);
  for (const PreparedPart& part : request.parts) replies_.emplace_back(part.replies);
}

HomeEnvironment::~HomeEnvironment() { outer_.set_admits_foreign_keys(false); }

void HomeEnvironment::execute_nested_command(const CommandSpec& spec, Arguments arguments,
                                             store::Transaction* transaction) {
  if (is_replaying_) return outer_.execute_nested_command(spec, arguments, transaction);
  if (command_index_ == 0) check_part_errors();
  const std::span<const ExecutorIndex> executors = commands_[command_index_++].key_executors;
  if (!unused_keys_.empty() && !executors.empty()) {
    for (const std::uint32_t index : commands::get_key_indexes(spec, arguments))
      unused_keys_.erase(arguments[index]);
  }
  const std::size_t reply_begin = reply_.get_position();
  if (spec.handler == nullptr) {
    outer_.execute_nested_command(spec, arguments, transaction);
  } else if (std::ranges::adjacent_find(executors, std::not_equal_to()) != executors.end()) {
    run_split_command(spec, arguments, executors, *transaction);
  } else if (executors.empty() || executors.front() == kHomeExecutor) {
    run_handler(spec, arguments, *transaction, reply_);
  } else {
    reply_.write_raw(take_first_reply(replies_[executors.front()]));
  }
  add_work(1);
  add_byte_work(kReplyCostFactor * (reply_.get_position() - reply_begin));
}

// A command such as WAIT must not suspend the session in the middle of EXECUTE.
void HomeEnvironment::use_session(absl::FunctionRef<void(Environment&)> action) {
  outer_.use_session([&](Environment& session) {
    ClientEnvironment& client = get_session(session).get_executor().get_environment();
    const absl::Cleanup restore_state = [&client,
                                         was_nested = client.exchange_in_nested_command(true)] {
      client.exchange_in_nested_command(was_nested);
    };
    action(session);
  });
}

void HomeEnvironment::check_part_errors() const {
  for (const PreparedPart& part : request_.parts) {
    if (part.error.empty()) continue;
    throw RequestAborted{Failure{.outcome = static_cast<Outcome>(part.outcome),
                                 .error = part.error,
                                 .discards_block = request_.is_block}};
  }
}

void HomeEnvironment::run_handler(const CommandSpec& spec, Arguments arguments,
                                  store::Transaction& transaction, resp::ReplyWriter& reply) {
  first_command_event_index_ = foreign_events_.size();
  is_in_script_ = (spec.categories & commands::kScriptingCategory) != 0;
  if (is_in_script_ && request_.is_block) {
    use_session([](Environment& session) {
      get_session(session).get_executor().get_environment().begin_command_messages();
    });
  }
  for (const std::string_view argument : arguments) add_byte_work(argument.size());
  commands::CommandContext context{transaction, arguments, reply, *this};
  commands::execute_command(spec, context);
}

void HomeEnvironment::run_split_command(const CommandSpec& spec, Arguments arguments,
                                        std::span<const ExecutorIndex> key_executors,
                                        store::Transaction& transaction) {
  std::string home_replies;
  resp::ReplyWriter writer(home_replies, reply_.get_protocol());
  for (const auto& [executor, words] : split_command(spec, arguments, key_executors)) {
    if (executor == kHomeExecutor) run_handler(spec, words, transaction, writer);
  }
  replies_[kHomeExecutor] = home_replies;
  const std::size_t reply_begin = reply_.get_position();
  merge_split_replies(
      spec, key_executors,
      [&](ExecutorIndex executor) { return take_first_reply(replies_[executor]); }, reply_);
  if (!spec.may_write() || !reply_.has_error_at(reply_begin)) return;
  // Such a command changes no key if it fails for one. A part cannot undo just one of its commands.
  if (!request_.is_block)
    throw RequestAborted{{}, std::string(reply_.get_bytes_since(reply_begin))};
  for (const std::uint32_t index : commands::get_key_indexes(spec, arguments))
    require_whole_key(arguments[index]);
}

void HomeEnvironment::require_whole_key(std::string_view name) {
  unused_keys_.erase(name);
  if (owned_slots_[get_key_slot(name)] || owners_.has_whole_export(name)) return;
  undeclared_keys_.emplace(name);
  // The further writes rest on a guess, and must not break the watches of other clients.
  imported_.hide_further_changes();
}

std::optional<commands::ScriptDenial> HomeEnvironment::check_script_command(const CommandSpec& spec,
                                                                            Arguments arguments) {
  if (!undeclared_keys_.empty() && ++speculative_call_count_ > kMaxSpeculativeCallCount) {
    return commands::ScriptDenial{commands::ScriptDenial::Cause::kNonLocalKey,
                                  std::string(commands::kNonLocalKeyError)};
  }
  if (auto denial = outer_.check_script_command(spec, arguments)) return denial;
  if (spec.has_flag(commands::kChannelKeys)) return std::nullopt;
  for (const std::uint32_t index : commands::get_key_indexes(spec, arguments))
    require_whole_key(arguments[index]);
  return std::nullopt;
}

void HomeEnvironment::publish_keyspace_event(commands::EventClass event_class,
                                             std::string_view event, std::string_view key) {
  if (owned_slots_[get_key_slot(key)])
    return outer_.publish_keyspace_event(event_class, event, key);
  foreign_events_.push_back({std::string(event), std::string(key)});
}

// Any other command is undone only for the size of its reply, and has then published nothing.
void HomeEnvironment::discard_command_messages() {
  foreign_events_.resize(first_command_event_index_);
  if (is_in_script_) outer_.discard_command_messages();
}

bool HomeEnvironment::check_watches(store::Transaction& transaction) {
  if (std::ranges::any_of(request_.parts, &PreparedPart::has_broken_watch) &&
      !reach_injection_point("bug_ignore_watch_of_part")) {
    return false;
  }
  if (!request_.checks_watches) return true;
  bool has_watches = false;
  use_session(
      [&](Environment& session) { has_watches = !get_session(session).get_watches().is_empty(); });
  return has_watches && outer_.check_watches(transaction);
}

void HomeEnvironment::record_token_replay() {
  is_replaying_ = true;
  outer_.record_token_replay();
}

}  // namespace keelkv::server::cross_shard
