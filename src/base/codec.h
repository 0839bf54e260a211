// This file implements compact binary encoding of plain structs, derived from their fields in
// declaration order.
//
//   unsigned integer, enum, bool   varint          string, string_view   varint size, bytes
//   signed integer, duration       zigzag varint   vector, map, set      varint count, elements
//   double                         8 bytes         optional              bool, value
//   aggregate, pair, array         the fields      variant               varint index, value
//
// A decoded string_view points into the input. Reordering, adding or removing a field changes the
// format; appending a variant alternative does not. This encoding is therefore only for frequent
// messages and for reading released formats. A struct that declares kHasSchema is instead encoded
// as a varint size and a Protobuf message (base/protobuf.h), and can gain fields.
//
// A struct that has gained members since a release stored it in this encoding declares
// `static constexpr std::size_t kReleasedFieldCount`. Only that many members are decoded.
#pragma once

#include <array>
#include <boost/pfr/core.hpp>
#include <chrono>
#include <optional>
#include <ranges>
#include <string>
#include <string_view>
#include <utility>
#include <variant>

#include "base/bytes.h"
#include "base/protobuf.h"
#include "base/result.h"
#include "base/type_traits.h"

namespace keelkv {

// Holds a member that its struct's encoding omits.
template <typename T>
struct Unencoded {
  T value{};
};

namespace codec_detail {

template <typename T>
concept HasGainedFields = requires { T::kReleasedFieldCount; };
template <typename T>
concept Text = std::is_same_v<T, std::string> || std::is_same_v<T, std::string_view>;

}  // namespace codec_detail

template <typename T>
void encode_value(ByteWriter& writer, const T& value) {
  using namespace codec_detail;
  const auto encode_field = [&writer](const auto& field) { encode_value(writer, field); };
  if constexpr (HasSchema<T>) {
    writer.write_string(ProtobufCodec<T>::encode(value));
  } else if constexpr (UnsignedInteger<T> || std::is_enum_v<T>) {
    writer.write_varint(static_cast<std::uint64_t>(value));
  } else if constexpr (std::is_integral_v<T>) {
    writer.write_signed_varint(value);
  } else if constexpr (std::is_floating_point_v<T>) {
    writer.write_fixed(value);
  } else if constexpr (Text<T>) {
    writer.write_string(value);
  } else if constexpr (kIsInstance<T, std::chrono::duration>) {
    encode_field(value.count());
  } else if constexpr (kIsInstance<T, std::chrono::time_point>) {
    encode_field(value.time_since_epoch());
  } else if constexpr (kIsInstance<T, std::optional>) {
    encode_field(value.has_value());
    if (value) encode_field(*value);
  } else if constexpr (kIsInstance<T, std::variant>) {
    encode_field(value.index());
    std::visit(encode_field, value);
  } else if constexpr (TupleLike<T>) {
    std::apply([&](const auto&... fields) { (encode_field(fields), ...); }, value);
  } else if constexpr (std::ranges::sized_range<T>) {
    encode_field(std::ranges::size(value));
    for (const auto& element : value) encode_field(element);
  } else if constexpr (!std::is_empty_v<T> && !kIsInstance<T, Unencoded>) {
    static_assert(!HasGainedFields<T>, "decoding would drop the new members");
    boost::pfr::for_each_field(value, encode_field);
  }
}

// Decodes into a default-constructed `value`. Marks `reader` as failed on malformed input.
template <typename T>
void decode_value(ByteReader& reader, T& value);

namespace codec_detail {

template <typename T>
T decode_new(ByteReader& reader) {
  T value{};
  decode_value(reader, value);
  return value;
}

template <typename T, typename Wide>
T narrow_integer(ByteReader& reader, Wide wide) {
  const auto narrow = static_cast<T>(wide);
  if (static_cast<Wide>(narrow) != wide) reader.mark_failed();
  return narrow;
}

template <typename Variant, std::size_t... kIndexes>
void decode_variant(ByteReader& reader, Variant& value, std::index_sequence<kIndexes...>) {
  const std::uint64_t index = reader.read_varint();
  const bool is_known =
      ((index == kIndexes && (decode_value(reader, value.template emplace<kIndexes>()), true)) ||
       ...);
  if (!is_known) reader.mark_failed();
}

template <typename Container>
void decode_container(ByteReader& reader, Container& container) {
  const std::uint64_t count = reader.read_varint();
  if (count > reader.get_remaining().size()) reader.mark_failed();
  for (std::uint64_t index = 0; index < count && !reader.has_failed(); ++index) {
    container.insert(container.end(), decode_new<MutableElement<Container>>(reader));
  }
}

}  // namespace codec_detail

template <typename T>
void decode_value(ByteReader& reader, T& value) {
  using namespace codec_detail;
  const auto decode_field = [&reader](auto& field) { decode_value(reader, field); };
  if constexpr (HasSchema<T>) {
    if (Result<T> decoded = ProtobufCodec<T>::decode(reader.read_string())) {
      value = *std::move(decoded);
    } else {
      reader.mark_failed();
    }
  } else if constexpr (std::is_enum_v<T>) {
    value = static_cast<T>(narrow_integer<std::underlying_type_t<T>>(reader, reader.read_varint()));
  } else if constexpr (UnsignedInteger<T>) {
    value = narrow_integer<T>(reader, reader.read_varint());
  } else if constexpr (std::is_integral_v<T>) {
    value = narrow_integer<T>(reader, reader.read_signed_varint());
  } else if constexpr (std::is_floating_point_v<T>) {
    value = reader.read_fixed<T>();
  } else if constexpr (Text<T>) {
    value = reader.read_string();
  } else if constexpr (kIsInstance<T, std::chrono::duration>) {
    value = T(decode_new<typename T::rep>(reader));
  } else if constexpr (kIsInstance<T, std::chrono::time_point>) {
    value = T(decode_new<typename T::duration>(reader));
  } else if constexpr (kIsInstance<T, std::optional>) {
    if (decode_new<bool>(reader)) value = decode_new<typename T::value_type>(reader);
  } else if constexpr (kIsInstance<T, std::variant>) {
    decode_variant(reader, value, std::make_index_sequence<std::variant_size_v<T>>{});
  } else if constexpr (TupleLike<T>) {
    std::apply([&](auto&... fields) { (decode_field(fields), ...); }, value);
  } else if constexpr (std::ranges::sized_range<T>) {
    decode_container(reader, value);
  } else if constexpr (HasGainedFields<T>) {
    boost::pfr::for_each_field(value, [&](auto& field, std::size_t index) {
      if (index < T::kReleasedFieldCount) decode_field(field);
    });
  } else if constexpr (!std::is_empty_v<T> && !kIsInstance<T, Unencoded>) {
    boost::pfr::for_each_field(value, decode_field);
  }
}

template <typename T>
std::string encode(const T& value) {
  std::string output;
  ByteWriter writer(output);
  encode_value(writer, value);
  return output;
}

// Fails with kCorruption unless `input` is exactly one encoded T.
template <typename T>
Result<T> decode(std::string_view input) {
  ByteReader reader(input);
  T value = codec_detail::decode_new<T>(reader);
  if (reader.has_failed() || !reader.is_at_end()) {
    return make_error(ErrorCode::kCorruption, "malformed encoding of {} bytes", input.size());
  }
  return value;
}

}  // namespace keelkv
