#include "simulation/log_scenario.h"

namespace keelkv::simulation {
namespace {

using LargeEntryScenario = MutatedLogScenario;

// The journal is fully synced while a large entry is being written, which must not count for it.
TEST_P(LargeEntryScenario, EntryIsAcknowledgedOnlyOnceItIsDurable) {
  start_with_bug("bug_acknowledge_unsequenced_entry");
  application_->set_workload_running(false);
  for (const auto& node : cluster_->get_log_nodes()) {
    node->kill();
    node->large_entry_bytes = 1;
    node->start();
  }
  run_for(3s);
  for (const auto& node : cluster_->get_log_nodes()) node->stall_disk_for(200ms);
  application_->set_workload_running(true);
  require(!commits_within(150ms), "nothing commits on stalled disks");
  require(commits_within(500ms), "large entries commit");
}

INSTANTIATE_TEST_SUITE_P(, LargeEntryScenario, testing::Bool(), MutatedLogScenario::get_run_name);

}  // namespace
}  // namespace keelkv::simulation
