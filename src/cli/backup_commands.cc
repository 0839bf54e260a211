// `keelkv backup` and `keelkv restore`.
#include <absl/strings/numbers.h>

#include <csignal>
#include <filesystem>
#include <memory>

#include "backup/backup_process.h"
#include "backup/dry_run_target.h"
#include "backup/history.h"
#include "backup/hold_retirement.h"
#include "backup/key_repair.h"
#include "backup/restore.h"
#include "backup/split_transactions.h"
#include "backup/timestamps.h"
#include "cli/archive_options.h"
#include "cli/connection_options.h"
#include "cli/subcommands.h"
#include "config/peer_context.h"
#include "config/quantity.h"
#include "io/watcher.h"
#include "migration/restore_lock.h"
#include "migration/whole_restore.h"

namespace keelkv::cli {
namespace {

// Leaves room for a slow round within the log nodes' trim hold.
constexpr Duration kMaxInterval = log::kTrimHoldDuration / 2;

struct BackupArguments {
  backup::ArchiveLocation location;
  std::string configuration_path;
  std::string interval = "5s";
  std::string snapshot_interval = "6h";
  std::string retention = "0s";
  std::string metrics_address;
  bool runs_once = false;
};

std::set<io::PeerAddress> list_configured_log_nodes(const config::Configuration& configuration) {
  std::set<io::PeerAddress> nodes;
  for (const config::NodeConfiguration& node : configuration.nodes) {
    if (node.role != config::NodeRole::kLog) continue;
    nodes.insert({node.name, node.site, {node.host, node.peer_port}});
  }
  return nodes;
}

Result<backup::ArchiverOptions> make_archiver_options(const BackupArguments& arguments,
                                                      const config::Configuration& configuration) {
  backup::ArchiverOptions options;
  options.releases_trim_hold = arguments.runs_once;
  // The hold of a single copy would make the logs grow until someone retires it.
  if (const std::string& url = arguments.location.url; !arguments.runs_once && !url.empty())
    options.hold_location = url.contains("://") ? url : std::filesystem::absolute(url).string();
  options.log_nodes = list_configured_log_nodes(configuration);
  options.reload_log_nodes = [path = arguments.configuration_path] {
    const Result<config::Configuration> current = config::load_configuration(path);
    if (current) return list_configured_log_nodes(*current);
    log_warning("cannot reload the configuration: {}", current.error().message);
    return std::set<io::PeerAddress>();
  };
  KEELKV_ASSIGN_OR_RETURN(options.snapshot_interval,
                          config::parse_duration(arguments.snapshot_interval));
  KEELKV_ASSIGN_OR_RETURN(options.retention, config::parse_duration(arguments.retention));
  return options;
}

Status run_backup(const BackupArguments& arguments) {
  io::block_signals({SIGHUP});
  KEELKV_ASSIGN_OR_RETURN(const config::Configuration configuration,
                          config::load_configuration(arguments.configuration_path));
  KEELKV_ASSIGN_OR_RETURN(const io::PeerContext context,
                          config::make_peer_context(configuration, {.name = "backup"}));
  KEELKV_ASSIGN_OR_RETURN(backup::ArchiverOptions options,
                          make_archiver_options(arguments, configuration));
  KEELKV_ASSIGN_OR_RETURN(const Duration interval, config::parse_duration(arguments.interval));
  if (interval < 10ms || interval > kMaxInterval) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--interval {:?} is not between 10 ms and {:g} s", arguments.interval,
                      to_seconds(kMaxInterval));
  }
  std::optional<io::Endpoint> metrics_endpoint;
  if (!arguments.metrics_address.empty()) {
    KEELKV_ASSIGN_OR_RETURN(metrics_endpoint, io::parse_endpoint(arguments.metrics_address));
  }
  KEELKV_ASSIGN_OR_RETURN(backup::Archive archive, open_archive(arguments.location));
  if (!arguments.runs_once) io::block_signals({SIGTERM, SIGINT});
  const std::unique_ptr<log::LogNodes> log_nodes = log::make_remote_log_nodes(context);
  backup::Archiver archiver(archive, *log_nodes, std::move(options));
  if (arguments.runs_once) return backup::run_backup_once(archiver);
  const auto reload_credentials = [&] {
    const Status certificate_status = context.tls ? context.tls->reload() : Status();
    const Status archive_status = archive.reload_credentials();
    return certificate_status ? archive_status : certificate_status;
  };
  return backup::run_continuous_backup(archiver, {interval, metrics_endpoint, reload_credentials});
}

