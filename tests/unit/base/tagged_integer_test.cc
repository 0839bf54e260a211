#include <gtest/gtest.h>

#include "base/codec.h"
#include "base/types.h"

namespace keelkv {
namespace {

template <typename Left, typename Right>
concept CanBeMixed =
    std::constructible_from<Left, Right> || requires(Left left, Right right) { left == right; } ||
    requires(Left left, Right right) { left < right; } ||
    requires(Left left, Right right) { left - right; } ||
    requires(Left left, Right right) { left = right + 1; };

static_assert(CanBeMixed<Lsn, Lsn>);
static_assert(!CanBeMixed<Lsn, Epoch>);
static_assert(!CanBeMixed<Epoch, Lsn>);

TEST(TaggedIntegerTest, EncodesAndFormatsAsPlainInteger) {
  const Lsn lsn = std::numeric_limits<Lsn>::max();
  EXPECT_EQ(encode(lsn), encode(UINT64_MAX));
  EXPECT_EQ(decode<Lsn>(encode(lsn)).value(), lsn);
  EXPECT_EQ(fmt::format("{:04}", Epoch(6) + 1), "0007");
}

}  // namespace
}  // namespace keelkv
