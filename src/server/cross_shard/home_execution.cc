#include "server/cross_shard/home_execution.h"

#include "base/injection.h"
#include "commands/command_error.h"
#include "commands/interruption.h"
#include "commands/log_space.h"
#include "server/cross_shard/decision_table.h"
#include "server/cross_shard/decision_timer.h"
#include "server/cross_shard/effect_splitter.h"
#include "server/cross_shard/home_environment.h"
#include "server/cross_shard/home_request.h"
#include "server/cross_shard/lock_conflicts.h"
#include "server/executor/write_limits.h"
#include "server/session.h"
#include "store/key_lookup.h"

namespace keelkv::server::cross_shard {
namespace {

// A part would apply more than this on its worker, as one write.
constexpr std::uint64_t kMaxPartGrowthBytes = 128 * kMiB;

// A RELEASE with more effects arrives in parts, and no limit refuses it. So the part reserves its
// copies too: the message, its decoded form, and the log's record.
constexpr std::size_t kMaxSmallEffectsBytes = 64 * kKiB;
constexpr std::size_t kReleaseCopyCount = 3;
// The front could lack the memory for a larger result, and would then lose the client's reply too.
constexpr std::size_t kMaxReturnedResultBytes = 256 * kKiB;

// Ends the attempt, which has no effect. The front starts another one.
struct AttemptRefused {
  ExecuteResult result;
};

[[noreturn]] void refuse_attempt(HomeRefusal refusal, std::vector<std::string> keys = {}) {
  throw AttemptRefused{{.refusal = refusal, .keys = std::move(keys)}};
}

// Ends the attempt, which the shard undoes and executes again later.
struct AttemptPostponed {};

class HomeExecution {
 public:
  HomeExecution(commands::CommandContext& context, const HomeRequest& request)
      : context_(context),
        transaction_(context.transaction),
        outer_(static_cast<RequestEnvironment&>(context.environment)),
        request_(request),
        header_(request.get_header()) {}

  void run() {
    try {
      check_slots();
      const std::optional<Decision> earlier_decision = check_attempt();
      const ExecuteResult result =
          earlier_decision ? ExecuteResult{.decision = *earlier_decision} : execute_request();
      audit_error(context_.reply.get_bytes_since(reply_begin_));
      if (header_.omits_null_reply && is_null_reply(context_.reply.get_bytes_since(reply_begin_)))
        context_.reply.truncate(reply_begin_);
      const std::string encoded_result = encode_execute_result(result);
      if (encoded_result.size() <= kMaxReturnedResultBytes ||
          context_.reply.get_position() == reply_begin_) {
        context_.reply.insert_raw(reply_begin_, encoded_result);
      }
    } catch (const AttemptRefused& refusal) {
      undo_request();
      use_session([](Session& session) {
        if (AuditRecord* record = session.find_audit_record()) record->discard_commands();
      });
      // The limit is that of a client's reply, and the result may name many keys.
      context_.reply.set_position_limit(SIZE_MAX);
      context_.reply.write_raw(encode_execute_result(refusal.result));
    } catch (RequestAborted& abort) {
      undo_request();
      audit_error(abort.reply);
      write_abort(std::move(abort));
    } catch (const AttemptPostponed&) {
      undo_request();
    } catch (const commands::WorkLimitExceeded&) {
      resume_watches();
      throw;
    }
    resume_watches();
  }

 private:
  void use_session(absl::FunctionRef<void(Session&)> action) {
    outer_.use_session([&](commands::Environment& session) { action(get_session(session)); });
  }

  void audit_error(std::string_view reply) {
    if (!reply.starts_with('-')) return;
    use_session([reply](Session& session) {
      if (AuditRecord* record = session.find_audit_record()) record->set_original_reply(reply);
    });
  }

  // The watches stay for a retry, and have ignored the writes of this attempt.
  void resume_watches() {
    if (header_.checks_watches)
      use_session([](Session& session) { session.get_watches().set_ignores_writes(false); });
  }

  void undo_request() {
    transaction_.roll_back(start_);
    context_.reply.truncate(reply_begin_);
    use_session(
        [](Session& session) { session.get_executor().get_environment().discard_attempt(); });
  }

