#include "server/acl/client_authorization.h"

#include <algorithm>

#include "base/injection.h"
#include "commands/argument_parsing.h"

namespace keelkv::server {
namespace {

using commands::CommandSpec;

// A change of the cluster waits as long for a quorum as it would for a controller.
constexpr Duration kChangeTimeout = 10s;
constexpr Duration kAccessTimeout = 2s;
// `keelkv local status` sends two such requests, and must answer within 2 s.
constexpr Duration kDiagnosisTimeout = 300ms;
// `keelkv cluster status` must get the refusal within its timeout of 2 s.
constexpr Duration kProtectedDiagnosisTimeout = 1s;
// After a failed attempt to renew the lease, the rest of a pipeline is refused without waiting.
constexpr Duration kRenewalRetryDelay = 100ms;

bool accesses_data(const CommandSpec& spec) {
  return spec.handler != nullptr || spec.has_keys() ||
         spec.has_flag(commands::kPubSub | commands::kAdmin);
}

bool is_hello_without_credentials(const CommandSpec& spec, commands::Arguments arguments) {
  const auto is_auth = [](std::string_view word) { return commands::is_keyword(word, "auth"); };
  return spec.name == "hello" && std::ranges::none_of(arguments, is_auth);
}

}  // namespace

bool shows_node_state(const CommandSpec& spec) {
  return (spec.categories & (commands::kConnectionCategory | commands::kTransactionCategory)) == 0;
}

bool lists_shards(const CommandSpec& spec) {
  return spec.name == "cluster|slots" || spec.name == "cluster|shards" ||
         spec.name == "cluster|nodes";
}

void ClientAuthorization::reset(MonotonicTime now) {
  set_user(is_public_user(kDefaultUserName) ? directory_.find_user(kDefaultUserName) : nullptr);
  unconfirmed_admission_time_ = now;
}

bool ClientAuthorization::authenticate(std::string_view name, std::string_view password,
                                       MonotonicTime now) {
  const User* const user = directory_.find_user(name);
  if (user == nullptr || !user->is_enabled() ||
      !user->accepts_password_hash(hash_password(password)))
    return false;
  set_user(user);
  unconfirmed_admission_time_ = was_confirmed_ ? std::nullopt : std::optional(now);
  return true;
}

void ClientAuthorization::adopt_user(std::string_view name, std::uint64_t id) {
  const User* const user = directory_.find_user(name);
  set_user(user != nullptr && user->get_id() == id ? user : nullptr);
  unconfirmed_admission_time_.reset();
}

bool ClientAuthorization::refresh_user() {
  if (user_ == nullptr) return true;
  const User* const user = directory_.find_user(user_name_);
  const bool is_deleted = user == nullptr || (user->get_id() != user_id_ &&
                                              !reach_injection_point("bug_ignore_user_id"));
  if (unconfirmed_admission_time_ < directory_.get_confirmed_time())
    unconfirmed_admission_time_.reset();
  const bool is_revoked =
      is_deleted || (unconfirmed_admission_time_ && !is_public_user(user_name_));
  set_user(is_revoked ? nullptr : user);
  return !is_deleted;
}

ClientAuthorization::Decision ClientAuthorization::decide_request(
    const CommandSpec& spec, commands::Arguments arguments,
    std::optional<std::uint32_t> transaction_flags, MonotonicTime now) {
  const std::uint32_t flags = spec.flags | transaction_flags.value_or(0);
  if ((flags & kNeedsConfirmation) != 0 && !is_hello_without_credentials(spec, arguments)) {
    const bool is_diagnosis = spec.has_flag(kAllowUnconfirmed);
    // KEELKV AUTH has the user's name as its third word.
    const std::string_view name =
        is_diagnosis && spec.has_flag(commands::kNoAuth) ? arguments[2] : user_name_;
    const bool is_optional =
        is_diagnosis && (may_diagnose_unconfirmed(name) || directory_.awaits_creation() ||
                         reach_injection_point("bug_authenticate_unconfirmed_user"));
    if (std::exchange(needs_outcome_, false)) {
      return was_confirmed_ || is_optional ? Decision::kProceed : Decision::kRefuse;
    }
    needs_outcome_ = true;
    was_confirmed_ = false;
    confirmation_timeout_ = spec.has_flag(commands::kNoMulti) ? kChangeTimeout : kAccessTimeout;
    if (is_diagnosis)
      confirmation_timeout_ = is_optional ? kDiagnosisTimeout : kProtectedDiagnosisTimeout;
    return Decision::kConfirm;
  }
  if (directory_.has_lease(now) || reach_injection_point("bug_skip_user_lease")) {
    return Decision::kProceed;
  }
  const bool needs_lease = transaction_flags || accesses_data(spec) || lists_shards(spec) ||
                           (shows_node_state(spec) && !may_diagnose_unconfirmed());
  if (now < next_renewal_time_) return needs_lease ? Decision::kRefuse : Decision::kProceed;
  confirmation_timeout_ = needs_lease ? kAccessTimeout : kDiagnosisTimeout;
  return Decision::kConfirm;
}

void ClientAuthorization::record_confirmation(bool is_confirmed, MonotonicTime now) {
  was_confirmed_ = is_confirmed;
  if (!is_confirmed) next_renewal_time_ = now + kRenewalRetryDelay;
}

bool ClientAuthorization::is_public_user(std::string_view name) const {
  const User* const user = directory_.find_user(kDefaultUserName);
  return name == kDefaultUserName && user->is_enabled() && user->accepts_any_password();
}

void ClientAuthorization::set_user(const User* user) {
  user_ = user;
  user_name_ = user == nullptr ? kDefaultUserName : user->get_name();
  user_id_ = user == nullptr ? 0 : user->get_id();
}

}  // namespace keelkv::server
