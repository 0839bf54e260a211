#include "bench/connection_pool.h"

#include "bench/topology.h"
#include "io/stream.h"
#include "resp/reply_parser.h"

namespace keelkv::bench {
namespace {

constexpr Duration kBackOffDuration = 10ms;
constexpr Duration kUnresponsiveDuration = 50ms;
constexpr std::string_view kWaitAofCommand =
    "*4\r\n$7\r\nWAITAOF\r\n$1\r\n1\r\n$1\r\n1\r\n$1\r\n0\r\n";

}  // namespace

class ConnectionPool::Connection final : private io::StreamHandler {
 public:
  explicit Connection(ConnectionPool& pool) : pool_(pool) { open(); }

  bool is_full() const { return requests_.size() >= pool_.limits_.pipeline_depth; }

  bool has_waited_since(MonotonicTime time) const {
    return !requests_.empty() && progress_time_ < time;
  }

  void send_request(Request request, MonotonicTime now) {
    if (!stream_) open();
    if (requests_.empty()) progress_time_ = now;
    std::string& output = stream_->get_output();
    request.operation->encode(pool_.dataset_, request, output);
    request.reply_count = request.operation->command_count;
    request.is_behind_write = pending_write_count_ > 0;
    if (request.operation->is_write()) ++pending_write_count_;
    if (request.waits_for_aof) {
      output.append(kWaitAofCommand);
      ++request.reply_count;
    }
    requests_.push_back(request);
    ++pool_.in_flight_count_;
  }

  void close(MonotonicTime now) {
    const bool has_sent = stream_->get_total_sent_bytes() > 0;
    stream_.reset();
    // The back-off also keeps the listener's retries out of requests_ during the loop.
    pool_.back_off(now);
    pool_.waiting_since_ = MonotonicTime::min();
    while (!requests_.empty()) {
      pool_.listener_.handle_loss(take_request(),
                                  has_sent ? Outcome::kUnknown : Outcome::kNotExecuted, now);
    }
  }

 private:
  // How much of the first request's replies has arrived.
  struct Progress {
    resp::ReplyFramer framer;
    std::size_t reply_count = 0;
    std::size_t byte_count = 0;
    std::optional<std::size_t> error_offset;
  };

  void open() {
    progress_ = {};
    expects_authentication_reply_ =
        client::open_stream(stream_, pool_.loop_, pool_.endpoint_, *this,
                            make_connection_options(pool_.endpoint_, pool_.options_)) > 0;
  }

  std::size_t handle_input(std::string_view input) override {
    const MonotonicTime now = MonotonicClock::now();
    std::string_view rest = input;
    while (progress_.byte_count < rest.size()) {
      const resp::ParseResult result =
          progress_.framer.find_reply_end(rest.substr(progress_.byte_count));
      if (result.status == resp::ParseStatus::kIncomplete) break;
      if (result.status == resp::ParseStatus::kError ||
          (requests_.empty() && !expects_authentication_reply_)) {
        close(now);
        break;
      }
      // A failed AUTH shows as NOAUTH errors of the requests that follow.
      if (std::exchange(expects_authentication_reply_, false)) {
        rest.remove_prefix(result.byte_count);
        continue;
      }
      if (rest[progress_.byte_count] == '-' && !progress_.error_offset) {
        progress_.error_offset = progress_.byte_count;
      }
      progress_.byte_count += result.byte_count;
      if (++progress_.reply_count == requests_.front().reply_count) {
        const std::string_view replies = rest.substr(0, progress_.byte_count);
        rest.remove_prefix(replies.size());
        finish_request(replies, now);
      }
    }
    return input.size() - rest.size();
  }

  void handle_close(const Error&) override { close(MonotonicClock::now()); }

  void finish_request(std::string_view replies, MonotonicTime now) {
    const std::optional<std::size_t> error_offset = std::exchange(progress_, {}).error_offset;
    const Request request = take_request();
    progress_time_ = now;
    if (error_offset) [[unlikely]] {
      const std::string_view error = replies.substr(*error_offset + 1);
      pool_.listener_.handle_error(pool_, request, error.substr(0, error.find('\r')), now);
    } else {
      pool_.waiting_since_ = pool_.in_flight_count_ > 0 ? now : MonotonicTime::max();
      pool_.listener_.handle_reply(request, replies, now);
    }
  }

  Request take_request() {
    if (is_full()) pool_.available_.push_back(this);
    const Request request = requests_.front();
    requests_.pop_front();
    --pool_.in_flight_count_;
    if (request.operation->is_write()) --pending_write_count_;
    return request;
  }

  ConnectionPool& pool_;
  std::optional<io::Stream> stream_;
  std::deque<Request> requests_;
  Progress progress_;
  MonotonicTime progress_time_;
  std::size_t pending_write_count_ = 0;
  bool expects_authentication_reply_ = false;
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

void ConnectionPool::submit_request(const Request& request, MonotonicTime now) {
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

void ConnectionPool::send_request(const Request& request, MonotonicTime now) {
  Connection& connection = *available_.front();
  connection.send_request(request, now);
  has_used_first_available_ = !connection.is_full();
  if (connection.is_full()) available_.pop_front();
}

}  // namespace keelkv::bench
