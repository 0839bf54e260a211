#include <csignal>
#include <fstream>
#include <map>

#include "base/random.h"
#include "base/types.h"
#include "bench/benchmark.h"
#include "bench/report.h"
#include "cli/connection_options.h"
#include "cli/subcommands.h"

namespace keelkv::cli {
namespace {

using bench::Dataset;
using bench::WorkloadKind;

constexpr std::uint32_t kMaxItemCount = 2'000'000'000;
constexpr double kMaxSeconds = 1e6;

std::atomic<bool> is_interrupted = false;

struct BenchArguments {
  bench::Options options;
  std::vector<std::string> addresses;
  std::vector<std::string> client_sites;
  std::vector<std::string> server_sites;
  std::string relay_address;
  std::string record_file;
  std::optional<std::uint32_t> seed;
  std::optional<std::uint32_t> leaderboard_count;
  std::optional<double> skew;
  std::pair<Slot, Slot> slots{0, kSlotCount - 1};
  CredentialOptions credentials;
  std::string password;
  bool prints_json = false;
};

// The first signal ends the measurement, and a second one ends the process.
void handle_interrupt(int signal_number) {
  is_interrupted = true;
  std::signal(signal_number, SIG_DFL);
}

Status add_sites(const BenchArguments& arguments, bench::Options& options) {
  for (const std::string& text : arguments.client_sites) {
    KEELKV_ASSIGN_OR_RETURN(const auto seed, parse_site_address(text));
    options.seeds_by_site[seed.second].push_back(seed.first);
  }
  for (const std::string& text : arguments.server_sites) {
    KEELKV_ASSIGN_OR_RETURN(const auto node, parse_site_address(text));
    options.server_sites.insert(node);
  }
  if (!arguments.relay_address.empty()) {
    KEELKV_ASSIGN_OR_RETURN(options.relay, io::parse_endpoint(arguments.relay_address));
  }
  return {};
}

Result<std::shared_ptr<std::vector<std::string>>> read_records(const std::string& path) {
  auto records = std::make_shared<std::vector<std::string>>();
  std::ifstream file(path);
  if (!file) return make_system_error(errno, "cannot open " + path);
  for (std::string line; std::getline(file, line);) {
    if (!line.empty()) records->push_back(line);
  }
  if (records->empty()) return make_error(ErrorCode::kInvalidArgument, "{} has no records", path);
  return records;
}

Result<bench::Options> make_options(const BenchArguments& arguments) {
  bench::Options options = arguments.options;
  KEELKV_RETURN_IF_ERROR(add_sites(arguments, options));
  for (const std::string& address : arguments.addresses) {
    KEELKV_ASSIGN_OR_RETURN(options.seed_endpoints.emplace_back(), io::parse_endpoint(address));
  }
  options.dataset.seed = arguments.seed.value_or(generate_random_integer() % Dataset::kMaxSeed);
  if (options.dataset.workload == WorkloadKind::kLeaderboard) options.dataset.leaderboard_count = 1;
  if (arguments.leaderboard_count) options.dataset.leaderboard_count = *arguments.leaderboard_count;
  if (options.dataset.workload == WorkloadKind::kSettlement) {
    constexpr std::uint32_t kMinGroupCount = Dataset::kPlayersPerMatch;
    options.dataset.item_count /= bench::kSettlementPlayerCount;
    options.skew = 0;
    if (options.dataset.item_count < kMinGroupCount) {
      return make_error(ErrorCode::kInvalidArgument,
                        "--workload settlement needs at least {} --players",
                        kMinGroupCount * bench::kSettlementPlayerCount);
    }
  }
  options.skew = arguments.skew.value_or(options.skew);
  const auto [first_slot, last_slot] = arguments.slots;
  options.dataset.slots = {first_slot, last_slot};
  if (first_slot > last_slot ||
      options.dataset.item_count / (last_slot - first_slot + 1) >= Dataset::kMaxItemsPerSlot) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--slots {}-{} must include a slot for every {} items", first_slot, last_slot,
                      Dataset::kMaxItemsPerSlot);
  }
  if (!arguments.record_file.empty()) {
    KEELKV_ASSIGN_OR_RETURN(options.dataset.records, read_records(arguments.record_file));
  }
  if (options.request_limit) options.warmup = {};
  // Each thread needs a connection, and at least one match's players.
  options.thread_count = std::min({options.thread_count, options.connection_count,
                                   options.dataset.item_count / Dataset::kPlayersPerMatch});
  KEELKV_ASSIGN_OR_RETURN(options.connection, arguments.credentials.load());
  if (!arguments.password.empty()) options.connection.password = arguments.password;
  return options;
}

