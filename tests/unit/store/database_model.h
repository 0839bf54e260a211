// A plain model of a Database, and random writes that are applied to both.
#pragma once

#include <deque>
#include <map>
#include <random>
#include <set>
#include <string>
#include <vector>

#include "store/database.h"

namespace keelkv::store {

struct ModelField {
  std::string value;
  UnixMilliseconds deadline = kNoDeadline;

  bool operator==(const ModelField&) const = default;
};

struct ModelValue {
  ValueType type = ValueType::kNone;
  UnixMilliseconds deadline = kNoDeadline;
  std::string bytes;
  std::map<std::string, ModelField> fields;
  std::set<std::string> members;
  std::map<std::string, double> scores;
  std::deque<std::string> elements;

  std::vector<std::pair<double, std::string>> get_ranked_members() const;
  bool operator==(const ModelValue&) const = default;
};

// Names that begin with "token" or "metadata" stand for keys of those hidden keyspaces.
using Model = std::map<std::string, ModelValue>;

Key open_model_key(Transaction& transaction, const std::string& name);
ModelValue read_model_value(const Key& key);

struct WorkloadOptions {
  std::size_t key_count = 12;
  std::size_t member_count = 20;
  // This is the size of the containers that put_hash() and its siblings store.
  std::size_t bulk_size = 30;
  bool clears_tables = true;
  // This percentage of the writes may replace or delete a whole key.
  std::size_t replacement_percent = 30;
};

class RandomWorkload {
 public:
  RandomWorkload(std::uint64_t seed, const WorkloadOptions& options);

  std::size_t draw(std::size_t bound) { return random_() % bound; }
  std::string draw_member();
  const std::vector<std::string>& get_names() const { return names_; }

  // Executes one random primitive on `transaction` and on `model`.
  void write(Transaction& transaction, Model& model);
  // Reads every key that the workload can write, without expiring any.
  Model read_all(Database& database) const;

 private:
  std::string draw_bytes();
  double draw_score();
  UnixMilliseconds draw_deadline(UnixMilliseconds now_ms);
  Key open(Transaction& transaction, Model& model, const std::string& name,
           bool needs_value = true);

  void replace_key(Transaction& transaction, Model& model, const std::string& name);
  void move_key(Transaction& transaction, Model& model, const std::string& name);
  void put_container(Transaction& transaction, Key& key, ModelValue& value);
  void change_string(Transaction& transaction, Key& key, ModelValue& value);
  void change_hash(Transaction& transaction, Key& key, ModelValue& value);
  void change_set(Transaction& transaction, Key& key, ModelValue& value);
  void change_scores(Transaction& transaction, Key& key, ModelValue& value);
  void change_list(Transaction& transaction, Key& key, ModelValue& value);

  std::mt19937_64 random_;
  WorkloadOptions options_;
  std::vector<std::string> names_;
};

}  // namespace keelkv::store
