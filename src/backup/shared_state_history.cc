#include "backup/shared_state_history.h"

#include <algorithm>
#include <span>

namespace keelkv::backup {
namespace {

UsersAndSettings apply_changes(std::span<const SharedStateChange> changes) {
  UsersAndSettings state;
  for (const SharedStateChange& change : changes) {
    for (const auto& [is_user, name, value] : change.edits) {
      UsersAndSettings::Table& table = is_user ? state.users : state.settings;
      value ? void(table[name] = *value) : void(table.erase(name));
    }
  }
  return state;
}

}  // namespace

std::optional<ArchivedSharedState> find_shared_state(const SharedStateHistory& history,
                                                     UnixMilliseconds time) {
  if (history.lsn == 0 || time < history.known_since) return std::nullopt;
  const auto end = std::ranges::find_if(
      history.changes, [time](const SharedStateChange& change) { return change.earliest >= time; });
  ArchivedSharedState result{.state = apply_changes({history.changes.begin(), end})};
  // Uncertain changes can overlap, so the time before one may lie within an earlier one.
  for (auto change = std::reverse_iterator(end); change != history.changes.rend(); ++change) {
    const UnixMilliseconds bound = result.certain_until.value_or(time);
    const UnixMilliseconds latest =
        std::max(change->latest, change->latest_if_suspended.value_or(0));
    if (change->earliest < bound && bound <= latest) result.certain_until = change->earliest;
  }
  return result;
}

UsersAndSettings get_latest_shared_state(const SharedStateHistory& history) {
  return apply_changes(history.changes);
}

std::vector<SharedStateEdit> compute_edits(const UsersAndSettings& from,
                                           const UsersAndSettings& to) {
  std::vector<SharedStateEdit> edits;
  for (const bool is_user : {false, true}) {
    const UsersAndSettings::Table& old_table = is_user ? from.users : from.settings;
    const UsersAndSettings::Table& new_table = is_user ? to.users : to.settings;
    for (const auto& [name, value] : old_table) {
      if (!new_table.contains(name)) edits.push_back({is_user, name, std::nullopt});
    }
    for (const auto& [name, value] : new_table) {
      const auto entry = old_table.find(name);
      if (entry == old_table.end() || entry->second != value)
        edits.push_back({is_user, name, value});
    }
  }
  return edits;
}

void merge_changes_before(SharedStateHistory& history, UnixMilliseconds cutoff) {
  std::vector<SharedStateChange>& changes = history.changes;
  const auto end = std::ranges::find_if(
      changes, [cutoff](const SharedStateChange& change) { return change.latest >= cutoff; });
  if (end - changes.begin() < 2) return;
  changes.front() = {.edits = compute_edits({}, apply_changes({changes.begin(), end}))};
  changes.erase(changes.begin() + 1, end);
  history.known_since = std::max(history.known_since, cutoff);
}

}  // namespace keelkv::backup
