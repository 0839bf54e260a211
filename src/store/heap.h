// Keeps stored data in huge pages, apart from buffers. Returning a free range to the kernel splits
// the huge page around it, and buffers leave free ranges all the time. See journal/allocator.md. It
// is thread-safe: any thread may free what another has allocated.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <thread>

namespace keelkv::store {

// Allocates an entry or the elements of a container. Aborts if the allocation fails.
char* allocate_bytes(std::size_t size);
// `bytes` may be null.
void free_bytes(void* bytes);
// It is faster: passing the size spares the allocator a lookup that usually misses the cache.
void free_bytes(void* bytes, std::size_t size);

// Returns the whole pages within the `size` bytes at `bytes` to the kernel. The range stays
// allocated, and its contents become undefined.
void discard_pages(char* bytes, std::size_t size);

// Represents a base class whose instances are allocated with allocate_bytes(). Its size classes
// align an object to any power of two, up to the page size, that divides the object's size.
struct DataAllocated {
  static void* operator new(std::size_t size) { return allocate_bytes(size); }
  static void operator delete(void* object, std::size_t size) { free_bytes(object, size); }
};

// Lets a standard container allocate with allocate_bytes().
template <typename T>
struct DataAllocator {
  using value_type = T;

  DataAllocator() = default;
  template <typename Other>
  explicit(false) DataAllocator(const DataAllocator<Other>& /*other*/) {}

  T* allocate(std::size_t count) { return reinterpret_cast<T*>(allocate_bytes(count * sizeof(T))); }
  void deallocate(T* elements, std::size_t count) {
    free_bytes(static_cast<void*>(elements), count * sizeof(T));
  }
  bool operator==(const DataAllocator&) const = default;
};

// The tables of all slots outgrow their cell arrays at the same time. These arrays therefore have
// an arena of their own, which returns free pages without splitting those of the entries.
std::uint64_t* allocate_cell_array(std::size_t cell_count);
void free_cell_array(std::uint64_t* cells);

// A process that stores data calls this before it starts the threads that allocate. Makes the
// allocator return free buffer pages within a second. The returned thread prefaults huge pages.
[[nodiscard]] std::jthread start_heap_maintenance();

// Makes `byte_count` bytes of huge pages resident for good, and has the calling thread's ordinary
// allocations use them first. A busy loop touches more small pages than the TLB maps. Rounds down
// to whole pages. See journal/huge-pages-for-buffers.md.
void reserve_huge_buffer_pages(std::size_t byte_count);

// Covers the allocations of up to 14 KiB from this file. All are 0 in a sanitizer build.
struct HeapUsage {
  std::size_t allocated_bytes = 0;
  // These are the free parts of slabs that are in use. Only moving allocations can return them.
  std::size_t fragmented_bytes = 0;
  // Free pages that are still resident.
  std::size_t free_page_bytes = 0;
};

// These functions may block.
HeapUsage measure_heap();
// Returns the free data pages to the kernel. Nothing else does. Unless `after_range` is empty,
// it is called after each system call, and may sleep but not allocate.
void release_free_pages(const std::function<void()>& after_range = {});
// Returns the free pages of buffers now, instead of within a second.
void release_free_buffer_pages();
// While this is enabled, freeing a buffer returns its pages, at the cost of a system call.
void set_immediate_buffer_release(bool is_enabled);
// Returns the free pages, of buffers and of data, in the arenas that the calling thread uses.
void release_thread_pages();
// See HugePagePool::update_advice(). Call it about once a second.
void update_huge_page_advice();

// Returns the bytes that the calling thread has allocated by any means, minus those that it has
// freed. The result is 0 in a sanitizer build.
std::int64_t measure_thread_allocations();

// Frees the allocations that the calling thread has cached, each of which keeps a slab resident.
void flush_thread_cache();

// Returns whether moving the allocation that contains `address` helps to empty its slab.
bool is_in_sparse_slab(const void* address);

// While it exists, the calling thread bypasses its cache and allocates in the arena of `address`.
// An allocation then fills that arena's oldest slab that has a free region.
class RelocationScope {
 public:
  explicit RelocationScope(const void* address);
  RelocationScope(const RelocationScope&) = delete;
  RelocationScope& operator=(const RelocationScope&) = delete;
  ~RelocationScope();

 private:
  [[maybe_unused]] int previous_flags_ = 0;
};

}  // namespace keelkv::store
