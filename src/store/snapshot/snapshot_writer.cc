#include "store/snapshot/snapshot_writer.h"

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "base/check.h"
#include "base/injection.h"
#include "store/database_state.h"
#include "store/digest.h"
#include "store/snapshot/value_capture.h"

namespace keelkv::store {
namespace {

constexpr std::size_t kScanBatchSize = 32;
// In the cost of a step, a key counts as this many bytes more than are written.
constexpr std::size_t kKeyCostBytes = 128;
constexpr std::size_t kCostPerExpandedByte = 4;
// A slot move expands the compressed keys of a batch in one step.
constexpr std::size_t kExportBatchSize = 4;

// This is the order in which a partition visits keys: the table, then the top bits of the hash.
constexpr int kTableBits = 16;
static_assert(kTableBits + KeyTable::kPositionBits <= 64);

std::uint64_t get_scan_order(std::size_t table, std::uint64_t hash) {
  return table << (64 - kTableBits) | hash >> kTableBits;
}

// Identifies a key by its scan order and a second hash: 112 bits of hash in all.
using KeyFingerprint = std::pair<std::uint64_t, std::uint64_t>;

KeyFingerprint get_fingerprint(const KeyLocation& location) {
  return {get_scan_order(location.table, location.hash),
          compute_checksum(location.name, combine_digest(key_hash_seed, 0))};
}

// Partition i has the tables whose id is i modulo the partition count.
struct Partition {
  SectionBuilder output;
  // This is where the scan continues. At least kTableCount once it has ended.
  std::size_t table = 0;
  std::uint64_t position = 0;
  // The keys ahead of the scan that have changed since the cut, and that it must skip.
  absl::btree_set<KeyFingerprint> changed_keys;
  std::deque<std::unique_ptr<ValueCapture>> captures;
  // These are copies of compressed keys that have changed, which a slot move expands later.
  std::vector<std::pair<TableId, Entry*>> deferred_keys;

  bool is_complete() const {
    return table >= kTableCount && captures.empty() && deferred_keys.empty();
  }
  std::uint64_t get_next_order() const { return get_scan_order(table, position); }
};

}  // namespace

class SnapshotWriter::Implementation final : public MutationListener {
 public:
  Implementation(Database& database, const SnapshotOptions& options)
      : state_(&database.get_state()),
        options_(options),
        digests_(options.slots
                     ? SnapshotDigests{database.get_digest(*options.slots),
                                       database.get_ordered_digest(*options.slots)}
                     : SnapshotDigests{database.get_digest(), database.get_ordered_digest()}),
        cut_undo_sequence_(state_->undo_log.get_end_sequence()),
        cut_expansion_count_(state_->key_expander.get_total_expansion_count()) {
    KEELKV_CHECK(options.partition_count > 0);
    for (std::size_t index = 0; index < options.partition_count; ++index) {
      partitions_.push_back(
          {.output = SectionBuilder(index, options.section_bytes, queue_), .table = index});
      skip_to_nonempty_table(partitions_.back());
    }
    write_table_sizes();
    state_->listeners.push_back(this);
  }

  Implementation(const Implementation&) = delete;
  Implementation& operator=(const Implementation&) = delete;

  ~Implementation() override {
    abort();
    if (state_ != nullptr) std::erase(state_->listeners, this);
  }

  // Stays in a partition until it has a new section, so that consecutive sections load in parallel.
  void run_step() {
    for (std::size_t cost = 0; cost < options_.step_cost_bytes && !is_complete() && !is_aborted_;) {
      Partition& partition = partitions_[current_partition_];
      const std::size_t section_count = queue_.sections.size();
      if (!partition.captures.empty()) {
        advance_capture(partition);
        cost += options_.step_cost_bytes;
      } else if (!partition.deferred_keys.empty()) {
        cost += write_deferred_key(partition);
      } else if (!partition.is_complete()) {
        cost += scan_keys(partition);
      }
      if (partition.is_complete()) partition.output.finish_section();
      if (partition.is_complete() || queue_.sections.size() != section_count) {
        current_partition_ = (current_partition_ + 1) % partitions_.size();
      }
    }
  }

  std::optional<SnapshotSection> take_section() {
    if (queue_.sections.empty()) return std::nullopt;
    SnapshotSection section = std::move(queue_.sections.front());
    queue_.sections.pop_front();
    queue_.size_bytes -= section.effects.size();
    return section;
  }

  std::size_t get_pending_bytes() const { return queue_.size_bytes; }
  bool is_complete() const {
    return !is_aborted_ && std::ranges::all_of(partitions_, &Partition::is_complete);
  }
  bool is_aborted() const { return is_aborted_; }
  SnapshotDigests get_digests() const { return digests_; }

