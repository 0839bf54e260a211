#include "backup/transaction_step.h"

#include "store/decision_hash.h"

namespace keelkv::backup {

std::optional<TransactionStep> find_transaction_step(const store::KeyedEffect& change) {
  using Kind = TransactionStep::Kind;
  const auto make_step = [](Kind kind, std::string_view encoded_attempt, std::string_view value) {
    ByteReader reader(encoded_attempt);
    const TransactionStep step{
        kind, {reader.read_fixed<std::uint64_t>(), reader.read_fixed<std::uint64_t>()}, value};
    return reader.has_failed() ? std::nullopt : std::optional(step);
  };
  if (change.form == store::KeyForm::kNone || change.table < store::kFirstTokenTable)
    return std::nullopt;
  if (change.table != store::kMetadataTable) {
    const auto* field = std::get_if<store::effect::SetField>(&change.effect);
    if (field == nullptr || change.name != store::kDecisionTableName) return std::nullopt;
    return make_step(Kind::kDecision, field->field, field->value);
  }
  if (!change.name.starts_with(store::kLockNamePrefix)) return std::nullopt;
  const std::string_view suffix = change.name.substr(store::kLockNamePrefix.size());
  const auto* lock = std::get_if<store::effect::SetString>(&change.effect);
  return lock != nullptr ? make_step(Kind::kLock, suffix, lock->bytes)
                         : make_step(Kind::kRelease, suffix, {});
}

}  // namespace keelkv::backup
