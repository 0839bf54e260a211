#include "store/decision_hash.h"

#include <vector>

#include "store/transaction.h"
#include "store/types/hash.h"

namespace keelkv::store {

void delete_tokens_except_decisions(Transaction& transaction, SlotRange slots) {
  std::vector<std::pair<Slot, Hash>> decision_tables;
  for (std::size_t slot = slots.first; slot <= slots.last; ++slot) {
    if (const Hash* decisions = transaction.open_token(slot, kDecisionTableName).get_hash())
      decision_tables.emplace_back(slot, decisions->clone());
  }
  transaction.delete_tokens(slots);
  for (auto& [slot, decisions] : decision_tables) {
    Key key = transaction.open_token(slot, kDecisionTableName);
    transaction.put_hash(key, std::move(decisions));
  }
}

}  // namespace keelkv::store
