#pragma once

#include <chrono>
#include <optional>
#include <string>

#include "shard/admission_control.h"

namespace keelkv::shard {

// Runs the transactions of admitted requests, logs their writes and gates their replies.
class CommandRunner {
 public:
  CommandRunner(ShardContext& context, const AdmissionControl& admission)
      : context_(context), admission_(admission) {}

  // Works like Shard::execute(), but sets the fields of a default `dependency`. Copying a result
  // would wait for those stores, and so for the earlier ones into the reply buffer, which miss the
  // cache.
  template <typename Command>
  void execute(ReplyGate& gate, const Operation& request, Command&& command,
               Dependency& dependency) {
    const std::size_t reply_begin = gate.get_buffer().size();
    store::TransactionMode mode = select_mode(gate, request);
    while (true) {
      store::Transaction& transaction = begin_command(gate, request, mode);
      command(transaction);
      if (finish_command(gate, request, reply_begin, transaction, dependency)) return;
      mode = store::TransactionMode::kLatest;
    }
  }

  // Admits a command that a script calls inside execute(), whose keys Shard::admit() could not
  // know. After kWait, execute() undoes the whole request and holds no reply; see
  // take_postponed_request().
  Admission admit_script_command(const Operation& request);
  // Returns the request, or the script's command, for which the last execute() was undone, if any.
  // Pass it to Shard::admit(), which does not return kExecute, and after kWait execute the whole
  // request again.
  std::optional<Operation> take_postponed_request() {
    return std::exchange(postponed_request_, {});
  }
  bool has_postponed_request() const { return postponed_request_.has_value(); }
  void set_postponed_request(const Operation& request) { postponed_request_ = request; }

  // Returns how far the shard's time is ahead of the local wall clock. Inside execute(), this
  // counts as a use of the transaction's time. While a request is offloaded, only it may call this.
  std::chrono::milliseconds get_clock_correction() const;

  // These are the steps of execute(). The last returns false if the command must be executed again.
  store::TransactionMode select_mode(const ReplyGate& gate, const Operation& request) const;
  store::Transaction& begin_command(ReplyGate& gate, const Operation& request,
                                    store::TransactionMode mode);
  bool finish_command(ReplyGate& gate, const Operation& request, std::size_t reply_begin,
                      store::Transaction& transaction, Dependency& dependency);

 private:
  ShardContext& context_;
  const AdmissionControl& admission_;
  const ReplyGate* command_gate_ = nullptr;  // It is that of `command_transaction_`.
  std::optional<Operation> postponed_request_;
  store::Transaction* command_transaction_ = nullptr;  // This is null outside execute().
  std::string record_buffer_;                          // This joins a receipt and its effects.
};

}  // namespace keelkv::shard
