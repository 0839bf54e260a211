#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <tuple>

#include "base/clock.h"
#include "server/executor/element_claims.h"

namespace keelkv::server {

class BlockedCommand;

// The commands of one port that wait for a key, in the order in which they blocked. The caller
// keeps a key's bytes alive while it is registered.
class BlockingRegistry {
 public:
  // Commands of one kind wait for the same condition, so if the first cannot proceed, none can.
  // That does not hold for streams, whose readers have different positions.
  enum class Kind : std::uint8_t { kList, kSortedSet, kStream, kStreamGroup };

  struct Position {
    Kind kind = Kind::kList;
    std::uint64_t sequence = 0;
    MonotonicTime deadline;
  };

  // `deadline` is MonotonicTime::max() for a command without a timeout.
  Position add_command(BlockedCommand& command, Kind kind, std::span<const std::string_view> keys,
                       MonotonicTime deadline);
  void remove_command(const Position& position, std::span<const std::string_view> keys);
  std::size_t get_command_count() const { return command_count_; }
  // See BlockingRequest::is_secondary.
  void add_secondary_count(int difference) { secondary_count_ += difference; }
  std::size_t get_secondary_count() const { return secondary_count_; }
  std::size_t count_keys() const;
  std::size_t count_keys(Kind kind) const;
  bool is_empty() const { return waiters_.empty(); }

  ElementClaims& get_claims() { return claims_; }
  void mark_key_ready(std::string_view key);
  bool has_ready_keys() const { return !ready_keys_.empty(); }

  // Executes blocked commands again while `has_time` holds, and schedules that for the others.
  // See BlockedCommand::retry() for `arrival_time`.
  void serve_ready_keys(absl::FunctionRef<bool()> has_time,
                        std::optional<MonotonicTime> arrival_time);
  void schedule_all_retries();

  // Returns MonotonicTime::max() if no command has a timeout, and no element a claim.
  MonotonicTime get_next_deadline() const;
  void expire_commands(MonotonicTime now);

 private:
  using WaiterId = std::tuple<std::string_view, Kind, std::uint64_t>;

  void serve_waiters(std::string_view key, Kind kind, absl::FunctionRef<bool()> has_time,
                     std::optional<MonotonicTime> arrival_time);

  std::deque<std::string> ready_keys_;
  std::set<std::string_view> ready_key_set_;  // Points into `ready_keys_`.
  std::map<WaiterId, BlockedCommand*> waiters_;
  std::map<std::pair<MonotonicTime, std::uint64_t>, BlockedCommand*> deadlines_;
  ElementClaims claims_;
  std::uint64_t last_sequence_ = 0;
  std::size_t command_count_ = 0;
  std::size_t secondary_count_ = 0;
};

}  // namespace keelkv::server
