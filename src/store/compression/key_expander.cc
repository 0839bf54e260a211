#include "store/compression/key_expander.h"

#include <algorithm>
#include <span>

#include "base/check.h"
#include "base/injection.h"
#include "store/compression/compressed_value.h"
#include "store/database_state.h"

namespace keelkv::store {

Entry* create_expanded_entry(const Entry& entry, Allocator& allocator) {
  const auto compressed = CompressedValue::from_entry(entry);
  const std::optional<std::string_view> serialized = compressed.decompress_block();
  Entry* expanded = nullptr;
  if (serialized && compressed.type == ValueType::kString) {
    expanded = allocator.create_entry(entry.get_name(), *serialized, entry.get_deadline());
  } else if (auto value =
                 serialized ? deserialize_container(compressed.type, *serialized) : nullptr) {
    expanded = allocator.create_entry(entry.get_name(), allocator.adopt(std::move(value)),
                                      entry.get_deadline());
  }
  // The state digest has verified every loaded block, so only damaged memory fails here. The
  // restart rebuilds the copy from the log.
  KEELKV_CHECK(expanded != nullptr && get_value_digest(*expanded) == compressed.compute_digest(),
               "the compressed value of key {:?} is damaged", entry.get_name().substr(0, 100));
  return expanded;
}

Entry* KeyExpander::activate_entry(const KeyLocation& location, Entry& entry,
                                   ExpansionMeter* meter) {
  if (!entry.is_compressed()) {
    if (!reach_injection_point("bug_compress_changed_key")) entry.set_age(0);
    return &entry;
  }
  if (meter != nullptr) meter->record_expansion(BlockHeader::from_entry(entry).logical_bytes);
  ++expansion_count_;
  Entry* const expanded = create_expanded_entry(entry, state_.allocator);
  state_.keyspace.update_entry_address(location.table, location.hash, &entry, expanded);
  // A rollback can change or free an entry that has undo records.
  const bool is_committed = state_.undo_log.find_newest(location) == nullptr;
  if (!is_committed) state_.undo_log.update_entry_address(location, &entry, expanded);
  expansions_.push_back({{entry.get_name(), location.hash, location.table},
                         &entry,
                         is_committed ? expanded : nullptr});
  return expanded;
}

const Entry* KeyExpander::find_compressed_entry(const KeyLocation& location,
                                                std::uint64_t ignored_count) const {
  // A command changes a key soon after opening it, and a script may have opened many thousands.
  constexpr std::size_t kMaxSearchedCount = 64;
  const std::size_t count = std::min<std::size_t>(
      {expansions_.size(), expansion_count_ - ignored_count, kMaxSearchedCount});
  for (const Expansion& expansion : std::span(expansions_).last(count)) {
    if (expansion.location.table == location.table && expansion.location.name == location.name)
      return expansion.compressed_entry;
  }
  return nullptr;
}

void KeyExpander::restore_unwritten_keys() {
  // A key whose write a fork has undone is still installed in the origin, with an undo record.
  if (state_.is_fork) return keep_expansions();
  for (const auto& [location, compressed, expanded] : expansions_) {
    const bool is_written = state_.undo_log.find_newest(location) != nullptr;
    if (is_written && expanded != nullptr) add_to_backlog(*compressed);
    // A cleared table has no undo record for each key.
    if (is_written || expanded == nullptr || state_.keyspace.find(location) != expanded ||
        try_promote(*compressed)) {
      state_.allocator.release(compressed);
    } else {
      state_.keyspace.update_entry_address(location.table, location.hash, expanded, compressed);
      state_.allocator.release(expanded);
    }
  }
  expansions_.clear();
}

void KeyExpander::keep_expansions() {
  for (const Expansion& expansion : expansions_)
    state_.allocator.release(expansion.compressed_entry);
  expansions_.clear();
}

void KeyExpander::add_to_backlog(const Entry& compressed_entry) {
  remove_committed_backlog();
  backlog_.push_back({state_.undo_log.get_newest().lsn,
                      BlockHeader::from_entry(compressed_entry).uncompressed_bytes});
  backlog_bytes_ += backlog_.back().uncompressed_bytes;
}

// A write that was undone counts until its LSN or the whole undo log has committed.
void KeyExpander::remove_committed_backlog() {
  const UndoLog& undo_log = state_.undo_log;
  while (!backlog_.empty() &&
         (undo_log.is_empty() || backlog_.front().lsn < undo_log.get_oldest().lsn)) {
    backlog_bytes_ -= backlog_.front().uncompressed_bytes;
    backlog_.pop_front();
  }
}

// The age of a compressed entry shows whether it was read during the KeyCompressor's last pass.
bool KeyExpander::try_promote(Entry& compressed_entry) {
  const std::size_t size_bytes = BlockHeader::from_entry(compressed_entry).logical_bytes;
  if (compressed_entry.get_age() == 0 || size_bytes >= promotion_budget_bytes_) {
    compressed_entry.set_age(1);
    return false;
  }
  promotion_budget_bytes_ -= size_bytes;
  return true;
}

}  // namespace keelkv::store
