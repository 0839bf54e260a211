#pragma once

#include <gtest/gtest.h>

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "resp/reply_parser.h"
#include "support/checked_executor.h"

namespace keelkv::commands {

// Runs commands in a CheckedExecutor.
class CommandTest : public testing::Test {
 protected:
  // Returns resp::format_reply() of the reply, or "blocked". `line` is an inline command, so
  // arguments with spaces need quotes.
  std::string execute(std::string_view line);
  std::string execute_arguments(const std::vector<std::string>& arguments);
  // Returns nullopt if the command blocked.
  std::optional<resp::Reply> execute_for_reply(const std::vector<std::string>& arguments);

  // Returns and clears the keyspace events.
  std::vector<std::string> take_events();

  FakeEnvironment environment_;
  resp::Protocol protocol_ = resp::Protocol::kResp2;
  UnixMilliseconds now_ms_ = 1'800'000'000'000;
  // Executes on the replica, read-only, instead of the primary.
  bool uses_replica_ = false;
  // This is the size of the last command's log record.
  std::size_t effects_bytes_ = 0;

 private:
  CheckedExecutor executor_;
};

}  // namespace keelkv::commands
