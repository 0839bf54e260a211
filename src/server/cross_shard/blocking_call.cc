#include "server/cross_shard/blocking_call.h"

#include <algorithm>
#include <set>

#include "base/injection.h"
#include "commands/argument_parsing.h"
#include "server/cross_shard/internal_message.h"
#include "server/endpoint/endpoint_streams.h"
#include "server/executor/port_executor.h"
#include "server/forwarding/blocking_timeout.h"
#include "server/forwarding/unresolved_read.h"

namespace keelkv::server::cross_shard {
namespace {

using commands::Arguments;
using commands::CommandSpec;
using commands::is_keyword;

// A client that closes its side of the connection right behind the command still gets an element
// that is there. After this long, it has probably given up.
constexpr Duration kMaxUnattendedDuration = kMaxRedirectedPopDelay;
// A shard keeps an origin without a stream for five minutes.
constexpr Duration kOriginRefreshInterval = 1min;
// A longer timeout would overflow the clock, and counts as none.
constexpr Duration kMaxTimeout = std::chrono::years(100);
// A large value of another type is never ready, so it would be exported after every probe.
constexpr int kMaxRepeatedProbeCount = 64;

bool is_list_move(const CommandSpec& spec) { return spec.keys.last == 2; }

std::vector<std::string_view> make_views(const std::vector<std::string>& words) {
  return {words.begin(), words.end()};
}

std::string encode_command(const std::vector<std::string>& words) {
  std::string bytes;
  resp::ReplyWriter(bytes).write_bulk_string_array(make_views(words));
  return bytes;
}

}  // namespace

bool BlockingCall::accepts_command(const CommandSpec& spec, Arguments arguments) {
  return spec.has_flag(commands::kBlocking) ? may_block(spec, arguments)
                                            : spec.name == "lmpop" || spec.name == "zmpop";
}

BlockingCall::BlockingCall(Context context, Client client, const CommandSpec& spec,
                           Arguments arguments)
    : ChannelCall(std::move(context)),
      client_(std::move(client)),
      spec_(spec),
      arguments_(arguments.begin(), arguments.end()),
      key_indexes_(commands::get_key_indexes(spec, arguments)) {}

MonotonicTime BlockingCall::read_clock() const { return context_.streams.get_host().read_clock(); }

std::string& BlockingCall::get_stream_id(std::size_t position) {
  return arguments_[key_indexes_[position] + key_indexes_.size()];
}

bool BlockingCall::parse_arguments() try {
  const std::vector<std::string_view> arguments = make_views(arguments_);
  if (is_multi_pop()) {
    const bool is_list = (spec_.categories & commands::kListCategory) != 0;
    commands::parse_multi_pop_arguments(Arguments(arguments).subspan(spec_.keys.count_index),
                                        is_list ? "left" : "min", is_list ? "right" : "max");
  }
  const auto is_list_end = [](std::string_view word) {
    return is_keyword(word, "left") || is_keyword(word, "right");
  };
  if (spec_.name == "blmove" && !(is_list_end(arguments[3]) && is_list_end(arguments[4])))
    return false;
  if (is_list_move(spec_)) key_indexes_.resize(1);
  for (std::size_t index = 1; is_stream_read() && index + 2 < key_indexes_.front(); ++index) {
    if (!is_keyword(arguments[index], "group")) continue;
    group_ = arguments[index + 1];
    index += 2;
  }
  if (UnresolvedRead::has_unresolved_id(spec_, arguments))
    unresolved_request_ = encode_command(arguments_);
  if (!spec_.has_flag(commands::kBlocking)) return true;
  const std::chrono::milliseconds timeout =
      parse_blocking_timeout(spec_, arguments, context_.streams.get_host().read_unix_time());
  deadline_ = timeout == 0ms || timeout > std::chrono::floor<std::chrono::milliseconds>(kMaxTimeout)
                  ? MonotonicTime::max()
                  : start_time_ + timeout;
  return true;
} catch (const commands::CommandError&) {
  return false;
}

void BlockingCall::start() {
  std::vector<Slot> slots;
  for (const std::uint32_t index : key_indexes_) slots.push_back(get_key_slot(arguments_[index]));
  std::ranges::sort(slots);
  slots.erase(std::ranges::unique(slots).begin(), slots.end());
  may_skip_entries_ = context_.is_router_resend || client_.elapsed_time > 0s;
  search_receipt(slots, spec_.may_write(), [this] {
    has_valid_arguments_ = parse_arguments();
    if (!has_valid_arguments_) return start_transaction(std::nullopt, /*is_final=*/true);
    if (is_stream_read() && unresolved_request_.empty())
      return start_transaction(std::nullopt, /*is_final=*/false);
    ask_shards(Phase::kProbing);
  });
}

// An element that is popped for a client that has left would be lost.
bool BlockingCall::must_abandon() const {
  return spec_.has_flag(commands::kBlocking) && client_.is_leaving() &&
         (has_blocked_ || context_.is_router_resend ||
          read_clock() - start_time_ > kMaxUnattendedDuration) &&
         !reach_injection_point("bug_pop_for_leaving_client");
}

// A client with its own deadline discards an element that is popped after it.
bool BlockingCall::is_overdue() const {
  return client_.late_pop_margin &&
         read_clock() - std::max(*client_.late_pop_margin, kMaxRedirectedPopDelay) > deadline_ &&
         is_timed_pop(spec_, make_views(arguments_));
}

// A pop exports only keys that were empty. If one has been filled since, it can become the home.
bool BlockingCall::may_probe_again() const {
  return !is_stream_read() && has_valid_arguments_ &&
         repeated_probe_count_ < kMaxRepeatedProbeCount;
}

void BlockingCall::handle_tick() {
  if (phase_ == Phase::kExecuting) {
    if (must_abandon() || (is_overdue() && !is_late_)) transaction_->withdraw();
    return transaction_->handle_tick();
  }
  if (phase_ != Phase::kProbing && phase_ != Phase::kWaiting) return;
  if (must_abandon()) return abandon();
  if (phase_ != Phase::kWaiting) return;
  const MonotonicTime now = read_clock();
  if (now >= deadline_) return start_transaction(std::nullopt, /*is_final=*/true);
  if (now - last_refresh_time_ >= kOriginRefreshInterval) refresh_origin();
}

// AWAIT has the worker's origin. A shard would forget that of a router, and then refuse the stamp.
void BlockingCall::refresh_origin() {
  last_refresh_time_ = read_clock();
  std::set<ShardIndex> shard_indexes;
  for (const std::uint32_t index : get_key_indexes(spec_, make_views(arguments_))) {
    const Slot slot = get_key_slot(arguments_[index]);
    if (shard_indexes.insert(context_.streams.get_stream_index(slot)).second)
      send_client_request(slot, std::string(kEmptyRequest), kIsInternalRead, [](InternalReply&) {});
  }
}

void BlockingCall::unblock(const std::optional<Failure>& failure) {
  if (phase_ != Phase::kWaiting) return;
  failure ? finish({.failure = failure}) : start_transaction(std::nullopt, /*is_final=*/true);
}

// --- Asking the shards ---

void BlockingCall::ask_shards(Phase phase) {
  phase_ = phase;
  ready_position_.reset();
  std::map<ShardIndex, KeyPositions> positions_by_shard;
  for (std::uint32_t position = 0; position < key_indexes_.size(); ++position) {
    const Slot slot = get_key_slot(arguments_[key_indexes_[position]]);
    positions_by_shard[context_.streams.get_stream_index(slot)].push_back(position);
  }
  for (auto& [shard_index, positions] : positions_by_shard)
    send_await_request(std::move(positions));
}

void BlockingCall::send_await_request(KeyPositions positions) {
  AwaitRequest request{.command = std::string(spec_.name),
                       .group = group_,
                       .blocks = phase_ == Phase::kWaiting,
                       .ignores_other_types = has_blocked_,
                       .is_secondary = positions.front() > 0};
  std::vector<std::string_view> keys;
  for (const std::uint32_t position : positions) {
    keys.emplace_back(arguments_[key_indexes_[position]]);
    if (spec_.name == "xread") request.last_ids.push_back(get_stream_id(position));
  }
  const std::uint32_t first_position = positions.front();
  pending_waits_[first_position] = context_.streams.get_sender().send_request(
      get_key_slot(keys.front()), encode_internal_request("AWAIT", request, keys),
      [this, positions = std::move(positions)](const InternalReply& reply) {
        pending_waits_.erase(positions.front());
        handle_await_reply(positions, reply);
      });
}

void BlockingCall::handle_await_reply(const KeyPositions& positions, const InternalReply& reply) {
  const Slot slot = get_key_slot(arguments_[key_indexes_[positions.front()]]);
  if (reply.failure) return finish({.failure = deny_uncertainty(*reply.failure, slot)});
  const Result<AwaitResult> result = decode_internal_reply<AwaitResult>(reply.bytes);
  if (!result) return finish({.failure = make_rejection(result.error().message)});
  may_skip_entries_ |= reply.is_resend || result->has_stale_slot;
  // The sender follows the move of the slot to which a request is sent.
  if (result->has_stale_slot) {
    std::map<Slot, KeyPositions> positions_by_slot;
    for (const std::uint32_t position : positions)
      positions_by_slot[get_key_slot(arguments_[key_indexes_[position]])].push_back(position);
    for (auto& [key_slot, subset] : positions_by_slot) send_await_request(std::move(subset));
    return;
  }
  for (std::size_t index = 0; index < std::min(result->last_ids.size(), positions.size()); ++index)
    get_stream_id(positions[index]) = result->last_ids[index];
  if (result->ready_index && *result->ready_index < positions.size()) {
    ready_position_ =
        std::min(positions[*result->ready_index], ready_position_.value_or(UINT32_MAX));
  }
  if (phase_ == Phase::kWaiting) return start_transaction(ready_position_, /*is_final=*/false);
  // A pop does not depend on the shards that have only later keys.
  if (pending_waits_.empty() ||
      (!is_stream_read() && ready_position_ && *ready_position_ < pending_waits_.begin()->first)) {
    finish_probe();
  }
}

void BlockingCall::finish_probe() {
  if (const std::string request = std::exchange(unresolved_request_, {}); !request.empty()) {
    const std::string resolved_request = encode_command(arguments_);
    const UnixMilliseconds arrival_time =
        context_.streams.get_host().read_unix_time() -
        ((read_clock() - start_time_ + UnresolvedRead::kMaxClockDifference) / 1ms);
    if (may_skip_entries_ &&
        !UnresolvedRead::has_only_ids_before(request, resolved_request, arrival_time)) {
      return finish({.failure = make_unavailability(UnresolvedRead::kSkippedEntryCause)});
    }
    client_.set_blocked(false, resolved_request);
  }
  // Only the transaction of a stream read checks its arguments.
  if (ready_position_ || (is_stream_read() && !has_blocked_))
    return start_transaction(ready_position_, /*is_final=*/false);
  start_waiting();
}

void BlockingCall::cancel_waits() {
  for (const auto& [position, id] : std::exchange(pending_waits_, {}))
    context_.streams.get_sender().cancel_request(id);
}

void BlockingCall::start_waiting() {
  if (read_clock() >= deadline_) return start_transaction(std::nullopt, /*is_final=*/true);
  has_blocked_ = true;
  if (must_abandon()) return abandon();
  // The stream has been empty, so any entry is new.
  for (std::size_t position = 0; spec_.name == "xread" && position < key_indexes_.size();
       ++position) {
    if (get_stream_id(position) == "+") get_stream_id(position) = "0-0";
  }
  ask_shards(Phase::kWaiting);
  client_.set_blocked(true, {});
}

// --- Transactions ---

std::vector<std::string> BlockingCall::make_arguments(std::size_t key_count) const {
  std::vector<std::string> arguments = arguments_;
  if (is_stream_read() || key_count == key_indexes_.size()) return arguments;
  arguments.erase(arguments.begin() + key_indexes_[key_count],
                  arguments.begin() + key_indexes_.back() + 1);
  if (is_multi_pop()) arguments[spec_.keys.count_index] = std::to_string(key_count);
  return arguments;
}

void BlockingCall::start_transaction(std::optional<std::uint32_t> ready_position, bool is_final) {
  cancel_waits();
  if (must_abandon()) return abandon();
  is_late_ = is_overdue();
  if (is_late_ && is_stream_read())
    return finish({.failure = make_rejection(kInterruptedPopError)});
  if (is_late_) ready_position.reset();
  is_final |= is_late_;
  phase_ = Phase::kExecuting;
  client_.set_blocked(false, {});
  const auto queue = std::make_shared<CommandQueue>();
  queue->add_command(
      spec_, make_views(make_arguments(ready_position ? *ready_position + 1 : key_indexes_.size())),
      std::nullopt);
  TransactionRequest request(context_.port.get_context().commands, queue, /*is_block=*/false);
  request.default_slot = request.keys.front().slot;
  request.blocking = {.may_block = true,
                      .has_blocked = has_blocked_,
                      .is_probably_empty = !ready_position && !is_stream_read(),
                      .may_probe_again = may_probe_again(),
                      .refuses_pop = is_late_,
                      .must_withdraw = [this] { return must_abandon(); }};
  if (ready_position) request.blocking.ready_key = arguments_[key_indexes_[*ready_position]];
  Context context = context_;
  context.is_router_resend = false;
  context.finish = [this, is_final](InternalReply& reply) {
    handle_transaction_reply(reply, is_final);
  };
  previous_transaction_ = std::exchange(
      transaction_, std::make_unique<TransactionCall>(std::move(context), std::move(request)));
  transaction_->start();
}

void BlockingCall::handle_transaction_reply(InternalReply& reply, bool is_final) {
  if (transaction_->is_withdrawn())
    return must_abandon() ? abandon() : start_transaction(std::nullopt, /*is_final=*/true);
  if (transaction_->has_exceeded_export_limit() && may_probe_again()) {
    ++repeated_probe_count_;
    return ask_shards(Phase::kProbing);
  }
  // A key that was given another type does not end the wait, so the timeout has its usual reply.
  const bool has_met_other_type =
      is_final && has_blocked_ && spec_.name == "xread" && reply.bytes.starts_with("-WRONGTYPE ");
  if (reply.failure || !(reply.bytes.empty() || is_null_reply(reply.bytes) || has_met_other_type))
    return finish(std::move(reply));
  if (!is_final) return is_stream_read() ? start_waiting() : ask_shards(Phase::kProbing);
  InternalReply null_reply;
  resp::ReplyWriter(null_reply.bytes, context_.protocol).write_null_array();
  finish(std::move(null_reply));
}

void BlockingCall::abandon() {
  cancel_waits();
  phase_ = Phase::kFinished;
  client_.abandon();
}

void BlockingCall::finish(InternalReply reply) {
  cancel_requests();
  cancel_waits();
  phase_ = Phase::kFinished;
  client_.set_blocked(false, {});
  finish_with_reply(std::move(reply));
}

}  // namespace keelkv::server::cross_shard
