#include "simulation/command_workload.h"

#include "base/injection.h"
#include "simulation/counter_client.h"
#include "simulation/key_workload.h"
#include "simulation/simulated_links.h"
#include "simulation/simulated_reservations.h"

namespace keelkv::simulation {
namespace {

using Command = server::TestConnection::Command;
using Replies = std::vector<resp::Reply>;

constexpr std::size_t kMaxResentWriteCount = 8;
constexpr std::size_t kStateReplyCount = 4;
constexpr std::string_view kPublisherRefusal =
    "ERR an earlier write of the pipeline may have failed";

constexpr std::string_view kScript = R"(
  if ARGV[1] ~= '' then
    redis.call('RPUSH', KEYS[1], ARGV[1])
    redis.call('PUBLISH', 'writes', ARGV[1])
    redis.call('INCR', KEYS[2])
    redis.call('RPUSH', KEYS[3], ARGV[1])
  end
  return {redis.call('LRANGE', KEYS[1], 0, -1), redis.call('GET', KEYS[2]),
          redis.call('LRANGE', KEYS[3], 0, -1), redis.call('LRANGE', KEYS[4], 0, -1)})";

// The keys share their slots with the key workload, whose slots are moved.
struct GroupKeys {
  explicit GroupKeys(std::size_t group_index) : tag("{" + get_key_name(group_index) + "}") {}

  std::string tag;
  std::string list = tag + "list";
  std::string counter = tag + "counter";
  std::string queue = tag + "queue";
  std::string consumed = tag + "consumed";
};

std::vector<Command> make_script(const Invocation& invocation, bool has_token) {
  const GroupKeys keys(invocation.group_index);
  Command command{invocation.write_id.empty() ? "EVAL_RO" : "EVAL",
                  std::string(kScript),
                  "4",
                  keys.list,
                  keys.counter,
                  keys.queue,
                  keys.consumed,
                  invocation.write_id};
  if (has_token) command.insert(command.begin(), {"IDEMPOTENT", keys.tag + invocation.write_id});
  return {command};
}

// The block does what kScript does.
std::vector<Command> make_block(const Invocation& invocation, bool has_token) {
  const GroupKeys keys(invocation.group_index);
  const WriteId& write_id = invocation.write_id;
  std::vector<Command> commands{{"MULTI"}};
  if (has_token) commands.push_back({"IDEMPOTENT", keys.tag + write_id});
  if (!write_id.empty()) {
    commands.insert(commands.end(), {{"RPUSH", keys.list, write_id},
                                     {"PUBLISH", "writes", write_id},
                                     {"INCR", keys.counter},
                                     {"RPUSH", keys.queue, write_id}});
  }
  commands.insert(commands.end(), {{"LRANGE", keys.list, "0", "-1"},
                                   {"GET", keys.counter},
                                   {"LRANGE", keys.queue, "0", "-1"},
                                   {"LRANGE", keys.consumed, "0", "-1"},
                                   {"EXEC"}});
  return commands;
}

std::vector<WriteId> parse_ids(const resp::Reply& reply) {
  std::vector<WriteId> ids;
  ids.reserve(reply.elements.size());
  for (const resp::Reply& element : reply.elements) ids.push_back(element.text);
  return ids;
}

std::size_t parse_counter(const resp::Reply& reply) {
  return reply.text.empty() ? 0 : std::stoul(reply.text);
}

GroupState parse_state(const resp::Reply& reply) {
  const auto parts = std::span(reply.elements).last(kStateReplyCount);
  return {parse_ids(parts[0]), parse_counter(parts[1]), parse_ids(parts[2]), parse_ids(parts[3])};
}

bool is_error(const resp::Reply& reply) { return reply.type == resp::ReplyType::kError; }
bool is_null(const resp::Reply& reply) { return reply.type == resp::ReplyType::kNull; }

}  // namespace

class CommandPort::Client {
 public:
  enum class Kind : std::uint8_t { kWriter, kWatcher, kConsumer, kReplicaReader };

