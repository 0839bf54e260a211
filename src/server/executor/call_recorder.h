#pragma once

#include <functional>
#include <string>
#include <vector>

#include "commands/command_spec.h"
#include "server/command_log.h"
#include "server/runtime_settings.h"
#include "server/statistics.h"

namespace keelkv::server {

// Holds what CLIENT LIST and SLOWLOG show beyond a client's execution state.
struct ClientInfo {
  std::string address;
  std::string name = {};
  std::string library_name = {};
  std::string library_version = {};
  MonotonicTime created_at;
  bool has_redirect_capability = false;
  // On a cluster endpoint, this is the "HOST:PORT" that the client has connected to.
  std::string endpoint_address = {};
  bool is_routed = false;  // A router has the socket, and moves the client off a retiring endpoint.
};

enum class CommandLogType : std::uint8_t { kSlow, kLargeRequest, kLargeReply };

// The commands that have exceeded latency-monitor-threshold. A sample is the slowest of its second.
struct LatencyHistory {
  static constexpr std::size_t kMaxSampleCount = 160;

  struct Sample {
    std::int64_t time_seconds = 0;
    std::int64_t duration_ms = 0;
  };

  void add_event(std::int64_t duration_ms);

  std::deque<Sample> samples;
  std::int64_t max_duration_ms = 0;
  std::int64_t total_duration_ms = 0;
  std::int64_t event_count = 0;
};

struct CallCost {
  Duration duration{};
  std::size_t request_bytes = 0;
  std::size_t reply_bytes = 0;
};

// Keeps the statistics and the command logs of one port.
class CallRecorder {
 public:
  CallRecorder(const RuntimeSettings& settings, std::size_t command_count) : settings_(settings) {
    statistics_.commands.resize(command_count);
  }

  PortStatistics& get_statistics() { return statistics_; }
  CommandLog& get_log(CommandLogType type) { return logs_[std::to_underlying(type)]; }
  LatencyHistory& get_latency_history() { return latency_history_; }

  void record_cost(const commands::CommandSpec& spec, commands::Arguments arguments, CallCost cost,
                   const ClientInfo& client) {
    if (cost.duration >= settings_.slow_log_threshold ||
        cost.duration >= settings_.latency_monitor_threshold ||
        cost.request_bytes > settings_.large_request_bytes ||
        cost.reply_bytes > settings_.large_reply_bytes) [[unlikely]] {
      add_log_entries(spec, arguments, cost, client);
    }
  }

  // A monitor gets one line for each call of report_to_monitors().
  void add_monitor(std::uint64_t client_id, std::function<void(std::string_view)> send_line) {
    monitors_[client_id] = std::move(send_line);
  }
  void remove_monitor(std::uint64_t client_id) { monitors_.erase(client_id); }
  bool has_monitor(std::uint64_t client_id) const { return monitors_.contains(client_id); }
  bool has_monitors() const { return !monitors_.empty(); }
  void report_to_monitors(const commands::CommandSpec& spec, commands::Arguments arguments,
                          const ClientInfo& client) const;
  void send_to_monitors(std::string_view line) const {
    for (const auto& [client_id, send_line] : monitors_) send_line(line);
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
  void add_log_entries(const commands::CommandSpec& spec, commands::Arguments arguments,
                       CallCost cost, const ClientInfo& client);
  void move_nested_calls();

  const RuntimeSettings& settings_;
  std::vector<std::uint32_t> nested_calls_;  // These are command indexes.
  PortStatistics statistics_;
  std::vector<std::pair<std::uint32_t, std::string>> nested_failures_;
  std::array<CommandLog, 3> logs_;
  LatencyHistory latency_history_;
  std::map<std::uint64_t, std::function<void(std::string_view)>> monitors_;
};

}  // namespace keelkv::server
