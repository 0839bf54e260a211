#include "log/node/async_writer.h"

#include <sys/eventfd.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <span>

#include "base/check.h"

namespace keelkv::log {

Result<std::unique_ptr<AsyncWriter>> AsyncWriter::create(io::EventLoop& loop,
                                                         std::size_t max_write_count) {
  aio_context_t context = 0;
  if (syscall(SYS_io_setup, max_write_count, &context) != 0) {
    return make_system_error(errno, "io_setup");
  }
  return std::unique_ptr<AsyncWriter>(new AsyncWriter(loop, context, max_write_count));
}

AsyncWriter::AsyncWriter(io::EventLoop& loop, aio_context_t context, std::size_t max_write_count)
    : loop_(loop),
      context_(context),
      callbacks_(max_write_count),
      events_(max_write_count),
      completion_event_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)),
      // The hook runs after the iteration's input, which the next write then includes.
      completion_hook_(loop, [this] { reap_completions(); }),
      // The watcher is edge-triggered, so the counter need not be read.
      completion_watcher_(loop.get_backend(), completion_event_.get(), EPOLLIN | EPOLLET,
                          [this](std::uint32_t) { completion_hook_.schedule(); }) {}

AsyncWriter::~AsyncWriter() { syscall(SYS_io_destroy, context_); }

void AsyncWriter::submit_write(int descriptor, std::uint64_t offset, std::string_view bytes,
                               Callback callback) {
  const auto free_callback = std::ranges::find_if(callbacks_, std::logical_not{});
  KEELKV_CHECK(free_callback != callbacks_.end(), "{} writes are already in flight",
               callbacks_.size());
  iocb request{};
  request.aio_data = free_callback - callbacks_.begin();
  request.aio_lio_opcode = IOCB_CMD_PWRITE;
  request.aio_rw_flags = RWF_DSYNC | RWF_NOWAIT;
  request.aio_fildes = descriptor;
  request.aio_buf = reinterpret_cast<std::uintptr_t>(bytes.data());
  request.aio_nbytes = bytes.size();
  request.aio_offset = static_cast<std::int64_t>(offset);
  request.aio_flags = IOCB_FLAG_RESFD;
  request.aio_resfd = completion_event_.get();
  iocb* requests = &request;
  if (syscall(SYS_io_submit, context_, 1L, &requests) == 1) {
    *free_callback = std::move(callback);
  } else {
    loop_.post([result = -errno, callback = std::move(callback)]() mutable { callback(result); });
  }
}

void AsyncWriter::reap_completions() {
  timespec timeout{};
  const long event_count =
      syscall(SYS_io_getevents, context_, 0L, events_.size(), events_.data(), &timeout);
  if (event_count < 0 && errno == EINTR) return completion_hook_.schedule_next_iteration();
  KEELKV_CHECK(event_count >= 0, "io_getevents failed with errno {}", errno);
  for (const io_event& event : std::span(events_).first(event_count)) {
    std::exchange(callbacks_[event.data], nullptr)(event.res);
  }
}

}  // namespace keelkv::log
