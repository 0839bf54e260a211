#include "server/cross_shard/part_run.h"

#include <absl/cleanup/cleanup.h>

#include "base/injection.h"
#include "commands/incomplete_slot.h"
#include "commands/interruption.h"
#include "commands/log_space.h"
#include "server/cross_shard/internal_message.h"
#include "server/executor/session_row.h"
#include "server/session.h"

namespace keelkv::server::cross_shard {
namespace {

using commands::throw_error;

// A release allocates this much without asking the other copies.
constexpr std::int64_t kMaxPartGrowthBytes = 64 * kMiB;

store::KeyName make_client_key(std::string_view name) {
  return {get_key_slot(name), std::string(name)};
}

store::KeyName make_exported_key(const ExportRequest& request) {
  return request.is_token ? make_token_key(request.name) : make_client_key(request.name);
}

// Adds the event `new` to those of the commands of a dry run.
class CreationRecorder final : public store::KeyObserver {
 public:
  explicit CreationRecorder(const commands::CommandContext& context) : context_(context) {}

  void on_key_created(std::string_view name) override {
    context_.notify_event(commands::kNewKeyEvent, "new", name);
  }
  void on_key_changed(std::string_view /*name*/) override {}
  void on_all_keys_changed() override {}
  void on_key_expired(std::string_view /*name*/) override {}
  void on_hash_fields_expired(std::string_view /*name*/, bool /*is_key_deleted*/) override {}

