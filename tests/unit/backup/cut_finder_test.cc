// The logs here have one wide window, as an archive of format version 1 has.
#include "backup/cut_finder.h"

#include <gtest/gtest.h>

#include <random>

namespace keelkv::backup {
namespace {

constexpr UnixMilliseconds kHourMs = 3'600'000;
constexpr UnixMilliseconds kStartTime = 100 * kHourMs;

// Entry i has LSN i + 1 and the timestamp kStartTime + offsets[i].
CutFinder::Cut find_cut(const std::vector<UnixMilliseconds>& offsets, UnixMilliseconds offset) {
  CutFinder finder(kStartTime + offset, 0, kStartTime);
  for (std::size_t index = 0; index < offsets.size(); ++index) {
    finder.add_entry(index + 1, kStartTime + offsets[index], {0, kStartTime + 10 * kHourMs});
  }
  return finder.get_cut();
}

TEST(CutFinderTest, EntryThatIsAheadHidesNoLaterOne) {
  EXPECT_EQ(find_cut({10, kHourMs, kHourMs + 300, 700, 900}, 800).lsn, 4U);
}

TEST(CutFinderTest, EntryThatContradictsAnEarlierOneMayBeBehind) {
  const std::vector<UnixMilliseconds> offsets{10, kHourMs, 700, kHourMs + 40, kHourMs + 80};
  const CutFinder::Cut cut = find_cut(offsets, kHourMs + 20);
  EXPECT_EQ(cut.lsn, 3U);
  EXPECT_EQ(cut.certain_lsn, 1U);
  EXPECT_EQ(find_cut(offsets, cut.certain_until - kStartTime).lsn, 1U);
  EXPECT_EQ(find_cut(offsets, kHourMs + 60).certain_lsn, 4U);
}

TEST(CutFinderTest, ContradictionWithinTheToleranceLeavesNoDoubt) {
  EXPECT_EQ(find_cut({10, 510, 490, 900}, 800).certain_lsn, 3U);
}

TEST(CutFinderTest, EntryOutsideTheWindowIsIncludedAndCanBeExcluded) {
  const std::vector<UnixMilliseconds> offsets{10, 11 * kHourMs};
  const CutFinder::Cut cut = find_cut(offsets, 5000);
  EXPECT_EQ(cut.lsn, 2U);
  EXPECT_EQ(cut.certain_lsn, 1U);
  EXPECT_EQ(find_cut(offsets, cut.certain_until - kStartTime).lsn, 1U);
}

TEST(CutFinderTest, DisputedEntryIsUncertainUnlessBothClocksMakeItLate) {
  CutFinder finder(kStartTime + 5000, 0, kStartTime);
  finder.add_entry(1, kStartTime + 10, {0, kStartTime + kHourMs});
  finder.add_disputed_entry(2, kStartTime + 4000);
  finder.add_disputed_entry(3, kStartTime + 5000);
  EXPECT_EQ(finder.get_cut().certain_lsn, 1U);
  EXPECT_EQ(finder.get_cut().lsn, 2U);
}

// Outside the period of the wrong clock, the cut is exact. Inside it, the cut loses nothing.
TEST(CutFinderTest, PeriodWithAWrongClockLosesNothing) {
  for (std::uint64_t seed = 1; seed <= 500; ++seed) {
    std::mt19937_64 random(seed);
    const auto draw_integer = [&](std::int64_t min, std::int64_t max) {
      return std::uniform_int_distribution(min, max)(random);
    };
    const UnixMilliseconds error_ms = draw_integer(30'000, kHourMs) * (seed % 2 == 0 ? 1 : -1);
    const UnixMilliseconds error_start = draw_integer(0, 2 * kHourMs);
    const UnixMilliseconds error_end = error_start + draw_integer(1, 10'000);
    constexpr UnixMilliseconds kMaxStepMs = 1000;
    std::vector<UnixMilliseconds> real_times;
    std::vector<UnixMilliseconds> timestamps;
    for (UnixMilliseconds time = 0; time < 3 * kHourMs; time += draw_integer(2, kMaxStepMs)) {
      real_times.push_back(time);
      timestamps.push_back(time + (error_start <= time && time < error_end ? error_ms : 0));
    }
    for (const UnixMilliseconds center : {error_start, error_end, error_start + error_ms}) {
      const UnixMilliseconds time = center + draw_integer(-5000, 5000);
      const auto count_entries_before = [&](UnixMilliseconds limit) -> Lsn {
        return std::ranges::lower_bound(real_times, limit) - real_times.begin();
      };
      const bool is_uncertain = error_start - kMaxStepMs <= time && time <= error_end;
      const Lsn lsn = find_cut(timestamps, time).lsn;
      EXPECT_GE(lsn, count_entries_before(time - 1)) << "seed " << seed;
      EXPECT_LE(lsn, count_entries_before(is_uncertain ? error_end : time)) << "seed " << seed;
    }
  }
}

}  // namespace
}  // namespace keelkv::backup
