// This file implements the subcommands of `keelkv migration`.
#include <csignal>

#include "cli/migration_options.h"
#include "cli/subcommands.h"
#include "migration/cutover.h"
#include "migration/operations.h"
#include "migration/source.h"
#include "migration/verifier.h"

namespace keelkv::cli {
namespace {

std::atomic<bool> is_interrupted = false;

struct CutoverArguments {
  MigrationOptions migration;
  migration::CutoverOptions cutover;
  int timeout_seconds = 10;
};

Status run_cutover(CutoverArguments arguments) {
  KEELKV_ASSIGN_OR_RETURN(const migration::Options options, arguments.migration.load());
  arguments.cutover.timeout = std::chrono::seconds(arguments.timeout_seconds);
  for (const int signal_number : {SIGINT, SIGTERM, SIGHUP}) {
    std::signal(signal_number, [](int) { is_interrupted = true; });
  }
  KEELKV_ASSIGN_OR_RETURN(const migration::CutoverResult result,
                          migration::run_cutover(options, arguments.cutover, is_interrupted));
  for (const std::string& warning : result.warnings) fmt::print(stderr, "Warning: {}\n", warning);
  if (arguments.cutover.is_dry_run) {
    fmt::print("A cutover would now pause the source's writes for about {:.0f} ms.\n",
               to_milliseconds(result.pause));
    return {};
  }
  fmt::print(
      "KeelKV had every write after a pause of {:.0f} ms. Point the clients at it.\n"
      "The source's writes stay paused for {} hours; shut it down before then.\n",
      to_milliseconds(result.pause), migration::kFinalPause.count());
  return {};
}

Status print_status(client::ClusterClient& target) {
  KEELKV_ASSIGN_OR_RETURN(const migration::Control control, migration::read_control(target));
  fmt::print("State: {}.\n", migration::describe_phase(control.phase));
  if (control.phase == migration::Phase::kNone || is_restore(control.phase)) return {};
  KEELKV_ASSIGN_OR_RETURN(const auto slots,
                          migration::read_slots(target, migration::list_all_slots()));
  std::map<std::string, std::size_t> slot_counts;
  for (const migration::SlotProgress& slot : slots) {
    ++slot_counts[slot.is_complete() ? "were copied from " + slot.origin->address
                                     : "have not been loaded"];
  }
  for (const auto& [state, slot_count] : slot_counts)
    fmt::print("{} slots {}.\n", slot_count, state);
  return {};
}

Status run_abort(client::ClusterClient& target) {
  KEELKV_RETURN_IF_ERROR(migration::abort_migration(target));
  fmt::print("The copy was deleted, and KeelKV accepts writes.\n");
  return {};
}

Status run_detach(client::ClusterClient& target, bool allows_incomplete_copy) {
  KEELKV_ASSIGN_OR_RETURN(const std::size_t incomplete_count,
                          migration::detach_copy(target, allows_incomplete_copy));
  if (incomplete_count > 0)
    fmt::print(stderr, "Warning: {} slots are incomplete\n", incomplete_count);
  fmt::print("KeelKV accepts writes. It lacks any write that the import had not applied.\n");
  return {};
}

CLI::App& add_target_command(CLI::App& parent, const std::string& name,
                             const std::string& description,
                             std::function<Status(client::ClusterClient&)> action) {
  CLI::App& command = *parent.add_subcommand(name, description);
  const auto connection = std::make_shared<ConnectionOptions>();
  connection->add_to(command)->required();
  set_action(command, [connection, action = std::move(action)]() -> Status {
    KEELKV_ASSIGN_OR_RETURN(client::ClusterOptions options, connection->load());
    client::ClusterClient target(std::move(options));
    KEELKV_RETURN_IF_ERROR(target.refresh_topology());
    return action(target);
  });
  return command;
}

Status run_verify(const MigrationOptions& arguments) {
  KEELKV_ASSIGN_OR_RETURN(const migration::Options options, arguments.load());
  KEELKV_ASSIGN_OR_RETURN(const migration::Comparison comparison,
                          migration::compare_sides(options));
  for (const std::string& change : comparison.unreplicated_changes) fmt::print("{}\n", change);
  for (const std::string& difference : comparison.differences) fmt::print("{}\n", difference);
  if (!comparison.differences.empty()) {
    return make_error(ErrorCode::kCorruption, "the source and KeelKV differ");
  }
  fmt::print("All {} keys are equal{}.\n", comparison.key_count,
             comparison.unreplicated_changes.empty() ? "" : ", except for delivery counts");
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
  cutover.add_flag("--dry-run", arguments->cutover.is_dry_run,
                   "Only check that a cutover is possible, and estimate its pause");
  cutover.add_flag("--skip-unreachable-replicas", arguments->cutover.may_skip_replicas,
                   "Continue although a running replica of the source cannot be paused");
  cutover.add_flag("--allow-clock-difference", arguments->cutover.allows_clock_difference,
                   "Continue although the clocks of the source and KeelKV differ by over 1 s");
  set_action(cutover, [arguments] { return migration::explain_denial(run_cutover(*arguments)); });

  CLI::App& verify =
      *command.add_subcommand("verify", "Compare the keys, values and deadlines of both sides");
  const auto options = std::make_shared<MigrationOptions>();
  add_sides(verify, *options);
  set_action(verify, [options] { return migration::explain_denial(run_verify(*options)); });

  add_target_command(command, "status", "Show the state of the migration", print_status);
  add_target_command(command, "abort", "End the migration, and delete the copy", run_abort);
  const auto allows_incomplete_copy = std::make_shared<bool>(false);
  add_target_command(command, "detach", "End the migration of a lost source, and keep the copy",
                     [allows_incomplete_copy](client::ClusterClient& target) {
                       return run_detach(target, *allows_incomplete_copy);
                     })
      .add_flag("--allow-incomplete", *allows_incomplete_copy,
                "Continue although the snapshot of some slots has not been loaded");
}

}  // namespace keelkv::cli
