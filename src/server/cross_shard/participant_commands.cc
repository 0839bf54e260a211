#include "server/cross_shard/participant_commands.h"

#include "base/injection.h"
#include "server/cross_shard/internal_message.h"
#include "server/cross_shard/lock_conflicts.h"
#include "server/cross_shard/part_run.h"
#include "server/cross_shard/participant.h"
#include "server/session.h"
#include "shard/lock_queue.h"
#include "store/part_locks.h"

namespace keelkv::server::cross_shard {
namespace {

using commands::CommandContext;
using commands::throw_error;

// At the limit of memory or disk space, the home may still store a short token, as for a deletion.
constexpr std::uint64_t kTokenBytesAtLimit = 1 * kKiB;

shard::Shard& get_shard(const Session& session) {
  return *session.get_port_executor().find_shard();
}

ShardId get_shard_id(const CommandContext& context) {
  ShardId id = 0;
  use_session(context, [&](Session& session) { id = get_shard(session).get_id(); });
  return id;
}

class Preparation {
 public:
  explicit Preparation(CommandContext& context)
      : context_(context),
        request_(parse_internal_header<PrepareRequest>(context)),
        run_(context, request_.work) {}

  void execute() {
    request_.awaited_keys.empty() ? prepare_part() : await_keys();
    if (const auto key = refuse_if_deadlock_prone(context_, request_.age, request_.holds_no_locks))
      run_.refuse(PartRefusal::kConflict, find_client_name(*key));
    result_.shard_time = get_shard_time(context_);
    write_part_reply(context_.reply, result_);
  }

 private:
  void await_keys() {
    for (const std::string& name : request_.awaited_keys) run_.add_key(name).is_exclusive = true;
    if (run_.check_slots()) wait_for_keys(select_locked_keys());
  }

  void prepare_part() {
    check_address();
    if (!run_.check_slots() || !check_duplicate() || !check_hot_keys() || !admit_writes() ||
        !run_.open_keys() || !run_.export_keys()) {
      return;
    }
    run_.check_write_limits();
    if (!run_.run_commands()) return;
    std::vector<store::LockedKey> keys = select_locked_keys();
    if (!keys.empty() && wait_for_keys(keys)) add_lock(std::move(keys));
  }

  void check_address() const {
    use_session(context_, [&](Session& session) {
      if (!get_shard(session).supports_transactions_across_shards())
        throw_error("ERR a transaction across shards needs `keelkv cluster finalize-upgrade`");
      if (request_.slot >= kSlotCount || request_.home_slot >= kSlotCount ||
          !serves_slot(session, request_.slot)) {
        throw_error("ERR the shard does not serve slot {} of the part", request_.slot);
      }
    });
  }

  bool check_duplicate() {
    const store::LockRecord* const lock = locks_.find_lock(request_.attempt, request_.slot);
    if (lock == nullptr) return true;
    run_.refuse(PartRefusal::kDuplicate, {});
    result_.lock_position = {get_shard_id(context_), lock->lsn};
    return false;
  }

  bool check_hot_keys() {
    if (request_.work.is_forced) return true;
    use_session(context_, [&](Session& session) {
      HotKeyCounter& counter = session.get_port_executor().get_participant().get_hot_keys();
      const MonotonicTime now = get_shard(session).get_refresh_time();
      for (const auto& [key, use] : run_.get_keys()) {
        const std::uint32_t count =
            use.may_write ? counter.get_lock_count(key.locate().hash, now) : 0;
        if (count <= std::max<std::uint64_t>(HotKeyCounter::kMaxLockCount, result_.key_weight))
          continue;
        run_.refuse(PartRefusal::kHotKey, use.name);
        result_.key_weight = count;
      }
    });
    return result_.refusal == PartRefusal::kNone;
  }

  // A move pauses the writes of its slots, and the shard has only admitted the part's address.
  // After false, the shard executes the request again later.
  bool admit_writes() const {
    if (reach_injection_point("bug_part_ignores_move_throttle")) return true;
    bool is_admitted = true;
    use_session(context_, [&](Session& session) {
      shard::CommandRunner& runner = get_shard(session).get_command_runner();
      is_admitted = std::ranges::none_of(run_.get_keys(), [&](const auto& entry) {
        const auto& [key, use] = entry;
        const auto slot = static_cast<Slot>(key.table % kSlotCount);
        return (use.may_write || key.table >= kSlotCount) &&
               runner.admit_script_command({shard::Access::kWrite, slot}) ==
                   shard::Admission::kWait;
      });
    });
    return is_admitted;
  }

  // A part that fails needs only its token, whose stored reply would override the failure.
  std::vector<store::LockedKey> select_locked_keys() const {
    const bool has_failed = result_.has_broken_watch || !result_.error.empty();
    std::vector<store::LockedKey> keys;
    for (const auto& [key, use] : run_.get_keys()) {
      if (has_failed && key.table < kSlotCount) continue;
      if (use.is_exclusive || !reach_injection_point("bug_skip_shared_lock"))
        keys.push_back({key.table, key.name, use.is_exclusive});
    }
    return keys;
  }

