// The effects that make up log records, snapshot sections and undo records, and their encoding.
// docs/contributors/formats/effects.md specifies the bytes.
#pragma once

#include <boost/pfr/core.hpp>
#include <cmath>
#include <cstdint>
#include <limits>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <variant>

#include "base/bytes.h"
#include "base/result.h"
#include "base/types.h"
#include "store/key_lookup.h"

namespace keelkv::store {
namespace effect {

// --- Effects on a whole key ---

struct SetString {
  std::string_view bytes;
  UnixMilliseconds deadline = kNoDeadline;
};
struct DeleteKey {};
struct SetDeadline {
  UnixMilliseconds deadline = kNoDeadline;
};
struct RenameFrom {
  std::string_view source;
};
struct CopyFrom {
  std::string_view source;
};
// Replaces the key with an empty value that has room for `expected_size` elements or bytes.
struct CreateValue {
  ValueType type = ValueType::kNone;
  std::uint64_t expected_size = 0;
};

// This effect occurs only in snapshots. It replaces the key with a CompressedValue. `dictionary_id`
// is 0 for none. Each version of `block` has its own opcode.
template <int kBlockVersion>
struct SetCompressed {
  ValueType type = ValueType::kNone;
  std::uint64_t dictionary_id = 0;
  std::string_view block;
  UnixMilliseconds deadline = kNoDeadline;
};

// --- Effects without a key ---

// This effect occurs only in snapshots, once and in any partition.
struct DefineDictionary {
  std::string_view bytes;
};
struct ClearTables {
  TableId first = 0;
  TableId last = 0;
};
struct ReserveTable {
  TableId table = 0;
  std::uint64_t key_count = 0;
};

// --- Changes: effects inside a Value ---

struct WriteRange {
  std::uint64_t offset = 0;
  std::string_view bytes;
};
// This effect occurs only in undo records.
struct TruncateString {
  std::uint64_t size = 0;
};
struct SetField {
  std::string_view field;
  std::string_view value;
  UnixMilliseconds deadline = kNoDeadline;
};
struct DeleteField {
  std::string_view field;
};
struct AddMember {
  std::string_view member;
};
struct RemoveMember {
  std::string_view member;
};
struct SetScore {
  std::string_view member;
  double score = 0;
};
struct RemoveScore {
  std::string_view member;
};
struct RemoveRanks {
  std::uint64_t first_rank = 0;
  std::uint64_t count = 0;
};
struct InsertElement {
  std::uint64_t index = 0;
  std::string_view element;
};
struct SetElement {
  std::uint64_t index = 0;
  std::string_view element;
};
struct RemoveElements {
  std::uint64_t first_index = 0;
  std::uint64_t count = 0;
};

}  // namespace effect

// The index of an alternative is its opcode, so new ones go at the end.
using Effect =
    std::variant<effect::SetString, effect::DeleteKey, effect::SetDeadline, effect::RenameFrom,
                 effect::CopyFrom, effect::CreateValue, effect::ClearTables, effect::ReserveTable,
                 effect::WriteRange, effect::TruncateString, effect::SetField, effect::DeleteField,
                 effect::AddMember, effect::RemoveMember, effect::SetScore, effect::RemoveScore,
                 effect::RemoveRanks, effect::InsertElement, effect::SetElement,
                 effect::RemoveElements, effect::SetCompressed<1>, effect::DefineDictionary,
                 effect::SetCompressed<2>>;

inline bool is_set_compressed(const Effect& any_effect) {
  return std::holds_alternative<effect::SetCompressed<1>>(any_effect) ||
         std::holds_alternative<effect::SetCompressed<2>>(any_effect);
}

// Represents the low two bits of an effect's first byte.
enum class KeyForm : std::uint8_t { kPrevious, kClient, kHidden, kNone };

template <typename AnyEffect>
constexpr char make_effect_head(KeyForm form) {
  constexpr std::size_t kOpcode = Effect(AnyEffect{}).index();
  return static_cast<char>(kOpcode << 2 | static_cast<std::size_t>(form));
}

// Appends effects to a buffer. A key is written only if it differs from the previous effect's.
class EffectWriter {
 public:
  std::string_view get_bytes() const { return buffer_; }
  std::size_t get_size() const { return buffer_.size(); }
  std::size_t get_capacity() const { return buffer_.capacity(); }

  bool is_previous_key(TableId table, std::string_view name) const {
    return has_key_ && table == table_ && name == get_bytes().substr(name_offset_, name_size_);
  }

  void truncate(std::size_t size) {
    buffer_.erase(size);
    has_key_ = false;
  }

  // The first effect of `effects` must name its key.
  void append_encoded(std::string_view effects) {
    buffer_ += effects;
    has_key_ = false;
  }

  void erase_prefix(std::size_t size) {
    buffer_.erase(0, size);
    has_key_ = false;
  }

  // Empties the buffer, and frees it if it has grown beyond `max_capacity_bytes`.
  void clear(std::size_t max_capacity_bytes) {
    if (buffer_.capacity() > max_capacity_bytes) [[unlikely]] {
      std::string().swap(buffer_);
    }
    buffer_.clear();
    has_key_ = false;
  }

  void reserve(std::size_t capacity_bytes) { buffer_.reserve(capacity_bytes); }

  std::string take_bytes() {
    has_key_ = false;
    return std::exchange(buffer_, {});
  }

  template <typename AnyEffect>
  void write(TableId table, std::string_view name, AnyEffect effect) {
    write_and_redirect(table, name, effect);
  }

