#include "store/types/layered_list.h"

#include <algorithm>
#include <ranges>

namespace keelkv::store {
namespace {

// Erasing this many adjacent elements costs about as much as any other change.
constexpr std::size_t kMergedRemovalCount = 32;

}  // namespace

LayeredList::LayeredList(const SharedBase<List>& base)
    : base_(base), edits_(1), size_(base->size()) {}

LayeredList::LayeredList(const LayeredList& other) : base_(other.base_), size_(other.size_) {
  for (const Edit& edit : other.edits_) {
    edits_.push_back({edit.base_index, edit.removed_count, edit.inserted.clone(),
                      other.get_first_index(edits_.size())});
    inserted_bytes_ += edits_.back().inserted.get_memory_bytes();
  }
}

template <typename Function>
void LayeredList::change_inserted(Edit& edit, Function change) {
  inserted_bytes_ -= edit.inserted.get_memory_bytes();
  change(edit.inserted);
  inserted_bytes_ += edit.inserted.get_memory_bytes();
}

// Works on the last edit, because no other one refers to the elements of the base that it shifts.
void LayeredList::merge_change(List& base) {
  Edit& edit = edits_.back();
  if (edit.removed_count > 0) {
    const std::size_t count = std::min(edit.removed_count, kMergedRemovalCount);
    const bool is_at_end = edit.base_index + edit.removed_count == base.size();
    base.erase(is_at_end ? base.size() - count : edit.base_index, count);
    edit.removed_count -= count;
  } else if (!edit.inserted.empty()) {
    // The first edit has to stay at index 0, so its elements move behind it instead of before it.
    const bool is_first = edits_.size() == 1;
    const std::size_t index = is_first ? edit.inserted.size() - 1 : 0;
    base.insert(edit.base_index, edit.inserted.get_element(index));
    change_inserted(edit, [&](List& inserted) { inserted.erase(index); });
    if (!is_first) {
      ++edit.base_index;
      ++edit.stored_index;
    }
  }
  if (edit.is_empty() && edits_.size() > 1) {
    edits_.pop_back();
    first_shifted_edit_ = std::min(first_shifted_edit_, edits_.size());
  }
}

// Returns the last edit that begins at or before `index`.
std::size_t LayeredList::find_edit(std::size_t index) const {
  const auto later_edits = std::views::iota(std::size_t{1}, edits_.size());
  const auto is_reached = [&](std::size_t edit_index) {
    return get_first_index(edit_index) <= index;
  };
  return std::ranges::partition_point(later_edits, is_reached) - later_edits.begin();
}

// `edit_index` is find_edit(`index`).
auto LayeredList::locate(std::size_t edit_index, std::size_t index) const -> Location {
  const Edit& edit = edits_[edit_index];
  const std::size_t offset = index - get_first_index(edit_index);
  if (offset < edit.inserted.size()) return {&edit.inserted, offset, 0, edit.inserted.size()};
  const std::size_t begin = edit.base_index + edit.removed_count;
  const std::size_t end =
      edit_index + 1 < edits_.size() ? edits_[edit_index + 1].base_index : base_->size();
  return {&*base_, begin + offset - edit.inserted.size(), begin, end};
}

std::string_view LayeredList::get_element(std::size_t index) const {
  const Location location = locate(find_edit(index), index);
  return location.layer->get_element(location.index);
}

void LayeredList::set_first_shifted_edit(std::size_t edit_index) {
  while (first_shifted_edit_ < edit_index) {
    edits_[first_shifted_edit_++].stored_index += pending_shift_;
  }
  while (first_shifted_edit_ > edit_index) {
    edits_[--first_shifted_edit_].stored_index -= pending_shift_;
  }
}

// Returns an edit, possibly a new one, whose inserted elements contain or end at `index`. Exactly
// the edits after it are subject to `pending_shift_`.
std::size_t LayeredList::open_edit(std::size_t index) {
  const std::size_t edit_index = find_edit(index);
  set_first_shifted_edit(edit_index + 1);
  const Location location = locate(edit_index, index);
  if (location.layer != &*base_ || location.index == location.begin) return edit_index;
  edits_.insert(edits_.begin() + static_cast<std::ptrdiff_t>(edit_index) + 1,
                {.base_index = location.index, .stored_index = index});
  return first_shifted_edit_++;
}

void LayeredList::insert(std::size_t index, std::string_view element) {
  const std::size_t edit_index = open_edit(index);
  change_inserted(edits_[edit_index], [&](List& inserted) {
    inserted.insert(index - get_first_index(edit_index), element);
  });
  ++pending_shift_;
  ++size_;
}

void LayeredList::erase(std::size_t first_index, std::size_t count) {
  while (count > 0) {
    const std::size_t edit_index = open_edit(first_index);
    const Location location = locate(edit_index, first_index);
    const std::size_t erased_count = std::min(count, location.end - location.index);
    if (location.layer == &*base_) {
      edits_[edit_index].removed_count += erased_count;
    } else {
      change_inserted(edits_[edit_index],
                      [&](List& inserted) { inserted.erase(location.index, erased_count); });
    }
    pending_shift_ -= erased_count;
    size_ -= erased_count;
    count -= erased_count;
  }
}

void LayeredList::visit_elements(std::size_t first_index, bool is_reversed,
                                 List::Visitor visit) const {
  bool continues = true;
  for (std::size_t index = first_index; continues && index < size_;) {
    const Location location = locate(find_edit(index), index);
    std::size_t remaining_count =
        is_reversed ? location.index + 1 - location.begin : location.end - location.index;
    index += is_reversed ? -remaining_count : remaining_count;
    const auto visit_element = [&](std::string_view element) {
      continues = visit(element);
      return continues && --remaining_count > 0;
    };
    is_reversed ? location.layer->visit_backward(location.index, visit_element)
                : location.layer->visit_forward(location.index, visit_element);
  }
}

OrderHash LayeredList::compute_hash(std::size_t first_index, std::size_t count) const {
  OrderHash hash;
  while (hash.count < count) {
    const std::size_t index = first_index + hash.count;
    const Location location = locate(find_edit(index), index);
    hash.append(location.layer->compute_hash(
        location.index, std::min(count - hash.count, location.end - location.index)));
  }
  return hash;
}

bool LayeredList::release_memory(std::size_t& budget) {
  for (; !edits_.empty(); edits_.pop_back()) {
    if (budget == 0 || !edits_.back().inserted.release_memory(budget)) return false;
    budget -= std::min<std::size_t>(budget, 1);
  }
  return base_.release_memory(budget);
}

}  // namespace keelkv::store
