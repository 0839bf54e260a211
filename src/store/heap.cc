#include "store/heap.h"

#include <jemalloc/jemalloc.h>
#include <unistd.h>

#include <algorithm>

#include "base/check.h"
#include "base/types.h"

#if KEELKV_USE_JEMALLOC

// jemalloc's options for the whole process. The MALLOC_CONF environment variable overrides them.
// journal/allocator.md has the measurements.
const char* malloc_conf =
    // Lookups in a large keyspace are dominated by TLB misses.
    "thp:always,metadata_thp:auto,"
    // Returning memory to the kernel would otherwise stall a worker.
    "background_thread:true,max_background_threads:1,"
    // These size classes default to one-page slabs, whose metadata adds 3% to every allocation.
    "slab_sizes:32-32:4|64-64:8|128-128:8|256-256:8|512-512:8|1024-1024:8|2048-2048:8|4096-4096:8";

namespace keelkv::store {
namespace {

constexpr std::size_t kMinExcessBytes = 8 * kMiB;
constexpr std::size_t kMinExcessPercent = 2;
constexpr ssize_t kCellDecayMs = 1000;
constexpr ssize_t kNoDecay = -1;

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

unsigned get_cell_arena() {
  static const unsigned cell_arena = [] {
    const auto arena = read_control<unsigned>("arenas.create");
    write_control(fmt::format("arena.{}.dirty_decay_ms", arena), kCellDecayMs);
    return arena;
  }();
  return cell_arena;
}

int get_cell_flags() { return MALLOCX_ARENA(get_cell_arena()) | MALLOCX_TCACHE_NONE; }

std::size_t read_arena_bytes(unsigned arena, std::string_view page_state) {
  return read_control<std::size_t>(fmt::format("stats.arenas.{}.{}", arena, page_state)) *
         getpagesize();
}

}  // namespace

void retain_free_pages() { write_control("arenas.dirty_decay_ms", kNoDecay); }

void release_excess_pages() {
  const unsigned cell_arena = get_cell_arena();
  // Refreshes the statistics.
  write_control<std::uint64_t>("epoch", 1);
  const std::size_t free_bytes =
      read_arena_bytes(MALLCTL_ARENAS_ALL, "pdirty") - read_arena_bytes(cell_arena, "pdirty");
  const std::size_t used_bytes = read_arena_bytes(MALLCTL_ARENAS_ALL, "pactive");
  if (free_bytes <= std::max(kMinExcessBytes, used_bytes / 100 * kMinExcessPercent)) return;
  const std::string name = fmt::format("arena.{}.purge", MALLCTL_ARENAS_ALL);
  KEELKV_CHECK(mallctl(name.c_str(), nullptr, nullptr, nullptr, 0) == 0);
}

std::uint64_t* allocate_cell_array(std::size_t cell_count) {
  void* cells = mallocx(cell_count * sizeof(std::uint64_t), get_cell_flags());
  KEELKV_CHECK(cells != nullptr, "allocation of {} cells failed", cell_count);
  return static_cast<std::uint64_t*>(cells);
}

void free_cell_array(std::uint64_t* cells) { dallocx(cells, get_cell_flags()); }

}  // namespace keelkv::store

#else

// The sanitizers replace jemalloc.
namespace keelkv::store {

void retain_free_pages() {}
void release_excess_pages() {}
std::uint64_t* allocate_cell_array(std::size_t cell_count) { return new std::uint64_t[cell_count]; }
void free_cell_array(std::uint64_t* cells) { delete[] cells; }

}  // namespace keelkv::store

#endif
