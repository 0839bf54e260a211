// This file defines the type classification that the two encodings, base/codec.h and
// base/protobuf.h, share.
#pragma once

#include <tuple>
#include <utility>

#include "base/tagged_integer.h"

namespace keelkv {

template <typename T, template <typename...> typename Template>
inline constexpr bool kIsInstance = false;
template <template <typename...> typename Template, typename... Arguments>
inline constexpr bool kIsInstance<Template<Arguments...>, Template> = true;

template <typename T>
concept UnsignedInteger = std::is_unsigned_v<T> || kIsInstance<T, TaggedInteger>;
template <typename T>
concept AnyInteger = std::is_integral_v<T> || UnsignedInteger<T>;

template <typename T>
concept TupleLike = requires { std::tuple_size<T>::value; };

template <typename Element>
struct WithMutableKey {
  using Type = Element;
};
template <typename Key, typename Value>
struct WithMutableKey<std::pair<const Key, Value>> {
  using Type = std::pair<Key, Value>;
};

// The type into which an element of `Container` is decoded before it is inserted.
template <typename Container>
using MutableElement = typename WithMutableKey<typename Container::value_type>::Type;

}  // namespace keelkv
