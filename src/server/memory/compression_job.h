#pragma once

#include "io/background_job.h"
#include "io/event_loop.h"
#include "store/compression/key_compressor.h"

namespace keelkv::server {

class ClientPort;
class Worker;

// Runs the compressors of one worker's copies in turns, as background work.
class CompressionJob {
 public:
  explicit CompressionJob(Worker& worker);

 private:
  using Progress = store::KeyCompressor::Progress;

  void run_step();
  Progress run_compressor(ClientPort& port);
  void schedule_step();

  Worker& worker_;
  io::BackgroundJob job_;
  io::Timer timer_;
  std::uint16_t port_index_ = 0;
  Progress round_progress_ =
      Progress::kIdle;  // This is the most that a copy has made in this round.
};

}  // namespace keelkv::server
