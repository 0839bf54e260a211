#pragma once

#include <fmt/format.h>

#include <compare>
#include <concepts>
#include <cstdint>
#include <limits>

namespace keelkv {

// An unsigned 64-bit integer that converts to and from plain integers, but cannot be assigned to,
// compared with or combined with a TaggedInteger of another `Tag`. Adding or subtracting a plain
// integer keeps the tag, and the difference of two values is a plain integer.
template <typename Tag>
class TaggedInteger {
 public:
  constexpr TaggedInteger() = default;
  constexpr TaggedInteger(std::integral auto value) : value_(static_cast<std::uint64_t>(value)) {}
  constexpr operator std::uint64_t() const { return value_; }

  constexpr TaggedInteger operator+(std::integral auto count) const { return value_ + count; }
  constexpr TaggedInteger operator-(std::integral auto count) const { return value_ - count; }
  constexpr TaggedInteger& operator+=(std::integral auto count) { return *this = *this + count; }
  constexpr TaggedInteger& operator-=(std::integral auto count) { return *this = *this - count; }
  constexpr TaggedInteger& operator++() { return *this += 1; }
  constexpr TaggedInteger& operator--() { return *this -= 1; }
  constexpr TaggedInteger operator++(int) { return value_++; }

  // The JSON library finds these by their names.
  friend void to_json(auto& json, TaggedInteger integer) { json = integer.value_; }
  friend void from_json(const auto& json, TaggedInteger& integer) { json.get_to(integer.value_); }

 private:
  std::uint64_t value_ = 0;
};

template <typename Left, typename Right>
concept DifferentFrom = !std::same_as<Left, Right>;

template <typename Tag, DifferentFrom<Tag> OtherTag>
bool operator==(TaggedInteger<Tag>, TaggedInteger<OtherTag>) = delete;
template <typename Tag, DifferentFrom<Tag> OtherTag>
std::strong_ordering operator<=>(TaggedInteger<Tag>, TaggedInteger<OtherTag>) = delete;
template <typename Tag, DifferentFrom<Tag> OtherTag>
void operator-(TaggedInteger<Tag>, TaggedInteger<OtherTag>) = delete;
template <typename Tag, DifferentFrom<Tag> OtherTag>
void operator+(TaggedInteger<Tag>, TaggedInteger<OtherTag>) = delete;

}  // namespace keelkv

template <typename Tag>
struct std::numeric_limits<keelkv::TaggedInteger<Tag>> : std::numeric_limits<std::uint64_t> {};

template <typename Tag>
struct fmt::formatter<keelkv::TaggedInteger<Tag>> : fmt::formatter<std::uint64_t> {};
