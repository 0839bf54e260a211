// Valkey hides a hash field whose deadline has passed, and replicates its deletion only later. The
// result of a replicated command that reads such a field therefore depends on the source's clock.
#pragma once

#include <optional>

#include "commands/argument_parsing.h"
#include "commands/command_context.h"

namespace keelkv::commands {

// Represents the option SOURCETIME: a reading of the source's clock after it has executed the
// command. Only a replicated command has it.
class SourceTime {
 public:
  // Returns false if the next argument is not that option.
  bool accept_option(const CommandContext& context, ArgumentReader& reader) {
    if (!context.is_replicated || !reader.accept_keyword("sourcetime", 1)) return false;
    time_ms_ = parse_integer(reader.read_next());
    return true;
  }

  // Throws if a field with `deadline_ms` may have expired when the source executed the command.
  void refuse_expired_field(const CommandContext& context, UnixMilliseconds deadline_ms) const {
    constexpr std::int64_t kMaxClockStepMs = 1000;
    if (!context.is_replicated || deadline_ms == kNoDeadline) return;
    if (deadline_ms - kMaxClockStepMs < (time_ms_ ? *time_ms_ : context.transaction.get_now_ms()))
      throw_error("AMBIGUOUS only the source knows which fields had expired");
  }

 private:
  std::optional<UnixMilliseconds> time_ms_;
};

}  // namespace keelkv::commands
