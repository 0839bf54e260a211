#include "server/cross_shard/effect_splitter.h"

#include <boost/mp11/algorithm.hpp>
#include <map>
#include <set>

#include "base/overloaded.h"
#include "server/executor/idempotency_token.h"
#include "store/effects.h"
#include "store/key_expirer.h"

namespace keelkv::server::cross_shard {
namespace {

namespace effect = store::effect;
using store::KeyedEffect;

// An element or a key takes at most this much more memory than its effect has bytes.
constexpr std::uint64_t kOverheadBytesPerEffect = 64;

// A record of a stream takes about this much. Removed ones offset at most kMaxReplacedBytes.
constexpr std::uint64_t kMinRecordBytes = 96;
constexpr std::uint64_t kMaxReplacedBytes = 4 * kKiB;
constexpr std::size_t kEncodedBytesPerWorkUnit = 32;

// A part at its memory limit reserves nothing, and must still take these.
bool adds_no_data(const store::Effect& change) {
  return std::visit(
      []<typename Change>(const Change&) {
        return boost::mp11::mp_contains<
            std::tuple<effect::DeleteKey, effect::SetDeadline, effect::DeleteField,
                       effect::RemoveMember, effect::RemoveScore, effect::RemoveElements>,
            Change>::value;
      },
      change);
}

// Represents a rename or a copy.
struct Transfer {
  std::string source;
  std::string destination;
  bool is_rename = false;
};

std::optional<std::string_view> find_transfer_source(const store::Effect& change) {
  if (const auto* rename = std::get_if<effect::RenameFrom>(&change)) return rename->source;
  if (const auto* copy = std::get_if<effect::CopyFrom>(&change)) return copy->source;
  return std::nullopt;
}

class EffectSplitter {
 public:
  EffectSplitter(const commands::CommandContext& context, const store::ImportedKeys& imported,
                 const KeyOwners& owners, std::size_t part_count)
      : context_(context), imported_(imported), owners_(owners), writers_(part_count + 1) {
    result_.parts.resize(part_count);
    for (const auto& [name, exported] : owners.exports_by_name) {
      if (exported->omitted_element_count > 0)
        omitted_counts_.emplace(name, exported->omitted_element_count);
    }
  }

  SplitEffects split() {
    find_replaced_keys();
    // Opening a key can delete what has expired, so it precedes the reading of the effects.
    std::vector<store::Key> replaced_keys;
    replaced_keys.reserve(replaced_names_.size());
    for (const std::string& name : replaced_names_)
      replaced_keys.push_back(transaction_.open(name));
    if (std::ranges::any_of(replaced_keys, has_deadlines)) require_final_deadlines();
    store::EffectReader reader(imported_.get_effects());
    for (KeyedEffect next; reader.read_next(next) && !result_.is_too_large;) route_effect(next);
    for (const store::Key& key : replaced_keys) write_final_value(key);
    // A deletion from a stream also replaces the record of its metadata.
    for (const auto& [owner, record_count] : removed_record_counts_) {
      std::uint64_t& growth_bytes = result_.parts[owner - 1].growth_bytes;
      growth_bytes -= std::min({growth_bytes, record_count * kMinRecordBytes, kMaxReplacedBytes});
    }
    result_.home_effects = writers_[kHomeExecutor].take_bytes();
    for (std::size_t index = 0; index < result_.parts.size(); ++index)
      result_.parts[index].effects = writers_[index + 1].take_bytes();
    return std::move(result_);
  }

 private:
  std::optional<ExecutorIndex> find_owner(store::TableId table) const {
    if (!imported_.is_foreign(table)) return kHomeExecutor;
    const auto found = owners_.part_indexes_by_slot.find(table % kSlotCount);
    if (found == owners_.part_indexes_by_slot.end()) return std::nullopt;
    return found->second + 1;
  }

