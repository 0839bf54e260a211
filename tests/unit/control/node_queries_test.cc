#include "control/node_queries.h"

#include <gmock/gmock.h>

namespace keelkv::control {
namespace {

using testing::ElementsAre;

class NodeQueriesTest : public testing::Test {
 protected:
  void add_query(QueryKind kind, const std::string& command = "INFO") {
    queries_.add_query({.query = {{command}},
                        .kind = kind,
                        .timeout = 1s,
                        .callback = [this](const auto& answers) { results_.push_back(answers); }},
                       now_);
  }

  void answer_all_requests() {
    for (const RequestCallback& callback : std::exchange(requests_, {})) callback(RequestResult());
  }

  MonotonicTime now_;
  std::vector<RequestCallback> requests_;
  std::vector<std::shared_ptr<const NodeAnswers>> results_;
  NodeQueries queries_{
      {.list_data_nodes = [] { return std::vector<std::string>{"a", "b", "c"}; },
       .send_request = [this](const std::string&, const PeerRequest&, Duration,
                              const RequestCallback& callback) { requests_.push_back(callback); },
       .request_poll = [] {}}};
};

TEST_F(NodeQueriesTest, TellsSilentNodesFromUnreachableOnes) {
  add_query(QueryKind::kSmall);
  queries_.poll(now_);
  requests_.at(0)(RequestResult{.reply = "+OK"});
  requests_.at(1)(make_error(ErrorCode::kCancelled, "unreachable"));
  EXPECT_TRUE(results_.empty());
  requests_.at(2)(make_error(ErrorCode::kTimeout, "silent"));
  EXPECT_THAT(results_.at(0)->replies, ElementsAre("+OK"));
  EXPECT_THAT(results_.at(0)->silent_nodes, ElementsAre("c"));
}

TEST_F(NodeQueriesTest, EqualQueriesShareTheNextRoundButNoEarlierOne) {
  add_query(QueryKind::kShared);
  queries_.poll(now_);
  for (const char* command : {"INFO", "OTHER", "INFO"}) add_query(QueryKind::kShared, command);
  answer_all_requests();
  EXPECT_EQ(results_.size(), 1);
  now_ = queries_.poll(now_);
  EXPECT_EQ(now_, MonotonicTime() + NodeQueries::kMinSharedRoundInterval);
  EXPECT_TRUE(requests_.empty());
  queries_.poll(now_);
  answer_all_requests();
  ASSERT_EQ(results_.size(), 3);
  EXPECT_EQ(results_[1], results_[2]);
}

TEST_F(NodeQueriesTest, LargeQueryDelaysOnlyLargeOnesAndOnlyUntilTheirTimeout) {
  for (const QueryKind kind : {QueryKind::kLarge, QueryKind::kLarge, QueryKind::kSmall})
    add_query(kind);
  now_ = queries_.poll(now_);
  EXPECT_EQ(requests_.size(), 6);
  EXPECT_EQ(queries_.poll(now_), MonotonicTime::max());
  EXPECT_EQ(requests_.size(), 6);
  EXPECT_TRUE(results_.at(0)->replies.empty());
}

}  // namespace
}  // namespace keelkv::control
