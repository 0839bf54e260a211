#include "bench/request_generator.h"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <numeric>

#include "base/random.h"

namespace keelkv::bench {
namespace {

constexpr int kMaxWriteAttempts = 64;
// A read is hot for this long after the reply to a write of its item.
constexpr std::uint32_t kHotDurationMs = 10;

bool has_logins(const Options& options) {
  return options.dataset.workload == WorkloadKind::kPlayers;
}

// Multiplying by the result, modulo `item_count`, permutes the items and separates neighbors.
std::uint64_t choose_scatter_factor(std::uint64_t item_count) {
  auto factor = static_cast<std::uint64_t>(static_cast<double>(item_count) / std::numbers::phi);
  while (std::gcd(factor, item_count) != 1) ++factor;
  return factor;
}

std::vector<double> compute_cumulative_weights(std::span<const WeightedOperation> operations,
                                               double write_fraction) {
  double read_total = 0;
  double write_total = 0;
  for (const auto& [operation, weight] : operations) {
    (operation->is_write() ? write_total : read_total) += weight;
  }
  std::vector<double> cumulative_weights;
  double sum = 0;
  for (const auto& [operation, weight] : operations) {
    sum += operation->is_write() ? weight / write_total * write_fraction
                                 : weight / read_total * (1 - write_fraction);
    cumulative_weights.push_back(sum);
  }
  return cumulative_weights;
}

}  // namespace

ItemRange get_thread_items(const Options& options, std::uint32_t thread_index) {
  const auto get_boundary = [&options](std::uint64_t index) -> Item {
    const std::uint64_t item = index * options.dataset.item_count / options.thread_count;
    return index == options.thread_count ? item : item - item % Dataset::kPlayersPerMatch;
  };
  return {get_boundary(thread_index), get_boundary(thread_index + 1)};
}

RequestGenerator::RequestGenerator(const Options& options, const Dataset& dataset, Ledger& ledger,
                                   ItemRange items)
    : dataset_(dataset),
      ledger_(ledger),
      workload_(get_workload(options.dataset)),
      items_(items),
      waits_for_aof_(options.waits_for_aof),
      scatter_factor_(choose_scatter_factor(items.end - items.first)),
      scatter_offset_(RandomGenerator(std::uint64_t{options.dataset.seed} << 32 | items.first)
                          .generate_below(items.end - items.first)),
      online_count_(std::ceil((items.end - items.first) *
                              (has_logins(options) ? options.online_fraction : 1))),
      cold_fraction_(has_logins(options) ? options.cold_fraction : 0),
      requests_per_login_(has_logins(options) ? options.requests_per_login : 0),
      inverse_exponent_(1 / (1 - options.skew)),
      rank_scale_(std::pow(online_count_ + 1.0, 1 - options.skew) - 1),
      random_(generate_random_integer()),
      cumulative_weights_(
          compute_cumulative_weights(workload_.operations, options.write_fraction)) {
  for (Item& item : upcoming_items_) item = draw_skewed_item();
}

LoadRequest RequestGenerator::generate_request(MonotonicTime intended_time) {
  time_ms_ = static_cast<std::uint32_t>(intended_time.time_since_epoch() / 1ms);
  if (requests_per_login_ > 0) {
    if (std::optional<LoadRequest> request = continue_login()) return *request;
  }
  const Operation* operation = &draw_operation();
  if (operation->is_write()) {
    if (std::optional<LoadRequest> request = generate_write(*operation)) return *request;
    // Nearly every value has a write in flight.
    operation = workload_.operations.front().operation;
  }
  LoadRequest request = make_request(*operation, take_item());
  // All threads write to a leaderboard, so it counts as hot at all times.
  request.is_hot = operation->field == Field::kScore ||
                   ledger_.is_any_write_pending(request.value.item) ||
                   has_recent_write(request.value.item);
  return request;
}

bool RequestGenerator::has_recent_write(Item item) const {
  const RecentWrite& write = recent_writes_[item % recent_writes_.size()];
  return write.item == item && time_ms_ - write.time_ms < kHotDurationMs;
}

void RequestGenerator::finish_request(const LoadRequest& request, Outcome outcome) {
  if (!request.operation->is_write()) return;
  ledger_.finish_write(request.value, request.operation->write_kind, outcome);
  recent_writes_[request.value.item % recent_writes_.size()] = {request.value.item, time_ms_};
  if (request.operation == &kRecordMatch && outcome == Outcome::kAcknowledged) {
    for (std::uint32_t index = 0; index < Dataset::kPlayersPerMatch; ++index) {
      unsettled_players_.push_back(take_item());
    }
  }
}

void RequestGenerator::start_scan(std::span<const Operation* const> operations) {
  scan_operations_ = operations;
  scan_position_ = 0;
}

std::optional<LoadRequest> RequestGenerator::generate_scan_request() {
  const std::uint64_t item_count = items_.end - items_.first;
  while (scan_position_ < item_count * scan_operations_.size()) {
    const Operation& operation = *scan_operations_[scan_position_ % scan_operations_.size()];
    // Scattering keeps all of this thread's shards busy.
    const Item item =
        items_.first + scan_position_++ / scan_operations_.size() * scatter_factor_ % item_count;
    if (item % operation.item_stride == 0) return make_request(operation, item);
  }
  return std::nullopt;
}

// Inverts the cumulative distribution of the continuous approximation of Zipf's law.
Item RequestGenerator::draw_skewed_item() {
  if (cold_fraction_ > 0 && random_.generate_fraction() < cold_fraction_) {
    return items_.first + random_.generate_below(items_.end - items_.first);
  }
  const auto rank = static_cast<std::uint64_t>(
      std::pow(1 + rank_scale_ * random_.generate_fraction(), inverse_exponent_));
  return get_ranked_item(login_count_ + rank);
}

Item RequestGenerator::get_ranked_item(std::uint64_t rank) const {
  return items_.first + (rank * scatter_factor_ + scatter_offset_) % (items_.end - items_.first);
}

// A player who logs in reads each of their keys.
std::optional<LoadRequest> RequestGenerator::continue_login() {
  const std::span<const Operation* const> reads = workload_.audit_operations;
  if (request_count_since_login_ >= std::max<std::size_t>(requests_per_login_, reads.size())) {
    request_count_since_login_ = 0;
    ++login_count_;
  }
  const std::uint64_t index = request_count_since_login_++;
  if (index >= reads.size()) return std::nullopt;
  return make_request(*reads[index], get_ranked_item(login_count_ + online_count_));
}

Item RequestGenerator::take_item() {
  Item& upcoming_item = upcoming_items_[upcoming_index_++ % kPrefetchDistance];
  const Item item = std::exchange(upcoming_item, draw_skewed_item());
  ledger_.prefetch_item(upcoming_item);
  return item;
}

const Operation& RequestGenerator::draw_operation() {
  const double position = random_.generate_fraction() * cumulative_weights_.back();
  const auto found = std::ranges::upper_bound(cumulative_weights_, position);
  return *workload_.operations[found - cumulative_weights_.begin()].operation;
}

std::optional<LoadRequest> RequestGenerator::generate_write(const Operation& operation) {
  while (&operation == &kRecordMatch && !unsettled_players_.empty()) {
    const Item player = unsettled_players_.front();
    unsettled_players_.pop_front();
    if (ledger_.is_write_pending({player, Field::kMatchCount})) continue;
    return begin_write(player % 2 == 0 ? kSettleWithScript : kSettleWithTransaction, player);
  }
  for (int attempt = 0; attempt < kMaxWriteAttempts; ++attempt) {
    Item item = take_item();
    item -= item % operation.item_stride;
    if (!ledger_.is_write_pending({item, operation.field})) return begin_write(operation, item);
  }
  return std::nullopt;
}

LoadRequest RequestGenerator::begin_write(const Operation& operation, Item item) {
  LoadRequest request = make_request(operation, item);
  const Version version = ledger_.begin_write(request.value, operation.write_kind);
  if (operation.write_kind == WriteKind::kStore) request.version = version;
  request.waits_for_aof = waits_for_aof_;
  return request;
}

LoadRequest RequestGenerator::make_request(const Operation& operation, Item item) {
  const ValueId value{item - item % operation.item_stride, operation.field};
  const bool is_on_leaderboard = operation.field == Field::kScore;
  return {.operation = &operation,
          .value = value,
          .version = ledger_.get_min_version(value),
          .random_detail = static_cast<std::uint32_t>(random_.generate_word()),
          .slot = dataset_.get_slot(is_on_leaderboard ? dataset_.get_first_member(value.item)
                                                      : value.item)};
}

}  // namespace keelkv::bench