struct RetireArguments {
  backup::ArchiveLocation location;
  std::string configuration_path;
  std::string id;
};

Result<std::uint64_t> find_archive_id(const RetireArguments& arguments) {
  if (arguments.location.url.empty()) {
    if (std::uint64_t id = 0; absl::SimpleHexAtoi(arguments.id, &id)) return id;
    return make_error(ErrorCode::kInvalidArgument,
                      "expected --archive, or the hexadecimal --id that `keelkv cluster status` "
                      "prints; got --id {:?}",
                      arguments.id);
  }
  KEELKV_ASSIGN_OR_RETURN(backup::Archive archive, open_archive(arguments.location));
  KEELKV_ASSIGN_OR_RETURN(const backup::Catalog catalog, archive.read_catalog());
  return catalog.archive_id;
}

Status retire_archive(const RetireArguments& arguments) {
  KEELKV_ASSIGN_OR_RETURN(const std::uint64_t id, find_archive_id(arguments));
  KEELKV_ASSIGN_OR_RETURN(const config::Configuration configuration,
                          config::load_configuration(arguments.configuration_path));
  KEELKV_ASSIGN_OR_RETURN(const io::PeerContext context,
                          config::make_peer_context(configuration, {.name = "backup"}));
  KEELKV_ASSIGN_OR_RETURN(
      const bool had_hold,
      backup::retire_hold(context, list_configured_log_nodes(configuration), id));
  if (!had_hold && !arguments.id.empty())
    return make_error(ErrorCode::kNotFound, "no archive with --id {:?} has a hold", arguments.id);
  fmt::print("Archive {:016x} no longer holds the logs. Its objects are unchanged.\n", id);
  return {};
}

Status print_backup_status(const backup::ArchiveLocation& location) {
  KEELKV_ASSIGN_OR_RETURN(backup::Archive archive, open_archive(location));
  KEELKV_ASSIGN_OR_RETURN(const backup::Catalog catalog, backup::read_verified_catalog(archive));
  const std::vector<backup::TimeRange> archived_ranges = backup::list_restorable_ranges(catalog);
  if (archived_ranges.empty()) {
    KEELKV_RETURN_IF_ERROR(backup::check_no_damage(catalog));
    return make_error(ErrorCode::kNotFound, "a shard still lacks its snapshot");
  }
  const auto print_time = [](std::string_view name, UnixMilliseconds time) {
    fmt::print("{:<9} {}\n", name, backup::format_timestamp(time));
  };
  fmt::print("cluster   {}\n", catalog.cluster_id);
  const std::vector<backup::TimeRange> ranges = backup::list_ranges_without_loads(catalog);
  if (ranges.empty() || ranges.back().latest < archived_ranges.back().latest)
    print_time("loading", archived_ranges.back().latest);
  if (ranges.empty()) {
    KEELKV_RETURN_IF_ERROR(backup::check_no_damage(catalog));
    return make_error(ErrorCode::kNotFound, "a migration was loading slots at every archived time");
  }
  print_time("earliest", ranges.back().earliest);
  print_time("latest", ranges.back().latest);
  if (ranges.size() > 1) print_time("oldest", ranges.front().earliest);
  for (std::size_t index = 1; index < ranges.size(); ++index) {
    print_time("gap-start", ranges[index - 1].latest);
    print_time("gap-end", ranges[index].earliest);
  }
  return backup::check_no_damage(catalog);
}

