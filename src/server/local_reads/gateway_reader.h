// Answers the reads of one client of a site address from the gateway's copy. Performs no I/O. Not
// thread-safe. See docs/contributors/local-reads.md.
#pragma once

#include <functional>

#include "server/local_reads/local_reader.h"

namespace keelkv::server {

class Session;
struct ClientRequest;

class GatewayReader final : public LocalReader {
 public:
  // It gets the reply to the pending read, or nothing if that must be forwarded.
  using Callback = std::function<void(std::optional<std::string_view> reply)>;

  GatewayReader(PortExecutor& port, Callback callback)
      : LocalReader(port), callback_(std::move(callback)) {}

  // Precondition: `request` satisfies is_repeatable_read(), and is the only one of `client`.
  void try_start_read(const Session& client, const ClientRequest& request);
  bool has_pending_read() const { return confirmation_.has_value(); }
  void cancel_read() { confirmation_.reset(); }

 private:
  // LocalReader
  const Confirmation* find_first_confirmation() const override {
    return confirmation_ ? &*confirmation_ : nullptr;
  }
  void finish_first_read(bool is_confirmed) override;

  const Callback callback_;
  std::optional<Confirmation> confirmation_;
  std::string reply_;
};

}  // namespace keelkv::server