  // Also points the views of `effect` into the buffer, where they stay valid until the next call.
  template <typename AnyEffect>
  void write_and_redirect(TableId table, std::string_view name, AnyEffect& effect) {
    if (is_previous_key(table, name)) return append(KeyForm::kPrevious, table, {}, effect);
    append(table < kSlotCount ? KeyForm::kClient : KeyForm::kHidden, table, name, effect);
  }

  template <typename AnyEffect>
  void write_without_key(AnyEffect effect) {
    has_key_ = false;
    append(KeyForm::kNone, 0, {}, effect);
  }

 private:
  template <typename Field>
  static std::size_t get_size_bound(const Field& field) {
    if constexpr (std::is_same_v<Field, std::string_view>) return kMaxVarintBytes + field.size();
    return kMaxVarintBytes;
  }

  template <typename Field>
  static char* store_field(char* output, Field& field) {
    if constexpr (std::is_same_v<Field, std::string_view>) {
      char* bytes = store_varint(output, field.size());
      output = std::copy(field.begin(), field.end(), bytes);
      field = {bytes, field.size()};
      return output;
    } else if constexpr (std::is_same_v<Field, double>) {
      if (std::abs(field) < 0x1p53 && static_cast<std::int64_t>(field) == field) {
        return store_varint(output, encode_zigzag(static_cast<std::int64_t>(field)) << 1);
      }
      *output = 1;
      store_unaligned(output + 1, field);
      return output + 1 + sizeof(field);
    } else {
      return store_varint(output, static_cast<std::uint64_t>(field));
    }
  }

  template <typename AnyEffect>
  void append(KeyForm form, TableId table, std::string_view name, AnyEffect& effect) {
    const std::size_t size = buffer_.size();
    std::size_t bound = 1 + get_size_bound(table) + get_size_bound(name);
    boost::pfr::for_each_field(effect, [&](const auto& field) { bound += get_size_bound(field); });
    buffer_.resize_and_overwrite(size + bound, [&](char* buffer, std::size_t) {
      char* output = buffer + size;
      *output++ = make_effect_head<AnyEffect>(form);
      if (form == KeyForm::kHidden) output = store_field(output, table);
      if (form == KeyForm::kHidden || form == KeyForm::kClient) {
        output = store_field(output, name);
        name_offset_ = name.data() - buffer;
        name_size_ = name.size();
        table_ = table;
        has_key_ = true;
      }
      boost::pfr::for_each_field(effect, [&](auto& field) { output = store_field(output, field); });
      return output - buffer;
    });
  }

  std::string buffer_;
  std::size_t name_offset_ = 0;
  std::size_t name_size_ = 0;
  TableId table_ = 0;
  bool has_key_ = false;
};

namespace effect_detail {

template <typename Integer>
Integer read_integer(ByteReader& reader, std::uint64_t maximum) {
  const std::uint64_t value = reader.read_varint();
  if (value <= maximum) return static_cast<Integer>(value);
  reader.mark_failed();
  return {};
}

inline void read_field(ByteReader& reader, std::string_view& field) {
  field = reader.read_string();
}
inline void read_field(ByteReader& reader, std::uint64_t& field) { field = reader.read_varint(); }

inline void read_field(ByteReader& reader, UnixMilliseconds& field) {
  field = read_integer<UnixMilliseconds>(reader, std::numeric_limits<UnixMilliseconds>::max());
}

inline void read_field(ByteReader& reader, TableId& field) {
  field = read_integer<TableId>(reader, kTableCount - 1);
}

inline void read_field(ByteReader& reader, ValueType& field) {
  field = read_integer<ValueType>(reader, static_cast<std::uint64_t>(ValueType::kStream));
}

inline void read_field(ByteReader& reader, double& field) {
  const std::uint64_t head = reader.read_varint();
  field = head == 1 ? reader.read_fixed<double>() : static_cast<double>(decode_zigzag(head >> 1));
  if (std::isnan(field)) reader.mark_failed();
}

template <typename AnyEffect>
void read_fields(ByteReader& reader, AnyEffect& effect) {
  boost::pfr::for_each_field(effect, [&](auto& field) { read_field(reader, field); });
}

}  // namespace effect_detail

struct KeyedEffect {
  KeyForm form = KeyForm::kNone;
  // It is set for kClient and kHidden, and unchanged for kPrevious.
  TableId table = 0;
  std::string_view name;
  Effect effect;
};

// Decodes untrusted bytes. The views in an effect point into them.
class EffectReader {
 public:
  explicit EffectReader(std::string_view bytes) : reader_(bytes) {}

  // Returns false at the end or after malformed input.
  bool read_next(KeyedEffect& result);

  // Consumes the next effect only if it is an AnyEffect with key form `kForm`. It is faster.
  template <KeyForm kForm, typename AnyEffect>
  bool read_next_if(AnyEffect& result) {
    static_assert(kForm == KeyForm::kPrevious || kForm == KeyForm::kNone);
    if (!reader_.get_remaining().starts_with(make_effect_head<AnyEffect>(kForm))) return false;
    reader_.read_byte();
    effect_detail::read_fields(reader_, result);
    return !reader_.has_failed();
  }

  Status get_status() const;
  std::string_view get_remaining() const { return reader_.get_remaining(); }

 private:
  ByteReader reader_;
};

// Returns what the first effect of `effects` accesses, if that is a client's key.
std::optional<KeyLookup> peek_first_lookup(std::string_view effects);

// Returns the effects that concern the keys and tokens of `slots`.
Result<std::string> filter_effects(std::string_view effects, const SlotSet& slots);

}  // namespace keelkv::store
