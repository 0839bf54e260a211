#pragma once

#include <array>
#include <cstdint>

#include "base/clock.h"
#include "control/site_ports.h"

namespace keelkv::server {

// Tracks in which site views one port must stay listed; see control::CopyStatus::used_view_mask.
class ViewUsage {
 public:
  // Every active client of a former gateway gets a MOVED within this time.
  static constexpr Duration kDrainDuration = 1s;

  void add_client(control::ViewId view) { ++views_[view].client_count; }
  void remove_client(control::ViewId view) {
    if (--views_[view].client_count == 0) views_[view] = {};
  }
  // Call this periodically while the port is the gateway of `view`.
  void record_service(control::ViewId view, MonotonicTime now) {
    if (views_[view].client_count > 0) views_[view].drain_end_time = now + kDrainDuration;
  }

  std::uint32_t get_used_view_mask(MonotonicTime now) const {
    std::uint32_t mask = 0;
    for (control::ViewId view = 1; view < control::kViewCount; ++view) {
      if (now < views_[view].drain_end_time) mask |= 1U << view;
    }
    return mask;
  }

 private:
  struct Usage {
    std::size_t client_count = 0;
    MonotonicTime drain_end_time = MonotonicTime::min();
  };

  std::array<Usage, control::kViewCount> views_;
};

}  // namespace keelkv::server
