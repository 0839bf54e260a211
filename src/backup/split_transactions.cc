#include "backup/split_transactions.h"

#include "backup/transaction_step.h"
#include "base/codec.h"
#include "log/protocol/entry_time.h"
#include "shard/record.h"
#include "shard/slot_ownership.h"

namespace keelkv::backup {
namespace {

// Describes one record. Its views point into the record.
struct RecordSummary {
  UnixMilliseconds time = 0;
  // A client's request commits here. A slot move or the deletion of expired keys has no receipt.
  bool has_receipt = false;
  std::optional<store::AttemptId> attempt;
  std::vector<std::string_view> keys;
};

// The first pass follows the selected slots from shard to shard. The second reads all shards, but
// only if the first has found a transaction with several parts.
class SplitFinder {
 public:
  SplitFinder(Archive& archive, const KeySelector& selector, const std::map<ShardId, Lsn>& cut_lsns)
      : archive_(archive), selector_(selector), cut_lsns_(cut_lsns) {}

  Result<SplitTransactions> find_transactions(const std::set<ShardId>& owners) {
    KEELKV_ASSIGN_OR_RETURN(catalog_, archive_.read_catalog());
    owners_.assign(owners.begin(), owners.end());
    // NOLINTNEXTLINE(modernize-loop-convert): The loop appends to `owners_`.
    for (std::size_t index = 0; index < owners_.size(); ++index) {
      KEELKV_RETURN_IF_ERROR(read_shard(owners_[index], &SplitFinder::add_selected_record));
    }
    for (const auto& [id, shard] : catalog_.shards) {
      if (!transactions_by_attempt_.empty())
        KEELKV_RETURN_IF_ERROR(read_shard(id, &SplitFinder::add_part));
    }
    // A transaction without a time has committed within the cuts, and only released a part later.
    for (auto& [attempt, transaction] : transactions_by_attempt_) {
      if (transaction.time != 0 && !transaction.other_keys.empty())
        result_.transactions.push_back(std::move(transaction));
    }
    std::ranges::stable_sort(result_.transactions, {}, &SplitTransaction::time);
    return std::move(result_);
  }

 private:
  using RecordVisitor = void (SplitFinder::*)(const RecordSummary&);

  Status read_shard(ShardId id, RecordVisitor visit) {
    if (!catalog_.shards.contains(id)) return {};
    KEELKV_ASSIGN_OR_RETURN(const auto objects, archive_.list_log_objects(id));
    const auto read_entry = [&](const log::EntryView& entry, const LogObject& /*object*/) {
      entry.for_each_record([&](Lsn /*lsn*/, std::string_view record) {
        (this->*visit)(summarize_record(record, log::get_entry_time(entry.header)));
      });
      return Status();
    };
    // A shard without a cut was created after the time.
    const Lsn cut_lsn = cut_lsns_.contains(id) ? cut_lsns_.at(id) : Lsn();
    for (const LogSpan& span : catalog_.shards.at(id).spans) {
      if (span.end.lsn <= cut_lsn) continue;
      KEELKV_RETURN_IF_ERROR(visit_entries(archive_, id, objects, std::max(cut_lsn, span.base_lsn),
                                           span.end.lsn, read_entry));
    }
    return {};
  }

  RecordSummary summarize_record(std::string_view record, UnixMilliseconds time) {
    const shard::DecodedRecord decoded = shard::decode_record(record);
    RecordSummary summary{time, !decoded.origin_receipt.empty()};
    const auto* body = decoded.find_body<shard::EffectsRecord>();
    store::EffectReader reader(body != nullptr ? body->effects : "");
    for (store::KeyedEffect change; reader.read_next(change);) {
      if (change.form == store::KeyForm::kClient) summary.keys.push_back(change.name);
      if (const auto* rename = std::get_if<store::effect::RenameFrom>(&change.effect))
        summary.keys.push_back(rename->source);
      if (const std::optional<TransactionStep> step = find_transaction_step(change);
          step && (summary.has_receipt || step->kind == TransactionStep::Kind::kRelease))
        summary.attempt = step->attempt;
      follow_move(change);
    }
    return summary;
  }

  void follow_move(const store::KeyedEffect& change) {
    const auto* value = std::get_if<store::effect::SetString>(&change.effect);
    if (value == nullptr || change.table != store::kMetadataTable ||
        change.name != shard::kSlotStateName)
      return;
    const auto frozen = decode<shard::SlotState>(value->bytes).value_or(shard::SlotState()).frozen;
    if (frozen && (make_slot_set(frozen->slots) & selector_.get_slots()).any() &&
        std::ranges::count(owners_, frozen->peer_shard) == 0)
      owners_.push_back(frozen->peer_shard);
  }

  bool is_selected(std::string_view key) const {
    return selector_.get_slots()[get_key_slot(key)] && selector_.matches_key(key);
  }

  void add_other_keys(const RecordSummary& record, SplitTransaction& transaction) const {
    if (record.has_receipt) transaction.time = record.time;
    for (const std::string_view key : record.keys) {
      if (!is_selected(key)) transaction.other_keys.emplace(key);
    }
  }

  void add_selected_record(const RecordSummary& record) {
    const auto is_selected_key = [this](std::string_view key) { return is_selected(key); };
    const auto has_other_slot = [&](std::string_view key) {
      return get_key_slot(key) != get_key_slot(record.keys.front());
    };
    if (std::ranges::none_of(record.keys, is_selected_key)) return;
    if (!record.attempt &&
        (!record.has_receipt || std::ranges::none_of(record.keys, has_other_slot) ||
         std::ranges::all_of(record.keys, is_selected_key)))
      return;
    if (transactions_by_attempt_.size() + result_.transactions.size() ==
        SplitTransactions::kMaxCount) {
      result_.is_truncated = true;
    } else if (record.attempt) {
      transactions_by_attempt_.try_emplace(*record.attempt);
    } else {
      add_other_keys(record, result_.transactions.emplace_back());
    }
  }

  void add_part(const RecordSummary& record) {
    if (record.attempt && transactions_by_attempt_.contains(*record.attempt))
      add_other_keys(record, transactions_by_attempt_[*record.attempt]);
  }

  Archive& archive_;
  const KeySelector& selector_;
  const std::map<ShardId, Lsn>& cut_lsns_;
  Catalog catalog_;
  std::vector<ShardId> owners_;
  std::map<store::AttemptId, SplitTransaction> transactions_by_attempt_;
  SplitTransactions result_;
};

}  // namespace

Result<SplitTransactions> find_split_transactions(Archive& archive, const KeySelector& selector,
                                                  const std::map<ShardId, Lsn>& cut_lsns,
                                                  const std::set<ShardId>& owners) {
  return SplitFinder(archive, selector, cut_lsns).find_transactions(owners);
}

}  // namespace keelkv::backup