Status run_bench(const BenchArguments& arguments) {
  KEELKV_ASSIGN_OR_RETURN(const bench::Options options, make_options(arguments));
  std::signal(SIGINT, handle_interrupt);
  std::signal(SIGTERM, handle_interrupt);
  KEELKV_ASSIGN_OR_RETURN(const bench::BenchmarkResult result,
                          bench::run_benchmark(options, is_interrupted));
  fmt::print("{}", arguments.prints_json ? bench::format_json_report(options, result)
                                         : bench::format_text_report(options, result));
  std::fflush(stdout);
  return bench::check_result(result);
}

// CLI::Range accepts NaN.
CLI::Validator make_range_check(double min, double max) {
  const std::string range = fmt::format("{} to {}", min, max);
  return {[=](const std::string& text) {
            double value = 0;
            const bool is_valid =
                CLI::detail::lexical_cast(text, value) && value >= min && value <= max;
            return is_valid ? std::string()
                            : fmt::format("{:?} is not a number from {}", text, range);
          },
          range};
}

void add_duration_option(CLI::App& group, const std::string& name, Duration& duration,
                         const std::string& description, double min_seconds = 0) {
  const auto store = [&duration](double seconds) {
    duration = std::chrono::round<Duration>(std::chrono::duration<double>(seconds));
  };
  group.add_option_function<double>(name, store, description)
      ->type_name("SECONDS")
      ->default_str(fmt::format("{}", to_seconds(duration)))
      ->check(make_range_check(min_seconds, kMaxSeconds));
}

void add_data_options(CLI::App& group, BenchArguments& arguments) {
  static const std::map<std::string, WorkloadKind> kWorkloads = {
      {"game", WorkloadKind::kGame},
      {"players", WorkloadKind::kPlayers},
      {"settlement", WorkloadKind::kSettlement},
      {"strings", WorkloadKind::kStrings},
      {"leaderboard", WorkloadKind::kLeaderboard}};
  bench::DatasetOptions& dataset = arguments.options.dataset;
  group
      .add_option_function<std::string>(
          "--workload",
          [&dataset](const std::string& name) { dataset.workload = kWorkloads.at(name); },
          "The game's mix, whole players of 50 KB, settlements and trades across shards, SET and "
          "GET, or ZADD and ZREVRANK")
      ->check(CLI::IsMember(kWorkloads))
      ->default_str("game");
  group.add_option("--players,--keys", dataset.item_count, "Players, keys or members to load")
      ->check(CLI::Range(Dataset::kPlayersPerMatch, kMaxItemCount))
      ->capture_default_str();
  group
      .add_option("--leaderboards", arguments.leaderboard_count,
                  "Sorted sets that the players are divided among; default 64 for game, else 1")
      ->check(CLI::Range(1, 1'000'000));
  group
      .add_option("--slots", arguments.slots,
                  "Use only these hash slots, as a partitioned application does")
      ->delimiter('-')
      ->check(CLI::Range(std::size_t{0}, kSlotCount - 1))
      ->type_name("FIRST-LAST");
  group.add_flag("--scatter-slots", dataset.scatters_slots,
                 "Let every thread use all shards, as an unpartitioned application does");
  group.add_option("--value-bytes", dataset.value_bytes, "Value size of the strings workload")
      ->check(CLI::Range(std::size_t{Dataset::kMinValueBytes}, std::size_t{64 * kMiB}))
      ->capture_default_str();
  group.add_flag("--ttl", dataset.has_ttl, "Give the keys of the strings workload a TTL");
  CLI::Option* seed =
      group.add_option("--seed", arguments.seed, "Selects the data; default random")
          ->check(CLI::Range(0U, Dataset::kMaxSeed));
  group
      .add_option("--state", arguments.options.state_file,
                  "File that keeps the acknowledged versions; if it exists, the load is skipped")
      ->type_name("FILE")
      ->needs(seed);
  group.add_flag("!--no-audit", arguments.options.should_audit,
                 "Do not read every value back at the end");
}