  Client(CommandPort& port, Kind kind)
      : port_(port),
        workload_(port.workload_),
        scheduler_(workload_.scheduler),
        checker_(workload_.checker),
        kind_(kind) {
    reconnect();
    schedule_operation();
  }

  bool is_idle() const {
    if (operations_.empty() || connection_->get_connection().is_blocked_on_primary()) return true;
    shard::Shard& shard = *port_.port_.find_shard();
    if (!connection_->get_connection().is_blocked() || shard.get_role() != shard::Role::kPrimary)
      return false;
    store::Transaction& transaction =
        shard.get_database().begin({.mode = store::TransactionMode::kReplica});
    const bool is_queue_empty = !transaction.open(consumed_queue_).exists();
    std::ignore = transaction.finish();
    return is_queue_empty && port_.port_.owns_slot(get_key_slot(consumed_queue_));
  }

 private:
  struct Operation {
    std::size_t reply_count = 0;
    std::function<void(const Replies&)> handle_replies;
    Replies replies = {};
    bool follows_uncertain_write = false;
  };

  void reconnect() {
    operations_.clear();
    seen_sizes_ = {};
    connection_.emplace(port_.port_, ++port_.connection_count_,
                        [this](resp::Reply reply) { handle_reply(std::move(reply)); });
    if (kind_ == Kind::kReplicaReader) send_commands({{"READONLY"}}, [](const Replies&) {});
  }

  void schedule_operation() {
    port_.node_.get_worker().schedule(scheduler_.draw_log_uniform_duration(1ms, 400ms), [this] {
      schedule_operation();
      if (!workload_.is_running) return;
      if (scheduler_.draw_chance(0.02)) reconnect();
      const std::size_t group_index = scheduler_.draw_index(kGroupCount);
      const bool may_pipeline = kind_ == Kind::kWriter || kind_ == Kind::kReplicaReader;
      if (operations_.size() < (may_pipeline ? 3 : 1)) start_operation(group_index);
    });
  }

  void start_operation(std::size_t group_index) {
    if (kind_ == Kind::kWatcher) return start_watched_write(group_index);
    if (kind_ == Kind::kConsumer) return start_consumption(group_index);
    const bool is_write = kind_ == Kind::kWriter && scheduler_.draw_chance(0.7);
    if (is_write && scheduler_.draw_chance(0.6)) return start_token_write(group_index);
    const Invocation invocation = checker_.invoke(group_index, is_write);
    send_commands((scheduler_.draw_chance(0.5) ? make_script : make_block)(invocation, false),
                  [this, invocation](const Replies& replies) {
                    if (!check_error(invocation, replies.back()))
                      check_state(invocation, replies.back());
                  });
  }

  void start_token_write(std::size_t group_index) {
    std::deque<Invocation>& writes = workload_.token_writes;
    const bool is_new = writes.empty() || scheduler_.draw_chance(0.1);
    if (is_new) writes.push_back(checker_.invoke(group_index, true));
    if (writes.size() > kMaxResentWriteCount) writes.pop_front();
    const Invocation invocation = writes[scheduler_.draw_index(writes.size())];
    const bool is_script = invocation.write_id.back() % 2 == 0;
    send_commands((is_script ? make_script : make_block)(invocation, true),
                  [this, invocation](const Replies& replies) {
                    // The refusal of one attempt says nothing about the others.
                    if (check_error({}, replies.back())) return;
                    const GroupState state = parse_state(replies.back());
                    checker_.check_state(invocation, state, /*may_be_stale=*/false);
                    checker_.check_token_reply(invocation, state);
                  });
  }

  void start_watched_write(std::size_t group_index) {
    const GroupKeys keys(group_index);
    send_commands({{"UNWATCH"}, {"WATCH", keys.counter}, {"GET", keys.counter}},
                  [this, group_index](const Replies& replies) {
                    if (check_error({}, replies[1]) || check_error({}, replies[2])) return;
                    finish_watched_write(group_index, parse_counter(replies[2]));
                  });
  }

