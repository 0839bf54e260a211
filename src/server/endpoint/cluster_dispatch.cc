// The step of an endpoint's ClientConnection for requests that need more than the shard of their
// keys. See docs/contributors/cluster-commands.md.
#include "server/endpoint/cluster_dispatch.h"

#include "commands/argument_parsing.h"
#include "server/commands/info_commands.h"
#include "server/commands/node_commands.h"
#include "server/endpoint/code_calls.h"
#include "server/endpoint/command_scopes.h"
#include "server/endpoint/endpoint_channel.h"

namespace keelkv::server {
namespace {

using commands::Arguments;
using commands::CommandSpec;

// This is the index of the SHA behind IDEMPOTENT with all its options.
constexpr std::size_t kMaxShaIndex = 9;

class ConnectionCall : public ClusterCall {
 public:
  ConnectionCall(ClientConnection& connection, Arguments arguments)
      : ClusterCall({connection.get_command_table(), connection.get_reply().get_protocol(),
                     connection.get_port_executor().get_settings().commands.max_reply_bytes,
                     connection.get_port_executor().get_context().memory_budget},
                    arguments),
        connection_(connection) {}

  const control::Topology& get_topology() const override {
    return connection_.get_port_executor().get_topology();
  }
  void submit_request(Slot slot, std::string request, bool needs_receipt,
                      ReplyHandler handle_reply) override {
    connection_.find_endpoint_channel()->submit_internal_request(slot, request, needs_receipt,
                                                                 std::move(handle_reply));
  }

 protected:
  ClientConnection& connection_;
};

// Produces the reply of the connection's current request.
class CommandCall final : public ConnectionCall {
 public:
  using ConnectionCall::ConnectionCall;

  bool is_finished() const { return is_finished_; }

  void finish_with_reply(std::string_view reply) override {
    connection_.find_endpoint_channel()->record_own_reply();
    finish([&] {
      // The endpoints must forget which shards have a script.
      const bool is_passed_on =
          find_node_command(connection_.get_last_command()->name) != nullptr &&
          dynamic_cast<ClientPort*>(&connection_.get_port_executor());
      is_passed_on ? execute_on_nodes(connection_, get_arguments())
                   : connection_.get_reply().write_raw(reply);
    });
  }
  void finish_with_failure(Failure failure) override {
    finish([&] { connection_.write_failure(std::move(failure)); });
  }

 private:
  void finish(absl::FunctionRef<void()> write_reply) {
    is_finished_ = true;
    connection_.is_executing() ? write_reply() : connection_.finish_delegated_request(write_reply);
  }

  bool is_finished_ = false;
};

// Delays the connection's current request, which is then submitted again.
class PreparationCall final : public ConnectionCall {
 public:
  using ConnectionCall::ConnectionCall;

