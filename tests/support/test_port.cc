#include "support/test_port.h"

#include <deque>

#include "base/check.h"
#include "server/cross_shard/home_commands.h"
#include "server/cross_shard/participant_commands.h"
#include "server/executor/migration_commands.h"
#include "server/executor/transaction_commands.h"

namespace keelkv::server {
namespace {

using commands::Arguments;
using resp::ReplyWriter;

void execute_ping(Session& /*client*/, Arguments /*arguments*/, ReplyWriter& reply) {
  reply.write_simple_string("PONG");
}

void execute_publish(Session& client, Arguments arguments, ReplyWriter& reply) {
  client.get_port_executor().get_outbox().add_message(
      {MessageScope::kCluster, std::string(arguments[1]), std::string(arguments[2])});
  reply.write_integer(0);
}

void execute_readonly(Session& client, Arguments /*arguments*/, ReplyWriter& reply) {
  client.set_read_only(true);
  reply.write_ok();
}

// Stands for a handler with a bug.
void execute_without_reply(commands::CommandContext& /*context*/) {}

const commands::CommandTable& get_command_table() {
  static const commands::CommandTable table([] {
    std::vector rows{make_session_row<execute_ping>("ping", 1, 0, 0),
                     make_session_row<execute_publish>("publish", 3, 0, 0),
                     make_session_row<execute_readonly>("readonly", 1, commands::kNoScript, 0)};
    // Only a ScriptedStream answers this.
    rows.push_back(commands::RowFactory{}("wait", 3, 0, commands::kNoKeys, execute_without_reply));
    std::ranges::copy(get_transaction_commands(), std::back_inserter(rows));
    std::ranges::copy(get_migration_commands(), std::back_inserter(rows));
    std::ranges::copy(cross_shard::get_home_commands(), std::back_inserter(rows));
    std::ranges::copy(cross_shard::get_participant_commands(), std::back_inserter(rows));
    // A connection accepts these copies of the internal commands.
    static std::deque<std::string> names;
    for (commands::CommandSpec row : std::vector(rows)) {
      if (!row.name.starts_with("keelkv|")) continue;
      row.name =
          names.emplace_back(fmt::format("unchecked{}", row.name.substr(row.name.find('|'))));
      row.flags &= ~commands::kNoAuth;
      rows.push_back(row);
    }
    rows.push_back(commands::RowFactory{0}("noreply", 2, commands::kWrite, commands::kOneKey,
                                           execute_without_reply, "key"));
    return rows;
  }());
  return table;
}

std::shared_ptr<const control::Topology> make_topology(ClusterVersion version) {
  auto topology = std::make_shared<control::Topology>();
  topology->cluster_version = version;
  return topology;
}

std::shared_ptr<const UserTable> get_user_table() {
  static const std::string name(kDefaultUserName);
  static const auto table = std::make_shared<const UserTable>(
      UserTable{{name, User::parse(name, "on nopass ~* &* +@all", get_command_table()).value()}});
  return table;
}

}  // namespace

void TestScheduler::schedule_slice() {
  if (std::exchange(is_slice_scheduled_, true)) return;
  worker_.schedule_at(read_clock(), [this] {
    scheduler_.run_slice(read_clock());
    is_slice_scheduled_ = false;
    if (scheduler_.has_ready_sessions()) schedule_slice();
    for (const std::function<void()>& deliver : std::exchange(deliveries_, {})) deliver();
  });
}

TestContext::TestContext(TestWorker& test_worker)
    : worker(test_worker),
      settings{.slow_log_threshold = Duration::max(),
               .max_memory_bytes = 64 * kGiB,
               .max_request_bytes = kGiB},
      state{.topology = make_topology(kNewestClusterVersion), .users = get_user_table()},
      users(state.users, 48h),
      offload_thread(
          [this] { worker.schedule_offload_step([this] { offload_thread.run_step(); }); }),
      scheduler(worker, get_command_table()) {
  users.record_confirmation(worker.read_clock() + 24h);
}

TestPort::TestPort(TestWorker& test_worker, shard::Shard& shard, std::string_view site)
    : TestPort(test_worker, EndpointKind::kNone, shard.get_options().node_name, site) {
  set_shard(&shard);
}

TestPort::TestPort(TestWorker& test_worker, EndpointKind kind, std::string_view node_name,
                   std::string_view site)
    : TestContext(test_worker),
      PortExecutor({.commands = get_command_table(),
                    .state = state,
                    .users = users,
                    .settings = settings,
                    .data_bytes = data_bytes,
                    .scheduler = scheduler.get_scheduler(),
                    .buffer_totals = buffer_totals,
                    .node_name = node_name,
                    .site = site,
                    .offload_thread = &offload_thread,
                    .memory_budget = test_worker.find_memory_budget(),
                    .endpoint_kind = kind},
                   {}, test_worker.read_clock()) {}

void TestPort::set_cluster_version(ClusterVersion version) {
  state.topology = make_topology(version);
}

std::size_t TestPort::count_forwarded_clients() const {
  return std::ranges::count_if(
      get_sessions(), [](const auto& entry) { return entry.second->find_connection() == nullptr; });
}

void TestPort::schedule_deferred_work_at(MonotonicTime time) {
  if (!scheduled_times_.insert(time).second) return;
  worker.schedule_at(time, [this, time] {
    scheduled_times_.erase(time);
    run_deferred_work();
  });
}

void TestPort::send_messages(std::vector<Message> messages) {
  for (const Message& message : messages) worker.handle_message(message);
}

std::function<void(PortExecutor::SessionTask)> TestPort::make_session_poster(
    std::uint64_t session_id) {
  return [this, session_id](SessionTask task) {
    worker.schedule_at(read_clock(),
                       [this, session_id, task = std::make_shared<SessionTask>(std::move(task))] {
                         if (Session* session = find_session(session_id)) (*task)(*session);
                       });
  };
}

void TestPort::confirm_users(std::uint64_t session_id, Duration /*timeout*/) {
  make_session_poster(session_id)([](Session& session) { session.handle_confirmation(true); });
}

// Its client reads all output at once.
class TestConnection::Transport final : public ClientTransport {
 public:
  explicit Transport(TestConnection& client) : client_(client) {}

