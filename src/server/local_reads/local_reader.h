// Executes reads on a holder's copy, and keeps their replies until the confirmer has answered.
// Performs no I/O. Not thread-safe. See docs/contributors/local-reads.md.
#pragma once

#include <boost/intrusive/list_hook.hpp>
#include <optional>
#include <string>

#include "server/local_reads/promise_holder.h"

namespace keelkv::server {

class LocalReader : public boost::intrusive::list_base_hook<
                        boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
 public:
  virtual ~LocalReader() = default;

  // Answers the reads that the confirmer has confirmed, and forwards those whose promise has
  // expired. Returns when to call it again, apart from each clock reading.
  MonotonicTime resolve_reads(MonotonicTime now);

 protected:
  // Precondition: `spec` satisfies is_repeatable_read(), and all its keys are in `slot`.
  struct Request {
    const commands::CommandSpec& spec;
    commands::Arguments arguments;
    Slot slot = 0;
    std::string_view user_name;
    std::uint64_t user_id = 0;
    bool is_resp3 = false;
  };

  // The read has been executed, and waits for the confirmer's result of `round`.
  struct Confirmation {
    ReadRound round = 0;
    ReadPromise promise;
  };

  explicit LocalReader(PortExecutor& port) : port_(port) {}

  PortExecutor& get_port() const { return port_; }
  // Counts a read that has arrived by `now` as demand, and returns null if it must be forwarded.
  const ReadPromise* request_read(MonotonicTime now) const;
  // Appends the reply to `output`, or returns nothing if the read must be forwarded. The subclass
  // must then keep the read until finish_first_read().
  std::optional<Confirmation> try_execute_read(const Request& request, const ReadPromise& promise,
                                               MonotonicTime now, std::string& output);

 private:
  // Returns null if no read waits.
  virtual const Confirmation* find_first_confirmation() const = 0;
  // Answers the oldest read if `is_confirmed`, and otherwise forwards it.
  virtual void finish_first_read(bool is_confirmed) = 0;

  bool is_authorized(const Request& request, MonotonicTime now) const;

  PortExecutor& port_;
};

}  // namespace keelkv::server
