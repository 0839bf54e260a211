#include "store/heap.h"

#include <gtest/gtest.h>
#include <jemalloc/jemalloc.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <cstdint>
#include <cstdio>
#include <fstream>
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

// Returns whether the mapping that contains `address` has the flag of MADV_NOHUGEPAGE.
bool are_huge_pages_refused(const char* address) {
  std::ifstream mappings("/proc/self/smaps");
  bool is_inside = false;
  for (std::string line; std::getline(mappings, line);) {
    if (void *first = nullptr, *end = nullptr;
        std::sscanf(line.c_str(), "%p-%p", &first, &end) == 2) {
      is_inside = first <= address && address < end;
    }
    if (is_inside && line.starts_with("VmFlags:")) return line.contains(" nh");
  }
  return false;
}

TEST(HugePagePool, RefusesHugePagesWhileTheyWouldRefillHoles) {
  constexpr std::size_t kHoleBytes = HugePagePool::kPageBytes / 2;
  HugePagePool pool;
  std::vector<char*> pages(16);
  for (char*& page : pages) {
    page = pool.take_page();
    std::fill_n(page, HugePagePool::kPageBytes, 1);
  }
  pool.update_advice();
  EXPECT_FALSE(are_huge_pages_refused(pages[0]));
  for (char* page : pages) madvise(page, kHoleBytes, MADV_DONTNEED);
  pool.update_advice();
  EXPECT_TRUE(are_huge_pages_refused(pages[0]));
  for (char* page : pages) std::fill_n(page, kHoleBytes, 1);
  pool.update_advice();
  EXPECT_FALSE(are_huge_pages_refused(pages[0]));
}

TEST(Heap, DataOutlivesTheThreadThatAllocatedIt) {
  std::vector<std::span<char>> allocations;
  std::jthread([&] {
    for (std::size_t size = 1; size < 4 * kMiB; size += 1 + size / 4) {
      std::ranges::fill(allocations.emplace_back(allocate_bytes(size), size), 'x');
    }
  }).join();
  release_free_pages();
  for (const std::span<char> bytes : allocations) {
    EXPECT_EQ(std::ranges::count(bytes, 'x'), bytes.size());
    bytes.size() % 2 == 0 ? free_bytes(bytes.data()) : free_bytes(bytes.data(), bytes.size());
  }
}

#if KEELKV_USE_JEMALLOC
std::size_t count_resident_bytes(std::uintptr_t address, std::size_t size) {
  const std::size_t page_bytes = getpagesize();
  std::vector<unsigned char> residency(size / page_bytes);
  // NOLINTNEXTLINE(performance-no-int-to-ptr)
  void* const first_page = reinterpret_cast<void*>(address / page_bytes * page_bytes);
  EXPECT_EQ(mincore(first_page, size, residency.data()), 0);
  return page_bytes * std::ranges::count_if(residency, [](auto bits) { return (bits & 1) != 0; });
}

// Returns the previous setting. Disabling waits for the thread's exit.
bool set_background_thread(bool is_enabled) {
  bool was_enabled = false;
  std::size_t size = sizeof(was_enabled);
  EXPECT_EQ(mallctl("background_thread", &was_enabled, &size, &is_enabled, sizeof(is_enabled)), 0);
  return was_enabled;
}

TEST(Heap, OnlyBuffersInTheReservedPagesStayResident) {
  // An explicit purge does not wait for the pages that the background thread is purging.
  const bool had_background_thread = set_background_thread(false);
  std::jthread([] {
    constexpr std::size_t kReservedBytes = 8 * kMiB;
    constexpr std::size_t kBufferBytes = 256 * kKiB;
    constexpr std::size_t kBufferCount = 4 * kReservedBytes / kBufferBytes;
    reserve_huge_buffer_pages(kReservedBytes);
    // These must leave the reserved pages to the buffers.
    std::vector<char*> values(kBufferCount);
    for (char*& value : values) value = allocate_bytes(kBufferBytes);
    std::vector<std::uintptr_t> addresses;
    for (const std::string& buffer : std::vector(kBufferCount, std::string(kBufferBytes, 'x')))
      addresses.push_back(reinterpret_cast<std::uintptr_t>(buffer.data()));
    release_thread_pages();
    std::size_t resident_bytes = 0;
    for (const auto address : addresses)
      resident_bytes += count_resident_bytes(address, kBufferBytes);
    EXPECT_GE(resident_bytes, kReservedBytes / 2);
    EXPECT_LE(resident_bytes, kReservedBytes + kMiB);
    for (char* value : values) free_bytes(value, kBufferBytes);
  }).join();
  set_background_thread(had_background_thread);
}
#endif

}  // namespace
}  // namespace keelkv::store
