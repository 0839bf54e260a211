// Defines what a shard copy remembers about its log across a restart. "The witness" in
// docs/contributors/log-protocol.md has the rules, and witness_record.proto the format.
#pragma once

#include <string>
#include <vector>

#include "log/protocol/messages.h"

namespace keelkv::log {

struct WitnessedMember {
  std::string node_name;
  SyncMark sync_mark;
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
