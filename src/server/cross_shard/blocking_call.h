// This file defines the front of a pop or a blocking stream read whose keys may be on several
// shards. Performs no I/O. Not thread-safe. See docs/contributors/transactions.md.
#pragma once

#include "server/cross_shard/await_messages.h"
#include "server/cross_shard/transaction_call.h"

namespace keelkv::server::cross_shard {

// Asks the shards which key is ready, and only then runs the command as a transaction. That of a
// pop has its home at the ready key, and omits the later ones. A null reply always comes from a
// transaction on all keys.
class BlockingCall final : public ChannelCall {
 public:
  struct Client {
    std::function<bool()> is_leaving;
    // While this is true, the call has taken nothing and can be destroyed. `resolved_request` is
    // not empty once, if the command has had the ID `$`.
    std::function<void(bool is_blocked, std::string_view resolved_request)> set_blocked;
    // The call has ended without an effect, and the connection closes without its reply.
    std::function<void()> abandon;
    std::optional<Duration> late_pop_margin;  // See ClientConnection::find_late_pop_margin().
    Duration elapsed_time{};                  // The command has waited this long in a router.
  };

  // Returns whether the call suits a command outside a block and without a token.
  static bool accepts_command(const commands::CommandSpec& spec, commands::Arguments arguments);

  BlockingCall(Context context, Client client, const commands::CommandSpec& spec,
               commands::Arguments arguments);
  ~BlockingCall() override { cancel_waits(); }

  void start() override;
  void handle_tick() override;
  // Precondition: the call is blocked.
  void unblock(const std::optional<Failure>& failure) override;

 private:
  enum class Phase : std::uint8_t { kStarting, kProbing, kWaiting, kExecuting, kFinished };

  using KeyPositions = std::vector<std::uint32_t>;

  bool is_stream_read() const { return (spec_.categories & commands::kStreamCategory) != 0; }
  bool is_multi_pop() const { return spec_.keys.count_index != 0; }
  MonotonicTime read_clock() const;
  std::string& get_stream_id(std::size_t position);
  // Returns false if the command is invalid, which its transaction then reports.
  bool parse_arguments();
  bool must_abandon() const;
  bool is_overdue() const;
  bool may_probe_again() const;

  // Starts a round of AWAIT requests, of which only the first to be ready counts if they block.
  void ask_shards(Phase phase);
  void send_await_request(KeyPositions positions);
  void handle_await_reply(const KeyPositions& positions, const InternalReply& reply);
  void finish_probe();
  void cancel_waits();
  void start_waiting();
  void refresh_origin();

  // Runs the command on its keys up to `ready_position`, or else on all.
  void start_transaction(std::optional<std::uint32_t> ready_position, bool is_final);
  std::vector<std::string> make_arguments(std::size_t key_count) const;
  void handle_transaction_reply(InternalReply& reply, bool is_final);
  void abandon();
  void finish(InternalReply reply);

  const Client client_;
  const commands::CommandSpec& spec_;
  std::vector<std::string> arguments_;
  commands::KeyIndexes key_indexes_;  // These are the keys from which the command can take.
  std::string group_;
  const MonotonicTime start_time_ = read_clock() - client_.elapsed_time;
  MonotonicTime deadline_ = start_time_;
  Phase phase_ = Phase::kStarting;
  int repeated_probe_count_ = 0;  // This many transactions have exceeded the limit of exports.
  bool has_valid_arguments_ = false;
  bool has_blocked_ = false;
  bool is_late_ = false;  // The transaction may only find the keys empty.

  // The key is the position of the request's first key.
  std::map<std::uint32_t, InternalRequestSender::RequestId> pending_waits_;
  MonotonicTime last_refresh_time_ = start_time_;
  std::optional<std::uint32_t> ready_position_;
  std::string unresolved_request_;  // It is empty unless the command has the ID `$`.
  bool may_skip_entries_ = false;

  // A transaction cannot be destroyed inside its own callback.
  std::unique_ptr<TransactionCall> transaction_;
  std::unique_ptr<TransactionCall> previous_transaction_;
};

}  // namespace keelkv::server::cross_shard
