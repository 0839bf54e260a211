#include "log/protocol/entry.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "log/client/entry_buffer.h"
#include "log/protocol/entry_time.h"
#include "log/protocol/messages.h"

namespace keelkv::log {
namespace {

constexpr std::array<std::string_view, 3> kRecords{"first", "", "third"};

TEST(Entry, YieldsItsRecordsWithTheirLsns) {
  const std::string encoded = encode_entry(2, 10, 1234, kRecords);
  std::string_view bytes = encoded;
  const std::optional<EntryView> entry = take_verified_entry(bytes);
  ASSERT_TRUE(entry);
  EXPECT_TRUE(bytes.empty());
  EXPECT_EQ(entry->get_end(), (Position{2, 12}));
  std::string records;
  entry->for_each_record(
      [&](Lsn lsn, std::string_view record) { records += fmt::format("{}={} ", lsn, record); });
  EXPECT_EQ(records, "10=first 11= 12=third ");
}

TEST(Entry, DetectsEveryTruncationAndBitFlip) {
  const std::string encoded = encode_entry(2, 10, 1234, kRecords);
  for (std::size_t bit = 0; bit < 8 * encoded.size(); ++bit) {
    std::string flipped = encoded;
    flipped[bit / 8] ^= 1 << bit % 8;
    std::string_view bytes = flipped;
    EXPECT_FALSE(take_verified_entry(bytes)) << bit;
    EXPECT_FALSE(parse_entry(std::string_view(encoded).substr(0, bit / 8))) << bit;
  }
}

// Marks the time of `entry` as disputed, as a primary below cluster version 3 did.
void pad_first_size(std::string& entry, std::size_t size_bytes) {
  const EntryHeader header = parse_entry(entry).value().header;
  const std::size_t offset = kEntryHeaderBytes + size_bytes;
  entry[offset - 1] = static_cast<char>(entry[offset - 1] | 0x80);
  entry.insert(offset, 1, '\0');
  write_entry_header(entry, header);
}

TEST(Entry, PaddedSizeDisputesTimeAndKeepsRecords) {
  constexpr std::array<std::pair<std::size_t, std::size_t>, 5> kRecordAndSizeBytes{
      {{0, 1}, {1, 1}, {127, 1}, {128, 2}, {16'384, 3}}};
  for (const auto& [record_bytes, size_bytes] : kRecordAndSizeBytes) {
    SCOPED_TRACE(record_bytes);
    const std::string first_record(record_bytes, '\0');
    const std::vector<std::string_view> expected_records{first_record, "", "third"};
    std::string encoded = encode_entry(2, 10, 1234, expected_records);
    EXPECT_FALSE(is_time_disputed(parse_entry(encoded).value()));

    pad_first_size(encoded, size_bytes);
    std::string_view bytes = encoded;
    const EntryView entry = take_verified_entry(bytes).value();
    EXPECT_TRUE(is_time_disputed(entry));
    EXPECT_EQ(get_entry_time(entry.header), 1234);
    std::vector<std::string_view> records;
    entry.for_each_record([&](Lsn /*lsn*/, std::string_view record) { records.push_back(record); });
    EXPECT_EQ(records, expected_records);
  }
}

TEST(Message, RejectsUnknownTypeAndTruncation) {
  EXPECT_TRUE(decode_message(std::string_view("\1\0\2\2\5\4\0", 7)));
  EXPECT_FALSE(decode_message(std::string_view("\1\0\2\2\5\4", 6)));
  EXPECT_FALSE(decode_message("\1\x7F"));
}

class EntryBufferTest : public testing::Test {
 protected:
  // Entries of three records each, ending at LSN 12, 15, 18 and 21.
  void SetUp() override {
    for (int count = 0; count < 4; ++count) {
      for (const std::string_view record : kRecords) buffer_.append_record(record);
      buffer_.seal_entry(2, 1234);
    }
  }

  const std::size_t entry_bytes_ = encode_entry(2, 10, 1234, kRecords).size();
  EntryBuffer buffer_{{1, 9}};
};

TEST_F(EntryBufferTest, ReadsWholeSealedEntries) {
  buffer_.append_record("open");
  EXPECT_EQ(buffer_.get_last_lsn(), 22);
  EXPECT_EQ(buffer_.read_after(9, 1).bytes, encode_entry(2, 10, 1234, kRecords));
  const EntryBuffer::Range range = buffer_.read_after(15, kMiB);
  EXPECT_EQ(range.previous, (Position{2, 15}));
  EXPECT_EQ(range.last_lsn, 21);
  EXPECT_EQ(range.bytes.size(), 2 * entry_bytes_);
}

TEST_F(EntryBufferTest, KeepsNeededEntriesUpToLimitAndAllUncommittedOnes) {
  buffer_.drop_entries(13, 18, kMiB);
  EXPECT_EQ(buffer_.get_base().lsn, 12);
  buffer_.drop_entries(13, 18, entry_bytes_);
  EXPECT_EQ(buffer_.get_base().lsn, 15);
  buffer_.drop_entries(21, 18, 0);
  EXPECT_EQ(buffer_.get_base().lsn, 18);
  EXPECT_EQ(buffer_.read_after(18, kMiB).bytes, encode_entry(2, 19, 1234, kRecords));
}

}  // namespace
}  // namespace keelkv::log
