#include "base/thread_start.h"

#include <pthread.h>

#include <algorithm>

#include "base/check.h"
#include "base/types.h"

namespace keelkv {

void set_thread_stack_size() {
  constexpr std::size_t kMinStackBytes = 8 * kMiB;
  pthread_attr_t attributes;
  std::size_t stack_bytes = 0;
  const bool is_set =
      pthread_getattr_default_np(&attributes) == 0 &&
      pthread_attr_getstacksize(&attributes, &stack_bytes) == 0 &&
      pthread_attr_setstacksize(&attributes, std::max(stack_bytes, kMinStackBytes)) == 0 &&
      pthread_setattr_default_np(&attributes) == 0;
  KEELKV_CHECK(is_set, "cannot set the stack size of threads to {} bytes", kMinStackBytes);
  pthread_attr_destroy(&attributes);
}

}  // namespace keelkv
