#include "log/client/recovery_conflict.h"

#include <algorithm>
#include <functional>

#include "base/injection.h"

namespace keelkv::log {
namespace {

using Outcome = RecoveryConflict::Outcome;
using Reports = std::span<const NodeReport>;

Epoch get_followed_epoch(const NodeReport& report) { return report.status->state.followed_epoch; }

Epoch get_end_epoch(const NodeReport& report) { return report.status->end.epoch; }

const Member* find_member(const NodeReport& reporter, std::string_view node_name) {
  const Membership& membership = reporter.status->state.membership;
  const std::optional<std::size_t> index = find_member_index(membership, node_name);
  return index ? &membership[*index] : nullptr;
}

bool is_obsolete_for(const NodeReport& node, const NodeReport& other) {
  const Member* member = find_member(other, node.node_name);
  return member != nullptr && has_obsolete_data(*member, *node.status);
}

// Returns true if `other` knows a commit of a forced recovery that `node` has never heard of.
bool has_missed_recovery_of(const NodeReport& node, const NodeReport& other) {
  for (std::size_t index = 0; index < kMemberCount; ++index) {
    const Epoch epoch = other.status->state.membership[index].discard_epoch;
    if (epoch > node.status->state.membership[index].discard_epoch &&
        epoch <= other.status->latest_commit.epoch) {
      return true;
    }
  }
  return false;
}

// Returns true if `other` follows a forced recovery whose log `node` may not continue.
bool is_opponent(const NodeReport& node, const NodeReport& other) {
  const std::uint64_t recovery_count = get_recovery_count(get_followed_epoch(other));
  if (recovery_count == 0 || get_followed_epoch(other) == get_followed_epoch(node) ||
      find_member(other, other.node_name) == nullptr) {
    return false;
  }
  return is_obsolete_for(node, other) ||
         (get_end_epoch(other) != get_end_epoch(node) &&
          (has_missed_recovery_of(node, other) ||
           get_recovery_count(get_followed_epoch(node)) > recovery_count));
}

// Returns true if an election would prefer the members or the log of `node` to those of
// `opponents`, or would require a commit that a copy has read from `node`.
bool outranks(const NodeReport& node, Reports opponents) {
  const Epoch epoch = get_followed_epoch(node);
  const Epoch end_epoch = get_end_epoch(std::ranges::max(opponents, {}, get_end_epoch));
  return std::ranges::any_of(opponents, [&](const NodeReport& other) {
    const Epoch commit_epoch = other.status->latest_commit.epoch;
    return epoch > get_followed_epoch(other) ||
           (epoch > end_epoch && !is_obsolete_for(node, other)) ||
           (commit_epoch > end_epoch && commit_epoch <= epoch);
  });
}

bool has_current_member(const NodeReport& reporter, const NodeReport& member) {
  return find_member(reporter, member.node_name) != nullptr && !is_obsolete_for(member, reporter);
}

// Any later recovery has used one of the two members in `majority`, so their branch is the current
// one unless that member has lost it since. Returns nothing if they just look rolled back.
std::optional<Outcome> compare_with_majority(const NodeReport& node, Reports majority) {
  const auto is_later = [&node](const NodeReport& other) {
    return get_epoch_time(get_followed_epoch(other)) > get_epoch_time(get_followed_epoch(node));
  };
  const auto has_kept_state = [](const NodeReport& other) {
    return other.status->leader_epoch != 0 && !other.has_missed_time;
  };
  if (!outranks(node, majority)) return std::nullopt;
  if (std::ranges::all_of(majority, has_kept_state) ||
      std::ranges::any_of(majority, std::bind_front(is_obsolete_for, node)) ||
      reach_injection_point("bug_outvote_with_restarted_member")) {
    return Outcome::kOutvoted;
  }
  const bool is_separate =
      std::ranges::any_of(majority, std::bind_front(has_missed_recovery_of, node));
  const bool has_later_time = std::ranges::any_of(majority, is_later);
  if (!is_separate && !has_later_time) return std::nullopt;
  return is_separate && has_later_time ? Outcome::kOutvoted : Outcome::kUnconfirmed;
}

std::optional<RecoveryConflict> find_conflict_of(const NodeReport& node, Reports reports) {
  std::vector<NodeReport> opponents;
  std::ranges::copy_if(reports, std::back_inserter(opponents), std::bind_front(is_opponent, node));
  if (opponents.empty()) return std::nullopt;

  RecoveryConflict conflict;
  const Epoch opponent_epoch =
      get_followed_epoch(std::ranges::min(opponents, {}, get_followed_epoch));
  for (const NodeReport& other : reports) {
    if (other.status != node.status &&
        (get_followed_epoch(other) <= opponent_epoch || is_opponent(node, other))) {
      continue;
    }
    if (other.site != node.site && !other.status->state.is_tombstone()) return std::nullopt;
    conflict.node_names.emplace(other.node_name);
    conflict.highest_epoch = std::max({conflict.highest_epoch, other.status->state.promised_epoch,
                                       other.status->latest_commit.epoch});
  }

  for (const NodeReport& first : opponents) {
    for (const NodeReport& second : opponents) {
      if (&first == &second || !has_current_member(first, second) ||
          !has_current_member(second, first)) {
        continue;
      }
      if (const auto outcome = compare_with_majority(node, std::array{first, second})) {
        conflict.outcome = *outcome;
        conflict.majority_epoch = std::max(get_end_epoch(first), get_end_epoch(second));
        return conflict;
      }
    }
  }
  const bool is_tie = std::ranges::any_of(opponents, [&node](const NodeReport& other) {
    return find_member(node, other.node_name) != nullptr && !is_obsolete_for(node, other) &&
           has_missed_recovery_of(node, other) && outranks(node, {&other, 1});
  });
  if (!is_tie || reach_injection_point("bug_break_tie_by_epoch")) return std::nullopt;
  return conflict;
}

}  // namespace

std::optional<RecoveryConflict> find_recovery_conflict(std::span<const NodeReport> reports) {
  std::optional<RecoveryConflict> conflict;
  for (const NodeReport& node : reports) {
    if (get_recovery_count(get_followed_epoch(node)) == 0 ||
        reach_injection_point("bug_order_recoveries_by_epoch")) {
      continue;
    }
    std::optional<RecoveryConflict> candidate = find_conflict_of(node, reports);
    if (candidate && (!conflict || candidate->highest_epoch > conflict->highest_epoch))
      conflict = std::move(candidate);
  }
  return conflict;
}

}  // namespace keelkv::log
