#include "server/cross_shard/home_request.h"

#include <algorithm>

#include "server/cross_shard/internal_message.h"
#include "server/endpoint/cluster_dispatch.h"
#include "server/executor/transaction_commands.h"
#include "server/session.h"

namespace keelkv::server::cross_shard {
namespace {

using commands::Arguments;
using commands::CommandSpec;
using commands::throw_error;

void require_valid_plan(bool is_valid) {
  if (!is_valid) throw_error("ERR the plan of a transaction across shards is malformed");
}

const CommandSpec& resolve_command(const commands::Environment& environment, Arguments arguments) {
  require_valid_plan(!arguments.empty());
  const CommandSpec* const spec = environment.get_command_table().resolve_command(arguments);
  if (spec == nullptr)
    throw_error("{}", environment.get_command_table().describe_rejection(arguments));
  return *spec;
}

}  // namespace

HomeRequest::HomeRequest(const commands::CommandContext& context)
    : header_(parse_internal_header<ExecuteRequest>(context)) {
  require_valid_plan(header_.home_slot < kSlotCount);
  bool is_token_exported = false;
  for (std::size_t index = 0; index < header_.parts.size(); ++index) {
    for (const ExportedKey& exported : header_.parts[index].exported_keys) {
      owners_.part_indexes_by_slot[get_key_slot(exported.name)] = index;
      is_token_exported |= exported.is_token;
      if (!exported.is_token) owners_.exports_by_name[exported.name] = &exported;
    }
  }
  parse_commands(context);
  if (token_ && !is_token_exported) home_keys_.push_back(token_->name);
  const auto add_command = [&](const CommandSpec& spec, Arguments arguments, std::size_t index) {
    check_command(context.environment, spec, arguments);
    locate_keys(spec, arguments, planned_commands_[index]);
  };
  if (!request_.is_block()) add_command(*request_.spec, request_.arguments, 0);
  for (std::size_t index = 0; const QueuedCommand& command : request_.block)
    add_command(*command.spec, command.arguments.get(), index++);
  request_.remotely_written_keys = remotely_written_keys_;
  // A part with an error may lack its exports. Only the token is then read.
  if (token_ && std::ranges::any_of(header_.parts,
                                    [](const PreparedPart& part) { return !part.error.empty(); }))
    home_keys_.resize(is_token_exported ? 0 : 1);
}

void HomeRequest::parse_commands(const commands::CommandContext& context) {
  commands::Environment& environment = context.environment;
  Arguments words = context.arguments.subspan(kHeaderIndex + 1);
  planned_commands_ = header_.commands;
  if (header_.is_block) {
    for (const PlannedCommand& plan : header_.commands) {
      require_valid_plan(plan.argument_count <= words.size());
      const Arguments arguments = words.first(plan.argument_count);
      words = words.subspan(arguments.size());
      queue_.add_command(resolve_command(environment, arguments), arguments, {});
    }
    request_ = {.block = queue_.commands, .queue = &queue_};
    environment.use_session([&](commands::Environment& session) {
      token_ = take_token_request(request_.block, get_session(session));
    });
    planned_commands_ = planned_commands_.last(request_.block.size());
  } else {
    require_valid_plan(header_.commands.size() == 1);
    request_ = {.spec = &resolve_command(environment, words), .arguments = words};
    if (request_.spec->has_flag(kHasToken)) {
      if (const auto error = environment.check_permissions(*request_.spec, words))
        throw_error("{}", *error);
      environment.use_session([&](commands::Environment& session) {
        token_ = parse_client_token(get_session(session), words);
      });
      request_ = {.spec = &resolve_command(environment, token_->command),
                  .arguments = token_->command};
    }
  }
  if (token_ && token_->watched_key) throw_error("{}", kCrossSlotError);
  request_.token = token_ ? &*token_ : nullptr;
}

void HomeRequest::check_command(commands::Environment& environment, const CommandSpec& spec,
                                Arguments arguments) const {
  std::optional<std::string> error = environment.check_permissions(spec, arguments);
  // AUTH and HELLO would have to take effect in the middle of each part.
  if (spec.has_flag(commands::kNoAuth | commands::kNoMulti | kNotQueued))
    error =
        fmt::format("ERR '{}' cannot be part of a request with keys of several slots", spec.name);
  if (!error && !spec.has_keys()) {
    environment.use_session([&](commands::Environment& session) {
      error = check_nested_command(get_session(session), spec, arguments);
    });
  }
  if (error) throw_error("{}", header_.is_block ? describe_discarded_block(*error) : *error);
}

void HomeRequest::locate_keys(const CommandSpec& spec, Arguments arguments,
                              const PlannedCommand& plan) {
  const commands::KeyIndexes indexes = commands::get_key_indexes(spec, arguments);
  const std::vector<ExecutorIndex>& executors = plan.key_executors;
  require_valid_plan(executors.empty() || executors.size() == indexes.size());
  require_valid_plan(std::ranges::adjacent_find(executors, std::not_equal_to()) ==
                         executors.end() ||
                     is_splittable(spec, arguments));
  // Any shard can publish the message of a shard channel.
  if (spec.has_flag(commands::kChannelKeys)) return;
  for (std::size_t position = 0; position < indexes.size(); ++position) {
    const std::string_view name = arguments[indexes[position]];
    const ExecutorIndex executor = executors.empty() ? kHomeExecutor : executors[position];
    require_valid_plan(executor <= header_.parts.size());
    if (executor == kHomeExecutor) {
      if (owners_.find_export(name) == nullptr) home_keys_.push_back(name);
    } else if (token_ && header_.parts[executor - 1].has_writes &&
               commands::may_write_key(spec, position)) {
      owners_.part_indexes_by_slot[get_key_slot(name)] = executor - 1;
      remotely_written_keys_.push_back(name);
    }
  }
}

}  // namespace keelkv::server::cross_shard
