#include "shard/outcome_keeper.h"

#include <algorithm>

#include "base/check.h"
#include "base/injection.h"
#include "base/threshold.h"
#include "shard/kept_replies.h"

namespace keelkv::shard {
namespace {

// An acknowledgement that no receipt has taken gets a record of its own after this delay, or once
// that deletes about kMinDeletedBytes.
constexpr Threshold kDeletionDelayMs{"reply_deletion_delay_ms", 1000, 1, 1000};
constexpr std::size_t kMinDeletedBytes = 64 * kKiB;
constexpr std::size_t kMaxIdleOriginCount = 64 * kKiB;

Status apply_to_table(OutcomeTable& table, bool is_receipt, std::string_view bytes) {
  return is_receipt ? table.apply_receipt(bytes) : table.apply_change(bytes);
}

}  // namespace

// --- Uncommitted changes ---

void OutcomeKeeper::add_pending(std::string_view bytes, bool is_receipt) {
  const PendingHeader header{context_.session->get_last_lsn() + 1,
                             static_cast<std::uint32_t>(bytes.size()), is_receipt};
  pending_.get_tail().append(reinterpret_cast<const char*>(&header), sizeof(header)).append(bytes);
  pending_large_bytes_ += get_large_reply_bytes(bytes.size());
}

[[gnu::always_inline]] inline std::size_t OutcomeKeeper::visit_pending(
    Lsn max_lsn, absl::FunctionRef<void(const PendingHeader&, std::string_view)> visit) const {
  std::size_t offset = 0;
  while (offset < pending_.size()) {
    const auto header = load_unaligned<PendingHeader>(pending_.data() + offset);
    if (header.lsn > max_lsn) break;
    visit(header, {pending_.data() + offset + sizeof(header), header.size_bytes});
    offset += sizeof(header) + header.size_bytes;
  }
  return offset;
}

Lsn OutcomeKeeper::log_change(std::string_view record) {
  add_pending(record, /*is_receipt=*/false);
  context_.count_logged_bytes(record.size());
  return context_.session->append(record);
}

void OutcomeKeeper::apply_committed(Lsn commit_lsn) {
  pending_.remove_prefix(
      visit_pending(commit_lsn, [this](const PendingHeader& header, std::string_view bytes) {
        pending_large_bytes_ -= get_large_reply_bytes(bytes.size());
        const Status status = apply_to_table(table_, header.is_receipt, bytes);
        KEELKV_CHECK(status.has_value(), "LSN {}: {}", header.lsn, status.error().message);
        if (!header.is_receipt) [[unlikely]] {
          handle_committed_change(bytes, header.lsn);
        }
      }));
}

void OutcomeKeeper::handle_committed_change(std::string_view record, Lsn lsn) {
  const OutcomeChangeBody change = decode_outcome_change(record).value();
  if (const auto* fence = std::get_if<OriginFence>(&change)) {
    const auto found = origins_.find(fence->origin_id);
    if (found == origins_.end()) return;
    Origin& origin = found->second;
    if (origin.fence_lsn == lsn) origin.fence_lsn = 0;
    if (origin.first_fence_lsn != lsn) return;
    origin.first_fence_lsn = 0;
    origin.entry = table_.find_origin(origin.id);
    apply_table_entry(origin);
    schedule_deletion(origin);
  } else if (std::holds_alternative<OutcomeImport>(change)) {
    --uncommitted_import_count_;
    // The order of the hash map would make a simulation irreproducible.
    table_.visit_origins([this](const OriginEntry& entry) {
      const auto found = origins_.find(entry.id);
      if (found == origins_.end()) return;
      apply_table_entry(found->second);
      if (found->second.entry != nullptr) schedule_deletion(found->second);
    });
  } else if (std::holds_alternative<OriginExpiry>(change)) {
    is_expiry_uncommitted_ = false;
  }
}

void OutcomeKeeper::apply_table_entry(Origin& origin) {
  if (origin.entry != nullptr) origin.max_floor = origin.entry->get_max_floor();
  end_recorders(origin, get_highest_path(origin));
}

std::string OutcomeKeeper::encode_state() const {
  if (pending_.empty()) return table_.is_empty() ? std::string() : table_.encode_state();
  OutcomeTable table;
  table.apply_change(table_.encode_state()).value();
  visit_pending(std::numeric_limits<Lsn>::max(),
                [&](const PendingHeader& header, std::string_view bytes) {
                  apply_to_table(table, header.is_receipt, bytes).value();
                });
  return table.encode_state();
}

void OutcomeKeeper::end_term() {
  std::vector<OriginId> ids;
  for (const auto& [id, origin] : origins_) ids.push_back(id);
  std::ranges::sort(ids);
  for (const OriginId id : ids) end_recorders(origins_.at(id), std::nullopt);
  origins_.clear();
  pending_ = {};
  acknowledged_origin_ids_.clear();
  pending_large_bytes_ = omitted_reply_bytes_ = omitted_large_bytes_ = uncommitted_import_count_ =
      0;
  is_expiry_uncommitted_ = false;
  next_expiry_time_ = MonotonicTime::min();
}

// --- Recorders ---

OutcomeKeeper::Origin& OutcomeKeeper::add_recorder(OriginId id, OutcomeRecorder& recorder) {
  Origin& origin = origins_[id];
  origin.id = id;
  origin.recorders.push_back(&recorder);
  return origin;
}

void OutcomeKeeper::remove_recorder(Origin& origin, OutcomeRecorder& recorder) {
  std::erase(origin.recorders, &recorder);
  if (!origin.recorders.empty()) return;
  origin.idle_since = context_.now;
  if (!origin.fence) origins_.erase(OriginId{origin.id});
}

void OutcomeKeeper::end_recorders(Origin& origin, std::optional<Path> path) const {
  if (path && reach_injection_point("bug_accept_older_path")) return;
  if (!origin.recorders.empty()) origin.idle_since = context_.now;
  std::erase_if(origin.recorders, [&](OutcomeRecorder* recorder) {
    if (path && recorder->get_path() >= *path) return false;
    recorder->end_path(path);
    return true;
  });
}

Path OutcomeKeeper::get_highest_path(const Origin& origin) const {
  const OriginEntry* const entry = table_.find_origin(origin.id);
  return std::max(origin.fence.value_or(Path()), entry != nullptr ? entry->fence : Path());
}

void OutcomeKeeper::log_fence(Origin& origin, Path path, Stamp stamp) {
  origin.fence_lsn = log_change(encode_outcome_change(OriginFence{origin.id, path, stamp}));
  origin.fence_stamp = origin.last_stamp = stamp;
  if (std::exchange(origin.fence, path) == path) return;
  origin.first_fence_lsn = origin.fence_lsn;
  origin.entry = nullptr;
  origin.acknowledgement = {};
  origin.logged_end_stamp = 0;
  end_recorders(origin, path);
}

// An origin that never acknowledges must not shorten the receipts of the others.
inline bool OutcomeKeeper::has_many_ordinary_replies(const Origin& origin) const {
  const std::size_t max_bytes = context_.options.max_outcome_bytes;
  const StoredReplies& replies = origin.entry->stored_replies;
  const std::size_t pending_bytes = pending_.size() - pending_large_bytes_;
  const std::size_t total_bytes = table_.get_reply_bytes() + pending_bytes;
  return replies.get_size_bytes() - replies.get_large_bytes() + pending_bytes > max_bytes / 4 ||
         (total_bytes > max_bytes / 4 * 3 &&
          total_bytes - table_.count_large_bytes() > max_bytes / 4 * 3);
}

bool OutcomeKeeper::fits_among_large_replies(std::size_t reply_bytes) const {
  return reply_bytes + pending_large_bytes_ + table_.count_large_bytes() <= get_max_large_bytes();
}

bool OutcomeKeeper::is_space_short(const Origin& origin) const {
  return has_many_ordinary_replies(origin) ||
         context_.session->get_status().space_level != SpaceLevel::kAvailable;
}

bool OutcomeKeeper::can_store_large_reply(std::size_t reply_bytes) const {
  // The record, the log's buffers and the table each hold the reply for a while.
  constexpr std::size_t kCopyCount = 8;
  return fits_among_large_replies(reply_bytes) &&
         kCopyCount * (reply_bytes + pending_large_bytes_) <=
             context_.host.get_import_headroom_bytes();
}

bool OutcomeKeeper::is_above_soft_limit(const Origin& origin, std::size_t reply_bytes) const {
  return has_many_ordinary_replies(origin) ||
         (reply_bytes > kMaxOrdinaryReplyBytes && !fits_among_large_replies(reply_bytes));
}

// A crashed origin acknowledges nothing until it expires, so the origins with a stream may take
// only a part of the table. The rest of the distance to is_table_full() is for small replies.
bool OutcomeKeeper::is_within_hard_limits(std::size_t reply_bytes) const {
  const std::size_t max_bytes = context_.options.max_outcome_bytes;
  const bool is_large = reply_bytes > kMaxOrdinaryReplyBytes;
  const std::size_t total_bytes = table_.get_reply_bytes() + pending_.size();
  if (total_bytes + reply_bytes <= max_bytes / 2) return !is_large || pending_large_bytes_ == 0;
  if (total_bytes + reply_bytes > max_bytes / 8 * 13) return false;
  // These two count only replies of the same class.
  std::size_t class_bytes =
      is_large ? pending_large_bytes_ : pending_.size() - pending_large_bytes_;
  std::size_t connected_bytes = class_bytes;
  table_.visit_origins([&](const OriginEntry& entry) {
    const StoredReplies& replies = entry.stored_replies;
    const std::size_t byte_count =
        is_large ? replies.get_large_bytes() : replies.get_size_bytes() - replies.get_large_bytes();
    class_bytes += byte_count;
    if (has_recorder(entry.id)) connected_bytes += byte_count;
  });
  const bool fits = connected_bytes + reply_bytes <= max_bytes / 16 * 13;
  return is_large ? pending_large_bytes_ == 0 && (fits || connected_bytes == 0)
                  : fits && class_bytes + reply_bytes <= max_bytes / 8 * 7;
}

bool OutcomeKeeper::has_recorder(OriginId id) const {
  const auto origin = origins_.find(id);
  return origin != origins_.end() && !origin->second.recorders.empty();
}

// One origin that has crashed or hangs must not stop the others, so the largest other one does not
// count. Nor does a large reply, which can exceed any share, count for the ordinary ones.
OutcomeKeeper::CompetingBytes OutcomeKeeper::count_competing_bytes(const Origin& origin,
                                                                   std::size_t reply_bytes) const {
  const bool is_large = reply_bytes > kMaxOrdinaryReplyBytes;
  const std::size_t unstored_bytes = pending_.size() + omitted_reply_bytes_ -
                                     (is_large ? 0 : pending_large_bytes_ + omitted_large_bytes_);
  CompetingBytes bytes{unstored_bytes, unstored_bytes};
  CompetingBytes largest;
  table_.visit_origins([&](const OriginEntry& entry) {
    const StoredReplies& replies = entry.stored_replies;
    const std::size_t byte_count =
        replies.get_size_bytes() - (is_large ? 0 : replies.get_large_bytes());
    if (byte_count == 0) return;
    const std::size_t connected_bytes = has_recorder(entry.id) ? byte_count : 0;
    bytes.all_bytes += byte_count;
    bytes.connected_bytes += connected_bytes;
    if (entry.id == origin.id) return;
    largest = {std::max(largest.all_bytes, byte_count),
               std::max(largest.connected_bytes, connected_bytes)};
  });
  return {bytes.all_bytes - largest.all_bytes, bytes.connected_bytes - largest.connected_bytes};
}

bool OutcomeKeeper::has_reply_memory(const Origin& origin, std::size_t reply_bytes) const {
  std::uint64_t max_bytes = context_.host.get_max_stored_reply_bytes();
  // Small replies pass an ordinary one that has used up the share, and that its client does not
  // read.
  if (reply_bytes <= max_bytes / 64) max_bytes += kMaxOrdinaryReplyBytes;
  const CompetingBytes bytes = count_competing_bytes(origin, reply_bytes);
  return bytes.connected_bytes <= max_bytes && bytes.all_bytes / 2 <= max_bytes;
}

bool OutcomeKeeper::is_reply_memory_short(const Origin& origin, std::size_t reply_bytes) const {
  const std::uint64_t max_bytes = context_.host.get_max_stored_reply_bytes() / 2;
  return table_.get_reply_bytes() + pending_.size() + omitted_reply_bytes_ > max_bytes &&
         count_competing_bytes(origin, reply_bytes).all_bytes > max_bytes;
}

bool OutcomeKeeper::has_excess_replies(const Origin& origin) const {
  const std::size_t max_bytes = context_.options.max_outcome_bytes;
  return is_table_full() && (origin.entry->stored_replies.get_size_bytes() > max_bytes / 64 ||
                             table_.get_reply_bytes() > max_bytes / 8 * 15);
}

// A slot move must be able to log the whole table as one record.
bool OutcomeKeeper::is_table_full() const {
  const std::size_t max_bytes = context_.options.max_outcome_bytes;
  const std::size_t total_bytes = table_.get_reply_bytes();
  return total_bytes > max_bytes &&
         (total_bytes > max_bytes / 4 * 7 || total_bytes - table_.count_large_bytes() > max_bytes);
}

Stamp OutcomeKeeper::get_max_stamp(const Origin& origin) const {
  constexpr Stamp kCenturyMicroseconds = std::chrono::microseconds(std::chrono::years(100)).count();
  const auto now = static_cast<Stamp>(std::max<UnixMilliseconds>(context_.wall_time, 0)) * 1000;
  return std::max(now, origin.max_floor) + kCenturyMicroseconds;
}

void OutcomeKeeper::keep_omitted_reply(Origin& origin, const RequestIdentity& request,
                                       std::string_view reply) {
  if (omitted_reply_bytes_ + reply.size() <= context_.options.max_outcome_bytes &&
      origin.omitted_replies.try_emplace({request.stamp, request.slot}, reply).second) {
    omitted_reply_bytes_ += reply.size();
    omitted_large_bytes_ += get_large_reply_bytes(reply.size());
  }
}

// --- Acknowledgements ---

void OutcomeKeeper::drop_omitted_replies(Origin& origin, const Acknowledgement& acknowledgement) {
  auto& replies = origin.omitted_replies;
  for (auto next = replies.begin();
       next != replies.end() && next->first.first < acknowledgement.end_stamp;) {
    const auto reply = next++;
    if (!is_acknowledged(acknowledgement, reply->first.first)) continue;
    const std::size_t byte_count = replies.extract(reply).mapped().size();
    omitted_reply_bytes_ -= byte_count;
    omitted_large_bytes_ -= get_large_reply_bytes(byte_count);
  }
}

void OutcomeKeeper::schedule_deletion(Origin& origin) {
  if (origin.deletion_due_time) return;
  origin.deletion_due_time = context_.now + (1ms * static_cast<int>(kDeletionDelayMs.get()));
  acknowledged_origin_ids_.push_back(origin.id);
}

void OutcomeKeeper::tick() {
  if (context_.get_log_space_level() != SpaceLevel::kCritical && uncommitted_import_count_ == 0) {
    std::erase_if(acknowledged_origin_ids_, [this](OriginId id) {
      const auto found = origins_.find(id);
      if (found == origins_.end() || !found->second.deletion_due_time) return true;
      Origin& origin = found->second;
      if (is_deletion_due(origin)) log_deletion(origin);
      origin.has_new_receipt = false;
      return !origin.deletion_due_time;
    });
    are_deletions_requested_ = false;
  }
  if (!is_expiry_uncommitted_) expire_origins();
}

bool OutcomeKeeper::is_deletion_due(const Origin& origin) const {
  if (origin.entry == nullptr || origin.fence_lsn != 0) return false;
  return origin.has_unlogged_abandonment() || are_deletions_requested_ ||
         (context_.now >= *origin.deletion_due_time && !origin.has_new_receipt) ||
         origin.entry->stored_replies.get_size_bytes() >= origin.undeleted_bytes + kMinDeletedBytes;
}

void OutcomeKeeper::log_deletion(Origin& origin) {
  const Acknowledgement& acknowledgement = origin.acknowledgement;
  ReplyDeletion deletion{origin.entry->index, acknowledgement.end_stamp};
  bool deletes_replies = false;
  for (const Stamp stamp : list_stored_stamps(*origin.entry)) {
    if (stamp >= acknowledgement.end_stamp) continue;
    if (!is_acknowledged(acknowledgement, stamp)) {
      deletion.kept_stamps.push_back(stamp);
    } else {
      deletes_replies = true;
    }
  }
  origin.deletion_due_time.reset();
  origin.undeleted_bytes = deletes_replies ? 0 : origin.entry->stored_replies.get_size_bytes();
  if (!deletes_replies) return;
  std::ranges::sort(deletion.kept_stamps);
  if (origin.has_unlogged_abandonment())
    deletion.abandoned_path = origin.logged_abandoned_path = origin.get_abandoned_path();
  log_change(encode_outcome_change(std::move(deletion)));
}

// The result includes the stamps of uncommitted receipts. Precondition: no import is uncommitted.
std::vector<Stamp> OutcomeKeeper::list_stored_stamps(const OriginEntry& entry) const {
  std::vector<Stamp> stamps;
  entry.stored_replies.visit_replies(
      [&](const ReplyHeader& header, std::string_view) { stamps.push_back(header.stamp); });
  Stamp last_stamp = entry.last_stamp;
  visit_pending(std::numeric_limits<Lsn>::max(),
                [&](const PendingHeader& pending, std::string_view bytes) {
                  OriginReceiptReader reader(bytes);
                  if (!pending.is_receipt || reader.read_origin_index() != entry.index) return;
                  reader.read_end_stamp(last_stamp);
                  for (ReplyHeader header; !reader.is_at_end(); stamps.push_back(header.stamp))
                    reader.read_reply(header, last_stamp);
                });
  return stamps;
}

// --- Expiry ---

void OutcomeKeeper::expire_origins() {
  const Duration timeout = context_.options.origin_timeout;
  const bool evicts_all = is_table_full() && reach_injection_point("bug_expire_connected_origin");
  if (!evicts_all && context_.now < next_expiry_time_) return;
  next_expiry_time_ = context_.now + std::min<Duration>(timeout / 4, 10s);

  std::vector<std::pair<MonotonicTime, OriginId>> idle_origins;
  OriginExpiry expiry;
  table_.visit_origins([&](const OriginEntry& entry) {
    const Origin& origin =
        origins_.try_emplace(entry.id, Origin{.id = entry.id, .idle_since = context_.now})
            .first->second;
    if (origin.recorders.empty()) {
      idle_origins.emplace_back(origin.idle_since, entry.id);
    } else if (evicts_all) {
      expiry.origin_ids.push_back(entry.id);
    }
  });
  std::ranges::sort(idle_origins);
  for (const auto& [idle_since, id] : idle_origins) {
    if (context_.now - idle_since < timeout &&
        idle_origins.size() <= kMaxIdleOriginCount + expiry.origin_ids.size()) {
      break;
    }
    expiry.origin_ids.push_back(id);
  }
  if (expiry.origin_ids.empty()) return;
  reach_injection_point("shard_origin_expired");
  for (const OriginId id : expiry.origin_ids) {
    end_recorders(origins_.at(id), std::nullopt);
    drop_omitted_replies(origins_.at(id), {.end_stamp = std::numeric_limits<Stamp>::max()});
    origins_.erase(id);
  }
  is_expiry_uncommitted_ = true;
  log_change(encode_outcome_change(std::move(expiry)));
}

}  // namespace keelkv::shard
