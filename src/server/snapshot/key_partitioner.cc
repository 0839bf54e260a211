#include "server/snapshot/key_partitioner.h"

#include <algorithm>

#include "base/checksum.h"
#include "store/digest.h"
#include "store/effects.h"

namespace keelkv::server {
namespace {

constexpr std::uint32_t kBucketsPerTable = 64;

std::size_t compute_partition(std::uint32_t root) {
  return store::combine_digest(root, 0) % KeyPartitioner::kPartitionCount;
}

std::optional<std::string_view> find_source_name(const store::Effect& effect) {
  if (const auto* rename = std::get_if<store::effect::RenameFrom>(&effect)) return rename->source;
  if (const auto* copy = std::get_if<store::effect::CopyFrom>(&effect)) return copy->source;
  return std::nullopt;
}

}  // namespace

KeyPartitioner::Bucket KeyPartitioner::find_root(store::TableId table, std::string_view name) {
  const Bucket bucket = (table * kBucketsPerTable) + (compute_checksum(name) % kBucketsPerTable);
  Bucket root = bucket;
  for (auto entry = parents_.find(root); entry != parents_.end(); entry = parents_.find(root))
    root = entry->second;
  for (Bucket child = bucket; child != root;) child = std::exchange(parents_[child], root);
  return root;
}

KeyPartitioner::Bucket KeyPartitioner::link_roots(Bucket first, Bucket second) {
  if (first != second) parents_[second] = first;
  return first;
}

Result<std::string> KeyPartitioner::filter_effects(std::string_view effects, Range range) {
  store::EffectReader reader(effects);
  store::EffectWriter writer;
  Bucket root = 0;
  for (store::KeyedEffect next; reader.read_next(next);) {
    if (next.form == store::KeyForm::kNone) {
      if (!std::holds_alternative<store::effect::ReserveTable>(next.effect))
        std::visit([&](const auto& effect) { writer.write_without_key(effect); }, next.effect);
      continue;
    }
    if (next.form != store::KeyForm::kPrevious) root = find_root(next.table, next.name);
    if (const auto source = find_source_name(next.effect)) {
      const store::TableId table = next.table < kSlotCount ? get_key_slot(*source) : next.table;
      root = link_roots(root, find_root(table, *source));
    }
    if (!range.contains(compute_partition(root))) continue;
    std::visit([&](const auto& effect) { writer.write(next.table, next.name, effect); },
               next.effect);
  }
  KEELKV_RETURN_IF_ERROR(reader.get_status());
  return writer.take_bytes();
}

bool KeyPartitioner::contains_group(std::span<const store::KeyName> keys, Range range) {
  if (keys.empty()) return false;
  Bucket root = find_root(keys.front().table, keys.front().name);
  for (const store::KeyName& key : keys) root = link_roots(root, find_root(key.table, key.name));
  return range.contains(compute_partition(root));
}

}  // namespace keelkv::server
