#include "store/snapshot/slot_exporter.h"

#include <set>

#include "base/check.h"
#include "base/injection.h"
#include "base/threshold.h"
#include "store/database_state.h"
#include "store/snapshot/snapshot_writer.h"

namespace keelkv::store {
namespace {

// The target applies a chunk without interruption, in about half a millisecond.
constexpr std::size_t kChunkBytes = 16 * kKiB;
constexpr Threshold kMaxImmediateValueBytes{"immediately_exported_bytes", 256 * kKiB, 0, 4 * kKiB};

// Returns the key whose value a rename or a copy reads.
std::optional<std::string_view> find_source_name(const Effect& any_effect) {
  if (const auto* rename = std::get_if<effect::RenameFrom>(&any_effect)) return rename->source;
  if (const auto* copy = std::get_if<effect::CopyFrom>(&any_effect)) return copy->source;
  return std::nullopt;
}

// Represents consecutive effects of the backlog. A large value that is being copied in steps ends a
// segment.
struct BacklogSegment {
  SectionQueue queue;
  SectionBuilder builder{0, kChunkBytes, queue};
  std::unique_ptr<ValueCapture> capture;
  // This is an estimate, which is positive while there is a capture.
  std::size_t uncaptured_bytes = 0;

  std::size_t get_written_bytes() const {
    return queue.size_bytes + builder.get_unfinished_bytes();
  }

  // Returns an empty string once the segment is exhausted.
  std::string take_chunk() {
    while (capture && queue.sections.empty()) {
      const std::size_t previous_bytes = get_written_bytes();
      if (capture->run_step()) capture.reset();
      uncaptured_bytes -= std::min(uncaptured_bytes - 1, get_written_bytes() - previous_bytes);
    }
    if (!capture) uncaptured_bytes = 0;
    if (queue.sections.empty()) builder.finish_section();
    if (queue.sections.empty()) return {};
    std::string chunk = std::move(queue.sections.front().effects);
    queue.sections.pop_front();
    queue.size_bytes -= chunk.size();
    return chunk;
  }
};

}  // namespace

class SlotExporter::Implementation final : public MutationListener {
 public:
  Implementation(Database& database, const SlotSet& slots)
      : state_(&database.get_state()),
        slots_(slots),
        writer_(database, {.slots = slots, .section_bytes = kChunkBytes}),
        exported_undo_sequence_(state_->undo_log.get_end_sequence()) {
    state_->listeners.push_back(this);
  }

  Implementation(const Implementation&) = delete;
  Implementation& operator=(const Implementation&) = delete;

  ~Implementation() override {
    if (state_ != nullptr) std::erase(state_->listeners, this);
  }

  SnapshotWriter& get_writer() { return writer_; }
  bool is_invalid() const { return is_invalid_ || writer_.is_aborted(); }

  std::size_t get_backlog_bytes() const {
    std::size_t size_bytes = 0;
    for (const BacklogSegment& segment : backlog_) {
      size_bytes += segment.get_written_bytes() + segment.uncaptured_bytes;
    }
    return size_bytes;
  }

  std::size_t get_pending_bytes() const {
    return writer_.get_pending_bytes() + (writer_.is_complete() ? get_backlog_bytes() : 0);
  }

  std::string take_chunk() {
    if (std::optional<SnapshotSection> section = writer_.take_section()) {
      return std::move(section->effects);
    }
    if (!writer_.is_complete()) return {};
    for (;; backlog_.pop_front()) {
      std::string chunk = backlog_.front().take_chunk();
      if (!chunk.empty() || backlog_.size() == 1) return chunk;
    }
  }

  void before_value_change(const Value& value, const Effect& change) override {
    for (const BacklogSegment& segment : backlog_) {
      if (segment.capture && &segment.capture->get_value() == &value) {
        segment.capture->before_change(change);
      }
    }
  }

  void after_transaction(std::string_view effects) override {
    if (is_invalid()) return;
    exported_undo_sequence_ = state_->undo_log.get_end_sequence();
    EffectReader reader(effects);
    for (KeyedEffect next; reader.read_next(next);) export_effect(next);
    KEELKV_CHECK(reader.get_status().has_value());
    for (const std::string_view name : std::exchange(outdated_names_, {})) export_key(name);
  }

  void before_undo(std::uint64_t undo_sequence) override {
    if (undo_sequence < exported_undo_sequence_) is_invalid_ = true;
  }

  void detach() override {
    backlog_.clear();
    state_ = nullptr;
  }

 private:
  bool is_exported(std::size_t table) const {
    return table < kMetadataTable && slots_[table % kSlotCount];
  }

