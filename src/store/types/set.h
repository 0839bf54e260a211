// This file defines a set of byte strings. README.md has the common container rules.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <string_view>

#include "store/types/packed_or_large.h"

namespace keelkv::store {

class LayeredSet;

// Up to 512 short members are packed in insertion order. Larger sets use an IncrementalTable.
class Set {
 public:
  using Visitor = absl::FunctionRef<void(std::string_view member)>;

  Set();
  Set(Set&& other) noexcept;
  Set& operator=(Set&& other) noexcept;
  ~Set();

  std::size_t size() const;
  bool empty() const { return size() == 0; }
  bool is_packed() const { return storage_.is_packed(); }
  std::size_t get_memory_bytes() const;

  bool contains(std::string_view member) const;
  // These return whether the set changed.
  bool insert(std::string_view member);
  bool erase(std::string_view member);

  void for_each(Visitor visit) const { scan(0, SIZE_MAX, visit); }
  // Unless is_packed(), visits exactly the members with compute_key_hash() in [cursor, result).
  std::uint64_t scan(std::uint64_t cursor, std::size_t count, Visitor visit) const;
  // Returns a member selected by `random`. Precondition: !empty().
  std::string_view select_member(std::uint64_t random) const;

  // Prepares an empty set for a bulk load of `member_count` members.
  void reserve(std::size_t member_count);
  void prefetch() const { storage_.prefetch(2 * kCacheLineBytes); }
  Set clone() const;
  bool release_memory(std::size_t& budget);
  bool relocate(RelocationCursor& cursor, Relocator& relocator);

 private:
  friend class Sharing<Set>;

  class Table;
  void convert_to_table();

  PackedOrLarge<Table, LayeredSet> storage_;
};

}  // namespace keelkv::store
