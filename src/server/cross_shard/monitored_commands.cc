#include "server/cross_shard/monitored_commands.h"

#include "server/cross_shard/home_messages.h"
#include "server/cross_shard/internal_message.h"
#include "server/cross_shard/participant_messages.h"

namespace keelkv::server::cross_shard {

std::vector<commands::Arguments> list_monitored_commands(const commands::CommandSpec& spec,
                                                         commands::Arguments arguments) {
  std::vector<commands::Arguments> result;
  std::size_t index = kHeaderIndex + 1;
  const auto add_command = [&](std::size_t argument_count, bool is_shown) {
    if (is_shown && argument_count > 0 && index + argument_count <= arguments.size())
      result.push_back(arguments.subspan(index, argument_count));
    index += argument_count;
  };
  if (spec.name == "keelkv|read") {
    const auto request =
        ProtobufCodec<ReadRequest>::decode(arguments[kHeaderIndex]).value_or(ReadRequest());
    for (const std::uint32_t count : request.work.argument_counts) add_command(count, true);
  } else if (spec.name.starts_with("keelkv|execute")) {
    const auto request =
        ProtobufCodec<ExecuteRequest>::decode(arguments[kHeaderIndex]).value_or(ExecuteRequest());
    for (const auto& [count, executors] : request.commands) {
      add_command(count, !request.is_read_only || executors.empty() ||
                             std::ranges::count(executors, kHomeExecutor) > 0);
    }
  }
  return result;
}

}  // namespace keelkv::server::cross_shard
