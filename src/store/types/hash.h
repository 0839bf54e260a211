// A map from fields to values, with optional deadlines. README.md has the common container rules.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "store/types/packed_or_large.h"

namespace keelkv::store {

class LayeredHash;

struct HashField {
  std::string_view name;
  std::string_view value;
  // This is unix time, or 0 for none. The container never expires a field.
  std::int64_t deadline_ms = 0;

  bool expires_before(std::int64_t time_ms) const {
    return deadline_ms != 0 && deadline_ms < time_ms;
  }
};

// Up to 2,048 fields are packed in insertion order, with common field names shared between hashes.
// More fields, a long field or a deadline converts it to an IncrementalTable.
class Hash {
 public:
  using Visitor = absl::FunctionRef<void(const HashField&)>;

  // This is several times faster than a set() for each of `fields`, which have distinct names.
  static Hash from_distinct_fields(std::span<const HashField> fields);
  // Works like from_distinct_fields(), but returns nullopt if a name may be repeated, or if the
  // fields do not fit the packed form.
  static std::optional<Hash> try_pack_fields(std::span<const HashField> fields,
                                             bool are_distinct = false);
  // Reverses encode_packed_fields(). Returns nullopt if `bytes` is malformed or repeats a name.
  static std::optional<Hash> decode_packed_fields(std::string_view bytes);

  Hash();
  Hash(Hash&& other) noexcept;
  Hash& operator=(Hash&& other) noexcept;
  ~Hash();

  std::size_t size() const;
  bool empty() const { return size() == 0; }
  bool is_packed() const { return storage_.is_packed(); }
  std::size_t get_memory_bytes() const;

  std::optional<HashField> find(std::string_view name) const;

  // Replaces the value and the deadline. Returns whether the field is new. If it is not, calls
  // `visit_previous` before the change.
  bool set(const HashField& field, Visitor visit_previous);
  bool set(const HashField& field) {
    return set(field, [](const HashField&) {});
  }

  // Returns whether the field existed, and if so calls `visit_previous` before the change.
  bool erase(std::string_view name, Visitor visit_previous);
  bool erase(std::string_view name) {
    return erase(name, [](const HashField&) {});
  }

  std::size_t get_deadline_count() const;
  // Returns the field with the earliest deadline from `first_ms` on, if there is one.
  std::optional<HashField> find_earliest_deadline(std::int64_t first_ms = 0) const;
  // Returns the latest deadline, if every field has one.
  std::optional<std::int64_t> find_final_deadline() const;
  // Visits the fields with a deadline from `first_ms` on, earliest first, while `visit` returns
  // true. Equal deadlines are in the order of the names, and those at `first_ms` start at
  // `first_name`.
  void for_each_by_deadline(absl::FunctionRef<bool(const HashField&)> visit,
                            std::int64_t first_ms = 0, std::string_view first_name = {}) const;

  // The cost of these two does not grow with the number of deadlines before `time_ms`.
  std::size_t count_deadlines_before(std::int64_t time_ms) const;
  // Visits the fields without such a deadline, while `visit` returns true.
  void for_each_unexpired(std::int64_t time_ms,
                          absl::FunctionRef<bool(const HashField&)> visit) const;

  void for_each(Visitor visit) const { scan(0, SIZE_MAX, visit); }
  // Unless is_packed(), visits exactly the fields with compute_key_hash(name) in [cursor, result).
  std::uint64_t scan(std::uint64_t cursor, std::size_t count, Visitor visit) const;
  // Returns a field selected by `random`. Precondition: !empty().
  HashField select_field(std::uint64_t random) const;

  // Returns the fields in a form that another process decodes with one copy, or an empty string if
  // they do not fit the packed form. docs/contributors/formats/decisions.md specifies the bytes.
  std::string encode_packed_fields() const;

  // Prepares an empty hash for a bulk load of `field_count` fields.
  void reserve(std::size_t field_count);
  void prefetch() const { storage_.prefetch(5 * kCacheLineBytes); }
  Hash clone() const;
  bool release_memory(std::size_t& budget);
  bool relocate(RelocationCursor& cursor, Relocator& relocator);

 private:
  friend class LayeredHash;
  friend class Sharing<Hash>;

  class Table;
  void convert_to_table();
  // Returns 0 if no field with a deadline satisfies `matches`.
  std::int64_t find_latest_deadline(absl::FunctionRef<bool(const HashField&)> matches) const;

  PackedOrLarge<Table, LayeredHash> storage_;
};

}  // namespace keelkv::store
