// Describes a cluster's ACL users and CONFIG SET values over time. The catalog stores it.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/types.h"

namespace keelkv::backup {

struct UsersAndSettings {
  using Table = std::map<std::string, std::string, std::less<>>;

  // The values are ACL rules. It lacks the default user until ACL SETUSER has changed that.
  Table users;
  Table settings;
};

struct SharedStateEdit {
  bool is_user = false;
  std::string name;
  std::optional<std::string> value;  // std::nullopt erases the entry.
};

// The edits took effect at unknown times from `earliest` to `latest`.
struct SharedStateChange {
  UnixMilliseconds earliest = 0;
  UnixMilliseconds latest = 0;
  std::vector<SharedStateEdit> edits;
  // While a later entry can still report that the controller was suspended, this is the time by
  // which the log had the change if that was late, and otherwise 0.
  std::optional<UnixMilliseconds> latest_if_suspended = {};
};

struct SharedStateHistory {
  Lsn lsn = 0;                       // It covers the system log up to this LSN.
  UnixMilliseconds known_since = 0;  // The state at an earlier time is unknown.
  // They are in the order of the log, and begin with the empty state.
  std::vector<SharedStateChange> changes;
};

struct ArchivedSharedState {
  UsersAndSettings state;
  // If this is set, `state` includes a change that may follow the time, but not precede this one.
  std::optional<UnixMilliseconds> certain_until;
};

// Returns nothing if the history begins after `time`.
std::optional<ArchivedSharedState> find_shared_state(const SharedStateHistory& history,
                                                     UnixMilliseconds time);
UsersAndSettings get_latest_shared_state(const SharedStateHistory& history);

// Returns the edits that turn `from` into `to`.
std::vector<SharedStateEdit> compute_edits(const UsersAndSettings& from,
                                           const UsersAndSettings& to);

// Merges the changes before `cutoff` into one.
void merge_changes_before(SharedStateHistory& history, UnixMilliseconds cutoff);

}  // namespace keelkv::backup
