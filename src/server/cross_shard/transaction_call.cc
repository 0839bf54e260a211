#include "server/cross_shard/transaction_call.h"

#include "base/injection.h"
#include "server/cross_shard/front_state.h"
#include "server/cross_shard/lock_conflicts.h"
#include "server/cross_shard/script_preparation.h"
#include "server/endpoint/endpoint_streams.h"
#include "server/endpoint/known_scripts.h"
#include "server/executor/port_executor.h"
#include "server/forwarding/blocking_timeout.h"

namespace keelkv::server::cross_shard {
namespace {

// An attempt keeps its locks this long while it waits for another part, or four times as long as
// the first part has taken. Each such timeout doubles that.
constexpr Duration kLockHoldTimeout = 40ms;
// The parts of a large request take longer, and differ more. This adds to that timeout.
constexpr Duration kTimePerRequestByte = 100ns;
constexpr int kMaxDoublingCount = 7;
// The locks of a front that has failed stay for at most this much longer if their home was slow.
constexpr Duration kMaxHomeQueueDelay = 750ms;
constexpr std::size_t kMaxArrayHeaderBytes = 32;
// A read takes locks after this many conflicts.
constexpr int kOptimisticAttemptCount = 2;
// Further attempts on an outdated topology wait for a tick.
constexpr int kMaxImmediateStaleCount = 3;
// A request waits for locks at most this many times the request timeout, as on a shard.
constexpr int kMaxTimeoutCount = 20;

std::size_t count_exported_bytes(const PartResult& result) {
  std::size_t byte_count = 0;
  for (const ExportedKey& key : result.exported_keys) byte_count += key.get_value_bytes();
  return byte_count;
}

Result<PartResult> decode_result(InternalReply& reply) {
  if (reply.failure) return make_error(ErrorCode::kUnavailable, "{}", reply.failure->error);
  return decode_part_reply(std::move(reply.bytes));
}

Failure get_failure(const InternalReply& reply, const Error& error, Slot slot) {
  return reply.failure ? deny_uncertainty(*reply.failure, slot) : make_rejection(error.message);
}

}  // namespace

TransactionCall::TransactionCall(Context context, TransactionRequest request,
                                 std::function<bool()> has_lost_watch)
    : ChannelCall(std::move(context)),
      front_(context_.streams.get_front()),
      request_(std::move(request)),
      has_lost_watch_(std::move(has_lost_watch)),
      deadline_(read_clock() + (kMaxTimeoutCount * context_.streams.get_options().request_timeout)),
      optimistic_attempt_count_(request_.may_write() && !request_.blocking.is_probably_empty
                                    ? 0
                                    : kOptimisticAttemptCount) {
  if (request_.blocking.ready_key) ranks_[*request_.blocking.ready_key] = HomeRank::kHot;
}

TransactionCall::~TransactionCall() {
  cancel_round();
  if (const std::vector<Slot> slots = list_locked_slots(); !slots.empty())
    front_.finisher.resolve_attempt(attempt_.id, *attempt_.plan.home_slot, slots);
}

void TransactionCall::cancel_round() {
  cancel_requests();
  awaits_tick_ = false;
  attempt_.is_pending.assign(attempt_.is_pending.size(), false);
  if (phase_ == Phase::kPreparing) give_up_attempt();
}

MonotonicTime TransactionCall::read_clock() const {
  return context_.streams.get_host().read_clock();
}

void TransactionCall::start() {
  if (!context_.is_router_resend) return start_attempt();
  search_receipt(request_.list_home_slots(), request_.may_write(), [this] { start_attempt(); });
}

Duration TransactionCall::get_lock_hold_timeout() const {
  return (std::max(kLockHoldTimeout, 4 * attempt_.first_part_duration) *
          (1 << std::min(timeout_count_, kMaxDoublingCount))) +
         (kTimePerRequestByte * static_cast<std::int64_t>(request_.queue->memory_bytes));
}

Duration& TransactionCall::get_last_execute_duration() const {
  return front_.execute_durations[context_.streams.get_stream_index(*attempt_.plan.home_slot)];
}

// Parts that resolved every attempt in the queue of a saturated home would multiply its load.
Duration TransactionCall::get_resolve_timeout() const {
  return (1ms * (kDefaultResolveTimeoutMs << std::min(cancellation_count_, kMaxDoublingCount))) +
         (get_lock_hold_timeout() - kLockHoldTimeout) +
         std::min(2 * get_last_execute_duration(), kMaxHomeQueueDelay);
}

void TransactionCall::handle_tick() {
  if (std::exchange(awaits_tick_, false)) return start_attempt();
  if (phase_ != Phase::kPreparing || attempt_.is_given_up || !attempt_.first_lock_time) return;
  if (read_clock() - *attempt_.first_lock_time < get_lock_hold_timeout()) return;
  reach_injection_point("front_lock_hold_timeout");
  ++timeout_count_;
  give_up_attempt();
}

// RESOLVE cancels an EXECUTE that waits on the home.
void TransactionCall::withdraw() {
  if (std::exchange(is_withdrawing_, true)) return;
  if (phase_ != Phase::kExecuting || !attempt_.takes_locks) return finish_withdrawal();
  withdraw_requests();
  front_.finisher.resolve_attempt(attempt_.id, *attempt_.plan.home_slot, list_locked_slots());
}

void TransactionCall::finish_withdrawal() {
  cancel_round();
  phase_ = Phase::kIdle;
  is_withdrawn_ = true;
  finish_with_reply({});
}

// --- Attempts ---

HomeRank TransactionCall::get_rank(std::string_view key, MonotonicTime now) const {
  if (request_.is_read_batch) return HomeRank::kNone;
  const HomeRank rank = front_.hints.is_empty() ? HomeRank::kNone : front_.hints.get_rank(key, now);
  if (ranks_.empty()) return rank;
  const auto entry = ranks_.find(key);
  return entry == ranks_.end() ? rank : entry->second;
}

// Unlike attempt numbers, ages follow the shards' time, even backwards. Otherwise a wrong clock
// would lose or win every conflict. Two equal ages only cost a lock hold timeout.
void TransactionCall::update_age() {
  const std::uint64_t now_us =
      1000 * (context_.streams.get_host().read_unix_time() + front_.clock_correction_ms);
  const std::uint64_t max_number = now_us + (1000 * kMaxFrontClockErrorMs);
  if (age_ && age_->number <= max_number) return;
  std::uint64_t& number = front_.last_age_number;
  number = number < now_us || number >= max_number ? now_us : number + 1;
  age_ = {number, context_.streams.get_origin()->id};
}

void TransactionCall::record_shard_time(const PartResult& result) {
  if (result.shard_time == 0) return;
  const UnixMilliseconds error_ms =
      result.shard_time - context_.streams.get_host().read_unix_time();
  front_.clock_correction_ms = std::abs(error_ms) > kMaxFrontClockErrorMs ? error_ms : 0;
}

void TransactionCall::start_attempt() {
  const MonotonicTime now = read_clock();
  EndpointStreams& streams = context_.streams;
  EndpointStatistics& statistics = streams.get_statistics();
  ++(attempt_.id == AttemptId() ? statistics.transaction_count
                                : statistics.transaction_retry_count);
  const bool is_optimistic = optimistic_attempt_count_ > 0;
  if (!is_optimistic && request_.blocking.refuses_pop)
    return finish_with_failure(make_rejection(kInterruptedPopError));
  front_.last_attempt_number =
      std::max<std::uint64_t>(front_.last_attempt_number + 1, streams.get_stamps().get_end_stamp());
  attempt_ = {
      .id = {front_.last_attempt_number, streams.get_origin()->id},
      .plan = plan_transaction(
          request_, {.get_shard_index = [&](Slot slot) { return streams.get_stream_index(slot); },
                     .get_rank = [&](std::string_view key) { return get_rank(key, now); },
                     .undeclared_keys = undeclared_keys_,
                     .needs_home = !is_optimistic || !request_.watched_keys.empty(),
                     .has_home_at_token = verdict_.has_value()}),
      .takes_locks = !is_optimistic,
      .has_broken_watch = has_lost_watch_ && has_lost_watch_()};
  update_age();
  attempt_.results.resize(attempt_.plan.parts.size());
  attempt_.may_have_lock.resize(attempt_.plan.parts.size());
  attempt_.is_pending.resize(attempt_.plan.parts.size());
  if (verdict_) return look_up_token();
  // The home must look for the token first.
  if (attempt_.has_broken_watch && !request_.token) return retry_or_fail();
  prepare_scripts();
  continue_with([this] { send_parts(); });
}

// No part is prepared. The home answers with the token's reply, or else with a part's error.
void TransactionCall::look_up_token() {
  for (PartResult& result : attempt_.results)
    result = {.error = verdict_->error, .outcome = std::to_underlying(verdict_->outcome)};
  send_execute_request();
}

void TransactionCall::prepare_scripts() {
  if (!attempt_.plan.home_slot) return;
  copy_request_scripts(context_.port, context_.protocol, *request_.queue, *attempt_.plan.home_slot,
                       [this](Slot slot, std::string bytes, ReplyHandler handle_reply) {
                         send_client_request(slot, std::move(bytes), kIsInternalRead,
                                             std::move(handle_reply));
                       });
}

// A part may wait for any lock only while the attempt has no other.
void TransactionCall::send_parts() {
  const std::vector<PlannedPart>& parts = attempt_.plan.parts;
  phase_ = Phase::kPreparing;
  std::size_t first_index = parts.size() == 1 ? 0 : parts.size();
  if (const std::optional<std::string> key = std::exchange(contended_key_, {})) {
    const ShardIndex shard_index = context_.streams.get_stream_index(get_key_slot(*key));
    first_index = std::ranges::find(parts, shard_index, &PlannedPart::shard_index) - parts.begin();
  }
  if (first_index < parts.size()) send_part(first_index, /*holds_no_locks=*/true);
  continue_with([this, first_index] {
    attempt_.start_time = read_clock();
    for (std::size_t index = 0; index < attempt_.plan.parts.size(); ++index) {
      if (index != first_index && !attempt_.is_given_up) send_part(index, /*holds_no_locks=*/false);
    }
    continue_with([this] { finish_parts(); });
  });
}

void TransactionCall::send_part(std::size_t index, bool holds_no_locks) {
  PlannedPart& part = attempt_.plan.parts[index];
  std::string bytes;
  if (attempt_.takes_locks) {
    // Shared locks would move to another home without any gain.
    part.work.is_forced |= !request_.may_write();
    PrepareRequest request{
        .attempt = attempt_.id,
        .age = *age_,
        .home_slot = *attempt_.plan.home_slot,
        .slot = part.slot,
        .work = std::move(part.work),
        .holds_no_locks = holds_no_locks,
        .resolve_timeout_ms = static_cast<std::uint32_t>(get_resolve_timeout() / 1ms)};
    if (const auto entry = growth_bytes_.find(part.shard_index); entry != growth_bytes_.end())
      request.export_growth_bytes = entry->second;
    bytes = encode_prepare_request(request, part.words);
    part.work = std::move(request.work);
    attempt_.may_have_lock[index] = true;
  } else {
    bytes = encode_read_request({part.work}, part.words);
  }
  send_client_request(part.slot, std::move(bytes), kIsInternalRead,
                      [this, index](InternalReply& reply) { handle_part_reply(index, reply); });
  attempt_.is_pending[index] = true;
}

void TransactionCall::handle_part_reply(std::size_t index, InternalReply& reply) {
  attempt_.is_pending[index] = false;
  Result<PartResult> decoded = decode_result(reply);
  if (!decoded) {
    // An earlier send may have locked the part.
    handle_part_failure(index,
                        get_failure(reply, decoded.error(), attempt_.plan.parts[index].slot));
  } else {
    PartResult& result = attempt_.results[index] = *std::move(decoded);
    record_shard_time(result);
    if (reply.memory) {
      reply.memory.reset();
      reply_memory_.resize(reply_memory_.get_size_bytes() + result.replies.size());
    }
    attempt_.may_have_lock[index] = result.lock_position.lsn != 0;
    if (attempt_.may_have_lock[index] && !attempt_.first_lock_time) {
      attempt_.first_lock_time = read_clock();
      if (attempt_.start_time)
        attempt_.first_part_duration = *attempt_.first_lock_time - *attempt_.start_time;
    }
    if (result.refusal != PartRefusal::kNone) {
      handle_part_refusal(index);
    } else if (try_make_home(index)) {
      attempt_.is_given_up = true;
    } else if (!request_.token && (result.has_broken_watch || !result.error.empty())) {
      attempt_.has_broken_watch |= result.has_broken_watch;
      if (!result.has_broken_watch)
        attempt_.failure = {static_cast<Outcome>(result.outcome), result.error};
      attempt_.is_given_up = true;
    }
  }
  if (attempt_.is_given_up) give_up_attempt();
}

// A part rejects only changes that are too large for a lock.
bool TransactionCall::try_make_home(std::size_t index) {
  const PartResult& result = attempt_.results[index];
  return !result.error.empty() && static_cast<Outcome>(result.outcome) == Outcome::kRejected &&
         std::exchange(ranks_[std::string(attempt_.plan.parts[index].keys.front())],
                       HomeRank::kUnmovable) != HomeRank::kUnmovable;
}

// A token's stored reply precedes the verdict of a full shard.
void TransactionCall::handle_part_failure(std::size_t index, Failure failure) {
  const std::vector<ExportRequest>& exports = attempt_.plan.parts[index].work.exports;
  if (request_.token && failure.outcome == Outcome::kOutOfSpace &&
      std::ranges::none_of(exports, &ExportRequest::is_token)) {
    attempt_.results[index] = {.error = std::move(failure.error),
                               .outcome = std::to_underlying(failure.outcome)};
    return;
  }
  attempt_.failure = std::move(failure);
  attempt_.is_given_up = true;
}

void TransactionCall::handle_part_refusal(std::size_t index) {
  const PartResult& result = attempt_.results[index];
  attempt_.is_given_up = true;
  switch (result.refusal) {
    case PartRefusal::kConflict:
      contended_key_ = result.key;
      break;
    case PartRefusal::kHotKey:
      front_.hints.add_hint(result.key, HomeRank::kHot, read_clock());
      ranks_.try_emplace(result.key, HomeRank::kHot);
      break;
    case PartRefusal::kLargeKey:
      // A token that has a size has a stored reply.
      if (request_.token && result.key == request_.token->name &&
          std::ranges::count(attempt_.plan.parts[index].keys, result.key) == 0) {
        refuse_exports("the reply of its token exceeds that");
        break;
      }
      handle_large_key(result.key, attempt_.plan.parts[index].work.is_forced ? HomeRank::kUnmovable
                                                                             : HomeRank::kLarge);
      break;
    case PartRefusal::kStaleSlots:
      ++stale_count_;
      awaited_key_ = result.key;
      break;
    default:
      break;
  }
}

void TransactionCall::handle_large_key(const std::string& key, HomeRank rank) {
  front_.hints.add_hint(key, HomeRank::kWasLarge, read_clock());
  if (std::exchange(ranks_[key], rank) != HomeRank::kUnmovable) return;
  const bool is_declared = std::ranges::count(undeclared_keys_, key) == 0;
  refuse_exports(fmt::format("its values exceed that at the key {:?}{}", key.substr(0, 64),
                             is_declared ? "" : ", which is not among KEYS"));
}

void TransactionCall::refuse_exports(std::string_view cause) {
  has_exceeded_export_limit_ = true;
  attempt_.failure = make_rejection(fmt::format(
      "ERR a script or a command that combines keys may use at most {} bytes of values outside one "
      "shard, and {}; nothing was executed",
      kMaxExportedBytes, cause));
}

// Each part has only checked its own.
void TransactionCall::check_exported_bytes() {
  const std::vector<PartResult>& results = attempt_.results;
  std::size_t byte_count = 0;
  for (const PartResult& result : results) byte_count += count_exported_bytes(result);
  if (byte_count <= kMaxExportedBytes) return;
  const PartResult& largest = *std::ranges::max_element(results, {}, count_exported_bytes);
  if (byte_count - count_exported_bytes(largest) > kMaxExportedBytes) {
    refuse_exports(fmt::format("its values have {} bytes", byte_count));
  } else {
    handle_large_key(
        std::ranges::max_element(largest.exported_keys, {}, &ExportedKey::get_value_bytes)->name,
        HomeRank::kUnmovable);
  }
  give_up_attempt();
}

// The front merges the replies into one copy. The encoding of EXECUTE takes three.
void TransactionCall::reserve_reply_copies() {
  const std::size_t byte_count = reply_memory_.get_size_bytes() * (attempt_.plan.home_slot ? 4 : 2);
  if (byte_count == 0 || reply_memory_.try_resize(byte_count)) return;
  context_.client.memory_budget->record_refusal();
  attempt_.failure = make_reply_memory_failure();
  give_up_attempt();
}

// A part whose PREPARE is unanswered could lock its keys after the RELEASE.
void TransactionCall::give_up_attempt() {
  attempt_.is_given_up = true;
  for (std::size_t index = 0; index < attempt_.may_have_lock.size(); ++index) {
    if (!attempt_.may_have_lock[index] || attempt_.is_pending[index]) continue;
    attempt_.may_have_lock[index] = false;
    front_.finisher.abort_part(attempt_.id, attempt_.plan.parts[index].slot);
  }
}

void TransactionCall::finish_parts() {
  if (request_.blocking.must_withdraw && request_.blocking.must_withdraw()) return withdraw();
  if (!attempt_.is_given_up) check_exported_bytes();
  if (!attempt_.is_given_up) reserve_reply_copies();
  if (attempt_.is_given_up) return retry_or_fail();
  if (attempt_.plan.home_slot) return send_execute_request();
  merge_read_replies();
  validate_reads();
}

void TransactionCall::retry_or_fail() {
  phase_ = Phase::kIdle;
  attempt_.results.clear();
  std::string().swap(reply_.bytes);
  reply_memory_.resize(0);
  if (is_withdrawing_) return finish_withdrawal();
  if (has_exceeded_export_limit_ && !verdict_ && try_drop_unused_keys()) {
    has_exceeded_export_limit_ = false;
    attempt_.failure.reset();
  }
  if (has_exceeded_export_limit_ && request_.blocking.may_probe_again) return finish_with_reply({});
  if (attempt_.has_broken_watch && !request_.token) {
    InternalReply reply;
    resp::ReplyWriter(reply.bytes, context_.protocol).write_null_array();
    return finish_request(std::move(reply));
  }
  if (!attempt_.failure && (request_.is_read_batch || read_clock() >= deadline_)) {
    attempt_.failure = make_unavailability(
        "The keys of the request have stayed locked or in a move; nothing was executed");
  }
  // An earlier send may have been executed, and may even have caused the refusal.
  if (attempt_.failure && request_.token && !verdict_ &&
      attempt_.failure->outcome != Outcome::kUnavailable) {
    verdict_ = std::exchange(attempt_.failure, {});
    optimistic_attempt_count_ = 0;
  }
  if (attempt_.failure) {
    attempt_.failure->discards_block =
        request_.is_block && attempt_.failure->outcome != Outcome::kUnavailable;
    return finish_request({.failure = std::move(attempt_.failure)});
  }
  reach_injection_point("front_attempt_retried");
  // The request also learns the slot's present owner.
  if (const std::optional<std::string> key = std::exchange(awaited_key_, {})) {
    const Slot slot = get_key_slot(*key);
    send_worker_request(slot,
                        encode_prepare_request({.attempt = attempt_.id,
                                                .age = *age_,
                                                .slot = slot,
                                                .holds_no_locks = true,
                                                .awaited_keys = {*key}},
                                               {}),
                        [this](InternalReply& reply) {
                          if (const auto result = decode_result(reply)) record_shard_time(*result);
                        });
  }
  continue_with([this] {
    awaits_tick_ = stale_count_ > kMaxImmediateStaleCount;
    if (!awaits_tick_) start_attempt();
  });
}

// The shards count only their own messages, and the commands without keys that the home runs.
void TransactionCall::finish_request(InternalReply reply) {
  reply_memory_.resize(0);  // The connection accounts for the reply.
  PortStatistics& statistics = context_.port.get_statistics();
  const commands::CommandSpec& spec =
      request_.is_block ? *context_.port.get_context().commands.find_command("exec")
                        : *request_.queue->commands.front().spec;
  if (reply.failure && request_.is_read_batch) return finish_with_reply(std::move(reply));
  if (reply.failure) {
    ++statistics.commands[spec.index].rejected_count;
    if (reply.stream == nullptr) statistics.record_error(reply.failure->error);
  } else if (!reply.bytes.empty()) {
    if (!request_.is_read_batch) statistics.record_call(spec.index, reply.bytes, {});
    for (const RequestCommand& command : request_.commands) {
      const bool has_run = !request_.is_block || !is_null_reply(reply.bytes);
      if (has_run && command.spec != &spec && command.spec->handler != nullptr)
        statistics.record_call(command.spec->index, {}, {});
    }
  }
  finish_with_reply(std::move(reply));
}

// --- The home ---

void TransactionCall::send_execute_request() {
  TransactionPlan& plan = attempt_.plan;
  ExecuteRequest request{.attempt = attempt_.id,
                         .age = *age_,
                         .home_slot = *plan.home_slot,
                         .is_block = request_.is_block,
                         .commands = std::move(plan.commands),
                         .checks_watches = plan.has_watched_home_key,
                         .is_read_only = !attempt_.takes_locks,
                         .omits_null_reply = request_.blocking.may_block,
                         .is_blocking_retry = request_.blocking.has_blocked,
                         .undeclared_keys = undeclared_keys_};
  for (std::size_t index = 0; index < plan.parts.size(); ++index) {
    PartResult& result = attempt_.results[index];
    request.parts.push_back({.slot = plan.parts[index].slot,
                             .lock_position = result.lock_position,
                             .replies = std::move(result.replies),
                             .exported_keys = std::move(result.exported_keys),
                             .has_writes = result.has_writes,
                             .has_broken_watch = result.has_broken_watch,
                             .error = std::move(result.error),
                             .outcome = result.outcome,
                             .reserved_bytes = result.reserved_bytes});
  }
  if (attempt_.has_broken_watch)
    request.parts.push_back({.slot = request.home_slot, .has_broken_watch = true});
  std::vector<std::string_view> words;
  for (const RequestCommand& command : request_.commands)
    words.insert(words.end(), command.words.begin(), command.words.end());
  reach_injection_point("front_parts_prepared");
  phase_ = Phase::kExecuting;
  send_client_request(request.home_slot, encode_execute_request(request, words),
                      request_.may_write() && attempt_.takes_locks ? 0 : kIsInternalRead,
                      [this, send_time = read_clock()](InternalReply& reply) {
                        get_last_execute_duration() = read_clock() - send_time;
                        reply_ = std::move(reply);
                      });
  continue_with([this] { handle_execute_reply(); });
}

std::vector<Slot> TransactionCall::list_locked_slots() const {
  std::vector<Slot> slots;
  for (std::size_t index = 0; index < attempt_.may_have_lock.size(); ++index) {
    if (attempt_.may_have_lock[index]) slots.push_back(attempt_.plan.parts[index].slot);
  }
  return slots;
}

void TransactionCall::handle_execute_reply() {
  const Slot home_slot = *attempt_.plan.home_slot;
  Result<ExecuteReply> decoded = decode_execute_reply(reply_.bytes);
  if (!decoded) {
    decoded = ExecuteReply();
    reply_.failure = make_uncertainty();
  }
  if (decoded->result && decoded->result->refusal != HomeRefusal::kNone)
    return handle_home_refusal(*decoded->result);
  reach_injection_point("front_execute_answered");
  const bool is_uncertain = reply_.failure && reply_.failure->outcome == Outcome::kUncertain;
  if (is_uncertain && reach_injection_point("bug_abort_after_execute_timeout")) give_up_attempt();
  const std::vector<Slot> slots = list_locked_slots();
  attempt_.may_have_lock.clear();
  phase_ = Phase::kIdle;
  if (decoded->result || (!is_uncertain && !reply_.has_record)) {
    front_.finisher.deliver_decision(
        attempt_.id, home_slot, decoded->result ? std::move(decoded->result->decision) : Decision(),
        slots);
  } else if (!slots.empty()) {
    front_.finisher.resolve_attempt(attempt_.id, home_slot, slots);
  }
  if (is_withdrawing_ && !decoded->result && !reply_.has_record && !is_uncertain)
    return finish_withdrawal();
  reply_.bytes.erase(0, reply_.bytes.size() - decoded->client_reply.size());
  if (is_missing_script_reply(reply_.bytes))
    forget_request_scripts(context_.port, *request_.queue, home_slot);
  if (reply_.failure && (!request_.may_write() || !attempt_.takes_locks))
    reply_.failure = deny_uncertainty(*std::move(reply_.failure), home_slot);
  attempt_.takes_locks || reply_.failure ? finish_request(std::move(reply_)) : validate_reads();
}

void TransactionCall::handle_home_refusal(const ExecuteResult& result) {
  give_up_attempt();
  const std::string key = result.keys.empty() ? std::string() : result.keys.front();
  switch (result.refusal) {
    case HomeRefusal::kBelowFloor:
      ++cancellation_count_;
      front_.last_attempt_number = std::max(front_.last_attempt_number, result.floor);
      break;
    case HomeRefusal::kStaleSlots:
      ++stale_count_;
      [[fallthrough]];
    case HomeRefusal::kConflict:
      awaited_key_ = key;
      break;
    case HomeRefusal::kUndeclaredKeys:
      update_undeclared_keys(result);
      break;
    case HomeRefusal::kNeedsMemory:
      raise_reservation(get_key_slot(key), result.needed_bytes);
      break;
    default:
      optimistic_attempt_count_ = 0;
  }
  retry_or_fail();
}

void TransactionCall::raise_reservation(Slot slot, std::uint64_t needed_bytes) {
  std::uint64_t& byte_count = growth_bytes_
                                  .try_emplace(context_.streams.get_stream_index(slot),
                                               PrepareRequest().export_growth_bytes)
                                  .first->second;
  // The part has reserved less than it was asked to.
  if (needed_bytes <= byte_count) {
    attempt_.failure = {Outcome::kOutOfSpace,
                        fmt::format("OOM the shard of slot {} has no memory or log space for {} "
                                    "bytes; nothing was executed",
                                    slot, needed_bytes)};
  }
  // The next execution may need somewhat more.
  byte_count = needed_bytes + (needed_bytes / 4);
}

bool TransactionCall::try_drop_unused_keys() {
  if (unused_keys_.empty()) return false;
  std::erase_if(undeclared_keys_,
                [this](const std::string& key) { return unused_keys_.contains(key); });
  unused_keys_.clear();
  undeclared_round_count_ = 0;
  return true;
}

// Nothing locks the home's keys between two runs, so another client can change which keys a script
// names. That is contention, which only the deadline limits. Unused keys stay until a limit is
// reached, because a script that draws random keys may name them again.
void TransactionCall::update_undeclared_keys(const ExecuteResult& result) {
  unused_keys_ = {result.unused_keys.begin(), result.unused_keys.end()};
  const std::vector<std::string>& keys = result.keys;
  if (std::ranges::any_of(keys, [this](const std::string& key) {
        return request_.overtaken_slots.contains(get_key_slot(key));
      })) {
    attempt_.failure = make_unavailability(
        "A later request of the pipeline has used the slot of an undeclared key of this script; "
        "nothing was executed");
    return;
  }
  if (request_.record_write) {
    for (const std::string& key : keys) request_.record_write(get_key_slot(key));
  }
  const EndpointStreams& streams = context_.streams;
  const ShardIndex home_index = streams.get_stream_index(*attempt_.plan.home_slot);
  undeclared_keys_.insert(undeclared_keys_.end(), keys.begin(), keys.end());
  for (const std::string& key : keys) {
    if (streams.get_stream_index(get_key_slot(key)) != home_index) continue;
    // The topology is outdated.
    ++stale_count_;
    awaited_key_ = key;
    return;
  }
  const bool is_overdue = read_clock() >= deadline_;
  if (!is_overdue &&
      (++undeclared_round_count_ <= kMaxUndeclaredRoundCount || try_drop_unused_keys()))
    return;
  attempt_.failure = make_rejection(fmt::format(
      "ERR the script has named new keys of other shards in {}, so declare its keys in KEYS; "
      "nothing was executed",
      is_overdue ? "each run until its timeout"
                 : fmt::format("each of {} runs", undeclared_round_count_)));
}

// --- Reads without locks ---

void TransactionCall::merge_read_replies() {
  std::vector<std::string_view> replies;
  replies.reserve(attempt_.results.size());
  for (const PartResult& result : attempt_.results) replies.emplace_back(result.replies);
  const auto take_reply = [&](ExecutorIndex executor) {
    return take_first_reply(replies[executor - 1]);
  };
  reply_ = {};
  std::size_t byte_count = kMaxArrayHeaderBytes;
  for (const std::string_view bytes : replies) byte_count += bytes.size() + kMaxArrayHeaderBytes;
  reply_.bytes.reserve(byte_count);
  resp::ReplyWriter writer(reply_.bytes, context_.protocol);
  if (request_.is_block) writer.write_array_header(request_.commands.size());
  for (std::size_t index = 0; index < request_.commands.size(); ++index) {
    const std::vector<ExecutorIndex>& executors = attempt_.plan.commands[index].key_executors;
    if (std::ranges::adjacent_find(executors, std::not_equal_to()) == executors.end()) {
      writer.write_raw(take_reply(executors.front()));
    } else {
      merge_split_replies(*request_.commands[index].spec, executors, take_reply, writer);
    }
  }
  for (PartResult& result : attempt_.results) std::string().swap(result.replies);
  reply_memory_.resize(reply_memory_.get_size_bytes() / 2);
}

void TransactionCall::validate_reads() {
  for (std::size_t index = 0;
       index < attempt_.plan.parts.size() && !reach_injection_point("bug_skip_read_validation");
       ++index) {
    const PlannedPart& part = attempt_.plan.parts[index];
    send_worker_request(
        part.slot,
        encode_validate_request(
            {attempt_.results[index].read_position, {part.keys.begin(), part.keys.end()}}),
        [this, &part](InternalReply& reply) {
          const Result<PartResult> result = decode_result(reply);
          if (result && result->refusal == PartRefusal::kNone) return;
          if (!result) attempt_.failure = get_failure(reply, result.error(), part.slot);
          // The home needs no validation.
          if (!std::exchange(attempt_.is_given_up, true) && result && ranks_.empty())
            ranks_.emplace(result->key.empty() ? part.keys.front() : result->key, HomeRank::kHot);
        });
  }
  continue_with([this] {
    if (!attempt_.is_given_up) return finish_request(std::move(reply_));
    reach_injection_point("front_read_conflict");
    --optimistic_attempt_count_;
    retry_or_fail();
  });
}

}  // namespace keelkv::server::cross_shard
