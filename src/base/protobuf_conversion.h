// Converts plain structs to and from the classes that protoc generates. A member corresponds to the
// field of the same name, so the order of members and of variant alternatives is not part of a
// format. A member without a field, or with a field of another kind, does not compile.
//
//   integer, enum, bool, duration, time point   an integer type, or bool
//   string                                      bytes
//   optional                                    an `optional` field
//   vector, set, array, map                     a `repeated` field; a map's elements are pairs
//   struct, pair                                a message
//   variant                                     a message that consists of one `oneof`
//
// Each struct, pair and variant needs one of the KEELKV_MAP macros below. A type that is encoded by
// itself also needs `template struct ProtobufCodec<Type>;`.
#pragma once

#include <google/protobuf/arena.h>

#include <array>
#include <boost/pfr/tuple_size.hpp>
#include <boost/preprocessor/seq/for_each.hpp>
#include <boost/preprocessor/variadic/size.hpp>
#include <boost/preprocessor/variadic/to_seq.hpp>
#include <chrono>
#include <concepts>
#include <optional>
#include <ranges>
#include <utility>
#include <variant>
#include <vector>

#include "base/check.h"
#include "base/protobuf.h"
#include "base/type_traits.h"

namespace keelkv {

// Names the generated class of T as `Message`, and has write_message() and read_message().
template <typename T>
struct ProtobufMapping;

namespace protobuf_detail {

template <typename T>
concept Optional = kIsInstance<std::remove_cvref_t<T>, std::optional>;

template <typename T, typename Field>
concept MapsTo = std::same_as<typename ProtobufMapping<std::remove_cvref_t<T>>::Message,
                              std::remove_cvref_t<Field>>;

// Returns the value to encode for `member`, or null for an empty optional.
template <typename T>
const auto* find_value(const T& member) {
  if constexpr (Optional<T>) {
    return member ? &*member : nullptr;
  } else {
    return &member;
  }
}

template <std::integral Field, typename T>
Field convert_to_integer(T value) {
  if constexpr (kIsInstance<T, std::chrono::time_point>) {
    return convert_to_integer<Field>(value.time_since_epoch());
  } else if constexpr (kIsInstance<T, std::chrono::duration>) {
    return convert_to_integer<Field>(value.count());
  } else {
    static_assert(AnyInteger<T> || std::is_enum_v<T>);
    const auto wide_value = static_cast<std::uint64_t>(value);
    const auto field = static_cast<Field>(wide_value);
    KEELKV_CHECK(static_cast<std::uint64_t>(field) == wide_value,
                 "{} does not fit into a field of {} bytes", wide_value, sizeof(Field));
    return field;
  }
}

// Writes a field that is a string, a list or a message.
template <typename T, typename Field>
void write_field(const T& value, Field& field) {
  if constexpr (std::same_as<T, std::string>) {
    field = value;
  } else if constexpr (std::ranges::range<T>) {
    for (const auto& element : value) {
      if constexpr (std::integral<typename Field::value_type>) {
        field.Add(convert_to_integer<typename Field::value_type>(element));
      } else {
        write_field(element, *field.Add());
      }
    }
  } else {
    ProtobufMapping<typename WithMutableKey<T>::Type>::write_message(value, field);
  }
}

// The read functions fill a default-constructed `value`, and return false if `field` does not fit.
template <std::integral Field, typename T>
bool read_integer(Field field, T& value) {
  if constexpr (kIsInstance<T, std::chrono::time_point>) {
    value = T(typename T::duration(typename T::rep{field}));
    return true;
  } else if constexpr (kIsInstance<T, std::chrono::duration>) {
    value = T(typename T::rep{field});
    return true;
  } else {
    value = static_cast<T>(field);
    return static_cast<std::uint64_t>(value) == static_cast<std::uint64_t>(field);
  }
}

template <typename Field, typename T>
bool read_field(const Field& field, T& value);

template <typename Field, typename Container>
bool read_elements(const Field& field, Container& container) {
  if constexpr (TupleLike<Container>) {
    if (std::cmp_not_equal(field.size(), container.size())) return false;
    for (int index = 0; index < field.size(); ++index) {
      if (!read_field(field[index], container[index])) return false;
    }
  } else {
    if constexpr (kIsInstance<Container, std::vector>) container.reserve(field.size());
    for (const auto& field_element : field) {
      MutableElement<Container> element{};
      if (!read_field(field_element, element)) return false;
      container.insert(container.end(), std::move(element));
    }
  }
  return true;
}

template <typename Field, typename T>
bool read_field(const Field& field, T& value) {
  if constexpr (std::integral<Field>) {
    return read_integer(field, value);
  } else if constexpr (std::same_as<T, std::string>) {
    value = field;
    return true;
  } else if constexpr (std::ranges::range<T>) {
    return read_elements(field, value);
  } else {
    return ProtobufMapping<T>::read_message(field, value);
  }
}

// Reads `field` into the alternative of `value` that maps to its class.
template <std::size_t kIndex = 0, typename Field, typename Variant>
bool read_alternative(const Field& field, Variant& value) {
  if constexpr (MapsTo<std::variant_alternative_t<kIndex, Variant>, Field>) {
    return read_field(field, value.template emplace<kIndex>());
  } else {
    return read_alternative<kIndex + 1>(field, value);
  }
}

// Holds a message whose nested messages need no allocations of their own, unless it is large.
template <typename Message>
class TemporaryMessage {
 public:
  Message& get() { return message_; }

