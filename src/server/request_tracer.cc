#include "server/request_tracer.h"

#include "server/connection/client_connection.h"

namespace keelkv::server {
namespace {

Lsn get_applied_lsn(const Session& session) {
  const shard::Shard* const shard = session.get_port_executor().find_shard();
  return shard == nullptr ? Lsn() : shard->get_applied_lsn();
}

}  // namespace

void StageHistograms::record_duration(RequestKind kind, RequestStage stage, Duration duration) {
  histograms_[(std::to_underlying(kind) * kStageNames.size()) + std::to_underlying(stage)].record(
      std::max(duration, Duration::zero()).count());
}

void StageHistograms::record_total(bool is_write, Duration duration) {
  totals_[is_write ? 1 : 0].record(std::max(duration, Duration::zero()).count());
}

void StageHistograms::merge_from(const StageHistograms& other) {
  for (std::size_t index = 0; index < totals_.size(); ++index)
    totals_[index].merge(other.totals_[index]);
  for (std::size_t index = 0; index < histograms_.size(); ++index) {
    histograms_[index].merge(other.histograms_[index]);
  }
}

void StageHistograms::add_metrics(io::MetricSet& metrics, const std::string& site) const {
  for (std::size_t index = 0; index < totals_.size(); ++index) {
    metrics.add_latency_histogram(
        "keelkv_request_seconds", "Sampled time from a request's arrival to its reply.",
        totals_[index], {{"site", site}, {"kind", index == 0 ? "read" : "write"}});
  }
  for (std::size_t index = 0; index < histograms_.size(); ++index) {
    metrics.add_latency_histogram("keelkv_request_stage_seconds",
                                  "Sampled time that a request spends in one stage.",
                                  histograms_[index],
                                  {{"kind", kKindNames[index / kStageNames.size()]},
                                   {"stage", kStageNames[index % kStageNames.size()]}});
  }
}

void RequestTracer::record_input(Session& session, std::size_t byte_count) {
  if (session.trace) [[unlikely]] {
    session.trace->later_input_bytes += byte_count;
    finish_trace_if_sent(session);
  }
  if (sampler_ == nullptr || --remaining_input_count_ > 1) [[likely]] {
    return;
  }
  if (remaining_input_count_ == 1) return sampler_->request_sample();
  remaining_input_count_ = kSampleInterval;
  const std::optional<Duration> socket_duration = sampler_->take_sample();
  if (session.trace) return;
  session.trace = std::make_unique<RequestTrace>();
  session.trace->start_time = session.trace->stage_start_time = MonotonicClock::now();
  session.trace->socket_duration = socket_duration;
}

void RequestTracer::begin_turn(Session& session, MonotonicTime now) {
  RequestTrace& trace = *session.trace;
  if (trace.stage != RequestStage::kQueue) return;
  const bool is_queued = session.get_output().get_gate().get_held_reply_count() > 0;
  trace.kind = is_queued ? RequestKind::kQueuedRead : RequestKind::kRead;
  trace.turn_start_time = now;
  trace.turn_start_lsn = get_applied_lsn(session);
}

void RequestTracer::finish_turn(Session& session, bool is_input_exhausted) {
  RequestTrace& trace = *session.trace;
  if (trace.stage != RequestStage::kQueue || trace.forwarded_end_count != 0) return;
  if (!is_input_exhausted && session.get_input().get_size() > trace.later_input_bytes) return;
  const ClientConnection& connection = *session.find_connection();
  const commands::CommandSpec* const spec = session.get_last_command();
  trace.is_write = spec != nullptr && spec->has_flag(kWriteFlags | kExecutesQueue);
  if (connection.has_forwarded_request()) {
    if (connection.has_forwarded_blocking_request() ||
        session.get_output().get_mode() != ReplyMode::kOn)
      return session.trace.reset();
    const PendingRequests& pending = connection.get_pending_requests();
    trace.forwarded_end_count = pending.get_completed_count() + pending.get_request_count();
    return;
  }
  trace.held_reply_bytes = session.get_output().get_gate().get_held_bytes();
  // A request that is incomplete or blocked has no reply to follow.
  if (!session.has_used_key() || trace.held_reply_bytes == 0) return session.trace.reset();
  if (get_applied_lsn(session) != trace.turn_start_lsn) trace.kind = RequestKind::kWrite;
  if (trace.socket_duration) {
    histograms_.record_duration(trace.kind, RequestStage::kSocket, *trace.socket_duration);
  }
  finish_stage(trace, trace.turn_start_time);
  executed_traces_.push_back(trace);
}

void RequestTracer::finish_slice() {
  while (!executed_traces_.empty()) finish_stage(executed_traces_.front(), MonotonicClock::now());
}

void RequestTracer::record_release(Session& session, std::size_t byte_count) {
  RequestTrace& trace = *session.trace;
  if (trace.forwarded_end_count != 0) {
    if (session.find_connection()->get_pending_requests().get_completed_count() <
        trace.forwarded_end_count)
      return;
    record_total(trace, MonotonicClock::now());
    return session.trace.reset();
  }
  if (trace.stage == RequestStage::kSend) return finish_trace_if_sent(session);
  if (trace.stage == RequestStage::kQueue) return;
  trace.held_reply_bytes -= std::min(trace.held_reply_bytes, byte_count);
  if (trace.held_reply_bytes > 0 && !session.get_output().get_gate().is_empty()) return;
  const MonotonicTime now = MonotonicClock::now();
  while (trace.stage != RequestStage::kSend) finish_stage(trace, now);
  record_total(trace, now);
}

void RequestTracer::record_total(const RequestTrace& trace, MonotonicTime now) {
  histograms_.record_total(trace.is_write,
                           now - trace.start_time + trace.socket_duration.value_or(0s));
}

void RequestTracer::finish_stage(RequestTrace& trace, MonotonicTime end_time) {
  trace.unlink();
  histograms_.record_duration(trace.kind, trace.stage,
                              end_time - std::exchange(trace.stage_start_time, end_time));
  trace.stage = static_cast<RequestStage>(std::to_underlying(trace.stage) + 1);
}

// This runs at the session's next input or release, which precedes any later send. The time is
// unknown if another worker serves the socket.
void RequestTracer::finish_trace_if_sent(Session& session) {
  const RequestTrace& trace = *session.trace;
  if (trace.stage != RequestStage::kSend) return;
  if (const std::optional<MonotonicTime> send_time =
          session.find_connection()->get_transport().find_last_send_time()) {
    if (*send_time < trace.stage_start_time) return;
    histograms_.record_duration(trace.kind, trace.stage, *send_time - trace.stage_start_time);
  }
  session.trace.reset();
}

}  // namespace keelkv::server
