// This file handles a request that is too large for a worker to parse or copy. Another thread
// parses it once, and all who keep its arguments share it. See journal/large-requests.md.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/memory_budget.h"
#include "base/slot.h"
#include "base/types.h"
#include "resp/request_parser.h"

namespace keelkv::commands {
class CommandTable;
struct CommandSpec;
}  // namespace keelkv::commands

namespace keelkv::server {

// Handlers do not report the work of copying their arguments, so a larger request leaves the
// worker.
inline constexpr std::size_t kMaxInlineArgumentBytes = 4 * kMiB;

class LargeRequest : public std::enable_shared_from_this<LargeRequest> {
 public:
  static constexpr std::size_t kMinBytes = kMiB;

  // While a scope exists, the calling thread executes `request`.
  class Scope {
   public:
    explicit Scope(const LargeRequest& request) { current = &request; }
    Scope(const Scope&) = delete;
    Scope& operator=(const Scope&) = delete;
    ~Scope() { current = nullptr; }
  };

  struct KeySlots {
    std::optional<Slot> slot;  // This is empty for a command without keys.
    bool has_several_slots = false;
  };

  // Returns the executing request if `arguments` are its last arguments, and null otherwise.
  static const LargeRequest* find_owner(resp::Arguments arguments) {
    return current != nullptr && current->ends_with(arguments) ? current : nullptr;
  }

  // `buffer` ends with a valid request, which starts at `offset`.
  LargeRequest(std::string buffer, std::size_t offset, MemoryBudget* budget);
  // Keeps memory for the copy that forwarding the request will make.
  void reserve_copy() { buffer_memory_.resize(2 * buffer_.size()); }

  // Runs on any thread, before the methods below. Returns false if there is no memory for it.
  [[nodiscard]] bool parse(const commands::CommandTable& table);

  // The spec is null if the command table rejects the request.
  const commands::CommandSpec* find_spec() const { return spec_; }
  std::string_view get_bytes() const { return std::string_view(buffer_).substr(offset_); }
  resp::Arguments get_arguments() const { return arguments_; }
  // Returns the slots if the last `argument_count` arguments are the command without its token.
  const KeySlots* find_key_slots(std::size_t argument_count) const {
    return argument_count == command_argument_count_ ? &key_slots_ : nullptr;
  }

 private:
  static inline constinit thread_local const LargeRequest* current = nullptr;

  bool ends_with(resp::Arguments arguments) const {
    return arguments.data() + arguments.size() == arguments_.data() + arguments_.size();
  }
  void compute_key_slots(const commands::CommandTable& table);

  MemoryReservation buffer_memory_;
  MemoryReservation argument_memory_;
  const std::string buffer_;
  const std::size_t offset_;
  std::vector<std::string_view> arguments_;
  const commands::CommandSpec* spec_ = nullptr;
  std::size_t command_argument_count_ = 0;
  KeySlots key_slots_;
};

}  // namespace keelkv::server
