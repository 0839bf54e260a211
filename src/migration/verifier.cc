#include "migration/verifier.h"

#include <mutex>
#include <thread>

#include "base/parallel.h"
#include "migration/source.h"
#include "migration/value_digest.h"
#include "transfer/cluster_contents.h"

namespace keelkv::migration {
namespace {

constexpr std::size_t kThreadCount = 8;
constexpr std::size_t kMaxDifferenceCount = 100;
// A key can change or expire between the two reads, so a difference must persist.
constexpr int kAttemptCount = 4;
constexpr Duration kAttemptInterval = 100ms;
// A source does not replicate an XREADGROUP that reads pending entries again.
constexpr std::string_view kLowerDeliveryCounts =
    "has lower delivery counts on KeelKV; a source does not replicate repeated reads";

// `replies` are those of DUMP and PEXPIRETIME. The result is empty for a missing or expired key.
Result<std::optional<ValueDigest>> compute_key_digest(std::span<const resp::Reply> replies,
                                                      UnixMilliseconds now_ms) {
  const UnixMilliseconds deadline = replies[1].integer;
  if (replies[0].is_null() || (deadline >= 0 && deadline < now_ms)) return std::nullopt;
  return compute_payload_digest(replies[0].text, now_ms);
}

// Returns an empty string for equal keys.
std::string describe_difference(std::span<const resp::Reply> expected,
                                std::span<const resp::Reply> actual, UnixMilliseconds now_ms) {
  const auto expected_digest = compute_key_digest(expected, now_ms);
  const auto actual_digest = compute_key_digest(actual, now_ms);
  if (!expected_digest || !actual_digest) {
    return "cannot be decoded: " +
           (expected_digest ? actual_digest : expected_digest).error().message;
  }
  const std::optional<ValueDigest>& expected_value = *expected_digest;
  const std::optional<ValueDigest>& actual_value = *actual_digest;
  if (!expected_value) return actual_value ? "exists only on KeelKV" : "";
  if (!actual_value) return "is missing on KeelKV";
  if (expected_value->checksum != actual_value->checksum) return "has another value on KeelKV";
  if (actual[1].integer != expected[1].integer) {
    return fmt::format("has the deadline {} on KeelKV, and {} on the source", actual[1].integer,
                       expected[1].integer);
  }
  if (actual_value->delivery_counts == expected_value->delivery_counts) return "";
  if (std::ranges::equal(actual_value->delivery_counts, expected_value->delivery_counts,
                         std::less_equal()))
    return std::string(kLowerDeliveryCounts);
  return "has a higher delivery count on KeelKV";
}

// Compares keys through its own connections.
class KeyComparer {
 public:
  explicit KeyComparer(const Options& options) : source_(options.source), target_(options.target) {}

  Status connect() {
    KEELKV_RETURN_IF_ERROR(source_.refresh_topology());
    return target_.refresh_topology();
  }

  client::ClusterClient& get_client(bool is_source) { return is_source ? source_ : target_; }

  // Each shard of the target must have the libraries of all shards of the source.
  Result<bool> has_equal_libraries() {
    KEELKV_ASSIGN_OR_RETURN(const auto expected, read_source_libraries(source_));
    KEELKV_ASSIGN_OR_RETURN(const auto shard_libraries, transfer::read_libraries_by_shard(target_));
    return std::ranges::all_of(shard_libraries, [&](const std::vector<std::string>& actual) {
      return std::ranges::is_permutation(expected, actual);
    });
  }

  // Returns the differences among the keys that a scan of one side has returned.
  Result<std::vector<std::string>> compare_page(std::span<const resp::Reply> page, bool is_source) {
    std::vector<std::string> names;
    for (const resp::Reply& name : page) names.push_back(name.text);
    if (!is_source) KEELKV_RETURN_IF_ERROR(remove_source_keys(names));
    for (int attempt = 1;; ++attempt) {
      KEELKV_ASSIGN_OR_RETURN(std::vector<std::string> differences, remove_equal_keys(names));
      if (names.empty() || attempt == kAttemptCount) return differences;
      std::this_thread::sleep_for(kAttemptInterval);
    }
  }

 private:
  static Result<std::vector<resp::Reply>> execute_for_keys(
      client::ClusterClient& client, std::initializer_list<const char*> commands,
      std::span<const std::string> names) {
    std::vector<client::Request> requests;
    for (const std::string& name : names) {
      for (const char* command : commands)
        requests.push_back({get_key_slot(name), {command, name}});
    }
    return client.execute_idempotent(std::move(requests));
  }

