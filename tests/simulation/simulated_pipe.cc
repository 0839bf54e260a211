#include "simulation/simulated_pipe.h"

namespace keelkv::simulation {

// It takes all output at once, and reads all input.
class PipeEnd final : public router::Connection {
 public:
  PipeEnd(std::shared_ptr<SimulatedPipe> pipe, int side, Thread& thread, io::StreamHandler& handler)
      : pipe_(std::move(pipe)), side_(side), thread_(thread), handler_(handler) {}

  ~PipeEnd() override {
    pipe_->ends_[side_] = nullptr;
    pipe_->send_bytes(side_, {});
  }

  std::string& get_output() override {
    schedule_flush();
    return output_;
  }
  std::size_t get_queued_bytes() const override { return output_.size(); }
  void request_drain_notification() override {
    needs_drain_ = true;
    schedule_flush();
  }
  void set_input_paused(bool /*is_paused*/) override {}
  void close_after_flush() override {
    is_closing_ = true;
    schedule_flush();
  }

  void schedule_input(std::string bytes) {
    thread_.run([this, lifetime = std::weak_ptr(lifetime_), bytes = std::move(bytes)] {
      if (!lifetime.expired() && !is_closed_) receive_bytes(bytes);
    });
  }

 private:
  void schedule_flush() {
    if (std::exchange(is_flush_scheduled_, true)) return;
    thread_.schedule(5us, [this, lifetime = std::weak_ptr(lifetime_)] {
      if (!lifetime.expired()) flush();
    });
  }

  void flush() {
    is_flush_scheduled_ = false;
    if (is_closed_) return;
    if (!output_.empty()) pipe_->send_bytes(side_, std::exchange(output_, {}));
    if (is_closing_) return close();
    if (std::exchange(needs_drain_, false)) handler_.handle_output_drained();
  }

  // The handler may destroy this object.
  void receive_bytes(std::string_view bytes) {
    if (bytes.empty()) {
      if (!handler_.handle_end_of_input()) close();
      return;
    }
    const std::weak_ptr lifetime(lifetime_);
    const std::string input = std::exchange(input_, {}).append(bytes);
    const std::size_t consumed_bytes = handler_.handle_input(input);
    if (!lifetime.expired()) input_ = input.substr(consumed_bytes);
  }

  void close() {
    is_closed_ = true;
    handler_.handle_close({ErrorCode::kUnavailable, "the connection is closed"});
  }

  const std::shared_ptr<SimulatedPipe> pipe_;
  const int side_;
  Thread& thread_;
  io::StreamHandler& handler_;
  const std::shared_ptr<const void> lifetime_ = std::make_shared<char>();
  std::string input_;
  std::string output_;
  bool is_flush_scheduled_ = false;
  bool needs_drain_ = false;
  bool is_closing_ = false;
  bool is_closed_ = false;
};

std::unique_ptr<router::Connection> SimulatedPipe::open_side(int side, Thread& thread,
                                                             io::StreamHandler& handler) {
  auto end = std::make_unique<PipeEnd>(shared_from_this(), side, thread, handler);
  ends_[side] = end.get();
  schedule_delivery(1 - side, delay_);
  return end;
}

void SimulatedPipe::send_bytes(int side, std::string bytes) {
  queues_[side].push_back(std::move(bytes));
  schedule_delivery(side, delay_);
}

void SimulatedPipe::schedule_delivery(int side, Duration delay) {
  if (queues_[side].empty() || std::exchange(is_delivery_scheduled_[side], true)) return;
  scheduler_.schedule(delay, [this, side, self = shared_from_this()] {
    is_delivery_scheduled_[side] = false;
    if (ends_[1 - side] == nullptr) return;
    if (is_cut_ && is_cut_(side)) return schedule_delivery(side, 10ms);
    for (std::string& bytes : std::exchange(queues_[side], {})) {
      if (PipeEnd* const end = ends_[1 - side]) end->schedule_input(std::move(bytes));
    }
  });
}

}  // namespace keelkv::simulation
