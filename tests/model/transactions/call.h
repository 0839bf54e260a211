// The front's state machine for one request.
#pragma once

#include <set>

#include "model/transactions/cluster.h"

namespace keelkv::transaction_model {

// The state of the endpoint that serves a client. A router's next generation gets a new one.
struct Front {
  int generation = 0;
  std::int64_t attempt_number = 0;           // A Lamport counter, which starts from a skewed clock.
  std::array<int, kShardCount> seen_lsns{};  // A replica may answer once it has applied these.
};

// Identifies attempts, and tells the shards' timers which still have a front.
struct AttemptRegistry {
  int attempt_count = 0;
  std::set<int> active_ids;
};

struct CallResult {
  RequestStatus status = RequestStatus::kUnknown;
  std::uint64_t reply = 0;
  Verdict verdict = Verdict::kNone;
};

class Call : public std::enable_shared_from_this<Call> {
 public:
  Call(Cluster& cluster, AttemptRegistry& registry, std::shared_ptr<Front> front,
       const Request& request, int stamp, std::function<void(const CallResult&)> handle_result);

  void start_call();
  // Starts a request that a router has already sent to another endpoint.
  void start_resent_call();
  // Stops without a result, as if the process had crashed.
  void stop_call();

 private:
  using Step = void (Call::*)();

  bool has_bug(std::string_view name) const { return environment_.has_bug(name); }
  // Groups the keys by their shards in a map that may be stale.
  std::vector<KeyMask> split_keys(KeyMask key_mask) const;
  Message make_message(MessageType type, KeyMask key_mask) const;
  // Sends a message for each group, and continues with `next_step` once all have succeeded.
  void run_round(MessageType type, const std::vector<KeyMask>& groups, Step next_step);
  void record_reply(MessageType type, KeyMask key_mask, const Reply& reply);

  void probe_homes();
  void finish_probe();
  void start_attempt();
  void choose_home(KeyMask candidate_mask);
  void read_home();
  void validate_reads();
  void finish_reads();
  void execute_on_home();
  void handle_execute_reply(const Reply& reply);
  void handle_timeout();
  void retry_attempt(const Reply& refusal = {});
  void end_attempt();
  void finish_call(const CallResult& result);

  Cluster& cluster_;
  Environment& environment_;
  AttemptRegistry& registry_;
  const std::shared_ptr<Front> front_;
  const Request& request_;
  const int stamp_;
  const std::function<void(const CallResult&)> handle_result_;
  int watch_id_;
  const std::shared_ptr<bool> is_stopped_ = std::make_shared<bool>(false);
  bool must_probe_ = false;
  std::optional<std::uint64_t> probed_reply_;
  int retry_count_ = 0;
  std::optional<int> hinted_home_;
  bool is_forced_ = false;

  // These describe the present attempt.
  std::shared_ptr<bool> has_ended_ = std::make_shared<bool>(false);
  std::vector<KeyMask> part_masks_;
  Message execute_;  // Collects the participants' results.
  bool is_execute_sent_ = false;
  std::map<KeyMask, Position> read_positions_;
  std::size_t pending_reply_count_ = 0;
};

}  // namespace keelkv::transaction_model
