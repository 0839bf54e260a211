#include "server/executor/client_executor.h"

#include "base/injection.h"
#include "base/logging.h"
#include "commands/command_error.h"
#include "commands/interruption.h"
#include "commands/log_space.h"
#include "commands/script_engine.h"
#include "server/executor/forked_client_request.h"

namespace keelkv::server {

using commands::Arguments;
using commands::CommandSpec;

namespace {

// A session handler cannot leave the worker, so its arguments are limited instead.
constexpr std::size_t kMaxSubscriptionArgumentCount = 250'000;
constexpr std::size_t kMaxSessionArgumentCount = 20'000;
// Encoding a reply costs this many times as much as copying it.
constexpr std::size_t kReplyCostFactor = 4;

bool has_single_key(const CommandSpec& spec) {
  return spec.keys.first == 1 && spec.keys.last == 1 && !spec.has_movable_keys();
}

std::size_t get_max_argument_count(const CommandSpec& session_command) {
  if (session_command.has_flag(kHasToken)) return SIZE_MAX;
  return session_command.has_flag(commands::kPubSub) ? kMaxSubscriptionArgumentCount
                                                     : kMaxSessionArgumentCount;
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

ClientExecutor::ClientExecutor(PortExecutor& port, std::uint64_t id)
    : RequestEnvironment(port.get_settings().commands),
      port_(port),
      id_(id),
      authorization_(port.get_context().users),
      last_request_time_(port.read_clock()),
      output_(*this),
      watches_(port.get_watches(), id),
      info_{.created_at = last_request_time_} {
  port_.clients_.emplace_hint(port_.clients_.end(), id, this);
  if (port.get_context().offload_thread != nullptr) set_inline();
}

ClientExecutor::~ClientExecutor() {
  port_.get_offloader().detach_client(*this);
  port_.clients_.erase(id_);
}

void ClientExecutor::reset_execution_state() {
  command_queue_.reset();
  watches_.clear();
  get_reply().set_protocol(resp::Protocol::kResp2);
  output_.set_mode(ReplyMode::kOn);
  set_read_only(false);
  info_.name.clear();
  authorization_.reset(last_request_time_);
  handle_user_change();
}

bool ClientExecutor::authenticate(std::string_view name, std::string_view password) {
  if (!authorization_.authenticate(name, password, last_request_time_)) return false;
  handle_user_change();
  return true;
}

bool ClientExecutor::apply_users() {
  const bool user_exists = authorization_.refresh_user();
  if (get_user() == nullptr) handle_user_change();
  const auto may_stay_subscribed = [this](SubscriptionKind kind) {
    return std::ranges::all_of(get_subscriptions(kind), [&](const std::string& name) {
      return get_user() != nullptr &&
             get_user()->may_use_channel(name, kind == SubscriptionKind::kPattern);
    });
  };
  return user_exists && std::ranges::all_of(kSubscriptionKinds, may_stay_subscribed);
}

bool ClientExecutor::require_current_users(const CommandSpec& spec, Arguments arguments) {
  using Decision = ClientAuthorization::Decision;
  std::optional<std::uint32_t> transaction_flags;
  if (command_queue_ && spec.has_flag(kExecutesQueue)) transaction_flags = command_queue_->flags;
  const Decision decision =
      authorization_.decide_request(spec, arguments, transaction_flags, last_request_time_);
  if (decision == Decision::kConfirm) {
    is_request_deferred_ = is_suspended_ = true;
    port_.confirm_users(id_, authorization_.get_confirmation_timeout());
  } else if (decision == Decision::kRefuse) {
    std::optional<Slot> slot;
    if (get_user() != nullptr) merge_key_slots(spec, arguments, slot);
    reject_request(&spec, describe_unconfirmed_users(slot));
  }
  return decision == Decision::kProceed;
}

void ClientExecutor::handle_confirmation(bool is_confirmed) {
  authorization_.record_confirmation(is_confirmed, port_.read_clock());
  is_suspended_ = false;
  wake();
}

std::string ClientExecutor::describe_unconfirmed_users(std::optional<Slot> slot) const {
  std::string redirection = port_.get_router().describe_refusal(slot);
  if (redirection.starts_with("MOVED")) return redirection;
  return "CLUSTERDOWN This node cannot confirm that its users are current; nothing was executed";
}

bool ClientExecutor::execute_request(const CommandSpec* spec, Arguments arguments,
                                     const store::KeyLocation* first_key, MonotonicTime& now) {
  if (offloaded_duration_) [[unlikely]] {
    port_.get_recorder().record_duration(*spec, arguments, *std::exchange(offloaded_duration_, {}),
                                         info_);
    port_.serve_blocked_clients();
    return true;
  }
  is_request_deferred_ = false;
  const std::size_t reply_begin = get_reply().get_position();
  last_request_time_ = now;
  last_command_ = spec;
  const bool was_executed =
      spec == nullptr ? reject_request(nullptr, get_command_table().describe_rejection(arguments))
                      : dispatch_request(*spec, arguments, first_key);
  now = port_.read_clock();
  if (is_request_deferred_) [[unlikely]] {
    return false;
  }
  const std::string_view reply = get_reply().get_bytes_since(reply_begin);
  if (was_executed) [[likely]] {
    const Duration duration = now - last_request_time_;
    port_.get_statistics().record_call(spec->index, reply, duration);
    port_.get_recorder().record_duration(*spec, arguments, duration, info_);
  } else if (reply.starts_with('-')) {
    port_.get_recorder().record_rejection(spec, reply.substr(1));
  }
  finish_request(reply_begin);
  port_.serve_blocked_clients();
  return true;
}

[[gnu::always_inline]] inline bool ClientExecutor::dispatch_request(
    const CommandSpec& spec, Arguments arguments, const store::KeyLocation* first_key) {
  if (!authorization_.may_proceed(spec.flags, last_request_time_) || spec.has_flag(kExecutesQueue))
      [[unlikely]] {
    if (!require_current_users(spec, arguments)) return false;
  }
  if (get_user() == nullptr || !get_user()->is_unrestricted() || has_subscriptions()) [[unlikely]] {
    if (const auto error = check_client_state(spec, arguments)) {
      return reject_request(&spec, *error);
    }
  }
  if (port_.get_pause().is_active()) [[unlikely]] {
    const bool is_exec = command_queue_ && spec.has_flag(kExecutesQueue);
    const bool is_write = ((is_exec ? command_queue_->flags : spec.flags) & kWriteFlags) != 0;
    is_request_deferred_ = port_.get_pause().applies_to(is_write);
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
    return reject_request(&spec, port_.get_router().describe_refusal(slot));
  }
  if (spec.handler == nullptr && arguments.size() > get_max_argument_count(spec)) [[unlikely]] {
    return reject_request(&spec,
                          fmt::format("ERR '{}' has {} arguments, the limit is {}", spec.name,
                                      arguments.size(), get_max_argument_count(spec)));
  }
  if (command_queue_ && !spec.has_flag(kNotQueued)) return queue_command(spec, arguments, slot);
  if (spec.handler != nullptr) [[likely]] {
    return execute_data_command(spec, arguments, request);
  }
  commands::execute_session_command(spec, *this, arguments, get_reply());
  // A message must not overtake the writes that this client sent before it.
  if (!port_.get_outbox().is_empty()) {
    output_.add_message_bytes(port_.publish_messages(output_.get_last_dependency()));
  }
  return true;
}

bool ClientExecutor::reject_request(const CommandSpec* spec, std::string_view error) {
  if (command_queue_ && spec != nullptr && spec->has_flag(kExecutesQueue)) {
    command_queue_.reset();
    watches_.clear();
    get_reply().write_error(describe_discarded_block(error));
    return false;
  }
  if (command_queue_) command_queue_->has_rejected_command = true;
  get_reply().write_error(error);
  return false;
}

std::optional<std::string> ClientExecutor::check_client_state(const CommandSpec& spec,
                                                              Arguments arguments) {
  if (auto error = check_permissions(spec, arguments)) return error;
  if (has_subscriptions() && !get_reply().is_resp3() && !spec.has_flag(kAllowSubscribed)) {
    return fmt::format(
        "ERR Can't execute '{}': only (P|S)SUBSCRIBE / (P|S)UNSUBSCRIBE / PING / QUIT / RESET are "
        "allowed in this context",
        spec.name);
  }
  return std::nullopt;
}

std::optional<std::string> ClientExecutor::check_permissions(const CommandSpec& spec,
                                                             Arguments arguments) {
  if (spec.has_flag(commands::kNoAuth)) return std::nullopt;
  if (get_user() == nullptr) return "NOAUTH Authentication required.";
  const std::optional<Denial> denial = get_user()->check_request(spec, arguments);
  if (!denial) return std::nullopt;
  port_.get_acl_log().add_denial(*denial, get_user_name(), info_.address);
  return describe_denial(*denial, get_user_name());
}

// Returns false, because the command is counted when EXEC runs it.
bool ClientExecutor::queue_command(const CommandSpec& spec, Arguments arguments,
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
  queue.add_command(spec, arguments, slot);
  get_reply().write_raw("+QUEUED\r\n");
  return false;
}

// `request` has its slot and its located key. It is completed in place, because a copy would stall
// on the narrower stores.
[[gnu::always_inline]] inline bool ClientExecutor::execute_data_command(const CommandSpec& spec,
                                                                        Arguments arguments,
                                                                        shard::Request& request) {
  const std::optional<Slot>& slot = request.slot;
  request.access = access_policy_.select_access(spec.flags, slot.has_value());
  if (!slot && access_policy_.may_run_on_replica(spec, arguments))
    request.access = shard::Access::kReplicaRead;
  if (!admit(request)) [[unlikely]] {
    return false;
  }
  if (spec.has_flag(commands::kDenyOom) && is_memory_limit_reached()) [[unlikely]] {
    return reject_request(&spec, kOutOfMemoryError);
  }
  if (spec.has_flag(commands::kWrite) &&
      commands::is_refused_for_space(spec, get_log_space_level())) [[unlikely]] {
    return reject_request(&spec, commands::kLogSpaceError);
  }
  // After WATCH, an older version of a key would hide a write that precedes the watch.
  request.may_read_committed =
      (spec.flags & (commands::kReadOnly | commands::kBlocking | kWriteFlags)) ==
          commands::kReadOnly &&
      (spec.categories & commands::kScriptingCategory) == 0 && watches_.is_empty() &&
      port_.get_context().reads_committed_version;
  execute_atomically(request, {.spec = &spec, .arguments = arguments});
  if (blocking_request_) [[unlikely]] {
    start_blocking({.spec = &spec, .arguments = arguments}, slot);
  }
  return true;
}

void ClientExecutor::execute_atomically(const shard::Request& shard_request,
                                        const AtomicRequest& request) {
  if (is_request_slow_ || (request.is_block() && is_inline() && !request.is_repeatable()))
      [[unlikely]] {
    return offload_request(shard_request, request);
  }
  bool is_too_slow = false;
  const auto run_request = [&](store::Transaction& transaction) {
    const std::size_t reply_begin = get_reply().get_position();
    is_too_slow = false;
    set_remaining_work(get_settings().max_inline_work);
    try {
      if (request.is_single_command()) [[likely]] {
        run_handler(*request.spec, request.arguments, transaction);
      } else {
        run_atomic_request(request, transaction, get_reply(), *this);
      }
    } catch (const commands::WorkLimitExceeded&) {
      transaction.roll_back();
      get_reply().truncate(reply_begin);
      discard_attempt();
      is_too_slow = true;
    }
    if (output_.get_mode() != ReplyMode::kOn) [[unlikely]] {
      discard_muted_reply(reply_begin);
    }
  };
  shard::Dependency dependency;
  get_shard().execute(output_.get_gate(), shard_request, run_request, dependency);
  if (finish_transaction(dependency) && is_too_slow) [[unlikely]] {
    offload_request(shard_request, request);
  }
}

void ClientExecutor::handle_work_limit(std::size_t /*unit_count*/) {
  if (is_inline() && !reach_injection_point("bug_ignore_work_limit"))
    throw commands::WorkLimitExceeded();
}

void ClientExecutor::discard_attempt() {
  port_.get_outbox().discard_messages(0);
  port_.get_recorder().discard_nested_calls();
  blocking_request_.reset();
  is_in_nested_command_ = false;
}

void ClientExecutor::offload_request(const shard::Request& shard_request,
                                     const AtomicRequest& request) {
  // A fork always follows an attempt on the worker, which has checked the watches.
  if (const std::optional<shard::ForkKeys> keys = find_fork_keys(request)) {
    auto forked_request = std::make_shared<ForkedClientRequest>(*this, shard_request, request);
    if (finish_transaction(get_shard().start_fork(output_.get_gate(), shard_request, *keys,
                                                  std::move(forked_request)))) {
      is_request_deferred_ = is_suspended_ = true;
    }
    return;
  }
  is_request_deferred_ = is_request_slow_ = true;
  is_suspended_ = port_.get_offloader().try_start(*this, shard_request, request);
}

void ClientExecutor::finish_offloaded_request(
    const shard::Request& shard_request, const AtomicRequest& request, std::string& reply,
    Duration duration, const std::optional<shard::Dependency>& fork_dependency) {
  is_suspended_ = false;
  watches_.set_ignores_writes(false);
  wake();
  std::string& buffer = output_.get_gate().get_buffer();
  const std::size_t reply_begin = buffer.size();
  buffer.empty() ? buffer.swap(reply) : void(buffer += reply);
  if (output_.get_mode() != ReplyMode::kOn) discard_muted_reply(reply_begin);
  is_request_deferred_ = false;
  if (fork_dependency) {
    get_shard().hold_forked_reply(output_.get_gate(), shard_request, reply_begin, *fork_dependency);
    finish_transaction(*fork_dependency);
  } else {
    finish_transaction(get_shard().finish_offload(output_.get_gate(), shard_request, reply_begin));
    is_request_slow_ = is_request_deferred_;
  }
  if (blocked_command_) {
    if (!take_deferral()) blocked_command_->conclude_retry(reply_begin);
  } else if (!is_request_deferred_) {
    offloaded_duration_ = duration;
    port_.get_statistics().record_call(last_command_->index,
                                       get_reply().get_bytes_since(reply_begin), duration);
    if (request.is_block()) {
      command_queue_.reset();
      watches_.clear();
    }
    if (blocking_request_) start_blocking(request, shard_request.slot);
    finish_request(reply_begin);
  }
  // The shard is still finishing its forks, which an offloaded retry would interrupt.
  if (fork_dependency) return;
  // A command must have blocked before the replica applies the entries that could unblock it.
  get_shard().resume_after_offload();
  port_.serve_blocked_clients();
}

void ClientExecutor::repeat_offloaded_request() {
  is_suspended_ = false;
  watches_.set_ignores_writes(false);
  discard_attempt();
  wake();
}

[[gnu::always_inline]] inline void ClientExecutor::run_handler(const CommandSpec& spec,
                                                               Arguments arguments,
                                                               store::Transaction& transaction) {
  if (spec.keys.first == 1) port_.get_hot_keys().record_access(arguments[1]);
  begin_command_messages();
  commands::CommandContext context{transaction, arguments, get_reply(), *this};
  commands::execute_command(spec, context);
}

void ClientExecutor::execute_nested_command(const CommandSpec& spec, Arguments arguments,
                                            store::Transaction* transaction) {
  const std::size_t reply_begin = get_reply().get_position();
  is_in_nested_command_ = true;
  if (spec.handler != nullptr) {
    run_handler(spec, arguments, *transaction);
  } else {
    commands::execute_session_command(spec, *this, arguments, get_reply());
  }
  is_in_nested_command_ = false;
  const std::string_view reply = get_reply().get_bytes_since(reply_begin);
  if (transaction == nullptr) return port_.get_statistics().record_call(spec.index, reply, {});
  port_.get_recorder().add_nested_call(spec, reply);
  std::size_t byte_count = kReplyCostFactor * reply.size();
  for (const std::string_view argument : arguments) byte_count += argument.size();
  add_work(1 + (byte_count / commands::kBytesPerWorkUnit));
}

bool ClientExecutor::check_watches(store::Transaction& transaction) {
  // Opening a key deletes it if it has expired, and makes the reply depend on its last write.
  for (const std::string& key : watches_.get_keys()) {
    if (!get_shard().get_slot_ownership().is_served(get_key_slot(key)) ||
        transaction.open(key).has_hidden_data()) {
      watches_.invalidate();
    }
  }
  watches_.set_ignores_writes(true);
  return !watches_.is_invalid();
}

void ClientExecutor::defer_or_refuse(shard::Admission admission, std::optional<Slot> slot) {
  is_request_deferred_ = admission == shard::Admission::kWait;
  if (!is_request_deferred_) get_reply().write_error(access_policy_.describe_refusal(slot));
}

void ClientExecutor::write_refusal(std::string& output, std::optional<Slot> slot) {
  const std::string error = access_policy_.describe_refusal(slot);
  port_.get_statistics().record_error(error);
  resp::ReplyWriter(output).write_error(error);
}

[[gnu::always_inline]] inline bool ClientExecutor::finish_transaction(
    const shard::Dependency& dependency) {
  if (get_shard().has_postponed_request()) [[unlikely]] {
    discard_attempt();
    admit(*get_shard().take_postponed_request());
    return false;
  }
  if (dependency.wrote_record) port_.handle_write();
  output_.add_dependency(dependency);
  port_.get_recorder().count_nested_calls();
  if (!port_.get_outbox().is_empty()) [[unlikely]] {
    output_.add_message_bytes(port_.publish_messages(dependency));
  }
  return true;
}

inline void ClientExecutor::finish_request(std::size_t reply_begin) {
  is_request_slow_ = false;
  if (output_.get_mode() == ReplyMode::kOn) [[likely]] {
    return;
  }
  discard_muted_reply(reply_begin);
  if (!has_pending_request()) output_.advance_mode();
}

void ClientExecutor::discard_muted_reply(std::size_t reply_begin) {
  if (last_command_ == nullptr || !last_command_->has_flag(kIgnoresReplyMode)) {
    get_reply().truncate(reply_begin);
  }
}

bool ClientExecutor::request_blocking(commands::BlockingRequest request) {
  if (is_in_nested_command_) return false;
  if (blocked_command_ && blocked_command_->has_timed_out()) {
    get_reply().write_null_array();
  } else {
    blocking_request_ = std::make_unique<commands::BlockingRequest>(std::move(request));
  }
  return true;
}

void ClientExecutor::start_blocking(const AtomicRequest& request, std::optional<Slot> slot) {
  blocked_command_ = std::make_unique<BlockedCommand>(*this, *request.spec, request.arguments, slot,
                                                      *std::exchange(blocking_request_, nullptr));
}

void ClientExecutor::execute_blocked_command(const CommandSpec& spec, Arguments arguments,
                                             std::optional<Slot> slot) {
  const shard::Request request = make_shard_request(spec.flags, slot);
  if (const auto error = check_permissions(spec, arguments)) {
    get_reply().write_error(*error);
  } else if (!port_.get_context().users.has_lease(port_.read_clock())) {
    get_reply().write_error(describe_unconfirmed_users(slot));
  } else if (admit(request)) {
    execute_atomically(request, {.spec = &spec, .arguments = arguments});
  }
}

void ClientExecutor::finish_blocked_command(std::size_t reply_begin) {
  stop_blocking();
  finish_request(reply_begin);
}

void ClientExecutor::continue_blocked_command() {
  if (!has_due_retry()) return;
  blocked_command_->retry();
  port_.serve_blocked_clients();
}

void ClientExecutor::unblock(std::string_view error) {
  if (error.empty()) return blocked_command_->time_out();
  const std::size_t reply_begin = get_reply().get_position();
  get_reply().write_error(error);
  port_.get_statistics().record_error(error);
  finish_blocked_command(reply_begin);
  wake();
}

void ClientExecutor::suspend_request() {
  if (is_in_nested_command_) commands::throw_error("ERR Command not allowed inside a transaction");
  is_suspended_ = true;
}

void ClientExecutor::resume_request(absl::FunctionRef<void()> write_reply) {
  is_suspended_ = false;
  const std::size_t reply_begin = get_reply().get_position();
  try {
    write_reply();
  } catch (const commands::CommandError& error) {
    get_reply().write_error(error.what());
  }
  finish_request(reply_begin);
  wake();
}

void ClientExecutor::publish_keyspace_event(commands::EventClass /*event_class*/,
                                            std::string_view event, std::string_view key) {
  port_.get_outbox().add_keyspace_event(event, key);
}

std::optional<std::string> ClientExecutor::check_script_command(const CommandSpec& spec,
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
  port_.get_recorder().add_nested_call(spec, {});
  return std::nullopt;
}

std::string ClientExecutor::describe_for_log() const {
  return fmt::format("client {} at {} (user {:?})", id_, info_.address, get_user_name());
}

void ClientExecutor::log_command(std::string_view name) {
  log_warning("shard {}: executing {} for {}", get_shard().get_id(), name, describe_for_log());
}

bool ClientExecutor::is_memory_limit_reached() const {
  return port_.get_available_memory_bytes() == 0;
}

SpaceLevel ClientExecutor::get_log_space_level() const {
  // After each snapshot, this many records are allowed for writes such as EXPIRE.
  constexpr std::uint64_t kAllowedRecordCount = 50'000;
  const log::LogSession& session = get_shard().get_log_session();
  const log::SessionStatus& status = session.get_status();
  const bool has_allowance = status.space_level == SpaceLevel::kCritical &&
                             session.get_last_lsn() < status.snapshot.lsn + kAllowedRecordCount;
  return has_allowance ? SpaceLevel::kLow : status.space_level;
}

void ClientExecutor::discard_command_messages() {
  port_.get_outbox().discard_messages(first_command_message_index_);
}

}  // namespace keelkv::server
