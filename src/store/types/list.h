// This file defines a sequence of byte strings. README.md has the common container rules.
#pragma once

#include <absl/functional/function_ref.h>

#include <string_view>

#include "store/types/order_hash.h"
#include "store/types/packed_or_large.h"

namespace keelkv::store {

class LayeredList;

// A short list is one PackedArray, and a longer one a deque of them. Access by index takes
// logarithmic time.
class List {
 public:
  // Returns whether to continue.
  using Visitor = absl::FunctionRef<bool(std::string_view element)>;

  List();
  List(List&& other) noexcept;
  List& operator=(List&& other) noexcept;
  ~List();

  std::size_t size() const;
  bool empty() const { return size() == 0; }
  bool is_packed() const { return storage_.is_packed(); }
  std::size_t get_memory_bytes() const;

  // Indexes must be in range. insert() also accepts size().
  std::string_view get_element(std::size_t index) const;
  void insert(std::size_t index, std::string_view element);
  void replace(std::size_t index, std::string_view element);
  void erase(std::size_t first_index, std::size_t count = 1);
  void push_front(std::string_view element) { insert(0, element); }
  void push_back(std::string_view element) { insert(size(), element); }

  // Visit `first_index` and the elements after or before it; nothing if it is out of range.
  void visit_forward(std::size_t first_index, Visitor visit) const;
  void visit_backward(std::size_t first_index, Visitor visit) const;

  // Takes time in proportion to the chunks of the range, and reads no long element.
  OrderHash compute_hash(std::size_t first_index, std::size_t count) const;

  List clone() const;
  bool release_memory(std::size_t& budget);
  bool relocate(RelocationCursor& cursor, Relocator& relocator);

 private:
  friend class Sharing<List>;

  class Chunks;

  PackedOrLarge<Chunks, LayeredList> storage_;
};

}  // namespace keelkv::store
