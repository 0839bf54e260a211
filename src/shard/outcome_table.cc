#include "shard/outcome_table.h"

#include <set>

#include "base/injection.h"
#include "base/protobuf.h"
#include "base/threshold.h"
#include "shard/record_type.h"

namespace keelkv::shard {
namespace {

// This bounds what a damaged snapshot can allocate, and is far above any real table.
constexpr OriginIndex kMaxOriginIndex = 1 << 22;
constexpr Threshold kMaxOtherSlotReplyBytes{"other_slot_reply_bytes", 4 * kKiB, 1, 8};

Stamp get_slot_floor(const SlotFloors& floors, Slot slot) {
  const auto next = floors.upper_bound(slot);
  return next == floors.begin() ? 0 : std::prev(next)->second;
}

// Gives the slots of `ranges` the floors that they have in `source`.
void copy_floors(const SlotFloors& source, const std::vector<SlotRange>& ranges,
                 SlotFloors& floors) {
  for (const SlotRange range : ranges) {
    const auto end_slot = static_cast<Slot>(range.last + 1);
    floors[end_slot] = get_slot_floor(floors, end_slot);
    floors.erase(floors.lower_bound(range.first), floors.find(end_slot));
    floors[range.first] = get_slot_floor(source, range.first);
    floors.insert(source.lower_bound(range.first), source.lower_bound(end_slot));
  }
  Stamp previous_floor = 0;
  std::erase_if(floors, [&](const auto& range) {
    return std::exchange(previous_floor, range.second) == range.second || range.first >= kSlotCount;
  });
}

bool is_valid_range(SlotRange range) {
  return range.first <= range.last && range.last < kSlotCount;
}

bool has_valid_slots(const OutcomeState& state) {
  return std::ranges::all_of(state.origins, [](const OriginState& origin) {
    return std::ranges::all_of(origin.replies,
                               [](const StoredReply& reply) { return reply.slot < kSlotCount; });
  });
}

}  // namespace

Stamp OriginEntry::get_floor(Slot slot) const { return get_slot_floor(floors, slot); }

Stamp OriginEntry::get_max_floor() const {
  Stamp max_floor = 0;
  for (const auto& [first_slot, floor] : floors) max_floor = std::max(max_floor, floor);
  return max_floor;
}

std::string encode_outcome_change(OutcomeChangeBody body) {
  return static_cast<char>(RecordType::kOutcomeChange) +
         ProtobufCodec<OutcomeChange>::encode({std::move(body)});
}

Result<OutcomeChangeBody> decode_outcome_change(std::string_view record) {
  if (get_record_type(record) != RecordType::kOutcomeChange)
    return make_error(ErrorCode::kCorruption, "the record is no change of outcomes");
  KEELKV_ASSIGN_OR_RETURN(OutcomeChange change,
                          ProtobufCodec<OutcomeChange>::decode(record.substr(1)));
  return std::move(change.body);
}

Status OutcomeTable::apply_receipt(std::string_view body) {
  OriginReceiptReader reader(body);
  const std::uint64_t index = reader.read_origin_index();
  if (find_origin_at(index) == nullptr) [[unlikely]] {
    return make_error(ErrorCode::kCorruption, "a receipt names the unknown origin {}", index);
  }
  OriginEntry& entry = *entries_[index];
  reply_bytes_ -= entry.stored_replies.get_size_bytes();
  if (const Stamp end_stamp = reader.read_end_stamp(entry.last_stamp); end_stamp != 0)
    entry.stored_replies.remove_oldest(end_stamp);
  do {
    ReplyHeader header;
    const std::string_view reply = reader.read_reply(header, entry.last_stamp);
    entry.stored_replies.add_reply(header, reply);
  } while (!reader.is_at_end());
  reply_bytes_ += entry.stored_replies.get_size_bytes();
  entry.highest_stamp = std::max(entry.highest_stamp, entry.last_stamp);
  if (reader.has_failed()) [[unlikely]] {
    return make_error(ErrorCode::kCorruption, "a receipt of {} bytes is malformed", body.size());
  }
  return {};
}

Status OutcomeTable::apply_change(std::string_view record) {
  KEELKV_ASSIGN_OR_RETURN(OutcomeChangeBody body, decode_outcome_change(record));
  if (std::visit([this](auto& change) { return apply(std::move(change)); }, body)) return {};
  return make_error(ErrorCode::kCorruption, "a change of outcomes of kind {} is invalid",
                    body.index());
}

const OriginEntry* OutcomeTable::find_origin(OriginId id) const {
  const auto found = indexes_.find(id);
  return found == indexes_.end() ? nullptr : entries_[found->second].get();
}

const OriginEntry* OutcomeTable::find_origin_at(std::uint64_t index) const {
  return index < entries_.size() ? entries_[index].get() : nullptr;
}

void OutcomeTable::visit_origins(absl::FunctionRef<void(const OriginEntry&)> visit) const {
  for (const std::unique_ptr<OriginEntry>& entry : entries_) {
    if (entry) visit(*entry);
  }
}

std::size_t OutcomeTable::count_large_bytes() const {
  std::size_t byte_count = 0;
  visit_origins(
      [&](const OriginEntry& entry) { byte_count += entry.stored_replies.get_large_bytes(); });
  return byte_count;
}

// A queue's capacity is about twice its size.
std::size_t OutcomeTable::get_memory_bytes() const {
  constexpr std::size_t kOverheadBytesPerOrigin = 96;
  return (2 * reply_bytes_) + (indexes_.size() * (sizeof(OriginEntry) + kOverheadBytesPerOrigin));
}

std::string OutcomeTable::encode_state() const {
  return encode_outcome_change(copy_state(SlotSet().set()));
}

std::string OutcomeTable::encode_export(const std::vector<SlotRange>& slots,
                                        ClusterVersion version) const {
  const std::size_t max_bytes =
      version >= ClusterVersion::k5 ? kMaxOtherSlotReplyBytes.get() : SIZE_MAX;
  return encode_outcome_change(OutcomeImport{slots, copy_state(make_slot_set(slots), max_bytes)});
}

OutcomeState OutcomeTable::copy_state(const SlotSet& slots,
                                      std::size_t max_other_reply_bytes) const {
  OutcomeState state{horizon_};
  visit_origins([&](const OriginEntry& entry) {
    OriginState& origin = state.origins.emplace_back(entry);
    entry.stored_replies.visit_replies([&](const ReplyHeader& header, std::string_view reply) {
      if (!slots[header.slot] && !header.spans_slots) return;
      if (!slots[header.slot] && reply.size() > max_other_reply_bytes) reply = {};
      origin.replies.push_back({header.stamp, header.client_id, header.slot, header.spans_slots,
                                header.is_carried, header.outcome, std::string(reply)});
    });
  });
  return state;
}

OriginEntry& OutcomeTable::get_or_create_origin(OriginId id) {
  if (const auto found = indexes_.find(id); found != indexes_.end())
    return *entries_[found->second];
  while (find_origin_at(min_free_index_) != nullptr) ++min_free_index_;
  if (min_free_index_ == entries_.size()) entries_.emplace_back();
  indexes_[id] = min_free_index_;
  OriginEntry& entry = *(entries_[min_free_index_] = std::make_unique<OriginEntry>());
  entry.id = id;
  entry.index = min_free_index_;
  if (horizon_ != 0) entry.floors[0] = horizon_;
  return entry;
}

void OutcomeTable::add_reply(OriginEntry& entry, const StoredReply& stored) {
  entry.stored_replies.add_reply(
      {stored.stamp, stored.client_id, static_cast<std::uint32_t>(stored.reply.size()), stored.slot,
       stored.spans_slots, stored.is_carried, stored.outcome},
      stored.reply);
  reply_bytes_ += sizeof(ReplyHeader) + stored.reply.size();
}

bool OutcomeTable::apply(OutcomeState state) {
  *this = {};
  if (!has_valid_slots(state)) return false;
  horizon_ = state.horizon;
  for (OriginState& origin : state.origins) {
    if (origin.index < entries_.size() || origin.index > kMaxOriginIndex ||
        !indexes_.emplace(origin.id, origin.index).second) {
      return false;
    }
    entries_.resize(origin.index);
    const std::vector<StoredReply> replies = std::exchange(origin.replies, {});
    OriginEntry& entry = *entries_.emplace_back(std::make_unique<OriginEntry>(std::move(origin)));
    for (const StoredReply& reply : replies) add_reply(entry, reply);
  }
  return true;
}

bool OutcomeTable::apply(const OriginFence& fence) {
  OriginEntry& entry = get_or_create_origin(fence.origin_id);
  entry.fence = std::max(entry.fence, fence.path);
  entry.highest_stamp = std::max(entry.highest_stamp, fence.stamp);
  entry.last_stamp = fence.stamp;
  entry.stored_replies.drop_index();
  return true;
}

bool OutcomeTable::apply(const ReplyDeletion& deletion) {
  if (find_origin_at(deletion.origin_index) == nullptr ||
      !std::ranges::is_sorted(deletion.kept_stamps)) {
    return false;
  }
  OriginEntry& entry = *entries_[deletion.origin_index];
  entry.abandoned_path = std::max(entry.abandoned_path, deletion.abandoned_path);
  reply_bytes_ -= entry.stored_replies.get_size_bytes();
  entry.stored_replies.remove_if([&](const ReplyHeader& header) {
    return header.stamp < deletion.end_stamp &&
           !std::ranges::binary_search(deletion.kept_stamps, header.stamp);
  });
  reply_bytes_ += entry.stored_replies.get_size_bytes();
  return true;
}

bool OutcomeTable::apply(const OriginExpiry& expiry) {
  for (const OriginId id : expiry.origin_ids) {
    const auto node = indexes_.extract(id);
    if (!node) return false;
    const std::unique_ptr<OriginEntry> entry = std::move(entries_[node.mapped()]);
    min_free_index_ = std::min(min_free_index_, entry->index);
    reply_bytes_ -= entry->stored_replies.get_size_bytes();
    if (!reach_injection_point("bug_expire_without_horizon"))
      horizon_ = std::max({horizon_, entry->highest_stamp, entry->get_max_floor()});
  }
  return true;
}

// The source knows all that has happened in the slots, so its floors replace those of this table.
bool OutcomeTable::apply(const OutcomeImport& import) {
  if (!std::ranges::all_of(import.slots, is_valid_range) || !has_valid_slots(import.source))
    return false;
  const Stamp source_horizon =
      reach_injection_point("bug_move_without_horizon") ? 0 : import.source.horizon;
  const SlotFloors default_floors{{0, source_horizon}};
  for (const std::unique_ptr<OriginEntry>& entry : entries_) {
    if (entry) copy_floors(default_floors, import.slots, entry->floors);
  }
  for (const OriginState& origin : import.source.origins) import_origin(origin, import.slots);
  horizon_ = std::max(horizon_, source_horizon);
  return true;
}

void OutcomeTable::import_origin(const OriginState& source, const std::vector<SlotRange>& slots) {
  OriginEntry& entry = get_or_create_origin(source.id);
  copy_floors(source.floors, slots, entry.floors);
  entry.fence = std::max(entry.fence, source.fence);
  entry.abandoned_path = std::max(entry.abandoned_path, source.abandoned_path);
  entry.highest_stamp = std::max(entry.highest_stamp, source.highest_stamp);
  if (source.replies.empty() || reach_injection_point("bug_move_without_receipts")) return;
  // An earlier move may have brought a receipt of these slots without its reply.
  std::set<std::pair<Stamp, Slot>> complete_requests;
  for (const StoredReply& reply : source.replies) {
    if (!reply.reply.empty()) complete_requests.emplace(reply.stamp, reply.slot);
  }
  if (!reach_injection_point("bug_keep_receipt_without_reply")) {
    reply_bytes_ -= entry.stored_replies.get_size_bytes();
    entry.stored_replies.remove_if([&](const ReplyHeader& header) {
      return header.reply_bytes == 0 && complete_requests.contains({header.stamp, header.slot});
    });
    reply_bytes_ += entry.stored_replies.get_size_bytes();
  }
  // A source keeps its replies, so slots that return bring some of them back.
  std::set<std::pair<Stamp, Slot>> known_requests;
  entry.stored_replies.visit_replies([&](const ReplyHeader& header, std::string_view) {
    known_requests.emplace(header.stamp, header.slot);
  });
  for (const StoredReply& reply : source.replies) {
    if (!known_requests.contains({reply.stamp, reply.slot})) add_reply(entry, reply);
  }
  entry.stored_replies.drop_index();
}

}  // namespace keelkv::shard
