// Geospatial commands. A geospatial index is a sorted set whose scores encode positions.
#include <algorithm>
#include <optional>
#include <string>
#include <vector>

#include "commands/argument_parsing.h"
#include "commands/families.h"
#include "commands/geo_math.h"
#include "commands/sorted_set_access.h"

namespace keelkv::commands {
namespace {

GeoPoint read_point(ArgumentReader& reader) {
  const GeoPoint point{parse_float(reader.read_next()), parse_float(reader.read_next())};
  if (std::abs(point.longitude) > kMaxLongitude || std::abs(point.latitude) > kMaxLatitude) {
    throw_error("ERR invalid longitude,latitude pair {:f},{:f}", point.longitude, point.latitude);
  }
  return point;
}

double read_meters_per_unit(ArgumentReader& reader) {
  if (reader.accept_keyword("m")) return 1;
  if (reader.accept_keyword("km")) return 1000;
  if (reader.accept_keyword("ft")) return 0.3048;
  if (reader.accept_keyword("mi")) return 1609.34;
  throw_error("ERR unsupported unit provided. please use M, KM, FT, MI");
}

std::optional<GeoPoint> find_point(const store::SortedSetView& view, std::string_view member) {
  return view.find_score(member).transform(decode_geo_score);
}

void write_distance(resp::ReplyWriter& reply, double distance) {
  reply.write_bulk_string(fmt::format("{:.4f}", distance));
}

void write_point(resp::ReplyWriter& reply, GeoPoint point) {
  reply.write_array_header(2);
  for (const double degrees : {point.longitude, point.latitude}) {
    std::string text = fmt::format("{:.17f}", degrees);
    text.erase(text.find_last_not_of('0') + 1);
    if (text.ends_with('.')) text.pop_back();
    reply.is_resp3() ? reply.write_raw(fmt::format(",{}\r\n", text))
                     : reply.write_bulk_string(text);
  }
}

void execute_geoadd(CommandContext& context) {
  ArgumentReader reader(context.arguments, 2);
  bool only_new = false;
  bool only_existing = false;
  for (;;) {
    if (reader.accept_keyword("nx")) {
      only_new = true;
    } else if (reader.accept_keyword("xx")) {
      only_existing = true;
    } else if (!reader.accept_keyword("ch")) {
      break;
    }
  }
  const std::size_t remaining_count = reader.get_remaining().size();
  if (remaining_count % 3 != 0 || (only_new && only_existing)) throw_syntax_error();

  std::vector<std::string_view> zadd_arguments(context.arguments.begin() + 2,
                                               context.arguments.end() - remaining_count);
  std::vector<resp::NumberBuffer> buffers(remaining_count / 3);
  for (resp::NumberBuffer& buffer : buffers) {
    zadd_arguments.push_back(resp::format_int64(encode_geo_score(read_point(reader)), buffer));
    zadd_arguments.push_back(reader.read_next());
  }
  add_scored_members(context, zadd_arguments);
}

void execute_geopos(CommandContext& context) {
  const store::SortedSetView view = open_sorted_set_view(context, context.arguments[1]);
  context.reply.write_array_header(context.arguments.size() - 2);
  for (const std::string_view member : context.arguments.subspan(2)) {
    const std::optional<GeoPoint> point = find_point(view, member);
    point ? write_point(context.reply, *point) : context.reply.write_null_array();
  }
}

void execute_geohash(CommandContext& context) {
  const store::SortedSetView view = open_sorted_set_view(context, context.arguments[1]);
  context.reply.write_array_header(context.arguments.size() - 2);
  for (const std::string_view member : context.arguments.subspan(2)) {
    context.reply.write_bulk_string_or_null(find_point(view, member).transform(format_geohash));
  }
}

void execute_geodist(CommandContext& context) {
  if (context.arguments.size() > 5) throw_syntax_error();
  ArgumentReader reader(context.arguments, 4);
  const double meters_per_unit = reader.has_next() ? read_meters_per_unit(reader) : 1;
  const store::SortedSetView view = open_sorted_set_view(context, context.arguments[1]);
  const std::optional<GeoPoint> first = find_point(view, context.arguments[2]);
  const std::optional<GeoPoint> second = find_point(view, context.arguments[3]);
  if (!first || !second) return context.reply.write_null();
  write_distance(context.reply, compute_distance_meters(*first, *second) / meters_per_unit);
}

enum class Order : std::uint8_t { kNone, kAscending, kDescending };
enum class CenterSource : std::uint8_t { kNone, kMember, kCoordinates, kPolygon };

struct Search {
  const store::SortedSet* sorted_set = nullptr;
  GeoArea area;
  CenterSource center_source = CenterSource::kNone;
  bool has_shape = false;
  double meters_per_unit = 1;

