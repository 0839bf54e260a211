#include "store/heap.h"

#include <jemalloc/jemalloc.h>
#include <malloc.h>
#include <pthread.h>
#include <unistd.h>

#include <algorithm>
#include <cstdlib>
#include <map>
#include <mutex>

#include "base/check.h"
#include "base/types.h"
#include "store/huge_page_pool.h"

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

constexpr std::size_t kMinExcessBytes = 8 * kMiB;
constexpr std::size_t kMinExcessPercent = 2;
constexpr ssize_t kDecayMs = 400;
constexpr ssize_t kNoDecay = -1;
// Larger allocations would leave much of a huge page unused. This is also the largest size that a
// thread cache holds, so the caches for data never hold memory of another arena.
constexpr std::size_t kMaxHugePageAllocationBytes = 32 * kKiB;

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

// Never destroyed, because threads may allocate while the process exits.
struct Heap {
  // MALLOC_CONF=thp:default leaves the page size of the data to the system too.
  HugePagePool pages{read_control<const char*>("opt.thp") != std::string_view("default")};
  extent_hooks_t* default_hooks = read_control<extent_hooks_t*>("arena.0.extent_hooks");
  extent_hooks_t hooks = *default_hooks;
  std::mutex mutex;
  // By the ordinary arena of the threads that use it, so that they share no further lock.
  std::map<unsigned, unsigned> data_arenas;
};

void* allocate_extent(extent_hooks_t* hooks, void* address, std::size_t size, std::size_t alignment,
                      bool* is_zeroed, bool* is_committed, unsigned arena);

Heap& get_heap() {
  static Heap& heap = *[] {
    auto* new_heap = new Heap;
    new_heap->hooks.alloc = allocate_extent;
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
  return heap.pages.take_page();
}

// Returns an arena that grows by one huge page at a time.
unsigned create_arena(ssize_t decay_ms) {
  const auto arena = read_control<unsigned>("arenas.create");
  write_control(fmt::format("arena.{}.dirty_decay_ms", arena), decay_ms);
  write_control(fmt::format("arena.{}.retain_grow_limit", arena), HugePagePool::kPageBytes);
  write_control(fmt::format("arena.{}.extent_hooks", arena), &get_heap().hooks);
  return arena;
}

// The flags of mallocx() for data, or 0 before the thread's first use.
constinit thread_local int data_flags = 0;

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

 private:
  unsigned arena_ = 0;
  unsigned cache_ = read_control<unsigned>("tcache.create");
};

int get_data_flags() {
  if (data_flags == 0) [[unlikely]] {
    thread_local const DataCache cache;
  }
  return data_flags;
}

int get_cell_flags() {
  static const unsigned arena = create_arena(kDecayMs);
  return MALLOCX_ARENA(arena) | MALLOCX_TCACHE_NONE;
}

std::size_t read_arena_bytes(unsigned arena, std::string_view page_state) {
  return read_control<std::size_t>(fmt::format("stats.arenas.{}.{}", arena, page_state)) *
         getpagesize();
}

}  // namespace

char* allocate_bytes(std::size_t size) {
  void* bytes = size > kMaxHugePageAllocationBytes
                    ? std::malloc(size)
                    : mallocx(std::max<std::size_t>(size, 1), get_data_flags());
  KEELKV_CHECK(bytes != nullptr, "allocation of {} bytes failed", size);
  return static_cast<char*>(bytes);
}

void free_bytes(void* bytes) {
  if (bytes != nullptr) dallocx(bytes, get_data_flags());
}

void free_bytes(void* bytes, std::size_t size) { sdallocx(bytes, size, get_data_flags()); }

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

void release_excess_pages() {
  const std::map<unsigned, unsigned> data_arenas = [] {
    const std::scoped_lock lock(get_heap().mutex);
    return get_heap().data_arenas;
  }();
  // Refreshes the statistics.
  write_control<std::uint64_t>("epoch", 1);
  std::size_t unused_bytes = 0;
  std::size_t used_bytes = 0;
  for (const auto& [thread_arena, arena] : data_arenas) {
    unused_bytes += read_arena_bytes(arena, "pdirty");
    used_bytes += read_arena_bytes(arena, "pactive");
  }
  if (unused_bytes <= std::max(kMinExcessBytes, used_bytes / 100 * kMinExcessPercent)) return;
  for (const auto& [thread_arena, arena] : data_arenas) {
    const std::string name = fmt::format("arena.{}.purge", arena);
    KEELKV_CHECK(mallctl(name.c_str(), nullptr, nullptr, nullptr, 0) == 0, "cannot call {}", name);
  }
}

}  // namespace keelkv::store

#else

// The sanitizers replace jemalloc.
namespace keelkv::store {

char* allocate_bytes(std::size_t size) {
  // The alignment that DataAllocated promises.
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
std::uint64_t* allocate_cell_array(std::size_t cell_count) { return new std::uint64_t[cell_count]; }
void free_cell_array(std::uint64_t* cells) { delete[] cells; }
std::jthread start_heap_maintenance() { return {}; }
void release_excess_pages() {}

}  // namespace keelkv::store

#endif
