// Runs seeds, enables deliberate bugs and counts the rare branches that runs reach.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>

#include "simulation/cluster.h"

namespace keelkv::simulation {

using ApplicationFactory = std::function<std::unique_ptr<Application>(Cluster& cluster)>;

struct RunResult {
  std::string violation;  // It is empty if the run passed.
  std::uint64_t event_count = 0;
};

// Installs the handler of reach_injection_point while it exists.
class InjectionScope {
 public:
  explicit InjectionScope(std::string enabled_bug = {});
  ~InjectionScope();

  static InjectionScope& get_current();
  void enable_bug(std::string bug) { enabled_bugs_.insert(std::move(bug)); }
  void disable_bug(const std::string& bug) { enabled_bugs_.erase(bug); }

  // Returns how often each point was reached.
  const std::map<std::string, std::uint64_t, std::less<>>& get_counts() const { return counts_; }

 private:
  static bool handle_point(std::string_view name);

  std::set<std::string, std::less<>> enabled_bugs_;
  std::map<std::string, std::uint64_t, std::less<>> counts_;
};

// A loss of committed records that follows the random faults.
enum class DoubleFault {
  kNone,
  kTwoWipedDisks,   // An operator then forces a recovery.
  kRevertedMachine  // The only other holder of its records is down, and returns later.
};

// Draws a cluster from `seed` and runs the application under random faults. Then it ends the faults
// and requires that the application is available again, all members vote and all copies converge.
// The number of data nodes is drawn too if `data_node_count` is 0, and likewise that of shards.
RunResult run_with_faults(std::uint64_t seed, const ApplicationFactory& make_application,
                          DoubleFault double_fault = DoubleFault::kNone,
                          std::size_t data_node_count = 0, std::uint32_t shard_count = 0,
                          bool has_local_reads = false);

// Injects one failure into the site of `node`, and repairs it. Data node 0 loses its last messages.
void run_single_failure(Cluster& cluster, SimulatedDataNode& node);

// Requires what run_with_faults requires after its faults.
void check_recovery(Cluster& cluster);

// Traces the state of every log and copy.
void trace_logs(Cluster& cluster);

struct SeedRange {
  std::uint64_t first = 0;
  std::uint64_t count = 0;
};

// Returns the range "FIRST:COUNT" of the environment variable KEELKV_SEEDS, or `default_range`.
SeedRange get_seed_range(SeedRange default_range);

// Fails the current test for each seed with a violation. If KEELKV_SEEDS is set, prints the count
// of each injection point as "point NAME COUNT". KEELKV_ENABLE may name a deliberate bug, to find
// the tests that expose it.
void expect_seeds_pass(SeedRange default_range,
                       const std::function<RunResult(std::uint64_t seed)>& run);

// Names a bug, and the runs that can expose it.
struct DeliberateBug {
  const char* name = nullptr;
  RunResult (*run)(std::uint64_t seed) = nullptr;

  friend std::ostream& operator<<(std::ostream& stream, const DeliberateBug& bug) {
    return stream << bug.name;
  }
};

// Fails the current test unless one of the first `max_seed_count` seeds exposes `bug`.
// KEELKV_SEEDS selects other seeds, to estimate how often the bug is found.
void expect_bug_is_found(const std::string& bug, std::uint64_t max_seed_count,
                         const std::function<RunResult(std::uint64_t seed)>& run);

}  // namespace keelkv::simulation
