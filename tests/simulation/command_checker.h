// Checks the replies of the command workload against all earlier ones.
//
// Each key group has a list, a counter, a queue and a list of consumed elements. A write appends
// its unique ID to the list and the queue, and increments the counter. Consumers move IDs from the
// queue to the consumed list.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "simulation/scheduler.h"

namespace keelkv::simulation {

inline constexpr std::size_t kGroupCount = 3;

using WriteId = std::string;

// The contents of a key group, as one reply shows them.
struct GroupState {
  std::vector<WriteId> list;
  std::size_t counter = 0;
  std::vector<WriteId> queue;
  std::vector<WriteId> consumed;

  bool operator==(const GroupState&) const = default;
};

// A request, with what replies had shown about its key group when it was first sent.
struct Invocation {
  std::size_t group_index = 0;
  WriteId write_id;  // It is empty for a read.
  Duration time{};
  std::size_t min_list_size = 0;
  std::size_t min_consumed_count = 0;
};

class CommandChecker {
 public:
  explicit CommandChecker(Scheduler& scheduler) : scheduler_(scheduler) {}

  Invocation invoke(std::size_t group_index, bool is_write);

  void check_state(const Invocation& invocation, const GroupState& state, bool may_be_stale);
  // Every reply to a write with a token must equal the first.
  void check_token_reply(const Invocation& invocation, const GroupState& state);
  // `write_id` is empty if the consumer timed out.
  void check_consumption(const Invocation& invocation, const std::optional<WriteId>& write_id);
  // A reply or a message has shown the write.
  void check_applied(const WriteId& write_id);
  // A reply has said that the write was not and never will be applied.
  void check_refused(const WriteId& write_id);

  bool was_every_group_written_after(Duration time) const;

 private:
  struct GroupHistory {
    std::vector<WriteId> longest_list;
    std::set<WriteId> delivered_ids;
    std::size_t consumed_count = 0;
    Duration last_write_time{};
  };

  void check_list(GroupHistory& history, const std::vector<WriteId>& list);

  Scheduler& scheduler_;
  std::vector<GroupHistory> histories_{kGroupCount};
  std::set<WriteId> listed_ids_;
  std::set<WriteId> applied_ids_;
  std::set<WriteId> refused_ids_;
  std::map<WriteId, GroupState> first_token_replies_;
  std::uint64_t write_count_ = 0;
};

}  // namespace keelkv::simulation
