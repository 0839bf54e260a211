// The in-memory encodings of small Redis collections, which RDB embeds as strings.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "rdb/primitives.h"

namespace keelkv::rdb {

enum class PackedEncoding : std::uint8_t { kListpack, kZiplist, kIntset, kZipmap };

// Reads one string and returns the elements in it, with integers as decimal text.
std::vector<std::string> read_packed_elements(Decoder& decoder, PackedEncoding encoding);

class ListpackBuilder {
 public:
  void add_integer(std::int64_t value);
  void add_string(std::string_view bytes);
  // Appends the elements of `other`.
  void add_elements(const ListpackBuilder& other);

  std::size_t get_size_bytes() const { return elements_.size(); }
  // Returns whether an element has a size whose encoding only Valkey 9.1, Redis 8.8 and later can
  // read.
  bool has_ambiguous_size() const { return has_ambiguous_size_; }
  std::string finish() const;

 private:
  void finish_element(std::size_t start_offset);

  std::string elements_;
  std::size_t count_ = 0;
  bool has_ambiguous_size_ = false;
};

}  // namespace keelkv::rdb
