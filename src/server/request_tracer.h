// Times the stages of a sample of one worker's requests, from the socket to the reply.
#pragma once

#include <array>
#include <boost/intrusive/list.hpp>
#include <optional>
#include <utility>

#include "base/histogram.h"
#include "base/types.h"
#include "io/backend.h"
#include "io/prometheus.h"

namespace keelkv::server {

class Session;

enum class RequestKind : std::uint8_t {
  kRead,
  kQueuedRead,  // An earlier reply on its connection was still held.
  kWrite,
};

// Each stage begins where the previous one ends.
enum class RequestStage : std::uint8_t {
  kSocket,   // This lasts from the kernel's receipt until the worker reads the request.
  kQueue,    // This ends when the session's turn begins.
  kExecute,  // This ends with the scheduler's slice, after which the appends leave.
  kGate,     // This ends when the commit or the confirmation releases the reply.
  kSend,     // This ends when the reply is passed to the kernel.
};

class StageHistograms {
 public:
  void record_duration(RequestKind kind, RequestStage stage, Duration duration);
  void record_total(bool is_write, Duration duration);
  void merge_from(const StageHistograms& other);
  void add_metrics(io::MetricSet& metrics, const std::string& site) const;

 private:
  static constexpr std::array kKindNames{"read", "queued_read", "write"};
  static constexpr std::array kStageNames{"socket", "queue", "execute", "gate", "send"};

  std::array<Histogram, kKindNames.size() * kStageNames.size()> histograms_;
  std::array<Histogram, 2> totals_;  // These are the reads and the writes.
};

// Follows the last request of one input of a session, which owns this object.
struct RequestTrace
    : boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
  RequestKind kind = RequestKind::kRead;
  RequestStage stage = RequestStage::kQueue;
  bool is_write = false;  // The command may write.
  // If this is not 0, the request is forwarded and has no stages. Its reply is complete at this
  // PendingRequests::get_completed_count().
  std::uint64_t forwarded_end_count = 0;
  MonotonicTime start_time;
  MonotonicTime stage_start_time;
  std::optional<Duration> socket_duration;
  std::size_t later_input_bytes = 0;  // These arrived after the request.
  std::size_t held_reply_bytes = 0;   // These end with the request's reply.
  // These two describe the start of the session's latest turn.
  MonotonicTime turn_start_time;
  Lsn turn_start_lsn = 0;
};

class RequestTracer {
 public:
  // One in this many inputs is traced. A prime number does not follow a client's request pattern.
  static constexpr int kSampleInterval = 61;

  // `sampler` is null without sockets. Nothing is traced then.
  explicit RequestTracer(io::SocketWaitSampler* sampler) : sampler_(sampler) {}

  void record_input(Session& session, std::size_t byte_count);

  // These three require a session that has a trace.
  static void begin_turn(Session& session, MonotonicTime now);
  void finish_turn(Session& session, bool is_input_exhausted);
  void record_release(Session& session, std::size_t byte_count);

  void finish_slice();

  const StageHistograms& get_histograms() const { return histograms_; }

 private:
  void finish_stage(RequestTrace& trace, MonotonicTime end_time);
  void record_total(const RequestTrace& trace, MonotonicTime now);
  void finish_trace_if_sent(Session& session);

  io::SocketWaitSampler* const sampler_;
  int remaining_input_count_ = kSampleInterval;
  boost::intrusive::list<RequestTrace, boost::intrusive::constant_time_size<false>>
      executed_traces_;
  StageHistograms histograms_;
};

}  // namespace keelkv::server
