// A machine that was suspended with its clocks stopped believes in an earlier time until its next
// clock sample, so the lifetimes that it counts meanwhile are too short. This class remembers such
// deadlines until a sample has confirmed their time, and extends them otherwise.
#pragma once

#include <cstdint>
#include <limits>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/clock.h"
#include "store/key.h"

namespace keelkv::store {

struct DeadlineExtension {
  TableId table = 0;
  std::string name;
  std::optional<std::string> field;
  UnixMilliseconds old_deadline = 0;
  UnixMilliseconds new_deadline = 0;
};

// A clock offset is the shard's time minus the local elapsed-time clock, in milliseconds. It grows
// when a sample reveals a suspension.
struct ClockCheck {
  MonotonicTime now;
  // Samples have confirmed the shard's time for everything that executed before this.
  MonotonicTime sampled_until;
  std::int64_t clock_offset_ms = 0;
  std::int64_t max_extension_ms = 1000;
};

class ProvisionalDeadlines {
 public:
  // As `clock_offset_ms`, this marks a deadline that a key has taken over from another key.
  static constexpr std::int64_t kInherited = std::numeric_limits<std::int64_t>::max();

  void add_deadline(const KeyLocation& location, std::optional<std::string_view> field,
                    UnixMilliseconds deadline, std::int64_t clock_offset_ms);

  // The next take_extensions() returns `extension` again.
  void postpone_extension(DeadlineExtension extension) {
    postponed_extensions_.push_back(std::move(extension));
  }

  // Returns whether take_extensions() may return one for the client's key `name`.
  bool may_extend(std::string_view name, std::int64_t clock_offset_ms) const;

  // Call this periodically on a primary. It also forgets the deadlines that were confirmed.
  std::vector<DeadlineExtension> take_extensions(const ClockCheck& check);

 private:
  struct Batch {
    std::string records;
    std::int64_t min_clock_offset_ms = kInherited;
  };

  std::vector<DeadlineExtension> list_extensions(const ClockCheck& check) const;
  bool has_missed_time(std::int64_t clock_offset_ms) const;
  void start_batch(MonotonicTime now);

  std::vector<DeadlineExtension> postponed_extensions_;
  Batch previous_batch_;
  Batch current_batch_;
  MonotonicTime current_batch_start_;
};

}  // namespace keelkv::store
