#include "base/logging.h"

#include <spdlog/logger.h>
#include <spdlog/sinks/stdout_sinks.h>

#include <memory>

#include "base/types.h"

namespace keelkv {
namespace {

// A logger is never destroyed, so that threads may log while the process exits. All sinks of
// standard error share one mutex.
spdlog::logger* create_logger(std::string_view level_pattern) {
  auto* logger = new spdlog::logger("keelkv", std::make_shared<spdlog::sinks::stderr_sink_mt>());
  logger->set_pattern(fmt::format("%Y-%m-%dT%H:%M:%S.%fZ {} %v", level_pattern),
                      spdlog::pattern_time_type::utc);
  return logger;
}

spdlog::logger& get_logger() {
  static spdlog::logger* const logger = create_logger("%l");
  return *logger;
}

spdlog::level::level_enum convert_level(LogLevel level) {
  return static_cast<spdlog::level::level_enum>(spdlog::level::debug + static_cast<int>(level));
}

// The log's code treats all shards alike, and so prints their IDs. Client data starts at a quote.
std::string name_system_shard(std::string message) {
  static_assert(kSystemShardId == 4294967295);
  constexpr std::string_view kNumberedName = "shard 4294967295";
  for (std::size_t index = 0; (index = message.find(kNumberedName)) < message.find('"');) {
    message.replace(index, kNumberedName.size(), "system shard");
  }
  return message;
}

}  // namespace

void set_log_level(LogLevel level) { get_logger().set_level(convert_level(level)); }

bool is_log_level_enabled(LogLevel level) { return get_logger().should_log(convert_level(level)); }

void write_log_message(LogLevel level, fmt::string_view format, fmt::format_args arguments) {
  if (!is_log_level_enabled(level)) return;
  get_logger().log(convert_level(level), name_system_shard(fmt::vformat(format, arguments)));
}

void write_audit_message(std::string_view message) {
  static spdlog::logger* const logger = create_logger("audit");
  logger->log(spdlog::level::info, message);
}

}  // namespace keelkv
