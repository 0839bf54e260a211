#include "commands/expiry.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <string>
#include <utility>

namespace keelkv::commands {

UnixMilliseconds parse_deadline(const CommandContext& context, std::string_view argument,
                                TimeFormat format, std::int64_t minimum) {
  const std::int64_t value = parse_integer(argument);
  UnixMilliseconds deadline = 0;
  if (value < minimum || __builtin_mul_overflow(value, format.unit_ms, &deadline) ||
      (!format.is_absolute &&
       __builtin_add_overflow(deadline, context.transaction.get_lifetime_start(deadline),
                              &deadline))) {
    throw_error("ERR invalid expire time in '{}' command",
                absl::AsciiStrToLower(std::string(context.arguments[0])));
  }
  return std::max<UnixMilliseconds>(deadline, 1);
}

void write_deadline(CommandContext& context, std::optional<UnixMilliseconds> deadline,
                    TimeFormat format) {
  if (!deadline || *deadline == kNoDeadline) {
    context.reply.write_integer(deadline ? -1 : -2);
    return;
  }
  const UnixMilliseconds base = format.is_absolute ? 0 : context.transaction.get_now_ms();
  const std::uint64_t milliseconds = std::max<std::int64_t>(*deadline - base, 0);
  context.reply.write_integer((milliseconds + (format.unit_ms / 2)) / format.unit_ms);
}

void expire_key(CommandContext& context, Key& key, UnixMilliseconds deadline) {
  if (has_passed(context, deadline)) {
    context.transaction.delete_key(key);
    context.transaction.count_expirations(1, 0);
    context.notify_event(kExpiredEvent, "expired", key.get_name());
  } else {
    context.transaction.set_deadline(key, deadline);
    context.notify_event(kGenericEvent, "expire", key.get_name());
  }
}

bool persist_key(CommandContext& context, Key& key) {
  if (key.get_deadline() == kNoDeadline) return false;
  context.transaction.set_deadline(key, kNoDeadline);
  context.notify_event(kGenericEvent, "persist", key.get_name());
  return true;
}

bool ExpiryOption::accept_option(ArgumentReader& reader, std::string_view keyword) {
  static constexpr std::pair<std::string_view, TimeFormat> kTimeOptions[] = {
      {"ex", kRelativeSeconds},
      {"px", kRelativeMilliseconds},
      {"exat", kUnixSeconds},
      {"pxat", kUnixMilliseconds}};
  for (const auto& [name, format] : kTimeOptions) {
    if (!has_keyword_ && format_.value_or(format) == format && reader.accept_keyword(name, 1)) {
      format_ = format;
      time_ = reader.read_next();
      return true;
    }
  }
  if (format_ || !reader.accept_keyword(keyword)) return false;
  has_keyword_ = true;
  return true;
}

ExpiryCondition::ExpiryCondition(Arguments options) {
  for (const std::string_view option : options) {
    if (is_keyword(option, "nx")) {
      requires_none_ = true;
    } else if (is_keyword(option, "xx")) {
      requires_existing_ = true;
    } else if (is_keyword(option, "gt")) {
      requires_later_ = true;
    } else if (is_keyword(option, "lt")) {
      requires_earlier_ = true;
    } else {
      throw_error("ERR Unsupported option {}", option);
    }
  }
  if (requires_none_ && (requires_existing_ || requires_later_ || requires_earlier_)) {
    throw_error("ERR NX and XX, GT or LT options at the same time are not compatible");
  }
  if (requires_later_ && requires_earlier_) {
    throw_error("ERR GT and LT options at the same time are not compatible");
  }
}

bool ExpiryCondition::allows_change(UnixMilliseconds current, UnixMilliseconds requested) const {
  if (current == kNoDeadline) return !requires_existing_ && !requires_later_;
  return !requires_none_ && (!requires_later_ || requested > current) &&
         (!requires_earlier_ || requested < current);
}

}  // namespace keelkv::commands
