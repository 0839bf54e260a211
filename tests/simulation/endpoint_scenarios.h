// Runs of both endpoints and their clients under several kinds of faults.
#pragma once

#include "simulation/runner.h"

namespace keelkv::simulation {

enum class Access : std::uint8_t { kDirect, kRouted };

enum class Workload : std::uint8_t {
  kCounters,
  kUndeclaredKeys,  // Scripts use the counters of other slots. The cluster has one shard.
  kSlot,            // The clients of support/slot_check use keys of one slot at a time.
  kTransactions,    // Their keys are in several slots.
};

// run_failures_behind_routers() adds the last. Only run_random_faults() adds the others, to the
// clients of support/slot_check.
enum class ExtraFault : std::uint8_t { kNone, kShortages, kClocks, kFullOutcomeTables };

struct EndpointScenario {
  Access access = Access::kDirect;
  Workload workload = Workload::kCounters;
  DoubleFault double_fault = DoubleFault::kNone;
  ExtraFault extra_fault = ExtraFault::kNone;
};

RunResult run_random_faults(std::uint64_t seed, const EndpointScenario& scenario);

// The clients of node 0 must get no error while slots move and the other nodes fail in turn.
RunResult run_failures_of_other_nodes(std::uint64_t seed, const EndpointScenario& scenario);

// The clients of the routers must get no error, although the node of their endpoint fails too.
RunResult run_failures_behind_routers(std::uint64_t seed, const EndpointScenario& scenario);

// The shards stay available, so that most requests succeed, while streams end all the time. Their
// requests and replies arrive late, requests time out, and origins expire.
RunResult run_interrupted_streams(std::uint64_t seed, const EndpointScenario& scenario);

// Only the member in the primary's site gets its last records, which the next primary then lacks.
RunResult run_lost_offers(std::uint64_t seed, const EndpointScenario& scenario);

// Binds a scenario, for the functions of runner.h.
template <auto kRun, auto... kFields>
RunResult run_scenario(std::uint64_t seed) {
  return kRun(seed, {kFields...});
}

}  // namespace keelkv::simulation
