#include <algorithm>
#include <thread>

#include "cli/local/delay_relay.h"
#include "cli/subcommands.h"

namespace keelkv::cli {
namespace {

constexpr unsigned kCoresPerThread = 10;
constexpr unsigned kMinCoresToSpin = 8;
// journal/delay-relay.md has the gain and the cost of spinning.
constexpr unsigned kDefaultSpinMicroseconds = 50;

struct RelayArguments {
  std::string address;
  std::string control_address;
  double delay_ms = 1;
  unsigned thread_count = std::max(1U, std::thread::hardware_concurrency() / kCoresPerThread);
  unsigned spin_us =
      std::thread::hardware_concurrency() >= kMinCoresToSpin ? kDefaultSpinMicroseconds : 0;
};

Status run_relay(const RelayArguments& arguments) {
  const std::chrono::duration<double, std::milli> delay(arguments.delay_ms);
  RelayOptions options{.timing = {.delay = std::chrono::ceil<Duration>(delay),
                                  .spin_duration = std::chrono::microseconds(arguments.spin_us)},
                       .thread_count = arguments.thread_count};
  KEELKV_ASSIGN_OR_RETURN(options.endpoint, io::parse_endpoint(arguments.address));
  KEELKV_ASSIGN_OR_RETURN(options.control_endpoint, io::parse_endpoint(arguments.control_address));
  io::EventLoop loop;
  KEELKV_ASSIGN_OR_RETURN(const auto relay, DelayRelay::start(loop, options));
  loop.run();
  return {};
}

}  // namespace

void add_relay_command(CLI::App& application) {
  const auto arguments = std::make_shared<RelayArguments>();
  CLI::App& command = *application.add_subcommand(
      "relay", "Delay the traffic between the sites of a local cluster (`local up` starts it)");
  command.add_option("--address", arguments->address, "HOST:PORT that nodes connect to")
      ->required();
  command
      .add_option("--control-address", arguments->control_address,
                  "HOST:PORT for `local isolate` and `local heal`")
      ->required();
  command.add_option("--delay-ms", arguments->delay_ms, "Delay in each direction")
      ->check(CLI::Range(0.0, 10'000.0))
      ->capture_default_str();
  command.add_option("--threads", arguments->thread_count, "Forwarding threads")
      ->check(CLI::Range(1, 256))
      ->envname("KEELKV_RELAY_THREADS")
      ->capture_default_str();
  command
      .add_option("--spin-us", arguments->spin_us,
                  "Poll instead of sleeping for this last part of the delay, on busy connections")
      ->check(CLI::Range(0, 10'000))
      ->envname("KEELKV_RELAY_SPIN_US")
      ->capture_default_str();
  set_action(command, [arguments] { return run_relay(*arguments); });
}

}  // namespace keelkv::cli