  void finish_watched_write(std::size_t group_index, std::size_t watched_counter) {
    const Invocation invocation = checker_.invoke(group_index, true);
    send_commands(make_block(invocation, false), [=, this](const Replies& replies) {
      if (check_error(invocation, replies.back())) return;
      if (is_null(replies.back())) {
        reach_injection_point("simulation_watch_conflict");
        return checker_.check_refused(invocation.write_id);
      }
      const std::size_t counter = check_state(invocation, replies.back()).counter;
      if (counter != watched_counter + 1) {
        scheduler_.report_violation("EXEC raised the counter to {} after WATCH saw {}", counter,
                                    watched_counter);
      }
    });
  }

  void start_consumption(std::size_t group_index) {
    const GroupKeys keys(group_index);
    const Invocation invocation = checker_.invoke(group_index, false);
    consumed_queue_ = keys.queue;
    const std::string timeout_s = scheduler_.draw_chance(0.3) ? "0" : "0.05";
    send_commands({{"BLMOVE", keys.queue, keys.consumed, "LEFT", "RIGHT", timeout_s}},
                  [this, invocation](const Replies& replies) {
                    if (check_error({}, replies[0])) return;
                    checker_.check_consumption(invocation, is_null(replies[0])
                                                               ? std::nullopt
                                                               : std::optional(replies[0].text));
                  });
  }

  // Returns whether `reply` is an error.
  bool check_error(const Invocation& invocation, const resp::Reply& reply) {
    if (!is_error(reply) || reply.text.starts_with("UNCERTAIN")) return is_error(reply);
    if (!reply.text.starts_with(kPublisherRefusal) && !reply.text.starts_with("CLUSTERDOWN") &&
        !reply.text.ends_with("because of previous errors.") &&
        !reply.text.contains("disks of the log nodes are full") &&
        !reply.text.contains("its writes undone")) {
      scheduler_.report_violation("unexpected error {:?}", reply.text);
    }
    if (!invocation.write_id.empty()) checker_.check_refused(invocation.write_id);
    return true;
  }

  GroupState check_state(const Invocation& invocation, const resp::Reply& reply) {
    GroupState state = parse_state(reply);
    checker_.check_state(invocation, state, kind_ == Kind::kReplicaReader);
    if (state.list.size() < std::exchange(seen_sizes_[invocation.group_index], state.list.size())) {
      scheduler_.report_violation("a connection saw the state move backwards");
    }
    return state;
  }

  void send_commands(const std::vector<Command>& commands,
                     std::function<void(const Replies&)> handle_replies) {
    operations_.push_back({commands.size(), std::move(handle_replies)});
    for (const Command& command : commands) connection_->send_command(command);
  }

  // Only an operation that was sent before the client got UNCERTAIN may get kPublisherRefusal.
  void check_publisher_refusal(const resp::Reply& reply) {
    if (!is_error(reply)) return;
    if (reply.text.starts_with("UNCERTAIN")) {
      for (Operation& operation : operations_) operation.follows_uncertain_write = true;
    } else if (reply.text.starts_with(kPublisherRefusal) &&
               !operations_.front().follows_uncertain_write) {
      scheduler_.report_violation("{:?} follows no uncertain write of the pipeline", reply.text);
    }
  }

  void handle_reply(resp::Reply reply) {
    if (operations_.empty()) return scheduler_.report_violation("a reply has no request");
    check_publisher_refusal(reply);
    operations_.front().replies.push_back(std::move(reply));
    if (operations_.front().replies.size() < operations_.front().reply_count) return;
    const Operation operation = std::move(operations_.front());
    operations_.pop_front();
    operation.handle_replies(operation.replies);
  }

  CommandPort& port_;
  CommandWorkload& workload_;
  Scheduler& scheduler_;
  CommandChecker& checker_;
  const Kind kind_;
  std::optional<server::TestConnection> connection_;
  std::deque<Operation> operations_;
  std::array<std::size_t, kGroupCount> seen_sizes_{};
  std::string consumed_queue_;
};

CommandWorkload::CommandWorkload(Scheduler& run_scheduler)
    : scheduler(run_scheduler), checker(scheduler) {
  if (scheduler.draw_chance(0.7)) settings.max_inline_work = 10 + scheduler.draw_index(200);
  if (scheduler.draw_chance(0.5)) settings.max_inline_reply_bytes = 50 + scheduler.draw_index(500);
  if (scheduler.draw_chance(0.5)) settings.script_timeout = 10ms;
}