  Order order = Order::kNone;
  std::optional<std::size_t> max_count;
  // Stop at `max_count` matches instead of finding the nearest ones.
  bool accepts_any = false;
  bool includes_distance = false;
  bool includes_score = false;
  bool includes_point = false;
  std::optional<std::string_view> destination;
  bool stores_distance = false;

  std::size_t count_extra_fields() const {
    return includes_distance + includes_score + includes_point;
  }
};

void read_center_member(ArgumentReader& reader, Search& search) {
  const std::string_view member = reader.read_next();
  search.center_source = CenterSource::kMember;
  if (search.sorted_set == nullptr) return;
  const std::optional<double> score = search.sorted_set->find_score(member);
  if (!score) throw_error("ERR member {} does not exist", member);
  search.area.center = decode_geo_score(*score);
}

void read_circle(ArgumentReader& reader, Search& search) {
  const double radius = parse_float(reader.read_next(), "ERR need numeric radius");
  if (radius < 0) throw_error("ERR radius cannot be negative");
  search.meters_per_unit = read_meters_per_unit(reader);
  search.area.shape = GeoCircle{radius * search.meters_per_unit};
}

void read_box(ArgumentReader& reader, Search& search) {
  const double width = parse_float(reader.read_next(), "ERR need numeric width");
  const double height = parse_float(reader.read_next(), "ERR need numeric height");
  if (width < 0 || height < 0) throw_error("ERR height or width cannot be negative");
  search.meters_per_unit = read_meters_per_unit(reader);
  search.area.shape = GeoBox{width * search.meters_per_unit, height * search.meters_per_unit};
}

void read_polygon(ArgumentReader& reader, Search& search) {
  const std::int64_t count = parse_integer_in_range(reader.read_next(), INT32_MIN, INT32_MAX,
                                                    "ERR invalid number of vertices");
  if (count < 3 || count > std::ssize(reader.get_remaining()) / 2) {
    throw_error("ERR GEOSEARCH BYPOLYGON must have at least 3 vertices");
  }
  GeoPolygon polygon{std::vector<GeoPoint>(count)};
  for (GeoPoint& vertex : polygon.vertices) vertex = read_point(reader);
  search.area = {polygon.compute_center(), std::move(polygon)};
  search.center_source = CenterSource::kPolygon;
}

// Works like read_result_option(), for the area of GEOSEARCH. An option may repeat, but not
// compete.
bool read_area_option(ArgumentReader& reader, Search& search) {
  const auto allows_center = [&](CenterSource source) {
    return search.center_source == CenterSource::kNone || search.center_source == source;
  };
  const auto allows_shape = [&]<typename Shape>(const Shape&) {
    return !search.has_shape || std::holds_alternative<Shape>(search.area.shape);
  };
  if (allows_center(CenterSource::kMember) && reader.accept_keyword("frommember", 1)) {
    read_center_member(reader, search);
    return true;
  }
  if (allows_center(CenterSource::kCoordinates) && reader.accept_keyword("fromlonlat", 2)) {
    search.area.center = read_point(reader);
    search.center_source = CenterSource::kCoordinates;
    return true;
  }
  if (allows_shape(GeoCircle()) && reader.accept_keyword("byradius", 2)) {
    read_circle(reader, search);
  } else if (allows_shape(GeoBox()) && reader.accept_keyword("bybox", 3)) {
    read_box(reader, search);
  } else if (allows_shape(GeoPolygon()) && allows_center(CenterSource::kPolygon) &&
             reader.accept_keyword("bypolygon", 2)) {
    read_polygon(reader, search);
  } else {
    return false;
  }
  search.has_shape = true;
  return true;
}

// Returns false, and reads nothing, unless the next argument starts an option of all searches.
bool read_result_option(ArgumentReader& reader, Search& search) {
  if (reader.accept_keyword("withdist")) {
    search.includes_distance = true;
  } else if (reader.accept_keyword("withhash")) {
    search.includes_score = true;
  } else if (reader.accept_keyword("withcoord")) {
    search.includes_point = true;
  } else if (reader.accept_keyword("any")) {
    search.accepts_any = true;
  } else if (reader.accept_keyword("asc")) {
    search.order = Order::kAscending;
  } else if (reader.accept_keyword("desc")) {
    search.order = Order::kDescending;
  } else if (reader.accept_keyword("count", 1)) {
    const std::int64_t count = reader.read_integer();
    if (count <= 0) throw_error("ERR COUNT must be > 0");
    search.max_count = count;
  } else {
    return false;
  }
  return true;
}

void validate_store_options(const Search& search, std::string_view subject) {
  if (!search.destination || search.count_extra_fields() == 0) return;
  throw_error("ERR {} is not compatible with WITHDIST, WITHHASH and WITHCOORD options", subject);
}

struct Match {
  ScoredMember entry;
  double distance = 0;
};

std::vector<Match> find_matches(const CommandContext& context, const Search& search) {
  std::vector<Match> matches;
  if (search.sorted_set == nullptr) return matches;
  const std::size_t max_count =
      search.accepts_any && !context.is_replicated ? *search.max_count : SIZE_MAX;
  for (const GeoScoreRange& range : search.area.compute_score_ranges()) {
    const std::size_t first_rank = search.sorted_set->count_below_score(range.begin);
    search.sorted_set->visit_forward(first_rank, [&](const ScoredMember& entry) {
      if (entry.score >= range.end || matches.size() == max_count) return false;
      context.add_work(kSortingWork);
      if (const auto meters = search.area.find_distance_meters(decode_geo_score(entry.score))) {
        announce_insertion(matches).push_back({entry, *meters / search.meters_per_unit});
      }
      return true;
    });
  }
  return matches;
}

void sort_and_limit(std::vector<Match>& matches, const Search& search) {
  if (search.order == Order::kNone && (!search.max_count || search.accepts_any)) return;
  const auto is_before = [&](const Match& left, const Match& right) {
    if (left.distance == right.distance) return left.entry < right.entry;
    return (left.distance < right.distance) != (search.order == Order::kDescending);
  };
  if (search.max_count && *search.max_count < matches.size()) {
    std::ranges::nth_element(matches, matches.begin() + *search.max_count, is_before);
    matches.resize(*search.max_count);
  }
  std::ranges::sort(matches, is_before);
}

void write_matches(resp::ReplyWriter& reply, const std::vector<Match>& matches,
                   const Search& search) {
  reply.write_array_header(matches.size());
  for (const auto& [entry, distance] : matches) {
    if (search.count_extra_fields() > 0) reply.write_array_header(1 + search.count_extra_fields());
    reply.write_bulk_string(entry.member);
    if (search.includes_distance) write_distance(reply, distance);
    if (search.includes_score) reply.write_integer(static_cast<std::int64_t>(entry.score));
    if (search.includes_point) write_point(reply, decode_geo_score(entry.score));
  }
}

// The source selects the matches of ANY in its own order, and among equally distant ones by qsort.
void refuse_ambiguous_limit(std::vector<Match>& matches, const Search& search) {
  if (!search.max_count || *search.max_count >= matches.size()) return;
  std::ranges::sort(matches, {}, &Match::distance);
  const std::size_t index =
      search.order == Order::kDescending ? matches.size() - *search.max_count : *search.max_count;
  if (search.accepts_any || matches[index - 1].distance == matches[index].distance)
    throw_error("AMBIGUOUS only the source knows which matches COUNT has selected");
}

void run_search(CommandContext& context, const Search& search, std::string_view store_event) {
  if (search.accepts_any && !search.max_count) {
    throw_error("ERR the ANY argument requires COUNT argument");
  }
  std::vector<Match> matches = find_matches(context, search);
  if (context.is_replicated) refuse_ambiguous_limit(matches, search);
  sort_and_limit(matches, search);
  if (!search.destination) return write_matches(context.reply, matches, search);
  std::vector<ScoredMember> members;
  reserve_announced(members, matches.size());
  for (const auto& [entry, distance] : matches) {
    members.push_back({search.stores_distance ? distance : entry.score, entry.member});
  }
  store_members(
      context, *search.destination, members.size(),
      [&](store::SortedSet::Visitor visit) { visit_in_order(members, visit); }, store_event);
}

template <bool kIsByMember, bool kAllowsStore>
void execute_georadius(CommandContext& context) {
  Search search{.sorted_set = open_first_key(context, ValueType::kSortedSet).get_sorted_set()};
  ArgumentReader reader(context.arguments, 2);
  if (kIsByMember) {
    read_center_member(reader, search);
  } else {
    search.area.center = read_point(reader);
  }
  read_circle(reader, search);
  while (reader.has_next()) {
    if (read_result_option(reader, search)) continue;
    search.stores_distance = reader.accept_keyword("storedist", 1);
    if (!kAllowsStore || (!search.stores_distance && !reader.accept_keyword("store", 1))) {
      throw_syntax_error();
    }
    search.destination = reader.read_next();
  }
  validate_store_options(search, "STORE option in GEORADIUS");
  run_search(context, search, "georadiusstore");
}

template <bool kIsStore>
void execute_geosearch(CommandContext& context) {
  ArgumentReader reader(context.arguments, 1);
  Search search;
  if (kIsStore) search.destination = reader.read_next();
  search.sorted_set = open_key(context, reader.read_next(), ValueType::kSortedSet).get_sorted_set();
  while (reader.has_next()) {
    if (read_result_option(reader, search) || read_area_option(reader, search)) continue;
    if (!kIsStore || !reader.accept_keyword("storedist")) throw_syntax_error();
    search.stores_distance = true;
  }
  validate_store_options(search, "GEOSEARCHSTORE");
  if (search.center_source == CenterSource::kNone) {
    throw_error("ERR exactly one of FROMMEMBER or FROMLONLAT can be specified for {}",
                context.arguments[0]);
  }
  if (!search.has_shape) {
    throw_error("ERR exactly one of BYRADIUS, BYBOX and BYPOLYGON can be specified for {}",
                context.arguments[0]);
  }
  run_search(context, search, "geosearchstore");
}

// Returns the key after the last STORE or STOREDIST, which is the one that takes effect.
template <std::size_t kFirstOptionIndex>
void find_store_key(Arguments arguments, KeyIndexes& indexes) {
  std::optional<std::size_t> key_index;
  for (std::size_t index = kFirstOptionIndex; index + 1 < arguments.size(); ++index) {
    if (is_keyword(arguments[index], "store") || is_keyword(arguments[index], "storedist")) {
      key_index = ++index;
    }
  }
  if (key_index) indexes.push_back(*key_index);
}

constexpr RowFactory make_row{kGeoCategory};

constexpr CommandSpec kCommands[] = {
    make_row("geoadd", -5, kWrite | kDenyOom, kOneKey, execute_geoadd,
             "key [NX | XX] [CH] longitude latitude member ..."),
    make_row("geodist", -4, kReadOnly, kOneKey, execute_geodist, "key member member [unit]"),
    make_row("geohash", -2, kReadOnly, kOneKey, execute_geohash, "key [member ...]"),
    make_row("geopos", -2, kReadOnly, kOneKey, execute_geopos, "key [member ...]"),
    make_row("georadius", -6, kWrite | kWritesSecondKey | kDenyOom,
             {.first = 1, .last = 1, .step = 1, .find_keys = find_store_key<6>},
             execute_georadius<false, true>,
             "key longitude latitude radius unit [WITHCOORD] [WITHDIST] [WITHHASH] "
             "[COUNT count [ANY]] [ASC | DESC] [(STORE | STOREDIST) key]"),
    make_row("georadius_ro", -6, kReadOnly, kOneKey, execute_georadius<false, false>,
             "key longitude latitude radius unit [WITHCOORD] [WITHDIST] [WITHHASH] "
             "[COUNT count [ANY]] [ASC | DESC]"),
    make_row("georadiusbymember", -5, kWrite | kWritesSecondKey | kDenyOom,
             {.first = 1, .last = 1, .step = 1, .find_keys = find_store_key<5>},
             execute_georadius<true, true>,
             "key member radius unit [WITHCOORD] [WITHDIST] [WITHHASH] [COUNT count [ANY]] "
             "[ASC | DESC] [(STORE | STOREDIST) key]"),
    make_row("georadiusbymember_ro", -5, kReadOnly, kOneKey, execute_georadius<true, false>,
             "key member radius unit [WITHCOORD] [WITHDIST] [WITHHASH] [COUNT count [ANY]] "
             "[ASC | DESC]"),
    make_row("geosearch", -7, kReadOnly, kOneKey, execute_geosearch<false>,
             "key [FROMMEMBER member | FROMLONLAT longitude latitude] (BYRADIUS radius unit | "
             "BYBOX width height unit | BYPOLYGON count longitude latitude ...) [ASC | DESC] "
             "[COUNT count [ANY]] [WITHCOORD] [WITHDIST] [WITHHASH]"),
    make_row("geosearchstore", -8, kWrite | kWritesFirstKey | kDenyOom, kTwoKeys,
             execute_geosearch<true>,
             "destination source [FROMMEMBER member | FROMLONLAT longitude latitude] (BYRADIUS "
             "radius unit | BYBOX width height unit | BYPOLYGON count longitude latitude ...) "
             "[ASC | DESC] [COUNT count [ANY]] [STOREDIST]"),
};

}  // namespace

std::span<const CommandSpec> get_geo_commands() { return kCommands; }

}  // namespace keelkv::commands
