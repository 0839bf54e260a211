// `keelkv migration cutover` and `keelkv migration verify`.
#include "cli/migration_options.h"
#include "cli/subcommands.h"
#include "migration/cutover.h"
#include "migration/verifier.h"

namespace keelkv::cli {
namespace {

struct CutoverArguments {
  MigrationOptions migration;
  int timeout_seconds = 10;
};

Status run_cutover(const CutoverArguments& arguments) {
  KEELKV_ASSIGN_OR_RETURN(const migration::Options options, arguments.migration.load());
  KEELKV_ASSIGN_OR_RETURN(
      const Duration pause,
      migration::run_cutover(options, std::chrono::seconds(arguments.timeout_seconds)));
  fmt::print(
      "KeelKV had every write after a pause of {:.0f} ms. Point the clients at it.\n"
      "The source's writes stay paused for {} hours; shut it down before then.\n",
      to_milliseconds(pause), migration::kFinalPause.count());
  return {};
}

Status run_verify(const MigrationOptions& arguments) {
  KEELKV_ASSIGN_OR_RETURN(const migration::Options options, arguments.load());
  KEELKV_ASSIGN_OR_RETURN(const migration::Comparison comparison,
                          migration::compare_sides(options));
  for (const std::string& difference : comparison.differences) fmt::print("{}\n", difference);
  if (!comparison.differences.empty()) {
    return make_error(ErrorCode::kCorruption, "the source and KeelKV differ");
  }
  fmt::print("All {} keys are equal.\n", comparison.key_count);
  return {};
}

void add_sides(CLI::App& command, MigrationOptions& options) {
  options.target.add_to(command)->required();
  options.add_source_to(command)->required();
}

}  // namespace

void add_migration_command(CLI::App& application) {
  CLI::App& command = *application.add_subcommand(
      "migration", "Finish or check what `keelkv import --follow` copies");
  command.require_subcommand(1);

  CLI::App& cutover = *command.add_subcommand(
      "cutover", "Pause the source's writes, and wait until KeelKV has all of them");
  const auto arguments = std::make_shared<CutoverArguments>();
  add_sides(cutover, arguments->migration);
  cutover
      .add_option("--timeout", arguments->timeout_seconds,
                  "Fail and resume the source's writes after a pause of this length")
      ->type_name("SECONDS")
      ->check(CLI::Range(1, 3600))
      ->capture_default_str();
  set_action(cutover, [arguments] { return run_cutover(*arguments); });

  CLI::App& verify =
      *command.add_subcommand("verify", "Compare the keys, values and deadlines of both sides");
  const auto options = std::make_shared<MigrationOptions>();
  add_sides(verify, *options);
  set_action(verify, [options] { return run_verify(*options); });
}

}  // namespace keelkv::cli
