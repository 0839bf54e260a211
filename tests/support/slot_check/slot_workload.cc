#include "support/slot_check/slot_workload.h"

#include <fmt/format.h>

#include <algorithm>

#include "support/slot_check/linearizability.h"

namespace keelkv::slot_check {
namespace {

constexpr std::size_t kMinKeyCount = 3;
constexpr std::size_t kAnswersPerGroup = 80;
constexpr std::size_t kMaxAbandonedWriteCount = 3;

}  // namespace

bool KeyGroup::is_nearly_complete() const { return answered_count >= kAnswersPerGroup * 9 / 10; }

void SlotWorkload::start_audit() {
  is_auditing_ = true;
  for (auto& [hash_tag, slot] : slots_by_tag_) {
    for (KeyGroup& group : slot.groups) {
      std::vector<Command> commands;
      for (std::size_t key_index = 0; key_index < group.generator.get_key_count(); ++key_index)
        std::ranges::move(group.generator.make_full_read(key_index), std::back_inserter(commands));
      Request request = add_operation(group, {.commands = std::move(commands)});
      request.is_block = request.is_repeated = true;
      slot.repeated_requests.push_back(request);
      ++repeated_count_;
    }
  }
}

std::string SlotWorkload::find_violation(std::int64_t clock_tolerance_ms) {
  for (const auto& [hash_tag, slot] : slots_by_tag_) {
    for (const KeyGroup& group : slot.groups) {
      std::string violation = slot_check::find_violation(group.history, model_, clock_tolerance_ms);
      if (!violation.empty()) return violation;
    }
  }
  return "";
}

std::size_t SlotWorkload::count_operations(Outcome outcome) const {
  std::size_t count = 0;
  for (const auto& [hash_tag, slot] : slots_by_tag_) {
    for (const KeyGroup& group : slot.groups)
      count += std::ranges::count(group.history.operations, outcome, &Operation::outcome);
  }
  return count;
}

std::vector<std::string> SlotWorkload::draw_key_names(const std::string& prefix) {
  std::vector<std::string> names(kMinKeyCount + (spread_tags_.empty() ? 0 : draw_index(3)));
  for (std::size_t index = 0; index < names.size(); ++index) {
    if (!spread_tags_.empty()) names[index] = spread_tags_[draw_index(spread_tags_.size())];
    names[index] += prefix + std::to_string(index);
  }
  return names;
}

KeyGroup& SlotWorkload::get_current_group(const std::string& hash_tag) {
  std::deque<KeyGroup>& groups = slots_by_tag_[hash_tag].groups;
  if (groups.empty() || groups.back().answered_count >= kAnswersPerGroup ||
      groups.back().abandoned_write_count >= kMaxAbandonedWriteCount) {
    const std::uint64_t seed = random_();
    groups.emplace_back(seed, draw_key_names(fmt::format("{}{}:", hash_tag, groups.size())),
                        model_);
  }
  return groups.back();
}

Request SlotWorkload::add_operation(KeyGroup& group, Operation operation) {
  operation.start = make_timestamp();
  if (operation.is_write) {
    ++group.unknown_write_count;
    group.pending_write_indexes.insert(group.history.operations.size());
  }
  group.history.operations.push_back(std::move(operation));
  return {.group = &group, .operation_index = group.history.operations.size() - 1};
}

std::optional<Request> SlotWorkload::take_repeated_request(const std::string& hash_tag) {
  std::deque<Request>& requests = slots_by_tag_[hash_tag].repeated_requests;
  if (requests.empty()) return std::nullopt;
  Request request = std::move(requests.front());
  requests.pop_front();
  return request;
}

void SlotWorkload::finish_attempt(const std::string& hash_tag, Request request, Outcome outcome) {
  KeyGroup& group = *request.group;
  Operation& operation = request.get_operation();
  // A repetition would lack the watch.
  if (outcome == Outcome::kUnknown && !request.token.empty() && !request.is_repeated &&
      request.watched_count == 0) {
    request.is_repeated = true;
    ++repeated_count_;
  }
  if (request.is_repeated && outcome != Outcome::kAnswered) {
    // The refusal of one attempt says nothing about the others.
    slots_by_tag_[hash_tag].repeated_requests.push_back(std::move(request));
    return;
  }
  if (request.is_repeated) --repeated_count_;
  operation.outcome = outcome;
  operation.end = make_timestamp();
  if (outcome == Outcome::kAnswered) ++group.answered_count;
  if (!operation.is_write) return;
  group.pending_write_indexes.erase(request.operation_index);
  outcome == Outcome::kUnknown ? ++group.abandoned_write_count : --group.unknown_write_count;
  // An error may leave the token unused, and an earlier attempt on another path may still arrive.
  if (request.is_repeated && !request.is_block && operation.replies.back().is_error()) {
    group.history.operations.push_back(
        {.commands = operation.commands, .is_write = true, .start = operation.start});
  }
}

}  // namespace keelkv::slot_check
