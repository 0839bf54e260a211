#include "log/client/member_tracker.h"

#include <gtest/gtest.h>

#include "log/client/lease_table.h"
#include "unit/log/fake_environment.h"

namespace keelkv::log {
namespace {

// A connection's ID is the port of its node.
TEST(MemberTracker, ComparesStatusesThatPrecedeClusterIdWithThatId) {
  for (const std::string majority_id : {"own", "other"}) {
    FakeEnvironment environment;
    LeaseTable lease_table;
    ClientContext context({}, environment, lease_table, /*random_seed=*/1);
    Witness witness(context, /*shard_id=*/0, /*proposer=*/1);
    MemberTracker tracker(
        context, /*shard_id=*/0, witness,
        {{"log-a1", "a", "host", 1}, {"log-b1", "b", "host", 2}, {"log-c1", "c", "host", 3}});
    tracker.update();
    LogStatus status;
    status.exists = true;
    status.cluster_id = majority_id;
    tracker.record_status(1, status);
    tracker.record_status(2, status);
    context.set_cluster_id("own");
    status.cluster_id = "own";
    tracker.record_status(3, status);
    EXPECT_EQ(tracker.get_identifier().has_misidentified_cluster(), majority_id != "own");
  }
}

}  // namespace
}  // namespace keelkv::log
