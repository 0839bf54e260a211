// Positions on a sphere, their encoding as sorted-set scores, and search areas. The encoding and
// the distances equal Valkey's, so that data and replies are interchangeable.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <variant>
#include <vector>

namespace keelkv::commands {

inline constexpr double kMaxLongitude = 180;
// This is the limit of the Web Mercator projection.
inline constexpr double kMaxLatitude = 85.05112878;

// The coordinates are in degrees.
struct GeoPoint {
  double longitude = 0;
  double latitude = 0;
};

// A score interleaves the point's column and row in a grid of 2^26 by 2^26 cells.
std::uint64_t encode_geo_score(GeoPoint point);
// Returns the center of the cell. Accepts any score, because ZADD can store one.
GeoPoint decode_geo_score(double score);
// Returns the standard geohash of 11 characters.
std::string format_geohash(GeoPoint point);

double compute_distance_meters(GeoPoint first, GeoPoint second);

struct GeoCircle {
  double radius_meters = 0;
};

struct GeoBox {
  double width_meters = 0;
  double height_meters = 0;
};

// Edges are straight lines in longitude and latitude.
struct GeoPolygon {
  std::vector<GeoPoint> vertices;

  GeoPoint compute_center() const;
};

// Scores from `begin` up to but excluding `end`.
struct GeoScoreRange {
  std::uint64_t begin = 0;
  std::uint64_t end = 0;
};

struct GeoArea {
  GeoPoint center;
  std::variant<GeoCircle, GeoBox, GeoPolygon> shape;

  // Returns the distance of `point` from the center, if it is inside the area.
  std::optional<double> find_distance_meters(GeoPoint point) const;
  // Returns a few disjoint ranges that hold every point of the area, the center's range first.
  std::vector<GeoScoreRange> compute_score_ranges() const;
};

}  // namespace keelkv::commands
