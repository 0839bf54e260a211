// This file defines the layered form of List. sharing.h describes the functions that List lacks.
#pragma once

#include <deque>

#include "store/types/list.h"
#include "store/types/shared_base.h"

namespace keelkv::store {

// The contents are the base with some of its ranges replaced.
class LayeredList {
 public:
  explicit LayeredList(const SharedBase<List>& base);
  LayeredList(const LayeredList& other);

  SharedBase<List>& get_base() { return base_; }
  bool has_changes() const { return edits_.size() > 1 || !edits_[0].is_empty(); }
  std::size_t get_change_bytes() const {
    return inserted_bytes_ + (edits_.size() - 1) * sizeof(Edit);
  }
  void merge_change(List& base);

  std::size_t size() const { return size_; }
  std::size_t get_memory_bytes() const { return base_->get_memory_bytes() + get_change_bytes(); }

  std::string_view get_element(std::size_t index) const;
  void insert(std::size_t index, std::string_view element);
  void erase(std::size_t first_index, std::size_t count);
  // Precondition: `first_index` < size().
  void visit_elements(std::size_t first_index, bool is_reversed, List::Visitor visit) const;
  OrderHash compute_hash(std::size_t first_index, std::size_t count) const;

  bool release_memory(std::size_t& budget);

 private:
  // Replaces `removed_count` elements of the base, from `base_index` on, with `inserted`.
  struct Edit {
    bool is_empty() const { return removed_count == 0 && inserted.empty(); }

    std::size_t base_index = 0;
    std::size_t removed_count = 0;
    List inserted;
    std::size_t stored_index = 0;  // See get_first_index().
  };

  // Represents an element, as its index in the base or in an edit. The elements at [begin, end) of
  // `layer` are adjacent in the contents too.
  struct Location {
    const List* layer;
    std::size_t index;
    std::size_t begin;
    std::size_t end;
  };

  // Returns the index in the contents at which an edit begins. A change shifts all later edits.
  // That shift stays pending, so a series of nearby changes updates only the edits between them.
  std::size_t get_first_index(std::size_t edit_index) const {
    return edits_[edit_index].stored_index +
           (edit_index >= first_shifted_edit_ ? pending_shift_ : 0);
  }

  std::size_t find_edit(std::size_t index) const;
  Location locate(std::size_t edit_index, std::size_t index) const;
  std::size_t open_edit(std::size_t index);
  void set_first_shifted_edit(std::size_t edit_index);
  template <typename Function>
  void change_inserted(Edit& edit, Function change);

  SharedBase<List> base_;
  // The edits are in the order of the base. The first one is always at index 0.
  std::deque<Edit> edits_;
  std::size_t size_;
  std::size_t inserted_bytes_ = 0;
  std::size_t first_shifted_edit_ = 1;
  std::size_t pending_shift_ = 0;  // This is modulo 2^64.
};

}  // namespace keelkv::store
