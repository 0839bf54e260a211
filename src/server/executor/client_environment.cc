#include "server/executor/client_environment.h"

#include "base/injection.h"
#include "base/logging.h"
#include "commands/interruption.h"
#include "commands/script_engine.h"

namespace keelkv::server {

using commands::Arguments;
using commands::CommandSpec;

namespace {

// Encoding a reply costs this many times as much as copying it.
constexpr std::size_t kReplyCostFactor = 4;

}  // namespace

ClientEnvironment::ClientEnvironment(PortExecutor& port, std::uint64_t id)
    : RequestEnvironment(port.get_settings().commands), ClientState(port, id) {
  if (port.get_context().offload_thread != nullptr) set_inline();
}

std::optional<std::string> ClientEnvironment::check_permissions(const CommandSpec& spec,
                                                                Arguments arguments) {
  if (spec.has_flag(commands::kNoAuth)) return std::nullopt;
  if (get_user() == nullptr) return "NOAUTH Authentication required.";
  const std::optional<Denial> denial = get_user()->check_request(spec, arguments);
  if (!denial) return std::nullopt;
  get_port_executor().get_acl_log().add_denial(*denial, get_user_name(), get_info().address);
  return describe_denial(*denial, get_user_name());
}

std::optional<std::string> ClientEnvironment::check_script_command(const CommandSpec& spec,
                                                                   Arguments arguments) {
  if (const auto error = check_permissions(spec, arguments)) {
    return "ERR ACL failure in script: " + error->substr(error->find(' ') + 1);
  }
  if (script_move_id_ && covers_keyspace(spec)) {
    const shard::MoveId move_id =
        get_shard().get_slot_ownership().get_state().finished.attempt.move_id;
    if (move_id > std::max(*script_move_id_, reported_move_id_)) {
      missed_move_id_ = move_id;
      get_shard().get_command_runner().set_postponed_request({});  // This undoes earlier writes.
      return std::string(kMissedMoveError);
    }
  }
  const auto is_admitted = [&](std::optional<Slot> slot) {
    const auto access = spec.has_flag(kWriteFlags) ? shard::Access::kWrite : shard::Access::kRead;
    return get_shard().get_command_runner().admit_script_command({access, slot}) ==
           shard::Admission::kExecute;
  };
  const auto is_key_admitted = [&](std::uint32_t index) {
    const Slot slot = get_key_slot(arguments[index]);
    return !get_router().is_unverified(slot) && is_admitted(slot);
  };
  // A record is atomic across the slots of its shard, so a script may use undeclared keys of any.
  if ((spec.handler != nullptr && !spec.has_keys() && !is_admitted(std::nullopt)) ||
      !std::ranges::all_of(commands::get_key_indexes(spec, arguments), is_key_admitted)) {
    return std::string(commands::kNonLocalKeyError);
  }
  if (spec.handler != nullptr && spec.has_keys() && must_refuse_keys())
    return std::string(kNotPrimaryError);
  get_port_executor().get_recorder().add_nested_call(spec, {});
  if (script_reads_) script_reads_->add_command(spec, arguments);
  return std::nullopt;
}

bool ClientEnvironment::take_missed_move_of_script() {
  if (missed_move_id_) reported_move_id_ = *missed_move_id_;
  return std::exchange(missed_move_id_, {}).has_value();
}

void ClientEnvironment::execute_nested_command(const CommandSpec& spec, Arguments arguments,
                                               store::Transaction* transaction) {
  const std::size_t reply_begin = get_reply().get_position();
  is_in_nested_command_ = true;
  if (spec.handler != nullptr) {
    std::size_t byte_count = 0;
    for (const std::string_view argument : arguments) byte_count += argument.size();
    add_byte_work(byte_count);
    run_handler(spec, arguments, *transaction);
  } else if (const auto error = check_permissions(spec, arguments)) {
    // The user can change while the block's data commands run on another thread or node.
    get_reply().write_error(*error);
  } else {
    commands::execute_session_command(spec, *this, arguments, get_reply());
  }
  is_in_nested_command_ = false;
  const std::string_view reply = get_reply().get_bytes_since(reply_begin);
  if (transaction == nullptr)
    return get_port_executor().get_statistics().record_call(spec.index, reply, {});
  get_port_executor().get_recorder().add_nested_call(spec, reply);
  add_work(1 + (kReplyCostFactor * reply.size() / commands::kBytesPerWorkUnit));
}

bool ClientEnvironment::check_watches(store::Transaction& transaction) {
  // Opening a key deletes it if it has expired, and makes the reply depend on its last write.
  for (const std::string& key : get_watches().get_keys()) {
    if (!get_shard().get_slot_ownership().is_served(get_key_slot(key)) ||
        transaction.open_without_value(key).has_hidden_data()) {
      get_watches().invalidate();
    }
  }
  get_watches().set_ignores_writes(true);
  return !get_watches().is_invalid();
}

bool ClientEnvironment::check_watched_key(store::Transaction& transaction, std::string_view key) {
  // This makes the reply depend on the key's last write, and waits for a lock.
  std::ignore = transaction.open_without_value(key);
  get_watches().set_ignores_writes(true);
  return get_watches().is_key_unchanged(key);
}

void ClientEnvironment::report_library_change() {
  get_port_executor().get_watches().record_shard_change();
}

void ClientEnvironment::handle_work_limit(std::size_t /*unit_count*/) {
  if (is_inline() && !reach_injection_point("bug_ignore_work_limit"))
    throw commands::WorkLimitExceeded();
}

// A worker cannot wait for the other copies, so a request that needs a reservation leaves it.
void ClientEnvironment::reserve_result_memory(std::size_t byte_count) {
  if (is_inline() && !get_port_executor().try_use_growth_allowance(byte_count)) {
    throw commands::WorkLimitExceeded();
  }
}

void ClientEnvironment::publish_keyspace_event(commands::EventClass /*event_class*/,
                                               std::string_view event, std::string_view key) {
  get_port_executor().get_outbox().add_keyspace_event(event, key);
}

void ClientEnvironment::log_command(std::string_view name) {
  log_warning("shard {}: executing {} for {}", get_shard().get_id(), name, describe_for_log());
}

SpaceLevel ClientEnvironment::get_log_space_level() const {
  return get_shard().get_log_space_level();
}

void ClientEnvironment::discard_command_messages() {
  get_port_executor().get_outbox().discard_messages(first_command_message_index_);
}

void ClientEnvironment::discard_side_effects() {
  get_port_executor().get_outbox().discard_messages(0);
  get_port_executor().get_recorder().discard_nested_calls();
  if (script_reads_) *script_reads_ = {};
  is_in_nested_command_ = false;
}

}  // namespace keelkv::server