  // The reply of a failure has no result, so that the shard treats it like any other.
  void write_abort(RequestAborted abort) {
    if (!abort.failure) return context_.reply.write_raw(encode_execute_result({}) + abort.reply);
    abort.failure->write_reply(context_.reply);
    outer_.set_failure(*std::move(abort.failure));
  }

  [[noreturn]] void abort_request(Outcome outcome, std::string_view error) const {
    throw RequestAborted{make_write_refusal(request_.get_atomic_request(), outcome, error)};
  }

  // The front's map can be stale, so a key can be here although it is exported, or the reverse.
  void check_slots() {
    std::optional<std::string_view> misplaced_key;
    bool is_postponed = false;
    use_session([&](Session& session) {
      PortExecutor& port = session.get_port_executor();
      shard::Shard& shard = *port.find_shard();
      shard_id_ = shard.get_id();
      if (!header_.parts.empty()) port.get_decision_timer().start();
      owned_slots_ = shard.get_slot_ownership().get_owned_slots();
      const auto admit_slot = [&](Slot slot) {
        is_postponed |= shard.get_command_runner().admit_script_command(
                            {shard::Access::kWrite, slot}) == shard::Admission::kWait;
        return owned_slots_[slot] && !port.get_locator().is_unverified(slot);
      };
      for (const std::string_view key : request_.get_home_keys()) {
        if (!admit_slot(get_key_slot(key))) misplaced_key = key;
      }
    });
    if (is_postponed) throw AttemptPostponed();
    for (const PreparedPart& part : header_.parts) {
      for (const ExportedKey& exported : part.exported_keys) {
        if (owned_slots_[get_key_slot(exported.name)]) misplaced_key = exported.name;
      }
    }
    if (misplaced_key) refuse_attempt(HomeRefusal::kStaleSlots, {std::string(*misplaced_key)});
  }

  // A participant that has asked RESOLVE has dropped its locks, even if they were only shared.
  // Returns the decision of an earlier send that has left no receipt.
  std::optional<Decision> check_attempt() {
    if (header_.is_read_only) return std::nullopt;
    const DecisionTable decisions(transaction_, header_.home_slot);
    if (decisions.has_decision(header_.attempt)) {
      if (!header_.omits_null_reply) throw RequestAborted{make_uncertainty()};
      return decisions.find_decision(header_.attempt);
    }
    const std::uint64_t floor = decisions.get_floor();
    if (header_.attempt.number <= floor && !reach_injection_point("bug_execute_below_floor"))
      throw AttemptRefused{{.refusal = HomeRefusal::kBelowFloor, .floor = floor}};
    return std::nullopt;
  }

  // A script often gets the members of its home's sorted set in ARGV. A wrong guess costs only
  // time.
  void prefetch_data(const store::ImportedKeys& imported) const {
    std::vector<store::KeyLocation> locations;
    locations.reserve(request_.get_owners().exports_by_name.size());
    for (const auto& [name, exported] : request_.get_owners().exports_by_name)
      locations.push_back(store::locate_key(name));
    imported.prefetch_keys(locations);
    const AtomicRequest& request = request_.get_atomic_request();
    if (request.is_block() || (request.spec->categories & commands::kScriptingCategory) == 0 ||
        request_.get_home_keys().empty()) {
      return;
    }
    const commands::KeyIndexes indexes =
        commands::get_key_indexes(*request.spec, request.arguments);
    if (indexes.empty()) return;
    imported.prefetch_members(request_.get_home_keys().back(),
                              request.arguments.subspan(indexes.back() + 1));
  }

  void import_keys(store::ImportedKeys& imported) {
    for (const PreparedPart& part : header_.parts) {
      for (const ExportedKey& exported : part.exported_keys) {
        // Decoding and inserting an element takes far longer than copying its bytes.
        constexpr std::size_t kImportedBytesPerWorkUnit = 32;
        context_.add_work(exported.get_value_bytes() / kImportedBytesPerWorkUnit);
        const store::KeyName token =
            exported.is_token ? make_token_key(exported.name) : store::KeyName();
        const Status status = exported.is_token
                                  ? imported.import_key(token.table, token.name, exported.effects)
                                  : imported.import_key(get_key_slot(exported.name), exported.name,
                                                        exported.effects, exported.packed_fields);
        if (!status) abort_request(Outcome::kRejected, "ERR " + status.error().message);
      }
    }
  }

