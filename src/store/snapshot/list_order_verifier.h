#pragma once

#include <absl/container/inlined_vector.h>

#include "store/effects.h"
#include "store/types/order_hash.h"

namespace keelkv::store {

// Computes the order digest of a list from its InsertElement effects in a snapshot. Its memory
// depends only on the number of gaps between the runs so far, which the writer bounds.
class ListOrderVerifier {
 public:
  // Returns false if an earlier run covers `final_index`.
  bool begin_run(std::size_t final_index);
  // Returns false if a loader would not put the element at the end of the current run.
  bool add_element(const effect::InsertElement& insertion);
  std::uint32_t compute_order_digest() const;

 private:
  struct Run {
    std::size_t get_end() const { return final_index + hash.count; }

    std::size_t final_index = 0;
    OrderHash hash = {};
  };

  absl::InlinedVector<Run, 1> runs_{Run()};  // They are in the order of the list.
  std::size_t current_run_index_ = 0;
  std::size_t preceding_element_count_ = 0;  // The runs before the current one have these.
};

}  // namespace keelkv::store
