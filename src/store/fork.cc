#include "store/fork.h"

#include <set>

#include "base/check.h"
#include "store/database_state.h"
#include "store/effect_applier.h"
#include "store/key_expirer.h"
#include "store/snapshot/value_capture.h"
#include "store/value_stream.h"

namespace keelkv::store {

class Fork::Implementation final : public MutationListener {
 public:
  Implementation(Database& origin, std::span<const KeyName> keys, std::size_t fragment_bytes)
      : time_bounds_(origin.transaction_.time_),
        options_{.mode = origin.transaction_.is_read_only() ? TransactionMode::kReplica
                                                            : TransactionMode::kLatest,
                 .now_ms = origin.transaction_.now_ms_,
                 .lsn = 1,
                 .time_bounds = &time_bounds_},
        keys_(keys.begin(), keys.end()),
        stream_(keys_, fragment_bytes),
        output_(0, fragment_bytes, sections_) {
    for (const KeyName& key : keys_) share_key(origin.get_state(), key.locate());
    state_.listeners.push_back(this);
    state_.is_fork = true;
    state_.value_stream = &stream_;
    state_.expiry_watermark = origin.get_expiry_watermark();
  }

  Implementation(const Implementation&) = delete;
  Implementation& operator=(const Implementation&) = delete;
  ~Implementation() override { state_.listeners.clear(); }

  Database& get_database() { return database_; }
  const std::set<KeyName>& get_changed_keys() const { return changed_keys_; }
  ValueStream& get_stream() { return stream_; }
  std::size_t get_built_bytes() const { return built_bytes_; }

  Transaction& begin_transaction() { return database_.begin(options_); }

  bool finish_transaction() {
    const TransactionResult result = database_.transaction_.finish();
    effects_ = result.effects;
    read_effects_from(0);
    built_bytes_ = stream_.get_memory_bytes();
    for (const DeferredValue& deferred : state_.deferred_values)
      built_bytes_ += deferred.value->get_memory_bytes();
    return result.wait_reason == WaitReason::kNone;
  }

  Status apply_fragment(const Fragment& fragment) {
    Status status = fragment.kind == Fragment::Kind::kEffects
                        ? database_.apply_record(fragment.effects)
                        : load_section(fragment.effects);
    // The temporary keys of streamed values stay in the fork.
    std::erase_if(changed_keys_, [&](const KeyName& key) { return !keys_.contains(key); });
    last_changed_key_ = nullptr;
    return status;
  }

  // After the streamed values, the effects alternate with the deferred values. No fragment has
  // parts of two of these.
  std::optional<Fragment> take_fragment() {
    if (std::optional<std::string> section = stream_.take_section()) {
      return Fragment{Fragment::Kind::kSection, *std::move(section)};
    }
    while (sections_.sections.empty()) {
      section_kind_ = capture_ ? Fragment::Kind::kSection : Fragment::Kind::kEffects;
      if (capture_) {
        advance_capture();
      } else if (reader_.read_next(effect_)) {
        copy_effect();
      } else if (output_.get_unfinished_bytes() > 0) {
        output_.finish_section();
      } else if (!start_capture()) {
        break;
      }
    }
    if (sections_.sections.empty()) return std::nullopt;
    Fragment fragment{section_kind_, std::move(sections_.sections.front().effects)};
    sections_.sections.pop_front();
    return fragment;
  }

  void before_key_change(const KeyLocation& location, const Entry* /*entry*/) override {
    if (last_changed_key_ == nullptr || last_changed_key_->table != location.table ||
        last_changed_key_->name != location.name) {
      last_changed_key_ =
          &*changed_keys_.insert({location.table, std::string(location.name)}).first;
    }
  }
  void before_undo(std::uint64_t /*undo_sequence*/) override {}
  void detach() override {}

 private:
  void share_key(DatabaseState& origin, const KeyLocation& location) {
    const Entry* entry = origin.keyspace.find(location);
    if (entry == nullptr) return;
    state_.replace_entry(
        location, nullptr,
        state_.allocator.copy_entry(location.name, *entry, Value::SharingPurpose::kFrozenView));
    if (!entry->is_inline()) origin.layer_merger.add_value(*entry->get_value());
  }

  Status load_section(std::string_view effects) {
    built_bytes_ -= database_.get_memory_bytes();
    Status status = database_.load_snapshot_section(effects);
    built_bytes_ += database_.get_memory_bytes();
    return status;
  }

  // Reads up to the position of the next deferred value.
  void read_effects_from(std::size_t offset) {
    const std::size_t end_offset = next_value_index_ < state_.deferred_values.size()
                                       ? state_.deferred_values[next_value_index_].effects_offset
                                       : effects_.size();
    reader_ = EffectReader(effects_.substr(offset, end_offset - offset));
  }

  void copy_effect() {
    KEELKV_CHECK(effect_.form != KeyForm::kNone, "a fork has logged opcode {}, which has no key",
                 effect_.effect.index());
    std::visit([this](const auto& effect) { output_.write(effect_.table, effect_.name, effect); },
               effect_.effect);
  }