  void before_key_change(const KeyLocation& location, const Entry* entry) override {
    if (is_aborted_ || !is_in_scope(location.table)) return;
    Partition& partition = get_partition(location.table);
    if (get_scan_order(location.table, location.hash) < partition.get_next_order()) return;
    if (partition.changed_keys.insert(get_fingerprint(location)).second && entry != nullptr) {
      reach_injection_point("snapshot_key_written_before_change");
      write_changing_key(partition, location, *entry);
    }
  }

  void before_value_change(const Value& value, const Effect& change) override {
    const auto capture = captures_by_value_.find(&value);
    if (capture != captures_by_value_.end()) capture->second->before_change(change);
  }

  void before_tables_change(const DetachedTables& tables) override {
    for (const auto& [id, table] : tables) {
      if (!is_aborted_ && is_in_scope(id) && id >= get_partition(id).table) abort();
    }
  }

  void before_undo(std::uint64_t undo_sequence) override {
    if (undo_sequence < cut_undo_sequence_) abort();
  }

  void detach() override {
    abort();
    state_ = nullptr;
  }

 private:
  Partition& get_partition(std::size_t table) { return partitions_[table % partitions_.size()]; }

  bool is_in_scope(std::size_t table) const {
    return !options_.slots || (table != kMetadataTable && (*options_.slots)[table % kSlotCount]);
  }

  std::size_t get_key_count(std::size_t table) const {
    const Table* found = state_->keyspace.find_table(table);
    return found != nullptr && is_in_scope(table) ? found->keys.get_size() : 0;
  }

  // Every key that an empty table had at the cut has changed, and so has been written.
  void skip_to_nonempty_table(Partition& partition) const {
    while (partition.table < kTableCount && get_key_count(partition.table) == 0)
      partition.table += options_.partition_count;
  }

  void write_table_sizes() {
    for (std::size_t id = 0;
         (id = state_->keyspace.find_nonempty_table(id, kTableCount)) < kTableCount; ++id) {
      if (const std::size_t key_count = get_key_count(id); key_count > 0) {
        get_partition(id).output.write(effect::ReserveTable{static_cast<TableId>(id), key_count});
      }
    }
  }

  // A capture would keep an expanded value in memory, and uncompressed, until its turn.
  void write_changing_key(Partition& partition, const KeyLocation& location, const Entry& entry) {
    const Entry* const compressed =
        entry.is_compressed()
            ? &entry
            : state_->key_expander.find_compressed_entry(location, cut_expansion_count_);
    if (compressed != nullptr && options_.slots) {
      partition.deferred_keys.emplace_back(
          location.table,
          state_->allocator.share_entry(location.name, *compressed, compressed->get_deadline()));
    } else {
      write_key(partition, location, compressed != nullptr ? *compressed : entry);
    }
  }

  // Returns the cost.
  std::size_t write_deferred_key(Partition& partition) {
    const auto [table, entry] = partition.deferred_keys.back();
    partition.deferred_keys.pop_back();
    const std::size_t cost = write_key(partition, locate_key(table, entry->get_name()), *entry);
    state_->allocator.release(entry);
    return kKeyCostBytes + cost;
  }

  // Returns the cost.
  std::size_t write_key(Partition& partition, const KeyLocation& location, const Entry& entry) {
    const auto write = [&](const auto& effect) {
      partition.output.write(location.table, location.name, effect);
    };
    if (entry.is_compressed()) return write_compressed_key(partition, location, entry);
    Value* value = entry.get_value();
    const std::size_t size_bytes =
        value == nullptr ? entry.get_size_bytes() : value->get_memory_bytes();
    const bool is_large = value != nullptr && size_bytes > options_.max_immediate_value_bytes &&
                          value->get_size() > 0;
    if (entry.get_type() == ValueType::kString && !is_large) {
      write(effect::SetString{entry.get_string(), entry.get_deadline()});
      return size_bytes;
    }
    write(effect::CreateValue{value->get_type(), value->get_size()});
    if (entry.has_deadline()) write(effect::SetDeadline{entry.get_deadline()});
    if (!is_large) {
      value->visit_as_changes(write);
      return size_bytes + value->get_size() * kKeyCostBytes / 4;
    }
    partition.captures.push_back(
        ValueCapture::create(location, *value, state_->allocator, partition.output));
    captures_by_value_.emplace(value, partition.captures.back().get());
    return 0;
  }

