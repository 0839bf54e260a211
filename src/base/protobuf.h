// Converts plain structs to and from the Protobuf messages that the .proto files in src/ define.
//
// A struct that is encoded by itself names its message:
//
//   static constexpr std::string_view kSchema = "keelkv.schema.Prepare";
//
// encode() and decode() of base/codec.h then use Protobuf for it and for everything inside it. The
// members of a struct correspond, in order, to the fields of its message, so a new member needs a
// field at the same index and with an unused number. A field that is absent decodes as zero.
//
//   integer, enum, bool, duration, time point   an integer type, or bool
//   string                                      bytes
//   optional                                    an `optional` field
//   vector, set, array, map                     a `repeated` field; a map's elements are pairs
//   aggregate, pair                             a message
//   variant                                     a message that consists of one `oneof`
#pragma once

#include <boost/pfr/core.hpp>
#include <chrono>
#include <cstdint>
#include <memory>
#include <optional>
#include <ranges>
#include <string>
#include <string_view>
#include <utility>
#include <variant>

#include "base/type_traits.h"

namespace google::protobuf {
class Message;
}

namespace keelkv {

template <typename T>
concept HasSchema = requires { T::kSchema; };

// A reference to one field of a message. Using it as another type than the schema declares aborts.
class ProtobufField {
 public:
  ProtobufField(google::protobuf::Message& message, int index)
      : message_(&message), index_(index) {}

  // These set a singular field, and append to a repeated one.
  void add_integer(std::uint64_t value) const;
  void add_double(double value) const;
  void add_bytes(std::string_view value) const;
  google::protobuf::Message& add_message() const;

  // Returns the size of a repeated field, or whether a singular one is present.
  int count_values() const;

  // These ignore `value_index` for a singular field. A signed integer is sign-extended.
  std::uint64_t get_integer(int value_index) const;
  double get_double(int value_index) const;
  std::string get_bytes(int value_index) const;
  google::protobuf::Message& get_message(int value_index) const;

 private:
  google::protobuf::Message* message_;
  int index_;
};

// Owns a message, without exposing Protobuf's headers to every source file.
class ProtobufMessage {
 public:
  explicit ProtobufMessage(std::string_view schema);
  ~ProtobufMessage();

  google::protobuf::Message& get_message() { return *message_; }
  std::string serialize() const;
  bool parse(std::string_view bytes);

 private:
  std::unique_ptr<google::protobuf::Message> message_;
};

namespace protobuf_detail {

using google::protobuf::Message;

// Aborts unless the schema of `message` has `field_count` fields.
void check_field_count(const Message& message, std::size_t field_count);

// Calls `visit(field, member)` for each member of an aggregate or a pair.
template <typename T, typename Visitor>
void visit_members(Message& message, T& value, Visitor visit) {
  using Type = std::remove_const_t<T>;
  if constexpr (kIsInstance<Type, std::pair>) {
    check_field_count(message, 2);
    visit(ProtobufField(message, 0), value.first);
    visit(ProtobufField(message, 1), value.second);
  } else if constexpr (!std::is_empty_v<Type>) {
    check_field_count(message, boost::pfr::tuple_size_v<Type>);
    int index = 0;
    boost::pfr::for_each_field(
        value, [&](auto& member) { visit(ProtobufField(message, index++), member); });
  }
}

template <typename T>
void write_message(Message& message, const T& value);

template <typename T>
void write_field(ProtobufField field, const T& value) {
  if constexpr (AnyInteger<T> || std::is_enum_v<T>) {
    field.add_integer(static_cast<std::uint64_t>(value));
  } else if constexpr (std::is_floating_point_v<T>) {
    field.add_double(value);
  } else if constexpr (std::is_same_v<T, std::string>) {
    field.add_bytes(value);
  } else if constexpr (kIsInstance<T, std::chrono::duration>) {
    write_field(field, value.count());
  } else if constexpr (kIsInstance<T, std::chrono::time_point>) {
    write_field(field, value.time_since_epoch());
  } else if constexpr (kIsInstance<T, std::optional>) {
    if (value) write_field(field, *value);
  } else if constexpr (std::ranges::range<T>) {
    static_assert(!std::ranges::view<T>, "a decoded view would point into a destroyed message");
    for (const auto& element : value) write_field(field, element);
  } else {
    write_message(field.add_message(), value);
  }
}

template <typename T>
void write_message(Message& message, const T& value) {
  if constexpr (kIsInstance<T, std::variant>) {
    check_field_count(message, std::variant_size_v<T>);
    const ProtobufField field(message, static_cast<int>(value.index()));
    std::visit([field](const auto& alternative) { write_field(field, alternative); }, value);
  } else {
    visit_members(message, value,
                  [](ProtobufField field, const auto& member) { write_field(field, member); });
  }
}

// Fills default-constructed values, and remembers whether one did not fit its type.
class Reader {
 public:
  bool is_valid() const { return is_valid_; }