  std::size_t send_replies(shard::ReplyGate& gate) override {
    const std::size_t previous_size = client_.output_.size();
    gate.release_replies(client_.output_);
    const std::size_t byte_count = client_.output_.size() - previous_size;
    sent_bytes_ += byte_count;
    if (previous_size == 0 && byte_count > 0) {
      client_.port_.scheduler.schedule_delivery(
          guard_action([&client = client_] { client.deliver_replies(); }));
    }
    return byte_count;
  }
  std::size_t get_queued_bytes() const override { return 0; }
  std::uint64_t get_total_sent_bytes() const override { return sent_bytes_; }
  std::optional<MonotonicTime> find_last_send_time() const override { return std::nullopt; }
  void request_drain_notification() override {}
  void set_input_paused(bool /*is_paused*/) override {}
  void close_after_flush() override { client_.is_closed_ = true; }
  void free_empty_buffers() override {}
  void start_timer(Timer /*timer*/, Duration delay, std::function<void()> action) override {
    client_.port_.worker.schedule_at(client_.port_.read_clock() + delay,
                                     guard_action(std::move(action)));
  }
  std::unique_ptr<InputMemoryWait> start_memory_wait(MemoryBudget& /*budget*/,
                                                     std::function<void()> /*retry*/) override {
    return nullptr;
  }

 private:
  // The result does nothing once the client is destroyed.
  std::function<void()> guard_action(std::function<void()> action) const {
    return [lifetime = std::weak_ptr(client_.lifetime_), action = std::move(action)] {
      if (!lifetime.expired()) action();
    };
  }

  TestConnection& client_;
  std::uint64_t sent_bytes_ = 0;
};

TestConnection::TestConnection(TestPort& port, std::uint64_t id, ReplyHandler handle_reply)
    : port_(port),
      handle_reply_(std::move(handle_reply)),
      connection_(port, id, [this](io::StreamHandler& handler) {
        handler_ = &handler;
        return std::make_unique<Transport>(*this);
      }) {
  if (port.worker.should_use_gateway()) connection_.use_gateway();
}

void TestConnection::send_command(const Command& command) {
  std::string bytes;
  resp::ReplyWriter(bytes).write_bulk_string_array(command);
  append_input(bytes);
}

void TestConnection::deliver_replies() {
  const std::string output = std::exchange(output_, {});
  for (std::string_view remaining = output; handle_reply_ && !remaining.empty();) {
    resp::Reply reply;
    const resp::ParseResult result = resp::parse_reply(remaining, reply);
    KEELKV_CHECK(result.status == resp::ParseStatus::kComplete, "invalid reply {:?}", output);
    remaining.remove_prefix(result.byte_count);
    handle_reply_(std::move(reply));
  }
}

}  // namespace keelkv::server
