#include "store/snapshot/snapshot_verifier.h"

#include "base/overloaded.h"
#include "store/compression/compressed_value.h"
#include "store/digest.h"

namespace keelkv::store {

Status SnapshotVerifier::add_section(const SnapshotSection& section) {
  EffectReader reader(section.effects);
  auto run_start = section.run_starts.begin();
  std::size_t insertion_count = 0;
  PartialKey key;
  TableId table = 0;
  std::string_view name;
  for (KeyedEffect next; reader.read_next(next);) {
    if (std::holds_alternative<effect::ReserveTable>(next.effect)) continue;
    if (const auto* definition = std::get_if<effect::DefineDictionary>(&next.effect)) {
      is_defined_by_dictionary_id_[Dictionary::compute_id(definition->bytes)] = true;
      continue;
    }
    if (next.form != KeyForm::kPrevious) {
      suspend_key(table, name, key);
      table = next.table;
      name = next.name;
      const bool is_first = is_set_compressed(next.effect) ||
                            std::holds_alternative<effect::SetString>(next.effect) ||
                            std::holds_alternative<effect::CreateValue>(next.effect);
      key = is_first ? PartialKey{} : resume_key(table, name);
    }
    bool is_valid = true;
    if (std::holds_alternative<effect::InsertElement>(next.effect)) {
      if (run_start != section.run_starts.end() && run_start->insertion_index == insertion_count)
        is_valid = key.list_order.begin_run(run_start++->final_index);
      ++insertion_count;
    }
    if (!is_valid || !add_effect(next.effect, key) || key.type == ValueType::kNone) {
      return make_error(ErrorCode::kCorruption, "snapshot has unexpected opcode {} for key {:?}",
                        next.effect.index(), name.substr(0, 100));
    }
  }
  suspend_key(table, name, key);
  return reader.get_status();
}

bool SnapshotVerifier::add_effect(const Effect& any_effect, PartialKey& key) {
  using namespace effect;
  const auto add_elements = [&key](std::uint64_t digest, std::uint64_t count = 1) {
    key.value_digest += digest;
    return std::exchange(key.remaining_count, key.remaining_count - count) >= count;
  };
  return std::visit(
      Overloaded{[&](const SetString& update) {
                   key = {ValueType::kString, update.deadline, compute_string_digest(update.bytes)};
                   return true;
                 },
                 [&]<int kVersion>(const SetCompressed<kVersion>& update) {
                   if (update.dictionary_id != 0)
                     is_defined_by_dictionary_id_.try_emplace(update.dictionary_id, false);
                   key = {update.type, update.deadline,
                          CompressedValue{.block = update.block}.compute_digest()};
                   if (kVersion > 1 && update.type == ValueType::kList) {
                     ByteReader reader(update.block);
                     key.compressed_order_digest = BlockHeader::read_from(reader).order_digest;
                   }
                   return true;
                 },
                 [&](const CreateValue& creation) {
                   key = {.type = creation.type, .remaining_count = creation.expected_size};
                   return true;
                 },
                 [&](const SetDeadline& update) {
                   key.deadline = update.deadline;
                   return true;
                 },
                 [&](const WriteRange& change) {
                   return add_elements(compute_blocks_digest(change.bytes, change.offset),
                                       change.bytes.size());
                 },
                 [&](const SetField& change) {
                   return add_elements(
                       compute_field_digest(change.field, change.value, change.deadline));
                 },
                 [&](const AddMember& change) {
                   return add_elements(compute_member_digest(change.member));
                 },
                 [&](const SetScore& change) {
                   return add_elements(compute_score_digest(change.member, change.score));
                 },
                 [&](const InsertElement& change) {
                   return key.list_order.add_element(change) &&
                          add_elements(compute_member_digest(change.element));
                 },
                 [](const auto&) { return false; }},
      any_effect);
}

SnapshotVerifier::PartialKey SnapshotVerifier::resume_key(TableId table, std::string_view name) {
  const auto node = partial_keys_.extract({table, std::string(name)});
  return node.empty() ? PartialKey{} : node.mapped();
}

void SnapshotVerifier::suspend_key(TableId table, std::string_view name, const PartialKey& key) {
  if (key.type == ValueType::kNone) return;
  // An empty container is complete at once, but its deadline may be in the next section.
  if (key.remaining_count > 0 || (key.type != ValueType::kString && key.value_digest == 0)) {
    partial_keys_[{table, std::string(name)}] = key;
  } else {
    add_key(table, name, key);
  }
}

void SnapshotVerifier::add_key(TableId table, std::string_view name, const PartialKey& key) {
  const std::uint64_t name_digest = compute_name_digest(table, name);
  digest_ += compute_key_digest(name_digest, key.type, key.deadline, key.value_digest);
  if (key.type != ValueType::kList) return;
  const std::uint32_t order = key.compressed_order_digest + key.list_order.compute_order_digest();
  order_digest_ += combine_digest(name_digest, order) - combine_digest(name_digest, 0);
}

Status SnapshotVerifier::finish(const SnapshotDigests& expected) {
  for (const auto& [location, key] : std::exchange(partial_keys_, {})) {
    add_key(location.first, location.second, key);
  }
  for (const auto& [id, is_defined] : is_defined_by_dictionary_id_) {
    if (!is_defined)
      return make_error(ErrorCode::kCorruption, "snapshot lacks dictionary {:016x}", id);
  }
  return check_snapshot_digests(digest_, digest_ + order_digest_, expected);
}

}  // namespace keelkv::store