  void finish_with_reply(std::string_view /*reply*/) override {
    connection_.enter_state(RequestState::kWaiting);
    connection_.wake();
  }
  void finish_with_failure(Failure /*failure*/) override { finish_with_reply({}); }
};

bool is_evalsha(std::string_view name) {
  return commands::is_keyword(name, "evalsha") || commands::is_keyword(name, "evalsha_ro");
}

void add_shas(const CommandSpec& spec, Arguments arguments, ShaList& shas) {
  if (spec.has_flag(kHasToken)) {
    // This avoids parsing the options. A wrong guess only causes a lookup.
    for (std::size_t index = 2; index < kMaxShaIndex && index + 1 < arguments.size(); ++index) {
      if (is_evalsha(arguments[index])) shas.push_back(arguments[index + 1]);
    }
  } else if ((spec.categories & commands::kScriptingCategory) == 0) {
    return;
  } else if (spec.name.starts_with("evalsha")) {
    shas.push_back(arguments[1]);
  } else if (spec.name == "script|exists" || spec.name == "script|show") {
    shas.insert(shas.end(), arguments.begin() + 2, arguments.end());
  }
}

// A router's resend may follow an execution on another endpoint, which has left no single receipt.
bool is_repeatable(const CommandSpec& spec, const CommandScope& scope) {
  if (scope.kind == CommandScope::Kind::kAllShards) return !spec.may_write();
  const NodeCommand* const command = find_node_command(spec.name);
  return command == nullptr || command->effect != NodeCommand::Effect::kChanges;
}

}  // namespace

ShaList list_shas(const CommandQueue& queue) {
  ShaList shas;
  for (const QueuedCommand& command : queue.commands)
    add_shas(*command.spec, command.arguments.get(), shas);
  return shas;
}

bool remove_known_scripts(PortExecutor& port, Slot slot, ShaList& shas) {
  const control::ShardRoute* const route = port.get_topology().find_slot_owner(slot);
  const auto is_known = [&](std::string_view sha) {
    return route == nullptr || port.get_known_scripts().contains(route->id, sha);
  };
  shas.erase(std::ranges::remove_if(shas, is_known).begin(), shas.end());
  if (shas.empty()) return false;
  std::ranges::sort(shas);
  shas.erase(std::ranges::unique(shas).begin(), shas.end());
  return true;
}

std::function<void(std::string_view)> make_script_recorder(PortExecutor& port, Slot slot) {
  return [&port, id = port.get_topology().find_slot_owner(slot)->id](std::string_view sha) {
    port.get_known_scripts().add(id, sha);
  };
}

void forget_scripts(PortExecutor& port, Slot slot, std::string_view request) {
  const control::ShardRoute* const route = port.get_topology().find_slot_owner(slot);
  resp::ReplyToken word;
  for (std::size_t index = 0; route != nullptr && index <= kMaxShaIndex + 1; ++index) {
    const resp::ParseResult result = resp::parse_reply_token(request, word);
    if (result.status != resp::ParseStatus::kComplete) return;
    request.remove_prefix(result.byte_count);
    port.get_known_scripts().remove(route->id, word.text);
  }
}

std::optional<std::string> check_nested_command(const Session& session, const CommandSpec& spec,
                                                Arguments arguments) {
  if (spec.has_keys() || !session.is_endpoint_session()) return std::nullopt;
  return check_nested_scope(
      spec, arguments,
      session.get_port_executor().find_shard()->get_slot_ownership().get_owned_slots());
}

std::optional<Dispatch> ClientConnection::dispatch_cluster_command(ClientRequest& request) {
  using enum CommandScope::Kind;
  const CommandSpec& spec = *request.spec;
  const bool is_queued = find_command_queue() != nullptr && !spec.has_flag(kNotQueued);
  if (spec.has_keys() || spec.has_flag(kExecutesQueue)) {
    request.has_several_slots |= endpoint_channel_->runs_spanning_script(request);
    return is_queued ? std::nullopt : prepare_scripts(request);
  }
  const CommandScope* const scope = find_command_scope(spec);
  if (scope == nullptr || scope->kind == kConnection) return std::nullopt;
  if (scope->kind == kOneSlot) {
    request.slot = find_slot_argument(request.arguments);
    return std::nullopt;
  }
  if (is_queued) {
    const auto error = check_nested_scope(
        spec, request.arguments, endpoint_channel_->has_single_shard() ? ~SlotSet() : SlotSet());
    return error ? std::optional(refuse_request(make_rejection(*error))) : std::nullopt;
  }
  if (endpoint_channel_->is_current_request_resent() && !is_repeatable(spec, *scope))
    return write_failure(make_uncertainty());
  if (scope->start == nullptr || (scope->kind == kTime && find_time_source(get_port()) != nullptr))
    return std::nullopt;
  if (has_forwarded_request()) return postpone_request();

  const auto call = std::make_shared<CommandCall>(*this, request.arguments);
  try {
    scope->start(call);
  } catch (const commands::CommandError& error) {
    call->finish_with_failure(make_rejection(error.what()));
  }
  if (!call->is_finished()) delegate_request();
  return Dispatch::kExecuted;
}

// EVAL stores its script only on its own shard. So the first EVALSHA of a worker for each shard
// waits until that has the script, if any shard has it.
std::optional<Dispatch> ClientConnection::prepare_scripts(const ClientRequest& request) {
  ShaList shas;
  std::optional<Slot> keys_slot = request.slot;
  if (const CommandQueue* queue = find_executed_queue(*request.spec)) {
    // A TransactionCall copies the scripts to the home that it chooses.
    if (!queue->has_several_slots) shas = list_shas(*queue);
    keys_slot = queue->slot ? queue->slot : endpoint_channel_->find_watched_slot();
  } else if (!request.has_several_slots) {
    add_shas(*request.spec, request.arguments, shas);
  }
  if (shas.empty() || endpoint_channel_->has_single_shard()) return std::nullopt;
  const Slot slot = keys_slot.value_or(0);
  if (!remove_known_scripts(get_port_executor(), slot, shas) ||
      prepared_request_offset_ == get_request_offset())
    return std::nullopt;
  if (has_forwarded_request()) return postpone_request();

  prepared_request_offset_ = get_request_offset();
  copy_scripts(std::make_shared<PreparationCall>(*this, shas), slot,
               make_script_recorder(get_port_executor(), slot));
  enter_state(RequestState::kAuthorizing);
  return Dispatch::kWaiting;
}

}  // namespace keelkv::server
