#include "store/types/set.h"

#include <set>

#include "unit/store/types/random_workload.h"

namespace keelkv::store {
namespace {

using SetModelTest = RandomWorkloadTest;

TEST_P(SetModelTest, MatchesModel) {
  Set set;
  std::multiset<std::string> model;
  for (std::size_t step = 0; step < GetParam().operation_count; ++step) {
    const std::string member = draw_string();
    const bool existed = model.erase(member) > 0;
    ASSERT_EQ(set.contains(member), existed);
    if (draw_insertion(step)) {
      ASSERT_EQ(set.insert(member), !existed);
      model.insert(member);
      ASSERT_TRUE(model.contains(std::string(set.select_member(generator_()))));
    } else {
      ASSERT_EQ(set.erase(member), existed);
    }
    ASSERT_EQ(set.size(), model.size());
    if (!is_checkpoint(step)) continue;
    std::multiset<std::string> members;
    set.for_each([&](std::string_view found) { members.emplace(found); });
    ASSERT_EQ(members, model);
  }
  expect_incremental_release(set);
}

INSTANTIATE_TEST_SUITE_P(Shapes, SetModelTest, kWorkloadShapes);

}  // namespace
}  // namespace keelkv::store
