// An entry is a batch of consecutive records of one epoch: the unit that the log stores, sends and
// commits. It is never split. docs/contributors/formats/log-entry.md describes the encoding.
#pragma once

#include <compare>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "base/bytes.h"
#include "base/clock.h"
#include "base/types.h"

namespace keelkv::log {

// Represents the end of a log prefix: its last record and that record's epoch. Two logs that
// contain the same position are identical up to it. The greater position is the more recent log.
struct Position {
  Epoch epoch = 0;
  Lsn lsn = 0;

  auto operator<=>(const Position&) const = default;
};

struct EntryHeader {
  std::uint64_t checksum = 0;  // This is the XXH3 of all following bytes of the entry.
  std::uint32_t size = 0;      // The size covers the whole entry, including this header.
  std::uint32_t record_count = 0;
  Epoch epoch = 0;
  Lsn first_lsn = 0;
  UnixMilliseconds timestamp = 0;  // This is the shard's time when the primary sealed the entry.
};

inline constexpr std::size_t kEntryHeaderBytes = sizeof(EntryHeader);
static_assert(kEntryHeaderBytes == 40);

// Holds the longest key name together with the largest element: see store/record_limit.h.
inline constexpr std::size_t kMaxRecordBytes = 132 * kMiB;
// An entry is sealed once it reaches this size, so only its last record can make it larger.
inline constexpr std::size_t kTargetEntryBytes = 64 * kKiB;
inline constexpr std::size_t kMaxEntryBytes = kTargetEntryBytes + kMaxVarintBytes + kMaxRecordBytes;

// Represents an encoded entry in memory that the caller owns.
struct EntryView {
  EntryHeader header;
  std::string_view bytes;  // This is the header and payload.

  Lsn get_last_lsn() const { return header.first_lsn + header.record_count - 1; }
  Position get_end() const { return {header.epoch, get_last_lsn()}; }

  // The records, each prefixed with its size as a varint. The first record of every epoch is empty
  // and has no effect.
  std::string_view get_payload() const { return bytes.substr(kEntryHeaderBytes); }

  // Calls `visit(lsn, record)` for each record in order.
  template <typename Visitor>
  void for_each_record(Visitor visit) const {
    ByteReader reader(get_payload());
    for (Lsn lsn = header.first_lsn; !reader.is_at_end(); ++lsn) visit(lsn, reader.read_string());
  }
};

// Returns the entry at the start of `bytes`, or nothing if it is incomplete or its header is
// implausible. Does not verify the checksum.
inline std::optional<EntryView> parse_entry(std::string_view bytes) {
  if (bytes.size() < kEntryHeaderBytes) return std::nullopt;
  const auto header = load_unaligned<EntryHeader>(bytes.data());
  if (header.size < kEntryHeaderBytes || header.size > bytes.size() || header.record_count == 0) {
    return std::nullopt;
  }
  return EntryView{header, bytes.substr(0, header.size)};
}

bool has_valid_checksum(const EntryView& entry);

// Removes the entry at the start of `bytes` and returns it. Returns nothing, and leaves `bytes`
// unchanged, if `bytes` does not start with a complete entry that has a valid checksum.
std::optional<EntryView> take_verified_entry(std::string_view& bytes);

// Writes `header`, with its size and checksum computed, to the first kEntryHeaderBytes of `entry`.
// The rest of `entry` is the payload.
void write_entry_header(std::span<char> entry, EntryHeader header);

// Encodes a whole entry. `records` must not be empty.
std::string encode_entry(Epoch epoch, Lsn first_lsn, UnixMilliseconds timestamp,
                         std::span<const std::string_view> records);

}  // namespace keelkv::log
