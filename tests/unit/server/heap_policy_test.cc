#include "server/memory/heap_policy.h"

#include <gtest/gtest.h>

#include "base/types.h"

namespace keelkv::server {
namespace {

TEST(HeapPolicy, ToleratesLessWasteNearTheLimit) {
  const store::HeapUsage usage{
      .allocated_bytes = kGiB, .fragmented_bytes = 10 * kMiB, .free_page_bytes = 10 * kMiB};
  for (const bool is_near_limit : {false, true}) {
    EXPECT_EQ(HeapPolicy::should_release_pages(usage, is_near_limit), is_near_limit);
    EXPECT_EQ(HeapPolicy().should_defragment(usage, is_near_limit, {}), is_near_limit);
  }
}

TEST(HeapPolicy, ReleasesPagesOnlyAfterMuchWasteHasSettledAndWasDefragmented) {
  HeapPolicy policy;
  MonotonicTime now;
  store::HeapUsage usage{
      .allocated_bytes = kGiB, .fragmented_bytes = 60 * kMiB, .free_page_bytes = 40 * kMiB};
  const auto choose_actions = [&](bool is_defragmenting = false) {
    const auto actions = policy.choose_deferrable_actions(usage, is_defragmenting, now += 1s);
    return std::pair(actions.should_defragment, actions.should_release_pages);
  };
  const auto shrink_data = [&] {
    usage.allocated_bytes -= 10 * kMiB;
    usage.fragmented_bytes += 10 * kMiB;
    return choose_actions();
  };
  EXPECT_EQ(choose_actions(), std::pair(false, false));
  for (int second = 0; second < 15; ++second) EXPECT_EQ(shrink_data(), std::pair(false, false));
  EXPECT_EQ(choose_actions(), std::pair(true, false));
  EXPECT_EQ(choose_actions(/*is_defragmenting=*/true), std::pair(false, false));
  usage.fragmented_bytes = 0;
  EXPECT_EQ(choose_actions(), std::pair(false, true));

  for (int second = 0; second < 20; ++second) EXPECT_EQ(shrink_data(), std::pair(false, false));
  EXPECT_EQ(shrink_data(), std::pair(true, true));
}

TEST(HeapPolicy, BacksOffFromImmovableDataButNotFromNewFragmentation) {
  HeapPolicy policy;
  store::HeapUsage usage{.allocated_bytes = kGiB, .fragmented_bytes = kGiB};
  int pass_count = 0;
  MonotonicTime now;
  for (; now < MonotonicTime(60s); now += 50ms) {
    pass_count += policy.should_defragment(usage, /*is_near_limit=*/false, now) ? 1 : 0;
  }
  EXPECT_EQ(pass_count, 9);
  usage.fragmented_bytes += 100 * kMiB;
  EXPECT_TRUE(policy.should_defragment(usage, /*is_near_limit=*/false, now));
}

}  // namespace
}  // namespace keelkv::server