 private:
  const commands::CommandContext& context_;
};

}  // namespace

void use_session(const commands::CommandContext& context,
                 absl::FunctionRef<void(Session&)> action) {
  context.environment.use_session(
      [&](commands::Environment& environment) { action(get_session(environment)); });
}

bool serves_slot(const Session& session, Slot slot) {
  const PortExecutor& port = session.get_port_executor();
  return port.owns_slot(slot) && port.find_shard()->get_slot_ownership().is_served(slot);
}

PartRun::PartRun(commands::CommandContext& context, const PartWork& work)
    : context_(context), work_(work) {
  commands::Arguments words = context.arguments.subspan(kHeaderIndex + 1);
  for (const std::uint32_t count : work.argument_counts) {
    if (count == 0 || count > words.size()) throw_error("ERR a part lacks the words of a command");
    add_command(words.first(count));
    words = words.subspan(count);
  }
  for (const ExportRequest& request : work.exports) {
    KeyUse& use = keys_[make_exported_key(request)];
    use.name = request.name;
    use.may_write |= request.may_write && !request.is_token;
  }
  for (const std::string& name : work.watched_keys) add_key(name);
}

void PartRun::add_command(commands::Arguments arguments) {
  const commands::CommandTable& table = context_.environment.get_command_table();
  const commands::CommandSpec* const spec = table.resolve_command(arguments);
  if (spec == nullptr) throw_error("{}", table.describe_rejection(arguments));
  if (spec->handler == nullptr || !spec->has_keys() ||
      spec->has_flag(commands::kNoMulti | commands::kAdmin) ||
      (spec->categories & commands::kScriptingCategory) != 0 ||
      commands::has_key_pattern(*spec, arguments)) {
    throw_error("ERR '{}' cannot run on a participant of a transaction", spec->name);
  }
  if (const auto error = context_.environment.check_permissions(*spec, arguments))
    throw_error("{}", *error);
  commands_.push_back({spec, arguments});
  const commands::KeyIndexes indexes = commands::get_key_indexes(*spec, arguments);
  for (std::size_t position = 0; position < indexes.size(); ++position)
    add_key(arguments[indexes[position]]).may_write |= commands::may_write_key(*spec, position);
}

PartRun::KeyUse& PartRun::add_key(std::string_view name) {
  KeyUse& use = keys_[make_client_key(name)];
  use.name = name;
  return use;
}

bool PartRun::has_writing_command() const {
  return std::ranges::any_of(commands_,
                             [](const Command& command) { return command.spec->may_write(); });
}

bool PartRun::refuse(PartRefusal refusal, std::string_view key) {
  result_ = {};
  result_.refusal = refusal;
  result_.key = key;
  return false;
}

void PartRun::set_error(Outcome outcome, std::string_view error) {
  result_.outcome = std::to_underlying(outcome);
  result_.error = error;
}

bool PartRun::check_slots() {
  use_session(context_, [&](Session& session) {
    for (const auto& [key, use] : keys_) {
      if (!serves_slot(session, key.table % kSlotCount))
        return void(refuse(PartRefusal::kStaleSlots, use.name));
    }
  });
  return result_.refusal == PartRefusal::kNone;
}

bool PartRun::open_keys() {
  store::Transaction& transaction = context_.transaction;
  for (const auto& [key, use] : keys_) {
    if (key.table >= kSlotCount) {
      transaction.open_token(key.table % kSlotCount, key.name);
    } else if (transaction.open_without_value(key.name).has_hidden_data()) {
      result_.has_broken_watch |= std::ranges::count(work_.watched_keys, key.name) > 0;
    }
  }
  if (transaction.must_wait()) return false;
  use_session(context_, [&](Session& session) {
    PortExecutor& port = session.get_port_executor();
    for (const auto& [key, use] : keys_) {
      if (key.table < kSlotCount && port.get_hot_keys().record_access(use.name))
        port.get_load_sampler().record_sample(use.name, session.get_user_name());
    }
    if (work_.watched_keys.empty()) return;
    const WatchSet& watches = session.get_watches();
    const auto is_watched = [&](const std::string& key) {
      return watches.get_keys().contains(key);
    };
    result_.has_broken_watch |=
        watches.is_invalid() || !std::ranges::all_of(work_.watched_keys, is_watched);
  });
  return true;
}

bool PartRun::export_keys() {
  std::size_t remaining_bytes = kMaxExportedBytes;
  for (const ExportRequest& request : work_.exports) {
    if (context_.transaction.is_migrating() &&
        commands::is_slot_incomplete(context_.transaction, get_key_slot(request.name))) {
      set_error(Outcome::kRejected, commands::kIncompleteSlotError);
    }
    std::optional<ExportedKey> exported =
        export_key(context_.transaction, request, remaining_bytes);
    if (!exported) return refuse(PartRefusal::kLargeKey, request.name);
    exported->is_migrating = context_.transaction.is_migrating();
    remaining_bytes -= std::min(remaining_bytes, exported->get_value_bytes());
    keys_[make_exported_key(request)].is_exclusive |= exported->is_writable;
    result_.exported_keys.push_back(*std::move(exported));
  }
  return !context_.transaction.must_wait();
}

void PartRun::check_write_limits() {
  const commands::Environment& environment = context_.environment;
  // Only the home learns whether a script writes the other exports.
  if (context_.transaction.is_migrating() &&
      std::ranges::any_of(result_.exported_keys, &ExportedKey::is_token)) {
    return set_error(Outcome::kMigrating, commands::kMigratingError);
  }
  for (const auto& [spec, arguments] : commands_) {
    if (context_.transaction.is_migrating() && spec->has_flag(commands::kWrite))
      return set_error(Outcome::kMigrating, commands::kMigratingError);
    if (spec->has_flag(commands::kDenyOom) && environment.is_memory_limit_reached())
      return set_error(Outcome::kOutOfSpace, kOutOfMemoryError);
    if (commands::is_refused_for_space(*spec, environment.get_log_space_level()))
      return set_error(Outcome::kOutOfSpace, commands::kLogSpaceError);
  }
  // A client resends a block whose reply contains LOADING, so the other shards must not commit.
  const auto is_incomplete = [&](const auto& entry) {
    return commands::is_slot_incomplete(context_.transaction, entry.first.table % kSlotCount);
  };
  if (context_.transaction.is_migrating() && std::ranges::any_of(keys_, is_incomplete))
    set_error(Outcome::kRejected, commands::kIncompleteSlotError);
}

bool PartRun::run_commands() {
  if (commands_.empty() || !result_.error.empty() ||
      (result_.has_broken_watch && !reach_injection_point("bug_ignore_watch_of_part"))) {
    return true;
  }
  commands::Environment& environment = context_.environment;
  auto* const outer_events = environment.exchange_event_buffer(&events_);
  const absl::Cleanup restore_events = [&] { environment.exchange_event_buffer(outer_events); };
  store::Transaction& transaction = context_.transaction;
  // Several commands are those of a block, and have its time limit.
  if (commands_.size() > 1) static_cast<RequestEnvironment&>(environment).begin_inner_request({});
  CreationRecorder recorder(context_);
  const store::DryRun dry_run(transaction, &recorder);
  std::uint64_t read_key_count = 0;
  std::uint64_t missing_key_count = 0;
  resp::ReplyWriter replies(result_.replies, context_.reply.get_protocol());
  for (const auto& [spec, arguments] : commands_) {
    // A script's call cannot block either.
    commands::CommandContext nested{.transaction = transaction,
                                    .arguments = arguments,
                                    .reply = replies,
                                    .environment = environment,
                                    .is_script_call = spec->has_flag(commands::kBlocking)};
    try {
      const std::size_t reply_begin = replies.get_position();
      const std::uint64_t lookup_count = transaction.get_lookup_count();
      const std::uint64_t miss_count = transaction.get_miss_count();
      commands::execute_command(*spec, nested);
      if (spec->has_flag(commands::kReadOnly)) {
        read_key_count += transaction.get_lookup_count() - lookup_count;
        missing_key_count += transaction.get_miss_count() - miss_count;
      }
      environment.add_byte_work(replies.get_position() - reply_begin);
    } catch (const commands::WorkLimitExceeded&) {
      if (work_.is_forced) throw;
      const commands::KeyIndexes indexes = commands::get_key_indexes(*spec, arguments);
      return refuse(PartRefusal::kLargeKey, arguments[indexes.empty() ? 0 : indexes.front()]);
    }
  }
  if (transaction.must_wait()) return false;
  keep_writes(dry_run.get_writes());
  use_session(context_, [&](Session& session) {
    session.get_port_executor().get_statistics().read_key_count += read_key_count;
    session.get_port_executor().get_statistics().missing_key_count += missing_key_count;
  });
  return true;
}

void PartRun::keep_writes(store::DryRun::Writes writes) {
  // The expiry watermark must not return to an old value at the release.
  const auto is_metadata = [](const store::KeyName& key) {
    return key.table == store::kMetadataTable;
  };
  if (std::erase_if(writes.changed_keys, is_metadata) > 0)
    writes.effects = *store::filter_effects(writes.effects, SlotSet().set());
  std::size_t byte_count = writes.effects.size();
  for (const KeyspaceEvent& event : events_) byte_count += event.key.size();
  if (byte_count > kMaxPartEffectsBytes || writes.size_change.growth_bytes > kMaxPartGrowthBytes) {
    result_.replies.clear();
    events_.clear();
    return set_error(Outcome::kRejected,
                     fmt::format("ERR a request across shards may log {} bytes and add {} bytes on "
                                 "each shard but one; nothing was executed",
                                 kMaxPartEffectsBytes, kMaxPartGrowthBytes));
  }
  for (const store::KeyName& key : writes.changed_keys) keys_[key].is_exclusive = true;
  result_.has_writes = !writes.effects.empty();
  writes_ = std::move(writes);
}

}  // namespace keelkv::server::cross_shard
