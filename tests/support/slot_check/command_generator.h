#pragma once

#include <random>

#include "support/slot_check/sequential_model.h"

namespace keelkv::slot_check {

struct CommandFamily;

// Generates the commands of one history: a few keys of one or two types, with a few elements each.
// No reply depends on the order of a hash table or on a relative time.
//
// Each shard of a transaction reads its own clock, but the model has one. Among keys of several
// slots, only the first therefore gets deadlines that pass during the history, from requests that
// name no other key, and is not copied. All other deadlines are far in the past or the future.
class CommandGenerator {
 public:
  // `model` builds the payloads of RESTORE, and `deadlines` receives each deadline that is
  // generated.
  CommandGenerator(std::uint64_t seed, std::vector<std::string> key_names, SequentialModel& model,
                   std::set<UnixMilliseconds>& deadlines);

  std::size_t get_key_count() const { return key_names_.size(); }
  bool has_several_slots() const { return has_several_slots_; }

  Command generate_read();
  // Most writes change only the key at `key_index`.
  Command generate_write(std::size_t key_index, UnixMilliseconds now_ms);
  // Returns a command that sets a near deadline, and must be a request of its own. Precondition:
  // has_expiring_key().
  Command generate_deadline_write(UnixMilliseconds now_ms);
  bool has_expiring_key() const { return has_expiring_key_; }
  // Returns commands that copy a value whose changes have not been merged into its shared base.
  std::vector<Command> generate_copy_of_changed_value(UnixMilliseconds now_ms);
  // Returns commands that restore a value, whose fields may have expired, and then use it.
  std::vector<Command> generate_use_of_restored_value(UnixMilliseconds now_ms);
  bool has_field_deadlines() const;
  // Returns commands that read the whole value and the deadline of a key.
  std::vector<Command> make_full_read(std::size_t key_index);
  Command make_value_read(std::size_t key_index);
  const std::string& get_key_name(std::size_t key_index) const;

 private:
  std::size_t draw_index(std::size_t count) { return random_() % count; }
  const CommandFamily& draw_family() { return *families_[draw_index(families_.size())]; }
  Command expand_any(const std::vector<std::string_view>& patterns, std::size_t key_index);
  Command expand_pattern(std::string_view pattern, std::size_t key_index);
  std::string expand_word(std::string_view word, std::size_t key_index);
  UnixMilliseconds draw_deadline();
  std::string generate_payload();

  std::mt19937_64 random_;
  const std::vector<std::string> key_names_;
  const bool has_several_slots_;
  SequentialModel& model_;
  std::set<UnixMilliseconds>& deadlines_;
  std::vector<const CommandFamily*> families_;
  bool has_expiring_key_ = false;
  bool has_near_deadlines_ = !has_several_slots_;
  UnixMilliseconds now_ms_ = 0;
  std::uint64_t unique_count_ = 0;
};

}  // namespace keelkv::slot_check
