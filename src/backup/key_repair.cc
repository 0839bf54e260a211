#include "backup/key_repair.h"

#include <set>

#include "backup/history.h"
#include "backup/token_repair.h"
#include "base/logging.h"
#include "base/random.h"
#include "base/slot_tags.h"
#include "transfer/cluster_contents.h"
#include "transfer/cluster_importer.h"
#include "transfer/cluster_target.h"

namespace keelkv::backup {
namespace {

constexpr const char* kTokenSeconds = "3600";
constexpr std::size_t kDeletionsPerBatch = 4096;

using NameVisitor = std::function<void(std::string_view)>;

// Gives each replacement of a key an idempotency token. Without one, a request that is repeated
// after a lost reply would undo what clients have written since its first execution.
class RepairTarget final : public transfer::ClusterTarget {
 public:
  RepairTarget(client::ClusterOptions options, TokenRepair& tokens)
      : ClusterTarget(std::move(options)), tokens_(tokens) {}

  Status execute_idempotent(std::vector<client::Request> requests) override {
    for (client::Request& request : requests) {
      const client::Command prefix = make_token_command(request.slot);
      request.command.insert(request.command.begin(), prefix.begin(), prefix.end());
      request.is_fenced = false;
    }
    return ClusterTarget::execute_idempotent(std::move(requests));
  }

  // A large value is built under a temporary name, and its RENAME is sent alone.
  std::vector<Result<resp::Reply>> execute_once(
      std::span<const client::Request> requests) override {
    if (requests.size() == 1 && requests[0].command[0] == "RENAME") {
      return {rename_key(requests[0])};
    }
    return ClusterTarget::execute_once(requests);
  }

 private:
  client::Command make_token_command(Slot slot) {
    const std::string token = get_slot_tag(slot) + generate_random_hex(24);
    tokens_.add_own_token(token);
    return {"IDEMPOTENT", token, "EX", kTokenSeconds};
  }

  Result<resp::Reply> rename_key(const client::Request& request) {
    const Status status = execute_idempotent({request});
    if (status) return resp::Reply();
    // After kUnavailable, the importer would write the key again with another token.
    Error error = status.error();
    if (error.code == ErrorCode::kUnavailable) error.code = ErrorCode::kTimeout;
    return std::unexpected(error);
  }

