// Lets the owner of slow work supervise the code that does it on the same thread, however deep in
// the call stack. On a thread without a monitor, such as a worker, the functions here do nothing.
#pragma once

#include <cstddef>
#include <cstdint>
#include <utility>

namespace keelkv {

class WorkMonitor {
 public:
  // Makes `monitor`, which may be null, that of the calling thread.
  class Scope {
   public:
    explicit Scope(WorkMonitor* monitor) : previous_(std::exchange(current, monitor)) {}
    Scope(const Scope&) = delete;
    Scope& operator=(const Scope&) = delete;
    ~Scope() { current = previous_; }

   private:
    WorkMonitor* const previous_;
  };

  // The thread is about to allocate `byte_count` bytes, possibly 0. Throws to end the work.
  virtual void check_work(std::size_t byte_count) = 0;
  // Another thread has freed `byte_count` bytes that this one had allocated.
  virtual void record_remote_free(std::size_t byte_count) = 0;

  static inline constinit thread_local WorkMonitor* current = nullptr;
  std::uint32_t poll_count = 0;

 protected:
  ~WorkMonitor() = default;
};

// Call this in each iteration of a long loop that an exception may end.
inline void poll_work_monitor() {
  constexpr std::uint32_t kPollsPerCheck = 1024;
  WorkMonitor* const monitor = WorkMonitor::current;
  if (monitor != nullptr && ++monitor->poll_count % kPollsPerCheck == 0) monitor->check_work(0);
}

// Call this before a large allocation, where an exception may be thrown.
inline void announce_allocation(std::size_t byte_count) {
  if (WorkMonitor::current != nullptr) WorkMonitor::current->check_work(byte_count);
}

// Works like container.reserve(), for a vector or a flat hash table.
template <typename Container>
void reserve_announced(Container& container, std::size_t element_count) {
  // A table's capacity is a power of two, of which an eighth stays free.
  constexpr double kMaxSlotsPerElement = requires { container.load_factor(); } ? 2.5 : 1;
  announce_allocation(kMaxSlotsPerElement * element_count * sizeof(typename Container::value_type));
  container.reserve(element_count);
}

// Call this before each insertion into a vector or a flat hash table. Returns `container`.
template <typename Container>
Container& announce_insertion(Container& container) {
  const std::size_t capacity = container.capacity();
  const std::size_t free_count = requires { container.load_factor(); } ? capacity / 8 : 0;
  if (container.size() + free_count == capacity) [[unlikely]] {
    announce_allocation(2 * capacity * sizeof(typename Container::value_type));
  }
  return container;
}

}  // namespace keelkv
