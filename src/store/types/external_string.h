#pragma once

#include <algorithm>
#include <cstdlib>
#include <string_view>

#include "base/bytes.h"
#include "store/types/memory.h"

namespace keelkv::store {

// A string that is too long for a PackedArray record, which holds these two words instead. The
// record's owner calls release(). Both functions update the owner's `memory_bytes`.
struct ExternalString {
  static ExternalString create(std::string_view text, std::size_t& memory_bytes) {
    const ExternalString string{allocate_bytes(text.size()), text.size()};
    store_bytes(string.bytes, text);
    memory_bytes += get_size_class(text.size());
    return string;
  }

  void release(std::size_t& memory_bytes) const {
    memory_bytes -= get_size_class(size);
    free_bytes(bytes);
  }

  std::string_view get_view() const { return {bytes, size}; }

  char* bytes;
  std::size_t size;
};

}  // namespace keelkv::store