struct SelectorArguments {
  void add_to(CLI::App& command) {
    key = command.add_option("--key", text, "Select this key");
    hash_tag =
        command
            .add_option("--hash-tag", text, "Select the keys with this text between their braces")
            ->excludes(key);
    pattern = command.add_option("--match", text, "Select the keys that match this glob pattern")
                  ->excludes(key, hash_tag);
  }

  // An empty argument, as from an unset shell variable, must not select the whole archive.
  Result<std::optional<backup::KeySelector>> make_selector() const {
    if (key->count() > 0) return backup::KeySelector::make_for_key(text);
    if (hash_tag->count() > 0) return backup::KeySelector::make_for_hash_tag(text);
    if (pattern->count() > 0) return backup::KeySelector::make_for_pattern(text);
    return std::nullopt;
  }

  std::string text;
  CLI::Option* key = nullptr;
  CLI::Option* hash_tag = nullptr;
  CLI::Option* pattern = nullptr;
};

struct HistoryArguments {
  backup::ArchiveLocation location;
  SelectorArguments selector;
  std::string since;
  std::string until;
};

Status print_history(const HistoryArguments& arguments) {
  backup::HistoryOptions options;
  KEELKV_ASSIGN_OR_RETURN(options.selector, arguments.selector.make_selector());
  if (!arguments.since.empty()) {
    KEELKV_ASSIGN_OR_RETURN(options.times.earliest, backup::parse_timestamp(arguments.since));
  }
  if (!arguments.until.empty()) {
    KEELKV_ASSIGN_OR_RETURN(options.times.latest, backup::parse_timestamp(arguments.until));
  }
  if (options.times.earliest > options.times.latest) {
    return make_error(ErrorCode::kInvalidArgument, "--since {:?} is after --until {:?}",
                      arguments.since, arguments.until);
  }
  KEELKV_ASSIGN_OR_RETURN(backup::Archive archive, open_archive(arguments.location));
  KEELKV_ASSIGN_OR_RETURN(const auto changes, backup::list_changes(archive, options));
  for (const auto& [time, shard, description] : changes) {
    fmt::print("{} shard {} {}\n", backup::format_timestamp(time), shard, description);
  }
  return {};
}

struct RestoreArguments {
  backup::ArchiveLocation location;
  ConnectionOptions connection;
  std::optional<std::string> time;
  bool only_checks = false;
  bool aborts = false;
  bool keeps_users = false;
  SelectorArguments selector;
  backup::RestoreOptions options;
};

void print_restore_summary(const backup::RestoreSummary& summary) {
  fmt::print("Restored {} keys as of {}; skipped {} that have expired since.\n",
             summary.key_count - summary.expired_key_count, backup::format_timestamp(summary.time),
             summary.expired_key_count);
}

// The repair has succeeded, so a failure here is only a warning.
void print_split_transactions(backup::Archive& archive, const backup::KeySelector& selector,
                              const backup::RestoreSummary& summary) {
  std::fflush(stdout);
  const Result<backup::SplitTransactions> split =
      backup::find_split_transactions(archive, selector, summary.cut_lsns, summary.source_shards);
  if (!split) return log_warning("cannot list the split transactions: {}", split.error().message);
  if (!split->transactions.empty()) {
    fmt::print("The repair has split {} archived transactions. These keys keep their changes:\n",
               split->transactions.size());
  }
  for (const auto& [time, other_keys] : split->transactions) {
    fmt::print("{}", backup::format_timestamp(time));
    for (const std::string& key : other_keys) fmt::print(" {:?}", key);
    fmt::print("\n");
  }
  if (split->is_truncated) {
    fmt::print(
        "More than {} transactions have changed selected keys, so others may be split too.\n",
        backup::SplitTransactions::kMaxCount);
  }
}

