// The decisions and the floor of one home slot. docs/contributors/formats/decisions.md specifies
// their encoding.
#pragma once

#include <optional>
#include <vector>

#include "server/cross_shard/home_messages.h"
#include "store/transaction.h"

namespace keelkv::server::cross_shard {

// It is valid until `transaction` finishes or rolls back, and makes that depend on the table's last
// write.
class DecisionTable {
 public:
  DecisionTable(store::Transaction& transaction, Slot home_slot);

  bool has_decision(const AttemptId& attempt) const;
  std::optional<Decision> find_decision(const AttemptId& attempt) const;
  std::vector<AttemptId> list_attempts(std::size_t max_count) const;
  std::size_t count_decisions() const;
  void add_decision(const AttemptId& attempt, const Decision& decision);
  // Returns whether the decision existed.
  bool remove_decision(const AttemptId& attempt);

  // No attempt with a number up to the floor can execute any more.
  std::uint64_t get_floor() const;
  void raise_floor(std::uint64_t number);

 private:
  std::optional<std::string_view> find_value(std::string_view field) const;

  store::Transaction& transaction_;
  store::Key key_;
};

}  // namespace keelkv::server::cross_shard
