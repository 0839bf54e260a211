// Keeps stored data in huge pages, apart from buffers. Returning a free range to the kernel splits
// the huge page around it, and buffers leave free ranges all the time. See journal/allocator.md.
// Thread-safe: any thread may free what another has allocated.
#pragma once

#include <cstddef>
#include <cstdint>
#include <thread>

namespace keelkv::store {

// For entries and the elements of containers. Aborts if the allocation fails.
char* allocate_bytes(std::size_t size);
// `bytes` may be null.
void free_bytes(void* bytes);
// Faster: passing the size spares the allocator a lookup that usually misses the cache.
void free_bytes(void* bytes, std::size_t size);

// A base class whose instances are allocated with allocate_bytes(). Its size classes align an
// object to any power of two, up to the page size, that divides the object's size.
struct DataAllocated {
  static void* operator new(std::size_t size) { return allocate_bytes(size); }
  static void operator delete(void* object, std::size_t size) { free_bytes(object, size); }
};

// The tables of all slots outgrow their cell arrays at the same time. These arrays therefore have
// an arena of their own, which returns free pages without splitting those of the entries.
std::uint64_t* allocate_cell_array(std::size_t cell_count);
void free_cell_array(std::uint64_t* cells);

// For a process that stores data; call it before starting the threads that allocate. Makes the
// allocator return free buffer pages within a second. The returned thread prefaults huge pages.
[[nodiscard]] std::jthread start_heap_maintenance();

// Returns the free data pages to the kernel if they exceed both 8 MiB and 2% of the data. Nothing
// else returns them, so call it regularly. May block.
void release_excess_pages();

}  // namespace keelkv::store
