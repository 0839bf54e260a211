#pragma once

#include <cstddef>

#include "base/types.h"

namespace keelkv::server {

// A queue in one std::string or std::vector, which allocates nothing in its steady state.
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
    if (elements_.capacity() > kMaxRetainedCount + (4 * elements_.size())) [[unlikely]] {
      elements_.shrink_to_fit();
    }
  }
  void clear() { remove_prefix(size()); }

 private:
  static constexpr std::size_t kMaxRetainedCount =
      32 * kKiB / sizeof(typename Container::value_type);

  Container elements_;
  std::size_t first_index_ = 0;
};

}  // namespace keelkv::server
