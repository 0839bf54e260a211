#include "commands/command_error.h"
#include "server/client_port.h"
#include "server/session.h"

namespace keelkv::server {
namespace {

// A longer timeout would overflow the clock, and counts as none.
constexpr std::int64_t kMaxTimeoutMilliseconds = std::chrono::years(100) / 1ms;

BlockingRegistry::Kind get_blocking_kind(const commands::CommandSpec& spec) {
  if ((spec.categories & commands::kListCategory) != 0) return BlockingRegistry::Kind::kList;
  if (spec.name == "xreadgroup") return BlockingRegistry::Kind::kStreamGroup;
  return (spec.categories & commands::kSortedSetCategory) != 0 ? BlockingRegistry::Kind::kSortedSet
                                                               : BlockingRegistry::Kind::kStream;
}

}  // namespace

bool Session::request_blocking(commands::BlockingRequest request) {
  if (is_in_nested_command_) return false;
  blocking_request_ = std::make_unique<commands::BlockingRequest>(std::move(request));
  return true;
}

void Session::start_blocking(const commands::CommandSpec& spec, commands::Arguments arguments,
                             std::optional<Slot> slot) {
  const std::unique_ptr<commands::BlockingRequest> request = std::move(blocking_request_);
  blocked_command_.reset(new BlockedCommand{
      .spec = spec,
      .arguments = request->replacement_arguments.empty()
                       ? OwnedArguments(arguments)
                       : OwnedArguments(request->replacement_arguments),
      .keys = OwnedArguments(request->keys),
      .slot = slot,
      .position = {},
      .timeout_timer = io::Timer(port_.get_worker().get_loop(), [this] { unblock(); })});
  blocked_command_->position = port_.get_blocked_sessions().add_session(
      *this, get_blocking_kind(spec), blocked_command_->keys.get());
  if (request->timeout_ms > 0 && request->timeout_ms < kMaxTimeoutMilliseconds) {
    blocked_command_->timeout_timer.start_after(request->timeout_ms * 1ms);
  }
  port_.update_key_observer();
}

void Session::stop_blocking() {
  if (!blocked_command_) return;
  port_.get_blocked_sessions().remove_session(blocked_command_->position,
                                              blocked_command_->keys.get());
  blocked_command_.reset();
}

void Session::unblock(std::string_view error) {
  if (error.empty()) {
    // The null reply states that the keys are empty, so it has to pass the gate like any read.
    blocked_command_->has_timed_out = blocked_command_->needs_retry = true;
  } else {
    const std::size_t reply_begin = reply_.get_position();
    stop_blocking();
    reply_.write_error(error);
    port_.get_statistics().record_error(error);
    finish_request(reply_begin);
  }
  wake();
}

Session::RetryResult Session::retry_blocked_command() {
  if (is_closing_ || has_input_ended_) return RetryResult::kNotAttempted;
  BlockedCommand& command = *blocked_command_;
  const shard::Request request = make_shard_request(command.spec.flags, command.slot);
  const std::size_t reply_begin = reply_.get_position();
  is_request_deferred_ = false;
  port_.refresh_shard_time();
  if (const auto error = check_permissions(command.spec, command.arguments.get())) {
    reply_.write_error(*error);
  } else if (admit(request)) {
    execute_transaction(request, [&](store::Transaction& transaction) {
      run_handler(command.spec, command.arguments.get(), transaction);
      if (blocking_request_ && command.has_timed_out) reply_.write_null_array();
    });
  }
  command.needs_retry = std::exchange(is_request_deferred_, false);
  if (command.needs_retry) return RetryResult::kNotAttempted;
  wake();
  if (std::exchange(blocking_request_, nullptr) && !command.has_timed_out) {
    return RetryResult::kStillBlocked;
  }
  if (reply_.get_bytes_since(reply_begin).starts_with('-')) {
    port_.record_failure(command.spec, reply_.get_bytes_since(reply_begin));
  }
  stop_blocking();
  finish_request(reply_begin);
  return RetryResult::kFinished;
}

Session::Resumer Session::suspend() {
  if (is_in_nested_command_) commands::throw_error("ERR Command not allowed inside a transaction");
  is_suspended_ = true;
  // A port lives as long as its worker's loop runs tasks.
  return [mailbox = port_.get_worker().get_loop().get_mailbox(), port = &port_,
          id = id_](ReplyFunction write_reply) {
    mailbox->post([port, id, write_reply = std::move(write_reply)]() mutable {
      if (Session* session = port->find_session(id)) session->resume(std::move(write_reply));
    });
  };
}

void Session::resume(ReplyFunction write_reply) {
  is_suspended_ = false;
  const std::size_t reply_begin = reply_.get_position();
  try {
    write_reply(*this, reply_);
  } catch (const commands::CommandError& error) {
    reply_.write_error(error.what());
  }
  finish_request(reply_begin);
  wake();
}

}  // namespace keelkv::server