  template <typename T>
  void read_message(Message& message, T& value) {
    if constexpr (kIsInstance<T, std::variant>) {
      read_variant(message, value, std::make_index_sequence<std::variant_size_v<T>>{});
    } else {
      visit_members(message, value,
                    [this](ProtobufField field, auto& member) { read_field(field, 0, member); });
    }
  }

 private:
  template <typename Variant, std::size_t... kIndexes>
  void read_variant(Message& message, Variant& value, std::index_sequence<kIndexes...>) {
    check_field_count(message, sizeof...(kIndexes));
    const bool is_known =
        ((ProtobufField(message, kIndexes).count_values() > 0 &&
          (read_field({message, kIndexes}, 0, value.template emplace<kIndexes>()), true)) ||
         ...);
    is_valid_ &= is_known;
  }

  template <typename T>
  T read_new_value(ProtobufField field, int value_index) {
    T value{};
    read_field(field, value_index, value);
    return value;
  }

  template <typename T>
  void read_field(ProtobufField field, int value_index, T& value) {
    if constexpr (std::is_enum_v<T>) {
      value = static_cast<T>(read_new_value<std::underlying_type_t<T>>(field, value_index));
    } else if constexpr (AnyInteger<T>) {
      const std::uint64_t wide_value = field.get_integer(value_index);
      value = static_cast<T>(wide_value);
      is_valid_ &= static_cast<std::uint64_t>(value) == wide_value;
    } else if constexpr (std::is_floating_point_v<T>) {
      value = field.get_double(value_index);
    } else if constexpr (std::is_same_v<T, std::string>) {
      value = field.get_bytes(value_index);
    } else if constexpr (kIsInstance<T, std::chrono::duration>) {
      value = T(read_new_value<typename T::rep>(field, value_index));
    } else if constexpr (kIsInstance<T, std::chrono::time_point>) {
      value = T(read_new_value<typename T::duration>(field, value_index));
    } else if constexpr (kIsInstance<T, std::optional>) {
      value.reset();
      if (field.count_values() > 0) value = read_new_value<typename T::value_type>(field, 0);
    } else if constexpr (std::ranges::range<T>) {
      read_elements(field, value);
    } else {
      read_message(field.get_message(value_index), value);
    }
  }

  template <typename Container>
  void read_elements(ProtobufField field, Container& container) {
    const int count = field.count_values();
    if constexpr (TupleLike<Container>) {
      is_valid_ &= std::cmp_equal(count, container.size());
      for (int index = 0; is_valid_ && index < count; ++index) {
        read_field(field, index, container[index]);
      }
    } else {
      for (int index = 0; index < count; ++index) {
        container.insert(container.end(), read_new_value<MutableElement<Container>>(field, index));
      }
    }
  }

  bool is_valid_ = true;
};

}  // namespace protobuf_detail

template <typename T>
std::string encode_protobuf(const T& value, std::string_view schema) {
  ProtobufMessage message(schema);
  protobuf_detail::write_message(message.get_message(), value);
  return message.serialize();
}

// Decodes into a default-constructed `value`. Returns false if `bytes` is malformed.
template <typename T>
[[nodiscard]] bool decode_protobuf(std::string_view bytes, std::string_view schema, T& value) {
  ProtobufMessage message(schema);
  if (!message.parse(bytes)) return false;
  protobuf_detail::Reader reader;
  reader.read_message(message.get_message(), value);
  return reader.is_valid();
}

}  // namespace keelkv
