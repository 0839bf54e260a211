#include "store/heap.h"

#include <jemalloc/jemalloc.h>
#include <malloc.h>
#include <pthread.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <cstring>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <vector>

#include "base/check.h"
#include "base/types.h"
#include "store/huge_page_pool.h"

void keelkv::store::discard_pages(char* bytes, std::size_t size) {
  const std::size_t page_bytes = getpagesize();
  void* first_page = bytes;
  if (std::align(page_bytes, page_bytes, first_page, size) != nullptr)
    madvise(first_page, size / page_bytes * page_bytes, MADV_DONTNEED);
}

#if KEELKV_USE_JEMALLOC

// jemalloc's options for the whole process. The MALLOC_CONF environment variable overrides them.
// journal/allocator.md has the measurements.
const char* malloc_conf =
    // This covers jemalloc's own mappings, which hold the buffers, and not the HugePagePool.
    "thp:never,metadata_thp:auto,"
    // Returning memory to the kernel would otherwise stall a worker.
    "background_thread:true,max_background_threads:1,"
    // Otherwise each large buffer is returned as soon as it is freed, and faulted in again.
    "oversize_threshold:0,"
    // These size classes default to one-page slabs, whose metadata adds 3% to every allocation.
    "slab_sizes:32-32:4|64-64:8|128-128:8|256-256:8|512-512:8|1024-1024:8|2048-2048:8|4096-4096:8";

namespace keelkv::store {
namespace {

// A size class is left alone unless more than one in this many of its regions is free.
constexpr std::size_t kRegionsPerToleratedHole = 256;
constexpr ssize_t kDecayMs = 400;
constexpr ssize_t kNoDecay = -1;
// This is the largest size class that has slabs. jemalloc adds a page to a larger allocation, which
// is up to 25%. That page stays untouched if the allocation is aligned and outside a huge page.
constexpr std::size_t kMaxHugePageAllocationBytes = 14 * kKiB;
constexpr int kLargeAllocationFlags = MALLOCX_LG_ALIGN(12) | MALLOCX_TCACHE_NONE;

template <typename T>
T read_control(const std::string& name) {
  T value{};
  std::size_t size = sizeof(value);
  KEELKV_CHECK(mallctl(name.c_str(), &value, &size, nullptr, 0) == 0, "cannot read {}", name);
  return value;
}

template <typename T>
void write_control(const std::string& name, T value) {
  KEELKV_CHECK(mallctl(name.c_str(), nullptr, nullptr, &value, sizeof(value)) == 0,
               "cannot write {}", name);
}

// It is never destroyed, because threads may allocate while the process exits.
struct Heap {
  // MALLOC_CONF=thp:default leaves the page size of the data to the system too.
  const bool should_advise = read_control<const char*>("opt.thp") != std::string_view("default");
  HugePagePool pages{should_advise};
  extent_hooks_t* default_hooks = read_control<extent_hooks_t*>("arena.0.extent_hooks");
  extent_hooks_t hooks = *default_hooks;
  std::mutex mutex;
  // By the ordinary arena of the threads that use it, so that they share no further lock.
  std::map<unsigned, unsigned> data_arenas;
};

void* allocate_extent(extent_hooks_t* hooks, void* address, std::size_t size, std::size_t alignment,
                      bool* is_zeroed, bool* is_committed, unsigned arena);

bool purge_extent(extent_hooks_t* hooks, void* address, std::size_t size, std::size_t offset,
                  std::size_t length, unsigned arena);

Heap& get_heap() {
  static Heap& heap = *[] {
    auto* new_heap = new Heap;
    new_heap->hooks.alloc = allocate_extent;
    new_heap->hooks.purge_forced = purge_extent;
    return new_heap;
  }();
  return heap;
}

void* allocate_extent(extent_hooks_t* /*hooks*/, void* address, std::size_t size,
                      std::size_t alignment, bool* is_zeroed, bool* is_committed, unsigned arena) {
  Heap& heap = get_heap();
  if (address != nullptr || size != HugePagePool::kPageBytes || alignment > size) {
    return heap.default_hooks->alloc(heap.default_hooks, address, size, alignment, is_zeroed,
                                     is_committed, arena);
  }
  *is_zeroed = *is_committed = true;
  return heap.pages.take_page(arena);
}

// This points to the argument of the release_free_pages() that the thread is executing.
constinit thread_local const std::function<void()>* after_purge = nullptr;

bool purge_extent(extent_hooks_t* /*hooks*/, void* address, std::size_t size, std::size_t offset,
                  std::size_t length, unsigned arena) {
  extent_hooks_t* const hooks = get_heap().default_hooks;
  const bool has_failed = hooks->purge_forced(hooks, address, size, offset, length, arena);
  if (after_purge != nullptr && *after_purge) (*after_purge)();
  return has_failed;
}

// Returns an arena that grows by one huge page at a time.
unsigned create_arena(ssize_t decay_ms) {
  const auto arena = read_control<unsigned>("arenas.create");
  write_control(fmt::format("arena.{}.dirty_decay_ms", arena), decay_ms);
  write_control(fmt::format("arena.{}.retain_grow_limit", arena), HugePagePool::kPageBytes);
  write_control(fmt::format("arena.{}.extent_hooks", arena), &get_heap().hooks);
  return arena;
}

// Holds the hooks of an arena that never purges `reserved_bytes`, which would split its huge pages.
struct ReservingHooks : extent_hooks_t {
  // jemalloc expects zeros in a range whose purge has succeeded, so a partial one counts as failed.
  static bool purge_unreserved(extent_hooks_t* hooks, void* address, std::size_t size,
                               std::size_t offset, std::size_t length, unsigned arena) {
    const auto& self = static_cast<const ReservingHooks&>(*hooks);
    char* const start = static_cast<char*>(address);
    const auto purge_range = [&](const char* first, const char* end) {
      return first < end && self.next_hooks->purge_forced(self.next_hooks, address, size,
                                                          first - start, end - first, arena);
    };
    char* const first = start + offset;
    char* const end = first + length;
    char* const reserved_first = self.reserved_bytes.data();
    char* const reserved_end = reserved_first + self.reserved_bytes.size();
    if (end <= reserved_first || first >= reserved_end) return purge_range(first, end);
    purge_range(first, reserved_first);
    purge_range(reserved_end, end);
    return true;
  }

