#include "server/load_shedder.h"

#include "server/session.h"

namespace keelkv::server {
namespace {

// Behind a full input, further requests queue in the kernel and in the client, where no tick sees
// them.
constexpr std::size_t kMaxUnseenBytes = 4 * kMiB;
constexpr int kMaxElapsedTickCount = 4;

int count_ticks(Duration duration) {
  return std::max(static_cast<int>(duration / shard::Shard::kTickInterval), 1);
}

}  // namespace

LoadShedder::LoadShedder(Duration write_timeout)
    : max_queued_tick_count_(count_ticks(write_timeout / 6)),
      max_burst_tick_count_(count_ticks(write_timeout / 2)) {}

void LoadShedder::start_tick(MonotonicTime now) {
  constexpr Duration kInterval = shard::Shard::kTickInterval;
  counted_until_ = std::clamp(counted_until_, now - (kMaxElapsedTickCount * kInterval), now);
  elapsed_tick_count_ = count_ticks(now - counted_until_);
  counted_until_ += elapsed_tick_count_ * kInterval;
  shedding_tick_count_ = std::max(shedding_tick_count_ - 1, 0);
}

// All marked requests had arrived when they were marked, so they share one age.
void LoadShedder::age_requests(Session& session) {
  RequestBuffer& input = session.get_input();
  // A client whose every turn empties its input asks for no more than its share.
  if (!session.has_waiting_requests() || !session.waits_for_other_clients()) return;
  if (!input.is_marked(1)) {
    session.forget_earlier_waits();
    input.mark_bytes();
  }
  WaitLimit& wait_limit = session.get_wait_limit();
  const int tick_count = wait_limit.count_queued_tick(elapsed_tick_count_);
  if (tick_count > 1) ++delayed_session_count_;
  if (tick_count <= max_queued_tick_count_ || !is_overloaded() || wait_limit.is_overdue()) {
    return;
  }
  wait_limit.mark_overdue();
  shedding_tick_count_ = max_burst_tick_count_;
  if (input.get_size() >= Session::kMaxWaitingInputBytes) input.mark_bytes(kMaxUnseenBytes);
}

// The count falls gradually, because the refusals themselves empty the queues for a moment.
void LoadShedder::finish_tick() {
  const bool is_congested = std::exchange(delayed_session_count_, 0) >= kMinDelayedSessionCount;
  congested_tick_count_ =
      std::clamp(congested_tick_count_ + (is_congested ? elapsed_tick_count_ : -1), 0,
                 2 * max_burst_tick_count_);
}

}  // namespace keelkv::server
