// This file defines identifiers that every layer shares.
#pragma once

#include <cstdint>

#include "base/tagged_integer.h"

namespace keelkv {

// This is the log sequence number: the 1-based index of a record in one shard's log. 0 precedes all
// records.
using Lsn = TaggedInteger<struct LsnTag>;

// This is the term of one primary of a shard. 0 precedes the first election.
using Epoch = TaggedInteger<struct EpochTag>;

using ShardId = std::uint32_t;

// Processes with the same MachineId read the same clocks. 0 stands for an unknown machine.
using MachineId = std::uint64_t;

// This is the hidden shard that stores the cluster map and the users.
inline constexpr ShardId kSystemShardId = 0xFFFF'FFFF;

inline constexpr std::uint64_t kKiB = 1024;
inline constexpr std::uint64_t kMiB = 1024 * kKiB;
inline constexpr std::uint64_t kGiB = 1024 * kMiB;

}  // namespace keelkv
