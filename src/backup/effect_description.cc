#include "backup/effect_description.h"

#include "backup/timestamps.h"
#include "base/overloaded.h"
#include "commands/scan.h"

namespace keelkv::backup {
namespace {

constexpr std::size_t kMaxPrintedBytes = 64;

std::string quote_value(std::string_view value) {
  if (value.size() <= kMaxPrintedBytes) return fmt::format("{:?}", value);
  return fmt::format("{:?}... ({} bytes)", value.substr(0, kMaxPrintedBytes), value.size());
}

std::string format_deadline(UnixMilliseconds deadline) {
  return deadline == store::kNoDeadline ? "" : " until " + format_timestamp(deadline);
}

}  // namespace

std::string describe_effect(const store::Effect& effect) {
  namespace effects = store::effect;
  return std::visit<std::string>(
      Overloaded{
          [](const effects::SetString& change) {
            return "set to " + quote_value(change.bytes) + format_deadline(change.deadline);
          },
          [](const effects::DeleteKey&) { return "delete"; },
          [](const effects::SetDeadline& change) {
            return change.deadline == store::kNoDeadline
                       ? "persist"
                       : "expire at " + format_timestamp(change.deadline);
          },
          [](const effects::RenameFrom& change) {
            return fmt::format("rename from {:?}", change.source);
          },
          [](const effects::CopyFrom& change) {
            return fmt::format("copy from {:?}", change.source);
          },
          [](const effects::CreateValue& change) {
            return fmt::format("create {}", commands::get_type_name(change.type));
          },
          [](const effects::ClearTables&) { return "FLUSHALL"; },
          [](const effects::ReserveTable&) { return "reserve memory"; },
          []<int kVersion>(const effects::SetCompressed<kVersion>&) {
            return "load a compressed value";
          },
          [](const effects::DefineDictionary&) { return "load a dictionary"; },
          [](const effects::WriteRange& change) {
            return fmt::format("write {} at offset {}", quote_value(change.bytes), change.offset);
          },
          [](const effects::TruncateString& change) {
            return fmt::format("truncate to {} bytes", change.size);
          },
          [](const effects::SetField& change) {
            return fmt::format("set field {} to {}{}", quote_value(change.field),
                               quote_value(change.value), format_deadline(change.deadline));
          },
          [](const effects::DeleteField& change) {
            return "delete field " + quote_value(change.field);
          },
          [](const effects::AddMember& change) { return "add " + quote_value(change.member); },
          [](const effects::RemoveMember& change) {
            return "remove " + quote_value(change.member);
          },
          [](const effects::SetScore& change) {
            return fmt::format("add {} with score {}", quote_value(change.member), change.score);
          },
          [](const effects::RemoveScore& change) { return "remove " + quote_value(change.member); },
          [](const effects::RemoveRanks& change) {
            return fmt::format("remove {} from rank {}", change.count, change.first_rank);
          },
          [](const effects::InsertElement& change) {
            return fmt::format("insert {} at index {}", quote_value(change.element), change.index);
          },
          [](const effects::SetElement& change) {
            return fmt::format("set index {} to {}", change.index, quote_value(change.element));
          },
          [](const effects::RemoveElements& change) {
            return fmt::format("remove {} from index {}", change.count, change.first_index);
          }},
      effect);
}

}  // namespace keelkv::backup
