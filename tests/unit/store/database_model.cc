#include "unit/store/database_model.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <limits>

#include "store/value.h"

namespace keelkv::store {
namespace {

bool is_hidden(std::string_view name) {
  return name.starts_with("token") || name.starts_with("metadata");
}

bool is_empty_container(const ModelValue& value) {
  return value.type != ValueType::kString && value.type != ValueType::kStream &&
         value.fields.empty() && value.members.empty() && value.scores.empty() &&
         value.elements.empty();
}

}  // namespace

std::vector<std::pair<double, std::string>> ModelValue::get_ranked_members() const {
  std::vector<std::pair<double, std::string>> ranked;
  ranked.reserve(scores.size());
  for (const auto& [member, score] : scores) ranked.emplace_back(score, member);
  std::sort(ranked.begin(), ranked.end());
  return ranked;
}

Key open_model_key(Transaction& transaction, const std::string& name) {
  if (name.starts_with("token")) return transaction.open_token(get_key_slot(name), name);
  return name.starts_with("metadata") ? transaction.open_metadata(name) : transaction.open(name);
}

ModelValue read_model_value(const Key& key) {
  ModelValue value{.type = key.get_type(),
                   .deadline = key.get_deadline(),
                   .bytes = std::string(key.get_string())};
  if (const Hash* hash = key.get_hash()) {
    hash->for_each([&](const HashField& field) {
      value.fields[std::string(field.name)] = {std::string(field.value), field.deadline_ms};
    });
  } else if (const Set* set = key.get_set()) {
    set->for_each([&](std::string_view member) { value.members.emplace(member); });
  } else if (const List* list = key.get_list()) {
    list->visit_forward(0, [&](std::string_view element) {
      value.elements.emplace_back(element);
      return true;
    });
  } else if (const SortedSet* scores = key.get_stream() ? key.get_stream() : key.get_sorted_set()) {
    scores->visit_forward(0, [&](const ScoredMember& scored) {
      value.scores.emplace(scored.member, scored.score);
      return true;
    });
  }
  return value;
}

RandomWorkload::RandomWorkload(std::uint64_t seed, const WorkloadOptions& options)
    : random_(seed), options_(options), names_{"token{0}", "token{1}", "metadata"} {
  for (std::size_t index = 0; index < options.key_count; ++index) {
    names_.push_back(fmt::format("{{{}}}key{}", index % 3, index));
  }
}

Model RandomWorkload::read_all(Database& database) const {
  Model model;
  Transaction& transaction = database.begin({.mode = TransactionMode::kReplica});
  for (const std::string& name : names_) {
    const Key key = open_model_key(transaction, name);
    if (key.exists()) model[name] = read_model_value(key);
  }
  std::ignore = transaction.finish();
  return model;
}

std::string RandomWorkload::draw_member() {
  return fmt::format("m{}", draw(options_.member_count));
}

std::string RandomWorkload::draw_bytes() {
  std::string bytes(draw(40) == 0 ? draw(6000) : draw(12), '\0');
  for (char& byte : bytes) byte = static_cast<char>(random_());
  return bytes;
}

double RandomWorkload::draw_score() {
  if (draw(30) == 0) return std::numeric_limits<double>::infinity() * (draw(2) == 0 ? 1 : -1);
  return (static_cast<double>(draw(options_.member_count)) - 5) / 2;
}

UnixMilliseconds RandomWorkload::draw_deadline(UnixMilliseconds now_ms) {
  return draw(100) < options_.replacement_percent ? now_ms + 1 + draw(60) : kNoDeadline;
}

Key RandomWorkload::open(Transaction& transaction, Model& model, const std::string& name,
                         bool needs_value) {
  const auto is_expired = [&](UnixMilliseconds deadline) {
    return deadline != kNoDeadline && deadline < transaction.get_now_ms();
  };
  if (const auto found = model.find(name); found != model.end()) {
    std::erase_if(found->second.fields,
                  [&](const auto& field) { return is_expired(field.second.deadline); });
    if (is_expired(found->second.deadline) || is_empty_container(found->second)) model.erase(found);
  }
  return needs_value || is_hidden(name) ? open_model_key(transaction, name)
                                        : transaction.open_without_value(name);
}

void RandomWorkload::write(Transaction& transaction, Model& model) {
  const std::string& name = names_[draw(names_.size())];
  if (draw(100) < options_.replacement_percent) {
    replace_key(transaction, model, name);
    return;
  }
  Key key = open(transaction, model, name);
  ModelValue& value = model[name];
  if (value.type == ValueType::kNone) {
    value.type = static_cast<ValueType>(1 + draw(6));
    if (value.type == ValueType::kStream) transaction.create_stream(key);
    if (value.type != ValueType::kString && draw(2) == 0) put_container(transaction, key, value);
  }
  switch (value.type) {
    case ValueType::kString:
      change_string(transaction, key, value);
      break;
    case ValueType::kHash:
      change_hash(transaction, key, value);
      break;
    case ValueType::kSet:
      change_set(transaction, key, value);
      break;
    case ValueType::kList:
      change_list(transaction, key, value);
      break;
    default:
      change_scores(transaction, key, value);
  }
  if (is_empty_container(value)) model.erase(name);
  EXPECT_EQ(key.exists(), model.contains(name));
}

void RandomWorkload::replace_key(Transaction& transaction, Model& model, const std::string& name) {
  Key key = open(transaction, model, name, /*needs_value=*/false);
  const UnixMilliseconds deadline = draw_deadline(transaction.get_now_ms());
  const std::size_t choice = draw(100);
  if (choice < 25) {
    model[name] = {.type = ValueType::kString, .deadline = deadline, .bytes = draw_bytes()};
    transaction.set_string(key, model[name].bytes, deadline);
  } else if (choice < 40) {
    EXPECT_EQ(transaction.delete_key(key), model.erase(name) == 1);
  } else if (choice < 80) {
    transaction.set_deadline(key, deadline);
    if (model.contains(name)) model[name].deadline = deadline;
  } else if (choice < 98 || !options_.clears_tables) {
    move_key(transaction, model, name);
  } else if (choice == 98) {
    transaction.delete_all_keys();
    std::erase_if(model, [](const auto& entry) { return !is_hidden(entry.first); });
  } else {
    const Slot slot = get_key_slot(name);
    transaction.delete_slots({slot, slot});
    std::erase_if(model, [&](const auto& entry) {
      return entry.first != "metadata" && get_key_slot(entry.first) == slot;
    });
  }
}

void RandomWorkload::move_key(Transaction& transaction, Model& model, const std::string& name) {
  const std::string& other_name = names_[draw(names_.size())];
  if (is_hidden(name) || is_hidden(other_name) || name == other_name ||
      get_key_slot(name) != get_key_slot(other_name) || !model.contains(name)) {
    return;
  }
  Key source = open(transaction, model, name, /*needs_value=*/false);
  Key destination = open(transaction, model, other_name, /*needs_value=*/false);
  model[other_name] = model[name];
  if (draw(3) == 0) {
    transaction.copy_key(source, destination);
  } else {
    transaction.rename_key(source, destination);
    model.erase(name);
  }
}

void RandomWorkload::put_container(Transaction& transaction, Key& key, ModelValue& value) {
  Hash hash;
  Set set;
  List list;
  SortedSet scores;
  for (std::size_t count = 1 + draw(options_.bulk_size); count > 0; --count) {
    const std::string member = draw_member();
    if (value.type == ValueType::kHash) {
      hash.set({member, (value.fields[member] = {draw_member()}).value});
    } else if (value.type == ValueType::kSet) {
      set.insert(*value.members.insert(member).first);
    } else if (value.type == ValueType::kList) {
      list.push_back(value.elements.emplace_back(member));
    } else {
      scores.set(member, value.scores[member] = draw_score());
    }
  }
  value.deadline = draw_deadline(transaction.get_now_ms());
  if (value.type == ValueType::kHash) {
    transaction.put_hash(key, std::move(hash), value.deadline);
  } else if (value.type == ValueType::kSet) {
    transaction.put_set(key, std::move(set), value.deadline);
  } else if (value.type == ValueType::kList) {
    transaction.put_list(key, std::move(list), value.deadline);
  } else if (value.type == ValueType::kSortedSet && value.deadline == kNoDeadline) {
    transaction.build_sorted_set(key, scores.size(),
                                 [&](SortedSet::Visitor visit) { scores.visit_forward(0, visit); });
  } else if (value.type == ValueType::kSortedSet) {
    transaction.put_sorted_set(key, std::move(scores), value.deadline);
  } else {
    transaction.put_stream(key, std::move(scores), value.deadline);
  }
}

void RandomWorkload::change_string(Transaction& transaction, Key& key, ModelValue& value) {
  const std::size_t offset =
      draw(value.bytes.size() + (draw(8) == 0 ? 100 * options_.bulk_size : 5));
  const bool is_self_copy = draw(4) == 0;
  const std::string bytes = is_self_copy ? value.bytes.substr(0, 100) : draw_bytes();
  transaction.write_string_range(key, offset,
                                 is_self_copy ? key.get_string().substr(0, 100) : bytes);
  value.bytes.resize(std::max(value.bytes.size(), offset + bytes.size()));
  value.bytes.replace(offset, bytes.size(), bytes);
}

void RandomWorkload::change_hash(Transaction& transaction, Key& key, ModelValue& value) {
  const std::string field = draw_member();
  const UnixMilliseconds deadline = draw(3) == 0 ? draw_deadline(transaction.get_now_ms()) : 0;
  const bool existed = value.fields.contains(field);
  const std::size_t choice = draw(4);
  if (choice == 0) {
    EXPECT_EQ(transaction.delete_field(key, field), existed);
    value.fields.erase(field);
  } else if (choice == 1) {
    EXPECT_EQ(transaction.set_field_deadline(key, field, deadline), existed);
    if (existed) value.fields[field].deadline = deadline;
  } else {
    value.fields[field] = {draw_bytes(), deadline};
    EXPECT_EQ(transaction.set_field(key, field, value.fields[field].value, deadline), !existed);
  }
}

void RandomWorkload::change_set(Transaction& transaction, Key& key, ModelValue& value) {
  const std::string member = draw_member();
  if (draw(2) == 0) {
    EXPECT_EQ(transaction.remove_member(key, member), value.members.erase(member) == 1);
  } else {
    EXPECT_EQ(transaction.add_member(key, member), value.members.insert(member).second);
  }
}

void RandomWorkload::change_scores(Transaction& transaction, Key& key, ModelValue& value) {
  const std::string member = draw_member();
  const std::size_t choice = draw(12);
  if (choice == 0) {
    const auto ranked = value.get_ranked_members();
    const std::size_t first_rank = draw(ranked.size() + 1);
    const std::size_t count = draw(ranked.size() - first_rank + 1) / (1 + draw(8));
    transaction.remove_ranks(key, first_rank, count);
    for (std::size_t index = 0; index < count; ++index)
      value.scores.erase(ranked[first_rank + index].second);
  } else if (choice < 4) {
    EXPECT_EQ(transaction.remove_score(key, member), value.scores.erase(member) == 1);
  } else {
    const double score = draw_score();
    std::optional<double> expected;
    if (value.scores.contains(member)) expected = value.scores[member];
    EXPECT_EQ(transaction.set_score(key, member, score), expected);
    value.scores[member] = score;
  }
}

void RandomWorkload::change_list(Transaction& transaction, Key& key, ModelValue& value) {
  std::deque<std::string>& elements = value.elements;
  const std::string element = draw_bytes();
  const std::size_t index = draw(elements.size() + 1);
  const std::size_t choice = draw(6);
  if (choice == 0) {
    transaction.push_element(key, ListEnd::kFront, element);
    elements.push_front(element);
  } else if (choice == 1) {
    transaction.push_element(key, ListEnd::kBack, element);
    elements.push_back(element);
  } else if (choice == 2 && index < elements.size()) {
    transaction.set_element(key, index, element);
    elements[index] = element;
  } else if (choice == 3) {
    const std::size_t count = draw(elements.size() - index + 1) / (1 + draw(8));
    transaction.remove_elements(key, index, count);
    elements.erase(elements.begin() + index, elements.begin() + index + count);
  } else {
    transaction.insert_element(key, index, element);
    elements.insert(elements.begin() + index, element);
  }
}

}  // namespace keelkv::store
