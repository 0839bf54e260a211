// This file implements SLOWLOG, COMMANDLOG, LATENCY and MONITOR. As on a Valkey node, they see the
// requests of one port, except on an endpoint.
#include <absl/hash/hash.h>

#include "server/commands/node_commands.h"
#include "server/commands/session_commands.h"

namespace keelkv::server {
namespace {

using namespace commands;
using resp::Reply;

constexpr std::size_t kDefaultEntryCount = 10;

// SLOWLOG has no type argument. COMMANDLOG has it last.
CommandLogType take_log_type(Arguments& arguments) {
  if (is_keyword(arguments[0], "slowlog")) return CommandLogType::kSlow;
  const std::string_view name = arguments.back();
  arguments = arguments.first(arguments.size() - 1);
  constexpr std::pair<std::string_view, CommandLogType> kTypes[] = {
      {"slow", CommandLogType::kSlow},
      {"large-request", CommandLogType::kLargeRequest},
      {"large-reply", CommandLogType::kLargeReply}};
  for (const auto& [keyword, type] : kTypes) {
    if (is_keyword(name, keyword)) return type;
  }
  throw_error("ERR type should be one of the following: slow, large-request, large-reply");
}

CommandLog& select_log(const PortCall& call) {
  Arguments arguments = call.arguments;
  return call.port.get_recorder().get_log(take_log_type(arguments));
}

std::size_t get_log_capacity(const MergeCall& call) {
  Arguments arguments = call.arguments;
  return std::array{call.settings.slow_log_max_entry_count,
                    call.settings.large_request_max_entry_count,
                    call.settings.large_reply_max_entry_count}
      .at(std::to_underlying(take_log_type(arguments)));
}

std::size_t parse_entry_count(Arguments arguments) {
  take_log_type(arguments);
  if (arguments.size() > 3) throw_syntax_error();
  // The count -1 converts to the largest size, and selects all entries.
  return arguments.size() == 2
             ? kDefaultEntryCount
             : parse_integer_in_range(arguments[2], -1, std::numeric_limits<std::int64_t>::max(),
                                      "ERR count should be greater than or equal to -1");
}

// Across ports, the IDs follow the time, because tools look for entries above the last ID. The
// last three digits tell the entries of one millisecond apart.
std::uint64_t get_entry_id(const PortCall& call, const CommandLog::Entry& entry) {
  if (!call.is_partial) return entry.id;
  const std::uint64_t offset = absl::HashOf(call.get_id_base(), &call.port) % 500;
  return (1000 * entry.time) + offset + std::min<std::uint64_t>(entry.index_in_millisecond, 499);
}

void execute_log_get(const PortCall& call, ReplyWriter& reply) {
  const std::deque<CommandLog::Entry>& entries = select_log(call).get_entries();
  const std::size_t count = std::min(parse_entry_count(call.arguments), entries.size());
  reply.write_array_header(count);
  for (std::size_t index = 0; index < count; ++index) {
    const CommandLog::Entry& entry = entries[index];
    reply.write_array_header(6);
    reply.write_integer(get_entry_id(call, entry));
    reply.write_integer(entry.time / 1000);
    reply.write_integer(entry.value);
    reply.write_bulk_string_array(entry.arguments);
    reply.write_bulk_string(entry.client_address);
    reply.write_bulk_string(entry.client_name);
  }
}

Reply merge_log_entries(const MergeCall& call, ReplyParts&& parts) {
  Reply total = concatenate_elements(std::move(parts));
  keep_highest(total, std::min(parse_entry_count(call.arguments), get_log_capacity(call)),
               [](const Reply& entry) { return entry.elements.at(0).integer; });
  return total;
}

void execute_log_len(const PortCall& call, ReplyWriter& reply) {
  reply.write_integer(select_log(call).get_entries().size());
}

Reply merge_log_lengths(const MergeCall& call, ReplyParts&& parts) {
  return make_integer_reply(
      std::min<std::size_t>(add_integers(parts).integer, get_log_capacity(call)));
}

void execute_log_reset(const PortCall& call, ReplyWriter& reply) {
  select_log(call).clear();
  reply.write_ok();
}

// "command" is the only event.
void execute_latency_latest(const PortCall& call, ReplyWriter& reply) {
  const LatencyHistory& history = call.port.get_recorder().get_latency_history();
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

// An event is its name, the time and duration of its last sample, the maximum, the sum and a count.
Reply merge_latest_events(const MergeCall& /*call*/, ReplyParts&& parts) {
  Reply total = concatenate_elements(std::move(parts));
  for (; total.elements.size() > 1; total.elements.pop_back()) {
    std::vector<Reply>& kept = total.elements.front().elements;
    const std::vector<Reply>& other = total.elements.back().elements;
    std::tie(kept[1].integer, kept[2].integer) = std::max(
        std::pair(kept[1].integer, kept[2].integer), std::pair(other[1].integer, other[2].integer));
    kept[3].integer = std::max(kept[3].integer, other[3].integer);
    kept[4].integer += other[4].integer;
    kept[5].integer += other[5].integer;
  }
  return total;
}

bool is_command_event(std::string_view name) { return is_keyword(name, "command"); }

void execute_latency_history(const PortCall& call, ReplyWriter& reply) {
  if (!is_command_event(call.arguments[2])) return reply.write_array_header(0);
  const LatencyHistory& history = call.port.get_recorder().get_latency_history();
  reply.write_array_header(history.samples.size());
  for (const LatencyHistory::Sample& sample : history.samples) {
    reply.write_array_header(2);
    reply.write_integer(sample.time_seconds);
    reply.write_integer(sample.duration_ms);
  }
}

// Keeps the slowest sample of each second.
Reply merge_latency_samples(const MergeCall& /*call*/, ReplyParts&& parts) {
  Reply total = concatenate_elements(std::move(parts));
  std::vector<Reply>& samples = total.elements;
  std::ranges::sort(samples, {}, [](const Reply& sample) {
    return std::pair(sample.elements[0].integer, -sample.elements[1].integer);
  });
  const auto get_time = [](const Reply& sample) { return sample.elements[0].integer; };
  samples.erase(std::ranges::unique(samples, {}, get_time).begin(), samples.end());
  samples.erase(samples.begin(),
                samples.end() - std::min(samples.size(), LatencyHistory::kMaxSampleCount));
  return total;
}

Reply merge_event_counts(const MergeCall& /*call*/, ReplyParts&& parts) {
  return std::ranges::max(parts, {}, &Reply::integer);
}

void execute_latency_reset(const PortCall& call, ReplyWriter& reply) {
  const Arguments arguments = call.arguments;
  LatencyHistory& history = call.port.get_recorder().get_latency_history();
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

// Each is a map of "calls" and "histogram_usec".
void add_histogram(Reply& total, const Reply& histogram) {
  total.elements[1].integer += histogram.elements[1].integer;
  std::map<std::int64_t, std::int64_t> counts_by_limit;
  for (const Reply* source : {&std::as_const(total), &histogram}) {
    const std::vector<Reply>& buckets = source->elements[3].elements;
    for (std::size_t index = 0; index < buckets.size(); index += 2) {
      counts_by_limit[buckets[index].integer] +=
          buckets[index + 1].integer - (index == 0 ? 0 : buckets[index - 1].integer);
    }
  }
  std::vector<Reply>& buckets = total.elements[3].elements;
  buckets.clear();
  std::int64_t call_count = 0;
  for (const auto& [limit, count] : counts_by_limit) {
    call_count += count;
    buckets.insert(buckets.end(), {make_integer_reply(limit), make_integer_reply(call_count)});
  }
}

Reply merge_histograms(const MergeCall& /*call*/, ReplyParts&& parts) {
  return merge_by_name(std::move(parts), add_histogram);
}

void execute_latency_histogram(const PortCall& call, ReplyWriter& reply) {
  const Arguments arguments = call.arguments;
  const CommandTable& table = call.port.get_context().commands;
  std::set<const CommandSpec*> selected;
  for (const std::string_view name : arguments.subspan(2))
    selected.insert(table.find_command(name));
  selected.erase(nullptr);
  const std::size_t position = reply.get_position();
  std::size_t command_count = 0;
  for (const CommandSpec& spec : table.get_commands()) {
    const CommandStatistics& statistics = call.port.get_statistics().commands[spec.index];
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
  session.get_port().get_recorder().add_monitor(
      session.get_id(), [&session](std::string_view line) {
        session.push_output([&] { session.get_reply().write_simple_string(line); });
      });
  reply.write_ok();
}

constexpr std::uint32_t kFlags = kAnyRole | kAdmin | kNoScript;
constexpr std::string_view kTypeSyntax = "SLOW | LARGE-REQUEST | LARGE-REPLY";

constexpr std::array kCommands{
    make_session_row<execute_on_port<execute_log_get>>("slowlog|get", -2, kFlags, 0, "[count]"),
    make_session_row<execute_on_port<execute_log_len>>("slowlog|len", 2, kFlags, 0),
    make_session_row<execute_on_port<execute_log_reset>>("slowlog|reset", 2, kFlags, 0),
    make_help_command("slowlog|help", 0),
    make_session_row<execute_on_port<execute_log_get>>(
        "commandlog|get", 4, kFlags, 0, "count (SLOW | LARGE-REQUEST | LARGE-REPLY)"),
    make_session_row<execute_on_port<execute_log_len>>("commandlog|len", 3, kFlags, 0, kTypeSyntax),
    make_session_row<execute_on_port<execute_log_reset>>("commandlog|reset", 3, kFlags, 0,
                                                         kTypeSyntax),
    make_help_command("commandlog|help", 0),
    make_session_row<execute_on_port<execute_latency_latest>>("latency|latest", 2, kFlags, 0),
    make_session_row<execute_on_port<execute_latency_history>>("latency|history", 3, kFlags, 0,
                                                               "COMMAND"),
    make_session_row<execute_on_port<execute_latency_reset>>("latency|reset", -2, kFlags, 0,
                                                             "[COMMAND]"),
    make_session_row<execute_on_port<execute_latency_histogram>>("latency|histogram", -2, kFlags, 0,
                                                                 "[command ...]"),
    make_help_command("latency|help", 0),
    make_session_row<execute_monitor>("monitor", 1, kFlags | kNoMulti, 0),
};

using enum NodeCommand::Effect;

constexpr NodeCommand kNodeCommands[] = {
    {"slowlog|get", kLists, execute_log_get, merge_log_entries},
    {"slowlog|len", kReads, execute_log_len, merge_log_lengths},
    {"slowlog|reset", kChanges, execute_log_reset},
    {"commandlog|get", kLists, execute_log_get, merge_log_entries},
    {"commandlog|len", kReads, execute_log_len, merge_log_lengths},
    {"commandlog|reset", kChanges, execute_log_reset},
    {"latency|latest", kReads, execute_latency_latest, merge_latest_events},
    {"latency|history", kReads, execute_latency_history, merge_latency_samples},
    {"latency|reset", kChanges, execute_latency_reset, merge_event_counts},
    {"latency|histogram", kLists, execute_latency_histogram, merge_histograms},
};

}  // namespace

std::span<const NodeCommand> get_diagnostic_node_commands() { return kNodeCommands; }

std::span<const CommandSpec> get_diagnostic_commands() { return kCommands; }

}  // namespace keelkv::server
