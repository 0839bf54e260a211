#include "simulation/endpoint_client.h"

#include "base/injection.h"
#include "simulation/key_workload.h"

namespace keelkv::simulation {
namespace {

constexpr std::size_t kMaxPipelineLength = 12;
// This exceeds every pause that the fault injector causes.
constexpr Duration kReplyTimeout = 20s;

std::string make_key(std::size_t tag_index, std::string_view name) {
  return fmt::format("{{{}}}{}", get_key_name(tag_index), name);
}

std::string make_register_key(std::size_t tag_index, EndpointChecker::WriterIndex writer_index) {
  return make_key(tag_index, fmt::format("register{}", writer_index));
}

std::int64_t parse_value(const resp::Reply& reply) {
  return reply.type == resp::ReplyType::kBulkString ? std::stoll(reply.text) : reply.integer;
}

}  // namespace

EndpointClient::EndpointClient(EndpointWorkload& workload, Thread& thread, std::string name,
                               EndpointKind kind, Connector connect)
    : workload_(workload),
      scheduler_(workload.scheduler),
      checker_(workload.checker),
      thread_(thread),
      name_(std::move(name)),
      has_total_order_(kind == EndpointKind::kStandalone),
      connect_(std::move(connect)),
      counter_name_(fmt::format("endpoint_counter{}", workload.client_count++)),
      max_batch_interval_(scheduler_.draw_log_uniform_duration(30ms, 300ms)) {
  reconnect();
  schedule_batch();
}

void EndpointClient::abandon_requests() {
  for (const Request& request : std::exchange(requests_, {}))
    record_outcome(request, RequestOutcome::kUnknown);
  for (Counter& counter : counters_)
    counter.abandoned_count += std::exchange(counter.uncertain_count, 0);
}

void EndpointClient::reconnect() {
  abandon_requests();
  socket_.reset();
  socket_ = connect_(std::bind_front(&EndpointClient::handle_reply, this));
  writer_index_ = checker_.add_writer(has_total_order_);
  seen_numbers_.clear();
}

// --- Requests ---

void EndpointClient::schedule_batch() {
  thread_.schedule(scheduler_.draw_log_uniform_duration(300us, max_batch_interval_), [this] {
    schedule_batch();
    if (socket_->is_closed() && workload_.unaffected_names.contains(name_))
      scheduler_.report_violation("{} has closed a connection", name_);
    if (socket_->is_closed() || (workload_.is_running && scheduler_.draw_chance(0.003)))
      reconnect();
    if (is_idle()) progress_time_ = scheduler_.get_time();
    if (scheduler_.get_time() - progress_time_ > kReplyTimeout) {
      scheduler_.report_violation("a request of kind {} for tag {} on {} gets no reply",
                                  std::to_underlying(requests_[0].kind), requests_[0].tag_index,
                                  name_);
    }
    if (requests_.size() < kMaxPipelineLength && !workload_.is_paused) send_batch();
  });
}

void EndpointClient::send_batch() {
  if (!workload_.is_running) {
    const std::optional<std::size_t> tag_index = checker_.find_undrained_tag();
    if (tag_index && is_idle() && !workload_.allows_data_loss)
      send_pop(*tag_index, /*may_block=*/false);
    return;
  }
  std::size_t tag_index = scheduler_.draw_index(kTagCount);
  for (std::size_t count = 1 + scheduler_.draw_index(4); count > 0; --count) {
    if (scheduler_.draw_chance(0.4)) tag_index = scheduler_.draw_index(kTagCount);
    send_request(tag_index);
  }
}

void EndpointClient::send_request(std::size_t tag_index) {
  const std::string counter_key = make_key(tag_index, counter_name_);
  if (workload_.has_undeclared_keys && scheduler_.draw_chance(0.3)) {
    const bool is_write = scheduler_.draw_chance(0.3);
    return send_command({is_write ? Kind::kIncrement : Kind::kCounterRead, tag_index},
                        {"EVAL", "return redis.call(ARGV[1], ARGV[2])", "1",
                         make_key(scheduler_.draw_index(kTagCount), "declared"),
                         is_write ? "INCR" : "GET", counter_key});
  }
  const std::size_t choice = scheduler_.draw_index(100);
  if (choice < 25) return send_command({Kind::kIncrement, tag_index}, {"INCR", counter_key});
  if (choice < 29) return send_watched_read(tag_index);
  // GETEX is a write that leaves no record.
  if (choice < 45)
    return send_command({Kind::kCounterRead, tag_index},
                        {choice < 40 ? "GET" : "GETEX", counter_key});
  if (choice < 80) {
    if (choice >= 55) send_register_reads();
    if (choice < 72) send_register_write(tag_index);
    return;
  }
  if (choice < 85) {
    const std::size_t element = checker_.begin_push(tag_index);
    return send_command({Kind::kPush, tag_index, element},
                        {"RPUSH", make_key(tag_index, "elements"), std::to_string(element)});
  }
  if (choice < 91) return send_pop(tag_index, /*may_block=*/choice < 87);
  if (choice < 95) return send_block(tag_index);
  if (choice < 98) return send_command({}, {"PING"});
  // No receipt carries the larger reply, and it travels in parts.
  const std::string script = fmt::format("return string.rep('x', {})", choice < 99 ? 3000 : 70'000);
  send_command({Kind::kLargeRead, tag_index}, {"EVAL_RO", script, "1", counter_key});
}

// WATCH takes the read to another session of the primary than the preceding requests.
void EndpointClient::send_watched_read(std::size_t tag_index) {
  send_command({}, {"WATCH", make_key(tag_index, "unwritten")});
  send_command({Kind::kCounterRead, tag_index}, {"GET", make_key(tag_index, counter_name_)});
  send_command({}, {"UNWATCH"});
}

void EndpointClient::send_register_write(std::size_t tag_index) {
  const std::size_t number = checker_.begin_write(writer_index_, tag_index);
  send_command({Kind::kRegisterWrite, tag_index, number},
               {"SET", make_register_key(tag_index, writer_index_), std::to_string(number)});
}

void EndpointClient::send_register_reads() {
  std::optional<EndpointChecker::WriterIndex> writer_index;
  for (std::size_t count = 1 + scheduler_.draw_index(3); count > 0; --count) {
    const EndpointChecker::Read read = checker_.draw_read(writer_index);
    writer_index = read.writer_index;
    send_command({.kind = Kind::kRegisterRead, .tag_index = read.tag_index, .read = read},
                 {"GET", make_register_key(read.tag_index, read.writer_index)});
  }
}

void EndpointClient::send_pop(std::size_t tag_index, bool may_block) {
  const std::string key = make_key(tag_index, "elements");
  // A blocking pop that times out says nothing about the queue at its start.
  const Request request{Kind::kPop, tag_index, may_block ? 0 : checker_.get_push_count(tag_index)};
  if (!may_block) return send_command(request, {"LPOP", key});
  send_command(request, {"BLPOP", key, scheduler_.draw_chance(0.2) ? "0.5" : "0.02"});
}

// The block is large enough to run on a fork.
void EndpointClient::send_block(std::size_t tag_index) {
  const std::string key = make_key(tag_index, counter_name_);
  ClientSocket::Command long_read(60, key);
  long_read[0] = "EXISTS";
  send_command({}, {"MULTI"});
  send_command({}, long_read);
  send_command({}, {"INCR", key});
  send_command({Kind::kBlock, tag_index}, {"EXEC"});
}

void EndpointClient::send_command(const Request& request, const ClientSocket::Command& command) {
  scheduler_.trace("{} on {}: {} {}", counter_name_, name_, command[0],
                   command.size() > 1 ? command[1] : "");
  requests_.push_back(request);
  socket_->send_command(command);
}

// --- Replies ---

void EndpointClient::handle_reply(const resp::Reply& reply) {
  if (requests_.empty()) return scheduler_.report_violation("a reply has no request");
  const Request request = requests_.front();
  requests_.pop_front();
  progress_time_ = scheduler_.get_time();
  scheduler_.trace("{} on {}: reply {:.80}", counter_name_, name_, resp::format_reply(reply));
  if (reply.is_error()) return record_outcome(request, classify_error(reply.text));
  if ((reply.type == resp::ReplyType::kSimpleString) !=
          (request.kind == Kind::kOther || request.kind == Kind::kRegisterWrite) ||
      reply.text.starts_with('x') != (request.kind == Kind::kLargeRead) ||
      (request.kind == Kind::kBlock && reply.elements.size() != 2)) {
    return scheduler_.report_violation("a request of kind {} got {:.80}",
                                       std::to_underlying(request.kind), resp::format_reply(reply));
  }
  if (request.kind == Kind::kIncrement) last_write_time_ = scheduler_.get_time();
  if (workload_.allows_data_loss) return;
  record_outcome(request, RequestOutcome::kExecuted);
  if (request.kind == Kind::kIncrement || request.kind == Kind::kCounterRead) {
    check_counter(request.tag_index, parse_value(reply), request.kind == Kind::kIncrement);
  } else if (request.kind == Kind::kBlock) {
    check_counter(request.tag_index, reply.elements[1].integer, /*is_increment=*/true);
  } else if (request.kind == Kind::kRegisterRead) {
    check_register(request, parse_value(reply));
  } else if (request.kind == Kind::kPop && reply.is_null()) {
    checker_.record_empty_queue(request.tag_index, request.number);
  } else if (request.kind == Kind::kPop) {
    checker_.record_pop(parse_value(reply.elements.empty() ? reply : reply.elements.back()));
  }
}

RequestOutcome EndpointClient::classify_error(std::string_view error) {
  if (workload_.has_small_outcome_tables && error.contains("unacknowledged replies"))
    return RequestOutcome::kRefused;
  const bool is_uncertain = error.starts_with("UNCERTAIN");
  reach_injection_point(is_uncertain ? "simulation_endpoint_uncertain"
                                     : "simulation_endpoint_refusal");
  const bool is_refusal = error.starts_with("UNAVAILABLE") || error.starts_with("EXECABORT") ||
                          error.contains("disks of the log nodes are full") ||
                          error.contains("its writes undone") || error.contains("script_timeout");
  if (workload_.unaffected_names.contains(name_) || !(is_uncertain || is_refusal))
    scheduler_.report_violation("a client of {} got {:?}", name_, error);
  return is_uncertain ? RequestOutcome::kUnknown : RequestOutcome::kRefused;
}

void EndpointClient::record_outcome(const Request& request, RequestOutcome outcome) {
  if (workload_.allows_data_loss) return;
  if (request.kind == Kind::kRegisterWrite)
    checker_.finish_write(writer_index_, request.number, outcome);
  if (request.kind == Kind::kPush) checker_.finish_push(request.number, outcome);
  if (outcome != RequestOutcome::kUnknown) return;
  if (request.kind == Kind::kPop) checker_.record_unknown_pop(request.tag_index);
  if (request.kind == Kind::kIncrement || request.kind == Kind::kBlock)
    ++counters_[request.tag_index].uncertain_count;
}

void EndpointClient::check_counter(std::size_t tag_index, std::int64_t value, bool is_increment) {
  Counter& counter = counters_[tag_index];
  const std::int64_t expected_value = counter.value + (is_increment ? 1 : 0);
  const std::int64_t uncertain_count = std::exchange(counter.uncertain_count, 0);
  if (value < expected_value ||
      value > expected_value + uncertain_count + counter.abandoned_count) {
    return scheduler_.report_violation("{} of tag {} is {} instead of {}, with {} uncertain",
                                       counter_name_, tag_index, value, expected_value,
                                       uncertain_count + counter.abandoned_count);
  }
  reach_injection_point("simulation_endpoint_counter_checked");
  counter.abandoned_count -= std::max<std::int64_t>(value - expected_value - uncertain_count, 0);
  counter.value = value;
}

void EndpointClient::check_register(const Request& request, std::size_t number) {
  checker_.check_read(request.read, number, has_total_order_,
                      seen_numbers_[request.read.writer_index]);
  for (const Request& later : requests_) {
    if (later.kind == Kind::kRegisterWrite &&
        (has_total_order_ || later.tag_index == request.tag_index)) {
      checker_.check_read_precedes_write(request.read, number, writer_index_, later.number);
    }
  }
}

// --- ClientGroup ---

ClientGroup::ClientGroup(EndpointWorkload& workload, Thread& thread, const std::string& name,
                         EndpointKind kind, const Connector& connect, std::size_t client_count) {
  for (std::shared_ptr<void>& client : other_clients_) {
    if (workload.make_other_client)
      client = workload.make_other_client(workload, thread, name, kind, connect);
  }
  for (std::size_t index = 0; index < client_count; ++index) {
    if (workload.slot_workload == nullptr) {
      clients_.emplace_back(workload, thread, name, kind, connect);
    } else {
      slot_connections_.emplace_back(
          *workload.slot_workload, thread, connect, make_key(index % 2, ""),
          kind == EndpointKind::kCluster ? slot_check::ClientKind::kSlotOrder
                                         : slot_check::ClientKind::kTotalOrder,
          [] { return true; },
          [&workload, name] { return workload.unaffected_names.contains(name); });
    }
  }
}

bool ClientGroup::is_idle() const {
  return std::ranges::all_of(clients_, &EndpointClient::is_idle) &&
         std::ranges::all_of(slot_connections_, &SlotConnection::is_idle);
}

bool ClientGroup::has_written_since(Duration time) const {
  return std::ranges::all_of(
      clients_, [time](const EndpointClient& client) { return client.has_written_since(time); });
}

}  // namespace keelkv::simulation
