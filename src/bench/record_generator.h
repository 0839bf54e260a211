// Generates game records that compress no better than public ones. journal/compression.md has the
// calibration.
#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <vector>

#include "bench/options.h"
#include "bench/random_generator.h"

namespace keelkv::bench {

// Returns `word_count` words of a game's vocabulary, joined by underscores.
std::string make_identifier(std::uint64_t seed, int word_count);

// A record's schema gives its fields and their distributions. Threads may share a generator.
class RecordGenerator {
 public:
  static constexpr std::size_t kSchemaCount = 16;

  explicit RecordGenerator(const DatasetOptions& options);

  // Appends the record that `seed` determines.
  void append_record(std::size_t schema_index, std::uint64_t seed, std::string& output) const;
  std::size_t get_mean_record_bytes(std::size_t schema_index) const {
    return schemas_[schema_index].mean_record_bytes;
  }

 private:
  // A field has either one of `encoded_values`, which include its name, or a unique value.
  struct SchemaField {
    std::vector<std::string> encoded_values;
    std::string encoded_name;
    bool is_unique_text = false;
    std::uint64_t min_number = 0;
    std::uint64_t number_count = 0;
  };

  struct Schema {
    std::vector<SchemaField> fields;
    std::size_t mean_record_bytes = 0;
  };

  SchemaField make_field(std::size_t field_number, RandomGenerator& random) const;
  void append_field(const SchemaField& field, RandomGenerator& random, std::string& output) const;
  void append_number(std::uint64_t number, std::string& output) const;
  void append_text(std::string_view text, std::string& output) const;

  RecordFormat format_;
  std::shared_ptr<const std::vector<std::string>> given_records_;
  std::array<Schema, kSchemaCount> schemas_;
};

}  // namespace keelkv::bench
