#include "server/executor/write_limits.h"

#include <algorithm>

#include "commands/command_context.h"
#include "commands/log_space.h"
#include "server/executor/port_executor.h"

namespace keelkv::server {
namespace {

using commands::CommandSpec;

// At the memory limit, the shards of a node may grow by this part of it together.
constexpr std::uint64_t kMarginDivisor = 100;
// This leaves room for a deadline, a short token or a few pending stream entries.
constexpr std::int64_t kMaxGrowthBytesOnFullDisks = 4 * kKiB;

bool holds_for_all_writes(const AtomicRequest& request, bool (*predicate)(const CommandSpec&)) {
  if (!request.is_block()) return predicate(*request.spec);
  return std::ranges::all_of(request.block, [&](const QueuedCommand& command) {
    return !command.spec->may_write() || predicate(*command.spec);
  });
}

std::optional<std::string_view> find_refusal(const WriteLimits& limits,
                                             const AtomicRequest& request,
                                             const store::Transaction& transaction) {
  const store::SizeChange& change = transaction.get_size_change();
  const bool is_deletion =
      holds_for_all_writes(request, [](const CommandSpec& spec) { return spec.only_deletes; });
  // A deletion from a shared value takes memory until the value is merged.
  const bool may_grow = !is_deletion || request.token != nullptr;
  if (const auto& margin = limits.memory_margin; margin && may_grow && change.growth_bytes > 0) {
    // No other request can use up the margin for the tokens of deletions and pops.
    const bool is_removal =
        is_deletion || (change.removed_bytes > 0 && change.growth_bytes <= change.token_bytes);
    const std::int64_t max_bytes = (is_removal ? 2 : 1) * margin->size_bytes;
    if (margin->used_bytes + change.growth_bytes > max_bytes) return kOutOfMemoryError;
  }

  const bool is_flush = !may_grow && holds_for_all_writes(request, [](const CommandSpec& spec) {
    return !spec.has_keys();
  });
  if (limits.space_level == SpaceLevel::kAvailable || is_flush) return std::nullopt;
  if (limits.space_level == SpaceLevel::kExhausted ||
      (limits.space_level == SpaceLevel::kCritical &&
       !store::frees_disk_space(change.removed_bytes, transaction.get_effects_bytes())) ||
      (may_grow && change.growth_bytes > kMaxGrowthBytesOnFullDisks)) {
    return commands::kLogSpaceError;
  }
  return std::nullopt;
}

}  // namespace

std::optional<Failure> find_script_refusal(SpaceLevel space_level, const AtomicRequest& request,
                                           const store::Transaction& transaction,
                                           std::string_view reply) {
  const bool reports_refusal = reply.starts_with("-OOM ") || reply.starts_with("-MIGRATING ");
  if (!transaction.has_refused_write() || (!request.is_block() && !reports_refusal))
    return std::nullopt;
  if (transaction.is_migrating())
    return make_write_refusal(request, Outcome::kMigrating, commands::kMigratingError);
  return make_write_refusal(
      request, Outcome::kOutOfSpace,
      space_level == SpaceLevel::kAvailable ? kOutOfMemoryError : commands::kLogSpaceError);
}

std::optional<Failure> WriteLimits::find_failure(const AtomicRequest& request,
                                                 const store::Transaction& transaction,
                                                 std::string_view reply) const {
  if (transaction.has_requested_write()) {
    if (const std::optional<std::string_view> error = find_refusal(*this, request, transaction))
      return make_write_refusal(request, Outcome::kOutOfSpace, *error);
  }
  // A request whose only write was refused may still have published.
  return find_script_refusal(space_level, request, transaction, reply);
}

WriteLimits WriteLimiter::sample_limits(const PortExecutor& port) {
  WriteLimits limits{.space_level = port.find_shard()->get_log_space_level()};
  if (port.get_available_memory_bytes() > 0) [[likely]] {
    used_margin_bytes_ = 0;
    min_data_bytes_ = INT64_MAX;
    return limits;
  }
  // Expiry returns the margin too, which no request measures.
  const auto data_bytes =
      static_cast<std::int64_t>(port.find_shard()->get_database().get_memory_bytes());
  min_data_bytes_ = std::min(min_data_bytes_, data_bytes);
  used_margin_bytes_ = std::min(used_margin_bytes_, data_bytes - min_data_bytes_);
  const std::uint64_t node_margin_bytes =
      std::max<std::uint64_t>(port.get_settings().max_memory_bytes / kMarginDivisor, kMiB);
  const std::size_t copy_count = std::max<std::size_t>(port.get_topology().local_copies.size(), 1);
  limits.memory_margin = {static_cast<std::int64_t>(node_margin_bytes / copy_count),
                          used_margin_bytes_};
  return limits;
}

void WriteLimiter::record_growth(const WriteLimits& limits, std::int64_t growth_bytes) {
  if (limits.memory_margin)
    used_margin_bytes_ = std::max<std::int64_t>(used_margin_bytes_ + growth_bytes, 0);
}

}  // namespace keelkv::server
