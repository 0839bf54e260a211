#include "backup/dry_run_target.h"

#include "commands/command_context.h"
#include "commands/command_table.h"
#include "commands/script_engine.h"
#include "commands/unchecked_environment.h"
#include "store/database.h"
#include "store/record_limit.h"

namespace keelkv::backup {
namespace {

using commands::Arguments;
using commands::CommandSpec;

const commands::CommandSettings kDefaultSettings;

class DryRunEnvironment final : public commands::UncheckedEnvironment<> {
 public:
  DryRunEnvironment() : UncheckedEnvironment(kDefaultSettings) {}

  const commands::CommandTable& get_command_table() const override {
    static const commands::CommandTable table;
    return table;
  }

  commands::ScriptEngine& get_script_engine() override {
    if (!script_engine_) script_engine_.emplace();
    return *script_engine_;
  }

  void publish_keyspace_event(commands::EventClass /*event_class*/, std::string_view /*event*/,
                              std::string_view /*key*/) override {}

 private:
  std::optional<commands::ScriptEngine> script_engine_;
};

class DryRunTarget final : public transfer::ImportTarget {
 public:
  explicit DryRunTarget(std::function<void(store::Transaction&)> inspect_batch)
      : inspect_batch_(std::move(inspect_batch)) {}

  Status refresh_topology() override { return {}; }

  std::vector<Result<resp::Reply>> execute_once(
      std::span<const client::Request> requests) override {
    std::vector<Result<resp::Reply>> replies;
    for (const client::Request& request : requests) replies.push_back(run_command(request.command));
    return replies;
  }

  Status execute_idempotent(std::vector<client::Request> requests) override {
    for (const client::Request& request : requests)
      KEELKV_RETURN_IF_ERROR(run_command(request.command));
    run_transaction([this](store::Transaction& transaction) {
      if (inspect_batch_) inspect_batch_(transaction);
      transaction.delete_all_keys();
    });
    return {};
  }

  Result<std::vector<resp::Reply>> execute_on_all_shards(const client::Command& command) override {
    KEELKV_ASSIGN_OR_RETURN(const resp::Reply reply, run_command(command));
    return std::vector{reply};
  }

  Status retry_while_unavailable(const std::function<Status()>& attempt) override {
    return attempt();
  }

 private:
  // Returns whether the effects fit into a log record. The time is 0, so no key expires.
  bool run_transaction(const std::function<void(store::Transaction&)>& function) {
    store::Transaction& transaction = database_.begin({.lsn = ++lsn_});
    function(transaction);
    const bool fits = store::fits_in_record(transaction.finish().effects);
    database_.mark_committed(lsn_);
    while (database_.has_background_work()) database_.run_background_step();
    return fits;
  }

  Result<resp::Reply> run_command(const client::Command& command) {
    const auto refuse = [&](std::string_view cause) {
      return make_error(ErrorCode::kInvalidArgument, "{} {:?} would fail: {}", command[0],
                        command.size() > 1 ? command[1].substr(0, 200) : "", cause);
    };
    const std::vector<std::string_view> arguments(command.begin(), command.end());
    const commands::CommandTable& table = environment_.get_command_table();
    const CommandSpec* spec = table.resolve_command(arguments);
    if (spec == nullptr) return refuse(table.describe_rejection(arguments));

    std::string output;
    const bool fits = run_transaction([&](store::Transaction& transaction) {
      resp::ReplyWriter writer(output, resp::Protocol::kResp2);
      commands::CommandContext context{transaction, arguments, writer, environment_};
      commands::execute_command(*spec, context);
    });
    // A cluster runs such a RESTORE as a large command, which logs several records.
    const bool is_large_restore = command[0] == "RESTORE" && command[3].size() > 16 * kMiB;
    if (!fits && !is_large_restore) return refuse("its effects exceed the limit of a log record");
    resp::Reply reply;
    resp::parse_reply(output, reply);
    if (reply.is_error()) return refuse(reply.text);
    return reply;
  }

  const std::function<void(store::Transaction&)> inspect_batch_;
  DryRunEnvironment environment_;
  store::Database database_;
  Lsn lsn_ = 0;
};

}  // namespace

std::unique_ptr<transfer::ImportTarget> make_dry_run_target(
    std::function<void(store::Transaction&)> inspect_batch) {
  return std::make_unique<DryRunTarget>(std::move(inspect_batch));
}

}  // namespace keelkv::backup
