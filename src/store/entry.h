// This file defines one key with its deadline and value, in a single allocation.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string_view>

#include "base/bytes.h"
#include "base/clock.h"

namespace keelkv::store {

class Value;

enum class ValueType : std::uint8_t { kNone, kString, kList, kSet, kSortedSet, kHash, kStream };

// This is the deadline of a key or hash field that never expires. Real deadlines are positive.
inline constexpr UnixMilliseconds kNoDeadline = 0;

// Layout, without padding:
//
//   flags (1) | deadline (8, optional) | name size (varint) | name | payload
//
// The payload is a varint size and the bytes of a string, or a pointer to a Value. Only the
// deadline changes in place, so the undo log keeps an old version by keeping its Entry.
//
// A compressed entry of any type is inline. Its string is a Dictionary::Index and the block of a
// CompressedValue.
class Entry {
 public:
  static constexpr int kMaxAge = 3;

  // These return the size of the memory that the construct functions need.
  static std::size_t compute_size(std::string_view name, std::string_view bytes,
                                  UnixMilliseconds deadline) {
    return compute_header_size(name, deadline) + get_varint_size(bytes.size()) + bytes.size();
  }
  static std::size_t compute_size(std::string_view name, const Value& /*value*/,
                                  UnixMilliseconds deadline) {
    return compute_header_size(name, deadline) + sizeof(void*);
  }

  static Entry* construct(char* memory, std::string_view name, std::string_view bytes,
                          UnixMilliseconds deadline);
  // Adds a reference to `value`.
  static Entry* construct(char* memory, std::string_view name, Value& value,
                          UnixMilliseconds deadline);

  static Entry* construct_compressed(char* memory, std::string_view name, ValueType type,
                                     std::string_view payload, UnixMilliseconds deadline);

  Entry() = delete;
  Entry(const Entry&) = delete;
  Entry& operator=(const Entry&) = delete;

  ValueType get_type() const { return static_cast<ValueType>(get_flags() & kTypeMask); }
  bool has_deadline() const { return (get_flags() & kDeadlineFlag) != 0; }
  bool is_inline() const { return (get_flags() & kReferenceFlag) == 0; }
  bool is_compressed() const { return (get_flags() & kCompressedFlag) != 0; }

  // Returns whether the entry is compressed or has an age, which KeyCompressor describes.
  bool is_idle() const { return get_flags() >= kCompressedFlag; }
  int get_age() const { return get_flags() >> kAgeShift; }
  void set_age(int age) {
    *reinterpret_cast<char*>(this) =
        static_cast<char>(get_flags() % (1 << kAgeShift) | age << kAgeShift);
  }

  UnixMilliseconds get_deadline() const {
    return has_deadline() ? load_unaligned<UnixMilliseconds>(get_bytes() + 1) : kNoDeadline;
  }

  // Precondition: has_deadline(), and `deadline` is not kNoDeadline.
  void set_deadline(UnixMilliseconds deadline) {
    store_unaligned(reinterpret_cast<char*>(this) + 1, deadline);
  }

  std::string_view get_name() const {
    return load_string(get_bytes() + 1 + (get_flags() & kDeadlineFlag));
  }

  // Returns null for an inline string.
  Value* get_value() const { return is_inline() ? nullptr : load_unaligned<Value*>(get_payload()); }

  // Call this after the Value has moved. Precondition: !is_inline().
  void update_value_address(Value* value) {
    store_unaligned(reinterpret_cast<char*>(this) + (get_payload() - get_bytes()), value);
  }

  // Aborts if the entry is compressed. Precondition: get_type() is kString.
  std::string_view get_string() const {
    return (get_flags() & (kReferenceFlag | kCompressedFlag)) == 0 ? get_inline_bytes()
                                                                   : get_referenced_string();
  }
  // Returns an inline string or a CompressedPayload. Precondition: is_inline().
  std::string_view get_inline_bytes() const { return load_string(get_payload()); }

  // Returns the size of this allocation, without the Value.
  std::size_t get_size_bytes() const {
    const char* end =
        is_inline() ? load_string(get_payload()).end() : get_payload() + sizeof(void*);
    return static_cast<std::size_t>(end - get_bytes());
  }

 private:
  static constexpr std::uint8_t kTypeMask = 7;
  // This is also the size of the deadline.
  static constexpr std::uint8_t kDeadlineFlag = 8;
  static constexpr std::uint8_t kReferenceFlag = 16;
  static constexpr std::uint8_t kCompressedFlag = 32;
  static constexpr int kAgeShift = 6;

  static std::string_view load_string(const char* source) {
    const std::size_t size = load_varint(source);
    return {source, size};
  }

  static std::size_t compute_header_size(std::string_view name, UnixMilliseconds deadline) {
    return 1 + (deadline != kNoDeadline ? sizeof(deadline) : 0) + get_varint_size(name.size()) +
           name.size();
  }

  // Returns the address of the payload.
  static char* store_header(char* memory, std::uint8_t flags, std::string_view name,
                            UnixMilliseconds deadline);

  const char* get_bytes() const { return reinterpret_cast<const char*>(this); }
  std::uint8_t get_flags() const { return static_cast<std::uint8_t>(*get_bytes()); }
  const char* get_payload() const { return get_name().end(); }
  std::string_view get_referenced_string() const;
};

}  // namespace keelkv::store
