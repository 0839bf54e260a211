#include "server/executor/forked_client_request.h"

#include <set>

#include "base/check.h"
#include "base/injection.h"
#include "commands/interruption.h"
#include "server/executor/migration_commands.h"
#include "server/session.h"
#include "store/record_limit.h"

namespace keelkv::server {

using commands::Arguments;
using commands::CommandSpec;

namespace {

// The worker opens and shares each key, and logs its name.
constexpr std::size_t kMaxKeyCount = 512;
constexpr std::size_t kMaxKeyBytes = 64 * kKiB;
// A request with a number of arguments in this range is a batch of a bulk load. It pauses its shard
// for a few milliseconds, which is shorter than the locks of a record group would last.
constexpr std::size_t kMinBatchArgumentCount = 2048;
constexpr std::size_t kMaxBatchArgumentCount = 65'536;
constexpr std::size_t kMaxBatchBytes = 16 * kMiB;

constexpr std::size_t kWorkPerInterruptionCheck = 4096;
constexpr Duration kClosedClientTimeout = 200ms;

// Returns false for a command that can store or remove a large value with few arguments.
bool may_be_in_batch(const CommandSpec& spec, Arguments arguments) {
  constexpr std::size_t kMinBulkArgumentCount = 16;
  return !spec.has_flag(commands::kWritesFirstKey | commands::kWritesSecondKey) &&
         (spec.has_flag(commands::kFast) || (spec.categories & commands::kStringCategory) != 0 ||
          arguments.size() >= kMinBulkArgumentCount);
}

}  // namespace

std::optional<shard::ForkKeys> find_fork_keys(const AtomicRequest& request) {
  std::set<store::KeyName> shared;
  std::set<store::KeyName> locked;
  const auto add_key = [&](std::string_view name, bool may_write) {
    const store::KeyName& key = *shared.insert({get_key_slot(name), std::string(name)}).first;
    if (may_write) locked.insert(key);
  };
  std::size_t argument_count = 0;
  std::size_t argument_bytes = 0;
  bool may_be_batch = true;
  const auto add_command = [&](const CommandSpec& spec, Arguments arguments) {
    if (!commands::uses_only_declared_keys(spec, arguments)) return false;
    argument_count += arguments.size();
    for (const std::string_view argument : arguments) argument_bytes += argument.size();
    may_be_batch = may_be_batch && may_be_in_batch(spec, arguments);
    for (std::size_t position = 0; const std::uint32_t index : get_key_indexes(spec, arguments)) {
      if (shared.size() == kMaxKeyCount || arguments[index].size() > kMaxKeyBytes) return false;
      add_key(arguments[index], commands::may_write_key(spec, position++));
    }
    return true;
  };
  const auto replicated_commands = request.is_block()
                                       ? std::nullopt
                                       : find_replicated_commands(*request.spec, request.arguments);
  if (replicated_commands) {
    for (const ReplicatedCommand& command : *replicated_commands) {
      if (!add_command(*command.spec, command.arguments)) return std::nullopt;
    }
    locked.insert(*shared.insert(make_migration_entry_key(request.arguments)).first);
  } else if (!request.is_block() && (request.spec->has_flag(commands::kBlocking) ||
                                     !add_command(*request.spec, request.arguments))) {
    return std::nullopt;
  }
  for (const QueuedCommand& command : request.block) {
    if (!add_command(*command.spec, command.arguments.get())) return std::nullopt;
  }
  // A few large values pause the shard only to be copied. As a record group, they would wait for
  // other large writes and for slot moves.
  const bool has_large_values = may_be_batch && !request.is_block() && !replicated_commands &&
                                argument_count < kMinBatchArgumentCount &&
                                argument_bytes > LargeRequest::kMinBytes &&
                                argument_bytes <= store::kMaxEffectsBytes;
  if (shared.empty() || has_large_values ||
      (may_be_batch && argument_bytes <= kMaxBatchBytes &&
       argument_count >= kMinBatchArgumentCount && argument_count <= kMaxBatchArgumentCount)) {
    return std::nullopt;
  }
  if (request.token != nullptr) {
    const store::KeyName token_key = make_token_key(request.token->name);
    // A write to another slot stores a reference to the token there, which has no lock.
    const auto is_in_other_slot = [&](const store::KeyName& key) {
      return key.table != token_key.table % kSlotCount;
    };
    if (std::ranges::any_of(locked, is_in_other_slot)) return std::nullopt;
    shared.insert(token_key);
    shared.insert({token_key.table, std::string(request.token->name)});
    locked.insert(token_key);
  }
  return shard::ForkKeys{{shared.begin(), shared.end()}, {locked.begin(), locked.end()}};
}

ForkedClientRequest::ForkedClientRequest(Session& session, const shard::Operation& operation,
                                         const AtomicRequest& request)
    : UncheckedEnvironment(settings_),
      resources_(session.get_port_executor(), request),
      port_(session.get_port_executor()),
      session_id_(session.get_id()),
      needs_write_permit_(session.find_write_permit() != nullptr),
      write_permit_(session.find_write_permit()),
      operation_{.access = operation.access, .slot = operation.slot},
      limits_(port_.get_write_limiter().sample_limits(port_)),
      request_(request),
      settings_(port_.get_settings().commands),
      command_table_(session.get_command_table()),
      start_time_(port_.read_clock()),
      reply_(reply_buffer_, session.get_reply().get_protocol()) {
  set_remaining_work(kWorkPerInterruptionCheck);
}

void ForkedClientRequest::execute(store::Transaction& transaction) {
  const AtomicRequest& request = request_.get();
  if (limits_.is_active()) transaction.measure_size_change();
  try {
    resources_.run_monitored([&] { run_atomic_request(request, transaction, reply_, *this); });
  } catch (const commands::RequestInterruption&) {
    return;
  }
  if (std::optional<Failure> failure = limits_.find_failure(request, transaction, reply_buffer_)) {
    transaction.roll_back();
    reply_buffer_ = failure->encode_reply();
    set_failure(*std::move(failure));
    events_.clear();
    nested_calls_.clear();
  }
  growth_bytes_ = transaction.get_size_change().growth_bytes;
  has_written_ = transaction.has_requested_write();
}

shard::SpaceDecision ForkedClientRequest::reserve_receipt_space() {
  using enum shard::SpaceDecision;
  Session* const session = port_.find_session(session_id_);
  if (session == nullptr || !has_written_) return kGranted;
  ReplyDecision decision = session->get_executor().get_reply_guard().check_reply(
      request_.get(), reply_buffer_, /*effects_bytes=*/0, resources_.get_reserved_bytes());
  receipt_refusal_ = std::move(decision.refusal);
  if (receipt_refusal_) return kOutOfMemory;
  return decision.must_wait ? kPending : kGranted;
}

void ForkedClientRequest::execute_nested_command(const CommandSpec& spec, Arguments arguments,
                                                 store::Transaction* transaction) {
  first_command_event_index_ = events_.size();
  const std::size_t reply_begin = reply_.get_position();
  commands::CommandContext context{*transaction, arguments, reply_, *this};
  commands::execute_command(spec, context);
  if (request_.get().is_single_command()) return;
  const std::string_view reply = reply_.get_bytes_since(reply_begin);
  nested_calls_.push_back({spec.index, std::string(reply.starts_with('-') ? reply : "")});
}

void ForkedClientRequest::handle_work_limit(std::size_t /*unit_count*/) {
  announce_allocation(0);
  set_remaining_work(kWorkPerInterruptionCheck);
}

commands::ScriptEngine& ForkedClientRequest::get_script_engine() {
  KEELKV_CHECK(false, "a forked request has called a script");
}

void ForkedClientRequest::publish_keyspace_event(commands::EventClass /*event_class*/,
                                                 std::string_view event, std::string_view key) {
  events_.push_back({std::string(event), std::string(key)});
}

// A client that has closed its connection looks like one that has only finished sending, and may
// still expect replies. So it gets some time, and then an error.
bool ForkedClientRequest::is_abandoned() {
  const Session* const session = port_.find_session(session_id_);
  is_abandoned_ = session == nullptr || (session->is_closing() &&
                                         port_.read_clock() - start_time_ >= kClosedClientTimeout);
  return is_abandoned_ || resources_.check_timeout();
}

void ForkedClientRequest::extend_commit(store::Transaction& transaction) {
  const TokenRequest* const token = request_.get().token;
  if (token == nullptr) return;
  const std::string name = make_token_key(token->name).name;
  store::Key key = transaction.open_token(get_key_slot(token->name), name);
  if (!key.exists() || key.get_deadline() != store::kNoDeadline) return;
  transaction.set_deadline(key, transaction.get_now_ms() + (1000 * token->lifetime_seconds));
}

// A client that has only closed its connection cancels nothing.
bool ForkedClientRequest::is_cancelled() const {
  return needs_write_permit_ && write_permit_.expired() &&
         !reach_injection_point("bug_commit_fork_after_fence");
}

void ForkedClientRequest::write_receipt(std::string& output) {
  const Session* const session = port_.find_session(session_id_);
  if (session == nullptr) return;
  if (shard::ReceiptSource* source = session->get_output().get_gate().find_receipt_source())
    source->write_receipt(reply_buffer_, output);
}

void ForkedClientRequest::report_execution() {
  port_.get_write_limiter().record_growth(limits_, growth_bytes_);
  for (const KeyspaceEvent& event : events_)
    port_.get_outbox().add_keyspace_event(event.name, event.key);
  PortStatistics& statistics = port_.get_statistics();
  for (const NestedCall& call : nested_calls_)
    statistics.record_call(call.command_index, call.error, Duration::zero());
  if (has_replayed_token_) ++statistics.replayed_token_count;
}

void ForkedClientRequest::finish(shard::ForkOutcome outcome, const shard::Dependency& dependency) {
  using enum shard::ForkOutcome;
  Session* const session = port_.find_session(session_id_);
  std::optional<Failure> failure = receipt_refusal_ ? receipt_refusal_ : resources_.find_failure();
  if (outcome == kElementTooLarge) {
    failure = make_rejection(fmt::format(
        "ERR an element of the result exceeds the limit of {} bytes; nothing was changed",
        store::kMaxEffectsBytes));
  } else if (is_abandoned_) {
    failure =
        make_rejection("ERR the read was cancelled, because the client has closed its connection");
  }
  const bool has_succeeded = outcome == kExecuted && !failure;
  has_succeeded ? resources_.mark_committed() : resources_.interrupt_request();
  resources_.finish_request(has_succeeded ? reply_buffer_.capacity() : 0);
  if (outcome == kInterrupted && !is_abandoned_ && !resources_.has_timed_out()) {
    if (session != nullptr) session->get_executor().repeat_slow_request();
    return;
  }
  // After an interruption, the other thread may still be writing to `reply_buffer_`.
  std::string error_reply = has_succeeded ? "" : failure.value_or(Failure()).encode_reply();
  if (has_succeeded) report_execution();
  if (session != nullptr) {
    session->get_executor().finish_slow_request(
        {operation_, request_.get(), has_succeeded ? reply_buffer_ : error_reply,
         has_succeeded ? take_failure() : std::make_unique<Failure>(failure.value_or(Failure())),
         port_.read_clock() - start_time_, dependency});
  } else if (!port_.get_outbox().is_empty()) {
    port_.publish_messages(dependency);
  }
}

}  // namespace keelkv::server
