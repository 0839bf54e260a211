#include <gmock/gmock.h>

#include "base/injection.h"
#include "unit/shard/scripted_log.h"

namespace keelkv::shard {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// The primary's lease has expired without its knowledge, and a write of "key" is uncommitted.
class ForwardedRepliesTest : public testing::Test,
                             private ReplyGate::Owner,
                             protected ReplyGate::Consumer {
 protected:
  ForwardedRepliesTest() {
    session_.confirm_until(copy_.now + 300ms);
    session_.become_leader();
    copy_.now += 10s;
    writer_.set("key", "new");
  }
  ~ForwardedRepliesTest() override { injection_handler = nullptr; }

  void read_key(std::string_view key = "key") {
    const auto read = [this, key](store::Transaction& transaction) {
      gate_.get_buffer() +=
          transaction.open(key).exists() ? transaction.open(key).get_string() : "null";
    };
    copy_.shard.refresh_time();
    copy_.shard.execute(gate_, {Access::kRead, get_key_slot(key)}, read);
  }

  void allow_offer() { copy_.shard.get_commit_tracker().advance_offer(session_.get_last_lsn()); }

  ScriptedCopy copy_;
  ScriptedSession& session_ = *copy_.session;
  TestClient writer_{copy_};
  ReplyGate gate_{*this};
  std::vector<std::string> replies_;

 private:
  void handle_gate_wakeup() override {}
  void write_failed_reply(const FailedReply& reply, std::string& output) override {
    output += reply.is_uncertain ? fmt::format("-{}\r\n", kUncertainError) : "REFUSED";
  }
  void consume_reply(std::string_view reply, Lsn uncommitted_lsn,
                     std::string* /*storage*/) override {
    replies_.push_back(fmt::format("{}{}", uncommitted_lsn == 0 ? "" : "early ", reply));
  }
  void consume_ungated_replies(std::string_view replies) override {
    replies_.emplace_back(replies);
  }
  bool try_offer(Lsn /*lsn*/) override { return true; }
};

TEST_F(ForwardedRepliesTest, EarlyReplyOfAReadWaitsForTheLease) {
  allow_offer();
  read_key();
  gate_.release_replies(*this, /*may_offer=*/true);
  EXPECT_THAT(replies_, IsEmpty());
  session_.confirm_until(copy_.now);
  gate_.release_replies(*this, /*may_offer=*/false);
  EXPECT_THAT(replies_, IsEmpty());
  gate_.release_replies(*this, /*may_offer=*/true);
  EXPECT_THAT(replies_, ElementsAre("early new"));
}

TEST_F(ForwardedRepliesTest, RepliesOfOneBatchWaitForTheOfferTogether) {
  read_key("missing");
  read_key();
  gate_.release_replies(*this, /*may_offer=*/true);
  session_.confirm_until(copy_.now);
  gate_.release_replies(*this, /*may_offer=*/true);
  EXPECT_THAT(replies_, IsEmpty());
  allow_offer();
  gate_.release_replies(*this, /*may_offer=*/true);
  EXPECT_THAT(replies_, ElementsAre("null", "early new"));
}

TEST_F(ForwardedRepliesTest, ReplyDoesNotWaitForALaterBatch) {
  read_key("missing");
  gate_.release_replies(*this, /*may_offer=*/true);
  copy_.now += 1ms;
  read_key();
  session_.confirm_until(copy_.now);
  gate_.release_replies(*this, /*may_offer=*/true);
  EXPECT_THAT(replies_, testing::Contains("null"));
}

TEST_F(ForwardedRepliesTest, ReplyDoesNotWaitForTheCommitOfALaterOne) {
  read_key("missing");
  read_key();
  gate_.release_replies(*this, /*may_offer=*/false);
  session_.confirm_until(copy_.now);
  gate_.release_replies(*this, /*may_offer=*/false);
  EXPECT_THAT(replies_, ElementsAre("null"));
}

TEST_F(ForwardedRepliesTest, DeliberateBugOffersAnUnconfirmedRead) {
  allow_offer();
  injection_handler = [](std::string_view name) { return name == "bug_offer_unconfirmed_read"; };
  read_key();
  gate_.release_replies(*this, /*may_offer=*/true);
  EXPECT_THAT(replies_, ElementsAre("early new"));
}

}  // namespace
}  // namespace keelkv::shard
