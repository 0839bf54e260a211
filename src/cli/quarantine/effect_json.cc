#include "cli/quarantine/effect_json.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>

#include <algorithm>
#include <boost/core/demangle.hpp>

#include "backup/transaction_step.h"
#include "base/protobuf.h"
#include "server/cross_shard/home_messages.h"
#include "shard/causes.h"

namespace keelkv::cli {
namespace {

using Json = nlohmann::ordered_json;

template <typename Field>
Json describe_field(const Field& field) {
  if constexpr (std::is_same_v<Field, std::string_view>) {
    if (!std::ranges::all_of(field, absl::ascii_isascii)) {
      return {{"base64", absl::Base64Escape({field.data(), field.size()})}};
    }
  } else if constexpr (std::is_same_v<Field, double>) {
    if (std::isinf(field)) return fmt::to_string(field);
  }
  return field;
}

template <typename AnyEffect>
Json describe_effect(const store::KeyedEffect& keyed, const AnyEffect& effect) {
  static const std::string kTypeName = boost::core::demangle(typeid(AnyEffect).name());
  Json json = {{"effect", kTypeName.substr(kTypeName.rfind(':') + 1)}};
  if (keyed.form != store::KeyForm::kNone) {
    json["key"] = describe_field(keyed.name);
    if (keyed.table >= kSlotCount) json["hidden_table"] = keyed.table;
  }
  Json& fields = json["fields"] = Json::array();
  boost::pfr::for_each_field(effect,
                             [&](const auto& field) { fields.push_back(describe_field(field)); });
  return json;
}

// A lock and a decision hold the changes of parts that are applied later, and may be the only copy.
Status describe_transaction(const store::KeyedEffect& keyed, Json& json) {
  using Kind = backup::TransactionStep::Kind;
  if (const std::optional<shard::Cause> cause = shard::find_cause(keyed))
    json["cause"] = {{"shard", cause->shard}, {"lsn", cause->lsn}};
  const std::optional<backup::TransactionStep> step = backup::find_transaction_step(keyed);
  if (!step) return {};
  json["transaction"] = fmt::format("{:x}-{:x}", step->attempt.number, step->attempt.origin);
  std::string effects;
  if (step->kind == Kind::kLock) {
    KEELKV_ASSIGN_OR_RETURN(auto lock, ProtobufCodec<store::LockRecord>::decode(step->value));
    effects = std::move(lock.effects);
  } else if (step->kind == Kind::kDecision) {
    KEELKV_ASSIGN_OR_RETURN(const auto decision,
                            ProtobufCodec<server::cross_shard::Decision>::decode(step->value));
    for (const auto& part : decision.parts) effects += part.effects;
  }
  if (effects.empty()) return {};
  KEELKV_ASSIGN_OR_RETURN(json["pending_effects"], describe_effects(effects));
  return {};
}

}  // namespace

Result<Json> describe_effects(std::string_view effects) {
  Json json = Json::array();
  store::EffectReader reader(effects);
  for (store::KeyedEffect keyed; reader.read_next(keyed);) {
    std::visit([&](const auto& effect) { json.push_back(describe_effect(keyed, effect)); },
               keyed.effect);
    KEELKV_RETURN_IF_ERROR(describe_transaction(keyed, json.back()));
  }
  KEELKV_RETURN_IF_ERROR(reader.get_status());
  return json;
}

}  // namespace keelkv::cli
