#include "commands/slot_scope.h"

#include <array>

#include "base/codec.h"
#include "commands/argument_parsing.h"
#include "commands/command_table.h"
#include "commands/families.h"
#include "commands/key_count.h"
#include "commands/log_space.h"
#include "resp/numbers.h"
#include "resp/reply_parser.h"

namespace keelkv::commands {
namespace {

std::vector<SlotRange> select_served_ranges(std::string_view encoded_ranges,
                                            const SlotSet& served_slots) {
  const Result<std::vector<SlotRange>> ranges = decode<std::vector<SlotRange>>(encoded_ranges);
  if (!ranges) throw_error("ERR invalid slot ranges: {}", ranges.error().message);
  std::vector<SlotRange> served_ranges = make_slot_ranges(make_slot_set(*ranges) & served_slots);
  // The request was admitted for its first slot.
  if (served_ranges.empty() || served_ranges.front().first != ranges->front().first)
    throw_error("ERR the shard does not serve the first slot of the ranges");
  return served_ranges;
}

[[noreturn]] void refuse_request(const CommandContext& context, Outcome outcome,
                                 std::string_view error) {
  context.environment.record_refusal(outcome, error);
  throw_error("{}", error);
}

// The executor has applied these limits only to the row of the scoped request.
void check_write_limits(const CommandSpec& spec, const CommandContext& context) {
  if (spec.has_flag(kDenyOom) && context.environment.is_memory_limit_reached())
    refuse_request(context, Outcome::kOutOfSpace, kOutOfMemoryError);
  if (is_refused_for_space(spec, context.environment.get_log_space_level()))
    refuse_request(context, Outcome::kOutOfSpace, kLogSpaceError);
}

template <bool kMayWriteData>
void execute_scoped_request(CommandContext& context) {
  const Arguments arguments = context.arguments.subspan(kScopedCommandIndex);
  const CommandSpec* const spec =
      context.environment.get_command_table().resolve_command(arguments);
  if (spec == nullptr || spec->has_keys() || is_scoped_request(*spec) ||
      spec->may_write() != kMayWriteData) {
    throw_error("ERR '{:.128}' cannot be restricted to slots", arguments[0]);
  }
  if (context.environment.may_have_unverified_slots())
    refuse_request(context, Outcome::kUnavailable, kUnverifiedSlotsError);
  check_write_limits(*spec, context);
  store::KeyspaceReader keyspace(context.transaction);
  const store::KeyspaceReader::UncountedReads uncounted_reads(keyspace);
  SlotScope scope{select_served_ranges(context.arguments[2], keyspace.get_served_slots()),
                  parse_integer(context.arguments[3])};
  const std::size_t position = context.reply.get_position();
  CommandContext scoped_context{.transaction = context.transaction,
                                .arguments = arguments,
                                .reply = context.reply,
                                .environment = context.environment,
                                .scope = &scope};
  execute_command(*spec, scoped_context);
  // Without the header, the executor gives the request the outcome of that refusal.
  if (context.transaction.has_refused_write() && context.reply.has_error_at(position)) return;

  std::string header;
  resp::ReplyWriter writer(header);
  writer.write_array_header(3);
  writer.write_bulk_string(encode(scope.ranges));
  writer.write_integer(scope.value);
  context.reply.insert_raw(position, header);
}

constexpr RowFactory make_row{kAdminCategory};
constexpr std::uint32_t kFlags = kNoAuth | kNoScript | kNoMulti;
constexpr std::string_view kSyntax = "ranges value command [arg ...]";

constexpr CommandSpec kCommands[] = {
    make_row("keelkv|read-slots", -5, kFlags, kNoKeys, execute_scoped_request<false>, kSyntax),
    mark_as_deleting(make_row("keelkv|write-slots", -5, kFlags | kMayWrite, kNoKeys,
                              execute_scoped_request<true>, kSyntax)),
};

}  // namespace

Arguments find_client_command(const CommandSpec& spec, Arguments arguments,
                              ClusterVersion version) {
  if (spec.handler != execute_scoped_request<false> && spec.handler != execute_scoped_request<true>)
    return {};
  const Arguments command = arguments.subspan(kScopedCommandIndex);
  const bool may_be_unmarked_copy = version < ClusterVersion::k5 && !spec.may_write();
  const bool is_script_copy =
      is_keyword(command[0], "script") &&
      (may_be_unmarked_copy || resp::parse_int64(arguments[3]) == kScriptCopyValue);
  return is_script_copy ? Arguments() : command;
}

std::string encode_scoped_request(const CommandSpec& spec, Arguments arguments,
                                  const SlotScope& scope) {
  std::string request;
  resp::ReplyWriter writer(request);
  writer.write_array_header(kScopedCommandIndex + arguments.size());
  writer.write_bulk_string("KEELKV");
  writer.write_bulk_string(spec.may_write() ? "WRITE-SLOTS" : "READ-SLOTS");
  writer.write_bulk_string(encode(scope.ranges));
  writer.write_bulk_integer(scope.value);
  for (const std::string_view argument : arguments) writer.write_bulk_string(argument);
  return request;
}

Result<ScopedReply> decode_scoped_reply(std::string_view bytes) {
  std::array<resp::ReplyToken, 3> tokens;
  for (resp::ReplyToken& token : tokens) {
    bytes.remove_prefix(resp::parse_reply_token(bytes, token).byte_count);
    if (token.type == resp::ReplyType::kError)
      return make_error(ErrorCode::kInvalidArgument, "{}", token.text);
  }
  Result<std::vector<SlotRange>> ranges = decode<std::vector<SlotRange>>(tokens[1].text);
  if (!ranges || ranges->empty() || bytes.empty())
    return make_error(ErrorCode::kCorruption, "ERR a shard has sent a malformed reply");
  return ScopedReply{{*std::move(ranges), tokens[2].integer}, bytes};
}

std::span<const CommandSpec> get_scope_commands() { return kCommands; }

}  // namespace keelkv::commands
