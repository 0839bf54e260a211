#pragma once

#include <algorithm>
#include <cstring>
#include <memory>
#include <new>
#include <span>
#include <string_view>
#include <utility>

#include "log/storage/file_system.h"

namespace keelkv::log {

// Represents a growable byte buffer whose address is aligned for direct I/O.
class AlignedBuffer {
 public:
  AlignedBuffer() = default;
  AlignedBuffer(AlignedBuffer&& other) noexcept { *this = std::move(other); }
  AlignedBuffer& operator=(AlignedBuffer&& other) noexcept {
    data_ = std::move(other.data_);
    size_ = std::exchange(other.size_, 0);
    capacity_ = std::exchange(other.capacity_, 0);
    return *this;
  }

  std::size_t get_size() const { return size_; }
  std::size_t get_capacity() const { return capacity_; }
  std::span<char> get_span() { return {data_.get(), size_}; }
  std::string_view get_view() const { return {data_.get(), size_}; }

  // Leaves added bytes uninitialized.
  void resize(std::size_t size) {
    if (size > capacity_) [[unlikely]] {
      reserve(std::max(size, 2 * capacity_));
    }
    size_ = size;
  }

  void append(std::string_view bytes) {
    const std::size_t offset = size_;
    resize(offset + bytes.size());
    // std::ranges::copy of libstdc++ 12 would copy from a const range byte by byte.
    bytes.copy(data_.get() + offset, bytes.size());
  }

  void append_zeros(std::size_t count) {
    const std::size_t offset = size_;
    resize(offset + count);
    std::fill_n(data_.get() + offset, count, '\0');
  }

  void pad_to_block() { append_zeros(round_up_to_block(size_) - size_); }

 private:
  static constexpr std::align_val_t kAlignment{kBlockBytes};

  struct Deleter {
    void operator()(char* data) const { ::operator delete(data, kAlignment); }
  };

  void reserve(std::size_t capacity) {
    capacity_ = round_up_to_block(capacity);
    std::unique_ptr<char, Deleter> data(static_cast<char*>(::operator new(capacity_, kAlignment)));
    std::copy_n(data_.get(), size_, data.get());
    data_ = std::move(data);
  }

  std::unique_ptr<char, Deleter> data_;
  std::size_t size_ = 0;
  std::size_t capacity_ = 0;
};

}  // namespace keelkv::log
