#include "store/huge_page_pool.h"

#include <sys/mman.h>

#include <cstring>
#include <memory>
#include <utility>

namespace keelkv::store {
namespace {

// Large mappings keep a heap of terabytes below vm.max_map_count.
constexpr std::size_t kMappingBytes = 256 * kMiB;

}  // namespace

char* HugePagePool::take_page() {
  const std::scoped_lock lock(mutex_);
  page_taken_.notify_one();
  return resident_page_count_ > 0 ? resident_pages_[--resident_page_count_] : map_page();
}

void HugePagePool::run_prefaulting(const std::stop_token& stop_token) {
  const std::stop_callback wake_on_stop(stop_token, [this] {
    const std::scoped_lock lock(mutex_);
    page_taken_.notify_one();
  });
  std::unique_lock lock(mutex_);
  while (!stop_token.stop_requested()) {
    char* const page = resident_page_count_ < resident_pages_.size() ? map_page() : nullptr;
    if (page == nullptr) {
      page_taken_.wait(lock);
      continue;
    }
    lock.unlock();
    std::memset(page, 0, kPageBytes);
    lock.lock();
    resident_pages_[resident_page_count_++] = page;
  }
}

std::size_t HugePagePool::get_resident_page_count() const {
  const std::scoped_lock lock(mutex_);
  return resident_page_count_;
}

char* HugePagePool::map_page() {
  if (remaining_page_count_ == 0) {
    std::size_t size = kMappingBytes;
    void* mapping = mmap(nullptr, size, PROT_READ | PROT_WRITE,
                         MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    if (mapping == MAP_FAILED) return nullptr;
    // Fails on a kernel without transparent huge pages, where ordinary pages serve as well.
    if (should_advise_) madvise(mapping, size, MADV_HUGEPAGE);
    next_page_ = static_cast<char*>(std::align(kPageBytes, kPageBytes, mapping, size));
    remaining_page_count_ = size / kPageBytes;
  }
  --remaining_page_count_;
  return std::exchange(next_page_, next_page_ + kPageBytes);
}

}  // namespace keelkv::store
