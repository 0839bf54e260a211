#pragma once

#include "io/background_job.h"
#include "io/event_loop.h"
#include "store/defragmenter.h"

namespace keelkv::server {

class Worker;

// Defragments the copies of one worker, one after another, as background work.
class DefragmentationJob {
 public:
  explicit DefragmentationJob(Worker& worker);

  // The end of the pass decrements NodeContext::defragmenting_worker_count.
  void start_pass();

 private:
  void run_step();
  void schedule_step();

  Worker& worker_;
  io::BackgroundJob job_;
  io::Timer retry_timer_;
  store::Defragmenter defragmenter_;
  std::uint16_t port_index_ = 0;
};

}  // namespace keelkv::server