Status run_repair(const backup::ArchiveLocation& location, const backup::RepairOptions& options) {
  // The latest archived time would only undo the writes of the last few seconds.
  if (!options.restore.time) {
    return make_error(ErrorCode::kInvalidArgument, "--key, --hash-tag and --match need --time");
  }
  KEELKV_ASSIGN_OR_RETURN(backup::Archive archive, open_archive(location));
  KEELKV_ASSIGN_OR_RETURN(const backup::RepairSummary summary,
                          backup::repair_keys(archive, options));
  print_restore_summary(summary.restore);
  fmt::print("Deleted {} other selected keys.\n", summary.deleted_key_count);
  fmt::print("Deleted {} idempotency tokens, and invalidated {} of partly undone requests.\n",
             summary.tokens.deleted_count, summary.tokens.invalidated_count);
  if (summary.tokens.unscoped_count > 0) {
    fmt::print(
        "Kept {} tokens from before the upgrade was finalized, which do not name their keys. Send "
        "undone writes again with new tokens.\n",
        summary.tokens.unscoped_count);
  }
  print_split_transactions(archive, *options.restore.selector, summary.restore);
  return {};
}

Status run_whole_restore(const RestoreArguments& arguments, const backup::RestoreOptions& options,
                         const client::ClusterOptions& cluster) {
  KEELKV_ASSIGN_OR_RETURN(backup::Archive archive, open_archive(arguments.location));
  KEELKV_ASSIGN_OR_RETURN(
      const backup::RestoreSummary summary,
      migration::restore_whole_cluster(archive, options, cluster, arguments.keeps_users));
  print_restore_summary(summary);
  return {};
}

Status run_restore_abort(const ConnectionOptions& connection) {
  KEELKV_ASSIGN_OR_RETURN(const client::ClusterOptions cluster, connection.load());
  KEELKV_ASSIGN_OR_RETURN(const migration::Phase phase, migration::abort_restore(cluster));
  fmt::print("The cluster accepts writes. {}.\n",
             phase == migration::Phase::kRestoreLoading
                 ? "It is empty, because the restore was incomplete"
                 : "Its contents were complete, and are unchanged");
  return {};
}

Status run_restore(const RestoreArguments& arguments) {
  if (arguments.aborts) return run_restore_abort(arguments.connection);
  if (arguments.location.url.empty())
    return make_error(ErrorCode::kInvalidArgument, "--archive is required");
  backup::RestoreOptions options = arguments.options;
  KEELKV_ASSIGN_OR_RETURN(options.selector, arguments.selector.make_selector());
  if (options.keeps_new_keys && !options.selector) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--keep-new-keys needs --key, --hash-tag or --match");
  }
  if (arguments.time) {
    KEELKV_ASSIGN_OR_RETURN(options.time, backup::parse_timestamp(*arguments.time));
  }
  if (!arguments.only_checks) {
    KEELKV_ASSIGN_OR_RETURN(const client::ClusterOptions cluster, arguments.connection.load());
    if (cluster.seed_endpoints.empty()) {
      return make_error(ErrorCode::kInvalidArgument, "either --address or --check is required");
    }
    return options.selector ? run_repair(arguments.location, {options, cluster})
                            : run_whole_restore(arguments, options, cluster);
  }
  options.open_target = [] { return backup::make_dry_run_target(); };
  KEELKV_ASSIGN_OR_RETURN(backup::Archive archive, open_archive(arguments.location));
  KEELKV_ASSIGN_OR_RETURN(const backup::RestoreSummary summary,
                          backup::restore_cluster(archive, options));
  fmt::print("The archive has {} keys as of {}.\n", summary.key_count,
             backup::format_timestamp(summary.time));
  if (!summary.shared_state && !options.selector)
    log_warning("the archive lacks the ACL users and CONFIG values of that time");
  return {};
}

