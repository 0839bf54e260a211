// The untyped core of the hash tables: extendible hashing over small, sorted segments.
//
// The leading `depth` bits of a hash select a segment. The next kTagBits bits are the tag. A slot
// is one word, the tag followed by a payload. A segment keeps its slots in tag order, each at or
// after the index that its tag interpolates (ordered linear probing). So the whole table is in hash
// order, and no operation touches more than two segments and the directory.
#pragma once

#include <cstddef>
#include <cstdint>

#include "store/types/memory.h"

namespace keelkv::store {

// The number of low bits that are zero in every cursor of a scan that started at 0.
inline constexpr int kCursorZeroBitCount = 22;

// With 16 tag bits the payload holds a pointer, and a segment split asks the caller for hashes.
// With 32 tag bits the low 32 bits of every hash must be zero, and the tags suffice.
template <int kTagBits>
class SlotTable {
 public:
  using Slot = std::uint64_t;
  // Stores the hash of the payload of each of `count` slots in `hashes`.
  using HashFunction = void (*)(const Slot* slots, std::size_t count, std::uint64_t* hashes);

  static constexpr Slot kEmptySlot = ~Slot{0};
  static constexpr Slot kPayloadMask = kEmptySlot >> kTagBits;
  static constexpr std::size_t kMaxSegmentEntries = 1024;

  SlotTable() = default;
  SlotTable(SlotTable&& other) noexcept { swap(other); }
  SlotTable& operator=(SlotTable&& other) noexcept {
    swap(other);
    return *this;
  }
  ~SlotTable() { clear(); }

  std::size_t size() const { return size_; }
  std::size_t get_memory_bytes() const { return memory_bytes_; }

  // Returns the first slot with the tag of `hash` whose payload satisfies `matches`, or null. The
  // pointer is valid until the next insertion or removal.
  template <typename Predicate>
  Slot* find(std::uint64_t hash, Predicate&& matches) const {
    const Segment& segment = get_segment(hash);
    const Slot tag = segment.get_tag(hash);
    for (Slot* slot = segment.find_lower_bound(tag); (*slot ^ tag) < kPayloadMask; ++slot) {
      if (matches(*slot & kPayloadMask)) return slot;
    }
    return nullptr;
  }

  static void set_payload(Slot* slot, std::uint64_t payload) {
    *slot = (*slot & ~kPayloadMask) | payload;
  }

  // Precondition: `payload` < kPayloadMask.
  void insert(std::uint64_t hash, std::uint64_t payload, HashFunction compute_hashes);
  // `slot` is the result of find(`hash`).
  void erase(std::uint64_t hash, Slot* slot);
  // Sizes an empty table for `entry_count` insertions. Does nothing to a table with entries.
  void reserve(std::size_t entry_count);
  void clear();

  void prefetch(std::uint64_t hash) const {
    const Segment& segment = get_segment(hash);
    const Slot* home = segment.slots + segment.get_home(segment.get_tag(hash));
    prefetch_line(home);
    prefetch_line(home + 4);
  }

  // Consecutive slots of one segment, some of them empty, that cover a range of hashes.
  struct Run {
    Slot* begin;
    Slot* end;
    std::uint64_t next_cursor;  // The first hash after the range, or 0 at the end of the table.
    // Slots before this one share the cursor's tag, but may have a hash below the cursor.
    const Slot* first_certain;
    std::uint64_t prefix;  // The leading `depth` bits of all hashes in the segment.
    int depth;

    // Returns the hash bits that the segment and the tag of `slot` determine; the others are zero.
    std::uint64_t get_tagged_hash(Slot slot) const {
      return prefix | ((slot & ~kPayloadMask) >> depth);
    }
  };
  // Returns the run that starts at hash `cursor` and has about `max_entry_count` entries at most.
  Run get_run(std::uint64_t cursor, std::size_t max_entry_count) const;

  // Relocates the segment that begins at hash `cursor`, if one does, and at 0 also the directory.
  // Returns the first hash of the next segment, or 0 after the last.
  std::uint64_t relocate_segment(std::uint64_t cursor, Relocator& relocator);

  // Returns a payload selected by `random`, approximately uniformly. Precondition: size() > 0.
  std::uint64_t select_payload(std::uint64_t random) const;

  // Frees the segment at the highest hashes that is not freed yet, after passing its slots to
  // `visit`. Afterwards only size(), this function and clear() may be called until size() is 0.
  template <typename Visitor>
  void release_segment(Visitor&& visit) {
    const Segment& segment = get_last_unreleased_segment();
    visit(segment.slots, segment.slots + segment.slot_count);
    release_last_segment();
  }

 private:
  // A segment of depth d occupies 2^(depth_ - d) consecutive directory entries.
  struct Segment {
    Slot* slots = const_cast<Slot*>(&kEmptySlot);
    std::uint16_t home_count = 0;   // Tags interpolate into [0, home_count).
    std::uint16_t slot_count = 0;   // Allocated slots. The last one is always empty.
    std::uint16_t entry_count = 0;  // Current only in the segment's first directory entry.
    std::uint8_t depth = 0;

    Slot get_tag(std::uint64_t hash) const { return (hash << depth) & ~kPayloadMask; }
    std::size_t get_home(Slot slot) const { return ((slot >> 48) * home_count) >> 16; }
    Slot* find_lower_bound(Slot tag) const {
      Slot* slot = slots + get_home(tag);
      while (*slot < tag) ++slot;
      return slot;
    }
  };

  std::size_t get_directory_index(std::uint64_t hash) const { return (hash >> 1) >> (63 - depth_); }
  const Segment& get_segment(std::uint64_t hash) const {
    return directory_[get_directory_index(hash)];
  }
  std::size_t get_span(int segment_depth) const {
    return std::size_t{1} << (depth_ - segment_depth);
  }
  std::size_t get_first_index(std::uint64_t hash) const;

  void swap(SlotTable& other) noexcept;
  void build_segment(std::size_t first_index, int depth, const Slot* slots, std::size_t count,
                     std::size_t capacity);
  std::size_t drain_segment(std::size_t first_index, Slot* output);
  void resize_segment(std::size_t first_index);
  void split_segment(std::size_t first_index, HashFunction compute_hashes);
  bool merge_segment(std::size_t first_index);
  void resize_directory(int depth);
  const Segment& get_last_unreleased_segment() const;
  void release_last_segment();

  Segment* directory_ = &root_;
  std::uint8_t depth_ = 0;
  std::uint32_t released_index_count_ = 0;
  Segment root_;  // The directory at depth 0.
  std::size_t size_ = 0;
  std::size_t memory_bytes_ = 0;
};

extern template class SlotTable<16>;
extern template class SlotTable<32>;

}  // namespace keelkv::store
