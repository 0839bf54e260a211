#pragma once

#include <algorithm>
#include <cstdlib>
#include <string_view>

#include "base/bytes.h"
#include "store/types/memory.h"
#include "store/types/packed_array.h"

namespace keelkv::store {

// Represents a string that is too long for a PackedArray record, which holds these two words
// instead. The record's owner calls release(). Both functions update the owner's `memory_bytes`.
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

// Relocates `records`, and the ExternalString at the end of each record whose tag has a bit of
// `external_mask`. Returns false if it has to continue at `record_index`, which is otherwise reset.
inline bool relocate_records(PackedArray& records, std::uint16_t external_mask,
                             std::size_t& record_index, Relocator& relocator) {
  if (record_index == 0) records.relocate(relocator);
  while (record_index < records.size()) {
    const std::size_t index = record_index++;
    if ((records.get_tag(index) & external_mask) == 0) continue;
    const std::size_t size = records.get_record(index).size();
    char* const stored = records.resize_record(index, size) + size - sizeof(ExternalString);
    auto string = load_unaligned<ExternalString>(stored);
    string.bytes = relocator.relocate(string.bytes);
    store_unaligned(stored, string);
    if (!relocator.has_budget()) return false;
  }
  record_index = 0;
  return true;
}

}  // namespace keelkv::store
