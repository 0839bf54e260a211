#include "cli/command_line.h"

#include <csignal>

#include "base/release.h"
#include "base/thread_start.h"
#include "cli/subcommands.h"
#include "io/file_descriptor.h"

namespace keelkv::cli {
namespace {

// Nodes and the benchmark hold thousands of sockets, and the default soft limit is 1,024.
constexpr std::uint64_t kReservedDescriptorCount = 16384;

// Shows the whole help only if no argument was given, because it would scroll the cause away.
std::string describe_usage_error(const CLI::App* command, const CLI::Error& error) {
  // CLI11 reports a mistyped subcommand or option as the absence of the required one.
  const std::vector<std::string> unknown_arguments = command->remaining(/*recurse=*/true);
  std::string path = command->get_name();
  while (!command->get_subcommands().empty()) {
    command = command->get_subcommands().front();
    path += " " + command->get_name();
  }
  if (unknown_arguments.empty() && command->get_require_subcommand_min() > 0) {
    return command->help();
  }
  const std::string cause = unknown_arguments.empty()
                                ? error.what()
                                : fmt::format("unknown argument {:?}", unknown_arguments.front());
  return fmt::format("keelkv: {}\nRun `{} --help` for usage.\n", cause, path);
}

}  // namespace

void set_action(CLI::App& command, std::function<Status()> action) {
  command.callback([action = std::move(action)] {
    if (const Status status = action(); !status) {
      fmt::print(stderr, "keelkv: {}\n", status.error().message);
      throw CLI::RuntimeError(1);
    }
  });
}

int run_command_line(int argument_count, char** arguments) {
  std::signal(SIGPIPE, SIG_IGN);
  set_thread_stack_size();
  io::reserve_descriptors(kReservedDescriptorCount);

  CLI::App application("KeelKV: a durable in-memory database that speaks Redis Cluster", "keelkv");
  application.set_version_flag("--version", fmt::format("keelkv {}", get_release()));
  application.require_subcommand(1);
  application.failure_message(describe_usage_error);
  for (const AddCommand add_command : kSubcommands) add_command(application);
  CLI11_PARSE(application, argument_count, arguments);
  return 0;
}

}  // namespace keelkv::cli
