#include "server/cross_shard/transaction_request.h"

#include "base/check.h"
#include "commands/command_error.h"
#include "server/connection/split_block.h"
#include "server/cross_shard/split_commands.h"
#include "server/executor/access_policy.h"
#include "server/executor/idempotency_token.h"
#include "server/executor/session_row.h"
#include "server/executor/shard_channel.h"

namespace keelkv::server::cross_shard {
namespace {

using commands::Arguments;
using commands::CommandSpec;

struct TokenCommand {
  std::string_view token_name;
  const CommandSpec* spec = nullptr;  // It is null directly after MULTI.
  Arguments arguments;
};

// Returns nothing for a request that the shard rejects, or that must stay in its token's slot.
std::optional<TokenCommand> parse_token_command(const commands::CommandTable& table,
                                                Arguments arguments) try {
  const TokenRequest token = parse_token_request(arguments);
  if (token.command.empty()) return TokenCommand{token.name};
  const CommandSpec* const spec = table.resolve_command(token.command);
  if (spec == nullptr || spec->handler == nullptr || token.watched_key ||
      spec->has_flag(kNotQueued | commands::kNoMulti)) {
    return std::nullopt;
  }
  return TokenCommand{token.name, spec, token.command};
} catch (const commands::CommandError&) {
  return std::nullopt;
}

Placement select_placement(const CommandSpec& spec, Arguments arguments) {
  if (is_splittable(spec, arguments)) return Placement::kEachShard;
  return uses_only_declared_keys(spec, arguments) && !spec.has_flag(commands::kBlocking)
             ? Placement::kOneShard
             : Placement::kHome;
}

bool runs_script(const CommandSpec& spec) {
  return (spec.categories & commands::kScriptingCategory) != 0 && spec.has_keys();
}

}  // namespace

TransactionRequest::TransactionRequest(const commands::CommandTable& table,
                                       std::shared_ptr<const CommandQueue> command_queue,
                                       bool has_block)
    : queue(std::move(command_queue)), is_block(has_block) {
  commands.reserve(queue->commands.size());
  for (const QueuedCommand& queued : queue->commands) {
    if (!SplitBlock::executes_on_primary(*queued.spec)) continue;
    const Arguments words = queued.arguments.get();
    RequestCommand& command = commands.emplace_back(queued.spec, words, words);
    if (queued.spec->has_flag(kHasToken) && commands.size() == 1) {
      if (const auto wrapper = parse_token_command(table, words)) {
        token = {wrapper->token_name, get_key_slot(wrapper->token_name)};
        if (wrapper->spec != nullptr && !is_block)
          command = {wrapper->spec, wrapper->arguments, words};
      }
    }
    const CommandSpec& spec = *command.spec;
    command.first_key_index = keys.size();
    if (spec.handler == nullptr) continue;
    for (const std::uint32_t index : get_key_indexes(spec, command.arguments))
      keys.push_back({command.arguments[index], get_key_slot(command.arguments[index])});
    command.key_count = keys.size() - command.first_key_index;
    if (command.key_count > 0) command.placement = select_placement(spec, command.arguments);
  }
}

bool TransactionRequest::may_write() const { return (queue->flags & kWriteFlags) != 0; }

bool TransactionRequest::may_use_other_keys() const {
  return std::ranges::any_of(commands, [](const RequestCommand& command) {
    return command.spec->handler != nullptr &&
           !uses_only_declared_keys(*command.spec, command.arguments);
  });
}

std::vector<Slot> TransactionRequest::list_home_slots() const {
  std::vector<Slot> slots = list_key_slots();
  if (std::ranges::count(slots, default_slot) == 0) slots.push_back(default_slot);
  return slots;
}

std::vector<Slot> TransactionRequest::list_key_slots() const {
  SlotSet is_listed;
  std::vector<Slot> slots;
  const auto add_slot = [&](Slot slot) {
    if (!is_listed.test(slot)) slots.push_back(slot);
    is_listed.set(slot);
  };
  for (const RequestKey& key : keys) add_slot(key.slot);
  if (token) add_slot(token->slot);
  return slots;
}

TransactionRequest parse_transaction_request(const commands::CommandTable& table,
                                             std::string_view bytes) {
  const auto queue = std::make_shared<CommandQueue>();
  resp::RequestParser parser({.max_bulk_bytes = SIZE_MAX / 2, .max_request_bytes = SIZE_MAX / 2});
  bool is_block = false;
  for (std::vector<std::string_view> words; !bytes.empty(); words.clear()) {
    const resp::ParseResult result = parser.parse(bytes, words);
    KEELKV_CHECK(result.status == resp::ParseStatus::kComplete, "a sent request is malformed");
    bytes.remove_prefix(result.byte_count);
    const CommandSpec& spec = *table.resolve_command(words);
    if (spec.name == "multi" || spec.has_flag(kExecutesQueue)) {
      is_block = true;
    } else {
      queue->add_command(spec, words, std::nullopt);
    }
  }
  return {table, queue, is_block};
}

void SpanningScripts::add_scripts(const TransactionRequest& request) {
  if (hashes_.size() >= kMaxScriptCount) hashes_.clear();
  for (const RequestCommand& command : request.commands) {
    if (runs_script(*command.spec) && hashes_.size() < kMaxScriptCount)
      hashes_.insert(absl::HashOf(command.arguments[1]));
  }
}

bool SpanningScripts::contains_command(const commands::CommandTable& table, const CommandSpec& spec,
                                       Arguments arguments) const {
  if (!spec.has_flag(kHasToken))
    return runs_script(spec) && hashes_.contains(absl::HashOf(arguments[1]));
  const std::optional<TokenCommand> command = parse_token_command(table, arguments);
  return command && command->spec != nullptr &&
         contains_command(table, *command->spec, command->arguments);
}

bool may_use_other_slots(const commands::CommandTable& table, const CommandSpec& spec,
                         Arguments arguments) {
  const auto leaves_slot = [](const CommandSpec* command) {
    return command != nullptr && command->handler != nullptr &&
           (!command->has_keys() || runs_script(*command) ||
            command->has_flag(commands::kNoFork | commands::kReadsByPattern));
  };
  if (!spec.has_flag(kHasToken)) [[likely]] {
    return leaves_slot(&spec);
  }
  const std::optional<TokenCommand> command = parse_token_command(table, arguments);
  return !command || leaves_slot(command->spec);
}

bool has_keys_outside_token_slot(const commands::CommandTable& table, Arguments arguments) {
  const std::optional<TokenCommand> command = parse_token_command(table, arguments);
  if (!command || command->spec == nullptr) return false;
  std::optional<Slot> slot = get_key_slot(command->token_name);
  return !merge_key_slots(*command->spec, command->arguments, slot);
}

}  // namespace keelkv::server::cross_shard
