#include "server/executor/detached_environment.h"

#include <ranges>

#include "server/session.h"

namespace keelkv::server {

using commands::Arguments;
using commands::CommandSpec;

namespace {

// The worker delivers this many in a few hundred microseconds.
constexpr std::size_t kMaxPendingNotificationCount = 4096;
constexpr std::size_t kWorkPerLimitCheck = 4096;
// No unit of work is faster, so work that cannot end in time is refused before it starts.
constexpr Duration kMinWorkUnitDuration = 5ns;
// A request's published messages travel as one item of a link, which must fit into a frame.
constexpr std::size_t kMaxMessageBytes = 1 * kGiB;

}  // namespace

DetachedEnvironment::DetachedEnvironment(ClientEnvironment& client, OffloadThread& thread,
                                         RequestResources& resources)
    : RequestEnvironment(settings_),
      settings_(client.get_settings()),
      port_(client.get_port_executor()),
      thread_(thread),
      resources_(resources),
      slots_(port_.find_shard()->get_slot_ownership()),
      is_blocking_retry_(client.is_blocking_retry()),
      must_refuse_keys_(client.must_refuse_keys()),
      may_have_unverified_slots_(client.may_have_unverified_slots()),
      records_script_reads_(client.find_script_reads() != nullptr),
      is_memory_limit_reached_(client.is_memory_limit_reached()),
      log_space_level_(client.get_log_space_level()),
      client_(&client),
      reply_(reply_buffer_, client.get_reply().get_protocol()) {
  // Only the release of a transaction's part has no user, and it checks no permissions.
  if (const User* user = client.get_session().get_user()) user_.emplace(*user);
  set_remaining_work(kWorkPerLimitCheck);
}

void DetachedEnvironment::detach_client() {
  client_ = nullptr;
  cancel();
}

std::vector<Message> DetachedEnvironment::take_messages() {
  if (client_ != nullptr) {
    run_on_client([this](ClientEnvironment& client) {
      if (ScriptReads* reads = client.find_script_reads())
        reads->add_reads(std::exchange(script_reads_, {}));
    });
  }
  return std::exchange(messages_, {});
}

void DetachedEnvironment::run_request(const AtomicRequest& request,
                                      store::Transaction& transaction) {
  check_limits();
  begin_inner_request(request);
  if (request.is_single_command()) {
    notify_client([](ClientEnvironment& client) { client.begin_command_messages(); });
    run_handler(*request.spec, request.arguments, transaction);
  } else {
    run_atomic_request(request, transaction, reply_, *this);
  }
}

void DetachedEnvironment::begin_inner_request(const AtomicRequest& request) {
  has_time_limit_ = request.has_time_limit();
  is_running_block_ = request.is_block();
}

void DetachedEnvironment::run_handler(const CommandSpec& spec, Arguments arguments,
                                      store::Transaction& transaction) {
  commands::CommandContext context{transaction, arguments, reply_, *this};
  commands::execute_command(spec, context);
  check_limits();
}

void DetachedEnvironment::execute_nested_command(const CommandSpec& spec, Arguments arguments,
                                                 store::Transaction* transaction) {
  if (spec.handler == nullptr) {
    call_client_as_user(spec, arguments, [&](ClientEnvironment& client) {
      client.execute_nested_command(spec, arguments, nullptr);
      reply_.set_protocol(client.get_reply().get_protocol());
      if (spec.has_flag(commands::kNoAuth) && client.get_session().get_user() != nullptr) {
        user_.emplace(*client.get_session().get_user());
        has_authenticated_ = true;
      }
    });
    return check_limits();
  }
  if (const auto error = has_authenticated_ ? check_permissions(spec, arguments) : std::nullopt)
    return reply_.write_error(*error);
  notify_client([](ClientEnvironment& client) { client.begin_command_messages(); });
  const std::size_t reply_begin = reply_.get_position();
  is_in_nested_command_ = true;
  run_handler(spec, arguments, *transaction);
  const std::string_view reply = reply_.get_bytes_since(reply_begin);
  notify_client([&spec, error = std::string(reply.starts_with('-') ? reply : "")](
                    ClientEnvironment& client) {
    client.get_port_executor().get_statistics().record_call(spec.index, error, Duration::zero());
  });
}

void DetachedEnvironment::handle_work_limit(std::size_t unit_count) {
  set_remaining_work(kWorkPerLimitCheck);
  constexpr std::size_t kMaxUnitCount = std::size_t{1} << 48;
  check_limits(kMinWorkUnitDuration * std::min(unit_count, kMaxUnitCount));
}

void DetachedEnvironment::check_limits(Duration expected_duration) {
  announce_allocation(0);
  if (expected_duration > Duration::zero()) check_time_limit(expected_duration);
}

void DetachedEnvironment::check_cancellation() const {
  if (is_cancelled_) throw RequestStopped();
}

void DetachedEnvironment::check_time_limit(Duration expected_duration) {
  check_cancellation();
  if (!has_time_limit_) {
    resources_.check_timeout();
    return;
  }
  const MonotonicTime now = port_.read_clock();
  if (!deadline_) deadline_ = now + settings_.script_timeout;
  if (now + expected_duration <= *deadline_) return;
  throw RequestStopped(fmt::format("it {} longer than {} ms",
                                   now + 1ms > *deadline_ ? "ran" : "would run",
                                   settings_.script_timeout.count()));
}

// The script may be part of a block, or have a token, and those must be undone with it.
void DetachedEnvironment::handle_script_timeout() {
  deadline_ = MonotonicTime::min();
  check_limits();
}

const commands::CommandTable& DetachedEnvironment::get_command_table() const {
  return port_.get_context().commands;
}

MonotonicTime DetachedEnvironment::read_clock() const { return port_.read_clock(); }

commands::ScriptEngine& DetachedEnvironment::get_script_engine() {
  return port_.get_script_engine();
}

bool DetachedEnvironment::request_blocking(commands::BlockingRequest request) {
  if (is_in_nested_command_) return false;
  call_client([&](ClientEnvironment& client) { client.request_blocking(std::move(request)); });
  return true;
}

std::optional<std::string> DetachedEnvironment::check_permissions(const CommandSpec& spec,
                                                                  Arguments arguments) {
  std::optional<std::string> error;
  if (!user_ || user_->check_request(spec, arguments)) {
    call_client(
        [&](ClientEnvironment& client) { error = client.check_permissions(spec, arguments); });
  }
  return error;
}

// The client decides every case that the copies do not plainly allow.
std::optional<commands::ScriptDenial> DetachedEnvironment::check_script_command(
    const CommandSpec& spec, Arguments arguments) {
  const auto is_key_admitted = [&](std::uint32_t index) {
    const Slot slot = get_key_slot(arguments[index]);
    return !must_refuse_keys_ && !may_have_unverified_slots_ &&
           (slots_.is_admitted(slot, spec.may_write()) ||
            (admits_foreign_keys() && !slots_.is_owned(slot)));
  };
  std::optional<commands::ScriptDenial> denial;
  if (spec.has_keys() && user_ && !user_->check_request(spec, arguments) &&
      std::ranges::all_of(commands::get_key_indexes(spec, arguments), is_key_admitted)) {
    notify_client([&spec](ClientEnvironment& client) {
      client.get_port_executor().get_statistics().record_call(spec.index, {}, Duration::zero());
    });
    if (records_script_reads_) script_reads_.add_command(spec, arguments);
  } else {
    call_client_as_user(spec, arguments, [&](ClientEnvironment& client) {
      client.set_admits_foreign_keys(admits_foreign_keys());
      denial = client.check_script_command(spec, arguments);
      client.set_admits_foreign_keys(false);
    });
  }
  return denial;
}

void DetachedEnvironment::use_session(absl::FunctionRef<void(Environment&)> action) {
  call_client([&](ClientEnvironment& client) { action(client); });
}

bool DetachedEnvironment::check_watches(store::Transaction& transaction) {
  bool are_valid = false;
  call_client([&](ClientEnvironment& client) { are_valid = client.check_watches(transaction); });
  return are_valid;
}

bool DetachedEnvironment::check_watched_key(store::Transaction& transaction, std::string_view key) {
  bool is_valid = false;
  call_client(
      [&](ClientEnvironment& client) { is_valid = client.check_watched_key(transaction, key); });
  return is_valid;
}

void DetachedEnvironment::publish_keyspace_event(commands::EventClass event_class,
                                                 std::string_view event, std::string_view key) {
  notify_client(
      [event_class, event = std::string(event), key = std::string(key)](ClientEnvironment& client) {
        client.publish_keyspace_event(event_class, event, key);
      });
}

void DetachedEnvironment::discard_command_messages() {
  notify_client([](ClientEnvironment& client) { client.discard_command_messages(); });
}

void DetachedEnvironment::record_token_replay() {
  notify_client([](ClientEnvironment& client) { client.record_token_replay(); });
}

UnixMilliseconds DetachedEnvironment::compute_token_deadline(store::Transaction& transaction,
                                                             std::int64_t lifetime_ms) {
  return RequestEnvironment::compute_token_deadline(transaction, lifetime_ms) +
         ((read_clock() - start_time_) / 1ms);
}

void DetachedEnvironment::on_key_changed(std::string_view name) {
  notify_client([this, name = std::string(name)](ClientEnvironment&) {
    port_.get_key_observer().on_key_changed(name);
  });
}

void DetachedEnvironment::on_all_keys_changed() {
  notify_client([this](ClientEnvironment&) { port_.get_key_observer().on_all_keys_changed(); });
}

void DetachedEnvironment::on_key_created(std::string_view name) {
  notify_client([this, name = std::string(name)](ClientEnvironment&) {
    port_.get_key_observer().on_key_created(name);
  });
}

void DetachedEnvironment::on_key_expired(std::string_view name) {
  notify_client([this, name = std::string(name)](ClientEnvironment&) {
    port_.get_key_observer().on_key_expired(name);
  });
}

void DetachedEnvironment::on_hash_fields_expired(std::string_view name, bool is_key_deleted) {
  notify_client([this, name = std::string(name), is_key_deleted](ClientEnvironment&) {
    port_.get_key_observer().on_hash_fields_expired(name, is_key_deleted);
  });
}

// This never throws, because the store calls its observer in the middle of a write.
void DetachedEnvironment::notify_client(Notification notification) {
  if (is_in_client_call_) return notification(*client_);
  notifications_.push_back(std::move(notification));
  if (notifications_.size() >= kMaxPendingNotificationCount) {
    try_call_client([](ClientEnvironment&) {});
  }
}

bool DetachedEnvironment::try_call_client(absl::FunctionRef<void(ClientEnvironment&)> action) {
  const WorkMonitor::Scope unmonitored_scope(nullptr);
  bool has_client = false;
  thread_.run_exclusively([&] {
    has_client = client_ != nullptr;
    has_client ? run_on_client(action) : notifications_.clear();
  });
  return has_client;
}

void DetachedEnvironment::call_client(absl::FunctionRef<void(ClientEnvironment&)> action) {
  if (!try_call_client(action)) throw RequestStopped();
  if (message_bytes_ > kMaxMessageBytes)
    throw RequestStopped(fmt::format("its messages exceed {} bytes", kMaxMessageBytes));
  check_limits();
}

// An ordinary denial would end the request in its middle, and commit its earlier writes.
void DetachedEnvironment::call_client_as_user(const CommandSpec& spec, Arguments arguments,
                                              absl::FunctionRef<void(ClientEnvironment&)> action) {
  bool is_revoked = false;
  call_client([&](ClientEnvironment& client) {
    const User* const user = client.get_session().get_user();
    is_revoked = (user == nullptr || user->check_request(spec, arguments)) && user_ &&
                 !user_->check_request(spec, arguments);
    if (!is_revoked) action(client);
  });
  if (is_revoked) throw RequestStopped("its user was deleted or has lost a permission");
}

// Other clients use the port's outbox between these calls, and the client's earlier replies leave.
// So the request's messages and reply bytes are there only during a call.
void DetachedEnvironment::run_on_client(absl::FunctionRef<void(ClientEnvironment&)> action) {
  resp::ReplyWriter& client_reply = client_->get_reply();
  const std::size_t reply_begin = client_reply.get_position();
  port_.get_outbox().set_messages(std::move(messages_));
  is_in_client_call_ = true;
  for (Notification& notification : notifications_) notification(*client_);
  notifications_.clear();
  const std::size_t earlier_message_count = port_.get_outbox().get_message_count();
  action(*client_);
  is_in_client_call_ = false;
  messages_ = port_.get_outbox().take_messages();
  for (const Message& message : messages_ | std::views::drop(earlier_message_count))
    message_bytes_ += sizeof(message) + message.channel.size() + message.payload.size();
  reply_buffer_ += client_reply.get_bytes_since(reply_begin);
  client_reply.truncate(reply_begin);
}

}  // namespace keelkv::server
