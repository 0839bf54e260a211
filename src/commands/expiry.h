// Deadline arguments and replies, shared by keys and hash fields.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "commands/argument_parsing.h"
#include "commands/key_access.h"

namespace keelkv::commands {

struct TimeFormat {
  std::int64_t unit_ms = 1;
  bool is_absolute = false;

  bool operator==(const TimeFormat&) const = default;
};

inline constexpr TimeFormat kRelativeSeconds{.unit_ms = 1000};
inline constexpr TimeFormat kRelativeMilliseconds{.unit_ms = 1};
inline constexpr TimeFormat kUnixSeconds{.unit_ms = 1000, .is_absolute = true};
inline constexpr TimeFormat kUnixMilliseconds{.unit_ms = 1, .is_absolute = true};

// Converts `argument`, an integer of at least `minimum`, to Unix milliseconds. The result is
// positive, so it is never kNoDeadline, but it may be in the past.
UnixMilliseconds parse_deadline(const CommandContext& context, std::string_view argument,
                                TimeFormat format, std::int64_t minimum);

inline bool has_passed(const CommandContext& context, UnixMilliseconds deadline) {
  return deadline != kNoDeadline && context.transaction.has_reached(deadline);
}

// Writes the reply of TTL and its relatives: -2 for nullopt (no such key), -1 for kNoDeadline.
void write_deadline(CommandContext& context, std::optional<UnixMilliseconds> deadline,
                    TimeFormat format);

// Sets the deadline of the existing `key`, or deletes it if the deadline has passed.
void expire_key(CommandContext& context, Key& key, UnixMilliseconds deadline);

// Returns whether `key` had a deadline.
bool persist_key(CommandContext& context, Key& key);

// Represents the exclusive options EX, PX, EXAT, PXAT and one keyword without a value (KEEPTTL or
// PERSIST).
class ExpiryOption {
 public:
  // Consumes the next option if it is one of these and does not conflict with an earlier one.
  bool accept_option(ArgumentReader& reader, std::string_view keyword);

  bool has_keyword() const { return has_keyword_; }

  // Returns kNoDeadline if no time was given.
  UnixMilliseconds get_deadline(const CommandContext& context, std::int64_t minimum) const {
    return format_ ? parse_deadline(context, time_, *format_, minimum) : kNoDeadline;
  }

 private:
  bool has_keyword_ = false;
  std::optional<TimeFormat> format_;
  std::string_view time_;
};

// Represents the options NX, XX, GT and LT.
class ExpiryCondition {
 public:
  explicit ExpiryCondition(Arguments options);

  // kNoDeadline counts as later than any deadline.
  bool allows_change(UnixMilliseconds current, UnixMilliseconds requested) const;

 private:
  bool requires_none_ = false;
  bool requires_existing_ = false;
  bool requires_later_ = false;
  bool requires_earlier_ = false;
};

}  // namespace keelkv::commands
