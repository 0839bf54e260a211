// The compressed form of a value, in memory and in snapshots.
// docs/contributors/formats/effects.md specifies the bytes.
#pragma once

#include <memory>
#include <optional>

#include "store/compression/dictionary.h"
#include "store/entry.h"

namespace keelkv::store {

class Relocator;

struct CompressedValue {
  // No value that is larger before compression is valid.
  static constexpr std::size_t kMaxLogicalBytes = 4 << 20;

  // The block is valid until the thread's next call. Precondition: entry.is_compressed().
  static CompressedValue from_entry(const Entry& entry);

  // Returns the digest of the uncompressed value. A damaged block gives another digest.
  std::uint64_t compute_digest() const;
  // Returns the size of the serialized value.
  std::size_t get_logical_bytes() const;
  // Returns the serialized value, which is valid until the thread's next call.
  std::optional<std::string_view> decompress_block() const;

  ValueType type = ValueType::kNone;
  Dictionary* dictionary = nullptr;
  std::string_view block;
};

// The string of a compressed entry:
//
//   dictionary index (2) | tail size (varint) | tail address (8, if there is a tail) | head
//
// The entry fills its size class with the head of the block, and a second allocation has the rest.
struct CompressedPayload {
  static CompressedPayload parse(const Entry& entry);
  // Divides `value` for an entry with `name` and `deadline`. Both parts point into its block.
  static CompressedPayload plan(const CompressedValue& value, std::string_view name,
                                UnixMilliseconds deadline);

  // The result is valid until the thread's next call.
  std::string_view encode() const;
  // Returns the memory of the entry and of the tail.
  std::size_t compute_memory_bytes(std::string_view name, UnixMilliseconds deadline) const;
  std::size_t get_tail_memory_bytes() const;
  std::size_t get_logical_bytes() const {
    return CompressedValue{.block = head}.get_logical_bytes();
  }

  Dictionary* dictionary = nullptr;
  std::string_view head;
  std::string_view tail = {};
};

void relocate_compressed_tail(Entry& entry, Relocator& relocator);

// Returns the memory of `entry` and of its value.
std::size_t get_entry_memory_bytes(const Entry& entry);
// Opening a key expands all of it on the worker, which these limits keep below a millisecond.
bool is_within_compression_limits(const Entry& entry);

// Appends the serialized value, without field deadlines. Precondition: `entry` is not compressed.
void serialize_value(const Entry& entry, std::string& output);
// Returns the CompressedValue::block of a serialized value.
std::string compress_value(ValueType type, std::string_view serialized,
                           const FrameEncoder& encoder);
// Returns null if `serialized` is malformed. Precondition: `type` is that of a container.
std::unique_ptr<Value> deserialize_container(ValueType type, std::string_view serialized);

}  // namespace keelkv::store