  // Returns whether the target has the current value of the key once it has applied the backlog.
  bool is_current_at_target(TableId table, std::string_view name) const {
    return is_exported(table) && (table >= kSlotCount || !outdated_names_.contains(name));
  }

  void export_effect(const KeyedEffect& keyed) {
    if (const auto* cleared = std::get_if<effect::ClearTables>(&keyed.effect)) {
      return export_cleared_tables(*cleared);
    }
    if (keyed.form == KeyForm::kNone) return;
    const bool has_key = is_current_at_target(keyed.table, keyed.name);
    // A script can rename or copy between slots, of which the target may have only one.
    if (const std::optional<std::string_view> source = find_source_name(keyed.effect)) {
      const TableId source_table = get_key_slot(*source);
      const bool has_source = is_current_at_target(source_table, *source);
      if (has_source != has_key && !reach_injection_point("bug_export_cross_slot_effect")) {
        if (has_key) {
          outdated_names_.insert(keyed.name);
        } else if (std::holds_alternative<effect::RenameFrom>(keyed.effect)) {
          backlog_.back().builder.write(source_table, *source, effect::DeleteKey{});
        }
        return;
      }
    }
    if (!has_key) return;
    std::visit(
        [&](const auto& effect) { backlog_.back().builder.write(keyed.table, keyed.name, effect); },
        keyed.effect);
  }

  void export_cleared_tables(const effect::ClearTables& cleared) {
    EffectWriter writer;
    writer.write_without_key(cleared);
    std::string filtered = filter_effects(writer.get_bytes(), slots_).value();
    if (filtered.empty()) return;
    BacklogSegment& segment = backlog_.back();
    segment.builder.finish_section();
    segment.queue.size_bytes += filtered.size();
    segment.queue.sections.push_back({.effects = std::move(filtered)});
  }

  // Replaces whatever the target has under `name` with the current state of that key.
  void export_key(std::string_view name) {
    const KeyLocation location = locate_key(name);
    const Entry* entry = state_->keyspace.find(location);
    if (entry == nullptr || !entry->is_compressed()) return export_entry(location, entry);
    Entry* const expanded = create_expanded_entry(*entry, state_->allocator);
    export_entry(location, expanded);
    state_->allocator.release(expanded);
  }

  void export_entry(const KeyLocation& location, const Entry* entry) {
    const auto write = [&](const auto& effect) {
      backlog_.back().builder.write(location.table, location.name, effect);
    };
    if (entry == nullptr) {
      write(effect::SetString{});  // DeleteKey needs a key that exists.
      write(effect::DeleteKey{});
      return;
    }
    if (entry->is_inline())
      return write(effect::SetString{entry->get_string(), entry->get_deadline()});
    Value& value = *entry->get_value();
    write(effect::CreateValue{value.get_type(), value.get_size()});
    if (entry->has_deadline()) write(effect::SetDeadline{entry->get_deadline()});
    if (value.get_memory_bytes() <= kMaxImmediateValueBytes.get() || value.get_size() == 0) {
      return value.visit_as_changes(write);
    }
    BacklogSegment& segment = backlog_.back();
    segment.capture = ValueCapture::create(location, value, state_->allocator, segment.builder);
    segment.uncaptured_bytes = value.get_memory_bytes();
    backlog_.emplace_back();
  }

  // It is null after detach().
  DatabaseState* state_;
  const SlotSet slots_;
  SnapshotWriter writer_;
  // New effects go to the last segment. It is empty only after detach().
  std::deque<BacklogSegment> backlog_ = std::deque<BacklogSegment>(1);
  // The exported keys that the current transaction has filled from a key that the target lacks.
  std::set<std::string_view> outdated_names_;
  // The undo records before this one belong to finished transactions.
  std::uint64_t exported_undo_sequence_;
  bool is_invalid_ = false;
};

SlotExporter::SlotExporter(Database& database, const SlotSet& slots)
    : implementation_(std::make_unique<Implementation>(database, slots)) {}

SlotExporter::~SlotExporter() = default;

void SlotExporter::run_step() { implementation_->get_writer().run_step(); }

bool SlotExporter::is_scan_complete() const { return implementation_->get_writer().is_complete(); }

std::size_t SlotExporter::get_pending_bytes() const { return implementation_->get_pending_bytes(); }

std::size_t SlotExporter::get_backlog_bytes() const { return implementation_->get_backlog_bytes(); }

std::string SlotExporter::take_chunk() { return implementation_->take_chunk(); }

bool SlotExporter::is_invalid() const { return implementation_->is_invalid(); }

}  // namespace keelkv::store
