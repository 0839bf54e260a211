// `keelkv import` and `keelkv export`.
#include <fmt/format.h>

#include <deque>
#include <memory>
#include <optional>

#include "backup/archive_export.h"
#include "backup/dry_run_target.h"
#include "backup/timestamps.h"
#include "base/slot_parsing.h"
#include "cli/archive_options.h"
#include "cli/migration_options.h"
#include "cli/subcommands.h"
#include "migration/live_import.h"
#include "migration/source.h"
#include "rdb/mapped_file.h"
#include "resp/numbers.h"
#include "transfer/cluster_exporter.h"
#include "transfer/cluster_importer.h"
#include "transfer/memory_estimator.h"
#include "transfer/parallel_reader.h"

namespace keelkv::cli {
namespace {

constexpr Duration kProgressInterval = 5s;

class ProgressPrinter {
 public:
  void report_count(std::uint64_t key_count) {
    if (MonotonicClock::now() < next_time_) return;
    fmt::print(stderr, "{} keys so far\n", key_count);
    next_time_ = MonotonicClock::now() + kProgressInterval;
  }

 private:
  MonotonicTime next_time_ = MonotonicClock::now() + kProgressInterval;
};

struct ImportArguments {
  MigrationOptions migration;
  std::vector<std::string> paths;
  std::string spool_directory = migration::Options().spool_directory;
  bool may_replace = false;
  bool may_drop_producer_state = false;
  bool only_checks = false;
  bool only_estimates = false;
  bool follows_source = false;
};

// Reads one file after the other, so that the last file with a key determines its value.
Status read_files(const ImportArguments& arguments, const transfer::ParallelReadOptions& options) {
  for (const std::string& path : arguments.paths) {
    KEELKV_ASSIGN_OR_RETURN(const rdb::MappedFile file, rdb::MappedFile::open(path));
    const auto get_contents = [contents = file.get_contents()](std::size_t) {
      return rdb::FilePrefix{contents};
    };
    if (const Status status = transfer::read_in_parallel(get_contents, options); !status) {
      return make_error(status.error().code, "{}: {}", path, status.error().message);
    }
  }
  return {};
}

Status check_files(const ImportArguments& arguments) {
  ProgressPrinter progress;
  std::uint64_t key_count = 0;
  std::vector<std::string> libraries;
  transfer::ParallelReadOptions options{.database = arguments.migration.database};
  options.may_drop_producer_state = arguments.may_drop_producer_state;
  options.process_keys = [](std::size_t, std::span<rdb::EncodedKey> keys) {
    return transfer::check_keys(keys);
  };
  options.process_library = [&](std::string_view source) {
    libraries.emplace_back(source);
    return Status();
  };
  options.report_batch = [&](std::size_t count) { progress.report_count(key_count += count); };
  KEELKV_RETURN_IF_ERROR(read_files(arguments, options));
  transfer::ClusterImporter dry_run(backup::make_dry_run_target());
  for (const std::string& source : libraries) {
    const Status status = dry_run.add_function_library(source);
    if (status) continue;
    return make_error(status.error().code, "function library {:?}: {}",
                      source.substr(0, std::min<std::size_t>(source.find('\n'), 200)),
                      status.error().message);
  }
  fmt::print("Checked {} keys and {} function libraries.\n", key_count, libraries.size());
  return {};
}

Status estimate_memory(const ImportArguments& arguments) {
  ProgressPrinter progress;
  std::uint64_t key_count = 0;
  transfer::MemoryEstimator estimator;
  transfer::ParallelReadOptions options{.database = arguments.migration.database};
  options.may_drop_producer_state = true;
  options.process_keys = [&](std::size_t, std::span<rdb::EncodedKey> keys) {
    return estimator.add_keys(keys);
  };
  options.process_library = [](std::string_view) { return Status(); };
  options.report_batch = [&](std::size_t count) { progress.report_count(key_count += count); };
  KEELKV_RETURN_IF_ERROR(read_files(arguments, options));
  fmt::print("{}", estimator.format_table());
  return {};
}

// Decodes all files before it writes anything, so that a damaged one changes nothing.
Status import_files(const ImportArguments& arguments) {
  KEELKV_ASSIGN_OR_RETURN(const client::ClusterOptions cluster, arguments.migration.target.load());
  if (cluster.seed_endpoints.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "either --address or --check is required");
  }
  transfer::ParallelReadOptions options{.database = arguments.migration.database};
  options.may_drop_producer_state = arguments.may_drop_producer_state;
  std::deque<transfer::ClusterImporter> importers;
  for (std::size_t index = 0; index < options.thread_count; ++index) {
    KEELKV_RETURN_IF_ERROR(
        importers.emplace_back(cluster).connect(arguments.may_replace || index > 0));
  }
  KEELKV_RETURN_IF_ERROR(check_files(arguments));

