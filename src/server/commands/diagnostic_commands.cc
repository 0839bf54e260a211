// This file implements SLOWLOG, COMMANDLOG, LATENCY and MONITOR. As on a Valkey node, they see the
// requests of one port.
#include "server/commands/session_commands.h"

namespace keelkv::server {
namespace {

using namespace commands;

constexpr std::size_t kDefaultEntryCount = 10;

CallRecorder& get_recorder(Session& session) { return session.get_port().get_recorder(); }

// SLOWLOG has no type argument. COMMANDLOG has it last.
CommandLog& select_log(Session& session, Arguments& arguments) {
  if (is_keyword(arguments[0], "slowlog"))
    return get_recorder(session).get_log(CommandLogType::kSlow);
  const std::string_view name = arguments.back();
  arguments = arguments.first(arguments.size() - 1);
  constexpr std::pair<std::string_view, CommandLogType> kTypes[] = {
      {"slow", CommandLogType::kSlow},
      {"large-request", CommandLogType::kLargeRequest},
      {"large-reply", CommandLogType::kLargeReply}};
  for (const auto& [keyword, type] : kTypes) {
    if (is_keyword(name, keyword)) return get_recorder(session).get_log(type);
  }
  throw_error("ERR type should be one of the following: slow, large-request, large-reply");
}

void execute_log_get(Session& session, Arguments arguments, ReplyWriter& reply) {
  const std::deque<CommandLog::Entry>& entries = select_log(session, arguments).get_entries();
  if (arguments.size() > 3) throw_syntax_error();
  // The count -1 converts to the largest size, and selects all entries.
  const std::size_t max_count =
      arguments.size() == 2
          ? kDefaultEntryCount
          : parse_integer_in_range(arguments[2], -1, std::numeric_limits<std::int64_t>::max(),
                                   "ERR count should be greater than or equal to -1");
  const std::size_t count = std::min(max_count, entries.size());
  reply.write_array_header(count);
  for (std::size_t index = 0; index < count; ++index) {
    const CommandLog::Entry& entry = entries[index];
    reply.write_array_header(6);
    reply.write_integer(entry.id);
    reply.write_integer(entry.time / 1000);
    reply.write_integer(entry.value);
    reply.write_bulk_string_array(entry.arguments);
    reply.write_bulk_string(entry.client_address);
    reply.write_bulk_string(entry.client_name);
  }
}

void execute_log_len(Session& session, Arguments arguments, ReplyWriter& reply) {
  reply.write_integer(select_log(session, arguments).get_entries().size());
}

void execute_log_reset(Session& session, Arguments arguments, ReplyWriter& reply) {
  select_log(session, arguments).clear();
  reply.write_ok();
}

// "command" is the only event.
void execute_latency_latest(Session& session, Arguments /*arguments*/, ReplyWriter& reply) {
  const LatencyHistory& history = get_recorder(session).get_latency_history();
  reply.write_array_header(history.samples.empty() ? 0 : 1);
  if (history.samples.empty()) return;
  reply.write_array_header(6);
  reply.write_bulk_string("command");
  for (const std::int64_t value :
       {history.samples.back().time_seconds, history.samples.back().duration_ms,
        history.max_duration_ms, history.total_duration_ms, history.event_count}) {
    reply.write_integer(value);
  }
}

bool is_command_event(std::string_view name) { return is_keyword(name, "command"); }

void execute_latency_history(Session& session, Arguments arguments, ReplyWriter& reply) {
  if (!is_command_event(arguments[2])) return reply.write_array_header(0);
  const LatencyHistory& history = get_recorder(session).get_latency_history();
  reply.write_array_header(history.samples.size());
  for (const LatencyHistory::Sample& sample : history.samples) {
    reply.write_array_header(2);
    reply.write_integer(sample.time_seconds);
    reply.write_integer(sample.duration_ms);
  }
}

void execute_latency_reset(Session& session, Arguments arguments, ReplyWriter& reply) {
  LatencyHistory& history = get_recorder(session).get_latency_history();
  const bool is_selected =
      arguments.size() == 2 || std::ranges::any_of(arguments.subspan(2), is_command_event);
  reply.write_integer(is_selected && !std::exchange(history, {}).samples.empty() ? 1 : 0);
}

// The counts are cumulative, and empty buckets are omitted.
void write_histogram(ReplyWriter& reply, const CommandStatistics& statistics) {
  reply.write_map_header(2);
  write_field(reply, "calls", statistics.call_count);
  reply.write_bulk_string("histogram_usec");
  const std::size_t position = reply.get_position();
  std::size_t bucket_count = 0;
  std::uint64_t call_count = statistics.call_count;
  for (const std::uint64_t count : statistics.slow_call_counts) call_count -= count;
  for (std::size_t bit = 0; bit < statistics.slow_call_counts.size(); ++bit) {
    call_count += statistics.slow_call_counts[bit];
    if ((bit == 0 ? call_count : statistics.slow_call_counts[bit]) == 0) continue;
    reply.write_integer((CommandStatistics::kFirstBucketLimit / 1us) << bit);
    reply.write_integer(call_count);
    ++bucket_count;
  }
  reply.insert_map_header(position, bucket_count);
}

void execute_latency_histogram(Session& session, Arguments arguments, ReplyWriter& reply) {
  const CommandTable& table = session.get_command_table();
  std::set<const CommandSpec*> selected;
  for (const std::string_view name : arguments.subspan(2))
    selected.insert(table.find_command(name));
  selected.erase(nullptr);
  const std::size_t position = reply.get_position();
  std::size_t command_count = 0;
  for (const CommandSpec& spec : table.get_commands()) {
    const CommandStatistics& statistics = session.get_port().get_statistics().commands[spec.index];
    if (statistics.call_count == 0 ||
        (arguments.size() > 2 && !selected.contains(&spec) && !selected.contains(spec.parent))) {
      continue;
    }
    reply.write_bulk_string(spec.name);
    write_histogram(reply, statistics);
    ++command_count;
  }
  reply.insert_map_header(position, command_count);
}

void execute_monitor(ClientConnection& session, Arguments /*arguments*/, ReplyWriter& reply) {
  get_recorder(session).add_monitor(session.get_id(), [&session](std::string_view line) {
    session.push_output([&] { session.get_reply().write_simple_string(line); });
  });
  reply.write_ok();
}

constexpr std::uint32_t kFlags = kAnyRole | kAdmin | kNoScript;
constexpr std::string_view kTypeSyntax = "SLOW | LARGE-REQUEST | LARGE-REPLY";

constexpr std::array kCommands{
    make_session_row<execute_log_get>("slowlog|get", -2, kFlags, 0, "[count]"),
    make_session_row<execute_log_len>("slowlog|len", 2, kFlags, 0),
    make_session_row<execute_log_reset>("slowlog|reset", 2, kFlags, 0),
    make_help_command("slowlog|help", 0),
    make_session_row<execute_log_get>("commandlog|get", 4, kFlags, 0,
                                      "count (SLOW | LARGE-REQUEST | LARGE-REPLY)"),
    make_session_row<execute_log_len>("commandlog|len", 3, kFlags, 0, kTypeSyntax),
    make_session_row<execute_log_reset>("commandlog|reset", 3, kFlags, 0, kTypeSyntax),
    make_help_command("commandlog|help", 0),
    make_session_row<execute_latency_latest>("latency|latest", 2, kFlags, 0),
    make_session_row<execute_latency_history>("latency|history", 3, kFlags, 0, "COMMAND"),
    make_session_row<execute_latency_reset>("latency|reset", -2, kFlags, 0, "[COMMAND]"),
    make_session_row<execute_latency_histogram>("latency|histogram", -2, kFlags, 0,
                                                "[command ...]"),
    make_help_command("latency|help", 0),
    make_session_row<execute_monitor>("monitor", 1, kFlags | kNoMulti, 0),
};

}  // namespace

std::span<const CommandSpec> get_diagnostic_commands() { return kCommands; }

}  // namespace keelkv::server