  // Returns false if no deferred value is left.
  bool start_capture() {
    if (next_value_index_ == state_.deferred_values.size()) return false;
    DeferredValue& deferred = state_.deferred_values[next_value_index_++];
    // Only a section may reserve memory for all elements.
    output_.write(deferred.key.table, deferred.key.name,
                  effect::CreateValue{deferred.value->get_type(), deferred.value->get_size()});
    capture_ = ValueCapture::create(deferred.key.locate(),
                                    state_.allocator.adopt(std::move(deferred.value)),
                                    state_.allocator, output_);
    read_effects_from(deferred.effects_offset);
    return true;
  }

  void advance_capture() {
    if (!capture_->run_step()) return;
    capture_.reset();
    output_.finish_section();
  }

  Database database_;
  DatabaseState& state_ = database_.get_state();
  const TimeBounds time_bounds_;
  const TransactionOptions options_;
  const std::set<KeyName> keys_;
  ValueStream stream_;
  std::size_t built_bytes_ = 0;
  std::set<KeyName> changed_keys_;
  const KeyName* last_changed_key_ = nullptr;

  std::string_view effects_;
  EffectReader reader_{{}};
  KeyedEffect effect_;
  std::size_t next_value_index_ = 0;
  SectionQueue sections_;
  Fragment::Kind section_kind_ = Fragment::Kind::kEffects;
  SectionBuilder output_;
  std::unique_ptr<ValueCapture> capture_;
};

Fork::Fork(Database& origin, std::span<const KeyName> keys, std::size_t fragment_bytes)
    : implementation_(std::make_unique<Implementation>(origin, keys, fragment_bytes)) {}

Fork::~Fork() = default;

bool Fork::is_cheap(Database& origin, std::span<const KeyName> keys) {
  return std::ranges::all_of(keys, [&](const KeyName& key) {
    const Entry* entry = origin.get_state().keyspace.find(key.locate());
    return entry == nullptr || entry->is_inline() ||
           entry->get_value()->get_excess_change_bytes() == 0;
  });
}

bool Fork::can_share_keys(Database& origin, std::span<const KeyName> keys) {
  constexpr std::size_t kMaxCopiedBytes = 2 * kMiB;
  std::size_t copied_bytes = 0;
  for (const KeyName& key : keys) {
    const Entry* entry = origin.get_state().keyspace.find(key.locate());
    if (entry != nullptr && entry->is_compressed()) copied_bytes += entry->get_size_bytes();
  }
  return copied_bytes <= kMaxCopiedBytes;
}

Transaction& Fork::begin_transaction() { return implementation_->begin_transaction(); }

bool Fork::finish_transaction() { return implementation_->finish_transaction(); }

void Fork::log_passed_deadlines(Transaction& commit) const {
  const Transaction& finished = implementation_->get_database().transaction_;
  const UnixMilliseconds watermark = commit.state_.expiry_watermark;
  if (finished.has_observed_passed_deadline() && finished.latest_passed_deadline_ >= watermark &&
      finished.time_.passed_before_ms > watermark) {
    KeyExpirer(commit).set_expiry_watermark(finished.time_.passed_before_ms);
  }
}

std::optional<Fragment> Fork::take_fragment() { return implementation_->take_fragment(); }

std::size_t Fork::get_streamed_count() const {
  return implementation_->get_stream().get_section_count();
}

void Fork::abandon_fragments() { implementation_->get_stream().close(); }

Status Fork::apply_fragment(const Fragment& fragment) {
  return implementation_->apply_fragment(fragment);
}

std::vector<KeyName> Fork::list_changed_keys() const {
  const std::set<KeyName>& keys = implementation_->get_changed_keys();
  return {keys.begin(), keys.end()};
}

std::size_t Fork::get_built_bytes() const { return implementation_->get_built_bytes(); }

StagedChanges::StagedChanges(Database& origin, Fork& fork) : origin_(origin) {
  DatabaseState& state = origin.get_state();
  const Keyspace& fork_keyspace = fork.implementation_->get_database().get_state().keyspace;
  std::vector<KeyName> keys = fork.list_changed_keys();
  // The commit frees these. After a RENAME, a value continues that of another key.
  std::vector<const Value*> old_values;
  for (const KeyName& key : keys) {
    const Entry* const entry = state.keyspace.find(key.locate());
    if (entry != nullptr && !entry->is_inline()) old_values.push_back(entry->get_value());
  }
  for (KeyName& key : keys) {
    Entry* entry = fork_keyspace.find(key.locate());
    if (entry != nullptr && entry->is_inline()) {
      entry = state.allocator.share_entry(key.name, *entry, entry->get_deadline());
    } else if (entry != nullptr) {
      Value& value = state.allocator.adopt(entry->get_value()->take_contents());
      entry = state.allocator.create_entry(key.name, value, entry->get_deadline());
      state.layer_merger.add_value(value);
      const auto old_value = std::ranges::find_if(old_values, [&](const Value* candidate) {
        return state.allocator.discount_common_base(*candidate, value);
      });
      if (old_value != old_values.end()) old_values.erase(old_value);
    }
    changes_.push_back({std::move(key), entry});
  }
}

StagedChanges::~StagedChanges() {
  for (const Change& change : changes_) {
    if (change.entry != nullptr) origin_.get_state().allocator.release(change.entry);
  }
}

void StagedChanges::install(Transaction& transaction) const {
  for (const Change& change : changes_)
    transaction.install_entry(change.key.locate(), change.entry);
}

void StagedChanges::install_committed() const {
  Transaction& transaction = origin_.begin({});
  EffectApplier(transaction).begin_replay();
  install(transaction);
}

}  // namespace keelkv::store
