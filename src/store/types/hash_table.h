// This file defines the large form of Hash. Only hash.cc uses it.
#pragma once

#include <absl/container/btree_set.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <string_view>

#include "store/types/field_expiry_index.h"
#include "store/types/hash.h"
#include "store/types/incremental_table.h"

namespace keelkv::store {

class Hash::Table : public DataAllocated {
 public:
  Table() = default;
  Table(Table&&) = default;
  Table& operator=(const Table&) = delete;
  ~Table();

  std::size_t size() const { return entries_.size(); }
  std::size_t get_memory_bytes() const;
  std::optional<HashField> find(std::string_view name) const;
  bool set(const HashField& field, Visitor visit_previous);
  bool erase(std::string_view name, Visitor visit_previous);

  std::size_t get_deadline_count() const { return deadlines_.size(); }
  void for_each_by_deadline(absl::FunctionRef<bool(const HashField&)> visit, std::int64_t first_ms,
                            std::string_view first_name) const;
  std::int64_t find_latest_deadline(absl::FunctionRef<bool(const HashField&)> matches) const;
  std::size_t count_deadlines_before(std::int64_t time_ms) const;
  // Does Hash::for_each_unexpired(), or returns false if there is no complete index.
  bool try_visit_indexed_fields(std::int64_t time_ms,
                                absl::FunctionRef<bool(const HashField&)> visit) const;

  std::uint64_t scan(std::uint64_t cursor, std::size_t count, Visitor visit) const;
  HashField select_field(std::uint64_t random) const;
  void reserve(std::size_t field_count) { entries_.reserve(field_count); }
  bool release_memory(std::size_t& budget);
  bool relocate(RelocationCursor& cursor, Relocator& relocator);

 private:
  class Entry;

  // Deadlines are ordered by time, then by field name. A null entry orders first.
  struct Deadline {
    std::int64_t deadline_ms;
    const Entry* entry;

    bool operator<(const Deadline& other) const;
    std::strong_ordering operator<=>(const HashField& field) const;
  };

  using Deadlines = absl::btree_set<Deadline, std::less<>, DataAllocator<Deadline>>;

  Entry* create_entry(const HashField& field);
  void destroy_entry(Entry* entry);
  void add_to_indexes(const Entry* entry, std::int64_t deadline_ms);
  void remove_from_indexes(const Entry* entry, std::int64_t deadline_ms);
  void build_expiry_index();

  IncrementalTable<Entry> entries_;
  Deadlines deadlines_;
  // This is null until many fields have a deadline.
  std::unique_ptr<FieldExpiryIndex<Entry>> expiry_index_;
  std::size_t entry_bytes_ = 0;
};

}  // namespace keelkv::store
