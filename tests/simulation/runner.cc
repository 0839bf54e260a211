#include "simulation/runner.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <bit>
#include <csignal>

#include "base/check.h"
#include "base/injection.h"
#include "base/logging.h"
#include "simulation/fault_injector.h"
#include "simulation/machine_revert.h"

namespace keelkv::simulation {
namespace {

constexpr Duration kRecoveryTimeout = 30s;

InjectionScope* current_scope = nullptr;
FaultInjector* current_injector = nullptr;
std::string abort_message;

void print_abort_message(int /*signal*/) {
  std::ignore = write(STDERR_FILENO, abort_message.data(), abort_message.size());
}

RunResult run_seed(std::uint64_t seed, const std::function<RunResult(std::uint64_t)>& run) {
  abort_message = fmt::format("aborted in seed {}\n", seed);
  std::signal(SIGABRT, print_abort_message);
  return run(seed);
}

ClusterOptions draw_cluster_options(std::uint64_t seed) {
  Scheduler random(~seed);
  ClusterOptions options{.shard_count = 1 + static_cast<std::uint32_t>(random.draw_index(3)),
                         .log_nodes_per_site = 1 + random.draw_index(2),
                         .data_node_count = 2 + random.draw_index(3),
                         .max_clock_rate_error = random.draw_chance(0.5) ? 0.047 : 0};
  for (const char* site : {"a", "b", "c"}) {
    if (random.draw_chance(0.25)) options.shared_machine_sites.insert(site);
  }
  constexpr std::array kReadModes{ReadMode::kConfirmed, ReadMode::kConfirmed, ReadMode::kConfirmed,
                                  ReadMode::kLease, ReadMode::kQuorum};
  options.client.read_mode = kReadModes[random.draw_index(kReadModes.size())];
  options.client.lease_duration = random.draw_chance(0.6) ? 100ms : 300ms;
  options.client.min_append_interval = random.draw_chance(0.5) ? 0ms : 2ms;
  options.client.worker_stall_timeout = 1s;
  options.client.max_backlog_bytes = random.draw_chance(0.5) ? 2 * kKiB : 1 * kMiB;
  options.client.max_retained_bytes = random.draw_chance(0.5) ? 1 * kKiB : 1 * kMiB;
  if (random.draw_chance(0.5)) options.min_lease_duration = options.client.lease_duration / 2;
  return options;
}

// Half of the seeds start with the previous cluster version. Most of those finalize during the
// faults, and each data node learns of that at its own time.
void draw_cluster_version(Cluster& cluster, std::uint64_t seed) {
  Scheduler random(std::rotl(~seed, 32));
  if (random.draw_chance(0.5)) return;
  reach_injection_point("simulation_started_before_finalization");
  const Duration finalization_time = random.draw_chance(0.7) ? random.draw_duration({}, 4s) : 1h;
  for (const auto& node : cluster.get_data_nodes()) {
    node->set_cluster_version(kOldestClusterVersion);
    cluster.get_scheduler().schedule(finalization_time + random.draw_log_uniform_duration(1ms, 3s),
                                     [&node] {
                                       reach_injection_point("simulation_node_finalized");
                                       node->set_cluster_version(kNewestClusterVersion);
                                     });
  }
}

}  // namespace

void trace_logs(Cluster& cluster) {
  for (ShardId shard_id = 0; shard_id < cluster.get_options().shard_count; ++shard_id) {
    for (const auto& node : cluster.get_log_nodes()) {
      if (node->find_log(shard_id) == nullptr) continue;
      const log::LogStatus status = *node->get_service()->get_status(shard_id);
      std::string members;
      for (const log::Member& member : status.state.membership) {
        members += fmt::format(" {}/{:x}/{}", member.node.name, member.incarnation & 0xFFFF,
                               member.generation);
      }
      cluster.get_scheduler().trace(
          "shard {} on {}/{:x}: promised {}, leader {}, log ({}, {}:{}], commit {}, snapshot {}, "
          "voting {}, damaged {}, leased {}, members{}",
          shard_id, node->get_address().name, status.incarnation & 0xFFFF,
          status.state.promised_epoch, status.leader_epoch, status.start.lsn, status.end.epoch,
          status.end.lsn, status.commit_lsn, status.snapshot.lsn,
          node->get_service()->is_voting(shard_id), status.state.is_damaged,
          status.lease.is_unexpired(), members);
    }
    for (const auto& node : cluster.get_data_nodes()) {
      if (!node->is_running()) continue;
      const log::LogSession& session = node->get_application().get_session(shard_id);
      cluster.get_scheduler().trace("shard {} on {}: applied {}:{}, leader {}, caught up {}",
                                    shard_id, node->get_name(), session.get_commit_position().epoch,
                                    session.get_commit_lsn(), session.is_leader(),
                                    session.get_status().is_caught_up);
    }
  }
}

InjectionScope::InjectionScope(std::string enabled_bug) : enabled_bugs_{std::move(enabled_bug)} {
  current_scope = this;
  injection_handler = handle_point;
  set_log_level(std::getenv("KEELKV_SIMULATION_TRACE") ? LogLevel::kDebug : LogLevel::kError);
}

InjectionScope::~InjectionScope() {
  injection_handler = nullptr;
  current_scope = nullptr;
}

InjectionScope& InjectionScope::get_current() { return *current_scope; }

bool InjectionScope::handle_point(std::string_view name) {
  if (name.starts_with("bug_")) return current_scope->enabled_bugs_.contains(name);
  auto count = current_scope->counts_.find(name);
  if (count == current_scope->counts_.end()) count = current_scope->counts_.emplace(name, 0).first;
  ++count->second;
  if (current_injector != nullptr) current_injector->handle_injection_point(name);
  return current_scope->enabled_bugs_.contains(name);
}

RunResult run_with_faults(std::uint64_t seed, const ApplicationFactory& make_application,
                          DoubleFault double_fault, std::size_t data_node_count,
                          std::uint32_t shard_count, bool has_local_reads) {
  ClusterOptions options = draw_cluster_options(seed);
  if (data_node_count != 0) options.data_node_count = data_node_count;
  if (shard_count != 0) options.shard_count = shard_count;
  if (has_local_reads) options.client.read_mode = ReadMode::kConfirmed;
  options.client.has_local_reads = has_local_reads;
  Cluster cluster(seed, options);
  Scheduler& scheduler = cluster.get_scheduler();
  cluster.get_network().conditions.max_jitter = scheduler.draw_log_uniform_duration(50us, 8ms);
  for (const auto& node : cluster.get_log_nodes()) {
    node->max_sync_duration = scheduler.draw_log_uniform_duration(200us, 20ms);
    node->varies_segment_size = true;
  }
  const std::unique_ptr<Application> application = make_application(cluster);
  if (application->supports_previous_version()) draw_cluster_version(cluster, seed);
  cluster.start(*application);
  // Losing a disk before any election would also use up the redundancy for the log's creation.
  scheduler.run_until(1s, [&] { return cluster.are_all_members_voting(); }, 1ms);

  FaultInjector injector(cluster);
  current_injector = &injector;
  injector.start();
  scheduler.run_until(scheduler.draw_duration(2s, 8s));
  MachineRevert revert(cluster);
  if (double_fault == DoubleFault::kTwoWipedDisks) injector.exceed_fault_model();
  if (double_fault == DoubleFault::kRevertedMachine && injector.reserve_redundancy())
    revert.inject();
  if (double_fault != DoubleFault::kNone) scheduler.run_until(scheduler.draw_duration(1s, 4s));
  scheduler.trace("the faults end");
  current_injector = nullptr;
  injector.stop();
  check_recovery(cluster);
  revert.check_commits_are_kept();
  cluster.stop();
  return {scheduler.get_violation(), scheduler.get_event_count()};
}

void run_single_failure(Cluster& cluster, SimulatedDataNode& node) {
  Scheduler& scheduler = cluster.get_scheduler();
  const Duration duration = scheduler.draw_log_uniform_duration(20ms, 1500ms);
  // The last replies of a failing node are often lost although their records commit.
  const std::string& gateway_name = cluster.get_data_node(0).get_name();
  cluster.get_network().cut_path(node.get_name(), gateway_name);
  scheduler.run_until(scheduler.draw_duration({}, 40ms));
  scheduler.schedule(200ms,
                     [&] { cluster.get_network().restore_path(node.get_name(), gateway_name); });
  switch (scheduler.draw_index(4)) {
    case 0:
      node.kill();
      scheduler.run_until(duration);
      return node.start(cluster.get_application());
    case 1:
      node.pause_for(duration);
      scheduler.run_until(duration);
      return;
    case 2:
      cluster.set_site_isolated(node.get_site(), true);
      scheduler.run_until(duration);
      return cluster.set_site_isolated(node.get_site(), false);
    default:
      node.get_worker().run([&node] { node.get_application().start_handover(0, {}); });
  }
}

void check_recovery(Cluster& cluster) {
  Scheduler& scheduler = cluster.get_scheduler();
  Application& application = cluster.get_application();
  application.handle_faults_ended();
  if (!scheduler.run_until(kRecoveryTimeout, [&] { return application.is_available(); })) {
    scheduler.report_violation("a shard stayed unavailable after the faults");
  }
  application.stop_workload();
  if (!scheduler.run_until(kRecoveryTimeout, [&] { return cluster.are_all_members_voting(); })) {
    scheduler.report_violation("a member did not recover after the faults");
  }
  if (!scheduler.run_until(kRecoveryTimeout, [&] { return application.has_converged(); })) {
    scheduler.report_violation("the copies did not converge");
  }
  trace_logs(cluster);
}

SeedRange get_seed_range(SeedRange default_range) {
  const char* text = std::getenv("KEELKV_SEEDS");
  if (text == nullptr) return default_range;
  SeedRange range;
  const std::pair<std::string, std::string> fields = absl::StrSplit(text, ':');
  KEELKV_CHECK(
      absl::SimpleAtoi(fields.first, &range.first) && absl::SimpleAtoi(fields.second, &range.count),
      "KEELKV_SEEDS must be FIRST:COUNT, not {:?}", text);
  return range;
}

void expect_seeds_pass(SeedRange default_range,
                       const std::function<RunResult(std::uint64_t seed)>& run) {
  InjectionScope scope(std::getenv("KEELKV_ENABLE") == nullptr ? "" : std::getenv("KEELKV_ENABLE"));
  const SeedRange range = get_seed_range(default_range);
  for (std::uint64_t seed = range.first; seed < range.first + range.count; ++seed) {
    const RunResult result = run_seed(seed, run);
    if (!result.violation.empty()) ADD_FAILURE() << "seed " << seed << " " << result.violation;
  }
  if (std::getenv("KEELKV_SEEDS") == nullptr) return;
  for (const auto& [name, count] : scope.get_counts()) fmt::print("point {} {}\n", name, count);
}

void expect_bug_is_found(const std::string& bug, std::uint64_t max_seed_count,
                         const std::function<RunResult(std::uint64_t seed)>& run) {
  InjectionScope scope(bug);
  const SeedRange range = get_seed_range({.first = 0, .count = max_seed_count});
  // Under a sanitizer, the search for these bugs takes minutes. It therefore begins at the seed
  // that last exposed each, and wraps around, so an outdated entry only costs time.
  const std::map<std::string, std::uint64_t> start_indexes{
      {"bug_abort_after_execute_timeout", 4},
      {"bug_accept_older_path", 2},  // In seed 1 it fails a KEELKV_CHECK, which aborts the search.
      {"bug_commit_without_causes", 4},
      {"bug_execute_below_floor", 10},
      {"bug_forget_without_causes", 4},
      {"bug_ignore_overwritten_changes", 11},
      {"bug_lose_locks_in_snapshot", 9},
      {"bug_release_without_cause", 4},
      {"bug_repeat_slow_request_at_lock", 2},
      {"bug_resolve_without_floor", 13},
      {"bug_delete_conflicting_log", 259},
      {"bug_keep_expired_data_in_fork", 14},
      {"bug_forget_bypass", 287},
      {"bug_overtake_shared_reply", 17},
      {"bug_move_without_horizon", 15},
      {"bug_fork_write_during_move", 404},
      {"bug_offer_unsynced_record", 800},
      {"bug_read_version_before_group", 105},
      {"bug_repeat_read_too_early", 282},
      {"bug_take_slots_before_listed", 58},
      {"bug_trust_confirmer_clock", 1079},
      {"bug_trust_primary_clock", 626},
      {"bug_use_lease_reads_with_faulty_clock", 99}};
  const std::uint64_t start_index = start_indexes.contains(bug) ? start_indexes.at(bug) : 0;
  for (std::uint64_t index = 0; index < range.count; ++index) {
    const std::uint64_t seed = range.first + ((start_index + index) % range.count);
    const RunResult result = run_seed(seed, run);
    if (result.violation.empty()) continue;
    fmt::print("seed {} exposes {} {}\n", seed, bug, result.violation);
    return;
  }
  ADD_FAILURE() << "none of " << range.count << " seeds exposes " << bug;
}

}  // namespace keelkv::simulation
