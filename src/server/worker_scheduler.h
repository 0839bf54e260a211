#pragma once

#include <functional>

#include "io/backend.h"
#include "io/event_loop.h"
#include "server/request_scheduler.h"

namespace keelkv::server {

// Runs a RequestScheduler on a worker's event loop.
class WorkerScheduler final : private RequestScheduler::Host {
 public:
  // `flush_links` sends what sessions have queued for gateways and primaries.
  WorkerScheduler(io::EventLoop& loop, const commands::CommandTable& table, Duration write_timeout,
                  std::function<void()> flush_links)
      : loop_(loop),
        flush_links_(std::move(flush_links)),
        scheduler_(*this, table, write_timeout, &loop.get_backend().get_socket_wait_sampler()),
        slice_hook_(loop, [this] { run_slice(); }),
        wakeup_hook_(loop, [this] { scheduler_.run_wakeups(); }) {}

  RequestScheduler& get_scheduler() { return scheduler_; }

 private:
  // RequestScheduler::Host
  MonotonicTime read_clock() const override { return MonotonicClock::now(); }
  void schedule_slice() override { slice_hook_.schedule(); }
  void schedule_wakeups() override { wakeup_hook_.schedule(); }
  void flush_links() override { flush_links_(); }

  void run_slice() {
    // A second slice would delay the output of the first.
    const std::uint64_t iteration_index = loop_.get_iteration_index();
    if (std::exchange(slice_iteration_index_, iteration_index) == iteration_index)
      return slice_hook_.schedule_next_iteration();
    scheduler_.run_slice(loop_.get_busy_since());
    slice_hook_.cancel();
    if (scheduler_.has_ready_sessions()) slice_hook_.schedule_next_iteration();
  }

  io::EventLoop& loop_;
  const std::function<void()> flush_links_;
  RequestScheduler scheduler_;
  io::IterationHook slice_hook_;
  io::IterationHook wakeup_hook_;
  std::uint64_t slice_iteration_index_ = 0;  // The latest slice ran in this iteration of the loop.
};

}  // namespace keelkv::server
