// Makes the clocks of one machine jump and stop for a whole run. All other clocks stay right.
#pragma once

#include "simulation/cluster.h"

namespace keelkv::simulation {

class ClockFaults {
 public:
  explicit ClockFaults(Cluster& cluster);

  // The wall clock stays as wrong as it is.
  void stop() { is_active_ = false; }

 private:
  void inject_fault();
  UnixMilliseconds draw_offset();

  Cluster& cluster_;
  Scheduler& scheduler_;
  MachineId machine_id_ = 0;
  bool is_active_ = true;
};

}  // namespace keelkv::simulation