  ProgressPrinter progress;
  std::uint64_t key_count = 0;
  options.process_keys = [&](std::size_t thread_index, std::span<rdb::EncodedKey> keys) -> Status {
    for (rdb::EncodedKey& key : keys) KEELKV_RETURN_IF_ERROR(importers[thread_index].add_key(key));
    return importers[thread_index].finish();
  };
  options.process_library = [&](std::string_view source) {
    return importers.front().add_function_library(source);
  };
  options.report_batch = [&](std::size_t count) { progress.report_count(key_count += count); };
  KEELKV_RETURN_IF_ERROR(read_files(arguments, options));
  std::uint64_t expired_count = 0;
  for (const auto& importer : importers) expired_count += importer.get_expired_key_count();
  fmt::print("Imported {} keys; skipped {} that had expired.\n", key_count - expired_count,
             expired_count);
  return {};
}

Status run_import(const ImportArguments& arguments) {
  if (arguments.follows_source) {
    KEELKV_ASSIGN_OR_RETURN(migration::Options options, arguments.migration.load());
    options.spool_directory = arguments.spool_directory;
    options.may_replace_copy = arguments.may_replace;
    options.may_drop_producer_state = arguments.may_drop_producer_state;
    return migration::explain_denial(migration::run_live_import(options));
  }
  if (arguments.paths.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "either files or --source with --follow is required");
  }
  if (arguments.only_estimates) return estimate_memory(arguments);
  return arguments.only_checks ? check_files(arguments) : import_files(arguments);
}

struct ExportArguments {
  ConnectionOptions connection;
  backup::ArchiveLocation location;
  std::optional<std::string> time;
  backup::RestoreOptions restore;
  std::string path;
  std::string format = "valkey";
  std::vector<std::string> slot_ranges;
};

// Each of `ranges` is a slot or "FIRST-LAST". Without any, all slots are selected.
Result<SlotSet> parse_slot_ranges(std::span<const std::string> ranges) {
  SlotSet slots;
  for (const std::string_view range : ranges) {
    const Result<SlotRange> parsed = parse_slot_range(range);
    if (!parsed) return make_error(parsed.error().code, "--slots: {}", parsed.error().message);
    slots |= make_slot_set({*parsed});
  }
  return ranges.empty() ? ~slots : slots;
}

Status run_archive_export(const ExportArguments& arguments, const SlotSet& slots,
                          rdb::FileWriter& writer) {
  backup::RestoreOptions options = arguments.restore;
  if (arguments.time) {
    KEELKV_ASSIGN_OR_RETURN(options.time, backup::parse_timestamp(*arguments.time));
  }
  KEELKV_ASSIGN_OR_RETURN(backup::Archive archive, open_archive(arguments.location));
  ProgressPrinter progress;
  KEELKV_ASSIGN_OR_RETURN(
      const backup::RestoreSummary summary,
      backup::export_archive(archive, options, slots, writer,
                             [&](std::uint64_t count) { progress.report_count(count); }));
  KEELKV_RETURN_IF_ERROR(writer.finish());
  fmt::print("Exported {} keys as of {} to {}.\n", summary.key_count,
             backup::format_timestamp(summary.time), arguments.path);
  return {};
}

