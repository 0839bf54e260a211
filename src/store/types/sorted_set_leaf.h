// Functions on a PackedArray of sorted-set members in ascending order: the packed form of a
// SortedSet, or a leaf of its tree.
//
//   tag = fingerprint,                  record = score (8 bytes), member
//   tag = kExternalFlag | fingerprint,  record = score (8 bytes), ExternalString
#pragma once

#include <algorithm>
#include <cstdint>
#include <string_view>

#include "base/bytes.h"
#include "store/types/external_string.h"
#include "store/types/key_hash.h"
#include "store/types/packed_array.h"
#include "store/types/sorted_set.h"

namespace keelkv::store::leaf {

inline constexpr std::size_t kMaxInlineMemberBytes = 256;
inline constexpr std::uint16_t kExternalFlag = 0x8000;

// The member index stores these 32 bits of a hash.
inline std::uint64_t truncate_hash(std::uint64_t hash) { return hash & 0xFFFFFFFF00000000; }
inline std::uint64_t compute_member_hash(std::string_view member) {
  return truncate_hash(compute_key_hash(member));
}
inline std::uint16_t get_fingerprint(std::uint64_t hash) { return (hash >> 32) & 0x7FFF; }

inline bool is_external(std::string_view member) { return member.size() > kMaxInlineMemberBytes; }
inline std::uint16_t make_tag(std::string_view member, std::uint64_t hash) {
  return get_fingerprint(hash) | (is_external(member) ? kExternalFlag : 0);
}

inline std::size_t get_record_bytes(std::string_view member) {
  return sizeof(double) + (is_external(member) ? sizeof(ExternalString) : member.size());
}

// Returns the address after the record. Adds the size of an external member to `memory_bytes`.
inline char* write_record(char* record, const ScoredMember& entry, std::size_t& memory_bytes) {
  store_unaligned(record, entry.score);
  record += sizeof(double);
  if (!is_external(entry.member)) return store_bytes(record, entry.member);
  store_unaligned(record, ExternalString::create(entry.member, memory_bytes));
  return record + sizeof(ExternalString);
}

inline double get_score(const PackedArray& records, std::size_t index) {
  return load_unaligned<double>(records.get_record(index).data());
}

inline ExternalString get_external_member(const PackedArray& records, std::size_t index) {
  return load_unaligned<ExternalString>(records.get_record(index).data() + sizeof(double));
}

inline std::string_view get_member(const PackedArray& records, std::size_t index) {
  if (records.get_tag(index) >= kExternalFlag) [[unlikely]] {
    return get_external_member(records, index).get_view();
  }
  std::string_view record = records.get_record(index);
  record.remove_prefix(sizeof(double));
  return record;
}

inline ScoredMember get_entry(const PackedArray& records, std::size_t index) {
  return {get_score(records, index), get_member(records, index)};
}

// Returns records.size() if `member` is absent.
inline std::size_t find_member(const PackedArray& records, std::string_view member,
                               std::uint64_t hash) {
  const std::uint16_t tag = make_tag(member, hash);
  std::size_t index = records.find_tag(0, tag);
  while (index < records.size() && get_member(records, index) != member) {
    index = records.find_tag(index + 1, tag);
  }
  return index;
}

// A point between two members of the ascending order.
struct Bound {
  enum class Kind : std::uint8_t { kBeforeKey, kAfterKey, kAfterScore };

  // `get_member` is called only to break a tie.
  template <typename MemberGetter>
  bool is_after(double score, MemberGetter&& get_member) const {
    if (score != key.score) [[likely]] {
      return score < key.score;
    }
    if (kind == Kind::kAfterScore) return true;
    return get_member().compare(key.member) < (kind == Kind::kAfterKey ? 1 : 0);
  }

  ScoredMember key;
  Kind kind = Kind::kBeforeKey;
};

// Returns the number of leading indexes in [0, count) that satisfy `is_before`. The loop has no
// branch on the comparison, which would be mispredicted half of the time.
template <typename Predicate>
std::size_t count_leading(std::size_t count, Predicate&& is_before) {
  if (count == 0) return 0;
  std::size_t first = 0;
  while (count > 1) {
    const std::size_t half = count / 2;
    first += half & -static_cast<std::size_t>(is_before(first + half - 1));
    count -= half;
  }
  return first + is_before(first);
}

inline std::size_t count_before(const PackedArray& records, const Bound& bound) {
  return count_leading(records.size(), [&](std::size_t index) {
    return bound.is_after(get_score(records, index), [&] { return get_member(records, index); });
  });
}

// Stores the score of `entry` at `index`, where its member is, if that keeps the order. The first
// and last records can move only inward, because their neighbors in other leaves are unknown.
inline bool update_score_in_place(PackedArray& records, std::size_t index,
                                  const ScoredMember& entry) {
  const bool keeps_order =
      entry.score < get_score(records, index)
          ? index > 0 && get_entry(records, index - 1) < entry
          : entry.score == get_score(records, index) ||
                (index + 1 < records.size() && entry < get_entry(records, index + 1));
  if (keeps_order) {
    store_unaligned(records.resize_record(index, records.get_record(index).size()), entry.score);
  }
  return keeps_order;
}

// These return whether `visit` asked to continue.
inline bool visit_forward(const PackedArray& records, std::size_t first_index,
                          SortedSet::Visitor visit) {
  for (std::size_t index = first_index; index < records.size(); ++index) {
    if (!visit(get_entry(records, index))) return false;
  }
  return true;
}

inline bool visit_backward(const PackedArray& records, std::size_t end_index,
                           SortedSet::Visitor visit) {
  for (std::size_t index = end_index; index-- > 0;) {
    if (!visit(get_entry(records, index))) return false;
  }
  return true;
}

}  // namespace keelkv::store::leaf
