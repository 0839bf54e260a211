// The compact encoding of base/codec.h follows the order of members and of variant alternatives.
// These tests fix that order for released formats: a reordered member breaks its initializer.
#include <gtest/gtest.h>

#include "base/codec.h"
#include "log/protocol/messages.h"
#include "log/snapshot/snapshot_index.h"
#include "log/storage/mutation.h"
#include "shard/slot_move_messages.h"

namespace keelkv {
namespace {

using namespace log;
using namespace shard;

template <typename T>
void expect_bytes(const T& value, const std::vector<int>& expected_bytes) {
  const std::string bytes = encode(value);
  EXPECT_EQ(std::vector<int>(bytes.begin(), bytes.end()), expected_bytes);
}

// A time is signed, so this one encodes as 10.
constexpr MonotonicTime kTime(Duration(5));
constexpr Position kPosition{.epoch = 8, .lsn = 9};

TEST(CompactFormatTest, JournalRecordsKeepTheirBytes) {
  const auto expect_change = expect_bytes<decltype(Mutation::change)>;
  expect_bytes(Mutation{.shard = 7, .change = AppendEntry{.commit_hint = 1}}, {7, 0, 1});
  expect_change(WriteState{}, {1});
  expect_change(TruncateEntries{.last_lsn = 1}, {2, 1});
  expect_change(TrimEntries{.start = kPosition}, {3, 8, 9});
  expect_change(ResetEntries{.start = kPosition}, {4, 8, 9});
  expect_change(ReplaceSnapshot{{.file_id = 1,
                                 .position = kPosition,
                                 .section_bytes = 2,
                                 .index_bytes = 3,
                                 .index_checksum = 4}},
                {5, 1, 8, 9, 2, 3, 4});
  expect_change(RemoveLog{}, {6});
  expect_change(ClearDamage{}, {7});
  expect_change(
      AppendSegment{.segment = {.file_id = 1, .first_lsn = 2, .last_lsn = 3, .size_bytes = 4},
                    .epoch_starts = {{.epoch = 5, .first_lsn = 6}}},
      {8, 1, 2, 3, 4, 1, 5, 6});
  expect_change(RaiseCommitHint{.commit_hint = 1}, {9, 1});
  expect_change(QuarantineLog{.id = 1, .common_lsn = 2}, {10, 1, 2});
  expect_change(RemoveQuarantinedLog{.id = 1}, {11, 1});
  expect_change(AppendStoredEntry{.commit_hint = 1, .file_id = 2, .file_offset = 3}, {12, 1, 2, 3});
}

TEST(CompactFormatTest, SnapshotIndexKeepsItsBytes) {
  expect_bytes(SnapshotIndex{.description = {.lsn = 1, .epoch = 2, .timestamp = 5, .metadata = "m"},
                             .sections = {{.tag = 3, .size_bytes = 4, .checksum = 5}}},
               {1, 2, 10, 1, 'm', 1, 3, 4, 5});
}

TEST(CompactFormatTest, EntryMessagesKeepTheirBytes) {
  const auto expect_message = expect_bytes<MessageBody>;
  expect_message(Append{.epoch = 1, .previous = kPosition, .commit_lsn = 2}, {0, 1, 8, 9, 2, 0});
  expect_message(AppendResult{.epoch = 3,
                              .incarnation = 4,
                              .outcome = AppendOutcome::kRejected,
                              .matched_lsn = 5,
                              .durable_lsn = 6},
                 {1, 3, 4, 2, 5, 6});
  expect_message(FeedData{.feed_id = 1, .previous_lsn = 2, .state = FeedState::kDiverged},
                 {2, 1, 2, 3});
  expect_message(FeedCredit{.feed_id = 1, .byte_limit = 2}, {3, 1, 2});
  expect_message(
      ReadResult{.epoch = 3, .previous_lsn = 4, .outcome = ReadOutcome::kDiverged, .is_last = true},
      {15, 3, 4, 2, 1});
}

TEST(CompactFormatTest, LeaseMessagesKeepTheirBytes) {
  const auto expect_message = expect_bytes<MessageBody>;
  const ConfirmerReading reading{.id = {.run_id = 8, .connection = 9}, .time = kTime};
  expect_bytes(LeaseClaim{.shard_id = 2,
                          .epoch = 3,
                          .proposer = 4,
                          .is_binding = true,
                          .confirmer = {.version = 5, .reading = reading, .duration = Duration(6)}},
               {2, 3, 4, 1, 5, 8, 9, 10, 12});
  expect_message(LeaseRequest{.send_time = kTime, .claims = {}, .round = 1}, {4, 10, 0, 1});
  expect_message(LeaseResult{.send_time = kTime,
                             .incarnation = 1,
                             .lease_duration = Duration(1),
                             .claims = {},
                             .machine_id = 3,
                             .unix_time = 2,
                             .round = 5,
                             .reading = reading},
                 {5, 10, 1, 2, 0, 3, 4, 5, 8, 9, 10});
  expect_message(ConfirmationRequest{.round = 1, .send_time = kTime}, {19, 1, 10});
  expect_message(
      ConfirmationResult{.round = 1, .send_time = kTime, .reading = reading, .machine_id = 2},
      {20, 1, 10, 8, 9, 10, 2});
}

TEST(CompactFormatTest, SlotStateAndMoveMessagesKeepTheirBytes) {
  const auto expect_message = expect_bytes<SlotMoveMessage>;
  const MoveAttempt attempt{.move_id = 1, .epoch = 2, .sequence = 3};
  const SlotTransfer transfer{.attempt = attempt, .peer_shard = 4, .slots = {}};
  const FlushCounts flushes{.key_flush_count = 7, .script_flush_count = 8};
  expect_bytes(SlotState{.owned_slots = {{.first = 5, .last = 6}},
                         .frozen = transfer,
                         .importing = {},
                         .latest_import = attempt,
                         .finished = transfer},
               {1, 5, 6, 1, 1, 2, 3, 4, 0, 0, 1, 2, 3, 1, 2, 3, 4, 0});
  expect_message(ImportChunk{.transfer = transfer,
                             .index = 5,
                             .effects = "e",
                             .code = {},
                             .freeze_request = FreezeRequest{flushes}},
                 {0, 1, 2, 3, 4, 0, 5, 1, 'e', 0, 1, 7, 8});
  expect_message(ImportFinish{.transfer = transfer,
                              .chunk_count = 5,
                              .digest = 6,
                              .repeated_flushes = flushes,
                              .code = {},
                              .expiry_watermark = 5},
                 {1, 1, 2, 3, 4, 0, 5, 6, 7, 8, 0, 10});
  const ImportFinishWithOutcomes with_outcomes{
      .finish = {.transfer = transfer}, .is_during_read = true, .outcomes = "o"};
  expect_message(with_outcomes, {4, 1, 2, 3, 4, 0, 0, 0, 0, 0, 0, 0, 1, 1, 'o'});
  expect_message(ImportFinishWithCause{.request = with_outcomes, .source_lsn = 9},
                 {5, 1, 2, 3, 4, 0, 0, 0, 0, 0, 0, 0, 1, 1, 'o', 9});
  expect_message(ImportReply{.attempt = attempt,
                             .outcome = ImportOutcome::kOwned,
                             .chunk_count = 5,
                             .flushes = flushes,
                             .may_freeze = true},
                 {2, 1, 2, 3, 2, 5, 7, 8, 1});
}

}  // namespace
}  // namespace keelkv
