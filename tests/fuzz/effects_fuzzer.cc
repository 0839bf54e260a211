// Effects come from log nodes, archives and other shards. Whatever the bytes, applying them must
// fail cleanly or agree with its own replay, its undo and a snapshot.
#include <cstdint>

#include "base/check.h"
#include "store/effect_applier.h"
#include "store/effects.h"
#include "store/snapshot/snapshot_verifier.h"
#include "store/snapshot/snapshot_writer.h"
#include "support/effect_limits.h"

namespace keelkv::store {
namespace {

void check_snapshot(Database& database) {
  SnapshotWriter writer(database, {.section_bytes = 50, .max_immediate_value_bytes = 100});
  while (!writer.is_complete()) writer.run_step();
  Database loaded;
  SnapshotVerifier verifier;
  while (const auto section = writer.take_section()) {
    KEELKV_CHECK(verifier.add_section(*section));
    KEELKV_CHECK(loaded.load_snapshot_section(section->effects));
  }
  KEELKV_CHECK(verifier.finish(writer.get_digests()));
  KEELKV_CHECK(loaded.get_digest() == database.get_digest());
}

void check_effects(std::string_view effects) {
  std::ignore = filter_effects(effects, SlotSet().set(0));
  std::ignore = SnapshotVerifier().add_section({.effects = std::string(effects)});
  std::ignore = Database().load_snapshot_section(effects);

  Database primary;
  Transaction& transaction = primary.begin({.lsn = 1});
  const bool is_valid = EffectApplier(transaction).import_effects(effects).has_value();
  const TransactionResult result = transaction.finish();
  if (is_valid) {
    Database replica;
    KEELKV_CHECK(replica.apply_record(result.effects));
    KEELKV_CHECK(replica.get_digest() == primary.get_digest());
    check_snapshot(primary);
  }
  primary.roll_back_to(0);
  KEELKV_CHECK(primary.get_digest() == 0);
}

}  // namespace
}  // namespace keelkv::store

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const std::string_view effects(reinterpret_cast<const char*>(data), size);
  if (!keelkv::store::asks_for_much_memory(effects)) keelkv::store::check_effects(effects);
  return 0;
}
