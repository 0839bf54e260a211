#include "backup/shared_state_follower.h"

#include <ranges>

#include "backup/cut_finder.h"
#include "log/protocol/entry_time.h"
#include "server/shared_state.h"

namespace keelkv::backup {
namespace {

// A stored user begins with an ID, which only has a meaning in its own cluster.
std::string remove_user_id(std::string_view stored_user) {
  return std::string(stored_user.substr(
      std::min(stored_user.find_first_not_of("0123456789 "), stored_user.size())));
}

UsersAndSettings::Table decode_settings(const control::SharedTable& table) {
  const server::ParameterValues values = server::decode_parameter_overrides(table);
  return {values.begin(), values.end()};
}

UsersAndSettings extract_state(const control::ClusterMap& map) {
  UsersAndSettings state{.users = {}, .settings = decode_settings(map.settings)};
  for (const auto& [name, stored_user] : map.users) state.users[name] = remove_user_id(stored_user);
  return state;
}

// Updates `settings`, because one entry of the map holds all of them.
std::vector<SharedStateEdit> convert_changes(const std::vector<control::SharedEntry>& changes,
                                             UsersAndSettings::Table& settings) {
  std::vector<SharedStateEdit> edits;
  for (const auto& [table, key, value] : changes) {
    if (table == control::SharedTableId::kUsers) {
      edits.push_back({.is_user = true, .name = key, .value = value.transform(remove_user_id)});
      continue;
    }
    const UsersAndSettings previous{.users = {}, .settings = std::exchange(settings, {})};
    if (value) settings = decode_settings({{key, *value}});
    std::ranges::move(compute_edits(previous, {.users = {}, .settings = settings}),
                      std::back_inserter(edits));
  }
  return edits;
}

// The primary has resumed at `time` or later, and may have stamped its last changes too early.
void apply_suspension(UnixMilliseconds time, SharedStateHistory& history) {
  for (SharedStateChange& change : history.changes | std::views::reverse) {
    const auto bound = std::exchange(change.latest_if_suspended, std::nullopt);
    if (!bound) break;
    change.latest = std::max(change.latest, std::min(time, *bound));
  }
}

// The primary has taken its next clock samples since the changes before `time`.
void confirm_times_before(UnixMilliseconds time, SharedStateHistory& history) {
  for (SharedStateChange& change : history.changes | std::views::reverse) {
    if (!change.latest_if_suspended) break;
    if (change.earliest <= time) change.latest_if_suspended.reset();
  }
}

}  // namespace

void SharedStateFollower::add_snapshot(const control::ClusterMap& map, Lsn lsn) {
  snapshot_ = {lsn, extract_state(map)};
  entries_.clear();
  epoch_ = 0;
}

Status SharedStateFollower::add_entry(const log::EntryView& entry) {
  Entry added{.lsn = entry.get_last_lsn(),
              .timestamp = log::get_entry_time(entry.header),
              .is_time_disputed = log::is_time_disputed(entry)};
  // A controller of release 0.4 does not mark its first entry.
  const Epoch previous_epoch = std::exchange(epoch_, entry.header.epoch);
  added.is_time_disputed |= previous_epoch != 0 && previous_epoch != epoch_;
  for (ByteReader reader(entry.get_payload()); !reader.is_at_end();) {
    const std::string_view record = reader.read_string();
    if (record.empty()) continue;
    KEELKV_ASSIGN_OR_RETURN(const auto changes, control::decode_map_record(record));
    for (const control::MapChange& change : changes) {
      const auto* shared = std::get_if<control::SharedEntry>(&change);
      if (shared != nullptr && (shared->table == control::SharedTableId::kUsers ||
                                shared->key == server::kParameterOverridesKey))
        added.changes.push_back(*shared);
    }
  }
  // The first entry bounds the time of a snapshot. Of consecutive entries without changes, only the
  // first disputed one and the last undisputed one before it say anything about a suspension.
  if (!entries_.empty() && added.changes.empty() && entries_.back().changes.empty()) {
    if (entries_.back().is_time_disputed) return {};
    if (entries_.size() > 1 && !added.is_time_disputed) entries_.pop_back();
  }
  entries_.push_back(std::move(added));
  return {};
}

void SharedStateFollower::update_history(const control::ClusterMap& map, Lsn lsn, TimeRange window,
                                         UnixMilliseconds round_time,
                                         std::span<const log::LateEntries> late_entries,
                                         SharedStateHistory& history) {
  const std::optional<Snapshot> snapshot = std::exchange(snapshot_, std::nullopt);
  const std::vector<Entry> entries = std::exchange(entries_, {});
  if (!snapshot && entries.empty()) return;
  // A catalog of release 0.4 covers a part of the system log without having its history.
  if (history.lsn == 0) window.earliest = 0;
  const auto find_times = [&](const Entry& entry) {
    const TimeRange plausible{window.earliest - kClockToleranceMs,
                              window.latest + kClockToleranceMs};
    const bool is_right = !entry.is_time_disputed && plausible.contains(entry.timestamp);
    return is_right ? TimeRange{entry.timestamp, entry.timestamp} : window;
  };
  if (snapshot && snapshot->lsn > history.lsn) {
    const UnixMilliseconds end_time =
        entries.empty() ? round_time : std::min(round_time, find_times(entries.front()).latest);
    // The skipped entries may have reported a suspension.
    apply_suspension(window.latest, history);
    // Even without edits, the skipped entries may have made a change and undone it.
    history.changes.push_back({window.earliest, end_time - 1,
                               compute_edits(get_latest_shared_state(history), snapshot->state)});
    if (history.lsn == 0) history.known_since = end_time;
  }
  UsersAndSettings::Table settings = get_latest_shared_state(history).settings;
  for (const Entry& entry : entries) {
    if (entry.lsn <= history.lsn) continue;
    if (entry.is_time_disputed) {
      apply_suspension(entry.timestamp, history);
    } else {
      confirm_times_before(entry.timestamp - kMaxSampleDelayMs, history);
    }
    if (entry.changes.empty()) continue;
    const TimeRange times = find_times(entry);
    const UnixMilliseconds arrival_time = log::find_late_arrival(late_entries, entry.lsn);
    history.changes.push_back(
        {times.earliest, times.latest, convert_changes(entry.changes, settings),
         entry.is_time_disputed ? std::nullopt : std::optional(arrival_time)});
  }
  // A forced recovery can replace entries that the history has.
  if (auto edits = compute_edits(get_latest_shared_state(history), extract_state(map));
      !edits.empty()) {
    history.changes.push_back({window.earliest, window.latest, std::move(edits)});
  }
  history.lsn = lsn;
}

}  // namespace keelkv::backup
