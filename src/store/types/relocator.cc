#include "store/types/relocator.h"

#include <malloc.h>

#include <cstring>

#include "base/injection.h"

namespace keelkv::store {
namespace {

constexpr std::size_t kMoveCost = 2;
constexpr std::size_t kCopiedBytesPerCostUnit = 512;
constexpr int kPoisonByte = 0xDD;

}  // namespace

bool Relocator::should_move(const void* address) {
  ++cost_;
  return address != nullptr && (policy_ == Policy::kEverything || is_in_sparse_slab(address) ||
                                reach_injection_point("store_defragment_everything"));
}

void* Relocator::move_bytes(void* allocation) {
  const RelocationScope scope(allocation);
  const std::size_t size = malloc_usable_size(allocation);
  void* const copy = std::memcpy(allocate_bytes(size), allocation, size);
  if (policy_ == Policy::kEverything) std::memset(allocation, kPoisonByte, size);
  free_bytes(allocation, size);
  count_move(size);
  return copy;
}

void Relocator::count_move(std::size_t byte_count) {
  cost_ += kMoveCost + (byte_count / kCopiedBytesPerCostUnit);
  moved_bytes_ += byte_count;
}

}  // namespace keelkv::store
