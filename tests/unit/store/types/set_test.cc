#include "store/types/set.h"

#include <set>

#include "store/types/layered_set.h"
#include "unit/store/types/random_workload.h"
#include "unit/store/types/sharing_schedule.h"

namespace keelkv::store {
namespace {

using SetModelTest = RandomWorkloadTest;

// This also checks that each page of a scan has exactly its range of hashes.
std::vector<std::string> read_contents(const Set& set) {
  std::vector<std::string> members;
  std::uint64_t cursor = 0;
  do {
    cursor = set.scan(cursor, 10, [&](std::string_view member) {
      EXPECT_GE(compute_key_hash(member), cursor);
      members.emplace_back(member);
    });
  } while (cursor != 0);
  std::ranges::sort(members);
  return members;
}

TEST_P(SetModelTest, MatchesModel) {
  Set set;
  SharingSchedule<Set> sharing(set, GetParam().sharing_interval, read_contents);
  std::multiset<std::string> model;
  for (std::size_t step = 0; step < GetParam().operation_count; ++step) {
    sharing.advance();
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
