#include "model/transactions/client.h"

#include <algorithm>
#include <bit>

namespace keelkv::transaction_model {
namespace {

constexpr int kRequestCount = 4;
constexpr int kStampsPerClient = 1000;

}  // namespace

Client::Client(Cluster& cluster, AttemptRegistry& registry, std::deque<Request>& requests,
               int index)
    : cluster_(cluster),
      environment_(cluster.get_environment()),
      registry_(registry),
      requests_(requests),
      index_(index),
      stamp_(index * kStampsPerClient) {
  replace_front();
  schedule_next_request();
  for (int count = environment_.draw_index(4) - 1; count > 0; --count) {
    environment_.schedule(environment_.draw_index(1000), [this] { fail_front(); });
  }
}

Request Client::draw_request() {
  Request request{.index = static_cast<int>(requests_.size()),
                  .client = index_,
                  .start_time = environment_.get_time()};
  const auto draw_key = [&] { return make_mask(environment_.draw_index(kTokenKey)); };
  const auto draw_keys = [&] { return KeyMask(environment_.draw_index(make_mask(kTokenKey))); };
  const int percentile = environment_.draw_index(100);
  if (percentile < 40) {
    request.read_mask = draw_key() | (percentile < 20 ? draw_keys() : 0);
  } else if (percentile < 45) {
    request.kind = RequestKind::kReplicaRead;
    request.read_mask = draw_key();
  } else if (percentile < 53) {
    request.kind = RequestKind::kPop;
    request.read_mask = draw_key() | draw_keys();
  } else if (percentile < 57) {
    request.kind = RequestKind::kFlush;
    request.write_mask = draw_key();
  } else {
    request.kind = RequestKind::kWrite;
    request.write_mask = draw_key() | (percentile < 90 ? draw_keys() : 0);
    request.read_mask = environment_.draw_percent(60) && percentile < 90 ? draw_keys() : 0;
    if (environment_.draw_percent(20)) request.write_mask |= make_mask(kTokenKey);
    if (environment_.draw_percent(25)) request.watch_mask = draw_key();
    if (environment_.draw_percent(25)) {
      request.deadline = request.start_time + environment_.draw_index(500);
    }
  }
  return request;
}

void Client::schedule_next_request() {
  const int max_delay = environment_.draw_percent(50) ? 3 : 60;
  environment_.schedule(1 + environment_.draw_index(max_delay), [this] { start_request(); });
}

void Client::start_request() {
  is_finished_ = request_count_++ == kRequestCount;
  if (is_finished_) return;
  request_ = &requests_.emplace_back(draw_request());
  if (request_->kind == RequestKind::kReplicaRead) return read_replica();
  if (request_->watch_mask != 0) return watch_keys();
  send_request(false);
}

void Client::watch_keys() {
  const Message message{.type = MessageType::kWatch,
                        .slot = std::countr_zero(request_->watch_mask),
                        .key_mask = request_->watch_mask,
                        .request = request_};
  cluster_.send_message(message, std::make_shared<bool>(false), [this](const Reply& reply) {
    request_->watch_id = reply.watch_id;
    request_->watched_values = reply.values;
    environment_.schedule(environment_.draw_index(40), [this] { send_request(false); });
  });
}

// The replica has applied at least what the front has seen.
void Client::read_replica() {
  const int key = std::countr_zero(request_->read_mask);
  const int shard = cluster_.get_owner(key);
  const Primary& primary = cluster_.get_primary(shard);
  const int seen_lsn = std::min(front_->seen_lsns[shard], primary.get_commit_lsn());
  const State& state =
      primary
          .get_log()[seen_lsn + environment_.draw_index(primary.get_commit_lsn() - seen_lsn + 1)];
  const Slot& slot = state.slots[key];
  if (slot.ownership != Ownership::kOwned ||
      slot.move_count != primary.get_state().slots[key].move_count ||
      (has_key(state.get_exclusive_mask(), key) && !environment_.has_bug("replica_ignores_lock"))) {
    return environment_.schedule(20, [this] { read_replica(); });
  }
  for (const Request& write : requests_) {
    const bool is_own_write = write.client == index_ && has_key(write.write_mask, key) &&
                              write.status == RequestStatus::kSucceeded;
    if (is_own_write && front_->generation == 0 &&
        (slot.value.writer_mask >> write.index & 1) == 0) {
      environment_.report_violation("a replica read misses the client's own write");
    }
  }
  request_->status = RequestStatus::kNotExecuted;  // It is no part of the serial order.
  schedule_next_request();
}

void Client::send_request(bool is_resend) {
  if (!is_resend) ++stamp_;
  call_ = std::make_shared<Call>(cluster_, registry_, front_, *request_, stamp_,
                                 [this, front = front_](const CallResult& result) {
                                   if (front == front_) handle_result(result);
                                 });
  is_resend ? call_->start_resent_call() : call_->start_call();
}

void Client::handle_result(const CallResult& result) {
  call_.reset();
  Request& request = *request_;
  const bool has_succeeded = result.status == RequestStatus::kSucceeded;
  if (request.status == RequestStatus::kSucceeded) {
    if (result.status != RequestStatus::kUnknown && result.reply != request.reply) {
      environment_.report_violation("a repeated token gets another reply");
    }
  } else if (has_succeeded || request.status == RequestStatus::kPending) {
    if (result.verdict == Verdict::kBrokenWatch) check_watch_conflict();
    request.status = result.status;
    request.reply = result.reply;
    if (has_succeeded) request.end_time = environment_.get_time();
  }
  if (request.has_token() && result.status != RequestStatus::kNotExecuted &&
      environment_.draw_percent(has_succeeded ? 40 : 90)) {
    return send_request(false);
  }
  schedule_next_request();
}

void Client::check_watch_conflict() const {
  if (cluster_.was_disrupted() || front_->generation != 0) return;
  const auto can_conflict = [&](const Request& other) {
    const KeyMask changed_mask =
        other.kind == RequestKind::kPop ? other.read_mask : other.write_mask;
    return other.index != request_->index && (changed_mask & request_->watch_mask) != 0 &&
           (other.end_time >= request_->start_time || other.deadline != kNever);
  };
  if (std::ranges::none_of(requests_, can_conflict)) {
    environment_.report_violation("a watch fails without a concurrent write");
  }
}

void Client::replace_front() {
  const std::int64_t clock_skew =
      environment_.draw_percent(20) ? 1'000'000 : environment_.draw_index(20);
  front_ = std::make_shared<Front>(front_ ? front_->generation + 1 : 0, clock_skew);
}

// The old endpoint may only be slow, and continue with the request.
void Client::fail_front() {
  if (!call_) return;
  environment_.schedule(environment_.draw_percent(50) ? 0 : environment_.draw_index(500),
                        [call = call_] { call->stop_call(); });
  replace_front();
  const bool has_router = environment_.draw_percent(75);
  has_router ? send_request(true) : handle_result({RequestStatus::kUnknown});
}

}  // namespace keelkv::transaction_model
