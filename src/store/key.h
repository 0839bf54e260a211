#pragma once

#include <cstdint>
#include <string_view>

#include "base/slot.h"
#include "store/entry.h"

namespace keelkv::store {

class Hash;
class List;
class LiveFields;
class Set;
class SortedSet;

// Names one hash table: the clients' keys of a slot, the tokens of a slot, or the shard's metadata.
using TableId = std::uint16_t;

inline constexpr TableId kFirstTokenTable = kSlotCount;
inline constexpr TableId kMetadataTable = 2 * kSlotCount;
inline constexpr std::size_t kTableCount = kMetadataTable + 1;

struct KeyLocation {
  std::string_view name;
  std::uint64_t hash = 0;
  TableId table = 0;
};

// The result of one lookup, whether or not the key exists. It is valid until its transaction
// finishes or rolls back, and as long as the bytes of its name.
//
// A primitive updates the Key that it is given. Another Key for the same name is still safe to read
// and to pass to primitives, but its getters may show the earlier type, deadline or string.
class Key {
 public:
  std::string_view get_name() const { return location_.name; }
  bool exists() const { return entry_ != nullptr; }
  ValueType get_type() const { return exists() ? entry_->get_type() : ValueType::kNone; }

  // Returns whether the key exists with a type other than `type`: the WRONGTYPE condition.
  bool has_other_type(ValueType type) const { return exists() && entry_->get_type() != type; }

  // Returns kNoDeadline for a missing or persistent key.
  UnixMilliseconds get_deadline() const { return exists() ? entry_->get_deadline() : kNoDeadline; }

  // Returns an empty view unless the key holds a string. The view survives set_string() and
  // delete_key(), but not write_string_range().
  std::string_view get_string() const {
    return get_type() == ValueType::kString ? entry_->get_string() : std::string_view();
  }

  // Each returns null unless the key has that type. The container stays allocated until the
  // transaction finishes, but a primitive invalidates views and iterators into it.
  const Hash* get_hash() const;
  const List* get_list() const;
  const Set* get_set() const;
  const SortedSet* get_sorted_set() const;
  // The encoded records of a stream; see types/stream.h.
  const SortedSet* get_stream() const;

  // get_hash() may contain expired fields, so whatever a client sees must come from this.
  LiveFields get_live_fields() const;
  // Returns whether the key or one of its fields has expired and has not been deleted yet.
  bool has_hidden_data() const { return hidden_before_ms_ != 0; }

  // Returns a checksum of the value, in constant time unless that is a short string.
  // Precondition: exists().
  std::uint64_t get_value_digest() const;

  // Returns the bytes allocated for the key and its value, or 0 for a missing key.
  std::size_t get_memory_bytes() const;
  // Returns how many bytes copy_key() may have to clone with this source, which is usually 0.
  std::size_t get_bytes_cloned_by_copy() const;
  // Returns how many bytes write_string_range() has to copy or pad besides the written ones.
  std::size_t get_bytes_filled_by_write(std::size_t offset, std::size_t byte_count) const;

 private:
  friend class EffectApplier;
  friend class ElementWriter;
  friend class KeyExpirer;
  friend class KeyWriter;
  friend class Transaction;

  KeyLocation location_;
  Entry* entry_ = nullptr;
  // This is the keyspace's version when `entry_` was looked up.
  std::uint64_t version_ = 0;
  // Fields with an earlier deadline have expired. This is 0 if the lookup hid nothing.
  UnixMilliseconds hidden_before_ms_ = 0;
};

}  // namespace keelkv::store
