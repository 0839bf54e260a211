// This file defines the primary's side of one path of one origin. It applies the rules of
// spec/outcomes.md, so that an executor only has to call it:
//
//   before each attempt of a request, and before any refusal of it:
//     decision = recorder.check_request(identity, may_write, gate)
//   in ReceiptSource::write_receipt():   recorder.write_receipt(identity, reply, output)
//   after a reply without a receipt:     recorder.keep_reply(identity, reply, outcome)
//
// A path's first request waits until its fence has committed, so no verdict and no reply has a
// dependency of its own. Performs no I/O. Not thread-safe. May outlive the Shard.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "shard/origin.h"

namespace keelkv::shard {

class ReplyGate;
class Shard;
enum class Admission : std::uint8_t;

enum class Verdict : std::uint8_t {
  // Admit and execute the request as usual. It may also be refused, even if it is a resend.
  kExecute,
  // Ask again after the gate's wakeup. The client's later requests wait too.
  kWait,
  // The receipt could not carry the client's earlier replies. Ask again after acknowledge().
  kAwaitAcknowledgement,
  // The origin has too many unacknowledged replies. Refuse the write, and keep that reply.
  kTableFull,

  // These four answer the request, which must not execute. Their replies need no keep_reply().
  kStoredReply,  // See Decision::reply.
  kUncertain,    // It may have been executed, but its reply was too large or has expired.
  kOutOfOrder,   // It has changed nothing, and a later request has. Refuse it.
  kStaleStamp,   // It has changed nothing. Refuse it, and pass Decision::floor to the origin.

  // A later generation has replaced this one. Execute and answer nothing more of this origin.
  kSuperseded,
  // End the stream without a reply, and execute none of its later requests. The endpoint resends
  // them on a new one. See Decision::admission.
  kEndStream,
};

struct Decision {
  Verdict verdict = Verdict::kExecute;
  // With kEndStream, this is kExecute unless the shard did not admit the request's slot.
  Admission admission{};
  // With kStoredReply, these are the arguments of keep_reply(), or 0 and the reply of a receipt.
  // The view is valid until the next call of the recorder or the shard.
  std::uint8_t outcome = 0;
  std::string_view reply;
  Stamp floor = 0;  // With kStaleStamp, only higher stamps can execute.
};

// Selects whether a receipt has its own reply. If not, only the primary's memory has it.
enum class ReplyStorage : std::uint8_t {
  kWithinSoftLimits,
  kAlways,  // This requires OutcomeRecorder::has_reply_space().
  kNever,
};

class OutcomeRecorder {
 public:
  class Owner {
   public:
    virtual ~Owner() = default;

    // get_status() is no longer kExecute. This may come from inside any recorder's
    // check_request(), so it may only queue work, and must not destroy a recorder.
    virtual void handle_path_end(OutcomeRecorder& recorder) = 0;
  };

  // It belongs to the present term, and logs nothing before the first request. While it exists, the
  // origin's entry does not expire. Precondition: the cluster version is at least k4.
  OutcomeRecorder(Shard& shard, OriginId origin_id, Path path, Owner& owner);
  OutcomeRecorder(const OutcomeRecorder&) = delete;
  OutcomeRecorder& operator=(const OutcomeRecorder&) = delete;
  ~OutcomeRecorder();

  // Returns kExecute, or for good kSuperseded or kEndStream. No request of this path may then start
  // or continue a write, which includes the retry of a blocked one.
  Verdict get_status() const { return status_; }
  // It expires when the status changes, or with the recorder. See Session::find_write_permit().
  std::shared_ptr<const void> get_write_permit() const;

  // Call it in the order of each client's requests. It may be repeated until the request has a
  // reply. An ordinary request costs a few comparisons.
  Decision check_request(const RequestIdentity& request, bool may_write, ReplyGate& gate);
  // Returns whether a receipt would have a reply of `reply_bytes` with kWithinSoftLimits.
  bool is_reply_within_soft_limits(std::size_t reply_bytes) const;
  // Returns whether the table can take such a reply beyond those limits. Otherwise ask again after
  // the shard's next tick. The caller checks the memory and the log's space.
  bool has_reply_space(const RequestIdentity& request, std::size_t reply_bytes);
  // Works like has_reply_space() for the node's bound, which applies to every reply above
  // kMaxAlwaysStoredReplyBytes.
  bool has_reply_memory(const RequestIdentity& request, std::size_t reply_bytes);
  // Appends the receipt of the record that is about to be logged.
  void write_receipt(const RequestIdentity& request, std::string_view reply, std::string& output,
                     ReplyStorage storage = ReplyStorage::kWithinSoftLimits);
  // Keeps the reply or refusal of a request without a receipt, which the receipt of a later write
  // may have to carry. The shard does not interpret `outcome`.
  void keep_reply(const RequestIdentity& request, std::string_view reply, std::uint8_t outcome);
  // May be called at any time, also ahead of earlier requests that still wait.
  void acknowledge(const Acknowledgement& acknowledgement);

  // Returns the size of the kept replies, which is bounded.
  std::size_t get_memory_bytes() const;

 private:
  friend class OutcomeKeeper;

  struct State;

  Path get_path() const;
  // `higher_path` is empty unless a fence is the cause.
  void set_final_status(std::optional<Path> higher_path);
  void end_path(std::optional<Path> higher_path);
  Decision end_stream(Admission admission);
  Decision check_with_table(const RequestIdentity& request, ReplyGate& gate);

  Verdict status_ = Verdict::kExecute;
  const std::unique_ptr<State> state_;
};

}  // namespace keelkv::shard
