#include "store/effect_applier.h"

#include "base/check.h"
#include "base/overloaded.h"
#include "base/threshold.h"
#include "base/work_monitor.h"
#include "store/database_state.h"

namespace keelkv::store {
namespace {

// Bounds on what one effect can make a database allocate. The first is far above the limit of the
// string commands, because release 0.3 could log longer strings, and a token stores any reply.
constexpr std::uint64_t kMaxStringBytes = 512 * kGiB;
constexpr std::uint64_t kMaxSnapshotReservedCount = 256 * kMiB;
// Reserving initializes the whole table at once, which on a worker must not take over a
// millisecond.
constexpr std::uint64_t kMaxReservedCount = 128 * kKiB;

// A unit of work is about 50 ns. Leaving the worker costs the copy its entries in flight, so this
// limit is higher than that of a request.
constexpr Threshold kMaxInlineWork{"inline_replay_work", 128 * 1024, 4, 200};
constexpr std::size_t kWorkPerEffect = 4;

// Returns the work beyond kWorkPerEffect, apart from that of decompression.
std::size_t estimate_change_work(const Key& key, const Effect& any_effect) {
  constexpr std::size_t kWorkPerRemovedMember = 2;
  constexpr std::size_t kBytesPerWorkUnit = 64;
  if (const auto* ranks = std::get_if<effect::RemoveRanks>(&any_effect))
    return kWorkPerRemovedMember * ranks->count;
  if (const auto* elements = std::get_if<effect::RemoveElements>(&any_effect))
    return elements->count;
  const auto* range = std::get_if<effect::WriteRange>(&any_effect);
  if (range == nullptr) return 0;
  return key.get_bytes_filled_by_write(range->offset, range->bytes.size()) / kBytesPerWorkUnit;
}

std::size_t estimate_block_work(const Entry& compressed_entry, bool is_expanded) {
  constexpr std::size_t kExpandedBytesPerWorkUnit = 32;
  constexpr std::size_t kCopiedBytesPerWorkUnit = 128;
  return is_expanded
             ? BlockHeader::from_entry(compressed_entry).logical_bytes / kExpandedBytesPerWorkUnit
             : compressed_entry.get_size_bytes() / kCopiedBytesPerWorkUnit;
}

bool has_scores(const Key& key) {
  return key.get_type() == ValueType::kSortedSet || key.get_type() == ValueType::kStream;
}

template <typename Container>
bool has_range(const Container* container, std::uint64_t first, std::uint64_t count) {
  const std::size_t size = container == nullptr ? 0 : container->size();
  return first <= size && count <= size - first;
}

// Returns whether the key meets the preconditions of the effect's primitive.
bool is_applicable(const Key& key, const Effect& any_effect) {
  using namespace effect;
  const auto allows = [&key](ValueType type) { return !key.has_other_type(type); };
  const auto is_list_range = [&](std::uint64_t first, std::uint64_t count) {
    return allows(ValueType::kList) && has_range(key.get_list(), first, count);
  };
  return std::visit(
      Overloaded{[](const SetString&) { return true; },
                 [&](const DeleteKey&) { return key.exists(); },
                 [&](const SetDeadline&) { return key.exists(); },
                 [&](const RenameFrom& rename) { return rename.source != key.get_name(); },
                 [&](const CopyFrom& copy) { return copy.source != key.get_name(); },
                 [](const CreateValue& creation) { return creation.type != ValueType::kNone; },
                 [](const ClearTables& cleared) { return cleared.first <= cleared.last; },
                 [](const ReserveTable&) { return true; },
                 []<int kVersion>(const SetCompressed<kVersion>&) { return false; },
                 [](const DefineDictionary&) { return false; },
                 [&](const WriteRange& change) {
                   return allows(ValueType::kString) && change.offset <= kMaxStringBytes;
                 },
                 [](const TruncateString&) { return false; },
                 [&](const SetField&) { return allows(ValueType::kHash); },
                 [&](const DeleteField&) { return key.get_type() == ValueType::kHash; },
                 [&](const AddMember&) { return allows(ValueType::kSet); },
                 [&](const RemoveMember&) { return key.get_type() == ValueType::kSet; },
                 [&](const SetScore&) { return !key.exists() || has_scores(key); },
                 [&](const RemoveScore&) { return has_scores(key); },
                 [&](const RemoveRanks& change) {
                   const SortedSet* scores =
                       key.get_stream() ? key.get_stream() : key.get_sorted_set();
                   return has_range(scores, change.first_rank, change.count);
                 },
                 [&](const InsertElement& change) { return is_list_range(change.index, 0); },
                 [&](const SetElement& change) { return is_list_range(change.index, 1); },
                 [&](const RemoveElements& change) {
                   return is_list_range(change.first_index, change.count);
                 }},
      any_effect);
}

bool needs_key(const Effect& effect) {
  return !std::holds_alternative<effect::ClearTables>(effect) &&
         !std::holds_alternative<effect::ReserveTable>(effect);
}

bool replaces_value(const Effect& effect) {
  return std::holds_alternative<effect::SetString>(effect) ||
         std::holds_alternative<effect::DeleteKey>(effect) ||
         std::holds_alternative<effect::CreateValue>(effect) || is_set_compressed(effect);
}

bool needs_value(const Effect& effect) {
  return !replaces_value(effect) && !std::holds_alternative<effect::SetDeadline>(effect) &&
         !std::holds_alternative<effect::RenameFrom>(effect) &&
         !std::holds_alternative<effect::CopyFrom>(effect);
}

// Prefetches the members of the next few effects of `reader`, as long as they set a score in
// `sorted_set`. Returns their number.
std::size_t prefetch_next_members(const SortedSet& sorted_set, EffectReader reader) {
  MemberPrefetcher prefetcher;
  std::size_t count = 0;
  for (effect::SetScore next;
       count < MemberPrefetcher::kMaxLookupCount && reader.read_next_if<KeyForm::kPrevious>(next);
       ++count) {
    prefetcher.add_lookup(sorted_set, next.member);
  }
  if (count > 0) prefetcher.prefetch_all();
  return count;
}

// If `any_effect` creates a small hash, and all of its fields follow in `reader`, consumes those.
std::optional<Hash> try_read_whole_hash(const Effect& any_effect, EffectReader& reader) {
  constexpr std::size_t kMaxFieldCount = 2048;
  const auto* const creation = std::get_if<effect::CreateValue>(&any_effect);
  if (creation == nullptr || creation->type != ValueType::kHash || creation->expected_size == 0 ||
      creation->expected_size > kMaxFieldCount) {
    return std::nullopt;
  }
  EffectReader lookahead = reader;
  std::vector<HashField> fields(creation->expected_size);
  for (HashField& field : fields) {
    effect::SetField next;
    if (!lookahead.read_next_if<KeyForm::kPrevious>(next)) return std::nullopt;
    field = {next.field, next.value, next.deadline};
  }
  std::optional<Hash> hash = Hash::try_pack_fields(fields);
  if (hash) reader = lookahead;
  return hash;
}

std::string encode_remaining_effects(const KeyedEffect& next, const EffectReader& reader) {
  EffectWriter writer;
  std::visit([&](const auto& effect) { writer.write(next.table, next.name, effect); }, next.effect);
  std::string effects(writer.take_bytes());
  effects += reader.get_remaining();
  return effects;
}

std::unexpected<Error> make_mismatch_error(const Key& key, const Effect& effect) {
  return make_error(
      ErrorCode::kCorruption, "effect with opcode {} does not apply to key {:?}, which has type {}",
      effect.index(), key.get_name().substr(0, 100), static_cast<int>(key.get_type()));
}

}  // namespace

Status EffectApplier::import_effects(std::string_view effects) {
  transaction_.depend_on_all_writes();
  // An imported key is not a new key for the subscribers of keyspace events.
  KeyObserver* const observer = std::exchange(state_.observer, nullptr);
  Status status = apply_effects(effects, /*is_snapshot=*/false, nullptr);
  state_.observer = observer;
  return status;
}

void EffectApplier::begin_replay() {
  KEELKV_CHECK(state_.undo_log.is_empty(), "replay with uncommitted writes");
  transaction_.reset({});
  transaction_.is_replaying_ = true;
}

Status EffectApplier::replay_record(std::string_view effects,
                                    std::vector<std::string>* slow_records) {
  begin_replay();
  return apply_effects(effects, /*is_snapshot=*/false, slow_records);
}

Status EffectApplier::load_snapshot_section(std::string_view effects) {
  begin_replay();
  return apply_effects(effects, /*is_snapshot=*/true, nullptr);
}

const Entry* EffectApplier::find_replayed_entry(std::string_view name) {
  begin_replay();
  return transaction_.find(locate_key(name)).entry_;
}

// Looks keys up without expiring them: the effects contain every deletion.
Status EffectApplier::apply_effects(std::string_view effects, bool is_snapshot,
                                    std::vector<std::string>* slow_records) {
  EffectReader reader(effects);
  Key key;
  bool has_key = false;
  std::size_t prefetched_count = 0;
  std::size_t effect_count = 0;
  for (KeyedEffect next; reader.read_next(next);) {
    if (next.form == KeyForm::kNone) {
      key = {};
      has_key = false;
    } else if (next.form != KeyForm::kPrevious) {
      key = transaction_.find_without_value(locate_key(next.table, next.name));
      has_key = true;
      // A section cannot continue a compressed value, whose dictionary may not be loaded yet.
      if (is_snapshot && key.exists() && key.entry_->is_compressed() &&
          !replaces_value(next.effect)) [[unlikely]] {
        return make_mismatch_error(key, next.effect);
      }
    }
    if (is_snapshot && load_compressed_data(key, next)) {
      key = {};
      has_key = false;
      continue;
    }
    if (slow_records != nullptr) transaction_.replay_work_ += estimate_value_work(key, next);
    const std::size_t work = transaction_.replay_work_ + (kWorkPerEffect * ++effect_count);
    if (work > kMaxInlineWork.get() && has_key) [[unlikely]] {
      if (slow_records != nullptr) {
        slow_records->push_back(encode_remaining_effects(next, reader));
        return {};
      }
      poll_work_monitor();
    }
    if (std::holds_alternative<effect::CreateValue>(next.effect) && has_key && !state_.is_fork) {
      if (std::optional<Hash> hash = try_read_whole_hash(next.effect, reader)) {
        effect_count += hash->size();
        transaction_.put_hash(key, *std::move(hash), kNoDeadline);
        continue;
      }
    }
    if (key.exists() && key.entry_->is_idle()) [[unlikely]] {
      needs_value(next.effect) ? transaction_.expand_value(key)
                               : transaction_.mark_used_without_value(key);
    }
    if (prefetched_count > 0) {
      --prefetched_count;
    } else if (std::holds_alternative<effect::SetScore>(next.effect) && key.get_sorted_set()) {
      prefetched_count = prefetch_next_members(*key.get_sorted_set(), reader);
    }
    if (has_key != needs_key(next.effect) || !is_applicable(key, next.effect) ||
        !execute_effect(key, next, is_snapshot ? kMaxSnapshotReservedCount : kMaxReservedCount))
        [[unlikely]] {
      return make_mismatch_error(key, next.effect);
    }
    if (is_snapshot && key.exists() && !key.entry_->is_inline() &&
        state_.change_value(key.location_, *key.entry_, SnapshotRun{reader}, nullptr).existed) {
      return make_error(ErrorCode::kCorruption, "snapshot repeats an element of key {:?}",
                        key.get_name().substr(0, 100));
    }
  }
  return reader.get_status();
}

Key EffectApplier::find_source_key(TableId table, std::string_view name) const {
  return transaction_.find_without_value(table < kSlotCount ? locate_key(name)
                                                            : locate_key(table, name));
}

// Returns the work of `keyed` beyond kWorkPerEffect.
std::size_t EffectApplier::estimate_value_work(const Key& key, const KeyedEffect& keyed) const {
  // Each effect hashes the key's name for the digest.
  constexpr std::size_t kHashedBytesPerWorkUnit = 256;
  const std::size_t work = (key.location_.name.size() / kHashedBytesPerWorkUnit) +
                           (key.exists() && key.entry_->is_compressed()
                                ? estimate_block_work(*key.entry_, needs_value(keyed.effect)) +
                                      estimate_change_work(Key(), keyed.effect)
                                : estimate_change_work(key, keyed.effect));
  const auto* copy = std::get_if<effect::CopyFrom>(&keyed.effect);
  const auto* rename = std::get_if<effect::RenameFrom>(&keyed.effect);
  if (copy == nullptr && rename == nullptr) return work;
  const Key source = find_source_key(keyed.table, copy != nullptr ? copy->source : rename->source);
  if (source.exists() && source.entry_->is_compressed())
    return work + estimate_block_work(*source.entry_, /*is_expanded=*/false);
  constexpr std::size_t kClonedBytesPerWorkUnit = 16;
  return work + (copy != nullptr ? source.get_bytes_cloned_by_copy() / kClonedBytesPerWorkUnit : 0);
}

// Returns false unless `keyed` is a valid effect that occurs only in snapshots.
bool EffectApplier::load_compressed_data(Key& key, const KeyedEffect& keyed) {
  if (const auto* definition = std::get_if<effect::DefineDictionary>(&keyed.effect)) {
    const DictionaryPointer dictionary = Dictionary::define(definition->bytes);
    if (dictionary) state_.loaded_dictionaries_by_id[dictionary->get_id()] = dictionary;
    return dictionary != nullptr;
  }
  const auto* update = std::get_if<effect::SetCompressed<2>>(&keyed.effect);
  effect::SetCompressed<2> converted;
  if (const auto* earlier = std::get_if<effect::SetCompressed<1>>(&keyed.effect)) {
    converted = {earlier->type, earlier->dictionary_id,
                 convert_block_from_version_1(earlier->block, key.get_name()), earlier->deadline};
    update = &converted;
    state_.has_loaded_version_1_list |= earlier->type == ValueType::kList;
  }
  if (update == nullptr || keyed.form != KeyForm::kClient || update->type == ValueType::kNone)
    return false;
  CompressedValue value{.type = update->type, .block = update->block};
  if (update->dictionary_id != 0) {
    DictionaryPointer& dictionary = state_.loaded_dictionaries_by_id[update->dictionary_id];
    if (!dictionary) dictionary = Dictionary::find_or_create(update->dictionary_id);
    if (!dictionary) return false;
    value.dictionary = dictionary.get();
  }
  transaction_.replace_entry(
      key, state_.allocator.create_compressed_entry(key.get_name(), value, update->deadline));
  return true;
}

// Returns false if the source of a rename or a copy is missing.
bool EffectApplier::execute_effect(Key& key, const KeyedEffect& keyed,
                                   std::uint64_t max_reserved_count) {
  using namespace effect;
  bool has_source = true;
  const auto find_source = [&](std::string_view name) {
    Key source = find_source_key(keyed.table, name);
    has_source = source.exists();
    return source;
  };
  std::visit(
      Overloaded{
          [&](const SetString& update) {
            transaction_.set_string(key, update.bytes, update.deadline);
          },
          [&](const DeleteKey&) { transaction_.delete_key(key); },
          [&](const SetDeadline& update) { transaction_.set_deadline(key, update.deadline); },
          [&](const RenameFrom& rename) {
            if (Key source = find_source(rename.source); has_source)
              transaction_.rename_key(source, key);
          },
          [&](const CopyFrom& copy) {
            if (const Key source = find_source(copy.source); has_source)
              transaction_.copy_key(source, key);
          },
          [&](const CreateValue& creation) {
            const std::uint64_t count = std::min(creation.expected_size, max_reserved_count);
            if (count > kMaxReservedCount && creation.type != ValueType::kString) {
              announce_allocation(count * sizeof(std::uint64_t));
            }
            transaction_.create_value(key, creation.type, count);
          },
          [&](const ClearTables& cleared) {
            transaction_.clear_tables(cleared.first, cleared.last);
          },
          [&](const ReserveTable& reservation) {
            if (!transaction_.is_replaying_) state_.effects.write_without_key(reservation);
            state_.keyspace.reserve(reservation.table,
                                    std::min(reservation.key_count, max_reserved_count));
          },
          [&](const WriteRange& change) {
            if (WorkMonitor::current != nullptr) {
              const std::size_t filled_bytes =
                  key.get_bytes_filled_by_write(change.offset, change.bytes.size());
              if (filled_bytes > kMiB) announce_allocation(filled_bytes);
            }
            transaction_.write_string_range(key, change.offset, change.bytes);
          },
          [](const TruncateString&) {},
          []<int kVersion>(const SetCompressed<kVersion>&) {},
          [](const DefineDictionary&) {},
          [&](const SetField& change) {
            transaction_.set_field(key, change.field, change.value, change.deadline);
          },
          [&](const DeleteField& change) { transaction_.delete_field(key, change.field); },
          [&](const AddMember& change) { transaction_.add_member(key, change.member); },
          [&](const RemoveMember& change) { transaction_.remove_member(key, change.member); },
          [&](const SetScore& change) { transaction_.set_score(key, change.member, change.score); },
          [&](const RemoveScore& change) { transaction_.remove_score(key, change.member); },
          [&](const RemoveRanks& change) {
            transaction_.remove_ranks(key, change.first_rank, change.count);
          },
          [&](const InsertElement& change) {
            transaction_.insert_element(key, change.index, change.element);
          },
          [&](const SetElement& change) {
            transaction_.set_element(key, change.index, change.element);
          },
          [&](const RemoveElements& change) {
            transaction_.remove_elements(key, change.first_index, change.count);
          }},
      keyed.effect);
  return has_source;
}

}  // namespace keelkv::store
