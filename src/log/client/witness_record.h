// Defines what a shard copy remembers about its log across a restart. "The witness" in
// docs/contributors/log-protocol.md has the rules, and witness_record.proto the format.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "log/client/clock_reading.h"

namespace keelkv::log {

// The last answer of a member that the copy has observed.
struct Observation {
  ClockReading reading;
  MonotonicTime arrival_time;
};

struct WitnessedMember {
  std::string node_name;
  SyncMark sync_mark;
  // It is kept in shared memory only, because the disk lags and the clocks end with the boot.
  std::optional<Observation> observation;
};

struct WitnessRecord {
  ShardId shard_id = 0;
  std::string cluster_id;
  Position commit;  // This is the last position that the copy has applied.
  std::vector<WitnessedMember> members;
};

struct WitnessFile {
  std::string node_name;
  std::uint64_t sequence = 0;  // It counts the writes.
  std::vector<WitnessRecord> records;
};

}  // namespace keelkv::log
