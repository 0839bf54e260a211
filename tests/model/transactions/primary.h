// A shard's primary in one term: its log, its reply gate and its memory.
#pragma once

#include <memory>

#include "model/transactions/environment.h"
#include "model/transactions/messages.h"

namespace keelkv::transaction_model {

enum class Ownership { kNone, kImporting, kOwned, kFrozen };

struct Receipt {
  int stamp = 0;
  std::uint64_t reply = 0;
};

// Holds all that moves with a slot.
struct Slot {
  const Decision* find_decision(int attempt_id) const;

  Ownership ownership = Ownership::kNone;
  int move_count = 0;
  Value value;
  std::int64_t floor = 0;
  std::vector<Decision> decisions;
  std::vector<Receipt> receipts;
  TokenReplies token_replies;
};

struct Lock {
  // Returns the changes that `decision` commits here, which are none for a duplicate lock.
  std::optional<Effects> get_committed_effects(const Decision& decision,
                                               const Environment& environment) const;

  Attempt attempt;
  Part part;
  const Request* request = nullptr;
  KeyMask shared_mask = 0;
  KeyMask exclusive_mask = 0;
  std::optional<Effects> effects;  // Has the dry run's changes, unless the keys are exported.
  Verdict verdict = Verdict::kNone;
};

// The state of a shard after one record.
struct State {
  Values get_values() const;
  KeyMask get_owned_mask() const;
  KeyMask get_exclusive_mask() const;
  KeyMask get_locked_mask() const;
  void add_cause(const Position& cause);

  std::array<Slot, kKeyCount> slots;
  std::vector<Lock> locks;
  std::array<Path, kClientCount> fences{};
  std::array<int, kShardCount> cause_lsns{};
  // These describe the record itself.
  int time = 0;
  KeyMask released_mask = 0;
  KeyMask ring_mask = 0;  // Its entries in the ring of changed keys.
};

class Primary {
 public:
  Primary(Environment& environment, int shard, int term, std::vector<State> log);

  // Deposes this primary, which keeps running, and returns the next one. That may lack the
  // uncommitted records.
  std::unique_ptr<Primary> fail_over();
  bool is_deposed() const { return is_deposed_; }

  Environment& get_environment() const { return environment_; }
  const std::vector<State>& get_log() const { return log_; }
  const State& get_state() const { return log_.back(); }
  const State& get_committed_state() const { return log_[commit_lsn_]; }
  int get_commit_lsn() const { return commit_lsn_; }
  Position get_position() const { return {shard_, term_, static_cast<int>(log_.size()) - 1}; }

  // Invalidates the references to all states.
  State& append_record();
  // Applies the part of `effects` that is in `key_mask` to the last record.
  void apply_effects(const Effects& effects, KeyMask key_mask);
  // Logs the expiry of those keys of `key_mask` that are past their deadline.
  void expire_keys(KeyMask key_mask);
  KeyMask get_expired_mask(KeyMask key_mask) const;
  // Breaks the watches and the optimistic reads of a slot that arrives or leaves.
  void handle_slot_move(int slot);

  // Replies once the log has committed up to its present end, and the lease is confirmed.
  void gate_reply(const Message& message, Reply reply);
  void send_reply_now(const Message& message, Reply reply) const;

  int watch_keys(KeyMask key_mask);
  bool is_watch_intact(int watch_id, KeyMask key_mask) const;

  // Records the keys for which `message` waits, until its resend or for 150 time units.
  void set_waiting(const Message& message, bool is_waiting);
  bool has_older_waiter(const Message& message) const;

  void start_ring();
  void stop_ring() { ring_start_lsn_.reset(); }
  bool has_changed_since(const Position& position, KeyMask key_mask) const;

  bool is_out_of_memory = false;
  KeyMask hot_mask = 0;

 private:
  struct GatedReply {
    std::function<void(const Reply&)> send_reply;
    Reply reply;
  };

  struct Waiter {
    KeyMask key_mask = 0;
    int end_time = 0;
  };

  void commit_records(int lsn);
  void note_changes(KeyMask key_mask);

  Environment& environment_;
  const int shard_;
  const int term_;
  std::vector<State> log_;
  int commit_lsn_;
  bool is_deposed_ = false;
  std::vector<GatedReply> gated_replies_;
  std::map<int, Waiter> waiters_;           // By the request's index.
  std::map<int, KeyMask> unchanged_masks_;  // By watch ID.
  std::optional<int> ring_start_lsn_;       // The ring has every change after it.
};

}  // namespace keelkv::transaction_model
