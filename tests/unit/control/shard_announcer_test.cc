#include "control/shard_announcer.h"

#include <gtest/gtest.h>

namespace keelkv::control {
namespace {

class ShardAnnouncerTest : public testing::Test {
 protected:
  struct Publication {
    bool waits_for_leases = false;
    RequestCallback callback;
  };

  ShardAnnouncerTest() {
    map_.apply_change(ShardRecord{.id = 0, .slots = {{0, kSlotCount - 1}}});
    for (const ShardId id : {1, 2}) map_.apply_change(ShardRecord{.id = id});
    view_.nodes["data-a1"].is_reachable = true;
  }

  // Starts the first move to `target`, which reports that it has the functions.
  SlotMove announce_move(ShardId target) {
    SlotMove move{.id = target, .source = 0, .target = target, .slots = {{0, 0}}};
    map_.apply_change(move);
    EXPECT_TRUE(plan_announcements(map_, view_).empty());
    view_.nodes["data-a1"].copies[target].latest_import_move_id = move.id;
    for (const MapChange& change : plan_announcements(map_, view_)) map_.apply_change(change);
    announcer_.publish_announcements(map_);
    return move;
  }

  ClusterMap map_;
  ClusterView view_;
  MonotonicTime now_;
  std::vector<Publication> publications_;
  ShardAnnouncer announcer_{[this](bool waits_for_leases, const RequestCallback& callback) {
                              publications_.push_back({waits_for_leases, callback});
                            },
                            [this] { return now_; }};
};

TEST_F(ShardAnnouncerTest, HoldsTheMoveUntilAPublicationSucceedsAndFanOutsHaveEnded) {
  const SlotMove move = announce_move(1);
  publications_.at(0).callback(make_error(ErrorCode::kTimeout, "most nodes are unreachable"));
  now_ += 1s;
  EXPECT_TRUE(announcer_.is_target_unlisted(map_, move));
  announcer_.publish_announcements(map_);
  publications_.at(1).callback(RequestResult());
  EXPECT_TRUE(announcer_.is_target_unlisted(map_, move));
  now_ += 250ms;
  EXPECT_FALSE(announcer_.is_target_unlisted(map_, move));

  map_.apply_change(EraseSlotMove{move.id});
  for (const MapChange& change : plan_announcements(map_, view_)) map_.apply_change(change);
  EXPECT_TRUE(map_.settings.empty());
}

TEST_F(ShardAnnouncerTest, WaitsForLeasesOncePerAdditionOfShards) {
  for (const auto& [target, waits_for_leases] : {std::pair(1U, true), {2U, false}, {3U, true}}) {
    if (!map_.shards.contains(target)) map_.apply_change(ShardRecord{.id = target});
    announce_move(target);
    EXPECT_EQ(publications_.back().waits_for_leases, waits_for_leases) << target;
    publications_.back().callback(RequestResult());
  }
}

}  // namespace
}  // namespace keelkv::control
