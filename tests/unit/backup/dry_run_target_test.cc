#include "backup/dry_run_target.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "store/record_limit.h"
#include "transfer/cluster_importer.h"

namespace keelkv::backup {
namespace {

using ::testing::HasSubstr;

TEST(DryRunTargetTest, RefusesACommandThatExceedsALogRecord) {
  const std::string element(store::kMaxEffectsBytes / 2 + 1, 'x');
  const auto target = make_dry_run_target();
  EXPECT_TRUE(target->execute_idempotent({{0, {"RPUSH", "list", element}}}));
  const Status status = target->execute_idempotent({{0, {"RPUSH", "list", element, element}}});
  ASSERT_FALSE(status);
  EXPECT_THAT(status.error().message, HasSubstr("limit of a log record"));
}

TEST(DryRunTargetTest, RefusesALibraryThatDoesNotLoad) {
  transfer::ClusterImporter importer(make_dry_run_target());
  ASSERT_TRUE(importer.connect(/*allows_existing_keys=*/false));
  const Status status = importer.add_function_library("#!lua name=game\nsyntax error");
  ASSERT_FALSE(status);
  EXPECT_THAT(status.error().message, HasSubstr("would fail"));
}

}  // namespace
}  // namespace keelkv::backup