  // The effects of such a key are dropped. So a transfer from it, or a rename onto it, cannot be
  // replayed either.
  void find_replaced_keys() {
    store::EffectReader reader(imported_.get_effects());
    for (KeyedEffect next; reader.read_next(next);) {
      if (const auto source = find_transfer_source(next.effect)) {
        transfers_.push_back({std::string(*source), std::string(next.name),
                              std::holds_alternative<effect::RenameFrom>(next.effect)});
      }
    }
    std::multimap<std::string_view, const Transfer*> transfers_by_key;
    std::vector<const Transfer*> pending;
    for (const Transfer& transfer : transfers_) {
      transfers_by_key.emplace(transfer.source, &transfer);
      transfers_by_key.emplace(transfer.destination, &transfer);
      if (find_owner(get_key_slot(transfer.source)) !=
          find_owner(get_key_slot(transfer.destination)))
        pending.push_back(&transfer);
    }
    const auto replace_key = [&](const std::string& name) {
      if (!replaced_names_.insert(name).second) return;
      const auto [first, end] = transfers_by_key.equal_range(name);
      for (auto entry = first; entry != end; ++entry) pending.push_back(entry->second);
    };
    while (!pending.empty()) {
      const Transfer& transfer = *pending.back();
      pending.pop_back();
      replace_key(transfer.destination);
      if (transfer.is_rename) replace_key(transfer.source);
    }
  }

  // A deadline that has left its shard gets no extension after a suspension of that one's primary.
  void require_final_deadlines() {
    for (const Transfer& transfer : transfers_) {
      const ExportedKey* const exported = owners_.find_export(transfer.source);
      if (exported == nullptr) {
        store::KeyExpirer(transaction_).wait_for_final_deadlines(transfer.source);
      } else if (exported->has_provisional_deadlines) {
        result_.insufficient_exports.push_back(transfer.source);
      }
    }
  }

  // Returns the owner of a key that the request may write.
  std::optional<ExecutorIndex> check_written_key(store::TableId table, std::string_view name) {
    const std::optional<ExecutorIndex> owner = find_owner(table);
    if (owner == kHomeExecutor) return owner;
    const ExportedKey* const exported = owners_.find_export(name);
    // A token's reference needs no lock of its own, because only that token's request writes it.
    if (!owner || (table < kSlotCount && (exported == nullptr || !exported->is_writable))) {
      result_.insufficient_exports.emplace_back(name);
      return std::nullopt;
    }
    return owner;
  }

  void route_effect(KeyedEffect& next) {
    if (next.form == store::KeyForm::kNone) {
      return std::visit([&](const auto& change) { writers_[0].write_without_key(change); },
                        next.effect);
    }
    if (next.form != store::KeyForm::kPrevious) {
      const bool is_replaced = next.table < kSlotCount && replaced_names_.contains(next.name);
      current_owner_ = is_replaced ? std::nullopt : check_written_key(next.table, next.name);
    }
    if (!current_owner_) return;
    store::EffectWriter& writer = writers_[*current_owner_];
    const std::size_t old_size = writer.get_size();
    // A part has reserved nothing for the small reference to a token.
    const bool is_counted =
        *current_owner_ != kHomeExecutor &&
        (next.table < kSlotCount || next.name.size() != TokenReference::kNameBytes);
    if (is_counted) adapt_foreign_effect(next, result_.parts[*current_owner_ - 1]);
    std::visit([&](const auto& change) { writer.write(next.table, next.name, change); },
               next.effect);
    if (!is_counted) return;
    const std::size_t byte_count = writer.get_size() - old_size;
    count_foreign_bytes(byte_count);
    if (const auto* removal = std::get_if<effect::RemoveRanks>(&next.effect)) {
      removed_record_counts_[*current_owner_] += removal->count;
    } else if (!adds_no_data(next.effect)) {
      result_.parts[*current_owner_ - 1].growth_bytes += byte_count + kOverheadBytesPerEffect;
    }
  }

