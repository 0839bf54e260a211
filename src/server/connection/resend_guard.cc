#include "server/connection/resend_guard.h"

#include "server/connection/client_connection.h"
#include "server/forwarding/blocking_timeout.h"

namespace keelkv::server {

using enum shard::ReplyKind;

bool ResendGuard::may_report_conflict() const {
  const CommandQueue* const queue = connection_.find_command_queue();
  return queue != nullptr && !connection_.get_watches().is_empty() &&
         (queue->flags & kHasToken) == 0;
}

bool ResendGuard::may_hide_refusal(const Failure& failure) const {
  if (!failure.is_retried() || !may_report_conflict() ||
      connection_.get_last_command()->has_flag(kNotQueued | kHasToken)) {
    return false;
  }
  if (failure.outcome != Outcome::kMoved || connection_.get_command_queue().has_hidden_refusal)
    return true;
  // The client learns of the redirection from its next WATCH. If that would succeed, because it has
  // another slot or a replica accepts it, each retry would get a conflict too.
  const WatchSet& watches = connection_.get_watches();
  const Slot watched_slot = get_key_slot(*watches.get_keys().begin());
  const bool is_replica_watch = connection_.is_read_only() && !connection_.uses_gateway() &&
                                !watches.is_invalid() &&
                                connection_.get_locator().owns_slot(watched_slot);
  return !is_replica_watch && failure.slot == watched_slot;
}

void ResendGuard::handle_queuing_error(const Failure* failure, std::size_t reply_begin) {
  CommandQueue& queue = connection_.get_command_queue();
  if (queue.has_visible_error || failure == nullptr || !may_hide_refusal(*failure)) {
    queue.has_visible_error = true;
    return;
  }
  queue.has_rejected_command = queue.has_hidden_refusal = true;
  connection_.get_reply().truncate(reply_begin);
  connection_.get_reply().write_simple_string("QUEUED");
}

void ResendGuard::begin_block() {
  reply_kind_ = may_report_conflict() ? kWatchedBlock : kPlain;
  has_hidden_refusal_ = guards_request() && connection_.get_command_queue().has_hidden_refusal;
}

void ResendGuard::begin_blocking_command(const ClientRequest& request) {
  if (connection_.find_command_queue() != nullptr ||
      !is_timed_pop(*request.spec, request.arguments))
    return;
  reply_kind_ = kTimedPop;
  pop_start_time_ = connection_.get_port_executor().read_clock();
}

void ResendGuard::finish_request(const Failure* failure, std::size_t reply_begin) {
  if (connection_.is_blocked()) return;
  const shard::ReplyKind kind = std::exchange(reply_kind_, kPlain);
  resp::ReplyWriter& reply = connection_.get_reply();
  if (std::exchange(has_hidden_refusal_, false)) {
    reply.truncate(reply_begin);
    reply.write_null_array();
  } else if (failure != nullptr && failure->is_retried() && reply.has_error_at(reply_begin)) {
    reply.truncate(reply_begin);
    write_reply(kind, *failure, reply);
    if (kind == kTimedPop) return;
  }
  connection_.get_output().get_gate().set_reply_kind(reply_begin, kind);
}

void ResendGuard::write_reply(shard::ReplyKind kind, const Failure& failure,
                              resp::ReplyWriter& reply) const {
  if (kind == kWatchedBlock && failure.is_retried()) return reply.write_null_array();
  const bool is_late_pop =
      kind == kTimedPop && failure.is_retried() &&
      connection_.get_port_executor().read_clock() - pop_start_time_ >= kMaxRedirectedPopDelay;
  is_late_pop ? reply.write_error(kInterruptedPopError) : failure.write_reply(reply);
}

}  // namespace keelkv::server
