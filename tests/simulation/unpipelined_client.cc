#include "simulation/unpipelined_client.h"

#include "base/injection.h"
#include "simulation/key_workload.h"

namespace keelkv::simulation {
namespace {

// The keys 2n and 2n + 1 are in one slot.
constexpr std::size_t kCounterCount = 2 * kTagCount;
constexpr Duration kLifetime = 30ms;
// The simulated wall clocks differ by less.
constexpr Duration kClockTolerance = 5ms;

std::string make_counter_key(std::size_t key_index) {
  return fmt::format("{{{}}}shared{}", get_key_name(key_index / 2), key_index);
}

}  // namespace

UnpipelinedClient::UnpipelinedClient(EndpointWorkload& endpoints, UnpipelinedWorkload& workload,
                                     Thread& thread, std::string name, EndpointKind kind,
                                     Connector connect)
    : endpoints_(endpoints),
      workload_(workload),
      scheduler_(endpoints.scheduler),
      thread_(thread),
      name_(std::move(name)),
      has_total_order_(kind == EndpointKind::kStandalone),
      connect_(std::move(connect)) {
  reconnect();
  schedule_request();
}

void UnpipelinedClient::reconnect() {
  requests_.clear();
  socket_.reset();
  socket_ = connect_(std::bind_front(&UnpipelinedClient::handle_reply, this));
}

// --- Requests ---

void UnpipelinedClient::schedule_request() {
  const bool is_probing = name_ == workload_.probed_name;
  thread_.schedule(scheduler_.draw_duration(20us, is_probing ? 300us : 1ms), [this, is_probing] {
    if (!endpoints_.is_running) return;
    schedule_request();
    // A client that is stuck behind a fault would miss the reads that could be stale.
    const bool is_stuck =
        !requests_.empty() && !endpoints_.unaffected_names.contains(name_) &&
        scheduler_.get_time() - requests_[0].start_time > (is_probing ? 600us : 6ms) &&
        (is_probing || scheduler_.draw_chance(0.1));
    // The new connection of a port may use its gateway.
    if (is_stuck || socket_->is_closed() || std::exchange(is_redirected_, false)) reconnect();
    if (!requests_.empty()) return;
    is_probing ? send_counter_command(draw_key_index(), /*is_increment=*/false) : send_request();
  });
}

std::size_t UnpipelinedClient::draw_key_index() {
  if (scheduler_.draw_chance(0.6)) return scheduler_.draw_index(kCounterCount);
  return workload_.last_key_index ^ (scheduler_.draw_chance(0.4) ? scheduler_.draw_index(4) : 0);
}

void UnpipelinedClient::send_request() {
  if (scheduler_.draw_chance(workload_.block_probability)) {
    const bool is_script = workload_.has_single_shard && scheduler_.draw_chance(0.4);
    return is_script ? send_script(draw_key_index()) : send_block(draw_key_index());
  }
  if (workload_.checks_deadlines && scheduler_.draw_chance(0.05)) return send_expiring_request();
  const bool is_write = scheduler_.draw_chance(workload_.write_probability);
  const std::size_t key_index = is_write ? scheduler_.draw_index(kCounterCount) : draw_key_index();
  send_counter_command(key_index, is_write);
  if (!scheduler_.draw_chance(workload_.pipelining_probability * (is_write ? 10 : 1))) return;
  thread_.schedule(scheduler_.draw_duration({}, 200us), [this, key_index] {
    if (requests_.empty()) return;
    const bool is_increment = scheduler_.draw_chance(0.7);
    send_counter_command(key_index ^ (scheduler_.draw_chance(0.5) ? 0 : 2), is_increment);
  });
}

void UnpipelinedClient::send_counter_command(std::size_t key_index, bool is_increment) {
  const bool is_in_same_slot = std::exchange(last_key_index_, key_index) / 2 == key_index / 2;
  send_command({.kind = Kind::kCounters,
                .accesses = {{key_index, is_increment}},
                .is_ordered = !requests_.empty() && (has_total_order_ || is_in_same_slot)},
               {is_increment ? "INCR" : "GET", make_counter_key(key_index)});
}

void UnpipelinedClient::send_block(std::size_t key_index) {
  Request request{.kind = Kind::kCounters};
  // WATCH takes the block to a session of its own on the primary.
  if (scheduler_.draw_chance(0.5))
    send_command({}, {"WATCH", make_counter_key(key_index) + "unwritten"});
  send_command({}, {"MULTI"});
  // Some blocks have keys of two slots, which may be on two shards.
  const std::size_t mask = scheduler_.draw_chance(0.3) ? 2 : 1;
  for (const std::size_t index : {key_index, key_index ^ mask}) {
    const bool is_increment = scheduler_.draw_chance(0.7);
    request.accesses.push_back({index, is_increment});
    send_command({}, {is_increment ? "INCR" : "GET", make_counter_key(index)});
  }
  last_key_index_ = key_index;
  send_command(std::move(request), {"EXEC"});
}

void UnpipelinedClient::send_script(std::size_t key_index) {
  last_key_index_ = key_index;
  send_command({.kind = Kind::kCounters, .accesses = {{key_index, true}, {key_index ^ 2, true}}},
               {"EVAL", "return {redis.call('INCR', KEYS[1]), redis.call('INCR', ARGV[1])}", "1",
                make_counter_key(key_index), make_counter_key(key_index ^ 2)});
}

void UnpipelinedClient::send_expiring_request() {
  if (expiry_time_) return send_command({Kind::kExpiringRead}, {"GET", expiring_key_});
  // An abandoned SET may still execute, so each has a key of its own.
  expiring_key_ = fmt::format("expiring{}", endpoints_.client_count++);
  send_command({Kind::kExpiringWrite},
               {"SET", expiring_key_, "value", "PX", std::to_string(kLifetime / 1ms)});
}

void UnpipelinedClient::send_command(Request request, const ClientSocket::Command& command) {
  request.start_time = scheduler_.get_time();
  requests_.push_back(std::move(request));
  socket_->send_command(command);
}

// --- Replies ---

void UnpipelinedClient::handle_reply(const resp::Reply& reply) {
  Request request = std::move(requests_.front());
  requests_.pop_front();
  if (reply.is_error()) {
    if (endpoints_.unaffected_names.contains(name_))
      scheduler_.report_violation("a client of {} got {:?}", name_, reply.text);
    is_redirected_ = reply.text.starts_with("MOVED");
    return last_history_index_.reset();
  }
  const bool is_aborted_block = request.accesses.size() > 1 && reply.is_null();
  if (request.kind == Kind::kCounters && !is_aborted_block)
    return record_counters(std::move(request), reply);
  last_history_index_.reset();
  if (request.kind == Kind::kExpiringWrite)
    expiry_time_ = scheduler_.get_time() + kLifetime + kClockTolerance;
  if (request.kind != Kind::kExpiringRead || request.start_time < *expiry_time_) return;
  reach_injection_point("simulation_expired_key_read");
  if (!reply.is_null()) scheduler_.report_violation("{} has outlived its deadline", expiring_key_);
  expiry_time_.reset();
}

void UnpipelinedClient::record_counters(Request request, const resp::Reply& reply) {
  for (std::size_t index = 0; index < request.accesses.size(); ++index) {
    CounterHistory::Access& access = request.accesses[index];
    const resp::Reply& value = reply.elements.empty() ? reply : reply.elements.at(index);
    access.value =
        value.type == resp::ReplyType::kBulkString ? std::stoll(value.text) : value.integer;
    std::int64_t& shown_value = workload_.shown_values[access.key_index];
    if (access.value > shown_value) workload_.last_key_index = access.key_index;
    shown_value = std::max(shown_value, access.value);
  }
  (request.accesses[0].is_increment ? workload_.write_latencies : workload_.read_latencies)
      .push_back(scheduler_.get_time() - request.start_time);
  last_history_index_ = workload_.history.add_request(
      {name_, request.start_time, scheduler_.get_time(), std::move(request.accesses),
       request.is_ordered ? last_history_index_ : std::nullopt});
}

}  // namespace keelkv::simulation