  Status remove_source_keys(std::vector<std::string>& names) {
    KEELKV_ASSIGN_OR_RETURN(const auto counts, execute_for_keys(source_, {"EXISTS"}, names));
    std::size_t index = 0;
    for (std::string& name : std::exchange(names, {})) {
      if (counts[index++].integer == 0) names.push_back(std::move(name));
    }
    return {};
  }

  // Returns how the remaining keys differ.
  Result<std::vector<std::string>> remove_equal_keys(std::vector<std::string>& names) {
    KEELKV_ASSIGN_OR_RETURN(const auto expected,
                            execute_for_keys(source_, {"DUMP", "PEXPIRETIME"}, names));
    KEELKV_ASSIGN_OR_RETURN(const auto actual,
                            execute_for_keys(target_, {"DUMP", "PEXPIRETIME"}, names));
    // A paused source deletes nothing, and neither does a target before its cutover.
    KEELKV_ASSIGN_OR_RETURN(const UnixMilliseconds now_ms, read_target_time(target_));
    std::vector<std::string> differences;
    std::size_t index = 0;
    for (std::string& name : std::exchange(names, {})) {
      const std::string difference = describe_difference(
          std::span(expected).subspan(index, 2), std::span(actual).subspan(index, 2), now_ms);
      index += 2;
      if (difference.empty()) continue;
      differences.push_back(fmt::format("Key {:?} {}", name.substr(0, 200), difference));
      names.push_back(std::move(name));
    }
    return differences;
  }

  client::ClusterClient source_;
  client::ClusterClient target_;
};

// Addresses are not compared, because each site of KeelKV lists its own. A SCAN cursor of KeelKV is
// valid on every copy of its shard.
bool has_equal_shards(const client::ClusterClient& left, const client::ClusterClient& right) {
  return std::ranges::all_of(left.list_first_slots(), [&](Slot slot) {
    return left.get_shard_slots(slot) == right.get_shard_slots(slot);
  });
}

void add_difference(Comparison& comparison, std::string difference) {
  if (!difference.ends_with(kLowerDeliveryCounts)) {
    comparison.differences.push_back(std::move(difference));
  } else if (comparison.unreplicated_changes.size() < kMaxDifferenceCount) {
    comparison.unreplicated_changes.push_back(std::move(difference));
  }
}

}  // namespace

Result<Comparison> compare_sides(const Options& options) {
  KeyComparer first_comparer(options);
  KEELKV_RETURN_IF_ERROR(first_comparer.connect());
  Comparison comparison;
  KEELKV_ASSIGN_OR_RETURN(const bool has_equal_libraries, first_comparer.has_equal_libraries());
  if (!has_equal_libraries) comparison.differences.emplace_back("The function libraries differ");

  struct Scan {
    bool is_source = false;
    Slot slot = 0;
  };
  std::vector<Scan> scans;
  for (const bool is_source : {true, false}) {
    for (const Slot slot : first_comparer.get_client(is_source).list_first_slots()) {
      scans.push_back({is_source, slot});
    }
  }
  std::mutex mutex;
  const Status status =
      run_in_parallel(scans.size(), kThreadCount, [&](std::size_t index) -> Status {
        const Scan scan = scans[index];
        KeyComparer comparer(options);
        KEELKV_RETURN_IF_ERROR(comparer.connect());
        const auto visit_page = [&](std::span<const resp::Reply> page) -> Status {
          KEELKV_ASSIGN_OR_RETURN(std::vector<std::string> differences,
                                  comparer.compare_page(page, scan.is_source));
          const std::lock_guard lock(mutex);
          if (scan.is_source) comparison.key_count += page.size();
          for (std::string& difference : differences)
            add_difference(comparison, std::move(difference));
          if (comparison.differences.size() < kMaxDifferenceCount) return {};
          return make_error(ErrorCode::kCancelled, "there are too many differences");
        };
        client::ClusterClient& client = comparer.get_client(scan.is_source);
        KEELKV_RETURN_IF_ERROR(transfer::scan_shard(client, scan.slot, visit_page));
        // The scans could have missed keys.
        KEELKV_RETURN_IF_ERROR(client.refresh_topology());
        const client::ClusterClient& first_client = first_comparer.get_client(scan.is_source);
        if (scan.is_source ? client.get_primaries() == first_client.get_primaries()
                           : has_equal_shards(client, first_client))
          return {};
        return make_error(ErrorCode::kUnavailable,
                          "a primary or a slot moved during the comparison");
      });
  if (!status && status.error().code != ErrorCode::kCancelled)
    return std::unexpected(status.error());
  return comparison;
}

}  // namespace keelkv::migration
