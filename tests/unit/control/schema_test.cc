// Checks that every Protobuf message keeps all members of its struct.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/codec.h"
#include "control/messages.h"
#include "log/node/node_status.h"
#include "log/snapshot/bulk_messages.h"
#include "log/storage/manifest.h"

namespace keelkv {
namespace {

using namespace std::string_literals;

// Gives every member of a value, however deeply nested, a value that differs from its neighbors'.
class SampleGenerator {
 public:
  // Each variant holds the alternative `alternative_index`, modulo its number of alternatives.
  explicit SampleGenerator(std::size_t alternative_index) : alternative_index_(alternative_index) {}

  template <typename T>
  T make_sample() {
    T value{};
    fill_value(value);
    return value;
  }

 private:
  template <typename T>
  void fill_value(T& value) {
    if constexpr (std::is_enum_v<T>) {
      value = static_cast<T>(1);
    } else if constexpr (AnyInteger<T> || std::is_floating_point_v<T>) {
      value = static_cast<T>(++counter_ % 100 + 1);
    } else if constexpr (std::is_same_v<T, std::string>) {
      value = "\xff\0"s + std::to_string(++counter_);
    } else if constexpr (kIsInstance<T, std::chrono::duration>) {
      value = T(++counter_);
    } else if constexpr (kIsInstance<T, std::chrono::time_point>) {
      value = T(make_sample<typename T::duration>());
    } else if constexpr (kIsInstance<T, std::optional>) {
      value = make_sample<typename T::value_type>();
    } else if constexpr (kIsInstance<T, std::variant>) {
      fill_variant(value, std::make_index_sequence<std::variant_size_v<T>>{});
    } else if constexpr (TupleLike<T>) {
      std::apply([this](auto&... elements) { (fill_value(elements), ...); }, value);
    } else if constexpr (std::ranges::range<T>) {
      for (int count = 0; count < 2; ++count) {
        value.insert(value.end(), make_sample<MutableElement<T>>());
      }
    } else if constexpr (!std::is_empty_v<T>) {
      boost::pfr::for_each_field(value, [this](auto& member) { fill_value(member); });
    }
  }

  template <typename Variant, std::size_t... kIndexes>
  void fill_variant(Variant& value, std::index_sequence<kIndexes...>) {
    const std::size_t index = alternative_index_ % sizeof...(kIndexes);
    ((index == kIndexes ? fill_value(value.template emplace<kIndexes>()) : void()), ...);
  }

  std::size_t alternative_index_;
  int counter_ = 0;
};

template <typename T>
bool are_members_equal(const T& left, const T& right) {
  const auto are_equal = []<typename Left, typename Right>(const Left& first, const Right& second) {
    if constexpr (std::is_same_v<Left, Right>) return are_members_equal(first, second);
    return false;
  };
  if constexpr (kIsInstance<T, std::optional>) {
    return left && right && are_equal(*left, *right);
  } else if constexpr (kIsInstance<T, std::variant>) {
    return std::visit(are_equal, left, right);
  } else if constexpr (kIsInstance<T, std::pair>) {
    return are_equal(left.first, right.first) && are_equal(left.second, right.second);
  } else if constexpr (std::ranges::range<T>) {
    return std::ranges::equal(left, right, are_equal);
  } else if constexpr (std::is_aggregate_v<T>) {
    return [&]<std::size_t... kIndexes>(std::index_sequence<kIndexes...>) {
      return (are_equal(boost::pfr::get<kIndexes>(left), boost::pfr::get<kIndexes>(right)) && ...);
    }(std::make_index_sequence<boost::pfr::tuple_size_v<T>>());
  } else {
    return left == right;
  }
}

template <typename T>
void check_round_trip() {
  constexpr std::size_t kMaxAlternativeCount = 32;
  for (std::size_t index = 0; index < kMaxAlternativeCount; ++index) {
    const T sample = SampleGenerator(index).make_sample<T>();
    const Result<T> decoded = ProtobufCodec<T>::decode(ProtobufCodec<T>::encode(sample));
    ASSERT_TRUE(decoded) << decoded.error().message;
    EXPECT_TRUE(are_members_equal(*decoded, sample)) << typeid(T).name();
  }
}

template <typename... Messages>
void check_round_trips(const std::variant<Messages...>& /*message*/) {
  (
      [] {
        if constexpr (HasSchema<Messages>) check_round_trip<Messages>();
      }(),
      ...);
}

TEST(SchemaTest, EveryMessageRoundTrips) {
  check_round_trips(log::MessageBody());
  check_round_trips(log::BulkRequest());
  check_round_trips(
      std::variant<log::LogExtent, log::SegmentRange, log::QuarantineExtent, log::LogNodeStatus>());
  check_round_trips(control::ClientMessage());
  check_round_trips(control::ServerMessage());
  check_round_trip<control::MapRecord>();
  check_round_trip<log::Manifest>();
}

TEST(SchemaTest, WritesTheProtobufWireFormat) {
  EXPECT_EQ(encode(log::ReadRequest{.epoch = 150, .previous = {1, 2}}),
            "\x09\x08\x96\x01\x12\x04\x08\x01\x10\x02");
}

TEST(SchemaTest, IgnoresAnUnknownFieldAndZeroesAnAbsentOne) {
  const std::string unknown_field = "\xf8\x01\x07";
  const auto request = ProtobufCodec<log::ReadRequest>::decode(unknown_field + "\x12\x02\x10\x05");
  EXPECT_EQ(request.value().previous, (log::Position{0, 5}));
}

TEST(SchemaTest, RejectsValuesThatDoNotFitTheirType) {
  const std::string one_member = "\x0a\x00"s;
  EXPECT_FALSE(ProtobufCodec<log::CreateLog>::decode(one_member));
  const std::string known_alternative = "\x0a\x02\x0a\x00"s;
  EXPECT_TRUE(ProtobufCodec<control::MapRecord>::decode(known_alternative));
  const std::string unknown_alternative = "\x0a\x03\xfa\x07\x00"s;
  EXPECT_FALSE(ProtobufCodec<control::MapRecord>::decode(unknown_alternative));
}

struct ExtendedRecord {
  static constexpr std::size_t kReleasedFieldCount = 1;
  std::uint32_t released_field = 0;
  std::uint32_t new_field = 9;
};

TEST(SchemaTest, ReleasedEncodingLeavesNewMembersAtTheirDefaults) {
  const ExtendedRecord record = decode<ExtendedRecord>(encode(5U)).value();
  EXPECT_EQ(record.released_field, 5U);
  EXPECT_EQ(record.new_field, 9U);
}

}  // namespace
}  // namespace keelkv
