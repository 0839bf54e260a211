// This file defines the order digest of a list. docs/contributors/formats/effects.md specifies it.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string_view>

namespace keelkv::store {

// A polynomial over the hashes of `count` adjacent elements. Ranges can be joined and split without
// reading their elements.
struct OrderHash {
  static OrderHash from_element(std::string_view element);

  OrderHash& append(OrderHash suffix);
  OrderHash& remove_prefix(OrderHash prefix);
  OrderHash& remove_suffix(OrderHash suffix);
  // Replaces the range `removed`, which follows `prefix`, with `inserted`.
  OrderHash& replace_range(OrderHash prefix, OrderHash removed, OrderHash inserted);

  std::uint32_t value = 0;
  std::size_t count = 0;
};

}  // namespace keelkv::store