CommandPort::CommandPort(CommandWorkload& workload, SimulatedDataNode& node, shard::Shard& shard,
                         SimulatedLinks* links)
    : workload_(workload), node_(node), links_(links), port_(*this, shard, node.get_site()) {
  port_.settings.commands = workload.settings;
  const auto connect = [this](ClientSocket::ReplyHandler handle_reply) {
    return std::make_unique<PortSocket>(port_, ++connection_count_, std::move(handle_reply));
  };
  if (workload.make_other_client)
    other_client_ =
        workload.make_other_client(node.get_worker(), "port of " + node.get_name(), connect);
  if (!workload.has_port_clients) return;
  if (workload.slot_workload) {
    for (const GroupKeys& keys : {GroupKeys(0), GroupKeys(1)}) {
      for (const bool is_replica_reader : {false, false, false, false, true}) {
        const auto is_served = [&shard, is_replica_reader, slot = get_key_slot(keys.tag)] {
          return shard.get_slot_ownership().is_owned(slot) &&
                 (is_replica_reader || shard.get_role() == shard::Role::kPrimary);
        };
        slot_connections_.emplace_back(*workload.slot_workload, node.get_worker(), connect,
                                       keys.tag,
                                       is_replica_reader ? slot_check::ClientKind::kReplicaReader
                                                         : slot_check::ClientKind::kTotalOrder,
                                       is_served);
      }
    }
    return;
  }
  for (int count = 0; workload.uses_gateways && count < 2; ++count) {
    counter_clients_.push_back(
        std::make_unique<CounterClient>(workload, node, port_, ++connection_count_));
  }
  using enum Client::Kind;
  for (const auto kind :
       {kWriter, kWriter, kWatcher, kWatcher, kConsumer, kConsumer, kReplicaReader}) {
    clients_.push_back(std::make_unique<Client>(*this, kind));
  }
}

CommandPort::~CommandPort() = default;

server::Link* CommandPort::find_link(const std::string& node_name) {
  return links_->find_link(node_name);
}

bool CommandPort::should_use_gateway() {
  return workload_.uses_gateways && workload_.scheduler.draw_chance(0.75);
}

std::unique_ptr<RemoteReservation> CommandPort::open_memory_reservation(bool is_removal) {
  return may_reserve() ? requester_->open_memory_reservation(is_removal, wake_shard_) : nullptr;
}

std::unique_ptr<RemoteReservation> CommandPort::open_log_reservation() {
  const log::SessionStatus& status = port_.find_shard()->get_log_session().get_status();
  return may_reserve() ? requester_->open_log_reservation(status, wake_shard_) : nullptr;
}

bool CommandPort::is_idle() const {
  return !port_.offload_thread.has_task() && std::ranges::all_of(clients_, &Client::is_idle) &&
         std::ranges::all_of(counter_clients_, &CounterClient::is_idle) &&
         std::ranges::all_of(slot_connections_, &SlotConnection::is_idle);
}

void CommandPort::schedule_at(MonotonicTime time, std::function<void()> action) {
  // A busy worker handles further messages of the log before it wakes a client.
  if (workload_.uses_gateways && workload_.scheduler.draw_stall(0.1)) {
    time += workload_.scheduler.draw_log_uniform_duration(10us, 20ms);
  }
  node_.get_worker().schedule(node_.get_clock().get_delay_until(time), std::move(action));
}

void CommandPort::schedule_offload_step(std::function<void()> action) {
  Scheduler& scheduler = workload_.scheduler;
  const Duration max_delay = scheduler.draw_chance(0.02) ? 800ms : 3ms;
  node_.get_worker().schedule(scheduler.draw_log_uniform_duration(20us, max_delay),
                              std::move(action));
}

void CommandPort::handle_message(const server::Message& message) {
  workload_.checker.check_applied(message.payload);
}

}  // namespace keelkv::simulation
