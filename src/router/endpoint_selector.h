#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "router/endpoint_link.h"

namespace keelkv::router {

// Knows the cluster's endpoints, keeps links to the nearest ones, and decides which of them is the
// router's path.
class EndpointSelector {
 public:
  static constexpr Duration kDefaultSilenceTimeout = 100ms;
  // An endpoint that the router has left must be healthy for this long before the router returns.
  // The delay doubles, up to the second value, while each return is short.
  static constexpr Duration kMinReturnDelay = 2s;
  static constexpr Duration kMaxReturnDelay = 64s;
  // For this long after the first answer, each configured address is asked for its cluster.
  static constexpr Duration kComparisonDuration = 5s;

  enum class Cause : std::uint8_t {
    kStart,
    kFailure,
    kSilence,
    kIsolation,
    kTimeout,
    kHealth,  // The endpoint is slow, drains, stops or is being removed.
    kReturn,
    kCount,
  };

  struct Candidate {
    io::Endpoint address;
    std::size_t option_index = SIZE_MAX;  // This is its index in --address, unless it was learned.
    std::string node_name = {};           // These two are empty while they are unknown.
    std::string site = {};
    std::string first_cluster_id = {};  // The first of its directories with an ID has had this.
    bool is_listed = true;              // The last directory has it.
    std::unique_ptr<EndpointLink> link = {};
    std::string last_error = {};
    MonotonicTime retry_time = MonotonicTime::min();
    Duration retry_delay{};
    std::optional<MonotonicTime> healthy_since = {};
    Duration return_delay{};
    std::optional<Duration> min_round_trip_time = {};  // This is from its earlier links.
    // Until then, it probably shares the isolation of another endpoint of its site.
    std::optional<MonotonicTime> suspicion_end_time = {};
  };

  // The router should make `candidate` its path. A planned change may wait for pending replies.
  struct Change {
    bool is_planned() const { return cause >= Cause::kHealth; }

    Candidate* candidate = nullptr;  // It is null if the path has failed, and none is left.
    Cause cause = Cause::kStart;
  };

  struct Load {
    bool is_busy = false;  // Requests are pending.
    bool has_late_request = false;
  };

  // `seed` orders the endpoints that are equally near, so that routers spread over them. The
  // path counts as silent after `silence_timeout` without an answer.
  EndpointSelector(Host& host, const std::vector<io::Endpoint>& addresses, std::uint64_t seed,
                   Duration silence_timeout);

  // Returns whether update_links() should run before the next tick.
  bool has_news() const { return has_news_; }
  // Opens and closes standby links, and sends heartbeats.
  void update_links(MonotonicTime now, Load load);
  std::optional<Change> plan_change(MonotonicTime now);
  // Closes the link of the present path.
  void apply_change(const Change& change, MonotonicTime now);

  const Candidate* find_path() const { return path_; }
  // Returns the last accepted one, which is empty before the first link.
  const Directory& get_directory() const { return directory_; }
  const std::vector<std::unique_ptr<Candidate>>& get_candidates() const { return candidates_; }
  // Names each configured address with its last error.
  std::string describe_errors() const;

  // --- The cluster, which never changes once the router has a path ---

  // Returns whether a configured address has yet to give its first answer, and is not late.
  bool awaits_first_answer(MonotonicTime now) const;
  // Returns whether each configured address has named a cluster.
  bool has_all_answers() const;
  // Returns the clusters that the configured addresses have named first, without duplicates.
  std::vector<std::string> list_cluster_ids() const;
  // Returns an error if two configured addresses have named different clusters before the cluster
  // was confirmed. There is no path from then on.
  const std::optional<Error>& get_conflict() const { return conflict_; }
  // Confirms the cluster of the previous router, which ends a conflict. Precondition: no path.
  void inherit_cluster(const std::string& cluster_id);

 private:
  bool is_opening(const Candidate& candidate, MonotonicTime now) const;
  bool is_responsive(const Candidate& candidate, MonotonicTime now) const;
  bool is_healthy(const Candidate& candidate, MonotonicTime now) const;
  bool is_path_suspect(MonotonicTime now) const;
  bool is_path_isolated() const;
  bool may_replace_path(const Candidate& candidate, MonotonicTime now) const;
  void check_link(Candidate& candidate, MonotonicTime now);
  void close_link(Candidate& candidate, std::string_view cause, MonotonicTime now);
  bool is_cluster_confirmed(MonotonicTime now) const;
  void compare_first_answer(Candidate& candidate, const std::string& cluster_id, MonotonicTime now);
  Status accept_directory(Candidate& candidate, Directory directory);
  void update_candidates();
  void select_standby_links(MonotonicTime now);

  Host& host_;
  const std::uint64_t seed_;
  const Duration silence_timeout_;
  const Duration link_timeout_;
  bool has_news_ = true;
  bool has_new_directory_ = false;
  std::vector<std::unique_ptr<Candidate>> candidates_;  // The nearest is first.
  Candidate* path_ = nullptr;
  MonotonicTime path_start_time_;
  MonotonicTime path_health_time_;  // The path was last healthy then.
  Directory directory_;
  std::optional<MonotonicTime> first_answer_time_;
  bool is_cluster_inherited_ = false;
  std::optional<Error> conflict_;
};

std::string_view get_cause_name(EndpointSelector::Cause cause);

}  // namespace keelkv::router
