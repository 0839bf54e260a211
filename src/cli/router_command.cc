#include "base/random.h"
#include "cli/connection_options.h"
#include "cli/subcommands.h"
#include "config/quantity.h"
#include "router/router_process.h"

namespace keelkv::cli {
namespace {

constexpr std::size_t kSecretDigitCount = 64;
constexpr std::uint64_t kMinMemoryBytes = 4 * kMiB;

struct RouterArguments {
  std::vector<std::string> addresses;
  std::string metrics_address;
  std::string max_memory = "2GiB";
  std::string silence_timeout = "100ms";
  std::string relay_address;
  std::vector<std::string> endpoint_sites;
  CredentialOptions tls;
  router::ProcessOptions options;
};

Result<router::ProcessOptions> load_options(const RouterArguments& arguments) {
  router::ProcessOptions options = arguments.options;
  options.router.secret = generate_random_hex(kSecretDigitCount);
  for (const std::string& address : arguments.addresses) {
    KEELKV_ASSIGN_OR_RETURN(options.router.addresses.emplace_back(), io::parse_endpoint(address));
  }
  KEELKV_ASSIGN_OR_RETURN(options.router.max_memory_bytes,
                          config::parse_byte_count(arguments.max_memory));
  if (options.router.max_memory_bytes < kMinMemoryBytes) {
    return make_error(ErrorCode::kInvalidArgument, "--max-memory {} is below {}",
                      arguments.max_memory, config::format_byte_count(kMinMemoryBytes));
  }
  KEELKV_ASSIGN_OR_RETURN(options.router.silence_timeout,
                          config::parse_duration(arguments.silence_timeout));
  if (options.router.silence_timeout < 50ms || options.router.silence_timeout > 24h) {
    return make_error(ErrorCode::kInvalidArgument, "--silence-timeout {} is not from 50ms to 24h",
                      arguments.silence_timeout);
  }
  if (!arguments.metrics_address.empty()) {
    KEELKV_ASSIGN_OR_RETURN(options.metrics_address, io::parse_endpoint(arguments.metrics_address));
  }
  if (!arguments.relay_address.empty()) {
    KEELKV_ASSIGN_OR_RETURN(options.relay, io::parse_endpoint(arguments.relay_address));
  }
  for (const std::string& text : arguments.endpoint_sites) {
    KEELKV_ASSIGN_OR_RETURN(const auto endpoint, parse_site_address(text));
    options.endpoint_sites.insert(endpoint);
  }
  KEELKV_ASSIGN_OR_RETURN(const io::Credentials credentials, arguments.tls.load());
  options.tls = credentials.tls;
  return options;
}

Status run_router(const RouterArguments& arguments) {
  KEELKV_ASSIGN_OR_RETURN(const router::ProcessOptions options, load_options(arguments));
  KEELKV_ASSIGN_OR_RETURN(const int exit_status, router::run_router(options));
  if (exit_status != 0) throw CLI::RuntimeError(exit_status);
  return {};
}

void add_local_options(CLI::App& group, RouterArguments& arguments) {
  CLI::Option* const site =
      group.add_option("--site", arguments.options.site, "The router's site")->type_name("NAME");
  group.add_option("--relay", arguments.relay_address, "Reach the other sites through this relay")
      ->type_name("HOST:PORT")
      ->needs(site);
  group.add_option("--server-site", arguments.endpoint_sites, "The site of an --address")
      ->type_name("SITE=HOST:PORT")
      ->allow_extra_args(false);
}

}  // namespace

void add_router_command(CLI::App& application) {
  const auto arguments = std::make_shared<RouterArguments>();
  CLI::App& command = *application.add_subcommand(
      "router", "Serve this machine's clients, and hide every failure of a server from them");
  command
      .add_option("--address", arguments->addresses,
                  "Endpoints of one kind, the nearest first; the router learns the others")
      ->type_name("HOST:PORT")
      ->delimiter(',')
      ->required();
  command
      .add_option("--listen", arguments->options.listen_address,
                  "A loopback address, or the path of a Unix socket")
      ->type_name("HOST:PORT|PATH")
      ->required();
  command.add_option("--metrics-address", arguments->metrics_address, "Serve /metrics and /ready")
      ->type_name("HOST:PORT");
  command
      .add_option("--max-memory", arguments->max_memory,
                  "Above this much buffered data, the client with the most is disconnected")
      ->type_name("SIZE")
      ->capture_default_str();
  command
      .add_option("--silence-timeout", arguments->silence_timeout,
                  "Leave an endpoint that has not answered for this long")
      ->type_name("DURATION")
      ->envname("KEELKV_ROUTER_SILENCE_TIMEOUT")
      ->capture_default_str();
  command.add_option("program", arguments->options.program,
                     "After --: run this program, and kill it if the router dies");
  arguments->tls.add_tls_options(*command.add_option_group("TLS to the endpoints"));
  add_local_options(*command.add_option_group("In a local cluster"), *arguments);
  set_action(command, [arguments] { return run_router(*arguments); });
}

}  // namespace keelkv::cli
