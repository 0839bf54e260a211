#include "shard/entry_replayer.h"

#include <boost/container/static_vector.hpp>

#include "base/injection.h"
#include "log/protocol/entry_time.h"
#include "shard/abridged_receipt.h"
#include "shard/outcome_keeper.h"
#include "shard/record.h"
#include "store/key_prefetcher.h"
#include "store/removed_elements.h"
#include "store/types/memory.h"

namespace keelkv::shard {
namespace {

// The database prefetches a larger entry in batches of its own.
constexpr std::size_t kMaxPrefetchedRecordCount = 32;

// Replaces the abridged receipt of `decoded`, which is the next record of `database`. The result
// points into `storage`.
Status expand_receipt(store::Database& database, DecodedRecord& decoded, std::string& storage) {
  KEELKV_ASSIGN_OR_RETURN(
      storage, restore_receipt(decoded.abridged_receipt,
                               store::list_elements_to_remove(database, decoded.get_data())));
  const DecodedRecord restored = decode_record(storage);
  decoded.receipt = restored.receipt;
  decoded.origin_receipt = restored.origin_receipt;
  return {};
}

}  // namespace

// A busy worker has many shards, so an entry often has too few records to prefetch them by itself.
void EntryReplayer::prefetch_entries(store::Database& database, std::string_view entries,
                                     Lsn applied_lsn) {
  // The worker applies a whole message at once, and `entries` shrinks within a message.
  if (entries.size() >= std::exchange(remaining_entry_bytes_, entries.size()))
    database.reset_replay_work();
  if (applied_lsn < prefetched_lsn_) return;
  store::KeyPrefetcher& prefetcher = store::get_key_prefetcher();
  boost::container::static_vector<const OriginEntry*, kMaxPrefetchedRecordCount> origins;
  prefetched_lsn_ = applied_lsn;
  while (const std::optional<log::EntryView> entry = log::parse_entry(entries)) {
    if (entry->get_last_lsn() - applied_lsn > kMaxPrefetchedRecordCount) break;
    prefetched_lsn_ = entry->get_last_lsn();
    entries.remove_prefix(entry->bytes.size());
    entry->for_each_record([&](Lsn, std::string_view record) {
      const DecodedRecord decoded = decode_record(record);
      if (!decoded.origin_receipt.empty() && origins.size() < origins.capacity()) {
        const OriginEntry* const origin = outcomes_.get_table().find_origin_at(
            OriginReceiptReader(decoded.origin_receipt).read_origin_index());
        if (origin != nullptr) store::prefetch_bytes(origins.emplace_back(origin), sizeof(*origin));
      }
      const auto* const body = decoded.find_body<EffectsRecord>();
      if (body == nullptr) return;
      const std::optional<store::KeyLookup> lookup = store::peek_first_lookup(body->effects);
      if (lookup) prefetcher.add_lookup(database.get_state(), lookup->location) = *lookup;
    });
  }
  prefetcher.prefetch_all();
  for (const OriginEntry* origin : origins) origin->stored_replies.prefetch_ends();
}

Result<Lsn> EntryReplayer::apply_records(store::Database& database, const log::EntryView& entry,
                                         Lsn first_lsn, bool may_offload,
                                         std::vector<std::string>& slow_records) {
  unchecked_prefix_.clear();  // A failed replay leaves one, which belongs to a discarded database.
  Status status;
  Lsn next_lsn = first_lsn;
  const bool is_prefetched = entry.get_last_lsn() <= prefetched_lsn_;
  const bool reports_ends = receipt_listener_ != nullptr && receipt_listener_->needs_record_ends();
  const auto apply_batch = [&] {
    if (status)
      status = database.apply_records(record_batch_, may_offload ? &slow_records : nullptr);
    record_batch_.clear();
  };
  const auto apply_earlier_records = [&] {
    apply_batch();
    for (const std::string& effects : std::exchange(slow_records, {})) {
      if (status) status = database.apply_record(effects);
    }
  };
  std::string restored_receipt;
  entry.for_each_record([&](Lsn lsn, std::string_view record) {
    if (lsn < first_lsn) return;
    DecodedRecord decoded = decode_record(record);
    const auto* const effects = decoded.find_body<EffectsRecord>();
    const auto* const digest = decoded.find_body<DigestRecord>();
    const auto* const group = decoded.find_body<GroupRecord>();
    const bool is_abridged =
        !decoded.abridged_receipt.empty() && !reach_injection_point("bug_skip_abridged_receipt");
    if (digest != nullptr || group != nullptr || is_abridged) [[unlikely]] {
      apply_batch();
    }
    if (!status || !slow_records.empty()) return;
    if (is_abridged) [[unlikely]] {
      status = expand_receipt(database, decoded, restored_receipt);
      if (!status) return;
    }
    next_lsn = lsn + 1;
    if (effects != nullptr || (group != nullptr && group->get_type() == RecordType::kGroupCommit)) {
      unchecked_prefix_ = decoded.digest_prefix;
      unchecked_position_ = {entry.header.epoch, lsn};
    }
    if (decoded.receipt && receipt_listener_ != nullptr)
      receipt_listener_->handle_receipt(
          *decoded.receipt, {lsn, log::get_entry_time(entry.header), apply_earlier_records});
    if (!decoded.origin_receipt.empty()) {
      status = outcomes_.get_table().apply_receipt(decoded.origin_receipt);
      if (!status) return;
    }
    if (const auto* const change = decoded.find_body<OutcomeRecord>()) [[unlikely]] {
      status = outcomes_.get_table().apply_change(change->bytes);
    } else if (digest != nullptr) [[unlikely]] {
      status = divergence_.check_digest(digest->bytes, entry.header.epoch, lsn, database);
    } else if (decoded.find_body<FenceRecord>() != nullptr) [[unlikely]] {
      if (receipt_listener_ != nullptr) receipt_listener_->handle_fence();
    } else if (group != nullptr) [[unlikely]] {
      status = forks_.apply_group_record(group->bytes);
    } else if (effects != nullptr && !reach_injection_point("bug_skip_record_on_replica") &&
               (!reach_injection_point("bug_skip_records_until_rebuild") ||
                divergence_.get_rebuild_count() > 0)) {
      record_batch_.push_back(effects->effects);
      if (is_prefetched || reports_ends) apply_batch();  // A batch of one is not prefetched again.
    }
    if (reports_ends && decoded.receipt) receipt_listener_->handle_record_end();
  });
  apply_batch();
  KEELKV_RETURN_IF_ERROR(status);
  if (slow_records.empty()) KEELKV_RETURN_IF_ERROR(check_last_change(database));
  return next_lsn;
}

Status EntryReplayer::check_last_change(const store::Database& database) {
  if (unchecked_prefix_.empty()) return {};
  return divergence_.check_prefix(std::exchange(unchecked_prefix_, {}), unchecked_position_.epoch,
                                  unchecked_position_.lsn, database);
}

}  // namespace keelkv::shard
