#pragma once

#include "store/transaction.h"

namespace keelkv::store {

struct KeyedEffect;

// Decodes effects and executes them with the same primitives that produced them.
class EffectApplier {
 public:
  explicit EffectApplier(Transaction& transaction) : transaction_(transaction) {}

  // Executes effects that another database produced (slot migration), as writes of the transaction.
  Status import_effects(std::string_view effects);
  // Works like import_effects(), but informs the KeyObserver, and depends on no earlier write.
  Status apply_prepared_effects(std::string_view effects) {
    return apply_effects(effects, /*is_snapshot=*/false, nullptr);
  }

  // Begins a transaction whose writes are committed already, and need no effects or undo records.
  void begin_replay();
  // Each of these begins such a transaction. Database::apply_records() describes `slow_records`.
  Status replay_record(std::string_view effects, std::vector<std::string>* slow_records);
  Status load_snapshot_section(std::string_view effects);
  // Returns the expanded entry of a client's key as the next replay finds it, or null.
  const Entry* find_replayed_entry(std::string_view name);

 private:
  Status apply_effects(std::string_view effects, bool is_snapshot,
                       std::vector<std::string>* slow_records);
  Key find_source_key(TableId table, std::string_view name) const;
  std::size_t estimate_value_work(const Key& key, const KeyedEffect& keyed) const;
  bool load_compressed_data(Key& key, const KeyedEffect& keyed);
  bool execute_effect(Key& key, const KeyedEffect& keyed, std::uint64_t max_reserved_count);

  Transaction& transaction_;
  DatabaseState& state_ = transaction_.state_;
};

}  // namespace keelkv::store
