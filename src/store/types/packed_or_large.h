#pragma once

#include <algorithm>
#include <cstdint>
#include <cstring>
#include <memory>

#include "base/bytes.h"
#include "store/types/packed_array.h"

namespace keelkv::store {

template <typename Container>
class Sharing;

// Owns a PackedArray, initially empty, a Large object or a Layered object, in one word. Like the
// containers that consist of it, it may be relocated with memcpy, and all zero bytes are the empty
// state.
template <typename Large, typename Layered>
class PackedOrLarge {
 public:
  using LayeredForm = Layered;

  PackedOrLarge() : packed_() {}
  PackedOrLarge(PackedOrLarge&& other) noexcept : packed_(std::move(other.packed_)) {}
  PackedOrLarge& operator=(PackedOrLarge&& other) noexcept {
    packed_ = std::move(other.packed_);
    return *this;
  }
  ~PackedOrLarge() { reset(); }

  bool is_packed() const { return (get_word() & (kLargeFlag | kLayeredFlag)) == 0; }
  bool is_large() const { return (get_word() & kLargeFlag) != 0; }
  PackedArray& get_packed() { return packed_; }
  const PackedArray& get_packed() const { return packed_; }
  Large& get_large() { return *reinterpret_cast<Large*>(get_word() - kLargeFlag); }
  const Large& get_large() const { return *reinterpret_cast<Large*>(get_word() - kLargeFlag); }

  // Returns null unless the form is layered.
  Layered* find_layered() const {
    if ((get_word() & kLayeredFlag) == 0) [[likely]] {
      return nullptr;
    }
    return reinterpret_cast<Layered*>(get_word() - kLayeredFlag);
  }

  // Takes ownership of `layered`. Precondition: this object is in the empty state.
  void set_layered(Layered* layered) {
    store_unaligned(&packed_, reinterpret_cast<std::uintptr_t>(layered) + kLayeredFlag);
  }

  void set_large(std::unique_ptr<Large> large) {
    reset();
    store_unaligned(&packed_, reinterpret_cast<std::uintptr_t>(large.release()) + kLargeFlag);
  }

  void reset() {
    if (is_large()) {
      delete &get_large();
    } else if (!is_packed()) {
      delete find_layered();
    } else {
      std::destroy_at(&packed_);
    }
    std::construct_at(&packed_);
  }

  // These three implement the container's methods of the same names.
  std::size_t size() const {
    if (const Layered* layers = find_layered()) return layers->size();
    return is_packed() ? packed_.size() : get_large().size();
  }
  std::size_t get_memory_bytes() const {
    if (const Layered* layers = find_layered()) return layers->get_memory_bytes();
    return is_packed() ? packed_.get_memory_bytes() : get_large().get_memory_bytes();
  }
  bool release_memory(std::size_t& budget) {
    if (is_packed() && packed_.empty()) return true;
    if (Layered* layers = find_layered(); layers && !layers->release_memory(budget)) return false;
    if (is_large() && !get_large().release_memory(budget)) return false;
    reset();
    budget -= std::min<std::size_t>(budget, 1);
    return true;
  }

  // Implements the container's relocate(). Other threads may be reading a layered container's base.
  bool relocate(RelocationCursor& cursor, Relocator& relocator) {
    if (is_packed()) packed_.relocate(relocator);
    if (!is_large()) return true;
    relocator.rebuild_object(&get_large(), sizeof(Large), [this] {
      set_large(std::make_unique<Large>(std::move(get_large())));
    });
    return get_large().relocate(cursor, relocator);
  }

  // Starts loading the first `size` bytes of either form.
  void prefetch(std::size_t size) const { packed_.prefetch(size); }

 private:
  static constexpr std::uintptr_t kLargeFlag = 1;
  static constexpr std::uintptr_t kLayeredFlag = 2;

  std::uintptr_t get_word() const { return load_unaligned<std::uintptr_t>(&packed_); }

  union {
    PackedArray packed_;
  };
};

}  // namespace keelkv::store
