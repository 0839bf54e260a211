#pragma once

#include <cstddef>
#include <utility>

#include "base/buffer_retention.h"

namespace keelkv {

// Represents a queue in one std::string or std::vector, which allocates nothing in its steady
// state.
template <typename Container>
class FifoBuffer {
 public:
  std::size_t size() const { return elements_.size() - first_index_; }
  bool empty() const { return size() == 0; }
  const auto* data() const { return elements_.data() + first_index_; }
  auto& operator[](std::size_t index) { return elements_[first_index_ + index]; }
  const auto& operator[](std::size_t index) const { return elements_[first_index_ + index]; }

  // The caller may only append to the result.
  Container& get_tail() { return elements_; }

  void remove_prefix(std::size_t count) {
    first_index_ += count;
    // Moving at most as much as was removed keeps the cost per element constant.
    if (first_index_ < size()) return;
    elements_.erase(elements_.begin(),
                    elements_.begin() + static_cast<std::ptrdiff_t>(first_index_));
    first_index_ = 0;
    const std::size_t retained_count =
        get_retained_buffer_bytes() / sizeof(typename Container::value_type);
    if (elements_.capacity() > retained_count + (4 * elements_.size())) [[unlikely]] {
      elements_.shrink_to_fit();
    }
  }
  void clear() { remove_prefix(size()); }
  void free_if_empty() {
    if (elements_.empty()) elements_.shrink_to_fit();
  }
  // Empties the queue, and returns its elements in their own allocation.
  Container take_elements() {
    elements_.erase(elements_.begin(), elements_.begin() + static_cast<std::ptrdiff_t>(
                                                               std::exchange(first_index_, 0)));
    return std::exchange(elements_, {});
  }

 private:
  Container elements_;
  std::size_t first_index_ = 0;
};

}  // namespace keelkv
