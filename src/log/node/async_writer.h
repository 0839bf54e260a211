#pragma once

#include <linux/aio_abi.h>

#include <cstdint>
#include <functional>
#include <string_view>
#include <vector>

#include "io/event_loop.h"
#include "io/watcher.h"

namespace keelkv::log {

// Submits durable direct writes from an event loop with Linux AIO. Unlike with io_uring, a killed
// process keeps its file locks until its writes have ended, so none can overtake its successor's.
class AsyncWriter {
 public:
  // Receives the number of bytes that are durable, or a negated errno. -EAGAIN and -EOPNOTSUPP mean
  // that the kernel could not start the write without blocking.
  using Callback = std::move_only_function<void(std::int64_t result)>;

  // Fails if the kernel refuses AIO.
  static Result<std::unique_ptr<AsyncWriter>> create(io::EventLoop& loop,
                                                     std::size_t max_write_count);
  // Waits for the writes in flight, and does not call their callbacks.
  ~AsyncWriter();

  // Calls `callback` later, on the loop. Precondition: fewer than max_write_count are in flight.
  void submit_write(int descriptor, std::uint64_t offset, std::string_view bytes,
                    Callback callback);

 private:
  AsyncWriter(io::EventLoop& loop, aio_context_t context, std::size_t max_write_count);

  void reap_completions();

  io::EventLoop& loop_;
  const aio_context_t context_;
  std::vector<Callback> callbacks_;  // An empty one is free for the next write.
  std::vector<io_event> events_;
  io::FileDescriptor completion_event_;
  io::IterationHook completion_hook_;
  io::Watcher completion_watcher_;
};

}  // namespace keelkv::log
