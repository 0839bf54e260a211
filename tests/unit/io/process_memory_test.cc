#include "io/process_memory.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <fstream>

namespace keelkv::io {
namespace {

class CgroupMemoryLimitTest : public testing::Test {
 protected:
  ~CgroupMemoryLimitTest() override { std::filesystem::remove_all(root_); }

  void write_file(const std::filesystem::path& path, std::string_view text) const {
    std::filesystem::create_directories((root_ / path).parent_path());
    std::ofstream(root_ / path) << text << '\n';
  }

  const std::filesystem::path root_ =
      testing::TempDir() + "cgroup-memory-" + std::to_string(getpid());
};

TEST_F(CgroupMemoryLimitTest, Version2TakesTheLowestLimitOfAnyAncestor) {
  write_file("proc/self/cgroup", "0::/system.slice/keelkv.service");
  write_file("sys/fs/cgroup/system.slice/keelkv.service/memory.max", "max");
  EXPECT_EQ(read_cgroup_memory_limit(root_), UINT64_MAX);
  write_file("sys/fs/cgroup/system.slice/memory.max", "3000");
  EXPECT_EQ(read_cgroup_memory_limit(root_), 3000);
  write_file("sys/fs/cgroup/system.slice/keelkv.service/memory.high", "2000");
  EXPECT_EQ(read_cgroup_memory_limit(root_), 2000);
}

TEST_F(CgroupMemoryLimitTest, Version1ContainerHasItsGroupAtTheRoot) {
  write_file("proc/self/cgroup", "5:cpu,cpuacct:/other\n4:memory:/docker/abc\n0::/");
  write_file("sys/fs/cgroup/memory/memory.limit_in_bytes", "5000");
  EXPECT_EQ(read_cgroup_memory_limit(root_), 5000);
  write_file("sys/fs/cgroup/memory/docker/abc/memory.limit_in_bytes", "4000");
  EXPECT_EQ(read_cgroup_memory_limit(root_), 4000);
}

}  // namespace
}  // namespace keelkv::io
