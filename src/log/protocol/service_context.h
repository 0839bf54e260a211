#pragma once

#include <algorithm>
#include <cstdint>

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

  // The sequence is based on the clock, so that it keeps rising across a restart within one
  // incarnation.
  std::uint64_t make_status_sequence(MonotonicTime now) {
    last_status_sequence =
        std::max<std::uint64_t>(last_status_sequence + 1, now.time_since_epoch().count());
    return last_status_sequence;
  }
};

}  // namespace keelkv::log
