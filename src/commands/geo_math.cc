#include "commands/geo_math.h"

#include <algorithm>
#include <cmath>
#include <numbers>

#include "base/overloaded.h"

namespace keelkv::commands {
namespace {

constexpr double kEarthRadiusMeters = 6372797.560856;
constexpr double kRadiansPerDegree = std::numbers::pi / 180;
constexpr double kCellsPerAxis = 1 << 26;
// A search covers its bounding box with the smallest cells of which it needs at most this many.
constexpr std::size_t kMaxSearchCellCount = 16;
// Widens a bounding box beyond any rounding error.
constexpr double kMarginDegrees = 1e-4;

// Moves bit i to bit 2 * i.
std::uint64_t spread_bits(std::uint64_t bits) {
  bits = (bits | bits << 16) & 0x0000FFFF0000FFFF;
  bits = (bits | bits << 8) & 0x00FF00FF00FF00FF;
  bits = (bits | bits << 4) & 0x0F0F0F0F0F0F0F0F;
  bits = (bits | bits << 2) & 0x3333333333333333;
  return (bits | bits << 1) & 0x5555555555555555;
}

// Moves bit 2 * i to bit i, and drops the odd bits.
std::uint32_t gather_bits(std::uint64_t bits) {
  bits &= 0x5555555555555555;
  bits = (bits | bits >> 1) & 0x3333333333333333;
  bits = (bits | bits >> 2) & 0x0F0F0F0F0F0F0F0F;
  bits = (bits | bits >> 4) & 0x00FF00FF00FF00FF;
  bits = (bits | bits >> 8) & 0x0000FFFF0000FFFF;
  return bits | bits >> 16;
}

std::uint64_t interleave(std::uint32_t column, std::uint32_t row) {
  return spread_bits(column) << 1 | spread_bits(row);
}

// An axis runs from -limit to limit. The limit itself has index 2^26, one beyond the grid.
std::uint32_t get_cell_index(double degrees, double limit) {
  return (std::clamp(degrees, -limit, limit) + limit) / (2 * limit) * kCellsPerAxis;
}

double get_cell_center(std::uint32_t index, double limit) {
  const auto get_edge = [limit](double edge) {
    return -limit + edge / kCellsPerAxis * (2 * limit);
  };
  return std::clamp((get_edge(index) + get_edge(index + 1.0)) / 2, -limit, limit);
}

double compute_latitude_distance(double first, double second) {
  return kEarthRadiusMeters * std::abs(second * kRadiansPerDegree - first * kRadiansPerDegree);
}

// Counts the edges that a ray from `point` to the east crosses.
bool contains_point(const GeoPolygon& polygon, GeoPoint point) {
  bool is_inside = false;
  GeoPoint end = polygon.vertices.back();
  for (const GeoPoint start : polygon.vertices) {
    if ((start.latitude > point.latitude) != (end.latitude > point.latitude)) {
      const double offset = (end.longitude - start.longitude) * (point.latitude - start.latitude) /
                            (end.latitude - start.latitude);
      is_inside ^= point.longitude < start.longitude + offset;
    }
    end = start;
  }
  return is_inside;
}

// Its longitudes may lie beyond 180 degrees, where they wrap around.
struct BoundingBox {
  GeoPoint minimum;
  GeoPoint maximum;
};

BoundingBox make_bounding_box(GeoPoint center, double longitude_radians, double latitude_radians) {
  const double width = longitude_radians / kRadiansPerDegree + kMarginDegrees;
  const double height = latitude_radians / kRadiansPerDegree + kMarginDegrees;
  return {{center.longitude - width, center.latitude - height},
          {center.longitude + width, center.latitude + height}};
}

BoundingBox compute_bounding_box(const GeoArea& area) {
  constexpr double kPi = std::numbers::pi;
  const double latitude = std::abs(area.center.latitude) * kRadiansPerDegree;
  const auto bound_circle = [&](const GeoCircle& circle) {
    const double angle = circle.radius_meters / kEarthRadiusMeters;
    const bool contains_pole = latitude + angle >= kPi / 2;
    return make_bounding_box(
        area.center,
        contains_pole ? kPi : std::asin(std::min(std::sin(angle) / std::cos(latitude), 1.0)),
        angle);
  };
  // A box spans the most longitude at its edge nearest to a pole.
  const auto bound_box = [&](const GeoBox& box) {
    const double height = box.height_meters / 2 / kEarthRadiusMeters;
    const double edge = std::min(latitude + height, kMaxLatitude * kRadiansPerDegree);
    const double sine =
        std::sin(std::min(box.width_meters / 4 / kEarthRadiusMeters, kPi / 2)) / std::cos(edge);
    return make_bounding_box(area.center, 2 * std::asin(std::min(sine, 1.0)), height);
  };
  const auto bound_polygon = [](const GeoPolygon& polygon) {
    const auto [west, east] = std::ranges::minmax(polygon.vertices, {}, &GeoPoint::longitude);
    const auto [south, north] = std::ranges::minmax(polygon.vertices, {}, &GeoPoint::latitude);
    return BoundingBox{{west.longitude, south.latitude}, {east.longitude, north.latitude}};
  };
  return std::visit(Overloaded{bound_circle, bound_box, bound_polygon}, area.shape);
}

// Includes both ends.
struct IndexInterval {
  std::uint32_t first;
  std::uint32_t last;

