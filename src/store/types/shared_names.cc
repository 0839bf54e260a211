#include "store/types/shared_names.h"

#include <algorithm>
#include <array>
#include <atomic>
#include <mutex>

namespace keelkv::store {
namespace {

constexpr std::size_t kCellCount = 65536;
constexpr std::size_t kCandidateCount = 8192;
constexpr std::uint16_t kUsesBeforeSharing = 8;
constexpr std::uint16_t kUseCountMask = 0xF;

// This uses open addressing. A cell holds an identifier plus one, stored after the name is
// complete.
std::array<std::atomic<std::uint16_t>, kCellCount> cells;
std::atomic<std::size_t> name_count;
std::mutex insertion_mutex;

// This is a lossy counter per name: a 12-bit fingerprint and a use count. Another name with the
// same index wears the count down, so unique names never reach the threshold, and competing common
// ones do.
bool count_use(std::uint64_t hash) {
  thread_local std::array<std::uint16_t, kCandidateCount> candidates;
  std::uint16_t& candidate = candidates[(hash >> 16) % kCandidateCount];
  const std::uint16_t fingerprint = (hash >> 48) & ~kUseCountMask;
  if ((candidate & ~kUseCountMask) != fingerprint) {
    candidate = (candidate & kUseCountMask) > 0 ? candidate - 1 : fingerprint | 2;
    return false;
  }
  if ((candidate & kUseCountMask) + 2 < 2 * kUsesBeforeSharing) {
    candidate += 2;
    return false;
  }
  candidate = 0;
  return true;
}

}  // namespace

std::optional<SharedNameId> find_shared_name(std::string_view name, std::uint64_t hash) {
  for (std::size_t index = hash % kCellCount;; index = (index + 1) % kCellCount) {
    const std::uint16_t cell = cells[index].load(std::memory_order_acquire);
    if (cell == 0) return std::nullopt;
    if (get_shared_name(cell - 1) == name) return cell - 1;
  }
}

std::optional<SharedNameId> share_name_if_common(std::string_view name, std::uint64_t hash) {
  if (name.size() > kMaxSharedNameBytes || name_count == kMaxSharedNameCount || !count_use(hash)) {
    return std::nullopt;
  }
  const std::lock_guard lock(insertion_mutex);
  if (const auto id = find_shared_name(name, hash)) return id;
  if (name_count == kMaxSharedNameCount) return std::nullopt;

  const SharedNameId id = name_count++;
  shared_names[id].size = name.size();
  std::ranges::copy(name, shared_names[id].bytes.begin());
  std::size_t index = hash % kCellCount;
  while (cells[index].load(std::memory_order_relaxed) != 0) index = (index + 1) % kCellCount;
  cells[index].store(id + 1, std::memory_order_release);
  return id;
}

}  // namespace keelkv::store
