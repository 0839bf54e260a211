// A key consists of elements that the seed determines. The first element of some keys is rewritten
// during a run, and begins with its version.
#include "bench/player_operations.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "bench/command_encoding.h"
#include "bench/reply_reader.h"

namespace keelkv::bench {
namespace {

enum class Layout : std::uint8_t { kString, kRecordHash, kCounterHash, kList, kSortedSet, kStream };

struct PlayerKey {
  std::string_view prefix;
  Layout layout;
  std::size_t logical_bytes;
  std::size_t first_schema_index;  // Its records alternate between this schema and the next.
  std::optional<Field> versioned_field;
};

constexpr auto kPlayerKeys = std::to_array<PlayerKey>({
    {"profile:", Layout::kString, 1000, 0, Field::kValue},
    {"inventory:", Layout::kRecordHash, 12'000, 2, Field::kLoadout},
    {"heroes:", Layout::kRecordHash, 8000, 4, Field::kMatchCount},
    {"stats:", Layout::kCounterHash, 2000, 0, Field::kGold},
    {"history:", Layout::kList, 9000, 6, Field::kMatchRecord},
    {"friends:", Layout::kSortedSet, 2000, 0, Field::kScore},
    {"settings:", Layout::kString, 2000, 8, {}},
    {"quests:", Layout::kString, 3000, 10, {}},
    {"save:", Layout::kString, 6000, 12, {}},
    {"progress:", Layout::kCounterHash, 2000, 1, {}},
    {"events:", Layout::kStream, 3000, 14, {}},
});
constexpr std::size_t kStreamEntryCount = 4;
constexpr std::size_t kCounterBytes = 20;
constexpr std::size_t kMemberBytes = 24;
constexpr std::size_t kIndexDigitCount = 3;

// Represents one key of one player.
class KeyContents {
 public:
  KeyContents(const Dataset& dataset, const LoadRequest& request, std::size_t key_index)
      : records_(dataset.get_records()),
        key_(kPlayerKeys[key_index]),
        name_(dataset.make_key(key_.prefix, request.value.item)),
        seed_(RandomGenerator(std::uint64_t{key_index} << 56 |
                              std::uint64_t{dataset.get_options().seed} << 32 | request.value.item)
                  .generate_word()) {}

  Layout get_layout() const { return key_.layout; }
  std::string_view get_name() const { return name_; }
  bool has_numbers() const {
    return key_.layout == Layout::kCounterHash || key_.layout == Layout::kSortedSet;
  }
  bool has_element_names() const { return has_numbers() || key_.layout == Layout::kRecordHash; }

  std::size_t count_elements() const {
    switch (key_.layout) {
      case Layout::kString:
        return 1;
      case Layout::kCounterHash:
        return key_.logical_bytes / kCounterBytes;
      case Layout::kSortedSet:
        return key_.logical_bytes / kMemberBytes;
      case Layout::kStream:
        return kStreamEntryCount;
      default:
        return std::min<std::size_t>(count_records(), 1 << (4 * kIndexDigitCount));
    }
  }

  // The name ends with `index`. All players have the same counters.
  std::string make_element_name(std::size_t index) const {
    const std::uint64_t id = RandomGenerator(seed_ - index - 1).generate_word();
    if (key_.layout == Layout::kSortedSet)
      return fmt::format("user:{:08}{:03x}", id % 40'000'000, index);
    if (key_.layout == Layout::kRecordHash) return fmt::format("{}:{:03x}", id % 5000, index);
    return fmt::format("{}_{:03x}", make_identifier(key_.first_schema_index << 16 | index, 2),
                       index);
  }

  // The result is valid until the thread's next call.
  std::string_view make_value(std::size_t index, Version version) const {
    thread_local std::string value;
    value.clear();
    RandomGenerator random(seed_ + (std::uint64_t{version} << 32 | index));
    if (has_numbers()) {
      value = std::to_string(is_versioned(index) ? version : draw_number(random));
      return value;
    }
    if (is_versioned(index)) value.append(Name().append_hex(version, Dataset::kMinValueBytes));
    const std::size_t record_count =
        std::max<std::size_t>(1, (count_records() + index) / count_elements());
    for (std::size_t record = index; record < index + record_count; ++record) {
      records_.append_record(key_.first_schema_index + record % 2, random.generate_word(), value);
    }
    return value;
  }

  bool check_value(std::size_t index, std::string_view value, Ledger& ledger,
                   const LoadRequest& request) const {
    if (!is_versioned(index)) return value == make_value(index, 0);
    const std::optional<Version> version =
        has_numbers() ? std::optional<Version>(resp::parse_int64(value))
                      : parse_hex(value.substr(0, Dataset::kMinValueBytes));
    return version && value == make_value(index, *version) &&
           ledger.check_version(request.value, request.version, version);
  }

 private:
  bool is_versioned(std::size_t index) const { return index == 0 && key_.versioned_field; }

  std::size_t count_records() const {
    const std::size_t pair_bytes = records_.get_mean_record_bytes(key_.first_schema_index) +
                                   records_.get_mean_record_bytes(key_.first_schema_index + 1);
    return std::max<std::size_t>(1, (2 * key_.logical_bytes + pair_bytes / 2) / pair_bytes);
  }

  // A score is an odd timestamp, which no server prints with an exponent.
  std::uint32_t draw_number(RandomGenerator& random) const {
    if (key_.layout == Layout::kSortedSet)
      return (1'700'000'000 + random.generate_below(50'000'000)) | 1;
    return random.generate_below(2U << random.generate_below(20));
  }

  const RecordGenerator& records_;
  const PlayerKey& key_;
  const Name name_;
  const std::uint64_t seed_;
};

// A load may be repeated, so a list or a stream is deleted first.
void encode_load(const KeyContents& key, const LoadRequest& /*request*/, std::string& output) {
  const std::size_t count = key.count_elements();
  const Layout layout = key.get_layout();
  if (layout == Layout::kString)
    return append_command(output, "SET", key.get_name(), key.make_value(0, 0));
  if (key.has_element_names()) {
    begin_command(output, 2 * count, layout == Layout::kSortedSet ? "ZADD" : "HSET",
                  key.get_name());
    for (std::size_t index = 0; index < count; ++index) {
      if (layout != Layout::kSortedSet) append_argument(output, key.make_element_name(index));
      append_argument(output, key.make_value(index, 0));
      if (layout == Layout::kSortedSet) append_argument(output, key.make_element_name(index));
    }
    return;
  }
  append_command(output, "MULTI");
  append_command(output, "DEL", key.get_name());
  if (layout == Layout::kList) begin_command(output, count, "RPUSH", key.get_name());
  for (std::size_t index = 0; index < count; ++index) {
    if (layout == Layout::kStream) begin_command(output, 1, "XADD", key.get_name(), "*", "event");
    append_argument(output, key.make_value(index, 0));
  }
  append_command(output, "EXEC");
}

void encode_update(const KeyContents& key, const LoadRequest& request, std::string& output) {
  const std::string_view value = key.make_value(0, request.version);
  switch (key.get_layout()) {
    case Layout::kString:
      return append_command(output, "SET", key.get_name(), value);
    case Layout::kList:
      return append_command(output, "LSET", key.get_name(), "0", value);
    case Layout::kSortedSet:
      return append_command(output, "ZADD", key.get_name(), value, key.make_element_name(0));
    default:
      return append_command(output, "HSET", key.get_name(), key.make_element_name(0), value);
  }
}

void encode_read_all(const KeyContents& key, const LoadRequest& /*request*/, std::string& output) {
  switch (key.get_layout()) {
    case Layout::kString:
      return append_command(output, "GET", key.get_name());
    case Layout::kList:
      return append_command(output, "LRANGE", key.get_name(), "0", "-1");
    case Layout::kSortedSet:
      return append_command(output, "ZRANGE", key.get_name(), "0", "-1", "WITHSCORES");
    case Layout::kStream:
      return append_command(output, "XRANGE", key.get_name(), "-", "+");
    default:
      return append_command(output, "HGETALL", key.get_name());
  }
}

bool check_all(const KeyContents& key, Ledger& ledger, const LoadRequest& request,
               ReplyReader reader) {
  const std::size_t count = key.count_elements();
  if (key.get_layout() != Layout::kString &&
      reader.read_array_size() != (key.has_element_names() ? 2 * count : count)) {
    return false;
  }
  std::vector<bool> is_seen(count);
  for (std::size_t position = 0; position < count; ++position) {
    std::size_t index = position;
    if (key.has_element_names()) {
      const std::string_view name = reader.read_string();
      index = parse_hex(name.substr(name.size() - std::min(name.size(), kIndexDigitCount)))
                  .value_or(count);
      if (index >= count || is_seen[index] || name != key.make_element_name(index)) return false;
      is_seen[index] = true;
    } else if (key.get_layout() == Layout::kStream &&
               (reader.read_array_size() != 2 || reader.read_string().empty() ||
                reader.read_array_size() != 2 || reader.read_string() != "event")) {
      return false;
    }
    if (!key.check_value(index, reader.read_string(), ledger, request)) return false;
  }
  return true;
}

void encode_read_field(const KeyContents& key, const LoadRequest& request, std::string& output) {
  append_command(output, "HGET", key.get_name(),
                 key.make_element_name(request.random_detail % key.count_elements()));
}

bool check_field(const KeyContents& key, Ledger& ledger, const LoadRequest& request,
                 ReplyReader reader) {
  return key.check_value(request.random_detail % key.count_elements(), reader.read_string(), ledger,
                         request);
}

// The audit checks what was loaded. This finds an error inside the reply of EXEC.
bool check_load(const Dataset&, Ledger&, const LoadRequest&, std::string_view replies) {
  return !replies.contains("\r\n-");
}

// An update creates no element.
bool check_update(const Dataset&, Ledger&, const LoadRequest&, std::string_view replies) {
  return replies.starts_with("+OK\r\n") || replies.starts_with(":0\r\n");
}

template <std::size_t kIndex, auto kEncode>
void encode_for_key(const Dataset& dataset, const LoadRequest& request, std::string& output) {
  kEncode(KeyContents(dataset, request, kIndex), request, output);
}

template <std::size_t kIndex, auto kCheck>
bool check_for_key(const Dataset& dataset, Ledger& ledger, const LoadRequest& request,
                   std::string_view replies) {
  return kCheck(KeyContents(dataset, request, kIndex), ledger, request, ReplyReader(replies));
}

constexpr std::uint8_t count_load_commands(Layout layout) {
  if (layout == Layout::kStream) return 3 + kStreamEntryCount;
  return layout == Layout::kList ? 4 : 1;
}

template <std::size_t kIndex>
constexpr Field kField = kPlayerKeys[kIndex].versioned_field.value_or(Field::kValue);

template <std::size_t kIndex>
constexpr Operation kLoad{.name = "load_key",
                          .write_kind = WriteKind::kStore,
                          .command_count = count_load_commands(kPlayerKeys[kIndex].layout),
                          .encode = encode_for_key<kIndex, encode_load>,
                          .check = check_load};
template <std::size_t kIndex>
constexpr Operation kUpdate{.name = "update_element",
                            .field = kField<kIndex>,
                            .write_kind = WriteKind::kStore,
                            .encode = encode_for_key<kIndex, encode_update>,
                            .check = check_update};
template <std::size_t kIndex>
constexpr Operation kReadAll{.name = "read_key",
                             .field = kField<kIndex>,
                             .encode = encode_for_key<kIndex, encode_read_all>,
                             .check = check_for_key<kIndex, check_all>};
template <std::size_t kIndex>
constexpr Operation kReadField{.name = "read_field",
                               .field = kField<kIndex>,
                               .encode = encode_for_key<kIndex, encode_read_field>,
                               .check = check_for_key<kIndex, check_field>};

constexpr auto kScans = []<std::size_t... kIndexes>(std::index_sequence<kIndexes...>) {
  return std::pair(std::array{&kLoad<kIndexes>...}, std::array{&kReadAll<kIndexes>...});
}(std::make_index_sequence<kPlayerKeys.size()>());

// The weights are percentages of all reads, and of all writes.
constexpr auto kMix = std::to_array<WeightedOperation>({
    {&kReadAll<0>, 35},
    {&kReadField<1>, 20},
    {&kReadField<2>, 10},
    {&kReadField<3>, 15},
    {&kReadField<9>, 8},
    {&kReadAll<1>, 2},
    {&kReadAll<4>, 2},
    {&kReadAll<5>, 2},
    {&kReadAll<6>, 2},
    {&kReadAll<7>, 2},
    {&kReadAll<8>, 1},
    {&kReadAll<10>, 1},
    {&kUpdate<0>, 35},
    {&kUpdate<1>, 20},
    {&kUpdate<2>, 5},
    {&kUpdate<3>, 30},
    {&kUpdate<4>, 5},
    {&kUpdate<5>, 5},
});

}  // namespace

Workload get_player_workload() { return {kScans.first, kMix, kScans.second}; }

}  // namespace keelkv::bench