  void adapt_foreign_effect(KeyedEffect& next, PartEffects& part) {
    const auto shift_index = [&](std::uint64_t& index) {
      const auto omitted = omitted_counts_.find(next.name);
      if (index > 0 && omitted != omitted_counts_.end()) index += omitted->second;
    };
    const auto replace_value = [&] { omitted_counts_.erase(next.name); };
    std::visit(Overloaded{[&](effect::InsertElement& change) { shift_index(change.index); },
                          [&](effect::RemoveElements& change) { shift_index(change.first_index); },
                          [&](effect::RemoveRanks& change) { shift_index(change.first_rank); },
                          [&](effect::SetString&) { replace_value(); },
                          [&](effect::DeleteKey&) { replace_value(); },
                          [&](effect::CreateValue&) { replace_value(); },
                          [&](effect::RenameFrom& change) {
                            check_written_key(get_key_slot(change.source), change.source);
                            replace_value();
                          },
                          [&](effect::CopyFrom&) {
                            part.growth_bytes += transaction_.open(next.name).get_memory_bytes();
                            replace_value();
                          },
                          [&](effect::WriteRange& change) {
                            std::uint64_t& offset = highest_offsets_[next.name];
                            part.growth_bytes += change.offset - std::min(offset, change.offset);
                            offset = std::max(offset, change.offset);
                          },
                          [](auto&) {}},
               next.effect);
  }

  void count_foreign_bytes(std::size_t byte_count) {
    foreign_bytes_ += byte_count;
    result_.is_too_large |= foreign_bytes_ > kMaxDecidedEffectsBytes;
  }

  void write_final_value(const store::Key& key) {
    const std::string_view name = key.get_name();
    const Slot slot = get_key_slot(name);
    const std::optional<ExecutorIndex> owner = check_written_key(slot, name);
    if (!owner || result_.is_too_large) return;
    const bool is_foreign = *owner != kHomeExecutor;
    store::EffectWriter& writer = writers_[*owner];
    const std::size_t old_size = writer.get_size();
    if (key.exists()) {
      context_.add_work(std::min(key.get_memory_bytes(), kMaxDecidedEffectsBytes) /
                        kEncodedBytesPerWorkUnit);
      // The home's other copies must get exactly what its primary has.
      result_.is_too_large = !write_whole_value(key, writer, old_size + kMaxDecidedEffectsBytes,
                                                /*has_expired_fields=*/!is_foreign);
    } else if (is_foreign ? owners_.find_export(name)->get_value_bytes() > 0
                          : imported_.did_key_exist(slot, name)) {
      writer.write(slot, name, effect::DeleteKey{});
    }
    if (!is_foreign) return;
    count_foreign_bytes(writer.get_size() - old_size);
    result_.parts[*owner - 1].growth_bytes += key.get_memory_bytes();
  }

  const commands::CommandContext& context_;
  store::Transaction& transaction_ = context_.transaction;
  const store::ImportedKeys& imported_;
  const KeyOwners& owners_;
  std::vector<store::EffectWriter> writers_;  // The index is an ExecutorIndex.
  std::vector<Transfer> transfers_;
  std::set<std::string, std::less<>> replaced_names_;
  absl::flat_hash_map<std::string_view, std::uint64_t> omitted_counts_;
  absl::flat_hash_map<std::string_view, std::uint64_t> highest_offsets_;
  std::map<ExecutorIndex, std::uint64_t> removed_record_counts_;
  std::optional<ExecutorIndex> current_owner_;
  std::size_t foreign_bytes_ = 0;
  SplitEffects result_;
};

}  // namespace

SplitEffects split_effects(const commands::CommandContext& context,
                           const store::ImportedKeys& imported, const KeyOwners& owners,
                           std::size_t part_count) {
  return EffectSplitter(context, imported, owners, part_count).split();
}

}  // namespace keelkv::server::cross_shard
