#include "server/runtime_settings.h"

#include <algorithm>
#include <array>
#include <limits>

#include "base/threshold.h"
#include "commands/argument_parsing.h"
#include "resp/numbers.h"
#include "store/record_limit.h"

namespace keelkv::server {
namespace {

enum class ParameterType { kInteger, kBytes, kEventFlags };

struct Parameter {
  std::string_view name;
  // If it is empty, the configuration file supplies the default.
  std::string_view default_value = {};
  std::int64_t minimum = 0;
  ParameterType type = ParameterType::kInteger;
  std::string_view alias = {};
};

// Keeps a value in seconds representable in nanoseconds.
constexpr std::int64_t kMaxInteger = std::numeric_limits<std::int32_t>::max();

constexpr std::array kParameters{
    Parameter{"notify-keyspace-events", "", 0, ParameterType::kEventFlags},
    Parameter{"slowlog-log-slower-than", "10000", -1, ParameterType::kInteger,
              "commandlog-execution-slower-than"},
    Parameter{"slowlog-max-len", "128", 0, ParameterType::kInteger,
              "commandlog-slow-execution-max-len"},
    Parameter{"commandlog-request-larger-than", "1048576", -1},
    Parameter{"commandlog-reply-larger-than", "1048576", -1},
    Parameter{"commandlog-large-request-max-len", "128"},
    Parameter{"commandlog-large-reply-max-len", "128"},
    Parameter{"latency-monitor-threshold", "0"},
    Parameter{"timeout", "0"},
    Parameter{"script-timeout", "", 1},
    Parameter{"large-command-timeout", "300000", 1},
    Parameter{"stream-node-max-entries", "100"},
    Parameter{"maxmemory", "0", 0, ParameterType::kBytes},
    Parameter{"proto-max-bulk-len", "536870912", kMiB, ParameterType::kBytes},
    Parameter{"client-query-buffer-limit", "", kMiB, ParameterType::kBytes},
    // These parameters are accepted for tools that set them. KeelKV chooses its encodings, and
    // never replies BUSY.
    Parameter{"hash-max-listpack-entries", "512", 0, {}, "hash-max-ziplist-entries"},
    Parameter{"hash-max-listpack-value", "64", 0, {}, "hash-max-ziplist-value"},
    Parameter{"list-max-listpack-size", "-2", -kMaxInteger, {}, "list-max-ziplist-size"},
    Parameter{"list-compress-depth", "0"},
    Parameter{"hz", "10"},
    Parameter{"set-max-intset-entries", "512"},
    Parameter{"set-max-listpack-entries", "128"},
    Parameter{"set-max-listpack-value", "64"},
    Parameter{"zset-max-listpack-entries", "128", 0, {}, "zset-max-ziplist-entries"},
    Parameter{"zset-max-listpack-value", "64", 0, {}, "zset-max-ziplist-value"},
    Parameter{"busy-reply-threshold", "5000", 0, {}, "lua-time-limit"},
    Parameter{"stream-node-max-bytes", "4096", 0, ParameterType::kBytes},
    Parameter{"hll-sparse-max-bytes", "3000", 0, ParameterType::kBytes},
};

// Clients and tools read these parameters to learn how the server behaves.
constexpr std::pair<std::string_view, std::string_view> kConstantParameters[] = {
    {"appendonly", "yes"},
    {"appendfsync", "always"},
    {"cluster-enabled", "yes"},
    {"databases", "1"},
    {"replica-read-only", "yes"},
    {"maxmemory-policy", "noeviction"},
    {"slave-read-only", "yes"},
    {"cluster-require-full-coverage", "no"},
    {"save", ""},
};

// Letter i stands for bit i of commands::EventClass. 'A' stands for all of them. There are no
// events of the classes e, d and m.
constexpr std::string_view kEventClassLetters = "g$lshzxted";
constexpr std::string_view kOtherEventLetters = "nKEm";

Result<std::string> normalize_event_flags(std::string_view flags) {
  const auto is_known = [](char letter) {
    return letter == 'A' || kEventClassLetters.contains(letter) ||
           kOtherEventLetters.contains(letter);
  };
  if (!std::ranges::all_of(flags, is_known)) {
    return make_error(ErrorCode::kInvalidArgument, "Invalid event class character. Use 'A{}{}'.",
                      kEventClassLetters, kOtherEventLetters);
  }
  const auto select_letters = [flags](std::string_view letters) {
    std::string selected(letters);
    std::erase_if(selected, [flags](char letter) { return !flags.contains(letter); });
    return selected;
  };
  const std::string classes = select_letters(kEventClassLetters);
  return (flags.contains('A') || classes == kEventClassLetters ? "A" : classes) +
         select_letters(kOtherEventLetters);
}

std::optional<std::int64_t> parse_byte_count(std::string_view text) {
  constexpr std::pair<std::string_view, std::int64_t> kUnits[] = {
      {"", 1},          {"b", 1},     {"k", 1000},          {"kb", kKiB},
      {"m", 1'000'000}, {"mb", kMiB}, {"g", 1'000'000'000}, {"gb", kGiB}};
  const std::size_t digit_count = std::min(text.find_first_not_of("0123456789"), text.size());
  const std::optional<std::int64_t> count = resp::parse_int64(text.substr(0, digit_count));
  for (const auto& [unit, unit_bytes] : kUnits) {
    std::int64_t bytes = 0;
    if (count && commands::is_keyword(text.substr(digit_count), unit) &&
        !__builtin_mul_overflow(*count, unit_bytes, &bytes)) {
      return bytes;
    }
  }
  return std::nullopt;
}

Result<std::string> normalize_value(const Parameter& parameter, std::string_view text) {
  if (commands::is_keyword(text, kDefaultParameterValue))
    return std::string(kDefaultParameterValue);
  if (parameter.type == ParameterType::kEventFlags) return normalize_event_flags(text);
  const bool is_bytes = parameter.type == ParameterType::kBytes;
  const std::optional<std::int64_t> value =
      is_bytes ? parse_byte_count(text) : resp::parse_int64(text);
  if (!value) {
    return make_error(ErrorCode::kInvalidArgument, "argument must be {}",
                      is_bytes ? "a memory value" : "an integer");
  }
  const std::int64_t maximum = is_bytes ? std::numeric_limits<std::int64_t>::max() : kMaxInteger;
  if (*value < parameter.minimum || *value > maximum) {
    return make_error(ErrorCode::kInvalidArgument, "argument must be between {} and {} inclusive",
                      parameter.minimum, maximum);
  }
  return fmt::to_string(*value);
}

ParameterValues get_default_values(const config::Configuration& configuration,
                                   const config::NodeConfiguration& node) {
  ParameterValues values(std::begin(kConstantParameters), std::end(kConstantParameters));
  for (const Parameter& parameter : kParameters) {
    values.emplace(parameter.name, parameter.default_value);
  }
  values["script-timeout"] = fmt::to_string(configuration.server.script_timeout / 1ms);
  values["client-query-buffer-limit"] = fmt::to_string(configuration.server.max_request_bytes);
  values["maxclients"] = fmt::to_string(configuration.server.max_clients);
  values["availability-zone"] = node.site;
  values["bind"] = node.bind_host;
  return values;
}

void apply_event_flags(RuntimeSettings& settings, std::string_view flags) {
  settings.publishes_keyspace_channel = flags.contains('K');
  settings.publishes_keyevent_channel = flags.contains('E');
  if (!settings.publishes_keyspace_channel && !settings.publishes_keyevent_channel) return;
  if (flags.contains('n')) settings.commands.enabled_event_classes |= commands::kNewKeyEvent;
  for (std::size_t bit = 0; bit < kEventClassLetters.size(); ++bit) {
    if (flags.contains('A') || flags.contains(kEventClassLetters[bit])) {
      settings.commands.enabled_event_classes |= 1U << bit;
    }
  }
}

}  // namespace

RuntimeSettings make_runtime_settings(const config::Configuration& configuration,
                                      const config::NodeConfiguration& node,
                                      ParameterValues overrides) {
  RuntimeSettings settings{.overrides = std::move(overrides),
                           .values = get_default_values(configuration, node)};
  ParameterValues& values = settings.values;
  for (const auto& [name, value] : settings.overrides) values[name] = value;
  for (const Parameter& parameter : kParameters) {
    if (!parameter.alias.empty())
      values.emplace(parameter.alias, values.find(parameter.name)->second);
  }
  const auto get_integer = [&values](const char* name) { return std::stoll(values.at(name)); };

  // CONFIG SET can lower the node's limit, but not raise it.
  const auto requested_memory_bytes = static_cast<std::uint64_t>(get_integer("maxmemory"));
  settings.max_memory_bytes = requested_memory_bytes == 0
                                  ? node.max_memory_bytes
                                  : std::min(node.max_memory_bytes, requested_memory_bytes);
  values["maxmemory"] = fmt::to_string(settings.max_memory_bytes);

  apply_event_flags(settings, values.at("notify-keyspace-events"));
  // A node with release 0.3 cannot replay the writes to a longer string.
  constexpr std::uint64_t kMaxStringBytes = 4 * kGiB;
  settings.commands.max_string_bytes =
      std::min<std::uint64_t>(get_integer("proto-max-bulk-len"), kMaxStringBytes);
  values["proto-max-bulk-len"] = fmt::to_string(settings.commands.max_string_bytes);
  settings.commands.max_reply_bytes = configuration.server.max_output_bytes;
  settings.commands.script_timeout = get_integer("script-timeout") * 1ms;
  settings.large_command_timeout = get_integer("large-command-timeout") * 1ms;
  settings.commands.max_effects_bytes = store::kMaxEffectsBytes;
  settings.commands.max_inline_work =
      Threshold{"inline_work", settings.commands.max_inline_work, 9, 200}.get();
  settings.commands.max_inline_reply_bytes =
      Threshold{"inline_reply_bytes", settings.commands.max_inline_reply_bytes, 16, 4 * kKiB}.get();
  settings.commands.stream_trim_batch_entries = get_integer("stream-node-max-entries");
  const std::int64_t threshold_us = get_integer("slowlog-log-slower-than");
  settings.slow_log_threshold = threshold_us < 0 ? Duration::max() : Duration(threshold_us * 1us);
  settings.slow_log_max_entry_count = get_integer("slowlog-max-len");
  // The threshold -1 converts to the largest size.
  settings.large_request_bytes = get_integer("commandlog-request-larger-than");
  settings.large_reply_bytes = get_integer("commandlog-reply-larger-than");
  settings.large_request_max_entry_count = get_integer("commandlog-large-request-max-len");
  settings.large_reply_max_entry_count = get_integer("commandlog-large-reply-max-len");
  if (const std::int64_t threshold_ms = get_integer("latency-monitor-threshold"); threshold_ms > 0)
    settings.latency_monitor_threshold = threshold_ms * 1ms;
  settings.idle_timeout = get_integer("timeout") * 1s;
  settings.max_request_bytes = get_integer("client-query-buffer-limit");
  return settings;
}

std::vector<std::string_view> list_parameter_names() {
  std::vector<std::string_view> names(kParameters.size());
  std::ranges::transform(kParameters, names.begin(), &Parameter::name);
  return names;
}

Status set_parameter(ParameterValues& overrides, std::string_view name, std::string_view value) {
  for (const Parameter& parameter : kParameters) {
    if (commands::is_keyword(name, parameter.name) ||
        (!name.empty() && commands::is_keyword(name, parameter.alias))) {
      KEELKV_ASSIGN_OR_RETURN(std::string canonical_value, normalize_value(parameter, value));
      overrides[std::string(parameter.name)] = std::move(canonical_value);
      return {};
    }
  }
  for (const auto& [constant_name, constant_value] : kConstantParameters) {
    if (!commands::is_keyword(name, constant_name)) continue;
    if (commands::is_keyword(value, constant_value)) return {};
    return make_error(ErrorCode::kInvalidArgument, "can't set immutable config");
  }
  return make_error(ErrorCode::kNotFound, "unknown parameter");
}

}  // namespace keelkv::server