  extent_hooks_t* next_hooks = nullptr;
  std::span<char> reserved_bytes;
};

// These are the flags of mallocx() for data, or 0 before the thread's first use.
constinit thread_local int data_flags = 0;

// Without this, the thread's ordinary arena has the data above kMaxHugePageAllocationBytes.
constinit thread_local std::optional<unsigned> large_data_arena;

// A thread's ordinary cache would mix data and buffers.
class DataCache {
 public:
  DataCache() {
    Heap& heap = get_heap();
    const std::scoped_lock lock(heap.mutex);
    unsigned& arena = heap.data_arenas[read_control<unsigned>("thread.arena")];
    if (arena == 0) arena = create_arena(kNoDecay);
    arena_ = arena;
    data_flags = MALLOCX_ARENA(arena_) | MALLOCX_TCACHE(cache_);
  }
  DataCache(const DataCache&) = delete;
  DataCache& operator=(const DataCache&) = delete;
  ~DataCache() {
    data_flags = MALLOCX_ARENA(arena_) | MALLOCX_TCACHE_NONE;
    write_control("tcache.destroy", cache_);
  }

  unsigned get_arena() const { return arena_; }
  void flush() const { write_control("tcache.flush", cache_); }

 private:
  unsigned arena_ = 0;
  unsigned cache_ = read_control<unsigned>("tcache.create");
};

const DataCache& get_data_cache() {
  thread_local const DataCache cache;
  return cache;
}

int get_data_flags() {
  if (data_flags == 0) [[unlikely]] {
    get_data_cache();
  }
  return data_flags;
}

unsigned get_cell_arena() {
  static const unsigned arena = create_arena(kDecayMs);
  return arena;
}

int get_cell_flags() { return MALLOCX_ARENA(get_cell_arena()) | MALLOCX_TCACHE_NONE; }

std::vector<unsigned> list_arenas() {
  std::vector<unsigned> arenas = {get_cell_arena()};
  const std::scoped_lock lock(get_heap().mutex);
  for (const auto& [thread_arena, arena] : get_heap().data_arenas) arenas.push_back(arena);
  return arenas;
}

std::size_t read_arena_statistic(unsigned arena, std::string_view name) {
  return read_control<std::size_t>(fmt::format("stats.arenas.{}.{}", arena, name));
}

void purge_arena(unsigned arena) {
  const std::string name = fmt::format("arena.{}.purge", arena);
  KEELKV_CHECK(mallctl(name.c_str(), nullptr, nullptr, nullptr, 0) == 0, "cannot call {}", name);
}

// Represents the result of jemalloc's experimental.utilization.query. A bin is one size class of
// one arena.
struct SlabUtilization {
  const char* next_slab = nullptr;  // The bin's next allocation comes from this slab.
  std::size_t free_region_count = 0;
  std::size_t region_count = 0;
  std::size_t slab_bytes = 0;
  std::size_t bin_free_region_count = 0;
  std::size_t bin_region_count = 0;
};

SlabUtilization query_slab(const void* address) {
  static const auto name = [] {
    std::array<std::size_t, 3> components{};
    std::size_t count = components.size();
    KEELKV_CHECK(mallctlnametomib("experimental.utilization.query", components.data(), &count) == 0,
                 "this version of jemalloc cannot report the utilization of a slab");
    return components;
  }();
  SlabUtilization slab;
  std::size_t size = sizeof(slab);
  KEELKV_CHECK(mallctlbymib(name.data(), name.size(), &slab, &size, static_cast<void*>(&address),
                            sizeof(address)) == 0,
               "cannot query the slab of {}", address);
  return slab;
}

}  // namespace

char* allocate_bytes(std::size_t size) {
  void* bytes = size > kMaxHugePageAllocationBytes
                    ? mallocx(size, kLargeAllocationFlags |
                                        (large_data_arena ? MALLOCX_ARENA(*large_data_arena) : 0))
                    : mallocx(std::max<std::size_t>(size, 1), get_data_flags());
  KEELKV_CHECK(bytes != nullptr, "allocation of {} bytes failed", size);
  return static_cast<char*>(bytes);
}

void free_bytes(void* bytes) {
  if (bytes != nullptr) dallocx(bytes, get_data_flags());
}

void free_bytes(void* bytes, std::size_t size) {
  sdallocx(bytes, size,
           size > kMaxHugePageAllocationBytes ? kLargeAllocationFlags : get_data_flags());
}

std::uint64_t* allocate_cell_array(std::size_t cell_count) {
  void* cells = mallocx(cell_count * sizeof(std::uint64_t), get_cell_flags());
  KEELKV_CHECK(cells != nullptr, "allocation of {} cells failed", cell_count);
  return static_cast<std::uint64_t*>(cells);
}

void free_cell_array(std::uint64_t* cells) { dallocx(cells, get_cell_flags()); }

std::jthread start_heap_maintenance() {
  write_control("arenas.dirty_decay_ms", kDecayMs);
  return std::jthread([](const std::stop_token& stop_token) {
    pthread_setname_np(pthread_self(), "prefault");
    get_heap().pages.run_prefaulting(stop_token);
  });
}

// jemalloc reuses the oldest free range that fits, which is this one in a thread's new arena.
void reserve_huge_buffer_pages(std::size_t byte_count) {
  byte_count -= byte_count % HugePagePool::kPageBytes;
  if (byte_count == 0 || !get_heap().should_advise) return;
  const auto arena = read_control<unsigned>("thread.arena");
  const int flags = MALLOCX_ARENA(arena) | MALLOCX_TCACHE_NONE;
  auto* const bytes =
      static_cast<char*>(mallocx(byte_count, flags | MALLOCX_ALIGN(HugePagePool::kPageBytes)));
  KEELKV_CHECK(bytes != nullptr, "allocation of {} bytes failed", byte_count);
  madvise(bytes, byte_count, MADV_HUGEPAGE);
  std::memset(bytes, 0, byte_count);

  const std::string name = fmt::format("arena.{}.extent_hooks", arena);
  const std::scoped_lock lock(get_heap().mutex);  // Threads may share an arena.
  auto* const next_hooks = read_control<extent_hooks_t*>(name);
  auto* const hooks = new ReservingHooks{*next_hooks, next_hooks, {bytes, byte_count}};
  hooks->purge_lazy = nullptr;
  hooks->purge_forced = ReservingHooks::purge_unreserved;
  write_control<extent_hooks_t*>(name, hooks);
  dallocx(bytes, flags);
  // Large stored values would fill the pages for good.
  const auto arena_count = read_control<unsigned>("opt.narenas");
  large_data_arena = (arena + (arena_count / 2)) % arena_count;
}

HeapUsage measure_heap() {
  // An arena that is newer than the statistics has none.
  const std::vector<unsigned> arenas = list_arenas();
  write_control<std::uint64_t>("epoch", 1);
  HeapUsage usage;
  for (const unsigned arena : arenas) {
    const std::size_t allocated_bytes = read_arena_statistic(arena, "small.allocated") +
                                        read_arena_statistic(arena, "large.allocated");
    const std::size_t active_bytes = read_arena_statistic(arena, "pactive") * getpagesize();
    usage.allocated_bytes += allocated_bytes;
    usage.fragmented_bytes += active_bytes - std::min(allocated_bytes, active_bytes);
    usage.free_page_bytes += read_arena_statistic(arena, "pdirty") * getpagesize();
  }
  // These pages decay by themselves.
  usage.free_page_bytes -= read_arena_statistic(get_cell_arena(), "pdirty") * getpagesize();
  return usage;
}

void release_free_pages(const std::function<void()>& after_range) {
  after_purge = &after_range;
  for (const unsigned arena : list_arenas()) purge_arena(arena);
  after_purge = nullptr;
}

void release_free_buffer_pages() {
  const auto automatic_arena_count = read_control<unsigned>("opt.narenas");
  for (unsigned arena = 0; arena < automatic_arena_count; ++arena) purge_arena(arena);
}

void set_immediate_buffer_release(bool is_enabled) {
  ssize_t decay_ms = is_enabled ? 0 : kDecayMs;
  write_control("arenas.dirty_decay_ms", decay_ms);
  const auto automatic_arena_count = read_control<unsigned>("opt.narenas");
  for (unsigned arena = 0; arena < automatic_arena_count; ++arena) {
    // This fails for an arena that no thread has used yet, which will get the default above.
    const std::string name = fmt::format("arena.{}.dirty_decay_ms", arena);
    mallctl(name.c_str(), nullptr, nullptr, &decay_ms, sizeof(decay_ms));
  }
}

void release_thread_pages() {
  purge_arena(read_control<unsigned>("thread.arena"));
  if (large_data_arena) purge_arena(*large_data_arena);
  purge_arena(get_data_cache().get_arena());
}

std::int64_t measure_thread_allocations() {
  thread_local const auto* const allocated = read_control<std::uint64_t*>("thread.allocatedp");
  thread_local const auto* const freed = read_control<std::uint64_t*>("thread.deallocatedp");
  return static_cast<std::int64_t>(*allocated - *freed);
}

void update_huge_page_advice() { get_heap().pages.update_advice(); }

void flush_thread_cache() { get_data_cache().flush(); }

bool is_in_sparse_slab(const void* address) {
  if (get_heap().pages.get_owner(address) == HugePagePool::kNoOwner) return false;
  const SlabUtilization slab = query_slab(address);
  const bool is_being_filled =
      reinterpret_cast<std::uintptr_t>(address) - reinterpret_cast<std::uintptr_t>(slab.next_slab) <
      slab.slab_bytes;
  return slab.free_region_count > 0 && !is_being_filled &&
         slab.bin_free_region_count >=
             std::max(slab.region_count, slab.bin_region_count / kRegionsPerToleratedHole);
}

// jemalloc's own arenas.lookup would wait for the lock that measure_heap() holds.
RelocationScope::RelocationScope(const void* address) : previous_flags_(get_data_flags()) {
  const unsigned arena = get_heap().pages.get_owner(address);
  if (arena != HugePagePool::kNoOwner) data_flags = MALLOCX_ARENA(arena) | MALLOCX_TCACHE_NONE;
}

RelocationScope::~RelocationScope() { data_flags = previous_flags_; }

}  // namespace keelkv::store

