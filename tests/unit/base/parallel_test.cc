#include "base/parallel.h"

#include <gtest/gtest.h>

#include <latch>

namespace keelkv {
namespace {

TEST(ReadAhead, OverlapsAWindowOfReadsAndReturnsThemInOrder) {
  for (const std::size_t window : {0, 1, 4}) {
    std::latch first_reads(static_cast<std::ptrdiff_t>(window));
    std::atomic<std::size_t> read_count = 0;
    {
      ReadAhead reads(100, window, [&](std::size_t index) -> Result<std::string> {
        ++read_count;
        if (index < window) first_reads.arrive_and_wait();
        return std::to_string(index);
      });
      for (int index = 0; index < 10; ++index) EXPECT_EQ(*reads.take_next(), std::to_string(index));
    }
    EXPECT_LE(read_count, 10 + window);
  }
}

}  // namespace
}  // namespace keelkv
