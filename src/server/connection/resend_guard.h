#pragma once

#include <cstddef>

#include "server/executor/failure.h"
#include "server/executor/shard_channel.h"
#include "shard/reply_gate.h"

namespace keelkv::server {

class ClientConnection;

// Stock clients resend a request after MOVED or CLUSTERDOWN. They resend a block without its WATCH,
// and so lose updates, and a blocking pop with its whole timeout, and so can lose its element. This
// class gives those requests of one connection a reply after which no client resends them.
class ResendGuard {
 public:
  explicit ResendGuard(ClientConnection& connection) : connection_(connection) {}

  // A request between MULTI and EXEC has got the error reply at `reply_begin`. `failure` is null
  // unless it was refused.
  [[gnu::cold]] void handle_queuing_error(const Failure* failure, std::size_t reply_begin);

  // Call this before each attempt of EXEC, which clears the watches.
  void begin_block();
  // Call this before the first attempt of a blocking command that does not go to the primary.
  void begin_blocking_command(const ClientRequest& request);
  bool guards_request() const { return reply_kind_ != shard::ReplyKind::kPlain; }
  // Precondition: guards_request(). `failure` is null if the request was executed.
  void finish_request(const Failure* failure, std::size_t reply_begin);

  // Writes the reply of a request of `kind` that has ended with `failure`.
  void write_reply(shard::ReplyKind kind, const Failure& failure, resp::ReplyWriter& reply) const;

 private:
  // Returns whether a null reply may replace a refusal of the open block. With a token, it would
  // state that the token is unused.
  bool may_report_conflict() const;
  bool may_hide_refusal(const Failure& failure) const;

  ClientConnection& connection_;
  // These two describe the current request.
  shard::ReplyKind reply_kind_ = shard::ReplyKind::kPlain;
  bool has_hidden_refusal_ = false;
  MonotonicTime pop_start_time_;  // This is from the last request of the kind kTimedPop.
};

}  // namespace keelkv::server
