#include "support/test_port.h"

#include "base/check.h"
#include "server/executor/migration_commands.h"
#include "server/executor/transaction_commands.h"

namespace keelkv::server {
namespace {

using commands::Arguments;
using resp::ReplyWriter;

void execute_ping(ClientExecutor& /*client*/, Arguments /*arguments*/, ReplyWriter& reply) {
  reply.write_simple_string("PONG");
}

void execute_publish(ClientExecutor& client, Arguments arguments, ReplyWriter& reply) {
  client.get_port_executor().get_outbox().add_message(
      {MessageScope::kCluster, std::string(arguments[1]), std::string(arguments[2])});
  reply.write_integer(0);
}

void execute_readonly(ClientExecutor& client, Arguments /*arguments*/, ReplyWriter& reply) {
  client.set_read_only(true);
  reply.write_ok();
}

const commands::CommandTable& get_command_table() {
  static const commands::CommandTable table([] {
    std::vector rows{make_session_row<execute_ping>("ping", 1, 0, 0),
                     make_session_row<execute_publish>("publish", 3, 0, 0),
                     make_session_row<execute_readonly>("readonly", 1, commands::kNoScript, 0)};
    std::ranges::copy(get_transaction_commands(), std::back_inserter(rows));
    std::ranges::copy(get_migration_commands(), std::back_inserter(rows));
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

TestContext::TestContext(TestWorker& test_worker)
    : worker(test_worker),
      settings{.slow_log_threshold = Duration::max(),
               .max_memory_bytes = 64 * kGiB,
               .max_request_bytes = kGiB},
      state{.topology = make_topology(kNewestClusterVersion), .users = get_user_table()},
      users(state.users, 48h),
      offload_thread(
          [this] { worker.schedule_offload_step([this] { offload_thread.run_step(); }); }) {
  users.record_confirmation(worker.read_clock() + 24h);
}

TestPort::TestPort(TestWorker& test_worker, shard::Shard& shard, std::string_view site)
    : TestContext(test_worker),
      PortExecutor({.commands = get_command_table(),
                    .state = state,
                    .users = users,
                    .settings = settings,
                    .data_bytes = data_bytes,
                    .node_name = shard.get_options().node_name,
                    .site = site,
                    .offload_thread = &offload_thread},
                   {}, test_worker.read_clock()) {
  set_shard(&shard);
}

std::unique_ptr<ClientExecutor> TestPort::make_forwarded_executor() {
  forwarded_ids_.push_back(next_forwarded_id_++);
  return std::make_unique<TestConnection>(*this, forwarded_ids_.back(), nullptr);
}

void TestPort::set_cluster_version(ClusterVersion version) {
  state.topology = make_topology(version);
}

std::size_t TestPort::count_forwarded_clients() {
  std::erase_if(forwarded_ids_, [this](std::uint64_t id) { return find_client(id) == nullptr; });
  return forwarded_ids_.size();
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

void TestPort::confirm_users(std::uint64_t client_id, Duration /*timeout*/) {
  worker.schedule_at(read_clock(), [this, client_id] {
    if (ClientExecutor* client = find_client(client_id)) client->handle_confirmation(true);
  });
}

TestConnection::TestConnection(TestPort& port, std::uint64_t id, ReplyHandler handle_reply)
    : ClientExecutor(port, id), port_(port), handle_reply_(std::move(handle_reply)) {
  reset_execution_state();
  if (handle_reply_ && port.worker.should_use_gateway()) use_gateway();
}

void TestConnection::send_command(Command command) {
  input_.push_back(std::move(command));
  get_output().get_gate().record_arrival(port_.find_shard()->get_log_session().get_read_round());
  wake();
}

void TestConnection::append_input(std::string_view bytes) {
  unparsed_input_ += bytes;
  while (true) {
    std::vector<std::string_view> arguments;
    resp::RequestParser parser;  // It owns the arguments of an inline request.
    const resp::ParseResult result = parser.parse(unparsed_input_, arguments);
    if (result.status != resp::ParseStatus::kComplete) return;
    if (!arguments.empty()) send_command({arguments.begin(), arguments.end()});
    unparsed_input_.erase(0, result.byte_count);
  }
}

void TestConnection::wake() {
  if (std::exchange(is_wakeup_scheduled_, true)) return;
  port_.worker.schedule_at(port_.read_clock(), [&port = port_, id = get_id()] {
    if (auto* connection = static_cast<TestConnection*>(port.find_client(id))) {
      connection->handle_wakeup();
    }
  });
}

void TestConnection::handle_wakeup() {
  is_wakeup_scheduled_ = false;
  continue_blocked_command();
  deliver_replies();
  port_.refresh_shard_time();
  MonotonicTime now = port_.read_clock();
  for (; !input_.empty() && !has_pending_request(); input_.pop_front()) {
    if (find_forwarded_client() != nullptr && !find_forwarded_client()->can_execute()) break;
    const std::vector<std::string_view> arguments(input_.front().begin(), input_.front().end());
    const commands::CommandSpec* spec = get_command_table().resolve_command(arguments);
    if (!execute_request(spec, arguments, nullptr, now)) break;
    get_output().get_gate().get_time_wait().forget_arrival_time();
  }
  if (input_.empty() && !has_pending_request()) forget_earlier_waits();
  deliver_replies();
}

void TestConnection::deliver_replies() {
  if (ForwardedClient* client = find_forwarded_client()) return client->send_replies();
  if (GatewayClient* client = find_gateway_client()) client->flush(/*is_output_full=*/false);
  std::string output;
  get_output().get_gate().release_replies(output);
  if (get_output().get_gate().is_empty()) get_output().forget_released_replies();
  for (std::string_view remaining = output; !remaining.empty();) {
    resp::Reply reply;
    const resp::ParseResult result = resp::parse_reply(remaining, reply);
    KEELKV_CHECK(result.status == resp::ParseStatus::kComplete, "invalid reply {:?}", output);
    remaining.remove_prefix(result.byte_count);
    handle_reply_(std::move(reply));
  }
}

}  // namespace keelkv::server
