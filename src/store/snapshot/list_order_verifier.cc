#include "store/snapshot/list_order_verifier.h"

#include <algorithm>

namespace keelkv::store {

bool ListOrderVerifier::begin_run(std::size_t final_index) {
  const auto current = runs_.begin() + current_run_index_;
  if (const auto next = current + 1;
      next != runs_.end() && next->final_index == current->get_end()) {
    current->hash.append(next->hash);
    runs_.erase(next);
  }
  // The first run starts at 0, even if it is empty.
  auto run = std::ranges::upper_bound(runs_, final_index, {}, &Run::final_index) - 1;
  if (final_index < run->get_end()) return false;
  if (final_index > run->get_end()) run = runs_.insert(run + 1, {final_index});
  current_run_index_ = run - runs_.begin();
  preceding_element_count_ = 0;
  for (auto earlier = runs_.begin(); earlier != run; ++earlier)
    preceding_element_count_ += earlier->hash.count;
  return true;
}

bool ListOrderVerifier::add_element(const effect::InsertElement& insertion) {
  OrderHash& hash = runs_[current_run_index_].hash;
  if (insertion.index != preceding_element_count_ + hash.count) return false;
  hash.append(OrderHash::from_element(insertion.element));
  return true;
}

std::uint32_t ListOrderVerifier::compute_order_digest() const {
  OrderHash hash;
  for (const Run& run : runs_) hash.append(run.hash);
  return hash.value;
}

}  // namespace keelkv::store