  // Returns whether the part may lock `keys` now.
  bool wait_for_keys(const std::vector<store::LockedKey>& keys) {
    use_session(context_, [&](Session& session) {
      const shard::Shard& shard = get_shard(session);
      const shard::LockQueue::Locker locker{
          request_.age, session.get_output().get_gate().find_lock_wait(), shard.get_refresh_time()};
      for (const store::LockedKey& key : keys) {
        const store::KeyLocation location = store::locate_key(key.table, key.name);
        locks_.wait_for_key(location, key.is_exclusive);
        if (shard.get_lock_queue().is_claimed(location, key.is_exclusive, locker) &&
            !reach_injection_point("bug_ignore_lock_claims")) {
          return locks_.wait_for_claim(location, key.is_exclusive);
        }
      }
    });
    return !context_.transaction.must_wait();
  }

  // Even without exports, the home may store the references of a token here.
  std::uint64_t compute_growth_allowance() const {
    const commands::Environment& environment = context_.environment;
    if (!environment.is_memory_limit_reached() &&
        environment.get_log_space_level() == SpaceLevel::kAvailable) {
      std::uint64_t available_bytes = 0;
      use_session(context_, [&](Session& session) {
        available_bytes = session.get_port_executor().get_available_memory_bytes();
      });
      return std::min(request_.export_growth_bytes,
                      std::max(available_bytes, PrepareRequest().export_growth_bytes));
    }
    const auto is_writable_key = [](const ExportedKey& key) {
      return key.is_writable && !key.is_token;
    };
    return std::ranges::any_of(result_.exported_keys, is_writable_key) &&
                   std::ranges::none_of(result_.exported_keys, &ExportedKey::is_token)
               ? 0
               : std::min(request_.export_growth_bytes, kTokenBytesAtLimit);
  }

  void add_lock(std::vector<store::LockedKey> keys) {
    store::Transaction& transaction = context_.transaction;
    store::SizeChange change = run_.get_writes().size_change;
    result_.reserved_bytes = compute_growth_allowance();
    if (std::ranges::any_of(result_.exported_keys, &ExportedKey::is_writable)) {
      change.growth_bytes += static_cast<std::int64_t>(result_.reserved_bytes);
      change.token_bytes += static_cast<std::int64_t>(result_.reserved_bytes);
    }
    store::LockRecord record{.attempt = request_.attempt,
                             .age = request_.age,
                             .home_slot = request_.home_slot,
                             .slot = request_.slot,
                             .keys = std::move(keys),
                             .effects = std::move(run_.get_writes().effects),
                             .events = std::move(run_.get_events()),
                             .reserved_bytes = static_cast<std::uint64_t>(
                                 std::max<std::int64_t>(change.growth_bytes, 0)),
                             .resolve_timeout_ms = request_.resolve_timeout_ms,
                             .is_slow = !context_.environment.is_inline()};
    // The limits of memory and disk space apply to what the release will do, and not to the record.
    change.growth_bytes += transaction.get_size_change().growth_bytes;
    locks_.add_lock(record);
    change.growth_bytes -= transaction.get_size_change().growth_bytes;
    transaction.add_size_change(change);
    use_session(context_, [&](Session& session) {
      result_.lock_position = {get_shard(session).get_id(), record.lsn};
      Participant& participant = session.get_port_executor().get_participant();
      participant.start_timer();
      for (const store::LockedKey& key : record.keys) {
        if (!key.is_exclusive || key.table >= kSlotCount) continue;
        participant.get_hot_keys().record_lock(store::locate_key(key.table, key.name).hash,
                                               get_shard(session).get_refresh_time());
      }
    });
  }

  // A token is stored under a hash of its name.
  std::string_view find_client_name(std::string_view stored_name) const {
    for (const auto& [key, use] : run_.get_keys()) {
      if (key.name == stored_name) return use.name;
    }
    return stored_name;
  }

