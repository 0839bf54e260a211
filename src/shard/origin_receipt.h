// An origin's receipt precedes the record of a write that came through an endpoint. Every copy
// stores its replies. See docs/contributors/formats/outcomes.md for the bytes.
#pragma once

#include <string_view>

#include "base/bytes.h"
#include "shard/outcome_change.h"

namespace keelkv::shard {

// Describes a reply whose bytes follow it or lie elsewhere. StoredReply documents the fields.
struct ReplyHeader {
  Stamp stamp = 0;
  ClientId client_id = 0;
  std::uint32_t reply_bytes = 0;
  Slot slot = 0;
  bool spans_slots : 1 = false;
  bool is_carried : 1 = false;
  std::uint8_t outcome = 0;

  // Returns whether the two requests must execute in the order of their stamps.
  bool is_ordered_with(const RequestIdentity& request) const {
    return client_id == request.client_id &&
           (slot == request.slot || spans_slots || request.spans_slots);
  }
};

inline ReplyHeader make_reply_header(const RequestIdentity& request, std::string_view reply) {
  return {.stamp = request.stamp,
          .client_id = request.client_id,
          .reply_bytes = static_cast<std::uint32_t>(reply.size()),
          .slot = request.slot,
          .spans_slots = request.spans_slots};
}

inline constexpr std::uint16_t kSpansSlotsBit = 0x4000;
inline constexpr std::uint16_t kCarriedBit = 0x8000;
inline constexpr std::size_t kMaxReceiptPrefixBytes = 2 * kMaxVarintBytes;
inline constexpr std::size_t kMaxEncodedReplyHeaderBytes = (2 * kMaxVarintBytes) + 8;

// `end_stamp` is 0 if the receipt deletes no replies. Returns the address after the prefix.
inline char* store_receipt_prefix(char* output, OriginIndex origin_index, Stamp end_stamp,
                                  Stamp last_stamp) {
  const auto distance = static_cast<std::int64_t>(last_stamp - end_stamp);
  return store_varint(store_varint(output, origin_index),
                      end_stamp == 0 ? 0 : encode_zigzag(distance) + 1);
}

// Advances `last_stamp`, and returns the address after the header.
inline char* store_reply_header(char* output, const ReplyHeader& header, Stamp& last_stamp) {
  const auto distance = static_cast<std::int64_t>(header.stamp - last_stamp);
  last_stamp = header.stamp;
  output = store_varint(store_varint(output, encode_zigzag(distance)), header.client_id);
  store_unaligned(
      output, static_cast<std::uint16_t>(header.slot | (header.spans_slots ? kSpansSlotsBit : 0) |
                                         (header.is_carried ? kCarriedBit : 0)));
  output += sizeof(std::uint16_t);
  if (header.is_carried) *output++ = static_cast<char>(header.outcome);
  return store_varint(output, header.reply_bytes);
}

// Reads the fields of a receipt's body in order. Check has_failed() before using a result.
class OriginReceiptReader {
 public:
  explicit OriginReceiptReader(std::string_view body) : reader_(body) {}

  bool has_failed() const { return reader_.has_failed(); }
  bool is_at_end() const { return reader_.is_at_end(); }

  std::uint64_t read_origin_index() { return reader_.read_varint(); }
  Stamp read_end_stamp(Stamp last_stamp) {
    const std::uint64_t value = reader_.read_varint();
    return value == 0 ? 0 : last_stamp - static_cast<Stamp>(decode_zigzag(value - 1));
  }
  // Advances `last_stamp`, and returns the reply.
  std::string_view read_reply(ReplyHeader& header, Stamp& last_stamp) {
    header.stamp = last_stamp += static_cast<Stamp>(reader_.read_signed_varint());
    header.client_id = reader_.read_varint();
    const auto slot_and_flags = reader_.read_fixed<std::uint16_t>();
    header.slot = slot_and_flags % kSlotCount;
    header.spans_slots = (slot_and_flags & kSpansSlotsBit) != 0;
    header.is_carried = (slot_and_flags & kCarriedBit) != 0;
    header.outcome = (slot_and_flags & kCarriedBit) != 0 ? reader_.read_byte() : 0;
    const std::string_view reply = reader_.read_string();
    header.reply_bytes = static_cast<std::uint32_t>(reply.size());
    return reply;
  }

 private:
  ByteReader reader_;
};

}  // namespace keelkv::shard
