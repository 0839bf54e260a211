#include "bench/connection_pool.h"

#include "bench/command_encoding.h"
#include "bench/topology.h"
#include "client/channel.h"

namespace keelkv::bench {
namespace {

constexpr Duration kBackOffDuration = 10ms;
constexpr Duration kUnresponsiveDuration = 50ms;

}  // namespace

class ConnectionPool::Connection final : private io::StreamHandler {
 public:
  explicit Connection(ConnectionPool& pool) : pool_(pool) { open(); }

  bool is_full() const { return requests_.size() >= pool_.limits_.pipeline_depth; }

  bool has_waited_since(MonotonicTime time) const {
    return !requests_.empty() && progress_time_ < time;
  }

  void send_request(LoadRequest request, MonotonicTime now) {
    if (!channel_) open();
    if (requests_.empty()) progress_time_ = now;
    std::string& output = channel_->get_stream().get_output();
    request.operation->encode(pool_.dataset_, request, output);
    request.reply_count = request.operation->command_count;
    request.is_behind_write = pending_write_count_ > 0;
    if (request.operation->is_write()) ++pending_write_count_;
    if (request.waits_for_aof) {
      append_command(output, "WAITAOF", "1", "1", "0");
      ++request.reply_count;
    }
    requests_.push_back(request);
    ++pool_.in_flight_count_;
  }

  void close(MonotonicTime now) {
    const bool has_sent = channel_->get_stream().get_total_sent_bytes() > 0;
    channel_.reset();
    // The back-off also keeps the listener's retries out of requests_ during the loop.
    pool_.back_off(now);
    pool_.waiting_since_ = MonotonicTime::min();
    while (!requests_.empty()) {
      pool_.listener_.handle_loss(take_request(),
                                  has_sent ? Outcome::kUnknown : Outcome::kNotExecuted, now);
    }
  }

 private:
  void open() {
    channel_.emplace(pool_.loop_, pool_.endpoint_, static_cast<io::StreamHandler&>(*this),
                     make_connection_options(pool_.endpoint_, pool_.options_));
    handshake_reply_count_ = channel_->get_handshake_reply_count();
  }

  std::size_t handle_input(std::string_view input) override {
    const MonotonicTime now = MonotonicClock::now();
    std::string_view rest = input;
    while (!rest.empty()) {
      std::size_t reply_count = handshake_reply_count_;
      if (reply_count == 0 && !requests_.empty()) reply_count = requests_.front().reply_count;
      const client::Channel::Replies replies = channel_->take_replies(rest, reply_count);
      if (replies.status == resp::ParseStatus::kIncomplete) break;
      // The input is malformed, or answers no request.
      if (replies.bytes.empty()) {
        close(now);
        break;
      }
      // A failed AUTH shows as NOAUTH errors of the requests that follow.
      if (std::exchange(handshake_reply_count_, 0) == 0) finish_request(replies, now);
    }
    return input.size() - rest.size();
  }

  void handle_close(const Error&) override { close(MonotonicClock::now()); }

  void finish_request(const client::Channel::Replies& replies, MonotonicTime now) {
    const LoadRequest request = take_request();
    progress_time_ = now;
    if (replies.first_error) [[unlikely]] {
      pool_.listener_.handle_error(pool_, request, *replies.first_error, now);
    } else {
      pool_.waiting_since_ = pool_.in_flight_count_ > 0 ? now : MonotonicTime::max();
      pool_.listener_.handle_reply(request, replies.bytes, now);
    }
  }

  LoadRequest take_request() {
    if (is_full()) pool_.available_.push_back(this);
    const LoadRequest request = requests_.front();
    requests_.pop_front();
    --pool_.in_flight_count_;
    if (request.operation->is_write()) --pending_write_count_;
    return request;
  }

  ConnectionPool& pool_;
  std::optional<client::Channel> channel_;
  std::deque<LoadRequest> requests_;
  MonotonicTime progress_time_;
  std::size_t pending_write_count_ = 0;
  std::size_t handshake_reply_count_ = 0;
};

ConnectionPool::ConnectionPool(io::EventLoop& loop, io::Endpoint endpoint, const Options& options,
                               const Dataset& dataset, PoolListener& listener)
    : loop_(loop),
      endpoint_(std::move(endpoint)),
      options_(options),
      dataset_(dataset),
      listener_(listener) {}

ConnectionPool::~ConnectionPool() = default;

void ConnectionPool::set_limits(PoolLimits limits) {
  limits_ = limits;
  available_.clear();
  has_used_first_available_ = false;
  connections_.clear();
}

void ConnectionPool::submit_request(const LoadRequest& request, MonotonicTime now) {
  while (connections_.size() < limits_.connection_count) {
    available_.push_back(connections_.emplace_back(std::make_unique<Connection>(*this)).get());
  }
  waiting_since_ = std::min(waiting_since_, now);
  if (queue_.empty() && can_send(now)) {
    send_request(request, now);
  } else {
    queue_.push_back(request);
  }
}

void ConnectionPool::flush_queue(MonotonicTime now) {
  for (; !queue_.empty() && can_send(now); queue_.pop_front()) send_request(queue_.front(), now);
  if (std::exchange(has_used_first_available_, false)) {
    available_.push_back(available_.front());
    available_.pop_front();
  }
}

void ConnectionPool::back_off(MonotonicTime now) { resume_time_ = now + kBackOffDuration; }

bool ConnectionPool::is_unresponsive(MonotonicTime now) const {
  return (in_flight_count_ > 0 || !queue_.empty()) && waiting_since_ < now - kUnresponsiveDuration;
}

void ConnectionPool::close_stalled_connections(MonotonicTime time, MonotonicTime now) {
  for (const auto& connection : connections_) {
    if (connection->has_waited_since(time)) connection->close(now);
  }
}

void ConnectionPool::send_request(const LoadRequest& request, MonotonicTime now) {
  Connection& connection = *available_.front();
  connection.send_request(request, now);
  has_used_first_available_ = !connection.is_full();
  if (connection.is_full()) available_.pop_front();
}

}  // namespace keelkv::bench
