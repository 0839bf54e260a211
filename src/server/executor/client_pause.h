#pragma once

#include <algorithm>
#include <optional>

#include "base/clock.h"

namespace keelkv::server {

// Represents the state of CLIENT PAUSE on one port.
class ClientPause {
 public:
  // A new pause can only extend and widen the present one.
  void extend(MonotonicTime deadline, bool pauses_reads) {
    deadline_ = std::max(deadline, deadline_.value_or(deadline));
    pauses_reads_ |= pauses_reads;
  }

  bool is_active() const { return deadline_.has_value(); }
  bool applies_to(bool is_write) const { return is_write || pauses_reads_; }
  MonotonicTime get_deadline() const { return deadline_.value_or(MonotonicTime::max()); }

 private:
  std::optional<MonotonicTime> deadline_;
  bool pauses_reads_ = false;
};

}  // namespace keelkv::server
