#include "store/snapshot/slot_exporter.h"

#include "store/database_state.h"
#include "store/snapshot/snapshot_writer.h"

namespace keelkv::store {
namespace {

// The target applies a chunk without interruption, in about half a millisecond.
constexpr std::size_t kChunkBytes = 16 * kKiB;
constexpr std::size_t kMaxTailBytes = 1 * kGiB;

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

  std::size_t get_pending_bytes() const {
    return writer_.get_pending_bytes() + (writer_.is_complete() ? tail_bytes_ : 0);
  }

  std::string take_chunk() {
    if (std::optional<SnapshotSection> section = writer_.take_section()) {
      return std::move(section->effects);
    }
    if (!writer_.is_complete() || tail_.empty()) return {};
    std::string chunk = std::move(tail_.front());
    tail_.pop_front();
    tail_bytes_ -= chunk.size();
    return chunk;
  }

  void after_transaction(std::string_view effects) override {
    if (is_invalid()) return;
    exported_undo_sequence_ = state_->undo_log.get_end_sequence();
    const std::string filtered = filter_effects(effects, slots_).value();
    if (filtered.empty()) return;
    if (tail_.empty() || tail_.back().size() + filtered.size() > kChunkBytes) tail_.emplace_back();
    tail_.back() += filtered;
    tail_bytes_ += filtered.size();
    is_invalid_ = tail_bytes_ > kMaxTailBytes;
  }

  void before_undo(std::uint64_t undo_sequence) override {
    if (undo_sequence < exported_undo_sequence_) is_invalid_ = true;
  }

  void detach() override { state_ = nullptr; }

 private:
  // Null after detach().
  DatabaseState* state_;
  const SlotSet slots_;
  SnapshotWriter writer_;
  std::deque<std::string> tail_;
  std::size_t tail_bytes_ = 0;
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

std::string SlotExporter::take_chunk() { return implementation_->take_chunk(); }

bool SlotExporter::is_invalid() const { return implementation_->is_invalid(); }

}  // namespace keelkv::store