  // The executor has applied these limits only to the row of EXECUTE. run_atomic_request() applies
  // them to a block and to a command with a token.
  void check_single_command(const commands::CommandSpec& spec) const {
    if (spec.has_flag(commands::kDenyOom) && outer_.is_memory_limit_reached())
      abort_request(Outcome::kOutOfSpace, kOutOfMemoryError);
    if (spec.has_flag(commands::kWrite) &&
        commands::is_refused_for_space(spec, outer_.get_log_space_level())) {
      abort_request(Outcome::kOutOfSpace, commands::kLogSpaceError);
    }
    if (spec.has_flag(commands::kWrite) && transaction_.is_migrating())
      abort_request(Outcome::kMigrating, commands::kMigratingError);
  }

  // Exports without locks are validated only after the run, so they may form a state that never
  // existed. A script that loops on that must not keep the shard until its time limit.
  void check_unvalidated_script(const AtomicRequest& request) const {
    if (!header_.is_read_only || outer_.is_inline() ||
        request_.get_owners().exports_by_name.empty())
      return;
    const auto is_script = [](const commands::CommandSpec* spec) {
      return (spec->categories & commands::kScriptingCategory) != 0;
    };
    if (request.is_block() ? std::ranges::any_of(request.block, is_script, &QueuedCommand::spec)
                           : is_script(request.spec)) {
      refuse_attempt(HomeRefusal::kMustWrite);
    }
  }

  ExecuteResult execute_request() {
    const AtomicRequest& request = request_.get_atomic_request();
    check_unvalidated_script(request);
    if (request.is_single_command()) check_single_command(*request.spec);
    outer_.begin_inner_request(request);
    store::ImportedKeys imported(transaction_);
    prefetch_data(imported);
    import_keys(imported);
    const store::Transaction::Savepoint run_start = transaction_.get_savepoint();
    HomeEnvironment environment(outer_, context_.reply, header_, request_.get_planned_commands(),
                                request_.get_owners(), owned_slots_, imported);
    if ((outer_.get_settings().enabled_event_classes & commands::kNewKeyEvent) != 0) {
      imported.set_creation_handler([&environment](std::string_view name) {
        environment.publish_keyspace_event(commands::kNewKeyEvent, "new", name);
      });
    }
    run_atomic_request(request, transaction_, context_.reply, environment);
    imported.set_creation_handler(nullptr);
    check_run(environment);
    const bool has_written = transaction_.has_requested_write(run_start);
    if (header_.is_read_only && has_written) refuse_attempt(HomeRefusal::kMustWrite);
    if (header_.parts.empty()) return {};

    SplitEffects effects =
        split_effects(context_, imported, request_.get_owners(), header_.parts.size());
    check_wait();
    check_effects(effects);
    ExecuteResult result{.decision = make_decision(effects, environment)};
    if (effects.home_effects.empty() && result.decision.parts.empty()) {
      transaction_.roll_back(start_);
      return result;
    }
    imported.finish(effects.home_effects);
    if (has_written || !result.decision.parts.empty()) record_causes();
    if (!result.decision.parts.empty() && !reach_injection_point("bug_omit_decision"))
      DecisionTable(transaction_, header_.home_slot).add_decision(header_.attempt, result.decision);
    return result;
  }

  void check_wait() {
    if (transaction_.must_wait()) {
      auto key = refuse_if_deadlock_prone(context_, header_.age, header_.parts.empty());
      if (key) refuse_attempt(HomeRefusal::kConflict, {*std::move(key)});
      throw AttemptPostponed();
    }
  }

