// This file provides the production command executor with neither sockets nor an event loop.
#pragma once

#include <deque>
#include <functional>
#include <string>
#include <vector>

#include "resp/reply_parser.h"
#include "server/executor/client_executor.h"
#include "support/stepped_offload_thread.h"

namespace keelkv::server {

// Stands in for a worker's clock and event loop.
class TestWorker {
 public:
  virtual ~TestWorker() = default;

  virtual MonotonicTime read_clock() const = 0;
  virtual void schedule_at(MonotonicTime time, std::function<void()> action) = 0;
  // `action` advances the offload thread by one step.
  virtual void schedule_offload_step(std::function<void()> action) = 0;
  virtual void handle_message(const Message& message) = 0;
  virtual Link* find_link(const std::string& /*node_name*/) { return nullptr; }
  virtual std::unique_ptr<RemoteReservation> open_memory_reservation(bool /*is_removal*/) {
    return nullptr;
  }
  virtual std::unique_ptr<RemoteReservation> open_log_reservation() { return nullptr; }
  // Decides for each new connection.
  virtual bool should_use_gateway() { return false; }
};

// Represents the objects to which an ExecutorContext refers.
struct TestContext {
  explicit TestContext(TestWorker& test_worker);

  TestWorker& worker;
  RuntimeSettings settings;
  SharedState state;
  UserDirectory users;
  std::atomic<std::int64_t> data_bytes = 0;
  SteppedOffloadThread offload_thread;
};

// It has the data commands, the transaction commands, MIGRATION, PING, PUBLISH and READONLY.
class TestPort final : public TestContext, public PortExecutor {
 public:
  // The bytes of `site` must outlive the port.
  TestPort(TestWorker& test_worker, shard::Shard& shard, std::string_view site = {});
  ~TestPort() override { set_shard(nullptr); }

  MonotonicTime read_clock() const override { return worker.read_clock(); }
  Link* find_link(const std::string& node_name) override { return worker.find_link(node_name); }
  std::unique_ptr<ClientExecutor> make_forwarded_executor() override;
  std::size_t count_forwarded_clients();
  void set_cluster_version(ClusterVersion version);
  std::unique_ptr<RemoteReservation> open_memory_reservation(bool is_removal) override {
    return worker.open_memory_reservation(is_removal);
  }
  std::unique_ptr<RemoteReservation> open_log_reservation() override {
    return worker.open_log_reservation();
  }

 private:
  void schedule_deferred_work() override { schedule_deferred_work_at(read_clock()); }
  void schedule_deferred_work_at(MonotonicTime time) override;
  void handle_write() override {}
  void send_messages(std::vector<Message> messages) override;
  void confirm_users(std::uint64_t client_id, Duration timeout) override;

  std::set<MonotonicTime> scheduled_times_;
  std::uint64_t next_forwarded_id_ = std::uint64_t{1} << 32;
  std::vector<std::uint64_t> forwarded_ids_;
};

class TestConnection final : public ClientExecutor {
 public:
  using Command = std::vector<std::string>;
  using ReplyHandler = std::function<void(resp::Reply reply)>;

  // `handle_reply` may call send_command().
  TestConnection(TestPort& port, std::uint64_t id, ReplyHandler handle_reply);

  void send_command(Command command);
  void wake() override;
  bool is_leaving() const override {
    return find_forwarded_client() != nullptr && find_forwarded_client()->is_leaving();
  }
  void append_input(std::string_view bytes) override;
  void abort() override {}

 private:
  void receive_message(const Message& /*message*/, const std::string* /*pattern*/) override {}
  void handle_wakeup();
  void deliver_replies();

  TestPort& port_;
  const ReplyHandler handle_reply_;
  std::deque<Command> input_;
  std::string unparsed_input_;
  bool is_wakeup_scheduled_ = false;
};

}  // namespace keelkv::server
