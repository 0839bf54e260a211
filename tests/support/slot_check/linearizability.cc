// This is the depth-first search of Wing and Gong, with Lowe's memoization. A state consists of the
// ordered operations, the digest of the model and the deadlines that have passed.
#include "support/slot_check/linearizability.h"

#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>

#include <algorithm>
#include <limits>

namespace keelkv::slot_check {
namespace {

constexpr std::size_t kMaxStateCount = 1'000'000;
constexpr Timestamp kEndOfTime{UINT64_MAX, std::numeric_limits<UnixMilliseconds>::max()};

std::string describe_operation(const Operation& operation) {
  std::string text =
      fmt::format("sent {} at {} ms, ", operation.start.sequence, operation.start.time_ms);
  text += operation.outcome == Outcome::kAnswered
              ? fmt::format("answered {} at {} ms", operation.end.sequence, operation.end.time_ms)
              : "outcome unknown";
  if (operation.may_be_stale) text += ", may be stale";
  for (const std::size_t index : operation.predecessor_indexes)
    text += fmt::format(", after #{}", index);
  for (std::size_t index = 0; index < operation.commands.size(); ++index) {
    text += fmt::format("\n    {:?}", fmt::join(operation.commands[index], " "));
    if (index < operation.replies.size())
      text += " -> " + resp::format_reply(operation.replies[index]);
  }
  return text;
}

class OrderSearch {
 public:
  OrderSearch(const SlotHistory& history, SequentialModel& model, std::int64_t clock_tolerance_ms)
      : operations_(history.operations),
        model_(model),
        clock_tolerance_ms_(clock_tolerance_ms),
        is_ordered_(operations_.size()) {
    // A new deadline counts as reached one millisecond before a stored one expires.
    for (const UnixMilliseconds deadline : history.deadlines)
      times_.insert(times_.end(), {deadline, deadline + 1});
    times_.push_back(kEndOfTime.time_ms);
    for (std::size_t index = 0; index < operations_.size(); ++index) {
      const Operation& operation = operations_[index];
      if (operation.outcome == Outcome::kAnswered) answered_indexes_.push_back(index);
      if (operation.outcome == Outcome::kUnknown && operation.is_write)
        unknown_indexes_.push_back(index);
    }
    std::ranges::sort(answered_indexes_, {},
                      [this](std::size_t index) { return operations_[index].end.sequence; });
  }

  // Returns whether the present order can be completed. Restores the state before it returns.
  bool complete_order() {
    if (is_exhausted() ||
        !visited_states_.emplace(is_ordered_, model_.compute_digest(), time_index_).second)
      return false;
    const std::size_t order_size = order_.size();
    append_matching_reads();
    if (count_ordered_replies() > longest_reply_count_) {
      longest_reply_count_ = count_ordered_replies();
      longest_order_ = order_;
    }
    const auto continues_with = [this](std::size_t index) { return try_write(index); };
    const bool is_complete = count_ordered_replies() == answered_indexes_.size() ||
                             std::ranges::any_of(answered_indexes_, continues_with) ||
                             try_next_time() ||
                             std::ranges::any_of(unknown_indexes_, continues_with);
    truncate_order(order_size);
    return is_complete;
  }

  std::string describe_failure() const {
    std::string text = is_exhausted() ? "the search for an order of the operations is too large"
                                      : "no order of the operations explains their replies";
    const auto append_operation = [&](std::size_t index) {
      text += fmt::format("\n  #{} {}", index, describe_operation(operations_[index]));
    };
    text += "\nThe longest valid order is:";
    std::ranges::for_each(longest_order_, append_operation);
    text += "\nThe other operations are:";
    for (const std::vector<std::size_t>* indexes : {&unknown_indexes_, &answered_indexes_}) {
      for (const std::size_t index : *indexes) {
        if (std::ranges::count(longest_order_, index) == 0) append_operation(index);
      }
    }
    return text;
  }

 private:
  bool is_exhausted() const { return visited_states_.size() == kMaxStateCount; }

  std::size_t count_ordered_replies() const {
    return order_.size() -
           std::ranges::count_if(unknown_indexes_,
                                 [this](std::size_t index) -> bool { return is_ordered_[index]; });
  }

  // Returns the earliest end of an answered operation that is not ordered yet.
  Timestamp find_next_end() const {
    const auto next = std::ranges::find_if(
        answered_indexes_, [this](std::size_t index) { return !is_ordered_[index]; });
    return next == answered_indexes_.end() ? kEndOfTime : operations_[*next].end;
  }

