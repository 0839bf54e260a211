#pragma once

#include <deque>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "store/effects.h"
#include "store/record_limit.h"

namespace keelkv::store {

// A large list is written in runs of adjacent elements, in any order. An InsertElement has only the
// index among the elements written so far, so this tells a SnapshotVerifier where a run belongs. It
// is not stored.
struct ListRunStart {
  std::size_t insertion_index = 0;  // This many InsertElement effects precede it in its section.
  std::size_t final_index = 0;
};

// Represents a part of a snapshot. Its effects concern only the tables of one partition, so
// partitions load in parallel.
struct SnapshotSection {
  std::size_t partition = 0;
  std::string effects;
  std::vector<ListRunStart> run_starts = {};
};

// Represents the finished sections of all partitions, in the order in which they were finished.
struct SectionQueue {
  std::deque<SnapshotSection> sections;
  std::size_t size_bytes = 0;
};

// Cuts the effects of one partition into sections.
class SectionBuilder {
 public:
  SectionBuilder(std::size_t partition, std::size_t section_bytes, SectionQueue& queue)
      : partition_(partition), section_bytes_(section_bytes), queue_(queue) {}

  template <typename AnyEffect>
  void write(TableId table, std::string_view name, const AnyEffect& effect) {
    if (writer_.get_size() >= section_bytes_ && !writer_.is_previous_key(table, name)) {
      finish_section();
    }
    writer_.write(table, name, effect);
    if constexpr (std::is_same_v<AnyEffect, effect::InsertElement>) {
      if (run_index_) run_starts_.push_back({insertion_count_, *std::exchange(run_index_, {})});
      ++insertion_count_;
    }
    // Each section repeats the name, so a long name must not get a section for every element.
    const std::size_t name_bytes = name.size() + std::min(name.size(), kMaxBytesBesideElement / 2);
    if (writer_.get_size() < section_bytes_ + name_bytes) return;
    finish_section();
    writer_.reserve(section_bytes_ + section_bytes_ / 8);
  }

  void write(const effect::ReserveTable& reservation) { writer_.write_without_key(reservation); }
  void write(const effect::DefineDictionary& definition) { writer_.write_without_key(definition); }

  // The next InsertElement has `final_index` in the complete list.
  void begin_list_run(std::size_t final_index) { run_index_ = final_index; }

  std::size_t get_unfinished_bytes() const { return writer_.get_size(); }

  void finish_section() {
    if (writer_.get_size() == 0) return;
    queue_.size_bytes += writer_.get_size();
    queue_.sections.push_back({partition_, writer_.take_bytes(), std::exchange(run_starts_, {})});
    insertion_count_ = 0;
  }

 private:
  std::size_t partition_;
  std::size_t section_bytes_;
  SectionQueue& queue_;
  EffectWriter writer_;
  std::optional<std::size_t> run_index_;
  std::size_t insertion_count_ = 0;
  std::vector<ListRunStart> run_starts_;
};

}  // namespace keelkv::store
