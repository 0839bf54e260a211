#include "io/memory_holder.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>

#include "base/types.h"

namespace keelkv::io {
namespace {

constexpr std::size_t kStackBytes = 64 * kKiB;

// This shares the thread-local storage of the thread that started it, so it makes only raw system
// calls. `argument` points to the descriptor of the pipe's read end.
int run_holder(void* argument) {
  syscall(SYS_prctl, PR_SET_NAME, "memory-holder");
  const int descriptor = *static_cast<int*>(argument);
  if (descriptor > 0 && syscall(SYS_close_range, 0, descriptor - 1, 0) != 0) return 1;
  if (syscall(SYS_close_range, descriptor + 1, ~0U, 0) != 0) return 1;
  char byte = 0;
  syscall(SYS_read, descriptor, &byte, 1);
  return 0;
}

}  // namespace

Result<FileDescriptor> start_memory_holder() {
  std::array<int, 2> descriptors{};
  if (pipe2(descriptors.data(), O_CLOEXEC) != 0) return make_system_error(errno, "pipe2");
  const FileDescriptor read_end(descriptors[0]);
  FileDescriptor write_end(descriptors[1]);
  // The stack is never unmapped, because the holder outlives this process.
  void* const stack = mmap(nullptr, kStackBytes, PROT_READ | PROT_WRITE,
                           MAP_PRIVATE | MAP_ANONYMOUS | MAP_STACK, -1, 0);
  if (stack == MAP_FAILED) return make_system_error(errno, "mmap");
  *static_cast<int*>(stack) = read_end.get();
  if (clone(run_holder, static_cast<char*>(stack) + kStackBytes, CLONE_VM, stack) < 0) {
    return make_system_error(errno, "clone");
  }
  return write_end;
}

}  // namespace keelkv::io
