#include "router/endpoint_selector.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <map>

#include "base/checksum.h"
#include "base/logging.h"

namespace keelkv::router {
namespace {

using Candidate = EndpointSelector::Candidate;
using enum EndpointSelector::Cause;

constexpr Duration kBusyHeartbeatInterval = 20ms;
constexpr Duration kIdleHeartbeatInterval = 100ms;
constexpr Duration kStandbyHeartbeatInterval = 250ms;
// After this much silence of the path, the standby links must show that they still work.
constexpr Duration kSuspicionDelay = 30ms;
// A silent link is replaced after this, because TCP's retransmissions become ever rarer.
constexpr Duration kMinLinkTimeout = 3s;
constexpr Duration kMinRetryDelay = 10ms;
constexpr Duration kMaxRetryDelay = 250ms;
constexpr Duration kSlowDelay = 25ms;
// With the path, this many links are healthy, and one more if all of them are in one site.
constexpr std::size_t kMinLinkCount = 2;

bool is_established(const Candidate& candidate) {
  return candidate.link && candidate.link->is_established();
}

bool is_configured(const Candidate& candidate) { return candidate.option_index != SIZE_MAX; }

// Precondition: is_established(candidate).
Health get_health(const Candidate& candidate) {
  return std::max({candidate.link->get_status().health,
                   candidate.link->get_delay() > kSlowDelay ? Health::kDegraded : Health::kServing,
                   candidate.suspicion_end_time ? Health::kUnavailable : Health::kServing});
}

}  // namespace

std::string_view get_cause_name(EndpointSelector::Cause cause) {
  constexpr std::array kNames{"start",   "failure", "silence", "isolation",
                              "timeout", "health",  "return"};
  static_assert(kNames.size() == std::to_underlying(kCount));
  return kNames.at(std::to_underlying(cause));
}

EndpointSelector::EndpointSelector(Host& host, const std::vector<io::Endpoint>& addresses,
                                   std::uint64_t seed, Duration silence_timeout)
    : host_(host),
      seed_(seed),
      silence_timeout_(silence_timeout),
      link_timeout_(std::max(kMinLinkTimeout, 2 * silence_timeout)) {
  for (const io::Endpoint& address : addresses) {
    candidates_.push_back(std::make_unique<Candidate>(
        Candidate{.address = address, .option_index = candidates_.size()}));
  }
}

bool EndpointSelector::is_opening(const Candidate& candidate, MonotonicTime now) const {
  return candidate.link && !candidate.link->is_established() && candidate.last_error.empty() &&
         now - candidate.link->get_start_time() < silence_timeout_;
}

bool EndpointSelector::is_responsive(const Candidate& candidate, MonotonicTime now) const {
  return is_established(candidate) && candidate.link->measure_silence(now) < silence_timeout_;
}

bool EndpointSelector::is_healthy(const Candidate& candidate, MonotonicTime now) const {
  return is_responsive(candidate, now) && get_health(candidate) == Health::kServing;
}

bool EndpointSelector::is_path_suspect(MonotonicTime now) const {
  return path_ != nullptr && path_->link->measure_silence(now) >= kSuspicionDelay;
}

bool EndpointSelector::is_path_isolated() const {
  return path_ != nullptr && is_established(*path_) && get_health(*path_) == Health::kIsolated;
}

// --- Links ---

void EndpointSelector::update_links(MonotonicTime now, Load load) {
  has_news_ = false;
  for (const auto& candidate : candidates_) {
    if (is_path_isolated() && candidate->site == path_->site) {
      candidate->suspicion_end_time = now + kMinReturnDelay;
    } else if (candidate->suspicion_end_time <= now) {
      candidate->suspicion_end_time.reset();
    }
    if (candidate->link) check_link(*candidate, now);
  }
  if (std::exchange(has_new_directory_, false)) update_candidates();
  select_standby_links(now);
  const Duration path_interval = load.is_busy ? kBusyHeartbeatInterval : kIdleHeartbeatInterval;
  const Duration standby_interval =
      is_path_suspect(now) ? kBusyHeartbeatInterval : kStandbyHeartbeatInterval;
  for (const auto& candidate : candidates_) {
    if (!is_established(*candidate)) continue;
    const bool is_path = candidate.get() == path_;
    candidate->link->send_heartbeat(now, is_path ? path_interval : standby_interval,
                                    {is_path && load.has_late_request});
  }
}

// The router closes the path's link with apply_change().
void EndpointSelector::check_link(Candidate& candidate, MonotonicTime now) {
  EndpointLink& link = *candidate.link;
  if (std::optional<Directory> directory = link.take_directory()) {
    compare_first_answer(candidate, directory->cluster_id, now);
    if (const Status status = accept_directory(candidate, *std::move(directory)); !status)
      link.fail(status.error());
  }
  if (!is_healthy(candidate, now)) {
    candidate.healthy_since.reset();
  } else if (!candidate.healthy_since) {
    candidate.healthy_since = now;
    candidate.last_error.clear();
  }
  if (&candidate == path_) return;
  if (link.get_error()) return close_link(candidate, link.get_error()->message, now);
  if (link.measure_silence(now) >= link_timeout_) close_link(candidate, "it does not answer", now);
}

void EndpointSelector::close_link(Candidate& candidate, std::string_view cause, MonotonicTime now) {
  if (!cause.empty() && candidate.last_error != cause) {
    candidate.last_error = cause;
    log_warning("endpoint {}: {}", io::format_endpoint(candidate.address), cause);
  }
  const bool was_stable = now - candidate.link->get_start_time() > kMaxRetryDelay;
  candidate.retry_delay =
      was_stable ? 0ms : std::clamp(2 * candidate.retry_delay, kMinRetryDelay, kMaxRetryDelay);
  candidate.retry_time = now + candidate.retry_delay;
  candidate.healthy_since.reset();
  candidate.min_round_trip_time = candidate.link->get_min_round_trip_time();
  candidate.link.reset();
}

// A link that is being opened counts as healthy until it is late, so that few are opened at once.
void EndpointSelector::select_standby_links(MonotonicTime now) {
  std::size_t healthy_count = 0;
  std::string_view first_site;
  bool has_two_sites = false;
  for (const auto& entry : candidates_) {
    Candidate& candidate = *entry;
    const bool is_compared = is_configured(candidate) && candidate.first_cluster_id.empty() &&
                             now - first_answer_time_.value_or(now) < kComparisonDuration;
    const bool is_needed = healthy_count < kMinLinkCount ||
                           (!has_two_sites && candidate.site != first_site) || is_compared;
    if (!is_needed) {
      if (candidate.link && &candidate != path_) close_link(candidate, "", now);
      continue;
    }
    if (!candidate.link && now >= candidate.retry_time) {
      candidate.link = std::make_unique<EndpointLink>(host_, candidate.address, candidate.site,
                                                      candidate.min_round_trip_time, has_news_);
    }
    if (!(is_opening(candidate, now) && candidate.return_delay == 0s) &&
        !is_healthy(candidate, now)) {
      continue;
    }
    if (healthy_count++ == 0) first_site = candidate.site;
    has_two_sites |= candidate.site != first_site;
  }
}

// --- The cluster ---

bool EndpointSelector::awaits_first_answer(MonotonicTime now) const {
  return std::ranges::any_of(candidates_, [&](const auto& candidate) {
    return is_configured(*candidate) && is_opening(*candidate, now);
  });
}

bool EndpointSelector::has_all_answers() const {
  return std::ranges::none_of(candidates_, [](const auto& candidate) {
    return is_configured(*candidate) && candidate->first_cluster_id.empty();
  });
}

std::vector<std::string> EndpointSelector::list_cluster_ids() const {
  std::vector<std::string> cluster_ids;
  for (const auto& candidate : candidates_) {
    const std::string& id = candidate->first_cluster_id;
    if (!id.empty() && std::ranges::count(cluster_ids, id) == 0) cluster_ids.push_back(id);
  }
  return cluster_ids;
}

// One address alone may have been given to another cluster while the intended one was down.
bool EndpointSelector::is_cluster_confirmed(MonotonicTime now) const {
  const auto agrees = [this](const auto& candidate) {
    return candidate->first_cluster_id == directory_.cluster_id;
  };
  return is_cluster_inherited_ || (now - first_answer_time_.value_or(now) >= kComparisonDuration &&
                                   std::ranges::count_if(candidates_, agrees) >= 2);
}

void EndpointSelector::compare_first_answer(Candidate& candidate, const std::string& cluster_id,
                                            MonotonicTime now) {
  if (!is_configured(candidate) || !candidate.first_cluster_id.empty() || cluster_id.empty())
    return;
  if (!first_answer_time_) first_answer_time_ = now;
  const auto other = std::ranges::find_if(
      candidates_, [](const auto& entry) { return !entry->first_cluster_id.empty(); });
  if (other != candidates_.end() && (*other)->first_cluster_id != cluster_id && !conflict_ &&
      !is_cluster_confirmed(now)) {
    conflict_ = make_error(ErrorCode::kInvalidArgument,
                           "--address names two clusters: {} belongs to {:?}, and {} to {:?}",
                           io::format_endpoint((*other)->address), (*other)->first_cluster_id,
                           io::format_endpoint(candidate.address), cluster_id)
                    .error();
  }
  candidate.first_cluster_id = cluster_id;
}

void EndpointSelector::inherit_cluster(const std::string& cluster_id) {
  is_cluster_inherited_ = has_news_ = true;
  conflict_.reset();
  if (cluster_id == directory_.cluster_id) return;
  directory_ = {.cluster_id = cluster_id, .kind = directory_.kind};
  std::erase_if(candidates_, [](const auto& candidate) { return !is_configured(*candidate); });
  for (const auto& candidate : candidates_) {
    *candidate = {.address = candidate->address,
                  .option_index = candidate->option_index,
                  .first_cluster_id = candidate->first_cluster_id};
  }
}

// --- Candidates ---

// An address that is given to another cluster must not lead requests there.
Status EndpointSelector::accept_directory(Candidate& candidate, Directory directory) {
  if (directory_.kind != EndpointKind::kNone && directory.kind != directory_.kind) {
    return make_error(ErrorCode::kInvalidArgument,
                      "cluster endpoints and standalone endpoints cannot be mixed");
  }
  if (!directory_.cluster_id.empty() && directory.cluster_id != directory_.cluster_id) {
    return make_error(ErrorCode::kInvalidArgument, "it belongs to cluster {:?} instead of {:?}",
                      directory.cluster_id, directory_.cluster_id);
  }
  candidate.node_name = directory.node_name;
  candidate.site = directory.site;
  if (directory.is_partial && !directory_.endpoints.empty())
    directory.endpoints = directory_.endpoints;
  if (path_ == nullptr || path_ == &candidate || directory.cluster_id != directory_.cluster_id)
    directory_ = std::move(directory);
  has_new_directory_ = true;
  return {};
}

void EndpointSelector::update_candidates() {
  for (const auto& candidate : candidates_) candidate->is_listed = false;
  for (const EndpointAddress& endpoint : directory_.endpoints) {
    const io::Endpoint address{endpoint.host, endpoint.port};
    auto known = std::ranges::find_if(candidates_, [&](const auto& candidate) {
      return candidate->address == address ||
             (is_configured(*candidate) && candidate->node_name == endpoint.node_name);
    });
    if (known == candidates_.end())
      known = candidates_.insert(known, std::make_unique<Candidate>(Candidate{.address = address}));
    (*known)->site = endpoint.site;
    (*known)->is_listed = true;
  }
  std::erase_if(candidates_, [this](const auto& candidate) {
    return !candidate->is_listed && !is_configured(*candidate) && candidate.get() != path_;
  });
  // An endpoint is as near as the first configured address of its site.
  std::map<std::string, std::size_t> site_ranks;
  for (const auto& candidate : candidates_) {
    std::size_t& rank = site_ranks.try_emplace(candidate->site, SIZE_MAX).first->second;
    rank = std::min(rank, candidate->option_index);
  }
  std::ranges::sort(candidates_, {}, [&](const auto& candidate) {
    return std::tuple(
        candidate->site.empty() ? candidate->option_index : site_ranks[candidate->site],
        candidate->option_index, compute_checksum(io::format_endpoint(candidate->address), seed_));
  });
}

std::string EndpointSelector::describe_errors() const {
  std::vector<std::string> errors;
  for (const auto& candidate : candidates_) {
    if (!is_configured(*candidate)) continue;
    errors.push_back(
        fmt::format("{}: {}", io::format_endpoint(candidate->address),
                    candidate->last_error.empty() ? "no answer" : candidate->last_error));
  }
  return fmt::to_string(fmt::join(errors, "; "));
}

// --- The path ---

// Precondition: both the path and `candidate` are responsive.
bool EndpointSelector::may_replace_path(const Candidate& candidate, MonotonicTime now) const {
  return candidate.link->measure_silence(now) < kSuspicionDelay &&
         (get_health(candidate) < get_health(*path_) ||
          (candidate.healthy_since && now - *candidate.healthy_since >= candidate.return_delay));
}

std::optional<EndpointSelector::Change> EndpointSelector::plan_change(MonotonicTime now) {
  if (conflict_) return path_ == nullptr ? std::nullopt : std::optional(Change{nullptr, kFailure});
  const bool is_first_path = path_start_time_ == MonotonicTime();
  if (is_first_path && awaits_first_answer(now)) return std::nullopt;
  const bool has_failed = path_ != nullptr && (!is_established(*path_) ||
                                               path_->link->measure_silence(now) >= link_timeout_);
  const bool is_silent = path_ != nullptr && !has_failed && !is_responsive(*path_, now);
  Candidate* best = nullptr;
  for (const auto& candidate : candidates_) {
    // The first path is the nearest, unless that is late.
    if (is_first_path && best == nullptr && is_opening(*candidate, now)) return std::nullopt;
    if (!is_responsive(*candidate, now)) continue;
    // A standby link of a silent site has had no heartbeat that could show it.
    if (is_silent && now - candidate->link->get_input_time() > silence_timeout_ - kSuspicionDelay)
      continue;
    if (path_ != nullptr && candidate.get() != path_ && is_responsive(*path_, now) &&
        !may_replace_path(*candidate, now)) {
      continue;
    }
    if (best == nullptr || get_health(*candidate) < get_health(*best)) best = candidate.get();
  }
  if (has_failed) return Change{best, kFailure};
  if (path_ != nullptr && is_healthy(*path_, now)) path_health_time_ = now;
  if (best == nullptr || best == path_) return std::nullopt;
  if (path_ == nullptr) return Change{best, kStart};
  if (is_silent) return Change{best, kSilence};
  // A longer silence timeout also tolerates the other signs of a stall for that much longer.
  if (const Health health = get_health(*path_);
      health != Health::kServing && path_->link->get_status().health != Health::kUnavailable &&
      now - path_health_time_ < silence_timeout_ - kDefaultSilenceTimeout) {
    return std::nullopt;
  }
  if (is_path_isolated()) return Change{best, kIsolation};
  return Change{best, get_health(*best) < get_health(*path_) ? kHealth : kReturn};
}

void EndpointSelector::apply_change(const Change& change, MonotonicTime now) {
  if (path_ != nullptr) {
    if (change.cause != kReturn) {
      // Only a fault that the endpoint does not announce is likely to repeat.
      const bool is_repeated = now - path_start_time_ < kMinReturnDelay + path_->return_delay &&
                               path_->link->get_status().health == Health::kServing;
      path_->return_delay =
          std::clamp(is_repeated ? 2 * path_->return_delay : 0s, kMinReturnDelay, kMaxReturnDelay);
    }
    const std::optional<Error> error = path_->link->get_error();
    close_link(*path_, error ? error->message : "", now);
  }
  path_ = change.candidate;
  path_start_time_ = path_health_time_ = now;
  has_news_ = true;
  if (path_ == nullptr) return log_warning("left the endpoint ({})", get_cause_name(change.cause));
  log_info("using endpoint {} of node {:?} in site {:?} ({})", io::format_endpoint(path_->address),
           path_->node_name, path_->site, get_cause_name(change.cause));
}

}  // namespace keelkv::router
