// Writes one line for each administrative command to standard error, at every log level.
// Thread-safe. docs/operators/security.md defines the format.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/clock.h"

namespace keelkv {

// A client without administrative rights can cause lines of each class but the first, so each of
// those has a rate limit of its own.
enum class AuditClass : std::uint8_t { kUnlimited, kUnauthenticated, kRefused, kScriptLoad };

// Builds the list of a command's arguments, with a bounded size.
class AuditArguments {
 public:
  // Adds `text` escaped and quoted. A long one is truncated, and followed by "...".
  void add_text(std::string_view text);
  void add_hidden() { add_element("<hidden>"); }
  std::string format_list() const;

 private:
  void add_element(std::string_view element);

  std::string elements_;
  std::size_t omitted_count_ = 0;
};

// `result`, `command` and `context` are written unquoted, so they must not be client data.
struct AuditLine {
  std::string_view user;
  std::string_view address;
  std::string_view result;
  std::string_view command;
  std::string_view arguments;  // This is a result of AuditArguments::format_list().
  std::string_view context = {};
  bool is_resend = false;
};

// Implements a token bucket. Not thread-safe.
class AuditRateLimiter {
 public:
  static constexpr int kMaxBurstCount = 200;
  static constexpr Duration kLineInterval = 1s;

  // Returns nothing if the line must be omitted, and otherwise the number of lines that were
  // omitted since the last admitted one.
  std::optional<std::uint64_t> admit_line(MonotonicTime now);

 private:
  MonotonicTime refill_time_ = MonotonicTime::min();  // The bucket is full from this time on.
  std::uint64_t omitted_count_ = 0;
};

// The log is disabled until this call, so that tools and simulations write no lines.
void enable_audit_log();
void write_audit_line(const AuditLine& line, AuditClass audit_class);
// Returns the number of lines that the rate limits have omitted.
std::uint64_t get_omitted_audit_line_count();

}  // namespace keelkv
