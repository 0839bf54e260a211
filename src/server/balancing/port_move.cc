#include "server/balancing/port_move.h"

#include <condition_variable>
#include <mutex>

#include "base/logging.h"
#include "server/balancing/port_placement.h"
#include "server/client_port.h"

namespace keelkv::server {
namespace {

constexpr Duration kPollInterval = 250us;
// A port that has not left by then stays, for example because a client does not read its replies.
constexpr Duration kDepartureTimeout = 100ms;
// Clients are then redirected or refused, as in any election.
constexpr Duration kArrivalTimeout = 500ms;
// The target's other ports wait for at most this long, unless the port is already leaving.
constexpr Duration kTransferTimeout = 2ms;

// One worker at a time runs the methods, except for send_port() and receive_port().
class PortMove : public std::enable_shared_from_this<PortMove> {
 public:
  PortMove(Worker& source, std::uint16_t port_index, Worker& target)
      : source_(source), port_index_(port_index), target_(target) {}

  std::future<void> get_future() { return finished_.get_future(); }

  void start_departure() {
    port_ = source_.get_ports().at(port_index_).get();
    if (!is_movable(*port_)) return finished_.set_value();
    start_time_ = MonotonicClock::now();
    port_->pause_sessions();
    continue_departure();
  }

 private:
  enum class TransferState : std::uint8_t { kPending, kCancelled, kSent };

  struct Transfer {
    std::mutex mutex;
    std::condition_variable state_changed;
    TransferState state = TransferState::kPending;
    std::unique_ptr<ClientPort> port;
  };

  // The timer owns this object, and is destroyed on the thread of `worker`.
  void schedule_step(Worker& worker, void (PortMove::*step)()) {
    timer_.emplace(worker.get_loop(), [owner = shared_from_this(), step] {
      const auto run_step = std::bind_front(step, owner);
      owner->timer_.reset();
      run_step();
    });
    timer_->start_after(kPollInterval);
  }

  // Takes the next steps toward the departure, and returns whether none is left.
  bool prepare_departure() {
    if (!is_movable(*port_) || !port_->detach_sockets()) return false;
    shard::Shard& shard = *port_->find_shard();
    if (shard.get_role() != shard::Role::kPrimary) return true;
    was_primary_ = true;
    shard.hand_over(source_.get_node().self.name);
    return false;
  }

  void continue_departure() {
    if (MonotonicClock::now() > start_time_ + kDepartureTimeout) return finish_move("stays on");
    if (!prepare_departure()) return schedule_step(source_, &PortMove::continue_departure);
    // Both workers reach these tasks after the same node-wide tasks, so each of those finds the
    // port exactly once.
    const std::shared_ptr<PortMove> owner = shared_from_this();
    const auto transfer = std::make_shared<Transfer>();
    const std::lock_guard lock(source_.get_node().task_order_mutex);
    source_.post([owner, transfer] { owner->send_port(*transfer); });
    target_.post([owner, transfer] { owner->receive_port(*transfer); });
  }

  void send_port(Transfer& transfer) {
    const std::lock_guard lock(transfer.mutex);
    transfer.state_changed.notify_one();
    if (transfer.state == TransferState::kCancelled || !prepare_departure()) {
      transfer.state = TransferState::kCancelled;
      return schedule_step(source_, &PortMove::continue_departure);
    }
    copy_ = port_->leave_worker();
    copy_.was_primary = was_primary_;
    transfer.port = source_.take_port(port_index_);
    transfer.state = TransferState::kSent;
    source_.get_node().placement->record_move(port_index_, target_.get_index());
  }

  void receive_port(Transfer& transfer) {
    std::unique_lock lock(transfer.mutex);
    transfer.state_changed.wait_for(lock, kTransferTimeout,
                                    [&] { return transfer.state != TransferState::kPending; });
    if (transfer.state != TransferState::kSent) {
      transfer.state = TransferState::kCancelled;
      return;
    }
    target_.add_port(port_index_, std::move(transfer.port));
    port_->join_worker(target_, std::move(copy_));
    continue_arrival();
  }

  void continue_arrival() {
    const shard::Shard* const shard = port_->find_shard();
    const bool is_starting = shard != nullptr && (shard->get_role() == shard::Role::kLoading ||
                                                  shard->get_primary_node().empty());
    if (is_starting && MonotonicClock::now() < start_time_ + kArrivalTimeout) {
      return schedule_step(target_, &PortMove::continue_arrival);
    }
    ++target_.get_node().moved_copy_count;
    finish_move("moved to");
  }

  void finish_move(std::string_view outcome) {
    port_->resume_sessions();
    log_info("the {} on port {} {} worker {}; its clients waited for {:.1f} ms",
             was_primary_ ? "primary" : "copy", port_->get_self().port, outcome,
             port_->get_worker().get_index(), to_milliseconds(MonotonicClock::now() - start_time_));
    finished_.set_value();
  }

  Worker& source_;
  const std::uint16_t port_index_;
  Worker& target_;
  ClientPort* port_ = nullptr;
  MonotonicTime start_time_;
  bool was_primary_ = false;
  MovedCopy copy_;
  std::optional<io::Timer> timer_;
  std::promise<void> finished_;
};

}  // namespace

// Each worker delivers its own messages before it forwards them, so a subscriber that changed its
// worker could miss a message or receive it twice.
bool is_movable(const ClientPort& port) {
  return port.find_copy() != nullptr && port.get_subscriptions().is_empty() &&
         port.get_copy().is_movable();
}

std::future<void> move_port(Worker& source, std::uint16_t port_index, Worker& target) {
  const auto move = std::make_shared<PortMove>(source, port_index, target);
  std::future<void> finished = move->get_future();
  source.post([move] { move->start_departure(); });
  return finished;
}

}  // namespace keelkv::server
