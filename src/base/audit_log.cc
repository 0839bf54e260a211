#include "base/audit_log.h"

#include <algorithm>
#include <array>
#include <atomic>
#include <mutex>
#include <utility>

#include "base/logging.h"

namespace keelkv {
namespace {

constexpr std::size_t kMaxTextBytes = 128;
constexpr std::size_t kMaxListBytes = 2048;

std::atomic<bool> is_enabled = false;
std::atomic<std::uint64_t> omitted_line_count = 0;

std::string quote_text(std::string_view text) {
  return fmt::format("{:?}{}", text.substr(0, kMaxTextBytes),
                     text.size() > kMaxTextBytes ? "..." : "");
}

std::optional<std::uint64_t> admit_line(AuditClass audit_class) {
  if (audit_class == AuditClass::kUnlimited) return 0;
  static std::mutex mutex;
  static std::array<AuditRateLimiter, std::to_underlying(AuditClass::kScriptLoad)> limiters;
  const std::lock_guard lock(mutex);
  return limiters[std::to_underlying(audit_class) - 1].admit_line(MonotonicClock::now());
}

}  // namespace

void AuditArguments::add_text(std::string_view text) {
  add_element(omitted_count_ == 0 ? quote_text(text) : "");
}

void AuditArguments::add_element(std::string_view element) {
  if (omitted_count_ > 0 || elements_.size() + element.size() > kMaxListBytes) {
    ++omitted_count_;
    return;
  }
  elements_.append(elements_.empty() ? "" : ", ").append(element);
}

std::string AuditArguments::format_list() const {
  return omitted_count_ == 0 ? fmt::format("[{}]", elements_)
                             : fmt::format("[{}, <{} more>]", elements_, omitted_count_);
}

std::optional<std::uint64_t> AuditRateLimiter::admit_line(MonotonicTime now) {
  const MonotonicTime refill_time = std::max(refill_time_, now) + kLineInterval;
  if (refill_time - now > kMaxBurstCount * kLineInterval) {
    ++omitted_count_;
    return std::nullopt;
  }
  refill_time_ = refill_time;
  return std::exchange(omitted_count_, 0);
}

void enable_audit_log() { is_enabled = true; }

void write_audit_line(const AuditLine& line, AuditClass audit_class) {
  if (!is_enabled) return;
  const std::optional<std::uint64_t> omitted_count = admit_line(audit_class);
  if (!omitted_count) {
    ++omitted_line_count;
    return;
  }
  std::string text =
      fmt::format("user={} address={} result={} command={} arguments={}", quote_text(line.user),
                  quote_text(line.address), line.result, line.command, line.arguments);
  if (!line.context.empty()) text += fmt::format(" context={}", line.context);
  if (line.is_resend) text += " resent=true";
  if (*omitted_count > 0) text += fmt::format(" omitted_lines={}", *omitted_count);
  write_audit_message(text);
}

std::uint64_t get_omitted_audit_line_count() { return omitted_line_count; }

}  // namespace keelkv
