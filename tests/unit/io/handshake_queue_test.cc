#include "io/handshake_queue.h"

#include <gmock/gmock.h>

namespace keelkv::io {
namespace {

using testing::ElementsAre;

class HandshakeQueueTest : public testing::Test {
 protected:
  HandshakeStepId add_step(std::uint8_t index, std::string name) {
    return queue_.add_step({index, std::move(name), nullptr}, dropped_steps_);
  }

  std::vector<std::string> take_all_steps() {
    std::vector<std::string> names;
    while (const auto step = queue_.take_next_step()) names.push_back(step->ciphertext);
    return names;
  }

  HandshakeQueue queue_{4 * (HandshakeQueue::kStepOverheadBytes + 1)};
  std::vector<HandshakeStep> dropped_steps_;
};

TEST_F(HandshakeQueueTest, ContinuesHandshakesBeforeItBeginsTheNewest) {
  add_step(2, "a");
  add_step(1, "b");
  add_step(0, "c");
  add_step(0, "d");
  EXPECT_THAT(take_all_steps(), ElementsAre("a", "b", "d", "c"));
}

TEST_F(HandshakeQueueTest, DropsTheOldestFirstStepAtItsLimit) {
  add_step(1, "a");
  for (const char* name : {"b", "c", "d", "e"}) add_step(0, name);
  EXPECT_THAT(dropped_steps_, ElementsAre(testing::Field(&HandshakeStep::ciphertext, "b")));
  EXPECT_THAT(take_all_steps(), ElementsAre("a", "e", "d", "c"));
}

TEST_F(HandshakeQueueTest, CancelledStepsTakeNoRoom) {
  add_step(0, "a");
  for (int count = 0; count < 10; ++count) {
    const HandshakeStepId id = add_step(0, "b");
    EXPECT_TRUE(queue_.take_step(id));
    EXPECT_FALSE(queue_.take_step(id));
  }
  EXPECT_THAT(take_all_steps(), ElementsAre("a"));
}

}  // namespace
}  // namespace keelkv::io