  // Returns the cost. The sections of a slot move become log records, which hold no compressed
  // value.
  std::size_t write_compressed_key(Partition& partition, const KeyLocation& location,
                                   const Entry& entry) {
    if (options_.slots) {
      Entry* const expanded = create_expanded_entry(entry, state_->allocator);
      const std::size_t cost = write_key(partition, location, *expanded);
      state_->allocator.release(expanded);
      return cost + (kCostPerExpandedByte * BlockHeader::from_entry(entry).logical_bytes);
    }
    const auto [type, dictionary, block] = CompressedValue::from_entry(entry);
    const std::uint64_t dictionary_id = dictionary == nullptr ? 0 : dictionary->get_id();
    if (dictionary != nullptr && written_dictionary_ids_.insert(dictionary_id).second) {
      partition.output.write(effect::DefineDictionary{dictionary->get_bytes()});
    }
    partition.output.write(
        location.table, location.name,
        effect::SetCompressed<2>{type, dictionary_id, block, entry.get_deadline()});
    return block.size();
  }

  void advance_capture(Partition& partition) {
    if (!partition.captures.front()->run_step()) return;
    captures_by_value_.erase(&partition.captures.front()->get_value());
    partition.captures.pop_front();
  }

  // Returns the cost.
  std::size_t scan_keys(Partition& partition) {
    const auto table = static_cast<TableId>(partition.table);
    const std::uint64_t first_order = partition.get_next_order();
    const bool expands_keys =
        options_.slots && state_->allocator.get_compression_totals().entry_count > 0;
    entries_.clear();
    const std::optional<std::uint64_t> next = state_->keyspace.find_table(table)->keys.scan(
        partition.position, expands_keys ? kExportBatchSize : kScanBatchSize, entries_);
    partition.position = next.value_or(0);
    if (!next) {
      partition.table += partitions_.size();
      skip_to_nonempty_table(partition);
    }
    prefetch_values();

    const auto passed_end = partition.changed_keys.lower_bound({partition.get_next_order(), 0});
    const bool has_changed_keys = passed_end != partition.changed_keys.begin();
    std::size_t cost = kKeyCostBytes * (entries_.size() + 1);
    for (const Entry* entry : entries_) {
      const KeyLocation location = locate_key(table, entry->get_name());
      // A table that was emptied and refilled has coarser positions, and can return passed keys.
      if (get_scan_order(table, location.hash) < first_order) continue;
      if (has_changed_keys && partition.changed_keys.contains(get_fingerprint(location))) continue;
      cost += write_key(partition, location, *entry);
    }
    partition.changed_keys.erase(partition.changed_keys.begin(), passed_end);
    return cost;
  }

  void prefetch_values() const {
    for (const Entry* entry : entries_)
      prefetch_line(reinterpret_cast<const char*>(entry) + kCacheLineBytes);
    for (const Entry* entry : entries_) prefetch_line(entry->get_value());
    for (const Entry* entry : entries_) {
      if (!entry->is_inline()) entry->get_value()->prefetch_container();
    }
  }

  void abort() {
    is_aborted_ = true;
    captures_by_value_.clear();
    for (const Partition& partition : partitions_) {
      for (const auto& [table, entry] : partition.deferred_keys) state_->allocator.release(entry);
    }
    partitions_.clear();
    queue_ = {};
  }

  // It is null after detach().
  DatabaseState* state_;
  const SnapshotOptions options_;
  const SnapshotDigests digests_;
  const std::uint64_t cut_undo_sequence_;
  const std::uint64_t cut_expansion_count_;

  SectionQueue queue_;
  std::deque<Partition> partitions_;
  std::size_t current_partition_ = 0;
  absl::flat_hash_map<const Value*, ValueCapture*> captures_by_value_;
  absl::btree_set<std::uint64_t> written_dictionary_ids_;
  std::vector<Entry*> entries_;
  bool is_aborted_ = false;
};

SnapshotWriter::SnapshotWriter(Database& database, const SnapshotOptions& options)
    : implementation_(std::make_unique<Implementation>(database, options)) {}

SnapshotWriter::~SnapshotWriter() = default;

void SnapshotWriter::run_step() { implementation_->run_step(); }

std::optional<SnapshotSection> SnapshotWriter::take_section() {
  return implementation_->take_section();
}

std::size_t SnapshotWriter::get_pending_bytes() const {
  return implementation_->get_pending_bytes();
}

bool SnapshotWriter::is_complete() const { return implementation_->is_complete(); }

bool SnapshotWriter::is_aborted() const { return implementation_->is_aborted(); }

SnapshotDigests SnapshotWriter::get_digests() const { return implementation_->get_digests(); }

}  // namespace keelkv::store
