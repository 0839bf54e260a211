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
