// One schedule of messages that random faults do not produce, run on the acceptors and the
// election.
#include <gtest/gtest.h>

#include "log/client/election_planner.h"
#include "log/protocol/acceptor.h"
#include "simulation/runner.h"

namespace keelkv::log {
namespace {

constexpr MonotonicTime kNow{1s};

struct EmptyNode {
  EmptyNode(std::string node_name, std::uint64_t seed)
      : name(std::move(node_name)),
        storage(DiskStorage::open(disk, executor, proof, {.seed = seed, .journal_bytes = 64 * kKiB})
                    .value()) {}

  Member get_member() const { return {{name, name}, storage->get_incarnation()}; }

  void deliver_prepare(Election& election, std::size_t index) {
    const bool is_promised = acceptor.promise(election.get_prepare(), kNow);
    election.record_result(index, {election.get_epoch(), is_promised, acceptor.get_status(kNow)});
  }

  const std::string name;
  SimulatedFileSystem disk;
  SimulatedDiskExecutor executor;
  RestartProof proof;
  std::unique_ptr<DiskStorage> storage;
  LeaseGrantor grantor{300ms};
  Acceptor acceptor{0, name, grantor, *storage};
};

Election plan_from_statuses(ElectionInput input,
                            const std::array<EmptyNode*, kMemberCount>& nodes) {
  std::array<LogStatus, kMemberCount> statuses;
  for (std::size_t index = 0; index < kMemberCount; ++index) {
    statuses[index] = nodes[index]->acceptor.get_status(kNow);
    input.reports[index] = &statuses[index];
  }
  return plan_election(input).value();
}

// A candidate gets a promise from b, which then loses its disk. The new incarnation of b commits a
// record of a lower epoch together with a. Only then does the candidate's Prepare reach c.
Election::Outcome run_delayed_election() {
  EmptyNode node_a("a", 1);
  EmptyNode old_node_b("b", 2);
  EmptyNode new_node_b("b", 3);
  EmptyNode node_c("c", 4);
  const Membership membership{node_a.get_member(), old_node_b.get_member(), node_c.get_member()};
  for (EmptyNode* node : {&node_a, &old_node_b, &node_c}) node->acceptor.create_log(membership);
  Election delayed =
      plan_from_statuses({.proposer = 1, .last_used_epoch = 5, .membership = membership},
                         {&node_a, &old_node_b, &node_c});
  old_node_b.deliver_prepare(delayed, 1);

  Election winner = plan_from_statuses({.proposer = 2, .membership = membership},
                                       {&node_a, &new_node_b, &node_c});
  node_a.deliver_prepare(winner, 0);
  node_c.deliver_prepare(winner, 2);
  const Epoch epoch = winner.get_epoch();
  const std::string entry = encode_entry(epoch, 1, 0, std::array{std::string_view()});
  for (EmptyNode* node : {&node_a, &new_node_b}) {
    EXPECT_TRUE(
        node->acceptor.accept_leader({epoch, 2, "", winner.get_elected_membership()}, kNow));
    EXPECT_TRUE(node->acceptor.append({.epoch = epoch}, entry));
  }
  node_c.acceptor.release_lease({epoch, 2});

  node_c.deliver_prepare(delayed, 2);
  return delayed.get_outcome();
}

TEST(SupersededPromise, ElectsNobody) {
  const simulation::InjectionScope scope;
  EXPECT_NE(run_delayed_election(), Election::Outcome::kWon);
}

TEST(SupersededPromise, LosesCommittedRecordWithBug) {
  const simulation::InjectionScope scope("bug_count_superseded_incarnation");
  EXPECT_EQ(run_delayed_election(), Election::Outcome::kWon);
}

}  // namespace
}  // namespace keelkv::log
