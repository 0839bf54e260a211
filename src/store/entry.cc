#include "store/entry.h"

#include <algorithm>

#include "base/check.h"
#include "store/value.h"

namespace keelkv::store {

char* Entry::store_header(char* memory, std::uint8_t flags, std::string_view name,
                          UnixMilliseconds deadline) {
  if (deadline != kNoDeadline) {
    flags |= kDeadlineFlag;
    store_unaligned(memory + 1, deadline);
  }
  memory[0] = static_cast<char>(flags);
  return std::copy(name.begin(), name.end(),
                   store_varint(memory + 1 + (flags & kDeadlineFlag), name.size()));
}

Entry* Entry::construct(char* memory, std::string_view name, std::string_view bytes,
                        UnixMilliseconds deadline) {
  char* payload =
      store_header(memory, static_cast<std::uint8_t>(ValueType::kString), name, deadline);
  std::copy(bytes.begin(), bytes.end(), store_varint(payload, bytes.size()));
  return reinterpret_cast<Entry*>(memory);
}

Entry* Entry::construct(char* memory, std::string_view name, Value& value,
                        UnixMilliseconds deadline) {
  const std::uint8_t flags = static_cast<std::uint8_t>(value.get_type()) | kReferenceFlag;
  store_unaligned(store_header(memory, flags, name, deadline), &value);
  value.add_reference();
  return reinterpret_cast<Entry*>(memory);
}

Entry* Entry::construct_compressed(char* memory, std::string_view name, ValueType type,
                                   std::string_view payload, UnixMilliseconds deadline) {
  const std::uint8_t flags = static_cast<std::uint8_t>(type) | kCompressedFlag;
  store_bytes(store_varint(store_header(memory, flags, name, deadline), payload.size()), payload);
  return reinterpret_cast<Entry*>(memory);
}

std::string_view Entry::get_referenced_string() const {
  KEELKV_CHECK(!is_compressed(), "key {:?} is read without being expanded",
               get_name().substr(0, 100));
  return get_value()->get_string();
}

}  // namespace keelkv::store
