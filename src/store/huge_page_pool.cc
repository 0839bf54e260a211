#include "store/huge_page_pool.h"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <memory>
#include <utility>
#include <vector>

#include "base/check.h"

namespace keelkv::store {
namespace {

// Large mappings keep a heap of terabytes below vm.max_map_count.
constexpr std::size_t kMappingBytes = 256 * kMiB;
constexpr std::size_t kAddressSpaceBytes = std::size_t{1} << 48;
constexpr std::size_t kMappingsPerAdviceUpdate = 16;
constexpr std::size_t kMaxHoleBytesPerMapping = kMappingBytes / 64;

// Only the parts that are written become resident.
void* map_zeros(std::size_t size) {
  return mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE,
              -1, 0);
}

// Counts the bytes that are missing from the partly resident huge pages of `mapping`.
std::size_t count_hole_bytes(void* mapping) {
  constexpr std::size_t kPageBytes = HugePagePool::kPageBytes;
  std::size_t size = kMappingBytes;
  std::align(kPageBytes, kPageBytes, mapping, size);
  size -= size % kPageBytes;
  std::vector<unsigned char> residency(size / getpagesize());
  if (mincore(mapping, size, residency.data()) != 0) return 0;
  const std::size_t part_count = kPageBytes / getpagesize();
  std::size_t hole_count = 0;
  for (auto page = residency.begin(); page != residency.end(); page += part_count) {
    hole_count +=
        std::count_if(page, page + part_count, [](unsigned char bits) { return (bits & 1) == 0; }) %
        part_count;
  }
  return hole_count * getpagesize();
}

}  // namespace

struct HugePagePool::Tables {
  struct Mapping {
    void* address;
    bool has_many_holes;
  };

  // It is indexed by address / kPageBytes.
  std::array<Owner, kAddressSpaceBytes / kPageBytes> owners;
  std::array<Mapping, kAddressSpaceBytes / kMappingBytes> mappings;
};

HugePagePool::HugePagePool(bool should_advise)
    : should_advise_(should_advise), tables_(static_cast<Tables*>(map_zeros(sizeof(Tables)))) {
  KEELKV_CHECK(tables_ != MAP_FAILED, "cannot map {} bytes of address space", sizeof(Tables));
  madvise(tables_, sizeof(Tables), MADV_NOHUGEPAGE);
}

HugePagePool::~HugePagePool() { munmap(tables_, sizeof(Tables)); }

char* HugePagePool::take_page(Owner owner) {
  const std::scoped_lock lock(mutex_);
  page_taken_.notify_one();
  char* const page =
      resident_page_count_ > 0 ? resident_pages_[--resident_page_count_] : map_page();
  if (page != nullptr) tables_->owners[reinterpret_cast<std::uintptr_t>(page) / kPageBytes] = owner;
  return page;
}

HugePagePool::Owner HugePagePool::get_owner(const void* address) const {
  return tables_->owners[reinterpret_cast<std::uintptr_t>(address) / kPageBytes];
}

void HugePagePool::update_advice() {
  const std::size_t mapping_count = [this] {
    const std::scoped_lock lock(mutex_);
    return mapping_count_;
  }();
  for (std::size_t count = std::min(mapping_count, kMappingsPerAdviceUpdate); count > 0; --count) {
    Tables::Mapping& mapping = tables_->mappings[next_advised_index_++ % mapping_count];
    const bool has_many_holes = count_hole_bytes(mapping.address) > kMaxHoleBytesPerMapping;
    if (std::exchange(mapping.has_many_holes, has_many_holes) != has_many_holes &&
        (has_many_holes || should_advise_)) {
      // The huge pages that are intact stay huge.
      madvise(mapping.address, kMappingBytes, has_many_holes ? MADV_NOHUGEPAGE : MADV_HUGEPAGE);
    }
  }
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
    void* mapping = map_zeros(size);
    if (mapping == MAP_FAILED) return nullptr;
    tables_->mappings[mapping_count_++].address = mapping;
    // Fails on a kernel without transparent huge pages, where ordinary pages serve as well.
    if (should_advise_) madvise(mapping, size, MADV_HUGEPAGE);
    next_page_ = static_cast<char*>(std::align(kPageBytes, kPageBytes, mapping, size));
    remaining_page_count_ = size / kPageBytes;
  }
  --remaining_page_count_;
  return std::exchange(next_page_, next_page_ + kPageBytes);
}

}  // namespace keelkv::store
