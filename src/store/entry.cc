#include "store/entry.h"

#include <algorithm>

#include "store/value.h"

namespace keelkv::store {

Entry* Entry::allocate(std::uint8_t flags, std::string_view name, UnixMilliseconds deadline,
                       std::size_t payload_bytes, char*& payload) {
  if (deadline != kNoDeadline) flags |= kDeadlineFlag;
  const std::size_t header_bytes = 1 + (flags & kDeadlineFlag);
  char* bytes = std::allocator<char>().allocate(header_bytes + get_varint_size(name.size()) +
                                                name.size() + payload_bytes);
  bytes[0] = static_cast<char>(flags);
  if (deadline != kNoDeadline) store_unaligned(bytes + 1, deadline);
  payload = std::copy(name.begin(), name.end(), store_varint(bytes + header_bytes, name.size()));
  return reinterpret_cast<Entry*>(bytes);
}

Entry* Entry::create_string(std::string_view name, std::string_view bytes,
                            UnixMilliseconds deadline) {
  char* payload = nullptr;
  Entry* entry = allocate(static_cast<std::uint8_t>(ValueType::kString), name, deadline,
                          get_varint_size(bytes.size()) + bytes.size(), payload);
  std::copy(bytes.begin(), bytes.end(), store_varint(payload, bytes.size()));
  return entry;
}

Entry* Entry::create_reference(std::string_view name, Value& value, UnixMilliseconds deadline) {
  char* payload = nullptr;
  Entry* entry = allocate(static_cast<std::uint8_t>(value.get_type()) | kReferenceFlag, name,
                          deadline, sizeof(void*), payload);
  store_unaligned(payload, &value);
  value.add_reference();
  return entry;
}

std::string_view Entry::get_referenced_string() const { return get_value()->get_string(); }

}  // namespace keelkv::store
