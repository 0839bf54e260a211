#include "store/heap.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cstdint>
#include <set>
#include <span>
#include <thread>
#include <vector>

#include "store/huge_page_pool.h"

namespace keelkv::store {
namespace {

TEST(HugePagePool, PagesAreDistinctAlignedAndZero) {
  HugePagePool pool;
  const std::jthread thread([&](const std::stop_token& token) { pool.run_prefaulting(token); });
  while (pool.get_resident_page_count() == 0) std::this_thread::yield();
  std::set<char*> pages;
  for (int index = 0; index < 8; ++index) {
    char* const page = pool.take_page();
    ASSERT_NE(page, nullptr);
    EXPECT_EQ(reinterpret_cast<std::uintptr_t>(page) % HugePagePool::kPageBytes, 0);
    EXPECT_EQ(std::count(page, page + HugePagePool::kPageBytes, 0), HugePagePool::kPageBytes);
    page[0] = 1;
    EXPECT_TRUE(pages.insert(page).second);
  }
  for (const char* page : pages) EXPECT_EQ(page[0], 1);
}

TEST(HugePagePool, SuppliesPagesBeyondOneMappingWithoutAThread) {
  HugePagePool pool;
  std::set<char*> pages;
  for (int index = 0; index < 300; ++index) EXPECT_TRUE(pages.insert(pool.take_page()).second);
  EXPECT_FALSE(pages.contains(nullptr));
}

TEST(Heap, DataOutlivesTheThreadThatAllocatedIt) {
  std::vector<std::span<char>> allocations;
  std::jthread([&] {
    for (std::size_t size = 1; size < 4 * kMiB; size += 1 + size / 4) {
      std::ranges::fill(allocations.emplace_back(allocate_bytes(size), size), 'x');
    }
  }).join();
  release_excess_pages();
  for (const std::span<char> bytes : allocations) {
    EXPECT_EQ(std::ranges::count(bytes, 'x'), bytes.size());
    bytes.size() % 2 == 0 ? free_bytes(bytes.data()) : free_bytes(bytes.data(), bytes.size());
  }
}

}  // namespace
}  // namespace keelkv::store
