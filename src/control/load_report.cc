#include "control/load_report.h"

#include <absl/strings/escaping.h>

#include <algorithm>
#include <nlohmann/json.hpp>

namespace keelkv::control {
namespace {

using Json = nlohmann::ordered_json;

constexpr std::size_t kMaxEntryCount = 10;
constexpr const char* kRateField = "accesses_per_second";

Json select_hottest(std::vector<Json> entries, const auto& get_weight) {
  std::ranges::stable_sort(entries, std::greater(), get_weight);
  entries.resize(std::min(entries.size(), kMaxEntryCount));
  return entries;
}

std::uint64_t get_rate(const Json& entry) { return entry.at(kRateField); }

std::uint64_t get_rate_per_slot(const Json& entry) {
  return get_rate(entry) / entry.at("slot_count").get<std::uint64_t>();
}

}  // namespace

std::string make_load_report(const ClusterMap& map, const ClusterView& view) {
  struct WorkerLoad {
    std::uint64_t rate = 0;
    bool is_saturated = false;
  };
  std::map<WorkerId, WorkerLoad> worker_loads;
  std::map<std::string, std::uint64_t> user_rates;
  std::vector<Json> shards;
  std::vector<Json> slots;
  std::vector<Json> keys;
  for (const auto& [id, shard] : map.shards) {
    const std::optional<LocatedCopy> primary = view.find_primary(id);
    if (!primary || primary->status->load.slots.empty()) continue;
    const CopyLoad& load = primary->status->load;
    WorkerLoad& worker = worker_loads[{primary->node, load.worker_index}];
    worker = {worker.rate + load.sum_accesses_per_second(), load.is_worker_saturated};
    shards.push_back({{"id", id},
                      {"node", primary->node},
                      {"worker", load.worker_index},
                      {kRateField, load.sum_accesses_per_second()}});
    for (const auto& [range, rate] : load.slots) {
      const std::size_t count = (make_slot_set({range}) & make_slot_set(shard.slots)).count();
      if (count == 0) continue;
      slots.push_back({{"first", range.first},
                       {"last", range.last},
                       {"slot_count", count},
                       {"shard", id},
                       {kRateField, rate}});
    }
    for (const auto& [key, rate] : load.keys)
      keys.push_back({{"key", absl::CHexEscape(key)}, {"shard", id}, {kRateField, rate}});
    for (const auto& [name, rate] : load.users) user_rates[name] += rate;
  }
  std::vector<Json> workers;
  workers.reserve(worker_loads.size());
  for (const auto& [id, load] : worker_loads) {
    workers.push_back({{"node", id.first},
                       {"worker", id.second},
                       {"is_saturated", load.is_saturated},
                       {kRateField, load.rate}});
  }
  std::vector<Json> users;
  users.reserve(user_rates.size());
  for (const auto& [name, rate] : user_rates)
    users.push_back({{"name", absl::CHexEscape(name)}, {kRateField, rate}});
  return Json{{"workers", select_hottest(std::move(workers), get_rate)},
              {"shards", select_hottest(std::move(shards), get_rate)},
              {"slots", select_hottest(std::move(slots), get_rate_per_slot)},
              {"keys", select_hottest(std::move(keys), get_rate)},
              {"users", select_hottest(std::move(users), get_rate)}}
      .dump();
}

}  // namespace keelkv::control
