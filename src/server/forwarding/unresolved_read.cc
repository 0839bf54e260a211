#include "server/forwarding/unresolved_read.h"

#include "commands/argument_parsing.h"
#include "commands/stream_access.h"
#include "resp/numbers.h"
#include "resp/request_parser.h"

namespace keelkv::server {

using commands::Arguments;
using commands::CommandSpec;

namespace {

// The lookups run on the worker, and this many take about a millisecond.
constexpr std::size_t kMaxKeyCount = 4096;
// This is in 2010. A client has chosen any lower ID itself.
constexpr UnixMilliseconds kMinGeneratedIdTime = 1'262'304'000'000;

}  // namespace

bool UnresolvedRead::has_unresolved_id(const CommandSpec& spec, Arguments arguments) {
  if (spec.name != "xread") return false;
  const commands::KeyIndexes indexes = commands::get_key_indexes(spec, arguments);
  const auto is_block = [](std::string_view word) { return commands::is_keyword(word, "block"); };
  return std::ranges::count(arguments.last(indexes.size()), "$") > 0 &&
         std::ranges::any_of(arguments.first(indexes.front()), is_block);
}

bool UnresolvedRead::has_only_ids_before(std::string_view request_bytes,
                                         std::string_view resolved_bytes, UnixMilliseconds time) {
  std::vector<std::string_view> arguments;
  std::vector<std::string_view> resolved_arguments;
  resp::RequestParser parser;  // It owns the arguments of an inline request.
  parser.parse(request_bytes, arguments);
  parser.parse(resolved_bytes, resolved_arguments);
  return std::ranges::equal(
      arguments, resolved_arguments, [time](std::string_view argument, std::string_view id) {
        if (argument == id || argument != "$" || id == "0-0") return true;
        const std::int64_t id_time = resp::parse_int64(id.substr(0, id.find('-'))).value_or(0);
        return id_time >= kMinGeneratedIdTime && id_time < time;
      });
}

UnresolvedRead::UnresolvedRead(const CommandSpec& spec, Arguments arguments,
                               const shard::Shard* shard, std::uint64_t open_count)
    : spec_(spec), open_count_(open_count) {
  if (shard != nullptr) initial_ids_ = read_last_ids(arguments, *shard);
}

std::vector<std::string> UnresolvedRead::read_last_ids(Arguments arguments,
                                                       const shard::Shard& shard) const {
  const commands::KeyIndexes indexes = commands::get_key_indexes(spec_, arguments);
  if (shard.is_offloaded() || shard.get_role() == shard::Role::kLoading ||
      indexes.size() > kMaxKeyCount ||
      !shard.get_slot_ownership().is_served(get_key_slot(arguments[indexes.front()]))) {
    return {};
  }
  const UnixMilliseconds now_ms = shard.read_unix_time();
  const store::TimeBounds bounds;  // With these, only the log expires a key.
  store::Transaction& transaction = shard.get_database().begin(
      {.mode = store::TransactionMode::kReplica, .now_ms = now_ms, .time_bounds = &bounds});
  std::vector<std::string> ids;
  bool has_expired_key = false;
  for (const std::size_t index : indexes) {
    if (arguments[index + indexes.size()] != "$") continue;
    const store::Key key = transaction.open_without_value(arguments[index]);
    has_expired_key |= key.get_deadline() != store::kNoDeadline && key.get_deadline() <= now_ms;
    store::StreamId id;
    if (key.get_type() == store::ValueType::kStream)
      id = store::StreamReader(*transaction.open(arguments[index]).get_stream()).get_last_id();
    ids.push_back(commands::format_id(id));
  }
  if (transaction.finish().wait_reason != store::WaitReason::kNone || has_expired_key) return {};
  return ids;
}

std::optional<std::string> UnresolvedRead::resolve_request(std::string_view request_bytes,
                                                           const shard::Shard& shard) const {
  if (initial_ids_.empty()) return std::nullopt;
  resp::RequestParser parser;
  std::vector<std::string_view> arguments;
  std::size_t command_begin = 0;  // An UNWATCH may precede the command.
  for (std::size_t offset = 0; offset < request_bytes.size();) {
    arguments.clear();
    const resp::ParseResult result = parser.parse(request_bytes.substr(offset), arguments);
    if (result.status != resp::ParseStatus::kComplete) return std::nullopt;
    command_begin = std::exchange(offset, offset + result.byte_count);
  }
  if (read_last_ids(arguments, shard) != initial_ids_) return std::nullopt;
  auto id = initial_ids_.begin();
  for (std::string_view& argument :
       std::span(arguments).last(commands::get_key_indexes(spec_, arguments).size())) {
    if (argument == "$") argument = *id++;
  }
  std::string bytes(request_bytes.substr(0, command_begin));
  resp::ReplyWriter(bytes).write_bulk_string_array(arguments);
  return bytes;
}

}  // namespace keelkv::server
