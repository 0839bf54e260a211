// This file defines the front of one transaction across shards. Performs no I/O. Not thread-safe.
// See docs/contributors/transactions.md.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <map>

#include "server/cross_shard/transaction_plan.h"
#include "server/endpoint/channel_call.h"

namespace keelkv::server::cross_shard {

struct FrontState;

// Makes attempts until one has a result. Each plans the request anew, prepares or reads the parts,
// and executes on the home. It may abort an attempt only before that, or after a definite refusal.
class TransactionCall final : public ChannelCall {
 public:
  // A script may reveal further undeclared keys this often, while it keeps using the earlier ones.
  static constexpr int kMaxUndeclaredRoundCount = 8;

  // `has_lost_watch` returns whether a watch of the client may have missed a change.
  TransactionCall(Context context, TransactionRequest request,
                  std::function<bool()> has_lost_watch = nullptr);
  // Ends the attempt, whose locks would otherwise wait for the timers of their shards.
  ~TransactionCall() override;

  void start() override;
  void handle_tick() override;
  // Ends the call without an effect, unless the home has executed it already.
  void withdraw();
  // Returns whether the call has ended that way. Its reply is then empty.
  bool is_withdrawn() const { return is_withdrawn_; }
  // With `may_probe_again`, the call has then had no effect, and its reply is empty.
  bool has_exceeded_export_limit() const { return has_exceeded_export_limit_; }

 private:
  enum class Phase : std::uint8_t {
    kIdle,       // No part has locks.
    kPreparing,  // The attempt may be aborted.
    kExecuting,  // Only the home knows whether it commits.
  };

  struct Attempt {
    AttemptId id;
    TransactionPlan plan;
    bool takes_locks = true;
    bool is_given_up = false;  // A part that is prepared after this is aborted at once.
    std::optional<MonotonicTime> start_time;  // The parts that may not wait have been sent.
    std::optional<MonotonicTime> first_lock_time;
    Duration first_part_duration{};
    // These three have an element for each part.
    std::vector<PartResult> results;
    std::vector<bool> is_pending;
    std::vector<bool> may_have_lock;
    std::optional<Failure> failure;
    bool has_broken_watch = false;
  };

  MonotonicTime read_clock() const;
  Duration get_lock_hold_timeout() const;
  Duration get_resolve_timeout() const;
  Duration& get_last_execute_duration() const;
  HomeRank get_rank(std::string_view key, MonotonicTime now) const;

  void update_age();
  void record_shard_time(const PartResult& result);
  void start_attempt();
  void look_up_token();
  void prepare_scripts();
  void send_parts();
  void send_part(std::size_t index, bool holds_no_locks);
  void handle_part_reply(std::size_t index, InternalReply& reply);
  // Returns true if the next attempt should have the part's shard as its home.
  bool try_make_home(std::size_t index);
  void handle_part_failure(std::size_t index, Failure failure);
  void handle_part_refusal(std::size_t index);
  void handle_large_key(const std::string& key, HomeRank rank);
  void check_exported_bytes();
  void refuse_exports(std::string_view cause);
  void reserve_reply_copies();
  void give_up_attempt();
  void finish_parts();
  // Ends the call, or starts the next attempt. Precondition: the attempt has been given up.
  void retry_or_fail();
  // Drops the unanswered requests, and aborts the attempt unless EXECUTE has been sent.
  void cancel_round();
  void finish_withdrawal();
  void finish_request(InternalReply reply);

  void send_execute_request();
  void handle_execute_reply();
  void handle_home_refusal(const ExecuteResult& result);
  void raise_reservation(Slot slot, std::uint64_t needed_bytes);
  // Returns false if the last run has named all undeclared keys.
  bool try_drop_unused_keys();
  void update_undeclared_keys(const ExecuteResult& result);
  std::vector<Slot> list_locked_slots() const;

  void validate_reads();
  void merge_read_replies();

  FrontState& front_;
  const TransactionRequest request_;
  const std::function<bool()> has_lost_watch_;
  const MonotonicTime deadline_;
  Phase phase_ = Phase::kIdle;
  Attempt attempt_;
  InternalReply reply_;
  // This covers the large replies of the attempt's parts, and their copies.
  MemoryReservation reply_memory_{context_.client.memory_budget, MemoryUse::kRead};

  // The earlier attempts have left these.
  std::optional<AttemptId> age_;
  std::map<std::string, HomeRank, std::less<>> ranks_;
  std::vector<std::string> undeclared_keys_;
  absl::flat_hash_set<std::string> unused_keys_;  // The last run has not named these of them.
  std::optional<std::string> contended_key_;      // Its part is prepared first.
  std::optional<std::string> awaited_key_;  // The next attempt waits until nothing holds this.
  // The request ends with this, unless its token has a stored reply.
  std::optional<Failure> verdict_;
  absl::flat_hash_map<ShardIndex, std::uint64_t> growth_bytes_;
  int optimistic_attempt_count_ = 0;  // This many may still follow.
  int undeclared_round_count_ = 0;    // This restarts when unused keys are dropped.
  int timeout_count_ = 0;
  int cancellation_count_ = 0;
  int stale_count_ = 0;
  bool awaits_tick_ = false;
  bool is_withdrawing_ = false;
  bool is_withdrawn_ = false;
  bool has_exceeded_export_limit_ = false;
};

}  // namespace keelkv::server::cross_shard
