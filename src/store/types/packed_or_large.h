#pragma once

#include <cstdint>
#include <cstring>
#include <memory>

#include "base/bytes.h"
#include "store/types/packed_array.h"

namespace keelkv::store {

// Owns either a PackedArray, initially empty, or a Large object, in one word. Like the containers
// that consist of it, it may be relocated with memcpy, and all zero bytes are the empty state.
template <typename Large>
class PackedOrLarge {
 public:
  PackedOrLarge() : packed_() {}
  PackedOrLarge(PackedOrLarge&& other) noexcept : packed_(std::move(other.packed_)) {}
  PackedOrLarge& operator=(PackedOrLarge&& other) noexcept {
    packed_ = std::move(other.packed_);
    return *this;
  }
  ~PackedOrLarge() { reset(); }

  bool is_large() const { return (get_word() & kLargeFlag) != 0; }
  PackedArray& get_packed() { return packed_; }
  const PackedArray& get_packed() const { return packed_; }
  Large& get_large() { return *reinterpret_cast<Large*>(get_word() - kLargeFlag); }
  const Large& get_large() const { return *reinterpret_cast<Large*>(get_word() - kLargeFlag); }

  void set_large(std::unique_ptr<Large> large) {
    reset();
    store_unaligned(&packed_, reinterpret_cast<std::uintptr_t>(large.release()) + kLargeFlag);
  }

  void reset() {
    if (is_large()) {
      delete &get_large();
    } else {
      std::destroy_at(&packed_);
    }
    std::construct_at(&packed_);
  }

  // Starts loading the first `size` bytes of either form.
  void prefetch(std::size_t size) const { packed_.prefetch(size); }

 private:
  static constexpr std::uintptr_t kLargeFlag = 1;

  std::uintptr_t get_word() const { return load_unaligned<std::uintptr_t>(&packed_); }

  union {
    PackedArray packed_;
  };
};

}  // namespace keelkv::store