  // Returns the number of cells that it overlaps in a grid that is 2^shift times coarser.
  std::size_t count_cells(int shift) const { return (last >> shift) - (first >> shift) + 1; }
};

IndexInterval make_interval(double minimum, double maximum, double limit) {
  return {get_cell_index(minimum, limit), get_cell_index(maximum, limit)};
}

std::vector<IndexInterval> get_column_intervals(double west, double east) {
  std::vector<IndexInterval> intervals{make_interval(west, east, kMaxLongitude)};
  if (west < -kMaxLongitude) intervals.push_back(make_interval(west + 360, 180, kMaxLongitude));
  if (east > kMaxLongitude) intervals.push_back(make_interval(-180, east - 360, kMaxLongitude));
  return intervals;
}

}  // namespace

std::uint64_t encode_geo_score(GeoPoint point) {
  return interleave(get_cell_index(point.longitude, kMaxLongitude),
                    get_cell_index(point.latitude, kMaxLatitude));
}

GeoPoint decode_geo_score(double score) {
  const auto bits = static_cast<std::uint64_t>(std::clamp(score, 0.0, 0x1p63));
  return {get_cell_center(gather_bits(bits >> 1), kMaxLongitude),
          get_cell_center(gather_bits(bits), kMaxLatitude)};
}

std::string format_geohash(GeoPoint point) {
  const std::uint64_t bits = interleave(get_cell_index(point.longitude, kMaxLongitude),
                                        get_cell_index(point.latitude, 90));
  std::string text;
  for (int shift = 47; shift >= 0; shift -= 5) {
    text.push_back("0123456789bcdefghjkmnpqrstuvwxyz"[(bits >> shift) & 31]);
  }
  // 52 bits fill only ten characters.
  return text + '0';
}

// Applies the haversine formula.
double compute_distance_meters(GeoPoint first, GeoPoint second) {
  const double longitude_sine =
      std::sin((second.longitude * kRadiansPerDegree - first.longitude * kRadiansPerDegree) / 2);
  if (std::abs(longitude_sine) <= 1e-15) {
    return compute_latitude_distance(first.latitude, second.latitude);
  }
  const double first_latitude = first.latitude * kRadiansPerDegree;
  const double second_latitude = second.latitude * kRadiansPerDegree;
  const double latitude_sine = std::sin((second_latitude - first_latitude) / 2);
  const double haversine = latitude_sine * latitude_sine + std::cos(first_latitude) *
                                                               std::cos(second_latitude) *
                                                               longitude_sine * longitude_sine;
  return 2 * kEarthRadiusMeters * std::asin(std::sqrt(std::min(haversine, 1.0)));
}

// Returns the direction of the sum of the vertices as unit vectors.
GeoPoint GeoPolygon::compute_center() const {
  double x = 0;
  double y = 0;
  double z = 0;
  for (const GeoPoint vertex : vertices) {
    const double longitude = vertex.longitude * kRadiansPerDegree;
    const double latitude = vertex.latitude * kRadiansPerDegree;
    x += std::cos(latitude) * std::cos(longitude);
    y += std::cos(latitude) * std::sin(longitude);
    z += std::sin(latitude);
  }
  return {std::atan2(y, x) / kRadiansPerDegree,
          std::atan2(z, std::sqrt(x * x + y * y)) / kRadiansPerDegree};
}

std::optional<double> GeoArea::find_distance_meters(GeoPoint point) const {
  if (const auto* polygon = std::get_if<GeoPolygon>(&shape)) {
    if (!contains_point(*polygon, point)) return std::nullopt;
    return compute_distance_meters(center, point);
  }
  const double north_south = compute_latitude_distance(point.latitude, center.latitude);
  if (const auto* box = std::get_if<GeoBox>(&shape)) {
    if (north_south > box->height_meters / 2 ||
        compute_distance_meters(point, {center.longitude, point.latitude}) >
            box->width_meters / 2) {
      return std::nullopt;
    }
    return compute_distance_meters(center, point);
  }
  // The first test needs no trigonometry. Its factor allows for rounding.
  const double radius = std::get<GeoCircle>(shape).radius_meters;
  if (north_south > radius * 1.001) return std::nullopt;
  const double distance = compute_distance_meters(center, point);
  return distance <= radius ? std::optional(distance) : std::nullopt;
}

std::vector<GeoScoreRange> GeoArea::compute_score_ranges() const {
  const auto [minimum, maximum] = compute_bounding_box(*this);
  const IndexInterval rows = make_interval(minimum.latitude, maximum.latitude, kMaxLatitude);
  const std::vector<IndexInterval> column_intervals =
      get_column_intervals(minimum.longitude, maximum.longitude);
  const auto count_cells = [&](int shift) {
    std::size_t column_count = 0;
    for (const IndexInterval& columns : column_intervals)
      column_count += columns.count_cells(shift);
    return column_count * rows.count_cells(shift);
  };
  int shift = 0;
  while (count_cells(shift) > kMaxSearchCellCount) ++shift;

  std::vector<std::uint64_t> cells;
  for (const IndexInterval& columns : column_intervals) {
    for (std::uint32_t column = columns.first >> shift; column <= columns.last >> shift; ++column) {
      for (std::uint32_t row = rows.first >> shift; row <= rows.last >> shift; ++row) {
        cells.push_back(interleave(column, row));
      }
    }
  }
  std::ranges::sort(cells);
  std::vector<GeoScoreRange> ranges;
  for (const std::uint64_t cell : cells) {
    const GeoScoreRange range{cell << (2 * shift), (cell + 1) << (2 * shift)};
    if (ranges.empty() || ranges.back().end < range.begin) ranges.push_back(range);
    ranges.back().end = range.end;
  }
  const std::uint64_t center_score = encode_geo_score(center);
  std::ranges::stable_partition(ranges, [&](const GeoScoreRange& range) {
    return range.begin <= center_score && center_score < range.end;
  });
  return ranges;
}

}  // namespace keelkv::commands
