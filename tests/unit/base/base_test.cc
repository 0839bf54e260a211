#include <gtest/gtest.h>

#include <boost/crc.hpp>
#include <map>
#include <random>

#include "base/clock.h"
#include "base/codec.h"
#include "base/histogram.h"
#include "base/slot.h"

namespace keelkv {
namespace {

struct Empty {
  bool operator==(const Empty&) const = default;
};

struct Sample {
  std::uint16_t port = 0;
  std::int64_t offset = 0;
  ErrorCode code = ErrorCode::kInvalidArgument;
  std::string_view name;
  std::optional<Duration> timeout;
  std::vector<SlotRange> ranges;
  std::map<std::string, double> scores;
  std::variant<Empty, MonotonicTime> deadline;
  std::array<bool, 2> flags{};

  bool operator==(const Sample&) const = default;
};

Sample make_sample() {
  return {7000,     -5,           ErrorCode::kIo,    "name",       3ms,
          {{1, 2}}, {{"a", 1.5}}, MonotonicTime(1s), {false, true}};
}

TEST(CodecTest, DecodesWhatItEncoded) {
  const std::string encoded = encode(make_sample());
  EXPECT_EQ(decode<Sample>(encoded).value(), make_sample());
}

TEST(CodecTest, RejectsTruncatedAndTrailingBytes) {
  const std::string encoded = encode(make_sample());
  for (std::size_t size = 0; size < encoded.size(); ++size) {
    EXPECT_FALSE(decode<Sample>(std::string_view(encoded).substr(0, size))) << size;
  }
  EXPECT_FALSE(decode<Sample>(encoded + "x"));
}

TEST(CodecTest, RejectsOutOfRangeValues) {
  EXPECT_FALSE(decode<std::uint16_t>(encode(70000U)));
  EXPECT_FALSE(decode<std::vector<int>>(encode(1ULL << 60)));
  EXPECT_FALSE((decode<std::variant<Empty, int>>(encode(2U))));
}

TEST(SlotTest, MatchesReferenceCrcForEveryLength) {
  std::mt19937 random(1);
  std::string key;
  for (int size = 0; size < 100; ++size) {
    boost::crc_xmodem_t crc;
    crc.process_bytes(key.data(), key.size());
    EXPECT_EQ(get_key_slot(key), crc.checksum() % kSlotCount);
    key.push_back(static_cast<char>(random() | 0x80));
  }
}

TEST(SlotTest, HashesOnlyTheFirstNonEmptyTag) {
  EXPECT_EQ(get_key_slot("foo"), 12182);
  EXPECT_EQ(get_key_slot("a{foo}b{bar}"), 12182);
  EXPECT_EQ(get_key_slot("a{{foo}}"), get_key_slot("{foo"));
  EXPECT_NE(get_key_slot("{}{foo}"), 12182);
}

TEST(SlotTest, ConvertsBetweenRangesAndSets) {
  const std::vector<SlotRange> ranges = {{0, 5}, {7, 7}, {16000, 16383}};
  EXPECT_EQ(make_slot_ranges(make_slot_set(ranges)), ranges);
}

TEST(HistogramTest, ReportsQuantilesWithinBucketError) {
  Histogram histogram;
  for (std::uint64_t value = 1; value <= 100'000; ++value) histogram.record(value);
  histogram.merge(Histogram(histogram));
  EXPECT_NEAR(histogram.get_quantile(0.5), 50'000, 50'000.0 / 64);
  EXPECT_NEAR(histogram.get_quantile(0.99), 99'000, 99'000.0 / 64);
  EXPECT_EQ(histogram.get_quantile(1), 100'000);
  EXPECT_EQ(histogram.count_at_most(100), 200);
}

}  // namespace
}  // namespace keelkv
