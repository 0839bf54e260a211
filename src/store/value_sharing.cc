// This file implements the functions of Value that share its contents with another Value.
#include "base/injection.h"
#include "base/overloaded.h"
#include "base/threshold.h"
#include "store/types/layered_hash.h"
#include "store/types/layered_list.h"
#include "store/types/layered_set.h"
#include "store/types/layered_sorted_set.h"
#include "store/types/sharing.h"
#include "store/value.h"

namespace keelkv::store {
namespace {

// A smaller container is cloned in well under a millisecond.
constexpr Threshold kMinSharedBytes{"shared_value_bytes", 64 * kKiB, 0, 2 * kKiB};

// Sharing clones this many changes in about a millisecond. More of them become a base instead.
constexpr Threshold kMaxClonedChangeBytes{"cloned_change_bytes", 512 * kKiB, 0, 4 * kKiB};
// Each layer makes a lookup by rank about three times slower, so requests avoid having more. A copy
// whose merging lags behind that of the primary may add one more before it clones the changes.
constexpr Threshold kMaxLayerCount{"value_layers", 3, 2, 3};

template <typename Container>
bool has_many_changes(const Container& container) {
  const auto* layers = Sharing<Container>::find_layers(container);
  // Containers that writes have emptied again may keep memory, which is not cloned.
  return layers != nullptr && layers->has_changes() &&
         layers->get_change_bytes() > kMaxClonedChangeBytes.get();
}

// Calls `function(container, layers)` if `variant` holds a layered container.
template <typename Variant, typename Function>
void visit_layers(Variant& variant, Function function) {
  std::visit(
      [&](auto& container) {
        if constexpr (requires { container.is_packed(); }) {
          auto* layers = Sharing<std::decay_t<decltype(container)>>::find_layers(container);
          if (layers != nullptr) function(container, *layers);
        }
      },
      variant);
}

// Returns the highest base below the layers of both containers, or null.
template <typename Container>
const Container* find_common_base(const Container& first, const Container& second) {
  const auto find_base = [](const Container& container) -> const Container* {
    auto* const layers = Sharing<Container>::find_layers(container);
    return layers == nullptr ? nullptr : &*layers->get_base();
  };
  for (const Container* base = find_base(first); base != nullptr; base = find_base(*base)) {
    for (const Container* other = find_base(second); other != nullptr; other = find_base(*other)) {
      if (other == base) return base;
    }
  }
  return nullptr;
}

}  // namespace

std::unique_ptr<Value> Value::share(SharingPurpose purpose) {
  const bool is_small = purpose == SharingPurpose::kCopy &&
                        get_memory_bytes() < kMinSharedBytes.get() &&
                        !reach_injection_point("store_share_small_value");
  std::unique_ptr<Value> copy = copy_header();
  std::visit(Overloaded{[&](const BufferPointer& buffer) { copy->container_ = buffer; },
                        [&]<typename Container>(Container& container)
                          requires requires { container.is_packed(); }
                        {
                          if (is_small || container.is_packed()) {
                            copy->container_ = container.clone();
                            return;
                          }
                          if (has_many_changes(container) &&
                              Sharing<Container>::count_layers(container) <= kMaxLayerCount.get()) {
                            Sharing<Container>::add_layer(container);
                          }
                          copy->container_ = Sharing<Container>::share(container);
                          if (purpose == SharingPurpose::kCopy)
                            Sharing<Container>::mark_copied(container);
                          is_layered_ = copy->is_layered_ = true;
                        }},
                        container_);
  return copy;
}

std::size_t Value::get_excess_change_bytes() const {
  std::size_t change_bytes = 0;
  visit_layers(container_, [&]<typename Container>(const Container& container, auto& layers) {
    if (has_many_changes(container) &&
        Sharing<Container>::count_layers(container) >= kMaxLayerCount.get()) {
      change_bytes = layers.get_change_bytes();
    }
  });
  return change_bytes;
}

std::size_t Value::get_common_bytes(const Value& other) const {
  if (get_type() != other.get_type()) return 0;
  if (get_type() == ValueType::kString)
    return &get_buffer() == &other.get_buffer() ? get_size_class(get_buffer().capacity()) : 0;
  std::size_t common_bytes = 0;
  visit_layers(container_, [&]<typename Container>(const Container& container, auto&) {
    if (const auto* base = find_common_base(container, *other.get_if<Container>()))
      common_bytes = base->get_memory_bytes();
  });
  return common_bytes;
}

Value::MergeState Value::merge_changes(std::size_t max_change_count) {
  MergeState state = MergeState::kComplete;
  visit_layers(container_, [&]<typename Container>(Container& container, auto& layers) {
    if (Sharing<Container>::merge_changes(container, max_change_count)) {
      is_layered_ = Sharing<Container>::find_layers(container) != nullptr;
      if (is_layered_) state = MergeState::kIncomplete;
    } else if (!layers.get_base().is_copied()) {
      state = MergeState::kBaseFrozen;
    } else if (layers.has_changes() || Sharing<Container>::count_layers(container) > 1) {
      state = MergeState::kBaseCopied;
    }
  });
  return state;
}

// The last key that a pass visits among those that share a base finds all references confined.
bool Value::relocate_base(RelocationCursor& cursor, Relocator& relocator) {
  bool is_finished = true;
  visit_layers(container_, [&](auto&, auto& layers) {
    layers.get_base().set_confined(true);
    if (auto* base = layers.get_base().find_confined())
      is_finished = base->relocate(cursor, relocator);
  });
  return is_finished;
}

std::unique_ptr<Value> Value::share_base() {
  std::unique_ptr<Value> base = copy_header();
  visit_layers(container_, [&]<typename Container>(Container&, auto& layers) {
    base->container_ = Sharing<Container>::share_base(layers);
  });
  return base;
}

void Value::replace_base(const Value& base, Value& clone) {
  visit_layers(container_, [&]<typename Container>(Container&, auto& layers) {
    if (layers.get_base() != Sharing<Container>::find_layers(*base.get_if<Container>())->get_base())
      return;
    SharedBase(std::move(std::get<Container>(clone.container_))).swap(layers.get_base());
  });
}

std::unique_ptr<Value> Value::take_contents() {
  std::unique_ptr<Value> value = copy_header();
  value->container_.swap(container_);
  value->is_layered_ = is_layered_;
  is_layered_ = false;
  return value;
}

}  // namespace keelkv::store
