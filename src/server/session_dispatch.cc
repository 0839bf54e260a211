#include "commands/script_engine.h"
#include "server/client_port.h"
#include "server/session.h"

namespace keelkv::server {

using commands::Arguments;
using commands::CommandSpec;

namespace {

constexpr std::uint32_t kWriteFlags = commands::kWrite | commands::kMayWrite;

bool has_single_key(const CommandSpec& spec) {
  return spec.keys.first == 1 && spec.keys.last == 1 && !spec.has_movable_keys();
}

}  // namespace

bool merge_key_slots(const CommandSpec& spec, Arguments arguments, std::optional<Slot>& slot) {
  const auto merge_slot = [&](std::uint32_t index) {
    const Slot key_slot = get_key_slot(arguments[index]);
    return std::exchange(slot, key_slot).value_or(key_slot) == key_slot;
  };
  if (has_single_key(spec)) return merge_slot(1);
  return !spec.has_keys() ||
         std::ranges::all_of(commands::get_key_indexes(spec, arguments), merge_slot);
}

bool Session::execute_request(const CommandSpec* spec, Arguments arguments,
                              const store::KeyLocation* first_key, MonotonicTime& now) {
  is_request_deferred_ = false;
  const std::size_t reply_begin = reply_.get_position();
  last_request_time_ = now;
  last_command_ = spec;
  const bool was_executed =
      spec == nullptr ? reject_request(nullptr, get_command_table().describe_rejection(arguments))
                      : dispatch_request(*spec, arguments, first_key);
  if (is_request_deferred_) [[unlikely]] {
    return false;
  }
  now = MonotonicClock::now();
  if (was_executed) [[likely]] {
    record_call(*spec, arguments, reply_begin, now - last_request_time_);
  } else if (reply_.get_bytes_since(reply_begin).starts_with('-')) {
    port_.get_statistics().record_error(reply_.get_bytes_since(reply_begin + 1));
    if (spec != nullptr) ++port_.get_statistics().commands[spec->index].rejected_count;
  }
  finish_request(reply_begin);
  port_.serve_blocked_sessions();
  return true;
}

bool Session::dispatch_request(const CommandSpec& spec, Arguments arguments,
                               const store::KeyLocation* first_key) {
  if (user_ == nullptr || !user_->is_unrestricted() || has_subscriptions()) [[unlikely]] {
    if (const auto error = check_session_state(spec, arguments)) {
      return reject_request(&spec, *error);
    }
  }
  if (port_.has_client_pause()) [[unlikely]] {
    const bool is_exec = command_queue_ && spec.name == "exec";
    const bool is_write = ((is_exec ? command_queue_->flags : spec.flags) & kWriteFlags) != 0;
    is_request_deferred_ = port_.is_paused_for(is_write);
    if (is_request_deferred_) return false;
  }
  shard::Request request{.located_key = first_key};
  std::optional<Slot>& slot = request.slot;
  if (first_key != nullptr && has_single_key(spec)) [[likely]] {
    slot = first_key->table;
  } else if (!merge_key_slots(spec, arguments, slot)) {
    return reject_request(&spec, kCrossSlotError);
  }
  has_used_key_ |= slot.has_value();
  if (spec.has_flag(commands::kChannelKeys) && slot && !port_.owns_slot(*slot)) [[unlikely]] {
    return reject_request(&spec, port_.describe_refusal(slot));
  }
  if (command_queue_ && !spec.has_flag(kNotQueued)) return queue_command(spec, arguments, slot);
  if (spec.handler != nullptr) [[likely]] {
    return execute_data_command(spec, arguments, request);
  }
  commands::execute_session_command(spec, *this, arguments, reply_);
  // A message must not overtake the writes that this client sent before it.
  if (port_.get_queued_message_count() > 0) {
    held_message_bytes_ += port_.publish_queued_messages(last_dependency_);
  }
  return true;
}

bool Session::reject_request(const CommandSpec* spec, std::string_view error) {
  if (command_queue_ && spec != nullptr && spec->name == "exec") {
    command_queue_.reset();
    clear_watches();
    reply_.write_error(fmt::format("EXECABORT Transaction discarded because of: {}", error));
    return false;
  }
  if (command_queue_) command_queue_->has_rejected_command = true;
  reply_.write_error(error);
  return false;
}

std::optional<std::string> Session::check_session_state(const CommandSpec& spec,
                                                        Arguments arguments) {
  if (auto error = check_permissions(spec, arguments)) return error;
  if (has_subscriptions() && !reply_.is_resp3() && !spec.has_flag(kAllowSubscribed)) {
    return fmt::format(
        "ERR Can't execute '{}': only (P|S)SUBSCRIBE / (P|S)UNSUBSCRIBE / PING / QUIT / RESET are "
        "allowed in this context",
        spec.name);
  }
  return std::nullopt;
}

std::optional<std::string> Session::check_permissions(const CommandSpec& spec,
                                                      Arguments arguments) {
  if (spec.has_flag(commands::kNoAuth)) return std::nullopt;
  if (user_ == nullptr) return "NOAUTH Authentication required.";
  const std::optional<Denial> denial = user_->check_request(spec, arguments);
  if (!denial) return std::nullopt;
  port_.get_acl_log().add_denial(*denial, user_name_, info_.address);
  return describe_denial(*denial, user_name_);
}

// Returns false, because the command is counted when EXEC runs it.
bool Session::queue_command(const CommandSpec& spec, Arguments arguments,
                            std::optional<Slot> slot) {
  CommandQueue& queue = *command_queue_;
  if (spec.has_flag(commands::kNoMulti)) {
    return reject_request(
        &spec, fmt::format("ERR Command '{}' not allowed inside a transaction", spec.name));
  }
  if (queue.memory_bytes > port_.get_settings().max_request_bytes) {
    return reject_request(&spec, fmt::format("ERR transaction exceeds {} bytes",
                                             port_.get_settings().max_request_bytes));
  }
  // Clients expect the redirection in the reply to the first command with a key.
  if (slot && !spec.has_flag(commands::kChannelKeys) &&
      !admit(make_shard_request(spec.flags, slot))) {
    if (!is_request_deferred_) queue.has_rejected_command = true;
    return false;
  }
  if (slot && std::exchange(queue.slot, slot).value_or(*slot) != *slot) {
    queue.has_several_slots = true;
  }
  queue.flags |= spec.flags;
  queue.commands.push_back({&spec, OwnedArguments(arguments)});
  queue.memory_bytes += queue.commands.back().arguments.get_memory_bytes();
  reply_.write_raw("+QUEUED\r\n");
  return false;
}

// `request` has its slot and its located key. It is completed in place, because a copy would stall
// on the narrower stores.
bool Session::execute_data_command(const CommandSpec& spec, Arguments arguments,
                                   shard::Request& request) {
  const std::optional<Slot>& slot = request.slot;
  request.access = select_access(spec.flags, slot.has_value());
  if (!slot && may_run_on_replica(spec, arguments)) request.access = shard::Access::kReplicaRead;
  if (!admit(request)) [[unlikely]] {
    return false;
  }
  if (spec.has_flag(commands::kDenyOom) && is_memory_limit_reached()) [[unlikely]] {
    return reject_request(&spec, kOutOfMemoryError);
  }
  // After WATCH, an older version of a key would hide a write that precedes the watch.
  request.may_read_committed =
      (spec.flags & (commands::kReadOnly | commands::kBlocking | kWriteFlags)) ==
          commands::kReadOnly &&
      (spec.categories & commands::kScriptingCategory) == 0 && watched_keys_.empty() &&
      port_.get_node().configuration.server.read_committed_version;
  execute_transaction(
      request, [&](store::Transaction& transaction) { run_handler(spec, arguments, transaction); });
  if (blocking_request_) [[unlikely]] {
    start_blocking(spec, arguments, slot);
  }
  return true;
}

void Session::run_handler(const CommandSpec& spec, Arguments arguments,
                          store::Transaction& transaction) {
  if (spec.keys.first == 1) port_.get_hot_keys().record_access(arguments[1]);
  first_command_message_index_ = port_.get_queued_message_count();
  commands::CommandContext context{transaction, arguments, reply_, *this};
  commands::execute_command(spec, context);
}

void Session::execute_nested_command(const CommandSpec& spec, Arguments arguments,
                                     store::Transaction* transaction) {
  const std::size_t reply_begin = reply_.get_position();
  is_in_nested_command_ = true;
  if (spec.handler != nullptr) {
    run_handler(spec, arguments, *transaction);
  } else {
    commands::execute_session_command(spec, *this, arguments, reply_);
  }
  is_in_nested_command_ = false;
  // The enclosing command is timed as a whole.
  port_.record_call(spec, reply_.get_bytes_since(reply_begin), Duration::zero());
}

shard::Access Session::select_access(std::uint32_t flags, bool has_slot) const {
  if (has_slot) [[likely]] {
    if ((flags & kWriteFlags) != 0) return shard::Access::kWrite;
    return is_read_only_ ? shard::Access::kReplicaRead : shard::Access::kRead;
  }
  // A command without keys addresses this copy, so a replica answers it. The exception is a client
  // that connected while the copy was the primary, and may rely on that.
  const bool is_replica = port_.get_role() == shard::Role::kReplica;
  if (is_replica && (flags & commands::kWrite) == 0 &&
      (is_read_only_ || info_.created_at > port_.get_demotion_time())) {
    return shard::Access::kReplicaRead;
  }
  return (flags & kWriteFlags) != 0 ? shard::Access::kWrite : shard::Access::kRead;
}

// Returns whether this copy is a replica that answers a command without keys even for a client
// that connected while it was the primary.
bool Session::may_run_on_replica(const CommandSpec& spec, Arguments arguments) const {
  if (port_.get_role() != shard::Role::kReplica) return false;
  // Clients continue a scan on the node that began it, which still has every key that it had then.
  if (spec.name == "scan") return arguments[1] != "0";
  // Some clients send these to every node. The others must first learn that the primary changed.
  return spec.name.starts_with("script|") &&
         std::max(info_.created_at, info_.role_refusal_time) > port_.get_demotion_time();
}

// No MOVED can answer a command without keys. CLUSTERDOWN makes a client fetch the topology again,
// whereas redis-py would repeat READONLY for as long as it sends no other command.
std::string Session::describe_refusal(std::optional<Slot> slot) {
  std::string error = port_.describe_refusal(slot);
  if (error != kReadOnlyError) return error;
  info_.role_refusal_time = MonotonicClock::now();
  if (is_read_only_ && port_.get_demotion_time() == MonotonicTime::min()) return error;
  return "CLUSTERDOWN This node is not the primary of its shard; nothing was executed";
}

bool Session::admit(const shard::Request& request) {
  if (port_.may_serve_slot(request.slot)) [[likely]] {
    const shard::Admission admission = get_shard().admit(gate_, request);
    if (admission == shard::Admission::kExecute) [[likely]] {
      return true;
    }
    is_request_deferred_ = admission == shard::Admission::kWait;
  }
  if (!is_request_deferred_) reply_.write_error(describe_refusal(request.slot));
  return false;
}

void Session::write_refusal(std::string& output, std::optional<Slot> slot) {
  const std::string error = describe_refusal(slot);
  port_.get_statistics().record_error(error);
  resp::ReplyWriter(output).write_error(error);
}

shard::Shard& Session::get_shard() const { return *port_.find_shard(); }

void Session::finish_transaction(const shard::Dependency& dependency) {
  if (get_shard().has_postponed_request()) [[unlikely]] {
    port_.discard_queued_messages(0);
    admit(*get_shard().take_postponed_request());
    return;
  }
  if (dependency.wrote_record) port_.get_copy().update_memory_accounting();
  if (dependency.lsn != 0 &&
      (dependency.term_id != last_dependency_.term_id || dependency.lsn > last_dependency_.lsn)) {
    last_dependency_ = {dependency.lsn, dependency.term_id, dependency.wrote_record};
  }
  if (port_.get_queued_message_count() > 0) [[unlikely]] {
    held_message_bytes_ += port_.publish_queued_messages(dependency);
  }
}

void Session::finish_request(std::size_t reply_begin) {
  if (reply_mode_ == ReplyMode::kOn) [[likely]] {
    return;
  }
  discard_muted_reply(reply_begin);
  if (is_blocked() || is_suspended_ || reply_mode_ == ReplyMode::kOff) return;
  reply_mode_ = reply_mode_ == ReplyMode::kSkipNext ? ReplyMode::kSkipCurrent : ReplyMode::kOn;
}

void Session::discard_muted_reply(std::size_t reply_begin) {
  if (last_command_ == nullptr || !last_command_->has_flag(kIgnoresReplyMode)) {
    reply_.truncate(reply_begin);
  }
}

void Session::record_call(const CommandSpec& spec, Arguments arguments, std::size_t reply_begin,
                          Duration duration) {
  port_.record_call(spec, reply_.get_bytes_since(reply_begin), duration);
  const RuntimeSettings& settings = port_.get_settings();
  if (duration < settings.slow_log_threshold) [[likely]] {
    return;
  }
  // The arguments of a command flagged kSkipSlowLog can hold a password.
  const Arguments logged_arguments =
      spec.has_flag(commands::kSkipSlowLog) ? arguments.first(1) : arguments;
  port_.get_slow_log().add_entry({.time = get_unix_milliseconds(),
                                  .duration = duration,
                                  .client_address = info_.address,
                                  .client_name = info_.name},
                                 logged_arguments, settings.slow_log_max_entry_count);
}

const commands::CommandTable& Session::get_command_table() const {
  return port_.get_node().commands;
}

commands::ScriptEngine& Session::get_script_engine() {
  return port_.get_worker().get_script_engine();
}

void Session::publish_keyspace_event(commands::EventClass /*event_class*/, std::string_view event,
                                     std::string_view key) {
  port_.queue_keyspace_event(event, key);
}

std::optional<std::string> Session::check_script_command(const CommandSpec& spec,
                                                         Arguments arguments) {
  if (const auto error = check_permissions(spec, arguments)) {
    return "ERR ACL failure in script: " + error->substr(error->find(' ') + 1);
  }
  const auto is_admitted = [&](std::optional<Slot> slot) {
    const auto access = spec.has_flag(kWriteFlags) ? shard::Access::kWrite : shard::Access::kRead;
    return get_shard().admit_script_command({access, slot}) == shard::Admission::kExecute;
  };
  const auto is_key_admitted = [&](std::uint32_t index) {
    return is_admitted(get_key_slot(arguments[index]));
  };
  // A record is atomic across the slots of its shard, so a script may use undeclared keys of any.
  if ((spec.handler != nullptr && !spec.has_keys() && !is_admitted(std::nullopt)) ||
      !std::ranges::all_of(commands::get_key_indexes(spec, arguments), is_key_admitted)) {
    return std::string(commands::kNonLocalKeyError);
  }
  port_.record_call(spec, {}, Duration::zero());
  return std::nullopt;
}

bool Session::is_memory_limit_reached() const {
  return std::cmp_greater_equal(port_.get_node().data_bytes.load(std::memory_order_relaxed),
                                port_.get_settings().max_memory_bytes);
}

void Session::discard_command_messages() {
  port_.discard_queued_messages(first_command_message_index_);
}

}  // namespace keelkv::server
