// `keelkv import` and `keelkv export`.
#include <fmt/format.h>

#include <memory>
#include <optional>

#include "cli/connection_options.h"
#include "cli/subcommands.h"
#include "rdb/cluster_exporter.h"
#include "rdb/cluster_importer.h"
#include "rdb/file_reader.h"
#include "rdb/mapped_file.h"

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
  ConnectionOptions connection;
  std::vector<std::string> paths;
  std::optional<std::uint64_t> database;
  bool may_replace = false;
  bool only_checks = false;
};

// Passes the selected database to an importer, or only counts it if there is none.
class ImportVisitor final : public rdb::FileVisitor {
 public:
  ImportVisitor(const ImportArguments& arguments, rdb::ClusterImporter* importer)
      : arguments_(arguments), importer_(importer) {}

  std::uint64_t get_key_count() const { return key_count_; }
  std::uint64_t get_library_count() const { return library_count_; }

  Status visit_files() {
    for (const std::string& path : arguments_.paths) {
      KEELKV_ASSIGN_OR_RETURN(const rdb::MappedFile file, rdb::MappedFile::open(path));
      if (const Status status = rdb::read_file(file.get_contents(), *this); !status) {
        return make_error(status.error().code, "{}: {}", path, status.error().message);
      }
    }
    return {};
  }

 private:
  Status visit_key(const rdb::FileKey& key) override {
    if (!arguments_.database && key.database != 0) {
      return make_error(ErrorCode::kInvalidArgument,
                        "it has keys in database {}, but a cluster has only one; choose the "
                        "database to import with --database",
                        key.database);
    }
    if (key.database != arguments_.database.value_or(0)) return {};
    progress_.report_count(++key_count_);
    if (importer_ == nullptr) return {};
    return importer_->add_key(key.name, rdb::make_view(key.value), key.deadline);
  }

  Status visit_function_library(std::string_view source) override {
    ++library_count_;
    return importer_ != nullptr ? importer_->add_function_library(source) : Status();
  }

  const ImportArguments& arguments_;
  rdb::ClusterImporter* importer_;
  ProgressPrinter progress_;
  std::uint64_t key_count_ = 0;
  std::uint64_t library_count_ = 0;
};

// Decodes all files before it writes anything, so that a damaged one changes nothing.
Status run_import(const ImportArguments& arguments) {
  KEELKV_ASSIGN_OR_RETURN(const rdb::ClusterOptions options, arguments.connection.load());
  rdb::ClusterImporter importer(options);
  if (!arguments.only_checks) {
    if (options.seed_endpoints.empty()) {
      return make_error(ErrorCode::kInvalidArgument, "either --address or --check is required");
    }
    KEELKV_RETURN_IF_ERROR(importer.connect(arguments.may_replace));
  }
  ImportVisitor checker(arguments, nullptr);
  KEELKV_RETURN_IF_ERROR(checker.visit_files());
  fmt::print("Checked {} keys and {} function libraries.\n", checker.get_key_count(),
             checker.get_library_count());
  if (arguments.only_checks) return {};

  KEELKV_RETURN_IF_ERROR(ImportVisitor(arguments, &importer).visit_files());
  KEELKV_RETURN_IF_ERROR(importer.finish());
  fmt::print("Imported {} keys; skipped {} that had expired.\n", importer.get_key_count(),
             importer.get_expired_key_count());
  return {};
}

struct ExportArguments {
  ConnectionOptions connection;
  std::string path;
  std::string format = "valkey";
};

Status run_export(const ExportArguments& arguments) {
  KEELKV_ASSIGN_OR_RETURN(const rdb::ClusterOptions options, arguments.connection.load());
  const auto dialect = arguments.format == "redis" ? rdb::Dialect::kRedis : rdb::Dialect::kValkey;
  KEELKV_ASSIGN_OR_RETURN(const auto writer, rdb::FileWriter::create(arguments.path, dialect));
  ProgressPrinter progress;
  KEELKV_ASSIGN_OR_RETURN(const std::uint64_t key_count,
                          rdb::export_cluster(options, *writer, [&](std::uint64_t count) {
                            progress.report_count(count);
                          }));
  KEELKV_RETURN_IF_ERROR(writer->finish());
  fmt::print("Exported {} keys to {}.\n", key_count, arguments.path);
  return {};
}

}  // namespace

void add_import_command(CLI::App& application) {
  CLI::App& command =
      *application.add_subcommand("import", "Load RDB files of Redis or Valkey into a cluster");
  const auto arguments = std::make_shared<ImportArguments>();
  arguments->connection.add_to(command);
  command.add_option("files", arguments->paths, "RDB files, such as one per source shard")
      ->required();
  command.add_option("--database", arguments->database, "Import only the keys of this database");
  command.add_flag("--replace", arguments->may_replace,
                   "Accept a cluster that has keys, and overwrite those with the same names");
  command.add_flag("--check", arguments->only_checks, "Only verify the files");
  set_action(command, [arguments] { return run_import(*arguments); });
}

void add_export_command(CLI::App& application) {
  CLI::App& command =
      *application.add_subcommand("export", "Write all keys of a cluster to an RDB file");
  const auto arguments = std::make_shared<ExportArguments>();
  arguments->connection.add_to(command)->required();
  command.add_option("file", arguments->path, "The RDB file to create")->required();
  command
      .add_option("--format", arguments->format,
                  "The server that will load the file; matters only for hash fields with a TTL")
      ->transform(CLI::IsMember({"valkey", "redis"}, CLI::ignore_case))
      ->capture_default_str();
  set_action(command, [arguments] { return run_export(*arguments); });
}

}  // namespace keelkv::cli