  void check_run(HomeEnvironment& environment) {
    check_wait();
    if (const auto& keys = environment.get_undeclared_keys(); !keys.empty()) {
      const auto& unused_keys = environment.get_unused_keys();
      throw AttemptRefused{{.refusal = HomeRefusal::kUndeclaredKeys,
                            .keys = {keys.begin(), keys.end()},
                            .unused_keys = {unused_keys.begin(), unused_keys.end()}}};
    }
    const std::string_view reply = context_.reply.get_bytes_since(reply_begin_);
    if (std::optional<Failure> failure = find_script_refusal(
            outer_.get_log_space_level(), request_.get_atomic_request(), transaction_, reply)) {
      throw RequestAborted{std::move(failure)};
    }
    const std::unique_ptr<Failure> failure = environment.take_failure();
    if (failure && !environment.has_executed()) throw RequestAborted{std::move(*failure)};
  }

  void check_effects(SplitEffects& effects) const {
    if (!effects.insufficient_exports.empty())
      refuse_attempt(HomeRefusal::kUndeclaredKeys, std::move(effects.insufficient_exports));
    const auto is_too_large = [](const PartEffects& part) {
      return part.growth_bytes > kMaxPartGrowthBytes;
    };
    if (effects.is_too_large || std::ranges::any_of(effects.parts, is_too_large)) {
      abort_request(Outcome::kRejected,
                    fmt::format("ERR the request would write more than {} bytes to other shards "
                                "than that of its largest key; nothing was executed",
                                kMaxDecidedEffectsBytes));
    }
    for (std::size_t index = 0; index < effects.parts.size(); ++index) {
      const PartEffects& part = effects.parts[index];
      if (!part.effects.empty() &&
          std::ranges::any_of(header_.parts[index].exported_keys, &ExportedKey::is_migrating)) {
        abort_request(Outcome::kMigrating, commands::kMigratingError);
      }
      const bool is_large = part.growth_bytes > 0 && part.effects.size() > kMaxSmallEffectsBytes;
      const std::uint64_t needed_bytes =
          part.growth_bytes + (is_large ? kReleaseCopyCount * part.effects.size() : 0);
      if (needed_bytes <= header_.parts[index].reserved_bytes) continue;
      throw AttemptRefused{{.refusal = HomeRefusal::kNeedsMemory,
                            .keys = {header_.parts[index].exported_keys.at(0).name},
                            .needed_bytes = needed_bytes}};
    }
  }

  Decision make_decision(SplitEffects& effects, HomeEnvironment& environment) const {
    std::vector<std::vector<KeyspaceEvent>> events(header_.parts.size());
    for (KeyspaceEvent& event : environment.take_foreign_events()) {
      const std::size_t index =
          request_.get_owners().part_indexes_by_slot.at(get_key_slot(event.key));
      events[index].push_back(std::move(event));
    }
    Decision decision{.commit_position = {shard_id_, transaction_.get_lsn()}};
    for (std::size_t index = 0; index < header_.parts.size(); ++index) {
      const PreparedPart& part = header_.parts[index];
      std::string& changes = effects.parts[index].effects;
      if (changes.empty() && events[index].empty() &&
          !(part.has_writes && environment.has_executed()))
        continue;
      decision.parts.push_back(
          {part.slot, part.lock_position, std::move(changes), std::move(events[index])});
    }
    return decision;
  }

  void record_causes() {
    if (reach_injection_point("bug_commit_without_causes")) return;
    for (const PreparedPart& part : header_.parts) {
      if (part.lock_position.lsn != 0) shard::record_cause(transaction_, part.lock_position);
    }
  }

  commands::CommandContext& context_;
  store::Transaction& transaction_;
  RequestEnvironment& outer_;
  const HomeRequest& request_;
  const ExecuteRequest& header_;
  const store::Transaction::Savepoint start_ = transaction_.get_savepoint();
  const std::size_t reply_begin_ = context_.reply.get_position();
  ShardId shard_id_ = 0;
  SlotSet owned_slots_;
};

}  // namespace

void execute_on_home(commands::CommandContext& context) {
  const HomeRequest request(context);
  HomeExecution(context, request).run();
}

}  // namespace keelkv::server::cross_shard
