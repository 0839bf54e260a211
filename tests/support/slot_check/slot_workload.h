// Checks that concurrent requests for several keys are linearizable together, which is strict
// serializability, and that each gets a reply. It performs no I/O, so the simulator and
// tests/tools/slot_checker both use it.
#pragma once

#include <functional>
#include <map>

#include "support/slot_check/command_generator.h"

namespace keelkv::slot_check {

// A set of keys that clients use for a short time, so that the search for an order stays small.
struct KeyGroup {
  KeyGroup(std::uint64_t seed, std::vector<std::string> key_names, SequentialModel& model)
      : generator(seed, std::move(key_names), model, history.deadlines) {}

  // Returns whether the clients will turn to another group after a few more replies.
  bool is_nearly_complete() const;

  SlotHistory history;
  CommandGenerator generator;
  std::size_t answered_count = 0;
  // The first count includes the writes that are still in flight, and the second does not.
  std::size_t unknown_write_count = 0;
  std::size_t abandoned_write_count = 0;
  // These are the indexes in `history.operations` of the writes that are in flight.
  std::set<std::size_t> pending_write_indexes;
};

// Says how an operation of a history is sent.
struct Request {
  Operation& get_operation() const { return group->history.operations[operation_index]; }

  KeyGroup* group = nullptr;
  std::size_t operation_index = 0;
  // This many leading commands have been answered after WATCH, and are not sent again.
  std::size_t watched_count = 0;
  bool is_block = false;
  std::string token = {};
  // Such a request is sent again until it is answered.
  bool is_repeated = false;
};

// Represents the state that all SlotClients share.
class SlotWorkload {
 public:
  // `read_time` returns the true Unix time.
  SlotWorkload(std::uint64_t seed, std::function<UnixMilliseconds()> read_time)
      : random_(seed), read_time_(std::move(read_time)) {}

  // Without this call, a request that is refused memory or log space is a violation.
  void allow_refused_reservations() { allows_refused_reservations_ = true; }
  // Gives each key one of `hash_tags`, which include their braces. A client's own tag then only
  // names the groups that it shares with others.
  void spread_keys(std::vector<std::string> hash_tags) { spread_tags_ = std::move(hash_tags); }
  // From now on, the clients only read each key that they have used, until is_audit_complete().
  void start_audit();
  bool is_audit_complete() const { return is_auditing_ && repeated_count_ == 0; }
  // Returns a report about the first history that is not linearizable, or an empty string.
  std::string find_violation(std::int64_t clock_tolerance_ms);
  std::size_t count_operations(Outcome outcome) const;

  // --- For SlotClient ---

  bool is_auditing() const { return is_auditing_; }
  bool allows_refused_reservations() const { return allows_refused_reservations_; }
  std::size_t draw_index(std::size_t count) { return random_() % count; }
  Timestamp make_timestamp() { return {++sequence_, read_time_()}; }
  KeyGroup& get_current_group(const std::string& hash_tag);
  Request add_operation(KeyGroup& group, Operation operation);
  std::optional<Request> take_repeated_request(const std::string& hash_tag);
  // Records the outcome of one attempt. The replies of an answered operation are already stored.
  void finish_attempt(const std::string& hash_tag, Request request, Outcome outcome);

 private:
  struct SlotState {
    std::deque<KeyGroup> groups;
    std::deque<Request> repeated_requests;
  };

  std::vector<std::string> draw_key_names(const std::string& prefix);

  std::mt19937_64 random_;
  const std::function<UnixMilliseconds()> read_time_;
  SequentialModel model_;
  std::map<std::string, SlotState> slots_by_tag_;
  std::vector<std::string> spread_tags_;
  std::uint64_t sequence_ = 0;
  // This counts the repeated requests that are queued or in flight.
  std::size_t repeated_count_ = 0;
  bool is_auditing_ = false;
  bool allows_refused_reservations_ = false;
};

}  // namespace keelkv::slot_check
