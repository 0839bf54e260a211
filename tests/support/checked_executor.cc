#include "support/checked_executor.h"

#include <fmt/format.h>

#include <utility>

#include "base/check.h"
#include "commands/command_context.h"
#include "store/defragmenter.h"
#include "store/snapshot/snapshot_writer.h"

namespace keelkv::commands {
namespace {

void check_agreement(bool agrees, std::string_view subject, Arguments arguments) {
  KEELKV_CHECK(agrees, "{} is wrong after {:?}", subject, fmt::join(arguments, " "));
}

}  // namespace

const CommandTable& FakeEnvironment::get_command_table() const {
  static const CommandTable table;
  return table;
}

void FakeEnvironment::publish_keyspace_event(EventClass /*event_class*/, std::string_view event,
                                             std::string_view key) {
  events.push_back(fmt::format("{} {}", event, key));
}

bool FakeEnvironment::request_blocking(BlockingRequest request) {
  if (!can_block) return false;
  blocked_keys.assign(request.keys.begin(), request.keys.end());
  blocking_timeout_ms = request.timeout_ms;
  replacement_arguments = std::move(request.replacement_arguments);
  return true;
}

std::optional<ScriptDenial> FakeEnvironment::check_script_command(const CommandSpec& spec,
                                                                  Arguments arguments) {
  if (std::optional<std::string> error = check_permissions(spec, arguments))
    return ScriptDenial{ScriptDenial::Cause::kPermission, *std::move(error)};
  return std::nullopt;
}

std::optional<std::string> FakeEnvironment::check_permissions(const CommandSpec& spec,
                                                              Arguments arguments) {
  for (const std::uint32_t index : get_key_indexes(spec, arguments)) {
    if (arguments[index] == denied_key) return "NOPERM No permissions to access a key";
  }
  return std::nullopt;
}

CheckedExecutor::Outcome CheckedExecutor::execute(Environment& environment, Arguments arguments,
                                                  const Options& options) {
  Outcome outcome;
  resp::ReplyWriter writer(outcome.reply, options.protocol);
  const CommandSpec* spec = environment.get_command_table().resolve_command(arguments);
  if (spec == nullptr) {
    writer.write_error(environment.get_command_table().describe_rejection(arguments));
    return outcome;
  }
  const std::uint64_t previous_digest = primary_.get_ordered_digest();
  store::Transaction& transaction =
      options.uses_replica
          ? replica_.begin({.mode = store::TransactionMode::kReplica, .now_ms = options.now_ms})
          : primary_.begin({.now_ms = options.now_ms, .lsn = lsn_ + 1});
  CommandContext context{transaction, arguments, writer, environment};
  execute_command(*spec, context);
  const std::string effects(transaction.finish().effects);
  outcome.effects_bytes = effects.size();
  if (!effects.empty()) verify_effects(effects, previous_digest, arguments);
  check_agreement(replica_.get_ordered_digest() == primary_.get_ordered_digest(), "the replica",
                  arguments);
  if (!effects.empty() && options.checks_snapshot) verify_snapshot(arguments);
  return outcome;
}

void CheckedExecutor::verify_effects(const std::string& effects, std::uint64_t previous_digest,
                                     Arguments arguments) {
  const std::uint64_t digest = primary_.get_ordered_digest();
  store::Defragmenter(store::Relocator::Policy::kEverything).run_step(primary_);
  primary_.roll_back_to(lsn_++);
  check_agreement(primary_.get_ordered_digest() == previous_digest, "the undone state", arguments);
  for (store::Database* database : {&primary_, &replica_}) {
    check_agreement(database->apply_record(effects) && database->get_ordered_digest() == digest,
                    "the replayed state", arguments);
    while (database->has_background_work()) database->run_background_step();
  }
}

// Loading computes the digest from the stored values, so this also checks the incremental digest.
void CheckedExecutor::verify_snapshot(Arguments arguments) {
  store::SnapshotWriter writer(replica_, {});
  while (!writer.is_complete()) writer.run_step();
  store::Database restored;
  while (const auto section = writer.take_section()) {
    check_agreement(restored.load_snapshot_section(section->effects).has_value(), "a section",
                    arguments);
  }
  check_agreement(restored.get_ordered_digest() == primary_.get_ordered_digest(), "the snapshot",
                  arguments);
}

}  // namespace keelkv::commands
