#include <algorithm>
#include <cmath>
#include <random>

#include "commands/geo_math.h"
#include "unit/commands/command_fixture.h"

namespace keelkv::commands {
namespace {

using GeoCommandTest = CommandTest;

TEST_F(GeoCommandTest, MatchesValkeysEncodingAndDistances) {
  EXPECT_EQ(execute("GEOADD cities 13.361389 38.115556 Palermo 15.087269 37.502669 Catania"), "2");
  EXPECT_EQ(execute("ZSCORE cities Palermo"), R"("3479099956230698")");
  EXPECT_EQ(execute("GEOHASH cities Palermo missing"), R"(["sqc8b49rny0", nil])");
  EXPECT_EQ(execute("GEODIST cities Palermo Catania km"), R"("166.2742")");
  EXPECT_EQ(execute("GEOSEARCH cities FROMLONLAT 15 37 BYRADIUS 200 km ASC WITHDIST"),
            R"([["Catania", "56.4413"], ["Palermo", "190.4424"]])");
}

TEST_F(GeoCommandTest, SearchCrossesTheAntimeridian) {
  execute("GEOADD points 180 0 edge 179.9 0 east -179.8 0 west 0 0 far");
  EXPECT_EQ(execute("GEOSEARCH points FROMMEMBER west BYBOX 100 1 km ASC"),
            R"(["west", "edge", "east"])");
}

TEST_F(GeoCommandTest, AcceptsArbitraryScoresAndInfiniteRadius) {
  execute("ZADD points -inf a inf b 0 c");
  EXPECT_EQ(execute("GEOSEARCH points FROMMEMBER a BYRADIUS inf m"), R"(["c"])");
  EXPECT_EQ(execute("GEOSEARCH points FROMMEMBER b BYBOX inf inf m"), R"(["c"])");
}

TEST(GeoAreaTest, ScoreRangesCoverEveryPointInside) {
  std::mt19937_64 generator(1);
  const auto draw = [&](double limit) {
    return std::uniform_real_distribution(-limit, limit)(generator);
  };
  std::size_t inside_count = 0;
  for (int trial = 0; trial < 3000; ++trial) {
    const double size_meters = std::pow(10, 4 + draw(3.5));
    GeoArea area{{draw(kMaxLongitude), draw(kMaxLatitude)}, GeoCircle{size_meters}};
    if (trial % 2 == 0) area.shape = GeoBox{2 * size_meters, size_meters};
    const std::vector<GeoScoreRange> ranges = area.compute_score_ranges();
    for (int sample = 0; sample < 100; ++sample) {
      const std::uint64_t score =
          encode_geo_score({std::remainder(area.center.longitude + draw(size_meters / 2e4), 360),
                            area.center.latitude + draw(size_meters / 1e5)});
      if (!area.find_distance_meters(decode_geo_score(score))) continue;
      ++inside_count;
      const auto has_score = [&](GeoScoreRange range) {
        return range.begin <= score && score < range.end;
      };
      ASSERT_EQ(std::ranges::count_if(ranges, has_score), 1) << "trial " << trial;
    }
  }
  EXPECT_GT(inside_count, 30'000U);
}

}  // namespace
}  // namespace keelkv::commands
