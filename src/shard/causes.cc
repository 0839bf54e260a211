#include "shard/causes.h"

#include "base/bytes.h"
#include "store/database_state.h"
#include "store/types/hash.h"

namespace keelkv::shard {
namespace {

// A forced recovery reuses LSNs, so the highest one cannot stand for those of later records.
struct StoredCause {
  ShardId shard = 0;
  Lsn latest_lsn = 0;
  Lsn highest_lsn = 0;
};

StoredCause decode_cause(std::string_view field, std::string_view value) {
  ByteReader reader(value);
  const Lsn latest_lsn(reader.read_varint());
  return {static_cast<ShardId>(ByteReader(field).read_varint()), latest_lsn,
          latest_lsn + reader.read_varint()};
}

}  // namespace

void record_cause(store::Transaction& transaction, Cause cause) {
  std::string field;
  ByteWriter(field).write_varint(cause.shard);
  store::Key key = transaction.open_metadata(kCausesName);
  Lsn highest_lsn = cause.lsn;
  if (const auto stored = key.exists() ? key.get_hash()->find(field) : std::nullopt)
    highest_lsn = std::max(highest_lsn, decode_cause(field, stored->value).highest_lsn);
  std::string value;
  ByteWriter writer(value);
  writer.write_varint(cause.lsn);
  writer.write_varint(highest_lsn - cause.lsn);
  transaction.set_field(key, field, value);
}

std::map<ShardId, Lsn> read_highest_causes(store::Database& database) {
  std::map<ShardId, Lsn> lsns_by_shard;
  if (const store::Entry* entry = database.get_state().keyspace.find(
          store::locate_key(store::kMetadataTable, kCausesName))) {
    entry->get_value()->get_if<store::Hash>()->for_each([&](const store::HashField& field) {
      const StoredCause cause = decode_cause(field.name, field.value);
      lsns_by_shard[cause.shard] = cause.highest_lsn;
    });
  }
  return lsns_by_shard;
}

std::optional<Cause> find_cause(const store::KeyedEffect& change) {
  const auto* field = std::get_if<store::effect::SetField>(&change.effect);
  if (field == nullptr || change.table != store::kMetadataTable || change.name != kCausesName)
    return std::nullopt;
  const StoredCause cause = decode_cause(field->field, field->value);
  return Cause{cause.shard, cause.latest_lsn};
}

}  // namespace keelkv::shard
