// Runs requests through the command executor under Callgrind, which counts the instructions that
// the worker executes for each. Standard input has RESP requests:
//
//   PREPARE command ...   executes a command and keeps its writes
//   QUEUE command ...     sends a command with the next MEASURE, but does not count it
//   MEASURE command ...   counts a command, writes one profile, and undoes the command
//
// For each MEASURE, standard output has the line "offloaded", "blocked", "answered" or an error.
#include <fmt/format.h>
#include <valgrind/callgrind.h>

#include <iostream>
#include <sstream>

#include "base/check.h"
#include "base/injection.h"
#include "base/logging.h"
#include "support/scripted_port.h"

namespace keelkv::server {
namespace {

// These are a sixteenth of the defaults, so that values of moderate size count as large.
constexpr std::size_t kMaxInlineWork = 1024;
constexpr std::size_t kMaxInlineReplyBytes = 64 * kKiB;

class RequestMeter {
 public:
  void prepare(const TestConnection::Command& command) {
    node_.port.settings.commands = {.max_inline_work = SIZE_MAX};
    TestConnection connection(node_.port, ++connection_count_, [](const resp::Reply& reply) {
      KEELKV_CHECK(reply.type != resp::ReplyType::kError, "PREPARE failed: {}", reply.text);
    });
    connection.send_command(command);
    node_.run_until_idle();
  }

  void queue(TestConnection::Command command) { queued_commands_.push_back(std::move(command)); }

  std::string measure(commands::Arguments arguments) {
    node_.port.settings.commands = {.max_inline_work = kMaxInlineWork,
                                    .max_inline_reply_bytes = kMaxInlineReplyBytes};
    node_.copy.held_tasks.emplace();
    std::string outcome = execute_and_disconnect(arguments);
    node_.port.offload_thread.finish_tasks();
    node_.copy.session->depose();
    // The end of the term has cancelled these tasks.
    node_.copy.held_tasks.reset();
    node_.copy.session->become_leader();
    node_.run_until_idle();
    return outcome;
  }

 private:
  std::string execute_and_disconnect(commands::Arguments arguments) {
    TestConnection client(node_.port, ++connection_count_, [](const resp::Reply&) {});
    for (auto& command : std::exchange(queued_commands_, {})) client.send_command(command);
    node_.run_worker();
    node_.port.refresh_shard_time();
    ClientConnection& connection = client.get_connection();
    ClientRequest request{connection.get_command_table().resolve_command(arguments), arguments};
    CALLGRIND_START_INSTRUMENTATION;
    CALLGRIND_TOGGLE_COLLECT;
    connection.execute_request(request, node_.copy.now);
    CALLGRIND_TOGGLE_COLLECT;
    CALLGRIND_DUMP_STATS;
    if (connection.has_pending_request()) return connection.is_blocked() ? "blocked" : "offloaded";
    KEELKV_CHECK(!connection.is_waiting());
    const std::string& reply = connection.get_output().get_gate().get_buffer();
    return reply.starts_with('-') ? reply.substr(0, reply.find('\r')) : "answered";
  }

  ScriptedPort node_;
  std::uint64_t connection_count_ = 0;
  std::vector<TestConnection::Command> queued_commands_;
};

void run_requests(std::string_view input) {
  RequestMeter meter;
  resp::RequestParser parser;
  while (!input.empty()) {
    std::vector<std::string_view> words;
    const resp::ParseResult result = parser.parse(input, words);
    KEELKV_CHECK(result.status == resp::ParseStatus::kComplete && words.size() > 1);
    input.remove_prefix(result.byte_count);
    if (words[0] == "MEASURE") {
      fmt::print("{}\n", meter.measure(std::span(words).subspan(1)));
    } else if (words[0] == "QUEUE") {
      meter.queue({words.begin() + 1, words.end()});
    } else {
      meter.prepare({words.begin() + 1, words.end()});
    }
  }
}

}  // namespace
}  // namespace keelkv::server

// The optional argument names a deliberate bug to enable.
int main(int argument_count, char** arguments) {
  static const std::string_view enabled_bug = argument_count > 1 ? arguments[1] : "";
  keelkv::injection_handler = [](std::string_view name) { return name == enabled_bug; };
  keelkv::set_log_level(keelkv::LogLevel::kError);
  std::ios::sync_with_stdio(false);
  std::ostringstream input;
  input << std::cin.rdbuf();
  keelkv::server::run_requests(input.view());
}
