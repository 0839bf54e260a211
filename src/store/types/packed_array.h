// This file defines a short sequence of byte strings in one allocation. It is the small form of
// every container and the leaf of the large sorted set and list.
//
// Layout: header | tags (uint16 each) | end offsets (uint16 each) | records, concatenated.
// The owner defines what a tag means; most store a fingerprint there and search it with SIMD.
#pragma once

#include <cstdint>
#include <cstdlib>
#include <span>
#include <string_view>
#include <utility>

#include "store/types/memory.h"
#include "store/types/relocator.h"

namespace keelkv::store {

class PackedArray {
 public:
  static constexpr std::size_t kMaxBytes = 56 * 1024;
  static constexpr std::size_t kOverheadBytesPerRecord = 4;

  PackedArray() = default;
  PackedArray(PackedArray&& other) noexcept : header_(std::exchange(other.header_, nullptr)) {}
  PackedArray& operator=(PackedArray&& other) noexcept {
    std::swap(header_, other.header_);
    return *this;
  }
  ~PackedArray() { free_bytes(header_); }

  std::size_t size() const { return header_ != nullptr ? header_->count : 0; }
  bool empty() const { return header_ == nullptr; }
  std::size_t get_memory_bytes() const { return header_ != nullptr ? header_->capacity_bytes : 0; }
  // The owner must ensure that the result never exceeds kMaxBytes.
  std::size_t get_used_bytes() const { return header_ != nullptr ? header_->used_bytes : 0; }

  std::uint16_t get_tag(std::size_t index) const { return get_tags()[index]; }
  std::string_view get_record(std::size_t index) const {
    const std::size_t begin = get_offset(index);
    return {get_records() + begin, get_ends()[index] - begin};
  }

  // Calls visit(tag, record) for each record. It loads the header only once.
  template <typename Visitor>
  void for_each(Visitor&& visit) const {
    if (empty()) return;
    const std::span<const std::uint16_t> tags(get_tags(), header_->count);
    const std::uint16_t* end = get_ends();
    const char* const records = get_records();
    std::size_t begin = 0;
    for (const std::uint16_t tag : tags) {
      visit(tag, std::string_view(records + begin, *end - begin));
      begin = *end++;
    }
  }

  // Returns the first index from `first_index` on with `tag` or `other_tag`, or else size().
  std::size_t find_tag(std::size_t first_index, std::uint16_t tag, std::uint16_t other_tag) const;
  std::size_t find_tag(std::size_t first_index, std::uint16_t tag) const {
    return find_tag(first_index, tag, tag);
  }

  // These return the record's bytes for the caller to fill. resize_record() keeps the common
  // prefix.
  char* insert_record(std::size_t index, std::uint16_t tag, std::size_t record_bytes);
  char* resize_record(std::size_t index, std::size_t record_bytes);
  void erase_records(std::size_t first_index, std::size_t count);
  // Inserts one record per tag, and returns their contiguous bytes for the caller to fill.
  char* insert_records(std::size_t index, std::span<const std::uint16_t> tags,
                       std::span<const std::uint16_t> record_sizes);
  // Moves `count` records from `first_index` of another array to `index` of this one.
  void splice_records(std::size_t index, PackedArray& source, std::size_t first_index,
                      std::size_t count);

  // Copies the bytes of the records, but nothing that they point to.
  PackedArray clone() const;

  void relocate(Relocator& relocator) { header_ = relocator.relocate(header_); }

  // Reads no memory, so `size` may exceed the allocation.
  void prefetch(std::size_t size) const { prefetch_bytes(header_, size); }

 private:
  struct Header {
    std::uint16_t count;
    std::uint16_t used_bytes;
    std::uint16_t capacity_bytes;
  };

  std::uint16_t* get_tags() const { return reinterpret_cast<std::uint16_t*>(header_ + 1); }
  std::uint16_t* get_ends() const { return get_tags() + header_->count; }
  char* get_records() const { return reinterpret_cast<char*>(get_ends() + header_->count); }
  std::size_t get_offset(std::size_t index) const { return index > 0 ? get_ends()[index - 1] : 0; }

  void reallocate(std::size_t used_bytes);
  void shrink_if_sparse();
  char* open_gap(std::size_t index, std::size_t count, std::size_t record_bytes);

  Header* header_ = nullptr;
};

}  // namespace keelkv::store
