#include "server/executor/client_environment.h"

#include "base/injection.h"
#include "base/logging.h"
#include "commands/interruption.h"
#include "commands/script_engine.h"
#include "server/endpoint/cluster_dispatch.h"
#include "server/session.h"

namespace keelkv::server {

using commands::Arguments;
using commands::CommandSpec;
using commands::ScriptDenial;

namespace {

// Encoding a reply costs this many times as much as copying it.
constexpr std::size_t kReplyCostFactor = 4;

}  // namespace

ClientEnvironment::ClientEnvironment(Session& session)
    : RequestEnvironment(session.get_port_executor().get_settings().commands),
      session_(session),
      port_(session.get_port_executor()),
      reply_(session.get_reply()),
      watches_(port_.get_watches(), session.get_id()) {
  if (port_.get_context().offload_thread != nullptr) set_inline();
}

bool ClientEnvironment::must_refuse_keys() const {
  return port_.get_role() != shard::Role::kPrimary && !session_.is_read_only();
}

bool ClientEnvironment::request_blocking(commands::BlockingRequest request) {
  if (is_in_nested_command_) return false;
  if (!session_.may_run_slow_request()) throw commands::WorkLimitExceeded();
  const BlockedCommand* const command = session_.get_executor().find_blocked_command();
  if (command != nullptr && command->has_timed_out()) {
    reply_.write_null_array();
  } else {
    blocking_request_ = std::make_unique<commands::BlockingRequest>(std::move(request));
  }
  return true;
}

bool ClientEnvironment::is_blocking_retry() const {
  return session_.get_executor().find_blocked_command() != nullptr;
}

std::optional<std::string> ClientEnvironment::check_permissions(const CommandSpec& spec,
                                                                Arguments arguments) {
  return session_.check_permissions(spec, arguments);
}

std::optional<ScriptDenial> ClientEnvironment::check_script_command(const CommandSpec& spec,
                                                                    Arguments arguments) {
  using enum ScriptDenial::Cause;
  const std::optional<std::string> denial = check_permissions(spec, arguments);
  if (spec.is_audited) [[unlikely]] {
    session_.get_audit_record().add_command(spec, arguments, "script", denial.has_value());
  }
  if (denial) {
    return ScriptDenial{kPermission,
                        "ERR ACL failure in script: " + denial->substr(denial->find(' ') + 1)};
  }
  if (const auto error = check_nested_command(session_, spec, arguments)) {
    return ScriptDenial{kNonLocalKey, fmt::format("{}:{}", commands::kNonLocalKeyError,
                                                  error->substr(error->find(' ')))};
  }
  if (covers_keyspace(spec) && !move_checker_.admit_keyspace_call()) {
    get_shard().get_command_runner().set_postponed_request({});  // This undoes earlier writes.
    return ScriptDenial{kPortState, std::string(kMissedMoveError)};
  }
  const auto is_admitted = [&](std::optional<Slot> slot) {
    if (get_shard().has_record_observer()) [[unlikely]] {
      has_left_slot_ |= slot != session_.find_independent_slot() ||
                        !commands::uses_only_declared_keys(spec, arguments);
    }
    const auto access = spec.has_flag(kWriteFlags) ? shard::Access::kWrite : shard::Access::kRead;
    return get_shard().get_command_runner().admit_script_command({access, slot}) ==
           shard::Admission::kExecute;
  };
  const auto is_key_admitted = [&](std::uint32_t index) {
    const Slot slot = get_key_slot(arguments[index]);
    if (!get_shard().get_slot_ownership().is_owned(slot)) {
      // This undoes the whole request, which the endpoint repeats as a transaction across shards.
      if (session_.is_endpoint_session() && !admits_foreign_keys() &&
          get_shard().supports_transactions_across_shards()) {
        get_shard().get_command_runner().set_postponed_request({.slot = slot});
      }
      return admits_foreign_keys();
    }
    return !port_.get_locator().is_unverified(slot) && is_admitted(slot);
  };
  // A record is atomic across the slots of its shard, so a script may use undeclared keys of any.
  if ((spec.handler != nullptr && !spec.has_keys() && !is_admitted(std::nullopt)) ||
      !std::ranges::all_of(commands::get_key_indexes(spec, arguments), is_key_admitted)) {
    return ScriptDenial{kNonLocalKey, std::string(commands::kNonLocalKeyError)};
  }
  if (spec.handler != nullptr && spec.has_keys() && must_refuse_keys()) {
    record_refusal(Outcome::kUnavailable, kNotPrimaryError);
    return ScriptDenial{kPortState, std::string(kNotPrimaryError)};
  }
  port_.get_recorder().add_nested_call(spec, {});
  if (script_reads_) script_reads_->add_command(spec, arguments);
  return std::nullopt;
}

void ClientEnvironment::execute_nested_command(const CommandSpec& spec, Arguments arguments,
                                               store::Transaction* transaction) {
  const std::size_t reply_begin = reply_.get_position();
  is_in_nested_command_ = true;
  if (spec.handler != nullptr) {
    std::size_t byte_count = 0;
    for (const std::string_view argument : arguments) byte_count += argument.size();
    add_byte_work(byte_count);
    run_handler(spec, arguments, *transaction);
  } else if (const auto error = check_permissions(spec, arguments)) {
    // The user can change while the block's data commands run on another thread or node.
    reply_.write_error(*error);
  } else {
    commands::execute_session_command(spec, *this, arguments, reply_);
  }
  is_in_nested_command_ = false;
  const std::string_view reply = reply_.get_bytes_since(reply_begin);
  if (transaction == nullptr) return port_.get_statistics().record_call(spec.index, reply, {});
  port_.get_recorder().add_nested_call(spec, reply);
  add_work(1 + (kReplyCostFactor * reply.size() / commands::kBytesPerWorkUnit));
}

bool ClientEnvironment::check_watches(store::Transaction& transaction) {
  // Opening a key deletes it if it has expired, and makes the reply depend on its last write.
  for (const std::string& key : watches_.get_keys()) {
    if (!get_shard().get_slot_ownership().is_served(get_key_slot(key)) ||
        transaction.open_without_value(key).has_hidden_data()) {
      watches_.invalidate();
    }
  }
  watches_.set_ignores_writes(true);
  return !watches_.is_invalid();
}

bool ClientEnvironment::check_watched_key(store::Transaction& transaction, std::string_view key) {
  // This makes the reply depend on the key's last write, and waits for a lock.
  std::ignore = transaction.open_without_value(key);
  watches_.set_ignores_writes(true);
  return watches_.is_key_unchanged(key);
}

void ClientEnvironment::report_library_change() { port_.get_watches().record_shard_change(); }

void ClientEnvironment::handle_work_limit(std::size_t /*unit_count*/) {
  if (is_inline() && !reach_injection_point("bug_ignore_work_limit"))
    throw commands::WorkLimitExceeded();
}

// A worker cannot wait for the other copies, so a request that needs a reservation leaves it.
void ClientEnvironment::reserve_result_memory(std::size_t byte_count) {
  if (is_inline() && !port_.try_use_growth_allowance(byte_count)) {
    throw commands::WorkLimitExceeded();
  }
}

void ClientEnvironment::publish_keyspace_event(commands::EventClass /*event_class*/,
                                               std::string_view event, std::string_view key) {
  port_.get_outbox().add_keyspace_event(event, key);
}

void ClientEnvironment::log_command(std::string_view name) {
  log_warning("shard {}: executing {} for {}", get_shard().get_id(), name,
              session_.describe_for_log());
}

void ClientEnvironment::discard_command_messages() {
  port_.get_outbox().discard_messages(first_command_message_index_);
}

void ClientEnvironment::discard_attempt() {
  take_failure();
  blocking_request_.reset();
  port_.get_outbox().discard_messages(0);
  port_.get_recorder().discard_nested_calls();
  if (script_reads_) *script_reads_ = {};
  is_in_nested_command_ = false;
}

void ClientEnvironment::record_load_sample(std::string_view key) {
  port_.get_load_sampler().record_sample(key, session_.get_user_name());
}

}  // namespace keelkv::server
