#include "simulation/counter_client.h"

#include "base/injection.h"
#include "simulation/key_workload.h"

namespace keelkv::simulation {
namespace {

constexpr std::size_t kMaxPipelineLength = 12;

// The keys share their slots with the key workload, whose slots are moved.
std::string get_counter_name(std::size_t index) {
  return fmt::format("{{{}}}counter{}", get_key_name(index % kGroupCount), index);
}

std::int64_t parse_value(const resp::Reply& reply) {
  return reply.type == resp::ReplyType::kBulkString ? std::stoll(reply.text) : reply.integer;
}

}  // namespace

CounterClient::CounterClient(CommandWorkload& workload, SimulatedDataNode& node,
                             server::TestPort& port, std::uint64_t id)
    : workload_(workload),
      scheduler_(workload.scheduler),
      node_(node),
      counter_index_(workload.shown_counter_values.size()),
      connection_(port, id, std::bind_front(&CounterClient::handle_reply, this)) {
  workload.shown_counter_values.push_back(0);
  connection_.get_connection().use_gateway();
  if (counter_index_ % 4 == 3) send_command({}, {"READONLY"});
  schedule_batch();
}

void CounterClient::schedule_batch() {
  node_.get_worker().schedule(scheduler_.draw_log_uniform_duration(300us, 100ms), [this] {
    schedule_batch();
    if (!workload_.is_running || requests_.size() >= kMaxPipelineLength) return;
    for (std::size_t count = 1 + scheduler_.draw_index(4); count > 0; --count) send_request();
  });
}

void CounterClient::send_request() {
  const std::string name = get_counter_name(counter_index_);
  switch (scheduler_.draw_index(10)) {
    case 0:
    case 1:
      return send_command({Kind::kIncrement}, {"INCR", name});
    case 2:
    case 3:
      return send_command({Kind::kRead}, {"GET", name});
    case 4:
      // This is a write that leaves no record.
      return send_command({Kind::kRead}, {"GETEX", name});
    case 5:
      return send_command({}, {"PING"});
    case 6:
    case 7:
      return send_group_reads();
    default:
      return send_shared_read(workload_.last_shown_counter_index);
  }
}

// A READONLY read need not see what the clients of other gateways have seen.
void CounterClient::send_shared_read(std::size_t counter_index) {
  if (counter_index_ % 4 == 3) return;
  const std::string name = get_counter_name(counter_index);
  const Request request{Kind::kSharedRead, counter_index,
                        workload_.shown_counter_values[counter_index]};
  send_command(request, {"GET", name});
}

// After an interruption, these replies come from different sources: the gateway repeats the first
// read, and a receipt carries the second. The block is large enough to run on a fork.
void CounterClient::send_group_reads() {
  const std::string tag = fmt::format("{{{}}}", get_key_name(counter_index_ % kGroupCount));
  const std::string name = tag + "group";
  send_command({Kind::kGroupCounter}, {"GET", name});
  if (scheduler_.draw_chance(0.8)) {
    send_command({Kind::kGroupCounter}, {"GETEX", name});
    if (scheduler_.draw_chance(0.5)) send_command({Kind::kGroupCounter}, {"INCR", name});
    return;
  }
  server::TestConnection::Command long_read(60, name);
  long_read[0] = "EXISTS";
  send_command({}, {"MULTI"});
  send_command({}, long_read);
  send_command({}, {"INCR", get_counter_name(counter_index_)});
  send_command({}, {"GET", name});
  send_command({Kind::kBlock}, {"EXEC"});
}

void CounterClient::send_command(const Request& request,
                                 const server::TestConnection::Command& command) {
  requests_.push_back(request);
  connection_.send_command(command);
}

void CounterClient::handle_reply(const resp::Reply& reply) {
  if (requests_.empty()) return scheduler_.report_violation("a reply has no request");
  const Request request = requests_.front();
  requests_.pop_front();
  if (reply.type == resp::ReplyType::kError) {
    const bool is_uncertain =
        request.kind != Kind::kSharedRead && reply.text.starts_with("UNCERTAIN");
    if (is_uncertain && (request.kind == Kind::kIncrement || request.kind == Kind::kBlock))
      ++uncertain_count_;
    if (node_.get_site() == workload_.unaffected_site ||
        !(is_uncertain || reply.text.starts_with("CLUSTERDOWN") ||
          reply.text.ends_with("because of previous errors.") ||
          reply.text.contains("disks of the log nodes are full"))) {
      scheduler_.report_violation("a client of {} got {:?}", node_.get_name(), reply.text);
    }
    return;
  }
  if ((reply.type == resp::ReplyType::kSimpleString) != (request.kind == Kind::kOther)) {
    return scheduler_.report_violation("the replies of a pipeline are out of order");
  }
  const std::int64_t value = parse_value(reply);
  switch (request.kind) {
    case Kind::kIncrement:
    case Kind::kRead:
      return check_own_counter(value, request.kind == Kind::kIncrement);
    case Kind::kGroupCounter:
      return check_group_counter(value);
    case Kind::kBlock:
      check_own_counter(reply.elements.at(1).integer, /*is_increment=*/true);
      return check_group_counter(parse_value(reply.elements.at(2)));
    default:
      if (value >= request.min_value) return;
      scheduler_.report_violation("a read shows {} after a reply showed {}", value,
                                  request.min_value);
  }
}

void CounterClient::check_group_counter(std::int64_t value) {
  if (value < std::exchange(group_value_, value)) {
    scheduler_.report_violation("a connection saw a shared counter move backwards");
  }
}

void CounterClient::check_own_counter(std::int64_t value, bool is_increment) {
  const std::int64_t expected_value = value_ + (is_increment ? 1 : 0);
  if (value < expected_value || value > expected_value + uncertain_count_) {
    return scheduler_.report_violation("counter {} is {} instead of {}, with {} uncertain",
                                       counter_index_, value, expected_value, uncertain_count_);
  }
  reach_injection_point("simulation_counter_checked");
  uncertain_count_ -= value - expected_value;
  workload_.shown_counter_values[counter_index_] = value_ = value;
  if (is_increment) workload_.last_shown_counter_index = counter_index_;
}

}  // namespace keelkv::simulation
