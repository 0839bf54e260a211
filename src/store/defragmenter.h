#pragma once

#include <vector>

#include "store/database.h"
#include "store/key_name.h"
#include "store/types/relocator.h"

namespace keelkv::store {

// Passes over all allocations of a Database, and moves those in sparse slabs. That changes no data,
// so it needs no transaction or log record. Between steps it keeps names and hash positions but no
// pointers, so the database may change in any way, or be replaced.
class Defragmenter {
 public:
  // A step with this budget takes about 25 microseconds.
  static constexpr std::size_t kDefaultStepBudget = 192;

  explicit Defragmenter(Relocator::Policy policy = Relocator::Policy::kSparseSlabs,
                        std::size_t step_budget = kDefaultStepBudget)
      : policy_(policy), step_budget_(step_budget) {}

  // Returns false at the end of a pass. The next call begins another. No transaction may be open.
  bool run_step(Database& database);

  // Returns the number of bytes moved since the previous call.
  std::size_t take_moved_bytes() { return std::exchange(moved_bytes_, 0); }

 private:
  struct UnfinishedValue {
    KeyName key;
    RelocationCursor cursor;
  };

  // Returns false at the end of the pass.
  bool advance_pass(DatabaseState& state, Relocator& relocator);
  void relocate_next_keys(DatabaseState& state, Relocator& relocator);
  void continue_value(DatabaseState& state, Relocator& relocator);

  const Relocator::Policy policy_;
  const std::size_t step_budget_;
  bool is_in_pass_ = false;
  // A recycled entry would keep its slab resident, so a pass begins by freeing this much of them.
  std::size_t recycled_bytes_ = 0;
  std::size_t table_ = 0;
  std::uint64_t position_ = 0;
  std::vector<UnfinishedValue> unfinished_values_;
  std::size_t moved_bytes_ = 0;
};

}  // namespace keelkv::store