  CommandContext& context_;
  const PrepareRequest request_;
  PartRun run_;
  PartResult& result_ = run_.get_result();
  store::PartLocks locks_{context_.transaction};
};

void execute_prepare(CommandContext& context) { Preparation(context).execute(); }

// The offload thread could run out of its memory budget, so near a limit the worker pauses instead.
void add_release_work(const CommandContext& context, const ReleaseRequest& request,
                      const store::LockRecord& lock) {
  if (!context.environment.is_inline()) return;
  bool has_space = context.environment.get_log_space_level() == SpaceLevel::kAvailable;
  use_session(context, [&](Session& session) {
    has_space &= session.get_port_executor().get_available_memory_bytes() >
                 lock.reserved_bytes + (4 * kMaxPartEffectsBytes);
  });
  if (!has_space) return;
  context.add_byte_work(request.effects.size());
  if (lock.is_slow) context.add_work(context.environment.get_settings().max_inline_work);
}

void commit_part(CommandContext& context, const ReleaseRequest& request) {
  store::Transaction& transaction = context.transaction;
  Result<std::vector<KeyspaceEvent>> events =
      store::PartLocks(transaction).commit_lock(request.attempt, request.slot, request.effects);
  if (!events) {
    transaction.roll_back();
    throw_error("ERR cannot apply a part of a transaction: {}", events.error().message);
  }
  if (!reach_injection_point("bug_release_without_cause"))
    shard::record_cause(transaction, request.commit_position);
  events->insert(events->end(), request.events.begin(), request.events.end());
  // The classes were checked when the commands ran.
  for (const auto& [event, key] : *events)
    context.environment.publish_keyspace_event(commands::kGenericEvent, event, key);
}

void execute_release(CommandContext& context) {
  const auto request = parse_internal_header<ReleaseRequest>(context);
  store::Transaction& transaction = context.transaction;
  store::PartLocks locks(transaction);
  const ShardId shard_id = get_shard_id(context);
  const store::Transaction::Savepoint start = transaction.get_savepoint();
  if (const store::LockRecord* lock = locks.find_lock(request.attempt, request.slot)) {
    const bool is_decided = request.lock_position == LogPosition{shard_id, lock->lsn} ||
                            (request.lock_position.lsn != 0 &&
                             reach_injection_point("bug_commit_lock_at_other_position"));
    if (is_decided && request.commit_position.lsn != 0) {
      add_release_work(context, request, *lock);
      commit_part(context, request);
    } else {
      locks.abort_lock(request.attempt, request.slot);
    }
    // PREPARE has applied the limits, which the offload thread would otherwise apply again.
    transaction.mark_incidental(start);
    transaction.add_size_change({.growth_bytes = -transaction.get_size_change().growth_bytes});
    use_session(context, [](Session& session) { get_shard(session).wake_lock_waiters(); });
  }
  ReleaseResult result{.position = {shard_id, transaction.get_lsn()}};
  if (transaction.get_effects_bytes() == 0) {
    // The lock may have ended in any earlier record, and the reply names only committed ones.
    use_session(context, [&](Session& session) {
      result.position.lsn =
          std::max(get_shard(session).get_commit_lsn(), locks.depend_on_last_write());
    });
  }
  write_internal_reply(context.reply, result);
}

void execute_read(CommandContext& context) {
  const auto request = parse_internal_header<ReadRequest>(context);
  PartRun run(context, request.work);
  if (run.has_writing_command()) throw_error("ERR a part without locks cannot write");
  PartResult& result = run.get_result();
  if (run.check_slots() && run.open_keys() && run.export_keys() && run.run_commands()) {
    use_session(context, [&](Session& session) {
      result.read_position = {get_shard(session).get_id(), get_shard(session).get_epoch(),
                              context.transaction.record_optimistic_read()};
    });
  }
  write_part_reply(context.reply, result);
}

void execute_validate(CommandContext& context) {
  const auto request = parse_internal_header<ValidateRequest>(context);
  context.add_work(request.keys.size());
  std::vector<store::KeyLocation> keys;
  keys.reserve(request.keys.size());
  for (const std::string& name : request.keys) keys.push_back(store::locate_key(name));
  bool is_same_primary = false;
  use_session(context, [&](Session& session) {
    is_same_primary = get_shard(session).get_id() == request.position.shard &&
                      get_shard(session).get_epoch() == request.position.epoch &&
                      std::ranges::all_of(keys, [&](const store::KeyLocation& key) {
                        return serves_slot(session, key.table);
                      });
  });
  PartResult result;
  if (!is_same_primary || (!reach_injection_point("bug_skip_validation") &&
                           context.transaction.may_have_changed(keys, request.position.lsn))) {
    result.refusal = PartRefusal::kChanged;
  }
  write_internal_reply(context.reply, result);
}

constexpr commands::RowFactory make_row{commands::kAdminCategory};

// RELEASE lacks the flags of a write, so no pause, backlog or limit delays or refuses it.
constexpr commands::CommandSpec kCommands[] = {
    make_row("keelkv|prepare", -3, kInternalFlags | commands::kMayWrite, commands::kNoKeys,
             execute_prepare, "header [word ...]"),
    make_row("keelkv|release", 3, kInternalFlags, commands::kNoKeys, execute_release, "header"),
    make_row("keelkv|read", -3, kInternalFlags, commands::kNoKeys, execute_read,
             "header [word ...]"),
    make_row("keelkv|validate", 3, kInternalFlags, commands::kNoKeys, execute_validate, "header"),
};

}  // namespace

std::span<const commands::CommandSpec> get_participant_commands() { return kCommands; }

bool is_release_command(const commands::CommandSpec& spec) {
  return spec.handler == execute_release;
}

}  // namespace keelkv::server::cross_shard
