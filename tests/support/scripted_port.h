#pragma once

#include <map>

#include "support/test_port.h"
#include "unit/shard/scripted_log.h"

namespace keelkv::server {

// The test carries the frames of this link.
struct ScriptedLink final : Link {
  using Link::Link;
  using Link::set_queued_bytes;

  bool is_local() const override { return is_on_one_worker; }
  void schedule_flush() override { ++flush_request_count; }
  void schedule_deferred_flush() override { ++deferred_flush_request_count; }
  std::string take_frame() {
    std::string result;
    flush_items([&result](std::string_view frame) { result = frame; });
    return result;
  }

  bool is_on_one_worker = false;
  int flush_request_count = 0;
  int deferred_flush_request_count = 0;
};

// Represents the executor of a primary whose log, clock and offload thread the test controls.
class ScriptedPort final : private TestWorker {
 public:
  explicit ScriptedPort(MemoryBudget* budget = nullptr)
      : memory_budget(budget), port(*this, copy.shard) {
    copy.session->become_leader();
  }

  // Runs the worker's actions that are due.
  void run_worker() {
    while (!actions.empty() && actions.begin()->first <= copy.now) {
      actions.extract(actions.begin()).mapped()();
    }
  }

  // Runs the worker, the offload thread and the log until nothing more happens at this time.
  void run_until_idle() {
    do {
      run_worker();
      port.offload_thread.finish_tasks();
      if (copy.session->is_leader()) copy.session->commit();
      copy.run_background_work();
    } while (!actions.empty() && actions.begin()->first <= copy.now);
  }

  std::multimap<MonotonicTime, std::function<void()>> actions;
  std::vector<std::string> published_payloads;
  Link* link_to_primary = nullptr;
  std::unique_ptr<RemoteReservation> next_log_reservation;
  MemoryBudget* const memory_budget;
  shard::ScriptedCopy copy;
  TestPort port;

 private:
  MonotonicTime read_clock() const override { return copy.now; }
  void schedule_at(MonotonicTime time, std::function<void()> action) override {
    actions.emplace(time, std::move(action));
  }
  Link* find_link(const std::string& /*node_name*/) override { return link_to_primary; }
  std::unique_ptr<RemoteReservation> open_log_reservation() override {
    return std::move(next_log_reservation);
  }
  MemoryBudget* find_memory_budget() override { return memory_budget; }
  void schedule_offload_step(std::function<void()> /*action*/) override {}
  void handle_message(const Message& message) override {
    published_payloads.push_back(message.payload);
  }
};

}  // namespace keelkv::server