void add_backup_run_command(CLI::App& parent) {
  CLI::App& command = *parent.add_subcommand("run", "Archive the log and the snapshots");
  const auto arguments = std::make_shared<BackupArguments>();
  command.add_option("--config", arguments->configuration_path, "The cluster's configuration file")
      ->required();
  add_archive_options(command, arguments->location);
  command.add_flag("--once", arguments->runs_once, "Exit once the present is archived");
  command.add_option("--interval", arguments->interval, "Time between uploads of the log")
      ->capture_default_str();
  command
      .add_option("--snapshot-interval", arguments->snapshot_interval,
                  "Least time between archived snapshots of a shard")
      ->capture_default_str();
  command.add_option("--retention", arguments->retention,
                     "Delete what only older times need, for example 168h (default: keep all)");
  command.add_option("--metrics-address", arguments->metrics_address,
                     "HOST:PORT for /metrics, /health and /ready");
  set_action(command, [arguments] { return run_backup(*arguments); });
}

void add_backup_retire_command(CLI::App& parent) {
  CLI::App& command = *parent.add_subcommand(
      "retire", "Let the log nodes trim the entries that they keep for a stopped backup");
  const auto arguments = std::make_shared<RetireArguments>();
  command.add_option("--config", arguments->configuration_path, "The cluster's configuration file")
      ->required();
  CLI::Option* const archive = add_archive_options(command, arguments->location)->required(false);
  command.add_option("--id", arguments->id, "The archive's ID in `keelkv cluster status`")
      ->excludes(archive);
  set_action(command, [arguments] { return retire_archive(*arguments); });
}

void add_backup_history_command(CLI::App& parent) {
  CLI::App& command =
      *parent.add_subcommand("history", "Print each FLUSHALL and the changes of selected keys");
  const auto arguments = std::make_shared<HistoryArguments>();
  add_archive_options(command, arguments->location);
  arguments->selector.add_to(command);
  command.add_option("--since", arguments->since, "Omit earlier changes (RFC 3339)");
  command.add_option("--until", arguments->until, "Omit later changes (RFC 3339)");
  set_action(command, [arguments] { return print_history(*arguments); });
}

}  // namespace

void add_backup_command(CLI::App& application) {
  CLI::App& command =
      *application.add_subcommand("backup", "Archive a cluster to a directory or an S3 bucket");
  command.require_subcommand(1);
  add_backup_run_command(command);
  add_backup_history_command(command);
  add_backup_retire_command(command);

  CLI::App& status = *command.add_subcommand("status", "Print the times that can be restored");
  const auto location = std::make_shared<backup::ArchiveLocation>();
  add_archive_options(status, *location);
  set_action(status, [location] { return print_backup_status(*location); });
}

void add_restore_command(CLI::App& application) {
  CLI::App& command = *application.add_subcommand(
      "restore", "Load an archive, as of a point in time, into a running cluster");
  const auto arguments = std::make_shared<RestoreArguments>();
  CLI::Option* const archive = add_archive_options(command, arguments->location)->required(false);
  command
      .add_flag("--abort", arguments->aborts,
                "Unlock the cluster after an interrupted restore, and delete incomplete contents")
      ->needs(arguments->connection.add_to(command))
      ->excludes(archive);
  command.add_flag("--keep-users", arguments->keeps_users,
                   "Leave the cluster's ACL users and CONFIG values as they are");
  add_time_options(command, archive, arguments->time, arguments->options);
  command.add_flag("--replace", arguments->options.allows_existing_keys,
                   "Accept a cluster that has keys, and replace all or the selected ones");
  arguments->selector.add_to(command);
  command.add_flag("--keep-new-keys", arguments->options.keeps_new_keys,
                   "Do not delete the selected keys that did not exist at --time");
  command.add_flag("--check", arguments->only_checks,
                   "Run the restore's commands in this process instead of on a cluster");
  command
      .add_option("--parallel", arguments->options.concurrent_shard_count,
                  "Shards to hold in memory at once")
      ->check(CLI::Range(1, 256))
      ->capture_default_str();
  command.get_option("--abort")->excludes("--check", "--time", "--key", "--hash-tag", "--match");
  set_action(command, [arguments] { return run_restore(*arguments); });
}

}  // namespace keelkv::cli
