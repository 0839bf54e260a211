// This file defines how a front divides a request among the shards. See
// docs/contributors/transactions.md.
#pragma once

#include <absl/functional/function_ref.h>

#include "server/cross_shard/home_hints.h"
#include "server/cross_shard/home_messages.h"
#include "server/cross_shard/participant_messages.h"
#include "server/cross_shard/transaction_request.h"

namespace keelkv::server::cross_shard {

// Numbers the shards as the front believes them to be. The numbers are small.
using ShardIndex = std::uint16_t;

// Its views refer to the request, and to PlanOptions::undeclared_keys.
struct PlannedPart {
  ShardIndex shard_index = 0;
  Slot slot = 0;
  PartWork work;
  std::vector<std::string_view> words;
  std::vector<std::string_view> keys;  // It uses these, and may name one several times.
};

struct TransactionPlan {
  std::optional<Slot> home_slot;  // Without a home, the parts execute all commands.
  std::vector<PlannedCommand> commands;
  std::vector<PlannedPart> parts;
  bool has_watched_home_key = false;
};

struct PlanOptions {
  absl::FunctionRef<ShardIndex(Slot)> get_shard_index;
  absl::FunctionRef<HomeRank(std::string_view key)> get_rank;
  // A script or a pattern has named these. They are never on the home for their own sake.
  std::span<const std::string> undeclared_keys = {};
  bool needs_home = true;
  bool has_home_at_token = false;
};

// Takes time proportional to the size of `request`.
TransactionPlan plan_transaction(const TransactionRequest& request, const PlanOptions& options);

}  // namespace keelkv::server::cross_shard
