#include "simulation/command_checker.h"

#include <algorithm>

namespace keelkv::simulation {

Invocation CommandChecker::invoke(std::size_t group_index, bool is_write) {
  const GroupHistory& history = histories_[group_index];
  return {.group_index = group_index,
          .write_id = is_write ? fmt::format("w{}", ++write_count_) : "",
          .time = scheduler_.get_time(),
          .min_list_size = history.longest_list.size(),
          .min_consumed_count = history.consumed_count};
}

void CommandChecker::check_state(const Invocation& invocation, const GroupState& state,
                                 bool may_be_stale) {
  GroupHistory& history = histories_[invocation.group_index];
  check_list(history, state.list);
  std::vector<WriteId> enqueued = state.consumed;
  enqueued.insert(enqueued.end(), state.queue.begin(), state.queue.end());
  if (state.counter != state.list.size() || enqueued != state.list) {
    scheduler_.report_violation("a reply shows part of a write: {} listed, {} counted, {} enqueued",
                                state.list.size(), state.counter, enqueued.size());
  }
  if (!may_be_stale && state.list.size() < invocation.min_list_size) {
    scheduler_.report_violation("the primary shows {} writes after a reply showed {}",
                                state.list.size(), invocation.min_list_size);
  }
  if (!may_be_stale && state.consumed.size() < invocation.min_consumed_count) {
    scheduler_.report_violation("the primary shows {} consumed elements after replies implied {}",
                                state.consumed.size(), invocation.min_consumed_count);
  }
  history.consumed_count = std::max(history.consumed_count, state.consumed.size());
  if (invocation.write_id.empty()) return;
  history.last_write_time = std::max(history.last_write_time, invocation.time);
  if (state.list.empty() || state.list.back() != invocation.write_id) {
    scheduler_.report_violation("write {} does not see itself last", invocation.write_id);
  }
}

void CommandChecker::check_list(GroupHistory& history, const std::vector<WriteId>& list) {
  const auto [in_list, in_longest] = std::ranges::mismatch(list, history.longest_list);
  if (in_list != list.end() && in_longest != history.longest_list.end()) {
    scheduler_.report_violation("two replies show {} and {} at one index", *in_list, *in_longest);
  }
  for (const WriteId& write_id : std::ranges::subrange(in_list, list.end())) {
    check_applied(write_id);
    if (!listed_ids_.insert(write_id).second) {
      scheduler_.report_violation("write {} applied twice", write_id);
    }
    history.longest_list.push_back(write_id);
  }
}

void CommandChecker::check_token_reply(const Invocation& invocation, const GroupState& state) {
  if (first_token_replies_.try_emplace(invocation.write_id, state).first->second != state) {
    scheduler_.report_violation("the token of write {} gave two replies", invocation.write_id);
  }
}

void CommandChecker::check_consumption(const Invocation& invocation,
                                       const std::optional<WriteId>& write_id) {
  GroupHistory& history = histories_[invocation.group_index];
  if (!write_id) {
    // The queue was empty at some time after the invocation.
    history.consumed_count = std::max(history.consumed_count, invocation.min_list_size);
    return;
  }
  check_applied(*write_id);
  if (!history.delivered_ids.insert(*write_id).second) {
    scheduler_.report_violation("two consumers received {}", *write_id);
  }
  history.consumed_count = std::max(history.consumed_count, history.delivered_ids.size());
}

void CommandChecker::check_applied(const WriteId& write_id) {
  applied_ids_.insert(write_id);
  if (refused_ids_.contains(write_id)) {
    scheduler_.report_violation("refused write {} applied", write_id);
  }
}

void CommandChecker::check_refused(const WriteId& write_id) {
  refused_ids_.insert(write_id);
  if (applied_ids_.contains(write_id)) {
    scheduler_.report_violation("write {} was refused after it applied", write_id);
  }
}

bool CommandChecker::was_every_group_written_after(Duration time) const {
  return std::ranges::all_of(
      histories_, [time](const GroupHistory& history) { return history.last_write_time > time; });
}

}  // namespace keelkv::simulation
