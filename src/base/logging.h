// Diagnostic messages, written to standard error. Thread-safe. Format keys, values and other
// client data with {:?}, which escapes them.
#pragma once

#include <fmt/format.h>

#include <string_view>
#include <utility>

namespace keelkv {

enum class LogLevel { kDebug, kInfo, kWarning, kError };

void set_log_level(LogLevel level);
bool is_log_level_enabled(LogLevel level);
void write_log_message(LogLevel level, fmt::string_view format, fmt::format_args arguments);
// Ignores the log level. See audit_log.h.
void write_audit_message(std::string_view message);

template <typename... Arguments>
void log_debug(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  write_log_message(LogLevel::kDebug, format, fmt::make_format_args(arguments...));
}

template <typename... Arguments>
void log_info(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  write_log_message(LogLevel::kInfo, format, fmt::make_format_args(arguments...));
}

template <typename... Arguments>
void log_warning(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  write_log_message(LogLevel::kWarning, format, fmt::make_format_args(arguments...));
}

template <typename... Arguments>
void log_error(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  write_log_message(LogLevel::kError, format, fmt::make_format_args(arguments...));
}

}  // namespace keelkv
