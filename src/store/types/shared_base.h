#pragma once

#include <atomic>
#include <cstddef>
#include <utility>

namespace keelkv::store {

// Represents a counted reference to the container that several layered containers have in common.
// Nothing changes that container while it has more than one reference, so each holder may use
// another thread.
template <typename Container>
class SharedBase {
 public:
  explicit SharedBase(Container container) : node_(new Node{.container = std::move(container)}) {}
  SharedBase(const SharedBase& other) : node_(other.node_) { ++node_->reference_count; }
  SharedBase& operator=(const SharedBase&) = delete;
  ~SharedBase() {
    set_confined(false);
    if (node_ != nullptr && --node_->reference_count == 0) delete node_;
  }

  void swap(SharedBase& other) noexcept {
    std::swap(node_, other.node_);
    std::swap(is_confined_, other.is_confined_);
  }
  bool operator==(const SharedBase& other) const { return node_ == other.node_; }

  const Container& operator*() const { return node_->container; }
  const Container* operator->() const { return &node_->container; }

  // Returns null while another reference exists.
  Container* find_exclusive() { return node_->reference_count == 1 ? &node_->container : nullptr; }

  // A confined reference is that of a key, which only its database's thread uses. A copy of it is
  // not confined.
  void set_confined(bool is_confined) {
    if (std::exchange(is_confined_, is_confined) == is_confined) return;
    is_confined ? ++node_->confined_count : --node_->confined_count;
  }
  // Returns null unless all references are confined. The caller may move the container's
  // allocations, but must not change its contents.
  Container* find_confined() {
    return node_->reference_count == node_->confined_count ? &node_->container : nullptr;
  }

  // Two keys share a copied base, so it may never become exclusive.
  void mark_copied() { node_->is_copied = true; }
  bool is_copied() const { return node_->is_copied; }

  // Drops this reference. The last one destroys the container in steps; see README.md.
  bool release_memory(std::size_t& budget) {
    if (node_ == nullptr) return true;
    set_confined(false);
    if (--node_->reference_count == 0) {
      node_->reference_count = 1;
      if (!node_->container.release_memory(budget)) return false;
      delete node_;
    }
    node_ = nullptr;
    return true;
  }

 private:
  struct Node {
    std::atomic<std::size_t> reference_count = 1;
    std::atomic<std::size_t> confined_count = 0;
    std::atomic<bool> is_copied = false;
    Container container;
  };

  Node* node_;
  bool is_confined_ = false;
};

}  // namespace keelkv::store
