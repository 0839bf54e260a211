#include "simulation/slot_connection.h"

namespace keelkv::simulation {
namespace {

// This exceeds every pause that the fault injector causes.
constexpr Duration kReplyTimeout = 20s;

}  // namespace

SlotConnection::SlotConnection(slot_check::SlotWorkload& workload, Thread& worker,
                               Connector connect, std::string hash_tag, slot_check::ClientKind kind,
                               std::function<bool()> is_served, std::function<bool()> is_unaffected)
    : workload_(workload),
      worker_(worker),
      connect_(std::move(connect)),
      hash_tag_(std::move(hash_tag)),
      kind_(kind),
      is_served_(std::move(is_served)),
      is_unaffected_(std::move(is_unaffected)) {
  reconnect();
  schedule_operation();
}

void SlotConnection::reconnect() {
  progress_time_ = worker_.get_scheduler().get_time();
  connection_.reset();
  connection_ = connect_([this](resp::Reply reply) {
    progress_time_ = worker_.get_scheduler().get_time();
    const bool has_failed = reply.is_error() && (reply.text.starts_with("UNCERTAIN") ||
                                                 reply.text.starts_with("UNAVAILABLE"));
    if (has_failed && is_unaffected_()) {
      worker_.get_scheduler().report_violation("{} got {}", client_->describe_pending_request(),
                                               reply.text);
    }
    client_->handle_reply(std::move(reply));
  });
  client_.emplace(workload_, hash_tag_, kind_, [this](const slot_check::Command& command) {
    connection_->send_command(command);
  });
}

void SlotConnection::schedule_operation() {
  Scheduler& scheduler = worker_.get_scheduler();
  worker_.schedule(scheduler.draw_log_uniform_duration(500us, 100ms), [this, &scheduler] {
    schedule_operation();
    if (is_idle()) progress_time_ = scheduler.get_time();
    if (scheduler.get_time() - progress_time_ > kReplyTimeout)
      scheduler.report_violation("no reply to {}", client_->describe_pending_request());
    if ((!workload_.is_auditing() && scheduler.draw_chance(0.005)) || connection_->is_closed())
      reconnect();
    if (is_served_() || scheduler.draw_chance(0.05)) client_->start_operation();
  });
}

}  // namespace keelkv::simulation