Status run_export(const ExportArguments& arguments) {
  KEELKV_ASSIGN_OR_RETURN(const client::ClusterOptions options, arguments.connection.load());
  if (options.seed_endpoints.empty() && arguments.location.url.empty())
    return make_error(ErrorCode::kInvalidArgument, "either --address or --archive is required");
  KEELKV_ASSIGN_OR_RETURN(const SlotSet slots, parse_slot_ranges(arguments.slot_ranges));
  const auto dialect = arguments.format == "redis" ? rdb::Dialect::kRedis : rdb::Dialect::kValkey;
  KEELKV_ASSIGN_OR_RETURN(const auto writer, rdb::FileWriter::create(arguments.path, dialect));
  if (options.seed_endpoints.empty()) return run_archive_export(arguments, slots, *writer);
  ProgressPrinter progress;
  KEELKV_ASSIGN_OR_RETURN(
      const std::uint64_t key_count,
      transfer::export_cluster(options, slots, *writer,
                               [&](std::uint64_t count) { progress.report_count(count); }));
  KEELKV_RETURN_IF_ERROR(writer->finish());
  fmt::print("Exported {} keys to {}.\n", key_count, arguments.path);
  return {};
}

}  // namespace

void add_import_command(CLI::App& application) {
  CLI::App& command = *application.add_subcommand(
      "import", "Load RDB files, or a running Redis or Valkey, into a cluster");
  const auto arguments = std::make_shared<ImportArguments>();
  CLI::Option* address = arguments->migration.target.add_to(command);
  CLI::Option* source = arguments->migration.add_source_to(command);
  CLI::Option* follow =
      command
          .add_flag("--follow", arguments->follows_source,
                    "Copy --source, and apply its writes until `keelkv migration cutover`")
          ->needs(address, source);
  source->needs(follow);
  command
      .add_option("--spool-directory", arguments->spool_directory,
                  "Holds the source's snapshots and the writes that are not applied yet")
      ->capture_default_str()
      ->check(CLI::ExistingDirectory)
      ->needs(follow);
  command.add_option("files", arguments->paths, "RDB files, such as one per source shard")
      ->excludes(follow);
  command.add_flag(
      "--replace", arguments->may_replace,
      "Accept a cluster that has keys, and overwrite those with the same names. With "
      "--follow, delete an unfinished migration's copy if the source lacks its history");
  command.add_flag(
      "--drop-producer-state", arguments->may_drop_producer_state,
      "Accept Redis streams with IDMP producers, and drop their record of sent messages");
  command.add_flag("--check", arguments->only_checks, "Only verify the files")->excludes(follow);
  command
      .add_flag("--estimate", arguments->only_estimates,
                "Only print the memory that one copy of the files' keys would take")
      ->excludes(follow);
  set_action(command, [arguments] { return run_import(*arguments); });
}

void add_export_command(CLI::App& application) {
  CLI::App& command = *application.add_subcommand(
      "export", "Write all keys of a cluster, or of an archive at one time, to an RDB file");
  const auto arguments = std::make_shared<ExportArguments>();
  CLI::Option* const address = arguments->connection.add_to(command);
  CLI::Option* const archive =
      add_archive_options(command, arguments->location)->required(false)->excludes(address);
  add_time_options(command, archive, arguments->time, arguments->restore);
  command.add_option("file", arguments->path, "The RDB file to create")->required();
  command
      .add_option("--format", arguments->format,
                  "The server that will load the file; matters only for hash fields with a TTL")
      ->transform(CLI::IsMember({"valkey", "redis"}, CLI::ignore_case))
      ->capture_default_str();
  command
      .add_option("--slots", arguments->slot_ranges,
                  "Write only these slots, such as 0-5460,6000 for one primary of a Valkey cluster")
      ->type_name("RANGES")
      ->delimiter(',')
      ->allow_extra_args(false);
  set_action(command, [arguments] { return run_export(*arguments); });
}

}  // namespace keelkv::cli
