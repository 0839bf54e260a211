#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "base/clock.h"

namespace keelkv::server {

struct CommandStatistics {
  static constexpr Duration kFirstBucketLimit = 1us;

  std::uint64_t call_count = 0;
  Duration total_duration{};
  std::uint64_t rejected_count = 0;  // These calls were refused before execution.
  std::uint64_t failed_count = 0;    // These calls executed and replied with an error.
  // Element i counts the calls of up to kFirstBucketLimit * 2^i that exceed half of that. Element 0
  // stays 0, so that fast calls do not touch the array.
  std::array<std::uint64_t, 26> slow_call_counts = {};
};

// Represents the counters of one client port.
struct PortStatistics {
  static constexpr std::size_t kMaxErrorCodeCount = 128;
  static constexpr std::size_t kMaxErrorCodeBytes = 32;

  // `message` starts with its code. Scripts choose codes freely, so their number is limited.
  void record_error(std::string_view message) {
    ++error_count;
    const std::size_t code_size = message.find_first_not_of("ABCDEFGHIJKLMNOPQRSTUVWXYZ_");
    const std::string code(
        code_size == 0 ? "ERR" : message.substr(0, std::min(code_size, kMaxErrorCodeBytes)));
    if (error_counts.size() < kMaxErrorCodeCount || error_counts.contains(code)) {
      ++error_counts[code];
    }
  }

  void record_call(std::uint32_t command_index, std::string_view reply, Duration duration) {
    CommandStatistics& command = commands[command_index];
    ++command_count;
    ++command.call_count;
    command.total_duration += duration;
    if (duration > CommandStatistics::kFirstBucketLimit) {
      const std::size_t index =
          std::bit_width<std::uint64_t>((duration - 1ns) / CommandStatistics::kFirstBucketLimit);
      ++command.slow_call_counts[std::min(index, command.slow_call_counts.size() - 1)];
    }
    if (reply.starts_with('-')) [[unlikely]] {
      record_failure(command_index, reply);
    }
  }

  [[gnu::cold]] void record_failure(std::uint32_t command_index, std::string_view reply) {
    ++commands[command_index].failed_count;
    record_error(reply.substr(1));
  }

  std::vector<CommandStatistics> commands;  // It is indexed by CommandSpec::index.
  std::uint64_t command_count = 0;
  std::uint64_t read_key_count = 0;
  std::uint64_t missing_key_count = 0;
  std::uint64_t input_bytes = 0;
  std::uint64_t output_bytes = 0;
  std::uint64_t accepted_connection_count = 0;
  std::uint64_t rejected_connection_count = 0;
  std::uint64_t buffer_limit_disconnection_count = 0;
  std::uint64_t authentication_failure_count = 0;
  std::uint64_t replayed_token_count = 0;
  std::uint64_t offloaded_request_count = 0;
  std::uint64_t stopped_request_count = 0;  // These exceeded the time limit.
  std::uint64_t error_count = 0;
  // The database's own counters cannot be reset.
  std::uint64_t expired_key_count_at_reset = 0;
  std::uint64_t expired_field_count_at_reset = 0;
  std::map<std::string, std::uint64_t> error_counts = {};  // The keys are error codes.
};

}  // namespace keelkv::server
