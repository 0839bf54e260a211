// The compressed form of a value, in memory and in snapshots.
// docs/contributors/formats/effects.md specifies the bytes.
#pragma once

#include <memory>
#include <optional>

#include "store/compression/dictionary.h"
#include "store/entry.h"

namespace keelkv::store {

class Relocator;

// Describes a compressed value, so that most questions about it need no decompression.
struct BlockHeader {
  static constexpr std::size_t kMaxBytes = sizeof(std::uint64_t) + (4 * kMaxVarintBytes);

  static BlockHeader read_from(ByteReader& reader);
  // Precondition: entry.is_compressed().
  static BlockHeader from_entry(const Entry& entry);

  std::uint64_t masked_digest = 0;
  std::uint64_t logical_bytes = 0;       // This is the size of the serialized value.
  std::uint64_t uncompressed_bytes = 0;  // This is the key's memory before its compression.
  UnixMilliseconds earliest_field_deadline = kNoDeadline;
  // This is kNoDeadline unless every field has a deadline.
  UnixMilliseconds final_field_deadline = kNoDeadline;
  std::uint32_t order_digest = 0;  // Only a list has one.
};

struct CompressedValue {
  // No value that is larger before compression is valid.
  static constexpr std::size_t kMaxLogicalBytes = 4 << 20;

  // The block is valid until the thread's next call. Precondition: entry.is_compressed().
  static CompressedValue from_entry(const Entry& entry);

  // Returns the digest of the uncompressed value. A damaged block gives another digest.
  std::uint64_t compute_digest() const;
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

  Dictionary* dictionary = nullptr;
  std::string_view head;
  std::string_view tail = {};
};

void relocate_compressed_tail(Entry& entry, Relocator& relocator);

// Returns the memory of `entry` and of its value.
std::size_t get_entry_memory_bytes(const Entry& entry);
// Opening a key expands all of it on the worker, which these limits keep below a millisecond.
bool is_within_compression_limits(const Entry& entry);

// Appends the serialized value. Precondition: `entry` is not compressed.
void serialize_value(const Entry& entry, std::string& output);
// Appends the CompressedValue::block of a serialized value.
void compress_value(ValueType type, std::string_view serialized, std::size_t uncompressed_bytes,
                    const FrameEncoder& encoder, std::string& output);
// A block of version 1 has only the digest and `logical_bytes` in its header. The conversion keeps
// the result of compute_digest(), and returns bytes that are valid until the thread's next call.
// `uncompressed_bytes` becomes the size of `key_name` and of the serialized value.
std::string_view convert_block_from_version_1(std::string_view block, std::string_view key_name);
// Returns the block of a list with the order digest that version 1 lacks, or nothing if the block
// is damaged.
std::optional<std::string> add_order_digest(const CompressedValue& list);
// Returns null if `serialized` is malformed. Precondition: `type` is that of a container.
std::unique_ptr<Value> deserialize_container(ValueType type, std::string_view serialized);

}  // namespace keelkv::store
