#pragma once

#include <functional>

#include "shard/forked_request.h"
#include "simulation/key_workload.h"
#include "store/value.h"

namespace keelkv::simulation {

// Executes an Operation on a fork. Every second write of a container also stores that container
// again, so that its record group has one fragment for every few elements.
class ForkedOperation final : public shard::ForkedRequest {
 public:
  // `reply` is null if the operation must be executed again.
  using Callback = std::function<void(const TokenSequence* reply, const shard::Dependency&)>;

  ForkedOperation(const Operation& operation, Callback callback)
      : operation_(operation),
        name_(get_key_name(operation.key_index)),
        callback_(std::move(callback)) {}

  shard::ForkKeys make_keys() const {
    shard::ForkKeys keys{.shared = {{get_key_slot(name_), name_}}};
    if (get_key_kind(operation_.key_index) == KeyKind::kIdempotencyToken)
      keys.shared[0].table += store::kFirstTokenTable;
    if (operation_.token != 0) keys.locked = keys.shared;
    return keys;
  }

  void execute(store::Transaction& transaction) override {
    store::Key key = transaction.open(name_);
    if (operation_.token % 2 == 1) {
      if (const auto* hash = key.get_hash()) transaction.put_hash(key, hash->clone());
      if (const auto* list = key.get_list()) transaction.put_list(key, list->clone());
      if (const auto* set = key.get_sorted_set()) {
        transaction.build_sorted_set(key, set->size(),
                                     [&](auto visit) { set->visit_forward(0, visit); });
      }
    }
    reply_ = execute_operation(transaction, operation_);
  }

  void finish(shard::ForkOutcome outcome, const shard::Dependency& dependency) override {
    callback_(outcome == shard::ForkOutcome::kExecuted ? &reply_ : nullptr, dependency);
  }

 private:
  Operation operation_;
  const std::string name_;
  const Callback callback_;
  TokenSequence reply_;
};

}  // namespace keelkv::simulation