#else

// The sanitizers replace jemalloc.
namespace keelkv::store {

char* allocate_bytes(std::size_t size) {
  // This is the alignment that DataAllocated promises.
  const std::size_t alignment = std::clamp<std::size_t>(size & -size, sizeof(void*), 4 * kKiB);
  void* bytes = nullptr;
  KEELKV_CHECK(posix_memalign(&bytes, alignment, size) == 0, "allocation of {} bytes failed", size);
  return static_cast<char*>(bytes);
}
void free_bytes(void* bytes) { std::free(bytes); }
void free_bytes(void* bytes, std::size_t size) {
  // A wrong size would corrupt jemalloc's heap silently. The sanitizers report the exact one.
  KEELKV_CHECK(malloc_usable_size(bytes) == size, "{} bytes are freed as {}",
               malloc_usable_size(bytes), size);
  std::free(bytes);
}
std::uint64_t* allocate_cell_array(std::size_t cell_count) {
  return reinterpret_cast<std::uint64_t*>(allocate_bytes(cell_count * sizeof(std::uint64_t)));
}
void free_cell_array(std::uint64_t* cells) { free_bytes(cells); }
std::jthread start_heap_maintenance() { return {}; }
void reserve_huge_buffer_pages(std::size_t /*byte_count*/) {}
HeapUsage measure_heap() { return {}; }
void release_free_pages(const std::function<void()>& /*after_range*/) {}
void release_free_buffer_pages() {}
void set_immediate_buffer_release(bool /*is_enabled*/) {}
void release_thread_pages() {}
std::int64_t measure_thread_allocations() { return 0; }
void update_huge_page_advice() {}
void flush_thread_cache() {}
bool is_in_sparse_slab(const void* /*address*/) { return false; }
RelocationScope::RelocationScope(const void* /*address*/) {}
RelocationScope::~RelocationScope() = default;

}  // namespace keelkv::store

#endif