void add_player_options(CLI::App& group, BenchArguments& arguments) {
  using bench::RecordFormat;
  static const std::map<std::string, RecordFormat> kFormats = {
      {"json", RecordFormat::kJson},
      {"protobuf", RecordFormat::kProtobuf},
      {"compressed", RecordFormat::kCompressed}};
  bench::Options& options = arguments.options;
  group
      .add_option_function<std::string>(
          "--records",
          [&options](const std::string& name) {
            options.dataset.record_format = kFormats.at(name);
          },
          "Format of the generated records")
      ->check(CLI::IsMember(kFormats))
      ->default_str("json");
  group
      .add_option("--record-file", arguments.record_file, "Draw the records from this file's lines")
      ->type_name("FILE");
  group.add_option("--online-fraction", options.online_fraction, "Share of players who are online")
      ->check(make_range_check(1e-6, 1))
      ->capture_default_str();
  group
      .add_option("--cold-fraction", options.cold_fraction,
                  "Share of requests for any player, online or not")
      ->check(make_range_check(0, 1))
      ->capture_default_str();
  group
      .add_option("--requests-per-login", options.requests_per_login,
                  "A player logs in, and another logs out, after this many requests")
      ->check(CLI::PositiveNumber)
      ->capture_default_str();
}

void add_settlement_options(CLI::App& group, bench::DatasetOptions& dataset) {
  using bench::SettlementMethod;
  static const std::map<std::string, SettlementMethod> kMethods = {
      {"multi", SettlementMethod::kTransaction},
      {"script", SettlementMethod::kScript},
      {"both", SettlementMethod::kBoth}};
  group
      .add_option_function<std::string>(
          "--settle-with",
          [&dataset](const std::string& name) { dataset.settlement_method = kMethods.at(name); },
          "MULTI and EXEC, a script that checks before it pays, or each for half of the matches")
      ->check(CLI::IsMember(kMethods))
      ->default_str("both");
  group.add_option("--members", dataset.member_count, "Minimum size of the leaderboard")
      ->check(CLI::Range(1U, kMaxItemCount))
      ->capture_default_str();
}

void add_load_options(CLI::App& group, BenchArguments& arguments) {
  bench::Options& options = arguments.options;
  group
      .add_option("--rate", options.rates,
                  "Requests per second, open loop; 0 is a closed loop; a list runs each in turn")
      ->delimiter(',')
      ->check(make_range_check(0, 0) | make_range_check(1, 1e8))
      ->default_str("0");
  group
      .add_option("--load-rate", options.load_rate,
                  "Most writes per second of the initial load, which then also retries after OOM")
      ->check(make_range_check(1, 1e8));
  group
      .add_option(
          "--load-pipeline", options.scan_pipeline_depth,
          "Requests of each thread in flight to one shard in the load and the audit; default 512")
      ->check(CLI::Range(1, 4096));
  add_duration_option(group, "--duration", options.duration,
                      "Length of each measurement; 0 only loads and audits");
  add_duration_option(group, "--warmup", options.warmup, "Unmeasured time before each measurement");
  group
      .add_option("--requests", options.request_limit,
                  "End a measurement early after this many requests, with no warm-up")
      ->check(CLI::PositiveNumber);
  group.add_option("--write-fraction", options.write_fraction, "Share of writes")
      ->check(make_range_check(0, 1))
      ->capture_default_str();
  group
      .add_option(
          "--skew", arguments.skew,
          "Zipf exponent of key popularity; 0 is uniform; default 0 for settlement, else 0.9")
      ->check(make_range_check(0, 0.999));
  add_duration_option(group, "--arrival-interval", options.arrival_interval,
                      "Requests arrive in groups this far apart, as from a batching client");
}

