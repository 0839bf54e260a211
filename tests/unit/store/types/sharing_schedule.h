// Takes a container through every stage of its layered form, and keeps relocating it, while a test
// changes it.
#pragma once

#include <gtest/gtest.h>

#include <functional>
#include <optional>
#include <random>
#include <string>
#include <vector>

#include "store/types/sharing.h"

namespace keelkv::store {

template <typename Container>
class SharingSchedule {
 public:
  using Reader = std::function<std::vector<std::string>(const Container&)>;

  // A frozen view lasts for `interval` steps on average, and so does the pause before the next.
  // `read_contents` lists a container's elements in an order that only its contents determine.
  SharingSchedule(Container& container, std::size_t interval, Reader read_contents)
      : container_(container), interval_(interval), read_contents_(std::move(read_contents)) {}

  void advance() {
    Relocator relocator(Relocator::Policy::kEverything, /*budget=*/1);
    if (++step_count_ % 4 == 0 && container_.relocate(cursor_, relocator)) cursor_ = {};
    if (interval_ == 0) return;
    if (Sharing<Container>::find_layers(container_) != nullptr) {
      EXPECT_EQ(Sharing<Container>::merge_changes(container_, generator_() % 4), !view_);
    }
    if (generator_() % interval_ != 0) return;
    if (view_) {
      EXPECT_EQ(read_contents_(*view_), frozen_contents_);
      EXPECT_EQ(read_contents_(container_.clone()), read_contents_(container_));
      view_.reset();
    } else if (!container_.is_packed()) {
      frozen_contents_ = read_contents_(container_);
      if (generator_() % 2 == 0 && Sharing<Container>::count_layers(container_) < 3)
        Sharing<Container>::add_layer(container_);
      view_ = Sharing<Container>::share(container_);
    }
  }

 private:
  Container& container_;
  const std::size_t interval_;
  const Reader read_contents_;
  std::size_t step_count_ = 0;
  RelocationCursor cursor_;
  std::optional<Container> view_;
  std::vector<std::string> frozen_contents_;
  std::mt19937_64 generator_{interval_};
};

}  // namespace keelkv::store
