#pragma once

#include <optional>
#include <string_view>

#include "store/key_writer.h"

namespace keelkv::store {

// Learns of each compressed value that a lookup finds, and of each change of a large element. It
// may throw to end the transaction's work.
class ExpansionMeter {
 public:
  virtual void record_expansion(std::size_t logical_bytes) = 0;
  // A write to a key that stays compressed still reads its block, and may copy it.
  virtual void record_unexpanded_block(std::size_t block_bytes) = 0;
  // A change has copied or hashed `byte_count` bytes, which may be far more than its arguments.
  virtual void record_change(std::size_t byte_count) = 0;

 protected:
  ~ExpansionMeter() = default;
};

enum class ListEnd : std::uint8_t { kFront, kBack };

// Changes parts of values for a Transaction. A primitive requires a key that has its type or is
// missing, and aborts otherwise. Adding to a missing key creates it. Removing the last element
// deletes the key, except for a stream.
class ElementWriter : public KeyWriter {
 public:
  // --- Strings ---

  // Overwrites from `offset`, after extending the string with zero bytes if it is shorter. The cost
  // is proportional to `bytes`, not to the string. To append, pass the size as `offset`.
  void write_string_range(Key& key, std::size_t offset, std::string_view bytes);

  // --- Hashes ---

  // Sets the value and the field's deadline. Returns whether the field is new.
  bool set_field(Key& key, std::string_view field, std::string_view value,
                 UnixMilliseconds deadline = kNoDeadline);
  // Each returns whether the field existed.
  bool set_field_deadline(Key& key, std::string_view field, UnixMilliseconds deadline);
  bool delete_field(Key& key, std::string_view field);

  // --- Sets. Each returns whether the set changed. ---

  bool add_member(Key& key, std::string_view member);
  bool remove_member(Key& key, std::string_view member);

  // --- Sorted sets, and the records of streams ---

  // Returns the previous score. `score` is not NaN; -0 is stored as 0.
  std::optional<double> set_score(Key& key, std::string_view member, double score);
  // Returns whether the member existed.
  bool remove_score(Key& key, std::string_view member);
  // Removes the members with ranks in [first_rank, first_rank + count), which must exist. May
  // replace the container of a sorted set, but not that of a stream.
  void remove_ranks(Key& key, std::size_t first_rank, std::size_t count);

  // --- Lists. Indexes count from the front and must be in range. ---

  void push_element(Key& key, ListEnd end, std::string_view element);
  // The new element gets `index`, which may equal the size.
  void insert_element(Key& key, std::size_t index, std::string_view element);
  void set_element(Key& key, std::size_t index, std::string_view element);
  // To pop, read the elements and then remove them.
  void remove_elements(Key& key, std::size_t first_index, std::size_t count);

 protected:
  using KeyWriter::KeyWriter;

  ExpansionMeter* expansion_meter_ = nullptr;

 private:
  void meter_change(std::size_t byte_count) const;
  template <typename AnyChange>
  auto change_value(Key& key, ValueType type, AnyChange change);
};

}  // namespace keelkv::store
