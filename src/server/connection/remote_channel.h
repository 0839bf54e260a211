// This file defines the channel of a connection whose data commands may execute on another worker
// or node: a GatewayClient for a site address, and an EndpointChannel for an endpoint.
#pragma once

#include <optional>
#include <string>

#include "base/clock.h"
#include "base/memory_budget.h"
#include "base/types.h"
#include "server/executor/command_queue.h"
#include "server/executor/failure.h"
#include "server/executor/session_row.h"
#include "server/executor/shard_channel.h"

namespace keelkv::server {

class ClientConnection;

inline constexpr std::uint64_t kMaxAnnouncedReplyBytes = std::uint64_t{1} << 40;
inline constexpr std::string_view kReplyTooLargeError =
    "-OOM the reply would exceed 'maxmemory'; nothing was changed\r\n";

enum class ReplyKind : std::uint8_t {
  kRead,
  // Its connection holds removed data, and stays connected, so even a small one is checked.
  kProtectedRead,
  kWrite,  // The primary has decided that it fits, and nothing may discard it.
};

// Precedes the first part of a reply, which has `part_bytes` and will be appended to `buffer`.
// Returns false if `budget`, which may be null, has no room for the whole reply.
bool try_reserve_reply(MemoryBudget* budget, std::string& buffer, std::size_t part_bytes,
                       std::uint64_t following_bytes, ReplyKind kind);
// Returns whether `budget` would have room for the reply if all other holders released theirs.
bool may_ever_fit_reply(const MemoryBudget* budget, std::uint64_t reply_bytes);
// Reserves the reply of a write that has yet to commit, in `memory`. Returns the answer to
// Progress::kNeedsReplyMemory.
Outcome reserve_write_reply(MemoryBudget* budget, std::uint64_t reply_bytes,
                            std::unique_ptr<MemoryReservation>& memory);

// Keeps each request that it takes until it has passed the reply to the connection's
// PendingRequests, in the order of the requests.
class RemoteChannel : public ShardChannel {
 public:
  explicit RemoteChannel(ClientConnection& client) : client_(client) {}
  RemoteChannel(const RemoteChannel&) = delete;
  RemoteChannel& operator=(const RemoteChannel&) = delete;

  // --- For the dispatch of a request ---

  // Returns whether `request` must stay in the input: because a window is full, or because it
  // executes on the connection and must not overtake the unanswered requests.
  virtual bool must_wait(const ClientRequest& request) = 0;
  // Returns whether the next request waits for room on a link, or because of overload.
  virtual bool is_waiting_for_link() const = 0;
  // Returns whether a request outside MULTI, or an EXEC, belongs on a primary.
  virtual bool accepts_request(const commands::CommandSpec& spec) = 0;
  // Follows the connection's last step for a request that submit_request() has taken. It may
  // execute the request at once, and then advances `now`.
  virtual void start_request(const ClientRequest& request, MonotonicTime& now) = 0;

  // --- For the connection ---

  // Returns whether no request of the connection uses the data of its port's copy.
  virtual bool only_forwards() const = 0;
  virtual void prefetch_state() const = 0;
  // Ends a turn of the connection.
  virtual void finish_turn() = 0;
  // Sends the new requests and grants credit. Call it after each turn and each wakeup.
  virtual void flush(bool is_output_full) = 0;
  // Returns whether the oldest request waits for a key on the primary.
  virtual bool is_blocked() const = 0;
  // Returns whether an unanswered request is a blocking command, which may have taken an element.
  virtual bool has_blocking_request() const = 0;
  // Returns whether it is certain that the oldest will take no element, because the client is
  // leaving.
  virtual bool is_abandoned() const = 0;
  // See ShardExecutor::unblock(). Precondition: is_blocked().
  virtual void unblock(std::optional<Failure> failure) = 0;
  virtual void free_empty_buffers() = 0;
  virtual std::size_t get_buffered_bytes() const = 0;

  // Appends the requests that execute `queue` on a primary, from MULTI to EXEC, to `bytes`.
  static void encode_block(const CommandQueue& queue, std::string& bytes);

  // The timeout in the bytes of the oldest blocking command counts from this time.
  MonotonicTime get_timeout_start_time() const { return timeout_start_time_; }

 protected:
  static bool is_forwarded(const commands::CommandSpec& spec) {
    return spec.handler != nullptr || spec.has_flag(kHasToken);
  }
  static bool is_transaction_command(const commands::CommandSpec& spec) {
    return (spec.categories & commands::kTransactionCategory) != 0;
  }
  // Returns whether the block is a SplitBlock.
  static bool must_split(const CommandQueue& queue);

  // Returns whether the request may follow unanswered ones.
  bool keeps_order(const commands::CommandSpec& spec) const {
    return is_forwarded(spec) || keeps_order_without_keyspace(spec);
  }
  // Returns whether the EXEC of the open block belongs on a primary.
  bool accepts_block() const;
  // Returns false after writing the refusal of a block that the user may not execute.
  bool check_block(const CommandQueue& queue);
  // Returns whether the primary must report the keys that the command or block reads.
  bool is_tracked_script(const commands::CommandSpec& spec) const;
  bool has_tracked_script(const CommandQueue& queue) const;
  // The connection's own record of a WATCH only shows that one is in effect. Returns the keys that
  // it omits.
  commands::Arguments record_watch(commands::Arguments arguments);

  // The oldest blocking command starts to use its timeout, of which `elapsed_time` has passed.
  void start_blocking_timeout(Duration elapsed_time = {});
  // Returns the bytes with which that command keeps its deadline, unless they are `command_bytes`.
  // Sets `is_probe` if they are those of make_probe_if_overdue().
  std::optional<std::string> deduct_elapsed_time(std::string_view command_bytes, bool& is_probe,
                                                 UnixMilliseconds now_ms);
  Duration get_blocking_duration() const;
  // Returns the reply of a pop whose probe has got `probe_reply`.
  std::string make_probed_pop_reply(std::string_view probe_reply) const;
  MemoryBudget* get_memory_budget() const;
  ReplyKind get_read_kind() const;

  ClientConnection& client_;

 private:
  bool keeps_order_without_keyspace(const commands::CommandSpec& spec) const;

  // The timeout in the bytes of the oldest blocking command counts from this time.
  MonotonicTime timeout_start_time_;
  MonotonicTime blocking_start_time_;  // Its original timeout counts from this time.
};

}  // namespace keelkv::server