void add_client_options(CLI::App& group, BenchArguments& arguments) {
  bench::Options& options = arguments.options;
  group.add_option("--threads", options.thread_count, "Generator threads")
      ->check(CLI::Range(1, 1024))
      ->capture_default_str();
  group
      .add_option("--connections", options.connection_count,
                  "Total, but at least one for each thread and shard that it uses")
      ->check(CLI::Range(1, 1'000'000))
      ->capture_default_str();
  group.add_option("--pipeline", options.pipeline_depth, "Most requests in flight per connection")
      ->check(CLI::Range(1, 65'536))
      ->capture_default_str();
  add_duration_option(group, "--timeout", options.request_timeout,
                      "How long a request is awaited and retried", 0.001);
  group.add_flag("--no-retry{false}", options.retries_refusals,
                 "Report a refusal as an error, and do not slow down after it");
  group.add_flag("--no-slot-map-reload{false}", options.reloads_slot_map,
                 "Follow MOVED one slot at a time");
  group.add_flag("--wait-aof", options.waits_for_aof,
                 "Follow each write with WAITAOF 1 1 0, to measure a durable Valkey");
}

void add_site_options(CLI::App& group, BenchArguments& arguments) {
  CLI::Option* client_sites =
      group
          .add_option("--client-site", arguments.client_sites,
                      "Divide the clients among these sites, whose seeds replace --address")
          ->type_name("SITE=HOST:PORT");
  CLI::Option* server_sites =
      group
          .add_option("--server-site", arguments.server_sites,
                      "The site of each data node's first client port, and of each endpoint")
          ->type_name("SITE=HOST:PORT");
  group
      .add_option("--relay", arguments.relay_address,
                  "A local cluster's relay, through which clients reach the other sites")
      ->type_name("HOST:PORT")
      ->needs(client_sites, server_sites);
}

void add_output_options(CLI::App& group, BenchArguments& arguments) {
  group.add_flag("--json", arguments.prints_json, "Print the result as JSON");
  group.add_flag("!--quiet", arguments.options.prints_progress,
                 "Print no progress to standard error");
  add_duration_option(group, "--report-interval", arguments.options.report_interval,
                      "Period of progress lines and timeline samples", 0.01);
}

}  // namespace

void add_bench_command(CLI::App& application) {
  const auto arguments = std::make_shared<BenchArguments>();
  CLI::App& command = *application.add_subcommand(
      "bench", "Load data into any Redis Cluster, measure it, and check every answer");
  command
      .add_option("--address", arguments->addresses,
                  "One or more client addresses; the load is divided among endpoints")
      ->type_name("HOST:PORT")
      ->delimiter(',')
      ->required();
  add_data_options(*command.add_option_group("Data"), *arguments);
  add_player_options(*command.add_option_group("Players workload"), *arguments);
  add_settlement_options(*command.add_option_group("Settlement workload"),
                         arguments->options.dataset);
  add_load_options(*command.add_option_group("Load"), *arguments);
  add_client_options(*command.add_option_group("Clients"), *arguments);
  add_site_options(*command.add_option_group("Sites"), *arguments);
  arguments->credentials.add_to(command)
      .add_option("--password", arguments->password, "Overrides --password-file")
      ->envname("KEELKV_PASSWORD");
  add_output_options(*command.add_option_group("Output"), *arguments);
  set_action(command, [arguments] { return run_bench(*arguments); });
}

}  // namespace keelkv::cli
