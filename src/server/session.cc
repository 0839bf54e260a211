#include "server/session.h"

#include "base/logging.h"
#include "server/client_port.h"
#include "server/executor/client_tracker.h"

namespace keelkv::server {
namespace {

constexpr Duration kFinalTurnDelay = 2ms;

}  // namespace

Session::Session(ClientPort& port, std::uint64_t id, io::FileDescriptor socket)
    : ClientExecutor(port, id),
      port_(port),
      connection_(std::in_place, port.get_worker().get_exchange(), id, std::move(socket),
                  static_cast<io::StreamHandler&>(*this),
                  io::StreamOptions{.tls = port.get_node().client_tls}) {
  ++port.get_node().session_count;
  reset();
}

// The gateway has applied the limits of the client's input.
Session::Session(ClientPort& port, std::uint64_t id) : ClientExecutor(port, id), port_(port) {
  ++port.get_node().session_count;
  input_.set_limits({.max_bulk_bytes = SIZE_MAX / 2, .max_request_bytes = SIZE_MAX / 2});
}

Session::~Session() {
  --port_.get_node().session_count;
  port_.get_recorder().remove_monitor(get_id());
  port_.unsubscribe_all(*this);
  count_large_buffers(0);
}

void Session::reset() {
  port_.unsubscribe_all(*this);
  set_tracker(nullptr);
  port_.get_recorder().remove_monitor(get_id());
  reset_execution_state();
}

void Session::refresh_input_limits() {
  if (!connection_) return;
  const RuntimeSettings& settings = port_.get_settings();
  input_.set_limits(get_user() == nullptr
                        ? resp::kUnauthenticatedRequestLimits
                        : resp::RequestLimits{.max_bulk_bytes = settings.commands.max_string_bytes,
                                              .max_request_bytes = settings.max_request_bytes});
}

Session::Resumer Session::suspend() {
  delegate_request();
  return [post = port_.get_worker().make_session_poster(port_.get_index(), get_id())](
             ReplyFunction write_reply) {
    post([write_reply = std::move(write_reply)](Session& session) mutable {
      session.finish_delegated_request([&] { write_reply(session, session.get_reply()); });
    });
  };
}

void Session::require_operator() {
  const auto refuse = [this] {
    ++port_.get_statistics().rejected_connection_count;
    close_with_error(kMaxClientsError);
  };
  overflow_admission_ = std::make_unique<OverflowAdmission>(
      port_.get_worker().get_loop(), OverflowAdmission::Callbacks{refuse, [this] { abort(); }});
}

std::size_t Session::handle_input(std::string_view input) {
  if (overflow_admission_ && !overflow_admission_->is_admitted()) [[unlikely]] {
    if (const auto all_input = overflow_admission_->handle_input(input)) handle_input(*all_input);
    return input.size();
  }
  port_.get_statistics().input_bytes += input.size();
  if (is_closing_ || is_input_final_) [[unlikely]] {
    handle_final_input(input);
    return input.size();
  }
  input_.append(input);
  port_.get_worker().get_scheduler().get_tracer().record_input(*this, input.size());
  get_output().get_gate().record_arrival(port_.get_worker().get_log_client().get_read_round());
  port_.get_worker().get_scheduler().schedule_turn(*this);
  if (input_.get_size() > kMaxWaitingInputBytes) [[unlikely]] {
    update_flow_control(!has_waiting_requests_);
  }
  return input.size();
}

void Session::handle_final_input(std::string_view input) {
  if (is_closing_ || has_input_ended_) return;
  Worker& worker = port_.get_worker();
  input_.append(input);
  get_output().get_gate().record_arrival(worker.get_log_client().get_read_round());
  if (!final_turn_timer_) {
    final_turn_timer_ = std::make_unique<io::Timer>(worker.get_loop(), [this, &worker] {
      closes_after_input_ = true;
      worker.get_scheduler().schedule_turn(*this);
    });
  }
  if (!final_turn_timer_->is_running()) final_turn_timer_->start_after(kFinalTurnDelay);
  update_flow_control(/*is_input_exhausted=*/false);
}

// A client may send PUBLISH and close at once, so that an earlier reply resets the connection.
void Session::handle_close(const Error& /*error*/) {
  const bool awaits_turn = has_waiting_requests_ && can_execute() && !is_waiting() &&
                           !large_request_ && input_.get_size() <= kUnreservedBufferBytes;
  if (is_closing_ || (!is_awaiting_lease() && !awaits_turn)) return port_.destroy_session(get_id());
  is_disconnected_ = has_left_during_wait_ = true;
  close_after_input();
}

bool Session::handle_end_of_input() {
  close_after_input();
  return true;
}

void Session::handle_pending_end_of_input() {
  is_end_of_input_pending_ = true;
  wake();
}

void Session::wake() { port_.get_worker().get_scheduler().schedule_wakeup(*this); }

void Session::handle_wakeup() {
  // The end of the stream must directly follow the reply of a final blocking command.
  if (closes_after_input_ && !has_input_ended_) [[unlikely]] {
    update_closing(!has_waiting_requests_);
  }
  release_replies();
  if (has_waiting_requests_ || has_input_ended_ || has_due_retry()) {
    port_.get_worker().get_scheduler().schedule_turn(*this);
  }
  update_flow_control(!has_waiting_requests_);
}

void Session::finish_turn(bool is_input_exhausted) {
  input_.rewind();
  has_waiting_requests_ = !is_input_exhausted;
  if (closes_after_input_ || is_end_of_input_pending_) [[unlikely]] {
    update_closing(is_input_exhausted);
  }
  release_replies();
  if (!is_input_exhausted && can_execute() && !is_waiting() && !is_parsing_large_request_) {
    port_.get_worker().get_scheduler().schedule_turn(*this);
  }
  update_flow_control(is_input_exhausted);
}

void Session::update_closing(bool is_input_exhausted) {
  const bool is_executed = closes_after_input_ && is_input_exhausted && !expects_callback();
  // An element popped for a client that has left would be lost. One that stays gets its reply.
  const bool is_abandoned = (has_input_ended_ || is_end_of_input_pending_) &&
                            (is_blocked() || is_blocked_on_primary() || has_abandoned_pop());
  const GatewayClient* const client = find_gateway_client();
  const bool may_block = is_blocked() || (client != nullptr && client->has_blocking_request());
  if (is_abandoned ||
      (is_executed && (has_input_ended_ || (input_.get_size() == 0 && !may_block)))) {
    stop_blocking();
    is_closing_ = true;
  }
}

Duration Session::measure_idle_time(MonotonicTime now) {
  const std::uint64_t byte_count = input_.get_total_bytes() + connection_->get_total_sent_bytes();
  if (std::exchange(transferred_bytes_, byte_count) != byte_count) last_transfer_time_ = now;
  return now - std::max(get_last_request_time(), last_transfer_time_);
}

void Session::release_replies() {
  if (is_aborted_) return;
  if (ForwardedClient* client = find_forwarded_client()) return client->send_replies();
  shard::ReplyGate& gate = get_output().get_gate();
  if (is_disconnected_) [[unlikely]] {
    std::string discarded_output;
    gate.release_replies(discarded_output);
  } else if (!gate.is_empty()) {
    const std::size_t byte_count =
        connection_->append_output([&gate](std::string& output) { gate.release_replies(output); });
    port_.get_statistics().output_bytes += byte_count;
    if (trace) [[unlikely]] {
      port_.get_worker().get_scheduler().get_tracer().record_release(*this, byte_count);
    }
  }
  socket_queued_bytes_ = is_disconnected_ ? 0 : connection_->get_queued_bytes();
  if (GatewayClient* client = find_gateway_client()) client->flush(is_output_full());
  if (!gate.is_empty()) return;
  get_output().forget_released_replies();
  if (is_closing_ && !expects_callback() &&
      (!has_forwarded_request() || find_gateway_client()->is_abandoned()))
    is_disconnected_ ? abort() : connection_->close_after_flush();
}

void Session::update_flow_control(bool is_input_exhausted) {
  // The socket then has so much of the output that only its progress lets the session continue.
  const bool is_output_stalled = is_output_full() && socket_queued_bytes_ > 0;
  // The end of a blocked client's input can lie behind any number of further requests.
  const bool must_read_on = is_output_stalled || is_blocked() || is_blocked_on_primary();
  const std::size_t max_input_bytes =
      must_read_on && get_user() != nullptr ? kMaxStalledInputBytes : kMaxWaitingInputBytes;
  if (is_output_stalled) [[unlikely]] {
    watch_output_stall();
  }
  const std::size_t buffer_bytes = input_.get_size() + get_unsent_bytes() +
                                   get_watches().get_memory_bytes() + get_subscription_bytes() +
                                   get_forwarding_bytes() +
                                   (find_command_queue() ? find_command_queue()->memory_bytes : 0);
  if (buffer_bytes > kUnreservedBufferBytes || buffer_memory_.get_size_bytes() > 0) [[unlikely]] {
    account_buffers(buffer_bytes);
  }
  // A gateway's credits bound the input of a forwarded client.
  if (connection_ && !is_disconnected_)
    connection_->set_input_paused(input_memory_wait_ ||
                                  (!is_input_exhausted && input_.get_size() >= max_input_bytes));
}

void Session::watch_output_stall() {
  const std::uint64_t max_output_bytes = port_.get_node().configuration.server.max_output_bytes;
  if (get_unsent_bytes() > max_output_bytes) {
    abort_at_limit(fmt::format("its unsent replies exceed max_output_size {}", max_output_bytes));
    return;
  }
  connection_->request_drain_notification();
  if (output_stall_timer_ && output_stall_timer_->is_running()) return;
  const auto check_progress = [this, progress = measure_progress()] {
    if (measure_progress() != progress ||
        (!has_waiting_requests_ && get_unsent_bytes() < kMaxUnsentBytes)) {
      wake();
      return;
    }
    abort_at_limit(fmt::format("it has read none of {} reply bytes for {} s", get_unsent_bytes(),
                               kOutputStallTimeout / 1s));
  };
  output_stall_timer_ = std::make_unique<io::Timer>(port_.get_worker().get_loop(), check_progress);
  output_stall_timer_->start_after(kOutputStallTimeout);
}

// Changes whenever the client reads or sends.
std::pair<std::uint64_t, std::size_t> Session::measure_progress() const {
  return {connection_ ? connection_->get_total_sent_bytes() : 0, input_.get_size()};
}

void Session::handle_redirection(Slot slot) {
  if (WorkerShutdown* shutdown = port_.get_worker().find_shutdown()) {
    shutdown->get_redirections().record_redirection(get_id(), slot, MonotonicClock::now());
  }
}

// A forwarded client has none, because only its gateway knows which replies have left.
std::pair<std::uint64_t, std::uint64_t> Session::get_unconsumed_input() const {
  if (!connection_) return {};
  const std::uint64_t end = input_.get_total_bytes();
  const std::size_t large_bytes = large_request_ ? large_request_->get_bytes().size() : 0;
  return {end - std::min(end, input_.get_size() + large_bytes), end};
}

void Session::start_large_request() {
  NodeContext& node = port_.get_node();
  buffer_memory_.release_bytes(input_.get_size());
  const std::shared_ptr<LargeRequest> request = input_.take_large_request(&node.memory_budget);
  large_request_ = request;
  is_parsing_large_request_ = true;
  node.short_task_pool.submit(
      (2 * port_.get_index()) + 1,
      [request, &table = node.commands,
       post = port_.get_worker().make_session_poster(port_.get_index(), get_id())] {
        post([is_parsed = request->parse(table)](Session& session) {
          session.is_parsing_large_request_ = false;
          is_parsed ? session.wake()
                    : session.refuse_input(session.large_request_->get_bytes().size());
        });
      });
}

bool Session::execute_large_request(MonotonicTime& now) {
  if (!large_request_) return true;
  if (is_parsing_large_request_) return false;
  set_has_large_arguments(large_request_->get_bytes().size() > kMaxInlineArgumentBytes);
  const LargeRequest::Scope scope(*large_request_);
  const bool is_consumed =
      execute_request(large_request_->find_spec(), large_request_->get_arguments(), nullptr, now,
                      large_request_->get_bytes());
  set_has_large_arguments(false);
  if (is_consumed) large_request_.reset();
  return is_consumed;
}

void Session::reject_input() {
  port_.get_statistics().record_error(input_.get_error());
  close_with_error(input_.get_error());
}

void Session::close_with_error(std::string_view error) {
  const std::size_t reply_begin = get_reply().get_position();
  get_reply().write_error(error);
  if (GatewayClient* client = find_gateway_client()) client->hold_local_reply(reply_begin);
  close_after_replies();
}

void Session::close_after_input() {
  has_input_ended_ = closes_after_input_ = is_input_final_ = true;
  wake();
}

void Session::close_after_replies() {
  is_closing_ = true;
  wake();
}

void Session::abort() {
  is_closing_ = is_aborted_ = true;
  if (ForwardedClient* client = find_forwarded_client()) return client->abort();
  port_.schedule_session_destruction(get_id());
}

void Session::close_or_abort() {
  const GatewayClient* const client = find_gateway_client();
  const bool may_take_element = client != nullptr && client->has_blocking_request();
  // A client with more queued output is not reading, and would keep its connection for ever.
  (may_take_element && connection_->get_queued_bytes() <= kUnreservedBufferBytes)
      ? close_after_replies()
      : abort();
}

void Session::receive_message(const Message& message, const std::string* pattern) {
  if (message.scope == MessageScope::kSitePorts && find_gateway_client() == nullptr) return;
  // The copies for all subscribers exist before the first is sent, or its session is destroyed.
  const std::size_t buffer_bytes = 2 * (message.channel.size() + message.payload.size());
  if (buffer_bytes > kUnreservedBufferBytes && !is_closing_ &&
      std::cmp_greater(buffer_bytes,
                       port_.get_node().memory_budget.get_available_bytes(MemoryUse::kOutput))) {
    return abort_at_memory_limit();
  }
  push_output([&] { write_message(get_reply(), message, pattern); });
}

void Session::push_output(absl::FunctionRef<void()> write_output) {
  if (is_closing_) return;
  if (get_output().get_gate().get_held_bytes() + connection_->get_queued_bytes() >
      kMaxSubscriberBytes) {
    abort_at_limit(fmt::format("its unsent messages exceed {} bytes", kMaxSubscriberBytes));
    return;
  }
  if (has_backlog_at_memory_limit()) return abort_at_memory_limit();
  write_output();
  has_pushed_output_ = true;
  // One turn of another client can fill the buffers of many receivers before any of them wakes.
  if (2 * get_unsent_bytes() > buffer_memory_.get_size_bytes() + kUnreservedBufferBytes)
    update_flow_control(!has_waiting_requests_);
  wake();
}

std::string Session::describe(MonotonicTime now) const {
  const ClientInfo& info = get_info();
  const CommandQueue* const queue = find_command_queue();
  const ClientTracker* const tracker = find_tracker();
  std::string flags;
  const std::pair<bool, char> flag_letters[] = {
      {has_subscriptions(), 'P'},
      {queue != nullptr, 'x'},
      {is_blocked() || is_blocked_on_primary(), 'b'},
      {tracker != nullptr, 't'},
      {tracker != nullptr && tracker->is_redirect_broken(), 'R'},
      {tracker != nullptr && tracker->get_options().is_broadcast, 'B'},
      {get_watches().is_invalid(), 'd'},
      {is_closing_, 'c'},
      {is_read_only(), 'r'}};
  for (const auto& [is_set, letter] : flag_letters) {
    if (is_set) flags += letter;
  }
  const std::size_t queued_bytes = queue ? queue->memory_bytes : 0;
  const std::size_t output_bytes =
      get_output().get_gate().get_held_bytes() + connection_->get_queued_bytes();
  return fmt::format(
      "id={} addr={} laddr={}:{} name={} age={} idle={} flags={} capa={} db=0 sub={} psub={} "
      "ssub={} "
      "multi={} watch={} qbuf={} multi-mem={} omem={} tot-mem={} cmd={} user={} redir={} resp={} "
      "lib-name={} lib-ver={}",
      get_id(), info.address, port_.get_self().host, get_copy_address().port, info.name,
      (now - info.created_at) / 1s, (now - get_last_request_time()) / 1s,
      flags.empty() ? "N" : flags, info.has_redirect_capability ? "r" : "",
      get_subscriptions(SubscriptionKind::kChannel).size(),
      get_subscriptions(SubscriptionKind::kPattern).size(),
      get_subscriptions(SubscriptionKind::kShardChannel).size(),
      queue ? std::ssize(queue->commands) : -1, get_watches().get_keys().size(), input_.get_size(),
      queued_bytes, output_bytes, sizeof(Session) + input_.get_size() + queued_bytes + output_bytes,
      get_last_command() == nullptr ? "NULL" : get_last_command()->name, get_user_name(),
      tracker == nullptr ? -1 : static_cast<std::int64_t>(tracker->get_options().redirect_id),
      std::to_underlying(get_reply().get_protocol()), info.library_name, info.library_version);
}

}  // namespace keelkv::server
