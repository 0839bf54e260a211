// A receipt precedes the record of a forwarded write, and tells the gateway that sent the write its
// outcome. See docs/contributors/forwarding.md, and formats/records.md for the bytes.
#pragma once

#include <absl/functional/function_ref.h>

#include <string>
#include <string_view>

#include "base/bytes.h"
#include "base/clock.h"
#include "base/types.h"
#include "shard/record_type.h"

namespace keelkv::shard {

// This bounds everything that a receipt adds to its record, apart from a large reply.
inline constexpr std::size_t kMaxReceiptBytes = kMiB + (64 * kKiB);
// A receipt has a reply of up to this size even while memory or log space is short.
inline constexpr std::size_t kMaxAlwaysStoredReplyBytes = 256;
// A larger reply has a separate limit, so that a few of them do not displace all others.
inline constexpr std::size_t kMaxOrdinaryReplyBytes = kMiB - kKiB;

struct Receipt {
  Lsn fence_lsn = 0;  // The LSN of its fence record identifies a stream.
  std::string_view body;
};

// Removes the receipt from `record`, which leaves effects or a group's commit record. A malformed
// record stays unchanged, so that decoding it as effects fails. Precondition: it has a receipt.
inline Receipt take_receipt(std::string_view& record) {
  ByteReader reader(record.substr(1));
  const Lsn fence_lsn = reader.read_varint();
  const std::string_view body = reader.read_string();
  if (reader.has_failed()) return {};
  record = reader.get_remaining();
  return {fence_lsn, body};
}

// The caller then appends the body, which has `body_bytes`.
inline void append_receipt_header(std::string& output, Lsn fence_lsn, std::size_t body_bytes) {
  char header[1 + (2 * kMaxVarintBytes)] = {static_cast<char>(RecordType::kReceipt)};
  const char* const end = store_varint(store_varint(header + 1, fence_lsn), body_bytes);
  output.append(header, static_cast<std::size_t>(end - header));
}

inline void append_receipt(std::string& output, const Receipt& receipt) {
  append_receipt_header(output, receipt.fence_lsn, receipt.body.size());
  output.append(receipt.body);
}

// Represents the primary's side of one forwarded client.
class ReceiptSource {
 public:
  virtual ~ReceiptSource() = default;

  // Appends the receipt of the running request, whose record is about to be logged.
  virtual void write_receipt(std::string_view reply, std::string& output) = 0;
  // Replaces write_receipt() if the record has no space for the reply.
  virtual void write_receipt_without_reply(std::string_view /*reply*/, std::string& output) {
    write_receipt({}, output);
  }
};

// Represents a gateway's view of its copy's log. These calls come from the log client, so they may
// read the database but never change it.
class ReceiptListener {
 public:
  struct Context {
    Lsn lsn = 0;
    UnixMilliseconds timestamp = 0;
    // After this call, the database has the state directly before the record.
    absl::FunctionRef<void()> apply_earlier_records;
  };

  virtual ~ReceiptListener() = default;

  // A committed record with `receipt` is about to be applied. A primary does not apply its own.
  virtual void handle_receipt(const Receipt& receipt, const Context& context) = 0;
  // While this is true, records are applied one at a time, and handle_record_end() follows each
  // that has a receipt.
  virtual bool needs_record_ends() const = 0;
  virtual void handle_record_end() = 0;
  virtual void handle_fence() = 0;
  // The copy continues from a snapshot, and may have skipped receipts.
  virtual void handle_log_gap() = 0;
  // The log's member in this site has acknowledged further records.
  virtual void handle_member_acknowledgement() = 0;
};

}  // namespace keelkv::shard
