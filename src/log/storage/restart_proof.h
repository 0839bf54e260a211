// Evidence that a log node's disk holds everything that the node has acknowledged.
#pragma once

#include <atomic>
#include <cstdint>
#include <filesystem>
#include <memory>

#include "base/result.h"

namespace keelkv::log {

// Lives in memory that outlives the process but not the boot, so that it cannot be rolled back
// together with the disk. All zeros means that there is no evidence.
struct RestartProof {
  std::atomic<std::uint64_t> incarnation = 0;
  std::atomic<std::uint64_t> run_number = 0;       // Counts the starts of the process.
  std::atomic<std::uint64_t> synced_sequence = 0;  // Raised before each acknowledgement.
};

// Maps the POSIX shared memory object of the node that stores its data in `directory`, and creates
// it if needed. The caller must hold the directory's lock.
Result<std::shared_ptr<RestartProof>> map_restart_proof(const std::filesystem::path& directory);

// Has the effect of a reboot on a stopped node: its next start is unproven.
void remove_restart_proof(const std::filesystem::path& directory);

}  // namespace keelkv::log
