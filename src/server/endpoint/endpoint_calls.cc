// How an EndpointChannel takes the requests whose keys may be on several shards. See
// docs/contributors/transactions.md.
#include "base/injection.h"
#include "server/connection/client_connection.h"
#include "server/cross_shard/blocking_call.h"
#include "server/cross_shard/front_state.h"
#include "server/cross_shard/transaction_call.h"
#include "server/endpoint/endpoint_channel.h"
#include "server/forwarding/blocking_timeout.h"
#include "server/forwarding/unresolved_read.h"

namespace keelkv::server {

using commands::CommandSpec;
using cross_shard::BlockingCall;
using cross_shard::TransactionCall;
using cross_shard::TransactionRequest;

namespace {

// These bound a connection's concurrent calls, and the work of a request that has to wait.
constexpr std::size_t kMaxConcurrentCallCount = 64;
constexpr std::size_t kMaxConcurrentKeyCount = 1024;
// The worker plans a request of this size in a few hundred milliseconds.
constexpr std::size_t kMaxArgumentCount = std::size_t{1} << 21;

// A call needs this much for each argument, in its plan and its messages. A write needs twice as
// much, because EXECUTE repeats them all.
constexpr std::size_t kCallBytesPerArgument = 128;

std::optional<Failure> check_argument_count(std::size_t argument_count, std::uint32_t command_flags,
                                            MemoryBudget* budget) {
  if (argument_count > kMaxArgumentCount) {
    return make_rejection(
        fmt::format("ERR a request with keys of several slots has {} arguments, and the limit is "
                    "{}; nothing was executed",
                    argument_count, kMaxArgumentCount));
  }
  const std::size_t byte_count =
      argument_count * kCallBytesPerArgument * ((command_flags & kWriteFlags) != 0 ? 2 : 1);
  if (byte_count <= kReplyWindowBytes || budget == nullptr ||
      std::cmp_less_equal(byte_count, budget->get_available_bytes(MemoryUse::kWrite))) {
    return std::nullopt;
  }
  budget->record_refusal();
  return Failure{
      Outcome::kOutOfSpace,
      fmt::format("OOM the node has no memory for {} arguments across shards; nothing was executed",
                  argument_count)};
}

}  // namespace

// Another endpoint may have known several shards, and chosen any slot as the home.
bool EndpointChannel::needs_call_for_slots() const {
  return !has_single_shard() || (is_current_request_resent() && streams_.has_version_5()) ||
         (watched_streams_ && is_watching());
}

// The endpoint that a router has left may have known a later cluster version, or a single shard.
Dispatch EndpointChannel::refuse_call(std::uint32_t command_flags) {
  if (!is_current_request_resent() || (command_flags & kWriteFlags) == 0)
    return client_.refuse_request(make_rejection(kCrossSlotError));
  if (client_.find_command_queue() != nullptr) client_.discard_block();
  return client_.write_failure(make_uncertainty());
}

bool EndpointChannel::runs_spanning_script(const ClientRequest& request) const {
  const cross_shard::SpanningScripts& scripts = streams_.get_front().scripts;
  return !scripts.is_empty() && !has_single_shard() &&
         scripts.contains_command(client_.get_command_table(), *request.spec, request.arguments);
}

// --- Starting ---

// A resend of a request with one slot would not look for its receipt under the ID of a call.
std::vector<Slot> EndpointChannel::list_ordered_slots(const TransactionRequest& transaction) const {
  if (has_total_order_ || is_watching() || is_current_request_resent() ||
      client_.find_tracker() != nullptr || transaction.keys.size() > kMaxConcurrentKeyCount ||
      transaction.may_use_other_keys()) {
    return {};
  }
  std::vector<Slot> slots = transaction.list_key_slots();
  if (slots.size() == 1) slots.clear();
  std::ranges::sort(slots);
  return slots;
}

bool EndpointChannel::may_join_calls(Slot slot) const {
  return !call_slots_.contains(slot) || reach_injection_point("bug_overtake_transaction");
}

bool EndpointChannel::may_add_call(std::span<const Slot> ordered_slots) const {
  if (requests_.empty()) return true;
  if (ordered_slots.empty() || wide_stamp_ >= requests_[0].stamp ||
      details_.size() >= call_limit_ ||
      call_bytes_ + held_reply_bytes_ + large_reply_bytes_ >= kReplyWindowBytes ||
      !std::ranges::all_of(ordered_slots, [this](Slot slot) { return may_join_calls(slot); })) {
    return false;
  }
  for (std::size_t index = 0; index < requests_.size(); ++index) {
    const Request& request = requests_[index];
    if (request.state != State::kAnswered &&
        std::ranges::binary_search(ordered_slots, request.slot))
      return false;
  }
  return true;
}

EndpointChannel::Request* EndpointChannel::try_add_call(Slot slot, std::uint32_t command_flags,
                                                        std::vector<Slot> ordered_slots) {
  if (!may_add_call(ordered_slots) ||
      (routing_ && (command_flags & kWriteFlags) != 0 &&
       await_unstored_replies(routing_->source.get_request_identity().stamp))) {
    return nullptr;
  }
  if (!is_watching()) drop_sent_watch();
  Request* const request = try_add_call_request(slot, command_flags, ordered_slots.empty());
  if (request == nullptr) return nullptr;
  call_slots_.insert(ordered_slots.begin(), ordered_slots.end());
  get_details(requests_.size() - 1).ordered_slots = std::move(ordered_slots);
  return request;
}

ChannelCall::Context EndpointChannel::make_call_context(std::size_t index, bool uses_watches) {
  const Request& request = requests_[index];
  const shard::ClientId call_id = make_call_client_id(request.stamp);
  return {.streams = streams_,
          .port = client_.get_port_executor(),
          .client = {.context_index = context_index_,
                     .id = request.is_exclusive ? client_id_ : call_id,
                     .stamp = request.stamp,
                     .flags = static_cast<std::uint16_t>(request.flags &
                                                         (kFollowsFailedWrite | kOnlySeeksReceipt)),
                     .memory_budget = get_memory_budget(),
                     .is_blocking_pop = blocking_.exists && request.may_write},
          .part_client_id = uses_watches ? client_id_ : call_id,
          .connection_id = client_id_,
          .protocol = client_.get_reply().get_protocol(),
          .is_router_resend = request.is_router_resend,
          .handle_stamp_floor = [this](shard::Stamp floor) { handle_stamp_floor(floor); },
          .finish = [this, sequence = first_sequence_ + index](
                        InternalReply& reply) { finish_call(sequence - first_sequence_, reply); }};
}

void EndpointChannel::start_call(std::size_t index, std::unique_ptr<ChannelCall> call,
                                 std::size_t request_bytes) {
  if (index == 0) progress_time_ = streams_.get_time();
  requests_[index].state = State::kInCall;
  Details& details = get_details(index);
  // The call has its messages besides the request.
  details.call_bytes = 2 * request_bytes;
  call_bytes_ += details.call_bytes;
  details.call = std::move(call);
  details.call->start();
}

void EndpointChannel::start_transaction(std::size_t index, TransactionRequest transaction,
                                        std::function<bool()> has_lost_watch) {
  transaction.default_slot = requests_[index].slot;
  if (requests_[index].may_write) {
    for (const cross_shard::RequestKey& key : transaction.keys)
      replica_waiter_.record_write(key.slot);
    if (transaction.token) replica_waiter_.record_write(transaction.token->slot);
    transaction.record_write = [this](Slot slot) { replica_waiter_.record_write(slot); };
  }
  const std::size_t request_bytes = transaction.queue->memory_bytes;
  ChannelCall::Context context = make_call_context(index, !transaction.watched_keys.empty());
  start_call(index,
             std::make_unique<TransactionCall>(std::move(context), std::move(transaction),
                                               std::move(has_lost_watch)),
             request_bytes);
}

Dispatch EndpointChannel::submit_command_call(const ClientRequest& client_request) {
  const CommandSpec& spec = *client_request.spec;
  if (auto failure = check_argument_count(client_request.arguments.size(),
                                          client_request.spec->flags, get_memory_budget())) {
    return client_.refuse_request(*std::move(failure));
  }
  if (!requests_.empty() && (has_total_order_ || client_request.bytes.size() > kMaxChunkBytes))
    return client_.postpone_request();
  const auto queue = std::make_shared<CommandQueue>();
  queue->add_command(spec, client_request.arguments, client_request.slot);
  TransactionRequest transaction(client_.get_command_table(), queue, /*is_block=*/false);
  if (const cross_shard::RequestCommand& command = transaction.commands.front();
      command.spec != &spec) {
    if (const auto error = client_.check_permissions(*command.spec, command.arguments))
      return client_.refuse_request(make_rejection(*error));
  }
  Request* const request =
      try_add_call(client_request.slot.value_or(0), spec.flags, list_ordered_slots(transaction));
  if (request == nullptr) return client_.postpone_request();
  request->has_tracked_script = is_tracked_script(spec);
  start_transaction(requests_.size() - 1, std::move(transaction));
  return Dispatch::kForwarded;
}

Dispatch EndpointChannel::submit_blocking_call(const ClientRequest& client_request) {
  const CommandSpec& spec = *client_request.spec;
  if (try_add_call(*client_request.slot, spec.flags, {}) == nullptr)
    return client_.postpone_request();
  const Duration router_wait = measure_router_wait(requests_[0]);
  start_blocking_timeout(router_wait);
  start_blocking_call(spec, client_request.arguments, client_request.bytes.size(), router_wait);
  return Dispatch::kForwarded;
}

void EndpointChannel::start_blocking_call(const CommandSpec& spec, commands::Arguments arguments,
                                          std::size_t request_bytes, Duration elapsed_time) {
  for (const std::uint32_t index : get_key_indexes(spec, arguments)) {
    if (spec.may_write()) replica_waiter_.record_write(get_key_slot(arguments[index]));
  }
  blocking_ = {.exists = spec.has_flag(commands::kBlocking),
               .is_timed_pop = is_timed_pop(spec, arguments)};
  const auto set_blocked = [this](bool is_blocked, std::string_view resolved_request) {
    if (routing_) routing_->source.handle_blocking(resolved_request);
    blocking_.is_blocked = is_blocked;
    if (is_blocked) wake();
  };
  const auto abandon = [this] {
    blocking_.is_blocked = blocking_.is_abandoned = true;
    wake();
  };
  start_call(0,
             std::make_unique<BlockingCall>(
                 make_call_context(0, /*uses_watches=*/false),
                 BlockingCall::Client{[this] { return client_.is_closing(); }, set_blocked, abandon,
                                      client_.find_late_pop_margin(), elapsed_time},
                 spec, arguments),
             request_bytes);
}

Dispatch EndpointChannel::submit_block_call(Slot slot) {
  if (!check_block(client_.get_command_queue())) {
    client_.discard_block();
    return Dispatch::kRefused;
  }
  const std::shared_ptr<const CommandQueue> queue = client_.get_command_queue().shared_from_this();
  if (!requests_.empty() && (has_total_order_ || queue->memory_bytes > kMaxChunkBytes))
    return client_.postpone_request();
  std::size_t argument_count = 0;
  for (const QueuedCommand& command : queue->commands)
    argument_count += command.arguments.get().size();
  if (auto failure = check_argument_count(argument_count, queue->flags, get_memory_budget()))
    return client_.refuse_request(*std::move(failure));
  TransactionRequest transaction(client_.get_command_table(), queue, /*is_block=*/true);
  Request* const request = try_add_call(slot, queue->flags, list_ordered_slots(transaction));
  if (request == nullptr) return client_.postpone_request();
  request->has_tracked_script = has_tracked_script(*queue);
  std::function<bool()> has_lost_watch;
  if (is_watching()) {
    const WatchedStreams& watched_streams = get_watched_streams();
    has_lost_watch = [&watched_streams] { return watched_streams.is_lost(); };
    if (!watched_streams.is_lost()) {
      const auto& keys = client_.get_watches().get_keys();
      transaction.watched_keys = std::exchange(unrecorded_watched_keys_, {});
      transaction.watched_keys.insert(transaction.watched_keys.end(), keys.begin(), keys.end());
    }
  }
  start_transaction(requests_.size() - 1, std::move(transaction), std::move(has_lost_watch));
  if (must_split(*queue)) client_.get_pending_requests().split_last_block(queue);
  client_.discard_block();
  return Dispatch::kForwarded;
}

// --- Requests that a shard has returned ---

void EndpointChannel::handle_returned_request(std::size_t index) {
  ShardStream& stream = *requests_[index].stream;
  for (std::size_t later_index = index; later_index < requests_.size(); ++later_index) {
    if (requests_[later_index].stream != &stream) continue;
    stream.end_request(context_index_, requests_[later_index].stamp);
    interrupt_request(later_index);
  }
  requests_[index].state = State::kReturned;
  requests_[index].is_exclusive = true;
  get_details(index).returning_stream = &stream;
  blocking_.is_blocked_on_stream = false;
  streams_.activate_channel(*this);
}

void EndpointChannel::continue_returned_request() {
  Request& request = requests_[0];
  if (ShardStream* stream = std::exchange(get_details(0).returning_stream, nullptr);
      stream != nullptr && stream->get_attempt() == request.attempt) {
    send_event(*stream, ClientEvent::kClose);
    stream->find_stream()->forget_client(get_origin().id, client_id_);
    if (sent_watch_.stream == stream) sent_watch_.is_valid = false;
    if (watched_streams_ && watched_streams_->has_active_stream(*stream))
      watched_streams_->record_loss();
  }
  if (routing_ && request.may_write && await_unstored_replies(request.stamp)) return;
  // The shard has looked for its receipt, so no earlier send can execute.
  const std::uint64_t returned_attempt = std::exchange(request.attempt, 0);
  if (blocking_.exists && !prepare_blocking_request(request)) return;
  if (blocking_.only_seeks_receipt) return abandon_blocking_request();
  if (request.is_watch) {
    InternalReply reply{.bytes = "+OK\r\n"};
    return finish_call(0, reply);
  }
  TransactionRequest transaction = cross_shard::parse_transaction_request(
      client_.get_command_table(), get_request_bytes(request));
  if (blocking_.exists && !blocking_.is_probe)
    return continue_returned_blocking_command(transaction);
  if ((request.flags & kHasSeveralSlots) == 0)
    streams_.get_front().scripts.add_scripts(transaction);
  // Only the returning shard has dropped the later requests.
  for (std::size_t index = 1; !has_total_order_ && index < requests_.size(); ++index) {
    if (const Request& later = requests_[index]; later.attempt != 0 &&
                                                 later.attempt != returned_attempt &&
                                                 (later.may_write || request.may_write)) {
      transaction.overtaken_slots.insert(later.slot);
    }
  }
  const bool has_watch = transaction.is_block && request.is_during_watch;
  start_transaction(0, std::move(transaction), [has_watch] { return has_watch; });
}

void EndpointChannel::continue_returned_blocking_command(const TransactionRequest& transaction) {
  InternalReply reply;
  if (blocking_.is_unblocked) {
    resp::ReplyWriter(reply.bytes, client_.get_reply().get_protocol()).write_null_array();
    if (unblock_failure_) reply.failure = *unblock_failure_;
  } else if (blocking_.has_unresolved_id) {
    reply.failure = make_unavailability(UnresolvedRead::kSkippedEntryCause);
  } else {
    const cross_shard::RequestCommand& command = transaction.commands.front();
    return start_blocking_call(*command.spec, command.arguments, requests_[0].byte_count);
  }
  finish_call(0, reply);
}

// --- WATCH ---

Dispatch EndpointChannel::submit_watch_call(const ClientRequest& client_request) {
  if (auto failure = check_argument_count(client_request.arguments.size(),
                                          client_request.spec->flags, get_memory_budget())) {
    client_.get_watches().invalidate();
    return client_.refuse_request(*std::move(failure));
  }
  if (try_add_call(*client_request.slot, client_request.spec->flags, {}) == nullptr)
    return client_.postpone_request();
  WatchedStreams& watched_streams = get_watched_streams();
  record_watched_keys(client_request, /*has_several_slots=*/true);
  start_call(0,
             std::make_unique<WatchCall>(make_call_context(0, /*uses_watches=*/true),
                                         client_request.arguments, watched_streams),
             client_request.bytes.size());
  return Dispatch::kForwarded;
}

WatchedStreams& EndpointChannel::get_watched_streams() {
  if (!watched_streams_) {
    watched_streams_ = std::make_unique<WatchedStreams>();
    const SentWatch watch = std::exchange(sent_watch_, {});
    if (watch.stream != nullptr)
      watched_streams_->add_stream(*watch.stream, watch.attempt, watch.slot_loss_count);
    if (is_watching() && !watch.is_valid) watched_streams_->record_loss();
  }
  if (client_.get_watches().is_invalid()) watched_streams_->record_loss();
  return *watched_streams_;
}

void EndpointChannel::record_watched_keys(const ClientRequest& request, bool has_several_slots) {
  if (!is_watching()) {
    watched_slot_ = request.slot;
    has_watch_of_several_slots_ = false;
    unrecorded_watched_keys_.clear();
    unrecorded_watch_bytes_ = 0;
  }
  has_watch_of_several_slots_ |= has_several_slots;
  for (const std::string_view key : record_watch(request.arguments)) {
    unrecorded_watched_keys_.emplace_back(key);
    unrecorded_watch_bytes_ += sizeof(std::string) + key.size();
  }
}

void EndpointChannel::drop_watched_streams() {
  for (ShardStream* stream : std::exchange(watched_streams_, nullptr)->list_active_streams())
    send_event(*stream, ClientEvent::kUnwatch);
}

// --- Finishing ---

// Each request of a call has its own timeout.
void EndpointChannel::tick_calls() {
  if (requests_[0].state == State::kInCall) progress_time_ = streams_.get_time();
  for (const auto& [sequence, details] : details_) {
    if (requests_[sequence - first_sequence_].state == State::kInCall) details.call->handle_tick();
  }
}

void EndpointChannel::finish_call(std::size_t index, InternalReply& reply) {
  Request& request = requests_[index];
  request.state = State::kAnswered;
  // A later write must wait until the router has this reply, which its receipt cannot carry.
  if (routing_ && (request.is_exclusive || !reply.has_record))
    routing_->unstored_replies.add_reply({request.stamp}, streams_.get_route_change_count());
  if (reply.script_reads) add_script_reads(index, *reply.script_reads);
  if (reply.is_resend) request.flags |= kIsResend;
  Details& details = get_details(index);
  for (const Slot slot : details.ordered_slots) call_slots_.erase(slot);
  // No credit limits the replies of calls, so their number follows the size of the last.
  call_limit_ = std::clamp<std::size_t>(kReplyWindowBytes / (reply.bytes.size() + 1), 1,
                                        std::min(2 * call_limit_, kMaxConcurrentCallCount));
  // The endpoint that a router has left may have published them already.
  if (reply.has_record || !request.is_router_resend) details.messages = std::move(reply.messages);
  if (reply.failure) {
    store_failure(index, *std::move(reply.failure));
  } else {
    details.reply = std::move(reply.bytes);
    large_reply_bytes_ += details.reply.size();
  }
  wake();
}

}  // namespace keelkv::server
