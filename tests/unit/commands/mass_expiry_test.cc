// After many keys or hash fields expire together, every command gives the reply that it would give
// after their deletion, and logs only a small record.
#include <fmt/format.h>

#include "unit/commands/command_fixture.h"

namespace keelkv::commands {
namespace {

constexpr int kMassCount = 20'000;
constexpr std::size_t kMaxEffectsBytes = 1024;

class MassExpiryTest : public CommandTest {
 protected:
  // Inserts kMassCount names and values between `prefix` and `suffix`.
  void write_mass_data(std::vector<std::string> prefix, const std::vector<std::string>& suffix) {
    prefix.push_back(fmt::to_string(kMassCount));
    for (int index = 0; index < kMassCount; ++index) {
      prefix.insert(prefix.end(), {fmt::to_string(index), "1"});
    }
    prefix.insert(prefix.end(), suffix.begin(), suffix.end());
    execute_arguments(prefix);
    ASSERT_GT(effects_bytes_, kMassCount);
    now_ms_ += 101;
  }
};

TEST_F(MassExpiryTest, HashCommandsSeeOnlyLiveFields) {
  execute("HSET large kept 7");
  execute("HSET small kept 7");
  write_mass_data({"HSETEX", "large", "PX", "100", "FIELDS"}, {});
  for (const char* command : {"HGET {} kept",
                              "HGET {} 1",
                              "HMGET {} 1 kept",
                              "HEXISTS {} 1",
                              "HSTRLEN {} 1",
                              "HLEN {}",
                              "HGETALL {}",
                              "HKEYS {}",
                              "HVALS {}",
                              "HRANDFIELD {}",
                              "HRANDFIELD {} 5 WITHVALUES",
                              "HRANDFIELD {} -3",
                              "HSCAN {} 0 COUNT 1000000",
                              "DUMP {}",
                              "TYPE {}",
                              "HTTL {} FIELDS 2 1 kept",
                              "HPERSIST {} FIELDS 1 1",
                              "HEXPIRE {} 100 FIELDS 1 1",
                              "HGETEX {} PERSIST FIELDS 1 1",
                              "HGETDEL {} FIELDS 1 1",
                              "HDEL {} 1",
                              "HSETEX {} FXX FIELDS 1 1 x",
                              "HSET {} 1 x",
                              "HSETNX {} 2 x",
                              "HINCRBY {} 3 5",
                              "HINCRBYFLOAT {} 4 5",
                              "HSETEX {} KEEPTTL FIELDS 1 5 x",
                              "HTTL {} FIELDS 3 3 4 5",
                              "RENAME {0} {0}2",
                              "COPY {0}2 {0}",
                              "HLEN {}",
                              "HDEL {} kept 1 2 3 4 5 6",
                              "EXISTS {}"}) {
    const std::string expected_reply = execute(fmt::format(fmt::runtime(command), "small"));
    EXPECT_EQ(execute(fmt::format(fmt::runtime(command), "large")), expected_reply) << command;
    EXPECT_LT(effects_bytes_, kMaxEffectsBytes) << command;
  }
}

TEST_F(MassExpiryTest, HashWithoutLiveFieldsIsDeletedAsAWhole) {
  write_mass_data({"HSETEX", "large", "PX", "100", "FIELDS"}, {});
  EXPECT_EQ(execute_for_reply({"EXISTS", "large"})->integer, 0);
  EXPECT_LT(effects_bytes_, kMaxEffectsBytes);
  EXPECT_EQ(execute_for_reply({"DBSIZE"})->integer, 0);
}

TEST_F(MassExpiryTest, KeylessCommandsSeeOnlyLiveKeys) {
  for (const char* command : {"DBSIZE", "RANDOMKEY", "KEYS *", "SCAN 0 COUNT 1000000"}) {
    execute("FLUSHALL");
    execute("SET kept 1");
    const std::string expected_reply = execute(command);
    write_mass_data({"MSETEX"}, {"PX", "100"});
    EXPECT_EQ(execute(command), expected_reply) << command;
    EXPECT_LT(effects_bytes_, kMaxEffectsBytes) << command;
    uses_replica_ = true;
    EXPECT_EQ(execute(command), expected_reply) << command;
    uses_replica_ = false;
  }
}

}  // namespace
}  // namespace keelkv::commands
