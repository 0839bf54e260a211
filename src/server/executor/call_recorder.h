#pragma once

#include <string>
#include <vector>

#include "commands/command_spec.h"
#include "server/runtime_settings.h"
#include "server/slow_log.h"
#include "server/statistics.h"

namespace keelkv::server {

// What CLIENT LIST and SLOWLOG show beyond a client's execution state.
struct ClientInfo {
  std::string address;
  std::string name = {};
  std::string library_name = {};
  std::string library_version = {};
  MonotonicTime created_at;
};

// Keeps the statistics and the slow log of one port.
class CallRecorder {
 public:
  CallRecorder(const RuntimeSettings& settings, std::size_t command_count) : settings_(settings) {
    statistics_.commands.resize(command_count);
  }

  PortStatistics& get_statistics() { return statistics_; }
  SlowLog& get_slow_log() { return slow_log_; }

  void record_duration(const commands::CommandSpec& spec, commands::Arguments arguments,
                       Duration duration, const ClientInfo& client) {
    if (duration >= settings_.slow_log_threshold) [[unlikely]] {
      add_slow_log_entry(spec, arguments, duration, client);
    }
  }
  // `spec` is null for an unknown command.
  void record_rejection(const commands::CommandSpec* spec, std::string_view error);

  // The commands of a script or block count only once it is certain that it is not executed again.
  // They have no duration of their own.
  void add_nested_call(const commands::CommandSpec& spec, std::string_view reply);
  void count_nested_calls() {
    if (!nested_calls_.empty()) move_nested_calls();
  }
  void discard_nested_calls();

 private:
  void add_slow_log_entry(const commands::CommandSpec& spec, commands::Arguments arguments,
                          Duration duration, const ClientInfo& client);
  void move_nested_calls();

  const RuntimeSettings& settings_;
  std::vector<std::uint32_t> nested_calls_;  // These are command indexes.
  PortStatistics statistics_;
  std::vector<std::pair<std::uint32_t, std::string>> nested_failures_;
  SlowLog slow_log_;
};

}  // namespace keelkv::server
