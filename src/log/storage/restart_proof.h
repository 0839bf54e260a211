// This file defines evidence that a log node's disk holds everything that the node has
// acknowledged.
#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <memory>
#include <string_view>

#include "log/storage/shared_memory.h"

namespace keelkv::log {

// Lives in memory that outlives the process but not the boot, so that it cannot be rolled back
// together with the disk. All zeros means that there is no evidence.
struct RestartProof {
  std::atomic<std::uint64_t> incarnation = 0;
  std::atomic<std::uint64_t> run_number = 0;       // Counts the starts of the process.
  std::atomic<std::uint64_t> synced_sequence = 0;  // It is raised before each acknowledgement.
  std::atomic<std::uint64_t> node_key = 0;         // See supersede_other_proofs().
  // Release 0.5 stores the time at which it last ran. It is cleared, in case of a rollback.
  std::atomic<std::int64_t> active_time_ns = 0;
};

// Maps the POSIX shared memory object of `key`, and creates it if needed. The caller must hold the
// lock of `key.directory`.
Result<std::shared_ptr<RestartProof>> map_restart_proof(const SharedMemoryKey& key);

using RestartProofVisitor = std::function<void(RestartProof&)>;

// Calls `visit` for each proof in this machine's shared memory.
void visit_restart_proofs(const RestartProofVisitor& visit);

// Makes `proof` the only evidence for the node `node_name` of the cluster with `cluster_id`, so
// that a start on a directory that it has used before is unproven. Does nothing if `cluster_id` is
// empty.
void supersede_other_proofs(
    RestartProof& proof, std::string_view cluster_id, std::string_view node_name,
    const std::function<void(const RestartProofVisitor&)>& visit_proofs = visit_restart_proofs);

// Has the effect of a reboot on a stopped node: its next start is unproven.
void remove_restart_proof(const SharedMemoryKey& key);

}  // namespace keelkv::log
