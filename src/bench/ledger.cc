#include "bench/ledger.h"

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <span>

namespace keelkv::bench {
namespace {

constexpr std::size_t kGameFieldCount = std::to_underlying(Field::kScore) + 1;

// Returns the first line of a state file. The entries follow in binary, then the unknown stores as
// text.
std::string format_header(const DatasetOptions& options) {
  return fmt::format(
      "keelkv-bench-state 1 workload={} seed={} items={} leaderboards={} bytes={} slots={}-{}{}{}",
      std::to_underlying(options.workload), options.seed, options.item_count,
      options.leaderboard_count, options.value_bytes, options.slots.first, options.slots.last,
      options.scatters_slots ? " scattered" : "",
      options.workload == WorkloadKind::kSettlement
          ? fmt::format(" members={}", options.member_count)
          : "");
}

}  // namespace

Ledger::Ledger(const DatasetOptions& options)
    : options_(options),
      fields_per_item_(options.workload == WorkloadKind::kStrings ||
                               options.workload == WorkloadKind::kLeaderboard
                           ? 1
                           : kGameFieldCount),
      entries_(options.item_count * fields_per_item_) {}

bool Ledger::is_any_write_pending(Item item) const {
  return std::ranges::any_of(std::span(entries_).subspan(get_index({item}), fields_per_item_),
                             [](const Entry& entry) { return entry.is_pending != 0; });
}

Version Ledger::begin_write(ValueId id, WriteKind kind) {
  Entry& entry = entries_[get_index(id)];
  entry.is_pending = 1;
  if (kind != WriteKind::kRefresh) ++entry.sent_version;
  return entry.sent_version;
}

void Ledger::finish_write(ValueId id, WriteKind kind, Outcome outcome) {
  Entry& entry = entries_[get_index(id)];
  entry.is_pending = 0;
  if (kind == WriteKind::kRefresh) return;
  if (outcome == Outcome::kNotExecuted) {
    --entry.sent_version;
  } else if (outcome == Outcome::kAcknowledged) {
    entry.confirmed_version =
        kind == WriteKind::kIncrement ? entry.confirmed_version + 1 : entry.sent_version;
  } else if (kind == WriteKind::kStore) {
    const std::lock_guard lock(mutex_);
    unknown_stores_.emplace(get_index(id), Version{entry.sent_version});
  }
}

bool Ledger::check_version(ValueId id, Version min_version, std::optional<Version> version) {
  Entry& entry = entries_[get_index(id)];
  if (!version || *version > entry.sent_version) return false;
  if (*version >= min_version) [[likely]] {
    entry.confirmed_version = std::max(entry.confirmed_version, *version);
    return true;
  }
  const std::lock_guard lock(mutex_);
  return unknown_stores_.contains({get_index(id), *version});
}

bool Ledger::check_counter(ValueId id, Version min_version,
                           std::optional<std::int64_t> count) const {
  return count && *count >= min_version && *count <= entries_[get_index(id)].sent_version;
}

Status Ledger::save(const std::string& path) const {
  const std::string temporary_path = path + ".tmp";
  std::ofstream file(temporary_path, std::ios::binary);
  file << format_header(options_) << '\n';
  file.write(reinterpret_cast<const char*>(entries_.data()), std::span(entries_).size_bytes());
  for (const auto& [index, version] : unknown_stores_) file << index << ' ' << version << '\n';
  file.close();
  if (!file || std::rename(temporary_path.c_str(), path.c_str()) != 0) {
    return make_system_error(errno, fmt::format("write state file {}", path));
  }
  return {};
}

Status Ledger::load(const std::string& path) {
  std::ifstream file(path, std::ios::binary);
  if (!file) return make_system_error(errno, fmt::format("open state file {}", path));
  const std::string expected_header = format_header(options_) + '\n';
  std::string header(expected_header.size(), '\0');
  file.read(header.data(), header.size());
  if (header != expected_header) {
    return make_error(ErrorCode::kInvalidArgument,
                      "state file {} starts with {:?}, but these options need {:?}", path,
                      header.substr(0, header.find('\n')), format_header(options_));
  }
  if (!file.read(reinterpret_cast<char*>(entries_.data()), std::span(entries_).size_bytes())) {
    return make_error(ErrorCode::kCorruption, "state file {} is truncated", path);
  }
  std::pair<std::uint64_t, Version> store;
  while (file >> store.first >> store.second) unknown_stores_.insert(store);
  return {};
}

}  // namespace keelkv::bench
