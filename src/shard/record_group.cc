#include "shard/record_group.h"

#include "base/bytes.h"
#include "base/injection.h"
#include "shard/snapshot_format.h"

namespace keelkv::shard {
namespace {

void write_keys(ByteWriter& writer, const std::vector<store::KeyName>& keys) {
  writer.write_varint(keys.size());
  for (const store::KeyName& key : keys) {
    writer.write_varint(key.table);
    writer.write_string(key.name);
  }
}

std::vector<store::KeyName> read_keys(ByteReader& reader) {
  std::vector<store::KeyName> keys;
  for (std::uint64_t count = reader.read_varint(); count > 0 && !reader.has_failed(); --count) {
    const std::uint64_t table = reader.read_varint();
    if (table >= store::kTableCount) reader.mark_failed();
    keys.push_back({static_cast<store::TableId>(table), std::string(reader.read_string())});
  }
  return keys;
}

}  // namespace

SlotSet ForkKeys::get_pinned_slots() const {
  SlotSet slots;
  for (const store::KeyName& key : shared) slots.set(key.table % kSlotCount);
  return slots.count() > 1 ? slots.set() : slots;
}

std::string encode_group_record(RecordType type, std::string_view payload) {
  std::string record(1, static_cast<char>(type));
  record += payload;
  return record;
}

std::string encode_begin_record(const ForkKeys& keys) {
  std::string record = encode_group_record(RecordType::kGroupBegin);
  ByteWriter writer(record);
  write_keys(writer, keys.shared);
  write_keys(writer, keys.locked);
  return record;
}

Result<ForkKeys> decode_begin_record(std::string_view record) {
  ByteReader reader(record.substr(1));
  ForkKeys keys{.shared = read_keys(reader), .locked = read_keys(reader)};
  if (reader.has_failed() || !reader.is_at_end()) {
    return make_error(ErrorCode::kCorruption, "the begin record of a group is malformed");
  }
  return keys;
}

std::string encode_fragment_record(const store::Fragment& fragment) {
  std::string compressed;
  compress_section(fragment.effects, compressed);
  const char kind = static_cast<char>(fragment.kind);
  return encode_group_record(RecordType::kGroupFragment, {&kind, 1}) + compressed;
}

Status decode_fragment_record(std::string_view record, store::Fragment& fragment) {
  ByteReader reader(record.substr(1));
  fragment.kind = static_cast<store::Fragment::Kind>(reader.read_byte());
  if (reader.has_failed() || fragment.kind > store::Fragment::Kind::kSection) {
    return make_error(ErrorCode::kCorruption, "a fragment record has no known kind");
  }
  return decompress_section(reader.get_remaining(), fragment.effects);
}

RecordGroup::RecordGroup(store::Database& database, std::vector<store::KeyName> locked_keys)
    : database_(database), locked_keys_(std::move(locked_keys)) {
  set_locked(true);
}

RecordGroup::~RecordGroup() {
  set_locked(false);
  set_fork_bytes(0);
}

void RecordGroup::set_locked(bool is_locked) {
  is_locked = is_locked && !reach_injection_point("bug_skip_destination_lock");
  database_.set_locked_keys(is_locked ? locked_keys_ : std::vector<store::KeyName>());
}

void RecordGroup::stage_changes(store::Fork& fork) {
  changes_.emplace(database_, fork);
  set_fork_bytes(0);
}

}  // namespace keelkv::shard
