// Random input for the container tests, which compare each container with a standard-library model.
#pragma once

#include <gtest/gtest.h>

#include <cstdint>
#include <random>
#include <string>

namespace keelkv::store {

struct WorkloadShape {
  std::size_t key_count;
  // One string in this many is long enough to leave the packed form. It is 0 for none.
  std::size_t long_string_interval;
  std::size_t operation_count;
  // This is the interval of a SharingSchedule, or 0 for a container that is never layered.
  std::size_t sharing_interval = 0;
};

inline const auto kWorkloadShapes =
    testing::Values(WorkloadShape{12, 0, 4'000}, WorkloadShape{12, 5, 4'000},
                    WorkloadShape{300, 0, 12'000}, WorkloadShape{3'000, 3, 30'000},
                    WorkloadShape{40'000, 0, 200'000}, WorkloadShape{12, 2, 4'000, 30},
                    WorkloadShape{3'000, 3, 30'000, 2'000}, WorkloadShape{8'000, 0, 60'000, 8'000});

inline void PrintTo(const WorkloadShape& shape, std::ostream* output) {
  *output << shape.key_count << "_keys_" << shape.long_string_interval << "_long_"
          << shape.sharing_interval << "_shared";
}

class RandomWorkloadTest : public testing::TestWithParam<WorkloadShape> {
 protected:
  std::size_t draw_below(std::size_t limit) { return generator_() % limit; }

  // The same `number` always yields the same string. 0 yields the empty one.
  static std::string make_string(std::size_t number) {
    if (number == 0) return {};
    const std::size_t interval = GetParam().long_string_interval;
    const bool is_long = interval != 0 && number % interval == 0;
    return std::string(is_long ? 100 + number * 37 % 1500 : number % 7, '\xF0') +
           std::to_string(number);
  }

  std::string draw_string() { return make_string(draw_below(GetParam().key_count)); }

  // The container grows, shrinks almost to nothing, and does both again.
  bool draw_insertion(std::size_t step) {
    const bool is_growing = step * 4 / GetParam().operation_count % 2 == 0;
    return draw_below(100) < (is_growing ? 85U : 3U);
  }

  static bool is_checkpoint(std::size_t step) {
    return (step + 1) % (GetParam().operation_count / 20) == 0;
  }

  template <typename Container>
  static void expect_incremental_release(Container& container) {
    for (bool is_done = false; !is_done;) {
      std::size_t budget = 3;
      is_done = container.release_memory(budget);
      ASSERT_TRUE(is_done || budget == 0);
    }
    EXPECT_EQ(container.get_memory_bytes(), 0U);
    EXPECT_TRUE(container.empty());
  }

  std::mt19937_64 generator_{GetParam().key_count};
};

}  // namespace keelkv::store
