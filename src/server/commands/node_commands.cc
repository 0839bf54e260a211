#include "server/commands/node_commands.h"

#include <absl/container/flat_hash_map.h>

#include "commands/command_error.h"
#include "server/commands/cluster_info.h"
#include "server/endpoint/client_ids.h"

namespace keelkv::server {
namespace {

using commands::Arguments;
using resp::Reply;

constexpr std::size_t kMaxSmallRequestBytes = 16 * kKiB;
constexpr std::size_t kMaxRequestBytes = 4 * kMiB;

Reply make_error_reply(std::string error) {
  return {.type = resp::ReplyType::kError, .text = std::move(error)};
}

// Precondition: `parts` is not empty.
Reply merge_parts(const NodeCommand& command, const MergeCall& call, ReplyParts&& parts) {
  if (const auto error = std::ranges::find_if(parts, &Reply::is_error); error != parts.end())
    return *error;
  return command.merge == nullptr ? parts.front() : command.merge(call, std::move(parts));
}

std::string encode_node_reply(const NodeContext& node, const Reply& reply) {
  std::string bytes;
  resp::ReplyWriter writer(bytes, resp::Protocol::kResp3);
  write_decoded_reply(reply, writer);
  if (bytes.size() <= control::kMaxNodeReplyBytes) return bytes;
  return fmt::format("-ERR the reply of node {} exceeds {} bytes; select fewer entries\r\n",
                     node.self.name, control::kMaxNodeReplyBytes);
}

// Returns nothing for a worker without ports.
std::optional<Reply> execute_on_worker(Worker& worker, const NodeCommand& command,
                                       Arguments arguments, std::uint64_t caller_id) {
  ReplyParts parts;
  std::string bytes;
  resp::ReplyWriter writer(bytes, resp::Protocol::kResp3);
  try {
    for (const auto& [port_index, port] : worker.get_ports()) {
      bytes.clear();
      command.execute({*port, arguments, caller_id, /*is_partial=*/true}, writer);
      parts.push_back(decode_reply(bytes));
    }
  } catch (const commands::CommandError& error) {
    return make_error_reply(error.what());
  }
  if (parts.empty()) return std::nullopt;
  return merge_parts(command, {arguments, worker.get_settings()}, std::move(parts));
}

void write_answers(Session& session, const NodeCommand& command, Arguments arguments,
                   const control::NodeAnswers& answers, resp::ReplyWriter& reply) {
  if (command.effect == NodeCommand::Effect::kNotifies) return reply.write_ok();
  if (command.effect == NodeCommand::Effect::kChanges && !answers.silent_nodes.empty()) {
    commands::throw_error(
        "UNCERTAIN node {} did not answer in time, and may not have executed '{}'",
        answers.silent_nodes.front(), command.name);
  }
  if (answers.replies.empty())
    commands::throw_error("UNAVAILABLE no node answered in time; nothing was executed");
  ReplyParts parts;
  for (const std::string& bytes : answers.replies) parts.push_back(decode_reply(bytes));
  const MergeCall call{arguments, session.get_port().get_settings(), /*is_final=*/true};
  write_decoded_reply(merge_parts(command, call, std::move(parts)), reply);
}

}  // namespace

const NodeCommand* find_node_command(std::string_view name) {
  static const auto commands_by_name = [] {
    absl::flat_hash_map<std::string_view, const NodeCommand*> commands;
    for (const std::span<const NodeCommand> family :
         {get_acl_node_commands(), get_administration_node_commands(), get_client_node_commands(),
          get_diagnostic_node_commands(), get_pubsub_node_commands()}) {
      for (const NodeCommand& command : family) commands[command.name] = &command;
    }
    return commands;
  }();
  const auto entry = commands_by_name.find(name);
  return entry == commands_by_name.end() ? nullptr : entry->second;
}

void execute_on_nodes(Session& session, Arguments arguments) {
  const NodeCommand& command =
      *find_node_command(session.get_command_table().resolve_command(arguments)->name);
  std::size_t request_bytes = 0;
  for (const std::string_view argument : arguments) request_bytes += argument.size() + 1;
  if (request_bytes > kMaxRequestBytes) {
    commands::throw_error("ERR the arguments of '{}' exceed {} bytes", command.name,
                          kMaxRequestBytes);
  }
  const bool is_large =
      command.effect == NodeCommand::Effect::kLists || request_bytes > kMaxSmallRequestBytes;
  const auto words = std::make_shared<const OwnedArguments>(arguments);
  const NodeContext& node = session.get_port().get_node();
  node.control_plane->query_nodes(
      {.query = {{arguments.begin(), arguments.end()}, get_client_id(session)},
       .kind = is_large ? control::QueryKind::kLarge : control::QueryKind::kSmall,
       // By default, this is below the socket timeouts of stock clients.
       .timeout = node.configuration.server.write_timeout,
       .callback = [resume = session.suspend(), &command, words](const auto& answers) {
         resume([&command, words, answers](Session& caller, resp::ReplyWriter& reply) {
           write_answers(caller, command, words->get(), *answers, reply);
         });
       }});
}

void answer_node_query(NodeContext& node, const control::NodeQuery& query,
                       std::function<void(std::string)> callback) {
  const auto words = std::make_shared<const OwnedArguments>(query.arguments);
  const commands::CommandSpec* const spec =
      query.arguments.empty() ? nullptr : node.commands.resolve_command(words->get());
  if (spec != nullptr && spec->name == "info")
    return answer_info_query(node, words->get(), std::move(callback));
  const NodeCommand* const command = spec == nullptr ? nullptr : find_node_command(spec->name);
  if (command == nullptr)
    return callback(fmt::format("-ERR node {} does not know this command\r\n", node.self.name));
  gather_from_workers(
      node,
      [command, words, caller_id = query.caller_id](Worker& worker) {
        return execute_on_worker(worker, *command, words->get(), caller_id);
      },
      [command, words, callback](Worker& worker, std::vector<std::optional<Reply>> replies) {
        // The first worker always has a port.
        ReplyParts parts;
        for (std::optional<Reply>& reply : replies) {
          if (reply) parts.push_back(*std::move(reply));
        }
        const MergeCall call{words->get(), worker.get_settings()};
        callback(
            encode_node_reply(worker.get_node(), merge_parts(*command, call, std::move(parts))));
      });
}

}  // namespace keelkv::server
