#include "simulation/slot_connection.h"

namespace keelkv::simulation {
namespace {

// This exceeds every pause that the fault injector causes.
constexpr Duration kReplyTimeout = 20s;

}  // namespace

SlotConnection::SlotConnection(slot_check::SlotWorkload& workload, SimulatedDataNode& node,
                               server::TestPort& port, std::uint64_t& connection_count,
                               std::string hash_tag, bool is_replica_reader)
    : workload_(workload),
      worker_(node.get_worker()),
      port_(port),
      connection_count_(connection_count),
      hash_tag_(std::move(hash_tag)),
      is_replica_reader_(is_replica_reader) {
  reconnect();
  schedule_operation();
}

void SlotConnection::reconnect() {
  progress_time_ = worker_.get_scheduler().get_time();
  connection_.emplace(port_, ++connection_count_, [this](resp::Reply reply) {
    progress_time_ = worker_.get_scheduler().get_time();
    client_->handle_reply(std::move(reply));
  });
  client_.emplace(
      workload_, hash_tag_, is_replica_reader_,
      [this](const slot_check::Command& command) { connection_->send_command(command); });
}

void SlotConnection::schedule_operation() {
  Scheduler& scheduler = worker_.get_scheduler();
  worker_.schedule(scheduler.draw_log_uniform_duration(500us, 100ms), [this, &scheduler] {
    schedule_operation();
    if (is_idle()) progress_time_ = scheduler.get_time();
    if (scheduler.get_time() - progress_time_ > kReplyTimeout)
      scheduler.report_violation("no reply to {}", client_->describe_pending_request());
    if (!workload_.is_auditing() && scheduler.draw_chance(0.005)) reconnect();
    if (is_served() || scheduler.draw_chance(0.05)) client_->start_operation();
  });
}

bool SlotConnection::is_served() const {
  const shard::Shard& shard = *port_.find_shard();
  return shard.get_slot_ownership().is_owned(get_key_slot(hash_tag_)) &&
         (is_replica_reader_ || shard.get_role() == shard::Role::kPrimary);
}

}  // namespace keelkv::simulation
