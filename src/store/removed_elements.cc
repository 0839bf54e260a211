#include "store/removed_elements.h"

#include "store/database_state.h"
#include "store/effect_applier.h"
#include "store/value.h"

namespace keelkv::store {
namespace {

std::optional<KeyedEffect> find_single_removal(std::string_view effects) {
  EffectReader reader(effects);
  KeyedEffect keyed;
  const bool is_single_removal = reader.read_next(keyed) && reader.get_remaining().empty() &&
                                 keyed.form == KeyForm::kClient &&
                                 (std::holds_alternative<effect::RemoveElements>(keyed.effect) ||
                                  std::holds_alternative<effect::RemoveRanks>(keyed.effect) ||
                                  std::holds_alternative<effect::DeleteKey>(keyed.effect));
  return is_single_removal ? std::optional(keyed) : std::nullopt;
}

// `entry` is null, or has the key's state before `removal`.
std::vector<std::string_view> list_entry_elements(const Entry* entry, const Effect& removal) {
  std::vector<std::string_view> elements;
  if (entry == nullptr || entry->is_compressed()) return elements;
  const auto* const range = std::get_if<effect::RemoveElements>(&removal);
  const auto* const ranks = std::get_if<effect::RemoveRanks>(&removal);
  if (range != nullptr && entry->get_type() == ValueType::kList) {
    entry->get_value()->get_if<List>()->visit_forward(range->first_index,
                                                      [&](std::string_view element) {
                                                        elements.push_back(element);
                                                        return elements.size() < range->count;
                                                      });
  } else if (ranks != nullptr && entry->get_type() == ValueType::kSortedSet) {
    entry->get_value()->get_if<SortedSet>()->visit_forward(ranks->first_rank,
                                                           [&](const ScoredMember& scored) {
                                                             elements.push_back(scored.member);
                                                             return elements.size() < ranks->count;
                                                           });
  } else if (range == nullptr && ranks == nullptr && entry->get_type() == ValueType::kString) {
    elements.push_back(entry->get_string());
  }
  return elements;
}

}  // namespace

std::vector<std::string_view> list_removed_elements(Database& database, std::string_view effects,
                                                    Lsn lsn) {
  const std::optional<KeyedEffect> removal = find_single_removal(effects);
  if (!removal) return {};
  const UndoLog& undo_log = database.get_state().undo_log;
  const UndoRecord* record = undo_log.find_newest(locate_key(removal->name));
  if (record == nullptr || record->lsn != lsn) return {};
  // The removal of the last element also deletes the key.
  if (const UndoRecord* previous = undo_log.find_previous(*record);
      previous != nullptr && previous->lsn == lsn) {
    record = previous;
  }
  if (record->kind == UndoRecord::Kind::kReplaceEntry)
    return list_entry_elements(record->old_entry, removal->effect);
  std::vector<std::string_view> elements;
  if (record->kind != UndoRecord::Kind::kChangeValue ||
      record->entry->get_type() == ValueType::kStream) {
    return elements;
  }
  EffectReader reader(undo_log.get_inverse(*record));
  for (KeyedEffect inverse; reader.read_next(inverse);) {
    if (const auto* insertion = std::get_if<effect::InsertElement>(&inverse.effect))
      elements.push_back(insertion->element);
    if (const auto* scored = std::get_if<effect::SetScore>(&inverse.effect))
      elements.push_back(scored->member);
  }
  return elements;
}

std::vector<std::string_view> list_elements_to_remove(Database& database,
                                                      std::string_view effects) {
  const std::optional<KeyedEffect> removal = find_single_removal(effects);
  if (!removal) return {};
  const Entry* const entry = EffectApplier(database.begin({})).find_replayed_entry(removal->name);
  return list_entry_elements(entry, removal->effect);
}

}  // namespace keelkv::store
