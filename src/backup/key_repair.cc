#include "backup/key_repair.h"

#include <set>

#include "backup/token_repair.h"
#include "base/random.h"
#include "base/slot_tags.h"
#include "transfer/cluster_contents.h"
#include "transfer/cluster_target.h"

namespace keelkv::backup {
namespace {

constexpr const char* kTokenSeconds = "3600";
constexpr std::size_t kDeletionsPerBatch = 4096;

using KeyNames = std::set<std::string>;

client::Command make_token_command(Slot slot) {
  return {"IDEMPOTENT", get_slot_tag(slot) + generate_random_hex(24), "EX", kTokenSeconds};
}

// Gives each replacement of a key an idempotency token. Without one, a request that is repeated
// after a lost reply would undo what clients have written since its first execution.
class RepairTarget final : public transfer::ClusterTarget {
 public:
  using ClusterTarget::ClusterTarget;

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
  Result<resp::Reply> rename_key(const client::Request& request) {
    const Slot slot = request.slot;
    const std::vector<client::Request> transaction{{slot, {"MULTI"}},
                                                   {slot, make_token_command(slot)},
                                                   {slot, request.command},
                                                   {slot, {"EXEC"}}};
    const Status status = retry_while_unavailable([&]() -> Status {
      for (const Result<resp::Reply>& reply : ClusterTarget::execute_once(transaction)) {
        if (!reply) return std::unexpected(reply.error());
        for (const resp::Reply& result : reply->elements) {
          if (result.is_error()) return make_error(ErrorCode::kInvalidArgument, "{}", result.text);
        }
      }
      return {};
    });
    if (status) return resp::Reply();
    // After kUnavailable, the importer would write the key again with another token.
    Error error = status.error();
    if (error.code == ErrorCode::kUnavailable) error.code = ErrorCode::kTimeout;
    return std::unexpected(error);
  }
};

Result<KeyNames> list_selected_keys(const client::ClusterOptions& options,
                                    const KeySelector& selector) {
  client::ClusterClient client(options);
  KEELKV_RETURN_IF_ERROR(client.refresh_topology());
  KeyNames names;
  const auto collect_names = [&](std::span<const resp::Reply> page) {
    for (const resp::Reply& name : page) {
      if (selector.matches_key(name.text)) names.insert(name.text);
    }
    return Status();
  };
  KEELKV_RETURN_IF_ERROR(client.retry_while_unavailable([&]() -> Status {
    const std::vector<io::Endpoint>& primaries = client.get_primaries();
    std::set<io::Endpoint> scanned_primaries;
    for (Slot slot = 0; slot < kSlotCount; ++slot) {
      if (!selector.get_slots()[slot] || !scanned_primaries.insert(primaries[slot]).second)
        continue;
      KEELKV_RETURN_IF_ERROR(
          transfer::scan_shard(client, slot, collect_names, selector.get_pattern()));
    }
    return {};
  }));
  return names;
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

Result<RepairSummary> repair_keys(Archive& archive, const RepairOptions& options) {
  KeyNames new_keys;
  if (options.restore.selector && !options.restore.keeps_new_keys) {
    KEELKV_ASSIGN_OR_RETURN(new_keys,
                            list_selected_keys(options.cluster, options.restore.selector.value()));
  }
  TokenRepair tokens(options, new_keys);
  KEELKV_RETURN_IF_ERROR(tokens.connect());
  RestoreOptions restore = options.restore;
  restore.prepare_slot = [&](Slot slot, RebuiltShard& shard) {
    return tokens.examine_slot(slot, shard);
  };
  restore.open_target = [&] { return transfer::make_cluster_target(options.cluster); };
  if (restore.selector) {
    restore.open_target = [&] { return std::make_unique<RepairTarget>(options.cluster); };
    restore.report_key = [&](std::string_view name) { new_keys.erase(std::string(name)); };
  }
  KEELKV_ASSIGN_OR_RETURN(const RestoreSummary summary, restore_cluster(archive, restore));
  KEELKV_RETURN_IF_ERROR(tokens.flush_additions());
  // The tokens go first, because a repeated repair would not find those of a deleted key.
  KEELKV_RETURN_IF_ERROR(execute_deletions(*restore.open_target(), tokens.take_requests()));
  std::vector<client::Request> deletions;
  deletions.reserve(new_keys.size());
  for (const std::string& name : new_keys)
    deletions.push_back({get_key_slot(name), {"UNLINK", name}});
  KEELKV_RETURN_IF_ERROR(execute_deletions(*restore.open_target(), std::move(deletions)));
  return RepairSummary{summary, new_keys.size(), tokens.get_counts()};
}

}  // namespace keelkv::backup
