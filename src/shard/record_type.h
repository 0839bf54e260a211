#pragma once

#include <cstdint>
#include <string_view>

namespace keelkv::shard {

// Represents the first byte of a log record, except for kEffects. Effects have no tag, but the two
// low bits of their first byte are never both zero. docs/contributors/formats/records.md specifies
// the records.
enum class RecordType : std::uint8_t {
  kDigest = 0x00,
  kEffects = 0x01,
  kGroupBegin = 0x04,
  kGroupFragment = 0x08,
  kGroupPrepare = 0x0C,
  kGroupCommit = 0x10,
  kGroupAbort = 0x14,
  kReceipt = 0x40,
  kFence = 0x44,
  kDigestPrefix = 0x48,
  kOriginReceipt = 0x4C,
  kAbridgedReceipt = 0x50,
  kOutcomeChange = 0xFC,  // No effect begins with this byte, which a snapshot's readers rely on.
};

// An epoch record is empty, and counts as effects.
inline RecordType get_record_type(std::string_view record) {
  return record.empty() || (record[0] & 3) != 0 ? RecordType::kEffects
                                                : static_cast<RecordType>(record[0]);
}

// The type is followed by the low half of the ordered digest that the rest of the record produces.
inline constexpr std::size_t kDigestPrefixBytes = 5;

}  // namespace keelkv::shard
