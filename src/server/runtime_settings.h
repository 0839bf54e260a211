// This file defines the parameters of CONFIG GET and CONFIG SET. Values that CONFIG SET changes are
// stored in the system shard, so they apply to the whole cluster and survive restarts.
#pragma once

#include <map>
#include <string>
#include <string_view>

#include "base/result.h"
#include "commands/environment.h"
#include "config/configuration.h"

namespace keelkv::server {

// The keys are lowercase parameter names.
using ParameterValues = std::map<std::string, std::string, std::less<>>;

// This is the key in control::Topology::settings of the encoded ParameterValues that CONFIG SET
// stored. One entry for all makes a CONFIG SET of several parameters atomic.
inline constexpr std::string_view kParameterOverridesKey = "parameters.v1";

struct RuntimeSettings {
  commands::CommandSettings commands;
  bool publishes_keyspace_channel = false;  // This is K in notify-keyspace-events.
  bool publishes_keyevent_channel = false;  // This is E in notify-keyspace-events.
  Duration slow_log_threshold{};
  std::size_t slow_log_max_entry_count = 0;
  Duration latency_monitor_threshold = Duration::max();
  std::size_t large_request_bytes = SIZE_MAX;
  std::size_t large_request_max_entry_count = 0;
  std::size_t large_reply_bytes = SIZE_MAX;
  std::size_t large_reply_max_entry_count = 0;
  Duration large_command_timeout = Duration::max();
  Duration idle_timeout{};  // 0 disables the timeout.
  std::uint64_t max_memory_bytes = 0;
  std::uint64_t max_request_bytes = 0;

  ParameterValues overrides;
  ParameterValues values;  // All parameters, as CONFIG GET shows them.
};

// `node.max_memory_bytes` must be resolved to a positive value.
RuntimeSettings make_runtime_settings(const config::Configuration& configuration,
                                      const config::NodeConfiguration& node,
                                      ParameterValues overrides);

// CONFIG SET erases the stored value of a parameter that it sets to this.
inline constexpr std::string_view kDefaultParameterValue = "default";

// Returns the parameters that CONFIG SET can change, without their aliases.
std::vector<std::string_view> list_parameter_names();

// Validates `value` and stores its canonical form in `overrides`. Fails with kNotFound if `name` is
// unknown, and with kInvalidArgument if the value is invalid or the parameter is read-only.
Status set_parameter(ParameterValues& overrides, std::string_view name, std::string_view value);

}  // namespace keelkv::server
