#include "server/cross_shard/await_command.h"

#include <algorithm>

#include "commands/command_table.h"
#include "commands/stream_access.h"
#include "server/cross_shard/await_messages.h"
#include "server/cross_shard/internal_message.h"
#include "server/session.h"
#include "store/keyspace_reader.h"
#include "store/types/list.h"

namespace keelkv::server::cross_shard {
namespace {

using commands::CommandContext;
using commands::CommandSpec;

// Each waiting command can proceed, and takes nothing from the others.
constexpr std::size_t kUnlimitedCount = SIZE_MAX;

std::size_t count_new_entries(const store::StreamReader& stream, store::StreamId last_id) {
  return stream.count_entries(commands::make_range_after(last_id));
}

// A missing group is an error of XREADGROUP.
std::size_t count_undelivered_entries(const store::Key& key, std::string_view group_name) {
  if (key.get_stream() == nullptr) return kUnlimitedCount;
  const store::StreamReader stream(*key.get_stream());
  const std::optional<store::StreamGroup> group = stream.find_group(group_name);
  return group ? count_new_entries(stream, group->last_delivered_id) : kUnlimitedCount;
}

// Returns for how many waiting commands `key` has something. An invalid ID is ready for its error.
std::size_t count_available(const CommandSpec& spec, const AwaitRequest& request,
                            const store::Key& key, std::string& last_id) {
  const std::size_t other_type_count =
      key.exists() && !request.ignores_other_types ? kUnlimitedCount : 0;
  if ((spec.categories & commands::kListCategory) != 0)
    return key.get_list() != nullptr ? key.get_list()->size() : other_type_count;
  if ((spec.categories & commands::kSortedSetCategory) != 0)
    return key.get_sorted_set() != nullptr ? key.get_sorted_set()->size() : other_type_count;
  if (spec.may_write()) return count_undelivered_entries(key, request.group);
  if (key.get_stream() == nullptr) {
    if (last_id == "$") last_id = commands::format_id(commands::kMinStreamId);
    return other_type_count;
  }
  const store::StreamReader stream(*key.get_stream());
  if (last_id == "$") last_id = commands::format_id(stream.get_last_id());
  const std::optional<store::StreamId> id = commands::try_parse_id(last_id);
  return !id || count_new_entries(stream, *id) > 0 ? kUnlimitedCount : 0;
}

// Returns whether this command may take one of the `available_count` elements.
bool try_claim_element(CommandContext& context, const AwaitRequest& request, std::string_view key,
                       std::size_t available_count) {
  if (available_count == kUnlimitedCount) return true;
  if (!request.blocks || context.transaction.must_wait()) return available_count > 0;
  bool is_claimed = false;
  context.environment.use_session([&](commands::Environment& session) {
    PortExecutor& port = get_session(session).get_port_executor();
    ElementClaims& claims = port.get_blocked_commands().get_claims();
    // The claims follow the pops only while a command waits, so they may be outdated at first.
    if (!session.is_blocking_retry() && available_count > 0) {
      is_claimed = true;
    } else if (claims.try_claim(key, request.group, available_count, port.read_clock())) {
      is_claimed = true;
      port.schedule_next_timeout();
    }
  });
  return is_claimed;
}

}  // namespace

void execute_await(CommandContext& context) {
  auto request = parse_internal_header<AwaitRequest>(context);
  const CommandSpec* const spec =
      context.environment.get_command_table().find_command(request.command);
  if (spec == nullptr) commands::throw_error("ERR unknown command {:?}", request.command);
  const commands::Arguments keys = context.arguments.subspan(kHeaderIndex + 1);
  const SlotSet& served_slots = store::KeyspaceReader(context.transaction).get_served_slots();
  const auto is_served = [&](std::string_view key) { return served_slots[get_key_slot(key)]; };
  if (!std::ranges::all_of(keys, is_served))
    return write_internal_reply(context.reply, AwaitResult{.has_stale_slot = true});

  const bool has_ids = !request.last_ids.empty();
  request.last_ids.resize(keys.size());
  AwaitResult result;
  for (std::uint32_t index = 0; index < keys.size() && (has_ids || !result.ready_index); ++index) {
    const std::size_t available_count = count_available(
        *spec, request, context.transaction.open(keys[index]), request.last_ids[index]);
    if (!result.ready_index && try_claim_element(context, request, keys[index], available_count))
      result.ready_index = index;
  }
  if (!result.ready_index && request.blocks &&
      context.request_blocking({.keys = {keys.begin(), keys.end()},
                                .awaiting_command = spec,
                                .is_secondary = request.is_secondary})) {
    return;
  }
  if (has_ids) result.last_ids = std::move(request.last_ids);
  write_internal_reply(context.reply, result);
}

}  // namespace keelkv::server::cross_shard