  TokenRepair& tokens_;
};

// May visit a name more than once.
Status visit_cluster_keys(const client::ClusterOptions& options, const KeySelector& selector,
                          const NameVisitor& visit) {
  client::ClusterClient client(options);
  KEELKV_RETURN_IF_ERROR(client.retry_while_unavailable([&] { return client.refresh_topology(); }));
  const auto visit_page = [&](std::span<const resp::Reply> page) {
    for (const resp::Reply& name : page) {
      if (selector.matches_key(name.text)) visit(name.text);
    }
    return Status();
  };
  return client.retry_while_unavailable([&]() -> Status {
    std::set<io::Endpoint> scanned_primaries;
    for (Slot slot = 0; slot < kSlotCount; ++slot) {
      if (!selector.get_slots()[slot] ||
          !scanned_primaries.insert(client.get_primaries()[slot]).second)
        continue;
      KEELKV_RETURN_IF_ERROR(
          transfer::scan_shard(client, slot, visit_page, selector.get_pattern()));
    }
    return {};
  });
}

// Damage after the time must not prevent the repair. The writes that it hides count as unarchived.
Status read_later_changes(Archive& archive, const RepairOptions& options, HistoryOptions history) {
  history.times.earliest = options.restore.time.value_or(0);
  const auto flushes = list_changes(archive, history);
  if (flushes) return {};
  if (!is_damage(flushes.error())) return std::unexpected(flushes.error());
  log_warning("the tokens of deleted keys may be invalidated: {}", flushes.error().message);
  return {};
}

// Names the selected keys that were created after the time of the repair, also if they are gone.
Status add_selected_keys(Archive& archive, const RepairOptions& options,
                         const KeySelector& selector, TokenRepair& tokens) {
  const NameVisitor add_key = [&](std::string_view name) { tokens.add_selected_key(name); };
  if (const std::optional<std::string>& key = selector.find_key()) {
    add_key(*key);
    return {};
  }
  KEELKV_RETURN_IF_ERROR(visit_cluster_keys(options.cluster, selector, add_key));
  if (selector.find_tag()) return {};
  return read_later_changes(
      archive, options,
      {.selector = selector,
       .report_key = add_key,
       .report_token = std::bind_front(&TokenRepair::add_logged_token, &tokens)});
}

// Only a key that is neither in the cluster nor in the archive stays unresolved.
Status resolve_keys(Archive& archive, const RepairOptions& options, const KeySelector& selector,
                    TokenRepair& tokens) {
  const NameVisitor resolve_key = [&](std::string_view name) { tokens.resolve_key(name); };
  const KeySelector all_keys = KeySelector::make_for_slots(selector.get_slots());
  if (!tokens.has_unresolved_keys()) return {};
  KEELKV_RETURN_IF_ERROR(visit_cluster_keys(options.cluster, all_keys, resolve_key));
  if (!tokens.has_unresolved_keys()) return {};
  // A backup may have archived a selected key since add_selected_keys().
  const NameVisitor resolve_other_key = [&](std::string_view name) {
    if (!selector.matches_key(name)) tokens.resolve_key(name);
  };
  return read_later_changes(
      archive, options,
      {.selector = all_keys, .report_key = resolve_other_key, .reports_snapshot_keys = true});
}

Status execute_deletions(transfer::ImportTarget& target, std::vector<client::Request> requests) {
  KEELKV_RETURN_IF_ERROR(target.retry_while_unavailable([&] { return target.refresh_topology(); }));
  std::vector<client::Request> batch;
  for (client::Request& request : requests) {
    batch.push_back(std::move(request));
    if (batch.size() < kDeletionsPerBatch) continue;
    KEELKV_RETURN_IF_ERROR(target.execute_idempotent(std::exchange(batch, {})));
  }
  return target.execute_idempotent(std::move(batch));
}

}  // namespace

Result<RepairSummary> repair_keys(Archive& archive, RepairOptions options) {
  RestoreOptions restore = options.restore;
  TokenRepair tokens(options);
  KEELKV_RETURN_IF_ERROR(tokens.connect());
  // The later connections must not depend on the given nodes staying up.
  std::vector<io::Endpoint>& seeds = options.cluster.seed_endpoints;
  for (const io::Endpoint& endpoint : tokens.get_known_addresses()) {
    if (std::ranges::count(seeds, endpoint) == 0) seeds.push_back(endpoint);
  }
  KEELKV_RETURN_IF_ERROR(
      transfer::ClusterImporter(options.cluster).connect(restore.allows_existing_keys));
  const KeySelector& selector = restore.selector.value();
  restore.prepare_shard = std::bind_front(&TokenRepair::examine_slots, &tokens);
  restore.report_key = [&](std::string_view name) { tokens.add_overwritten_key(name); };
  restore.open_target = [&] { return std::make_unique<RepairTarget>(options.cluster, tokens); };
  KEELKV_RETURN_IF_ERROR(add_selected_keys(archive, options, selector, tokens));
  KEELKV_ASSIGN_OR_RETURN(const RestoreSummary summary, restore_cluster(archive, restore));

  // The keys are listed after the tokens, so that no key outlives the token of the write that
  // created it.
  const bool deletes_new_keys = !restore.keeps_new_keys;
  std::set<std::string> new_keys;
  const NameVisitor add_new_key = [&](std::string_view name) {
    if (tokens.is_overwritten(name)) return;
    deletes_new_keys ? void(new_keys.emplace(name)) : tokens.add_surviving_key(name);
  };
  if (deletes_new_keys || tokens.needs_surviving_keys()) {
    KEELKV_RETURN_IF_ERROR(visit_cluster_keys(options.cluster, selector, add_new_key));
  }
  KEELKV_RETURN_IF_ERROR(tokens.invalidate_undone_tokens());
  std::vector<client::Request> deletions;
  deletions.reserve(new_keys.size());
  for (const std::string& name : new_keys) {
    tokens.add_overwritten_key(name);
    deletions.push_back({get_key_slot(name), {"UNLINK", name}, /*is_fenced=*/false, name});
  }
  KEELKV_RETURN_IF_ERROR(execute_deletions(*restore.open_target(), std::move(deletions)));
  KEELKV_RETURN_IF_ERROR(resolve_keys(archive, options, selector, tokens));
  KEELKV_RETURN_IF_ERROR(tokens.finish());
  return RepairSummary{summary, new_keys.size(), tokens.get_counts()};
}

}  // namespace keelkv::backup
