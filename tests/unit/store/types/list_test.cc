#include "store/types/list.h"

#include <deque>
#include <vector>

#include "store/types/layered_list.h"
#include "unit/store/types/random_workload.h"
#include "unit/store/types/sharing_schedule.h"

namespace keelkv::store {
namespace {

std::vector<std::string> read_contents(const List& list) {
  std::vector<std::string> elements;
  list.visit_forward(0, [&](std::string_view element) {
    elements.emplace_back(element);
    return true;
  });
  return elements;
}

class ListModelTest : public RandomWorkloadTest {
 protected:
  // Favors the ends. Returns a value in [0, last].
  std::size_t draw_index(std::size_t last) {
    const std::size_t choice = draw_below(3);
    return choice == 0 ? 0 : choice == 1 ? last : draw_below(last + 1);
  }

  void expect_equal_to_model() {
    if (model_.empty()) return;
    const std::size_t first_index = draw_index(model_.size() - 1);
    std::size_t index = first_index;
    list_.visit_forward(first_index, [&](std::string_view element) {
      EXPECT_EQ(element, make_string(model_.at(index++)));
      return !HasFailure();
    });
    ASSERT_EQ(index, model_.size());
    index = first_index + 1;
    list_.visit_backward(first_index, [&](std::string_view element) {
      EXPECT_EQ(element, make_string(model_.at(--index)));
      return !HasFailure();
    });
    ASSERT_EQ(index, 0U);
    const std::size_t count = draw_index(model_.size() - first_index);
    OrderHash expected;
    while (expected.count < count)
      expected.append(OrderHash::from_element(make_string(model_[first_index + expected.count])));
    ASSERT_EQ(list_.compute_hash(first_index, count).value, expected.value);
  }

  List list_;
  SharingSchedule<List> sharing_{list_, GetParam().sharing_interval, read_contents};
  std::deque<std::size_t> model_;
};

TEST_P(ListModelTest, MatchesModel) {
  for (std::size_t step = 0; step < GetParam().operation_count && !HasFailure(); ++step) {
    sharing_.advance();
    const std::size_t number = draw_below(GetParam().key_count);
    if (model_.empty() || (draw_insertion(step) && model_.size() < GetParam().key_count)) {
      const std::size_t index = draw_index(model_.size());
      list_.insert(index, make_string(number));
      model_.insert(model_.begin() + index, number);
    } else if (draw_below(8) == 0) {
      const std::size_t index = draw_index(model_.size() - 1);
      list_.replace(index, make_string(number));
      model_[index] = number;
    } else {
      const std::size_t count = std::min(model_.size(), draw_below(500) == 0 ? draw_below(600) : 1);
      const std::size_t index = draw_index(model_.size() - count);
      list_.erase(index, count);
      model_.erase(model_.begin() + index, model_.begin() + index + count);
    }
    ASSERT_EQ(list_.size(), model_.size());
    if (!model_.empty()) {
      const std::size_t index = draw_index(model_.size() - 1);
      ASSERT_EQ(list_.get_element(index), make_string(model_[index]));
    }
    if (is_checkpoint(step)) expect_equal_to_model();
  }
  expect_incremental_release(list_);
}

INSTANTIATE_TEST_SUITE_P(Shapes, ListModelTest, kWorkloadShapes);

TEST(ListTest, RemovingMostElementsReturnsTheirMemory) {
  List list;
  for (int number = 0; number < 100'000; ++number) list.push_back("0123456789");
  for (std::size_t index = 1; index < list.size(); ++index) list.erase(index, 99);
  EXPECT_EQ(list.size(), 1000U);
  EXPECT_LE(list.get_memory_bytes(), 20 * list.size());
}

}  // namespace
}  // namespace keelkv::store
