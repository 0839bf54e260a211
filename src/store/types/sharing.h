// Converts containers to and from their layered form, which README.md describes.
//
// A layered class is constructed from a SharedBase. Its copy constructor shares the base and clones
// the changes. It has these functions besides those of its container:
//
//   get_base()          returns the SharedBase
//   has_changes()       returns whether the contents may differ from the base
//   get_change_bytes()  returns the memory of the changes
//   merge_change(base)  moves one change into the exclusive `base`
#pragma once

#include <cstdint>
#include <memory>
#include <string_view>
#include <utility>

#include "store/types/key_hash.h"
#include "store/types/shared_base.h"

namespace keelkv::store {

template <typename Container>
class Sharing {
 public:
  using Layered = typename decltype(Container::storage_)::LayeredForm;

  // Returns null unless `container` is layered.
  static Layered* find_layers(const Container& container) {
    return container.storage_.find_layered();
  }

  // Returns how many layers of changes lie above the plain container.
  static std::size_t count_layers(const Container& container) {
    Layered* const layers = find_layers(container);
    return layers == nullptr ? 0 : 1 + count_layers(*layers->get_base());
  }

  // Makes the contents of `container`, which may be layered itself, the base of an empty layer.
  static void add_layer(Container& container) {
    // Any thread that shares the new base will reach the old one through this reference.
    if (Layered* layers = find_layers(container)) layers->get_base().set_confined(false);
    container = wrap(std::make_unique<Layered>(SharedBase(std::move(container))));
  }

  // Records that another key refers to each base of `container`.
  static void mark_copied(const Container& container) {
    for (Layered* layers = find_layers(container); layers != nullptr;
         layers = find_layers(*layers->get_base())) {
      layers->get_base().mark_copied();
    }
  }

  // Returns a container with the same contents. Both are layered afterwards. The cost is that of
  // cloning the changes in the top layer of `container`. Precondition: !container.is_packed().
  static Container share(Container& container) {
    if (find_layers(container) == nullptr) add_layer(container);
    return wrap(std::make_unique<Layered>(*find_layers(container)));
  }

  // Returns a container that shows the base of `layers` without the changes.
  static Container share_base(Layered& layers) {
    return wrap(std::make_unique<Layered>(layers.get_base()));
  }

  // Merges up to `max_change_count` changes, and ends the layered form once none is left. Returns
  // false, and does nothing, while the base is shared. Precondition: `container` is layered.
  static bool merge_changes(Container& container, std::size_t max_change_count) {
    Layered& layers = *find_layers(container);
    Container* const base = layers.get_base().find_exclusive();
    if (base == nullptr) return false;
    for (; max_change_count > 0 && layers.has_changes(); --max_change_count) {
      layers.merge_change(*base);
    }
    if (!layers.has_changes()) container = Container(std::move(*base));
    return true;
  }

  // Returns a container with the contents of `layers` that is not layered.
  static Container clone(const Layered& layers) {
    Container copy = wrap(std::make_unique<Layered>(layers));
    SharedBase<Container>& base = find_layers(copy)->get_base();
    SharedBase(base->clone()).swap(base);
    merge_changes(copy, SIZE_MAX);
    return copy;
  }

 private:
  static Container wrap(std::unique_ptr<Layered> layers) {
    Container container;
    container.storage_.set_layered(layers.release());
    return container;
  }
};

// Implements scan() for a layered container whose elements are those of `base` that do not satisfy
// `is_removed`, and those of `added`. `get_name` returns the string by which an element is hashed.
template <typename Container, typename NameGetter, typename Predicate, typename Visitor>
std::uint64_t scan_layers(const Container& base, const Container& added, std::uint64_t cursor,
                          std::size_t count, NameGetter get_name, Predicate is_removed,
                          Visitor visit) {
  constexpr std::size_t kBatchSize = 8;
  std::uint64_t end_cursor = 0;
  const auto scan_layer = [&](const Container& layer, std::uint64_t first, std::size_t batch_size) {
    const bool may_leave_range = end_cursor != 0 || (cursor != 0 && layer.is_packed());
    return layer.scan(first, batch_size, [&](const auto& element) {
      const std::string_view name = get_name(element);
      if (may_leave_range && compute_key_hash(name) - cursor >= end_cursor - cursor) return;
      if (&layer == &added || !is_removed(name)) visit(element);
    });
  };
  // The larger layer determines the range of hashes, so the other adds at most as many elements.
  const bool is_base_larger = base.size() >= added.size();
  end_cursor = scan_layer(is_base_larger ? base : added, cursor, count);
  std::uint64_t next_cursor = cursor;
  do {
    next_cursor = scan_layer(is_base_larger ? added : base, next_cursor, kBatchSize);
  } while (next_cursor != 0 && (end_cursor == 0 || next_cursor < end_cursor));
  return end_cursor;
}

// Returns the successor of `random` in the sequence with which a layered container repeats a
// selection that has hit a removed element.
inline std::uint64_t advance_random(std::uint64_t random) {
  return compute_checksum("selection", random);
}

}  // namespace keelkv::store