 private:
  alignas(std::max_align_t) std::array<char, 8192> block_;
  google::protobuf::Arena arena_{block_.data(), block_.size()};
  Message& message_ = *google::protobuf::Arena::CreateMessage<Message>(&arena_);
};

}  // namespace protobuf_detail

template <typename T>
std::string ProtobufCodec<T>::encode(const T& value) {
  protobuf_detail::TemporaryMessage<typename ProtobufMapping<T>::Message> temporary;
  auto& message = temporary.get();
  ProtobufMapping<T>::write_message(value, message);
  return message.SerializeAsString();
}

template <typename T>
Result<T> ProtobufCodec<T>::decode(std::string_view bytes) {
  protobuf_detail::TemporaryMessage<typename ProtobufMapping<T>::Message> temporary;
  auto& message = temporary.get();
  Result<T> value;
  if (!std::in_range<int>(bytes.size()) ||
      !message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())) ||
      !ProtobufMapping<T>::read_message(message, *value)) {
    value = make_error(ErrorCode::kCorruption, "malformed {} of {} bytes", message.GetTypeName(),
                       bytes.size());
  }
  return value;
}

}  // namespace keelkv

// NOLINTBEGIN(bugprone-macro-parentheses): the arguments are the names of types and members.

// Maps the struct `Type` to schema::`Name`. The further arguments name all of its members.
#define KEELKV_MAP_STRUCT(Type, Name, ...)                                                  \
  static_assert(                                                                            \
      boost::pfr::tuple_size_v<Type> == 0 __VA_OPT__(+BOOST_PP_VARIADIC_SIZE(__VA_ARGS__)), \
      "the mapping must name every member of " #Type);                                      \
  KEELKV_DEFINE_MAPPING(Name, KEELKV_FOR_EACH(KEELKV_WRITE_MEMBER, __VA_ARGS__),            \
                        KEELKV_FOR_EACH(KEELKV_READ_MEMBER, __VA_ARGS__) return true, Type)

// Maps the elements of a std::map<Key, Value> to schema::`Name`.
#define KEELKV_MAP_PAIR(Key, Value, Name, key_field, value_field)                             \
  KEELKV_DEFINE_MAPPING(                                                                      \
      Name, KEELKV_WRITE_FIELD(first, key_field) KEELKV_WRITE_FIELD(second, value_field),     \
      KEELKV_READ_FIELD(first, key_field) KEELKV_READ_FIELD(second, value_field) return true, \
      std::pair<Key, Value>)

// Maps the variant `Type` to schema::`Name`. The further arguments name the fields of its `oneof`.
#define KEELKV_MAP_VARIANT(Type, Name, ...)                                           \
  static_assert(std::variant_size_v<Type> == BOOST_PP_VARIADIC_SIZE(__VA_ARGS__),     \
                "the mapping must name every alternative of " #Type);                 \
  KEELKV_DEFINE_MAPPING(Name, KEELKV_FOR_EACH(KEELKV_WRITE_ALTERNATIVE, __VA_ARGS__), \
                        KEELKV_FOR_EACH(KEELKV_READ_ALTERNATIVE, __VA_ARGS__) return false, Type)

// The remaining macros implement those above. The two functions are templates only so that
// `if constexpr` discards the accessors that a field does not have.
#define KEELKV_DEFINE_MAPPING(Name, write_statements, read_statements, ...)              \
  template <>                                                                            \
  struct ProtobufMapping<__VA_ARGS__> {                                                  \
    using Message = schema::Name;                                                        \
    static void write_message([[maybe_unused]] const auto& value,                        \
                              [[maybe_unused]] std::same_as<Message> auto& message) {    \
      using namespace protobuf_detail;                                                   \
      write_statements;                                                                  \
    }                                                                                    \
    static bool read_message([[maybe_unused]] const std::same_as<Message> auto& message, \
                             [[maybe_unused]] auto& value) {                             \
      using namespace protobuf_detail;                                                   \
      read_statements;                                                                   \
    }                                                                                    \
  }

#define KEELKV_APPLY(repetition, macro, name) macro(name)
#define KEELKV_FOR_EACH(macro, ...) \
  __VA_OPT__(BOOST_PP_SEQ_FOR_EACH(KEELKV_APPLY, macro, BOOST_PP_VARIADIC_TO_SEQ(__VA_ARGS__)))

#define KEELKV_WRITE_MEMBER(name) KEELKV_WRITE_FIELD(name, name)
#define KEELKV_WRITE_FIELD(member, field)                                          \
  if (const auto* source = find_value(value.member)) {                             \
    if constexpr (std::integral<decltype(message.field())>) {                      \
      message.set_##field(convert_to_integer<decltype(message.field())>(*source)); \
    } else {                                                                       \
      write_field(*source, *message.mutable_##field());                            \
    }                                                                              \
  }

#define KEELKV_READ_MEMBER(name) KEELKV_READ_FIELD(name, name)
#define KEELKV_READ_FIELD(member, field)                                                 \
  if constexpr (Optional<decltype(value.member)>) {                                      \
    value.member.reset();                                                                \
    if (message.has_##field() && !read_field(message.field(), value.member.emplace())) { \
      return false;                                                                      \
    }                                                                                    \
  } else if (!read_field(message.field(), value.member)) {                               \
    return false;                                                                        \
  }

#define KEELKV_WRITE_ALTERNATIVE(field)                                           \
  std::visit(                                                                     \
      [&](const auto& alternative) {                                              \
        if constexpr (MapsTo<decltype(alternative), decltype(message.field())>) { \
          write_field(alternative, *message.mutable_##field());                   \
        }                                                                         \
      },                                                                          \
      value);

#define KEELKV_READ_ALTERNATIVE(field) \
  if (message.has_##field()) return read_alternative(message.field(), value);

// NOLINTEND(bugprone-macro-parentheses)
