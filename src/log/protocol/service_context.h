#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "log/protocol/acknowledgement_reporter.h"
#include "log/protocol/lease_grant.h"
#include "log/protocol/log_service.h"

namespace keelkv::log {

// Holds what the parts of one LogService share.
struct ServiceContext {
  LogServiceOptions options;
  LogStorage& storage;
  Environment& environment;
  MessageSender sender{environment};
  LeaseGrantor lease_grantor{options.lease_duration, options.machine_id, options.run_id};
  AcknowledgementReporter acknowledgement_reporter;
  LogServiceCounters counters;
  std::uint64_t last_status_sequence = 0;
  std::uint64_t last_recovery_time = 0;  // See LogStatus::last_recovery_time.
  MonotonicTime last_poll_time;
  MonotonicTime last_stall_end;

  // A leader's renewals cause a poll at least every 50 ms.
  static constexpr Duration kMaxPollInterval = 500ms;

  void record_poll(MonotonicTime now) {
    if (now - std::exchange(last_poll_time, now) > kMaxPollInterval) last_stall_end = now;
  }

  // Returns true if a message that is handled at `now` may have waited for a paused process.
  bool has_stalled_recently(MonotonicTime now) const {
    return now - last_poll_time > kMaxPollInterval || now - last_stall_end < kMaxPollInterval;
  }

  // The sequence is based on the clock, so that it keeps rising across a restart within one
  // incarnation.
  std::uint64_t make_status_sequence(MonotonicTime now) {
    last_status_sequence =
        std::max<std::uint64_t>(last_status_sequence + 1, now.time_since_epoch().count());
    return last_status_sequence;
  }
};

}  // namespace keelkv::log