  bool may_be_next(std::size_t index) const {
    const Operation& operation = operations_[index];
    const auto is_ordered = [this](std::size_t other) -> bool { return is_ordered_[other]; };
    if (is_ordered(index) || !std::ranges::all_of(operation.predecessor_indexes, is_ordered))
      return false;
    return operation.may_be_stale || operation.start.sequence < find_next_end().sequence;
  }

  // Returns the index of the earliest time that `operation` may see.
  std::size_t find_min_time_index(const Operation& operation) const {
    if (operation.may_be_stale) return 0;
    return std::ranges::upper_bound(times_, operation.start.time_ms - clock_tolerance_ms_) -
           times_.begin() - 1;
  }

  // Returns false as soon as a reply of the model differs from the recorded one.
  bool execute_at(const Operation& operation, std::size_t time_index) {
    for (std::size_t index = 0; index < operation.commands.size(); ++index) {
      const resp::Reply reply =
          model_.execute_command(operation.commands[index], times_[time_index]);
      if (index < operation.replies.size() && reply != operation.replies[index]) return false;
    }
    return true;
  }

  // Each operation reads the time somewhere between its start and its end, so the next one in the
  // order may have an earlier time. That must not be visible: once a reply or the effect of a write
  // has shown that a deadline has passed, it has for all later operations.
  bool execute_operation(const Operation& operation) {
    const std::size_t own_time_index = find_min_time_index(operation);
    if (own_time_index <= time_index_) return execute_at(operation, time_index_);
    const auto compute_live_digest = [&]() -> std::uint64_t {
      if (!operation.is_write) return 0;
      const Lsn write_savepoint = model_.get_savepoint();
      model_.delete_expired_data(times_[own_time_index] + 1);
      const std::uint64_t digest = model_.compute_digest();
      model_.roll_back_to(write_savepoint);
      return digest;
    };
    const Lsn savepoint = model_.get_savepoint();
    if (!execute_at(operation, own_time_index)) return false;
    const std::uint64_t own_digest = compute_live_digest();
    model_.roll_back_to(savepoint);
    return execute_at(operation, time_index_) && compute_live_digest() == own_digest;
  }

  void append_to_order(std::size_t index) {
    is_ordered_[index] = true;
    order_.push_back(index);
  }

  void truncate_order(std::size_t size) {
    for (; order_.size() > size; order_.pop_back()) is_ordered_[order_.back()] = false;
  }

  // A read changes nothing, so ordering it as early as possible excludes no order.
  void append_matching_reads() {
    const Lsn savepoint = model_.get_savepoint();
    for (const std::size_t index : answered_indexes_) {
      if (operations_[index].is_write || !may_be_next(index)) continue;
      if (execute_operation(operations_[index])) append_to_order(index);
      model_.roll_back_to(savepoint);
    }
  }

  bool try_write(std::size_t index) {
    if (!operations_[index].is_write || !may_be_next(index)) return false;
    const Lsn savepoint = model_.get_savepoint();
    append_to_order(index);
    const bool is_complete = execute_operation(operations_[index]) && complete_order();
    truncate_order(order_.size() - 1);
    model_.roll_back_to(savepoint);
    return is_complete;
  }

  bool try_next_time() {
    if (times_[time_index_ + 1] - clock_tolerance_ms_ > find_next_end().time_ms) return false;
    ++time_index_;
    const bool is_complete = complete_order();
    --time_index_;
    return is_complete;
  }

  const std::deque<Operation>& operations_;
  SequentialModel& model_;
  const std::int64_t clock_tolerance_ms_;
  // No reply changes between two of these times.
  std::vector<UnixMilliseconds> times_{1};
  std::vector<std::size_t> answered_indexes_;  // These are in the order of their replies.
  std::vector<std::size_t> unknown_indexes_;

  std::vector<std::size_t> order_;
  std::vector<bool> is_ordered_;
  std::size_t time_index_ = 0;
  absl::flat_hash_set<std::tuple<std::vector<bool>, std::uint64_t, std::size_t>> visited_states_;
  std::vector<std::size_t> longest_order_;
  std::size_t longest_reply_count_ = 0;
};

}  // namespace

std::string find_violation(const SlotHistory& history, SequentialModel& model,
                           std::int64_t clock_tolerance_ms) {
  OrderSearch search(history, model, clock_tolerance_ms);
  return search.complete_order() ? "" : search.describe_failure();
}

}  // namespace keelkv::slot_check
