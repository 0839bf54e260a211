#include "io/cores.h"

#include <gtest/gtest.h>

#include <fstream>

#include "base/random.h"

namespace keelkv::io {
namespace {

TEST(CoresTest, LoopCountLeavesSharedCoresAndObservesTheQuota) {
  EXPECT_EQ(compute_loop_count(2, std::nullopt), 2);
  EXPECT_EQ(compute_loop_count(16, std::nullopt), 12);
  EXPECT_EQ(compute_loop_count(64, 8), 6);
  EXPECT_EQ(compute_loop_count(64, 0.5), 1);
  EXPECT_EQ(compute_loop_count(4, 100), 3);
}

TEST(CoresTest, QuotaIsTheLowestOfTheCgroupAndItsAncestors) {
  const auto root = std::filesystem::temp_directory_path() / generate_random_hex(16);
  const auto write_file = [&root](const char* name, const char* text) {
    std::filesystem::create_directories((root / name).parent_path());
    std::ofstream(root / name) << text;
  };
  EXPECT_EQ(read_core_quota(root), std::nullopt);
  write_file("proc/self/cgroup", "1:name=systemd:/other\n0::/pod/container\n");
  write_file("sys/fs/cgroup/pod/container/cpu.max", "max 100000\n");
  EXPECT_EQ(read_core_quota(root), std::nullopt);
  write_file("sys/fs/cgroup/cpu.max", "800000 100000\n");
  EXPECT_EQ(read_core_quota(root), 8);
  write_file("sys/fs/cgroup/pod/cpu.max", "250000 100000\n");
  EXPECT_EQ(read_core_quota(root), 2.5);
  std::filesystem::remove_all(root);
}

TEST(CoresTest, ReservationIsExclusiveAndVisible) {
  constexpr int kCore = CPU_SETSIZE - 1;
  cpu_set_t cores{};
  CPU_SET(kCore, &cores);
  cores = remove_reserved_cores(cores);
  ASSERT_EQ(CPU_COUNT(&cores), 1);
  const FileDescriptor reservation = reserve_core(kCore);
  ASSERT_TRUE(reservation.is_valid());
  EXPECT_FALSE(reserve_core(kCore).is_valid());
  cores = remove_reserved_cores(cores);
  EXPECT_EQ(CPU_COUNT(&cores), 0);
}

}  // namespace
}  // namespace keelkv::io
