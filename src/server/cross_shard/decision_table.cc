#include "server/cross_shard/decision_table.h"

#include "base/bytes.h"
#include "base/check.h"
#include "base/protobuf.h"
#include "store/decision_hash.h"
#include "store/live_fields.h"

namespace keelkv::server::cross_shard {
namespace {

constexpr std::string_view kFloorField = "floor";

std::string encode_field(const AttemptId& attempt) {
  std::string field;
  ByteWriter writer(field);
  writer.write_fixed(attempt.number);
  writer.write_fixed(attempt.origin);
  return field;
}

}  // namespace

DecisionTable::DecisionTable(store::Transaction& transaction, Slot home_slot)
    : transaction_(transaction),
      key_(transaction.open_token(home_slot, store::kDecisionTableName)) {
  // Only a token of version 1, whose name is not hashed, can be in the way.
  if (key_.has_other_type(store::ValueType::kHash) && !transaction.is_read_only())
    transaction.delete_key(key_);
}

std::optional<std::string_view> DecisionTable::find_value(std::string_view field) const {
  const std::optional<store::HashField> found = key_.get_live_fields().find_field(field);
  return found ? std::optional(found->value) : std::nullopt;
}

bool DecisionTable::has_decision(const AttemptId& attempt) const {
  return find_value(encode_field(attempt)).has_value();
}

std::optional<Decision> DecisionTable::find_decision(const AttemptId& attempt) const {
  const std::optional<std::string_view> value = find_value(encode_field(attempt));
  if (!value) return std::nullopt;
  Result<Decision> decision = ProtobufCodec<Decision>::decode(*value);
  KEELKV_CHECK(decision.has_value(), "the decision of attempt {} is malformed", attempt.number);
  return *std::move(decision);
}

std::vector<AttemptId> DecisionTable::list_attempts(std::size_t max_count) const {
  std::vector<AttemptId> attempts;
  if (key_.get_hash() == nullptr || max_count == 0) return attempts;
  key_.get_hash()->for_each_unexpired(0, [&](const store::HashField& field) {
    if (field.name == kFloorField) return true;
    ByteReader reader(field.name);
    attempts.push_back({reader.read_fixed<std::uint64_t>(), reader.read_fixed<std::uint64_t>()});
    return attempts.size() < max_count;
  });
  return attempts;
}

std::size_t DecisionTable::count_decisions() const {
  return key_.get_live_fields().get_size() - (find_value(kFloorField) ? 1 : 0);
}

void DecisionTable::add_decision(const AttemptId& attempt, const Decision& decision) {
  transaction_.set_field(key_, encode_field(attempt), ProtobufCodec<Decision>::encode(decision));
}

bool DecisionTable::remove_decision(const AttemptId& attempt) {
  return transaction_.delete_field(key_, encode_field(attempt));
}

std::uint64_t DecisionTable::get_floor() const {
  return ByteReader(find_value(kFloorField).value_or("")).read_varint();
}

void DecisionTable::raise_floor(std::uint64_t number) {
  if (number <= get_floor()) return;
  std::string value;
  ByteWriter(value).write_varint(number);
  transaction_.set_field(key_, kFloorField, value);
}

}  // namespace keelkv::server::cross_shard
