// Decodes the framing of a shard's log record. Every reader of a log starts here. See
// docs/contributors/formats/records.md.
#pragma once

#include <optional>
#include <variant>

#include "shard/receipt.h"
#include "shard/record_type.h"

namespace keelkv::shard {

// This is the first record of an epoch.
struct EpochRecord {};

// A record that is malformed, or of an unknown type, counts as effects, whose decoding then fails.
struct EffectsRecord {
  std::string_view effects;
};

struct DigestRecord {
  std::string_view bytes;  // They include the type.
};

// It begins the stream of a gateway, and changes no data.
struct FenceRecord {};

// See outcome_change.h. It changes no data.
struct OutcomeRecord {
  std::string_view bytes;  // They include the type.
};

// See record_group.h.
struct GroupRecord {
  std::string_view bytes;  // They include the type.

  RecordType get_type() const { return get_record_type(bytes); }
  // Precondition: the type is kGroupCommit.
  std::string_view get_commit_effects() const { return bytes.substr(1); }
};

// All views point into the record.
struct DecodedRecord {
  std::string_view digest_prefix;  // It includes its type, and is empty if there is none.
  std::optional<Receipt> receipt;
  std::string_view origin_receipt;  // See origin_receipt.h. It is empty if there is none.
  // See abridged_receipt.h. Unless this body is empty, it stands for one of those two.
  std::string_view abridged_receipt;
  std::variant<EpochRecord, EffectsRecord, DigestRecord, FenceRecord, GroupRecord, OutcomeRecord>
      body;

  // Returns null unless the body has that type.
  template <typename Body>
  const Body* find_body() const {
    return std::get_if<Body>(&body);
  }

  // Returns whether the record has effects, or belongs to a group.
  bool is_write() const {
    return std::holds_alternative<EffectsRecord>(body) || std::holds_alternative<GroupRecord>(body);
  }

  // Returns the encoded body, or nothing if it does not concern the shard's data.
  std::string_view get_data() const {
    if (const auto* effects = find_body<EffectsRecord>()) return effects->effects;
    if (const auto* digest = find_body<DigestRecord>()) return digest->bytes;
    if (const auto* group = find_body<GroupRecord>()) return group->bytes;
    return {};
  }
};

// Takes constant time, and is inline because a replica calls it twice for each record.
[[gnu::always_inline]] inline DecodedRecord decode_record(std::string_view record) {
  DecodedRecord decoded;
  if (get_record_type(record) == RecordType::kDigestPrefix && record.size() > kDigestPrefixBytes) {
    decoded.digest_prefix = record.substr(0, kDigestPrefixBytes);
    record.remove_prefix(kDigestPrefixBytes);
  }
  if (const RecordType type = get_record_type(record); type == RecordType::kReceipt) {
    decoded.receipt = take_receipt(record);
  } else if (type == RecordType::kOriginReceipt || type == RecordType::kAbridgedReceipt) {
    // A malformed record stays unchanged, so that decoding it as effects fails.
    ByteReader reader(record.substr(1));
    (type == RecordType::kOriginReceipt ? decoded.origin_receipt : decoded.abridged_receipt) =
        reader.read_string();
    if (!reader.has_failed()) record = reader.get_remaining();
  }
  if (record.empty()) return decoded;
  switch (get_record_type(record)) {
    case RecordType::kDigest:
      decoded.body = DigestRecord{record};
      break;
    case RecordType::kFence:
      decoded.body = FenceRecord{};
      break;
    case RecordType::kOutcomeChange:
      decoded.body = OutcomeRecord{record};
      break;
    case RecordType::kGroupBegin:
    case RecordType::kGroupFragment:
    case RecordType::kGroupPrepare:
    case RecordType::kGroupCommit:
    case RecordType::kGroupAbort:
      decoded.body = GroupRecord{record};
      break;
    default:
      decoded.body = EffectsRecord{record};
  }
  return decoded;
}

}  // namespace keelkv::shard
