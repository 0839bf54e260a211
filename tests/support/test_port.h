// This file provides the production connection, scheduler and executor with neither sockets nor an
// event loop.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "resp/reply_parser.h"
#include "server/connection/client_connection.h"
#include "server/request_scheduler.h"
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
  // A port calls this once, in its constructor.
  virtual MemoryBudget* find_memory_budget() { return nullptr; }
  // Other than a router's sessions, the connections belong to the tests.
  virtual void destroy_connection(std::uint64_t /*id*/) {}
  // Decides for each new connection.
  virtual bool should_use_gateway() { return false; }
};

// Runs a RequestScheduler in the actions of a TestWorker. Like an event loop, it delivers the
// connections' output after each call.
class TestScheduler final : private RequestScheduler::Host {
 public:
  TestScheduler(TestWorker& worker, const commands::CommandTable& table)
      : worker_(worker), scheduler_(*this, table, /*write_timeout=*/1s, /*sampler=*/nullptr) {}

  RequestScheduler& get_scheduler() { return scheduler_; }
  void schedule_delivery(std::function<void()> deliver) {
    deliveries_.push_back(std::move(deliver));
  }

 private:
  MonotonicTime read_clock() const override { return worker_.read_clock(); }
  void schedule_slice() override;
  void schedule_wakeups() override { schedule_slice(); }
  void flush_links() override {}

  TestWorker& worker_;
  RequestScheduler scheduler_;
  bool is_slice_scheduled_ = false;
  std::vector<std::function<void()>> deliveries_;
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
  BufferTotals buffer_totals;
  TestScheduler scheduler;
};

// It has the data commands, the transaction commands, the messages of transactions across shards,
// MIGRATION, PING, PUBLISH, READONLY, and NOREPLY, whose handler writes no reply.
class TestPort final : public TestContext, public PortExecutor {
 public:
  // The bytes of `site` must outlive the port.
  TestPort(TestWorker& test_worker, shard::Shard& shard, std::string_view site = {});
  // Makes the port of an endpoint. The bytes of both names must outlive it.
  TestPort(TestWorker& test_worker, EndpointKind kind, std::string_view node_name,
           std::string_view site);
  ~TestPort() override { set_shard(nullptr); }

  MonotonicTime read_clock() const override { return worker.read_clock(); }
  Link* find_link(const std::string& node_name) override { return worker.find_link(node_name); }
  std::size_t count_forwarded_clients() const;
  void set_cluster_version(ClusterVersion version);
  std::unique_ptr<RemoteReservation> open_memory_reservation(bool is_removal) override {
    return worker.open_memory_reservation(is_removal);
  }
  std::unique_ptr<RemoteReservation> open_log_reservation() override {
    return worker.open_log_reservation();
  }
  EndpointStreams* find_endpoint_streams() override { return endpoint_streams; }

  // Without them, the port finishes no transaction whose front has left.
  EndpointStreams* endpoint_streams = nullptr;

 private:
  void schedule_deferred_work() override { schedule_deferred_work_at(read_clock()); }
  void schedule_deferred_work_at(MonotonicTime time) override;
  void handle_write() override {}
  void send_messages(std::vector<Message> messages) override;
  std::uint64_t allocate_session_id() override { return next_forwarded_id_++; }
  ReadRound get_read_round() const override {
    return find_shard() == nullptr ? 0 : find_shard()->get_log_session().get_read_round();
  }
  std::function<void(SessionTask)> make_session_poster(std::uint64_t session_id) override;
  void run_short_task(std::function<void()> task) override { task(); }
  void destroy_connection(std::uint64_t id) override { worker.destroy_connection(id); }
  void schedule_connection_destruction(std::uint64_t id) override {
    if (is_endpoint()) worker.schedule_at(read_clock(), [this, id] { destroy_connection(id); });
  }
  void confirm_users(std::uint64_t session_id, Duration timeout) override;

  std::set<MonotonicTime> scheduled_times_;
  std::uint64_t next_forwarded_id_ = std::uint64_t{1} << 32;
};

// Represents a client at the other end of a ClientConnection.
class TestConnection {
 public:
  using Command = std::vector<std::string>;
  using ReplyHandler = std::function<void(resp::Reply reply)>;

  // `handle_reply` may call send_command(). If it is null, the output is discarded unparsed.
  TestConnection(TestPort& port, std::uint64_t id, ReplyHandler handle_reply);

  void send_command(const Command& command);
  void append_input(std::string_view bytes) { handler_->handle_input(bytes); }
  // The client shuts down its sending side.
  void end_input() { handler_->handle_end_of_input(); }
  // Returns whether the server has closed the connection.
  bool is_closed() const { return is_closed_; }

  ClientConnection& get_connection() { return connection_; }
  const ClientConnection& get_connection() const { return connection_; }

 private:
  class Transport;

  void deliver_replies();

  TestPort& port_;
  const ReplyHandler handle_reply_;
  const std::shared_ptr<const void> lifetime_ = std::make_shared<char>();
  io::StreamHandler* handler_ = nullptr;
  std::string output_;
  bool is_closed_ = false;
  ClientConnection connection_;
};

}  // namespace keelkv::server
