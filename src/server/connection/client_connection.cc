#include "server/connection/client_connection.h"

#include "commands/command_error.h"
#include "server/endpoint/endpoint_channel.h"
#include "server/endpoint/routed_session.h"
#include "server/executor/parked_request.h"
#include "server/forwarding/gateway_client.h"
#include "server/request_scheduler.h"

namespace keelkv::server {
namespace {

constexpr Duration kFinalTurnDelay = 2ms;

}  // namespace

ClientConnection& get_connection(commands::Environment& environment) {
  ClientConnection* const connection = get_session(environment).find_connection();
  if (connection == nullptr) commands::throw_error("ERR The command needs the client's connection");
  return *connection;
}

ClientConnection::ClientConnection(PortExecutor& port, std::uint64_t id,
                                   TransportFactory make_transport)
    : Session(port, id), transport_(make_transport(*this)) {
  reset();
}

ClientConnection::~ClientConnection() {
  get_port_executor().get_recorder().remove_monitor(get_id());
  end_subscriptions();
}

void ClientConnection::use_gateway() {
  auto channel = std::make_unique<GatewayClient>(get_port_executor().get_gateway(), *this);
  gateway_client_ = channel.get();
  channel_ = std::move(channel);
}

void ClientConnection::use_endpoint_channel(EndpointStreams& streams) {
  auto channel = std::make_unique<EndpointChannel>(streams, *this);
  endpoint_channel_ = channel.get();
  channel_ = std::move(channel);
}

void ClientConnection::require_operator(io::EventLoop& loop) {
  const auto refuse = [this] {
    ++get_port_executor().get_statistics().rejected_connection_count;
    close_with_error(kMaxClientsError);
  };
  overflow_admission_ = std::make_unique<OverflowAdmission>(
      loop, OverflowAdmission::Callbacks{refuse, [this] { abort(); }});
}

// --- The client's state ---

void ClientConnection::reset() {
  end_subscriptions();
  set_tracker(nullptr);
  get_port_executor().get_recorder().remove_monitor(get_id());
  discard_block();
  get_reply().set_protocol(resp::Protocol::kResp2);
  get_output().set_mode(ReplyMode::kOn);
  set_read_only(false);
  get_info().name.clear();
  get_authorization().reset(get_last_request_time());
  refresh_input_limits();
}

void ClientConnection::end_subscriptions() {
  if (!has_subscriptions()) return;
  get_port_executor().get_subscriptions().unsubscribe_all(*this);
  get_port_executor().handle_subscription_change();
}

void ClientConnection::set_tracker(std::unique_ptr<ClientTracker> tracker) {
  tracker_ = std::move(tracker);
  get_executor().get_environment().set_records_script_reads(tracker_ &&
                                                            !tracker_->get_options().is_broadcast);
}

bool ClientConnection::apply_users() {
  const bool user_exists = get_authorization().refresh_user();
  if (get_user() == nullptr) refresh_input_limits();
  const auto may_stay_subscribed = [this](SubscriptionKind kind) {
    return std::ranges::all_of(get_subscriptions(kind), [&](const std::string& name) {
      return get_user() != nullptr &&
             get_user()->may_use_channel(name, kind == SubscriptionKind::kPattern);
    });
  };
  return user_exists && std::ranges::all_of(kSubscriptionKinds, may_stay_subscribed);
}

std::optional<Duration> ClientConnection::find_late_pop_margin() const {
  return get_user() != nullptr && get_user()->refuses_late_pops() ? Duration::zero()
                                                                  : get_library().late_pop_margin;
}

void ClientConnection::refresh_input_limits() {
  const RuntimeSettings& settings = get_port_executor().get_settings();
  get_input().set_limits(
      get_user() == nullptr
          ? resp::kUnauthenticatedRequestLimits
          : resp::RequestLimits{.max_bulk_bytes = settings.commands.max_string_bytes,
                                .max_request_bytes = settings.max_request_bytes});
}

// --- Input ---

std::size_t ClientConnection::handle_input(std::string_view input) {
  if (overflow_admission_ && !overflow_admission_->is_admitted()) [[unlikely]] {
    if (const auto all_input = overflow_admission_->handle_input(input)) handle_input(*all_input);
    return input.size();
  }
  get_port_executor().get_statistics().input_bytes += input.size();
  last_input_time_ = get_port_executor().read_clock();
  if (phase_ != Phase::kOpen) [[unlikely]] {
    handle_final_input(input);
    return input.size();
  }
  // Stock clients resend a pipeline or a transaction only if all of it was redirected.
  if (get_port_executor().get_successor() && !get_info().is_routed) [[unlikely]] {
    is_redirected_ |=
        get_input().get_size() == 0 && find_command_queue() == nullptr && get_watches().is_empty();
  }
  append_input(input);
  get_port_executor().get_context().scheduler.get_tracer().record_input(*this, input.size());
  schedule_turn();
  if (get_input().get_size() > kMaxWaitingInputBytes) [[unlikely]] {
    update_flow_control(!has_waiting_requests());
  }
  return input.size();
}

void ClientConnection::handle_final_input(std::string_view input) {
  if (phase_ >= Phase::kInputEnded) return;
  append_input(input);
  transport_->start_timer(ClientTransport::Timer::kFinalTurn, kFinalTurnDelay, [this] {
    advance_phase(Phase::kFinalTurn);
    schedule_turn();
  });
  update_flow_control(/*is_input_exhausted=*/false);
}

std::uint64_t ClientConnection::get_request_offset() const {
  const std::uint64_t end = get_input().get_total_bytes();
  const std::size_t large_bytes =
      find_large_request() ? find_large_request()->get_bytes().size() : 0;
  return end - std::min(end, get_input().get_size() + large_bytes);
}

void ClientConnection::reject_input() {
  get_port_executor().get_statistics().record_error(get_input().get_error());
  close_with_error(get_input().get_error());
}

void ClientConnection::close_with_error(std::string_view error) {
  const std::size_t reply_begin = get_reply().get_position();
  get_reply().write_error(error);
  pending_requests_.hold_local_reply(reply_begin);
  close_after_replies();
}

// --- Turns and output ---

bool ClientConnection::waits_for_other_clients() const {
  return channel_ && is_waiting() ? channel_->is_waiting_for_link()
                                  : Session::waits_for_other_clients();
}

void ClientConnection::prefetch_buffers(std::size_t request_count) const {
  store::prefetch_line(transport_.get());
  channel_ ? channel_->prefetch_state() : Session::prefetch_buffers(request_count);
}

void ClientConnection::handle_wakeup() {
  // The end of the stream must directly follow the reply of a final blocking command.
  if (phase_ == Phase::kFinalTurn) [[unlikely]] {
    update_closing(!has_waiting_requests());
  }
  release_replies();
  if (has_waiting_requests() || phase_ == Phase::kInputEnded || get_executor().has_due_retry())
    schedule_turn();
  update_flow_control(!has_waiting_requests());
}

void ClientConnection::finish_turn(bool is_input_exhausted) {
  end_parsing(is_input_exhausted);
  if (channel_) channel_->finish_turn();
  if (phase_ >= Phase::kFinalTurn || peer_state_ != PeerState::kConnected) [[unlikely]] {
    update_closing(is_input_exhausted);
  }
  release_replies();
  schedule_further_turn();
  update_flow_control(is_input_exhausted);
}

void ClientConnection::release_replies() {
  if (is_aborted()) return;
  shard::ReplyGate& gate = get_output().get_gate();
  const bool is_disconnected = peer_state_ == PeerState::kDisconnected;
  if (is_disconnected) [[unlikely]] {
    std::string discarded_output;
    gate.release_replies(discarded_output);
  } else if (!gate.is_empty() || routed_session_ != nullptr) {
    const std::size_t byte_count = transport_->send_replies(gate);
    get_port_executor().get_statistics().output_bytes += byte_count;
    if (trace) [[unlikely]] {
      get_port_executor().get_context().scheduler.get_tracer().record_release(*this, byte_count);
    }
  }
  socket_queued_bytes_ = is_disconnected ? 0 : transport_->get_queued_bytes();
  if (channel_) channel_->flush(is_output_full());
  if (!gate.is_empty()) return;
  get_output().forget_released_replies();
  if (phase_ >= Phase::kClosing && !expects_callback() &&
      (!has_forwarded_request() || channel_->is_abandoned()))
    is_disconnected ? abort() : transport_->close_after_flush();
}

void ClientConnection::receive_message(const Message& message, const std::string* pattern) {
  if (message.scope == MessageScope::kSitePorts && !gateway_client_) return;
  if (routed_session_ != nullptr && !routed_session_->accept_message(message.id.value)) return;
  // The copies for all subscribers exist before the first is sent, or its connection is destroyed.
  const std::size_t buffer_bytes = 2 * (message.channel.size() + message.payload.size());
  const MemoryBudget* const budget = get_port_executor().get_context().memory_budget;
  if (buffer_bytes > BufferAccount::kUnreservedBytes && phase_ < Phase::kClosing &&
      budget != nullptr &&
      std::cmp_greater(buffer_bytes, budget->get_available_bytes(MemoryUse::kOutput))) {
    return abort_at_memory_limit();
  }
  push_output([&] { write_message(get_reply(), message, pattern); });
}

void ClientConnection::add_message(Message message) {
  if (routed_session_ != nullptr) message.publisher.value = routed_session_->get_publisher();
  get_port_executor().get_outbox().add_message(std::move(message));
}

void ClientConnection::push_output(absl::FunctionRef<void()> write_output) {
  if (phase_ >= Phase::kClosing) return;
  if (get_output().get_gate().get_held_bytes() + transport_->get_queued_bytes() >
      kMaxSubscriberBytes) {
    return abort_at_limit(fmt::format("its unsent messages exceed {} bytes", kMaxSubscriberBytes));
  }
  // Unsent messages can fill the budget before their client counts as stalled, so they have the
  // smallest margin. Otherwise the requests of their sender would be refused instead.
  if (get_reserved_bytes() > BufferAccount::kLargeBufferBytes && socket_queued_bytes_ > 0 &&
      get_port_executor().get_context().memory_budget->is_exhausted(MemoryUse::kRead)) {
    return abort_at_memory_limit();
  }
  write_output();
  has_pushed_output_ = true;
  // One turn of another client can fill the buffers of many receivers before any of them wakes.
  if (2 * get_unsent_bytes() > get_reserved_bytes() + BufferAccount::kUnreservedBytes)
    update_flow_control(!has_waiting_requests());
  wake();
}

// --- Flow control ---

void ClientConnection::update_flow_control(bool is_input_exhausted) {
  // Only the socket's progress then lets the connection continue: it has too much of the output, or
  // a reply that a router has to acknowledge before the next write.
  const bool is_output_stalled = socket_queued_bytes_ > 0 &&
                                 (is_output_full() || (routed_session_ != nullptr &&
                                                       routed_session_->waits_for_output_credit()));
  if (is_output_stalled) [[unlikely]] {
    watch_output_stall();
  }
  const std::size_t forwarded_bytes = channel_ ? channel_->get_buffered_bytes() : 0;
  // An endpoint has passed the whole pipeline on, and each shard may still send a window of
  // replies.
  const bool expects_replies =
      endpoint_channel_ != nullptr && pending_requests_.get_request_count() > 1;
  const BufferUsage usage{
      .input_bytes = get_input().get_size(),
      .unsent_bytes = get_unsent_bytes(),
      .other_bytes = get_block_bytes() + get_subscription_bytes() + forwarded_bytes,
      .socket_bytes = socket_queued_bytes_,
      .pipeline_bytes = std::min(forwarded_bytes, kMaxForwardedRequestBytes),
      .has_waiting_requests = has_waiting_requests() || expects_replies,
      .has_pushed_output = expects_replies || has_pushed_output_};
  if (get_buffers().needs_update(usage.get_total_bytes())) [[unlikely]] {
    account_buffers(usage);
  }
  // The end of a blocked client's input can lie behind any number of further requests.
  // A write may wait for the memory of earlier replies, which its client reads only after sending.
  const bool must_read_on =
      get_user() != nullptr && (is_output_stalled || is_blocked() || is_blocked_on_primary() ||
                                (socket_queued_bytes_ > 0 && is_waiting() && holds_removed_data()));
  const bool must_pause =
      input_memory_wait_ ||
      (!is_input_exhausted &&
       usage.input_bytes >= (must_read_on ? kMaxStalledInputBytes : kMaxWaitingInputBytes));
  if (must_pause != is_input_paused_ && peer_state_ != PeerState::kDisconnected) [[unlikely]] {
    is_input_paused_ = must_pause;
    transport_->set_input_paused(must_pause);
  }
}

void ClientConnection::watch_output_stall() {
  const std::uint64_t max_output_bytes = get_port_executor().get_context().max_output_bytes;
  if (get_unsent_bytes() > max_output_bytes) {
    return abort_at_limit(
        fmt::format("its unsent replies exceed max_output_size {}", max_output_bytes));
  }
  transport_->request_drain_notification();
  const auto check_progress = [this, progress = measure_progress()] {
    if (measure_progress() != progress ||
        (!has_waiting_requests() && get_unsent_bytes() < kMaxUnsentBytes)) {
      return wake();
    }
    get_executor().get_reply_guard().abandon_replies();
    abort_at_limit(fmt::format("it has read none of {} reply bytes for {} s", get_unsent_bytes(),
                               kOutputStallTimeout / 1s));
  };
  transport_->start_timer(ClientTransport::Timer::kOutputStall, kOutputStallTimeout,
                          check_progress);
}

void ClientConnection::account_buffers(const BufferUsage& usage) {
  using enum BufferAccount::Excess;
  PortExecutor& port = get_port_executor();
  std::unique_ptr<InputMemoryWait> wait = std::move(input_memory_wait_);
  BufferAccount::Excess excess = get_buffers().update_usage(usage, /*is_retry=*/wait != nullptr);
  // ReplyGuard and the channel refuse the further large replies of such a connection instead.
  if (excess != kLargeBuffers &&
      (phase_ >= Phase::kClosing || get_executor().has_finished_slow_request() ||
       (excess == kOutput && holds_removed_data()))) {
    excess = kNone;
  }
  if (excess == kLargeInput && !wait)
    wait = transport_->start_memory_wait(*port.get_context().memory_budget, [this] { wake(); });
  if ((excess == kInput || excess == kLargeInput) && wait && wait->try_schedule_retry()) {
    input_memory_wait_ = std::move(wait);
  } else {
    enforce_buffer_limit(excess);
  }
  if (get_reserved_bytes() > 0 && socket_queued_bytes_ > 0)
    transport_->request_drain_notification();
  get_buffers().record_client_wait(waits_for_client(), port.read_clock());
}

bool ClientConnection::waits_for_client() const {
  return socket_queued_bytes_ > 0 ||
         (!input_memory_wait_ && !has_pending_request() && !has_forwarded_request() &&
          get_output().get_gate().is_empty() && !has_waiting_requests());
}

void ClientConnection::refuse_input(std::size_t byte_count) {
  // A router may have sent the request to another endpoint too.
  const bool may_be_resent = routed_session_ != nullptr && !routed_session_->has_new_request();
  // The memory of forwarded requests is freed only by their replies, or by a disconnection.
  const bool needs_disconnection =
      has_forwarded_request() && (channel_->has_blocking_request() ||
                                  (find_large_request() == nullptr &&
                                   get_input().get_size() <= channel_->get_buffered_bytes()));
  if (has_pending_request() || may_be_resent || needs_disconnection)
    return Session::refuse_input(byte_count);
  get_port_executor().get_context().memory_budget->record_refusal();
  close_with_error("OOM the request does not fit below 'maxmemory'; it was not executed");
  if (routed_session_ != nullptr) routed_session_->record_answer();
}

void ClientConnection::free_empty_buffers() {
  Session::free_empty_buffers();
  transport_->free_empty_buffers();
  pending_requests_.free_empty_buffers();
  if (channel_) channel_->free_empty_buffers();
}

// --- Closing ---

void ClientConnection::update_closing(bool is_input_exhausted) {
  const bool is_executed = phase_ >= Phase::kFinalTurn && is_input_exhausted && !expects_callback();
  // An element popped for a client that has left would be lost. One that stays gets its reply.
  const bool is_abandoned =
      is_closing() && (is_blocked() || is_blocked_on_primary() || has_abandoned_pop());
  const bool may_block = is_blocked() || (channel_ && channel_->has_blocking_request());
  const bool expects_more =
      phase_ < Phase::kInputEnded && (get_input().get_size() > 0 || may_block);
  if (!is_abandoned && (!is_executed || expects_more)) return;
  get_executor().stop_blocking();
  advance_phase(Phase::kClosing);
}

Duration ClientConnection::measure_idle_time(MonotonicTime now) {
  const std::uint64_t byte_count =
      get_input().get_total_bytes() + transport_->get_total_sent_bytes();
  if (std::exchange(transferred_bytes_, byte_count) != byte_count) last_transfer_time_ = now;
  return now - std::max(get_last_request_time(), last_transfer_time_);
}

// A client may send PUBLISH and close at once, so that an earlier reply resets the connection.
void ClientConnection::handle_close(const Error& /*error*/) {
  const bool awaits_turn = has_waiting_requests() && can_execute() && !is_waiting() &&
                           find_large_request() == nullptr &&
                           get_input().get_size() <= BufferAccount::kUnreservedBytes;
  if (phase_ >= Phase::kClosing || (!is_awaiting_lease_ && !awaits_turn))
    return get_port_executor().destroy_connection(get_id());
  peer_state_ = PeerState::kDisconnected;
  abandon_pops();
  close_after_input();
}

bool ClientConnection::handle_end_of_input() {
  // A paused input has not shown when the last byte arrived.
  is_client_gone_ = !is_input_paused_ &&
                    get_port_executor().read_clock() - last_input_time_ >= kMinDepartureDelay;
  is_client_gone_&& has_parked_request(*this) ? close_after_replies() : close_after_input();
  return true;
}

void ClientConnection::handle_pending_end_of_input() {
  peer_state_ = std::max(peer_state_, PeerState::kEndOfInputPending);
  wake();
}

void ClientConnection::close_after_input() {
  advance_phase(Phase::kInputEnded);
  wake();
}

void ClientConnection::close_after_replies() {
  advance_phase(Phase::kClosing);
  wake();
}

void ClientConnection::abort() {
  advance_phase(Phase::kAborted);
  get_port_executor().schedule_connection_destruction(get_id());
}

void ClientConnection::close_or_abort() {
  const bool may_take_element = channel_ && channel_->has_blocking_request();
  // A client with more queued output is not reading, and would keep its connection for ever.
  (may_take_element && transport_->get_queued_bytes() <= BufferAccount::kUnreservedBytes)
      ? close_after_replies()
      : abort();
}

// A client that reaches a limit again while it is closing loses its replies.
void ClientConnection::disconnect_at_limit() {
  if (holds_removed_data()) return close_after_replies();
  phase_ >= Phase::kClosing ? abort() : close_or_abort();
}

std::string ClientConnection::describe(std::uint64_t client_id, MonotonicTime now) const {
  const ClientInfo& info = get_info();
  const CommandQueue* const queue = find_command_queue();
  const WatchSet& watches = get_executor().get_environment().get_watches();
  std::string flags;
  const std::pair<bool, char> flag_letters[] = {
      {has_subscriptions(), 'P'},
      {queue != nullptr, 'x'},
      {is_blocked() || is_blocked_on_primary(), 'b'},
      {tracker_ != nullptr, 't'},
      {tracker_ && tracker_->is_redirect_broken(), 'R'},
      {tracker_ && tracker_->get_options().is_broadcast, 'B'},
      {watches.is_invalid(), 'd'},
      {phase_ >= Phase::kClosing, 'c'},
      {is_read_only(), 'r'}};
  for (const auto& [is_set, letter] : flag_letters) {
    if (is_set) flags += letter;
  }
  const std::size_t input_bytes = get_input().get_size();
  const std::size_t queued_bytes = queue ? queue->memory_bytes : 0;
  const std::size_t output_bytes =
      get_output().get_gate().get_held_bytes() + transport_->get_queued_bytes();
  return fmt::format(
      "id={} addr={} laddr={}:{} name={} age={} idle={} flags={} capa={} db=0 sub={} psub={} "
      "ssub={} "
      "multi={} watch={} qbuf={} multi-mem={} omem={} tot-mem={} cmd={} user={} redir={} resp={} "
      "lib-name={} lib-ver={}",
      client_id, info.address, get_port_executor().get_self().host, get_copy_address().port,
      info.name, (now - info.created_at) / 1s, (now - get_last_request_time()) / 1s,
      flags.empty() ? "N" : flags, info.has_redirect_capability ? "r" : "",
      get_subscriptions(SubscriptionKind::kChannel).size(),
      get_subscriptions(SubscriptionKind::kPattern).size(),
      get_subscriptions(SubscriptionKind::kShardChannel).size(),
      queue ? std::ssize(queue->commands) : -1, watches.get_keys().size(), input_bytes,
      queued_bytes, output_bytes,
      sizeof(ClientConnection) + input_bytes + queued_bytes + output_bytes,
      get_last_command() == nullptr ? "NULL" : get_last_command()->name, get_user_name(),
      tracker_ ? static_cast<std::int64_t>(tracker_->get_options().redirect_id) : -1,
      std::to_underlying(get_reply().get_protocol()), info.library_name, info.library_version);
}

}  // namespace keelkv::server
