// Reads the settings of one TOML table into fields, with errors that name the file and the line.
#pragma once

#include <toml++/toml.h>

#include <concepts>
#include <filesystem>
#include <functional>
#include <initializer_list>
#include <limits>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/clock.h"
#include "base/result.h"

namespace keelkv::config {

// A read leaves its field unchanged if the key is absent. The first error is kept, so callers
// read every setting and then check the result of finish() once.
class TableReader {
 public:
  // `title` names the table in messages, for example "[log]".
  TableReader(const toml::table& table, std::string title, std::filesystem::path file);

  void require_keys(std::initializer_list<std::string_view> keys);

  void read_string(std::string_view key, std::string& field);
  // Accepts 1 to 64 letters, digits, '.', '_' and '-', beginning with a letter or a digit.
  void read_identifier(std::string_view key, std::string& field);
  void read_host(std::string_view key, std::string& field);
  // Accepts "HOST:PORT" and an empty string.
  void read_address(std::string_view key, std::string& field);
  void read_path(std::string_view key, std::filesystem::path& field);
  void read_boolean(std::string_view key, bool& field);
  void read_number(std::string_view key, double& field, double minimum, double maximum);
  void read_duration(std::string_view key, Duration& field, Duration minimum);
  // Accepts a string with a unit, or an integer number of bytes.
  void read_byte_count(std::string_view key, std::uint64_t& field, std::uint64_t minimum);

  template <std::unsigned_integral T>
  void read_integer(std::string_view key, T& field, std::uint64_t minimum,
                    std::uint64_t maximum = std::numeric_limits<T>::max()) {
    if (const auto value = find_integer(key, minimum, maximum)) field = static_cast<T>(*value);
  }

  // Matches the names in `choices` in any letter case.
  template <typename T>
  void read_choice(std::string_view key, T& field,
                   std::initializer_list<std::pair<std::string_view, T>> choices) {
    std::vector<std::string_view> names;
    for (const auto& choice : choices) names.push_back(choice.first);
    if (const auto index = find_choice(key, names)) field = choices.begin()[*index].second;
  }

  // Calls `read` for the table `key`, or for each table of the array `key`.
  using ReadTable = std::function<void(TableReader& reader)>;
  void read_table(std::string_view key, std::string title, const ReadTable& read);
  void read_table_array(std::string_view key, const ReadTable& read);

  // Keeps finish() from reporting unread keys, for when an error hides which keys are valid.
  void ignore_unread_keys();

  // Records an error at the line of `key`, or of the table if `key` is absent.
  void reject(std::string_view key, std::string_view cause);

  // Returns the first error. A key that no read asked for is an error too, and takes precedence
  // over a missing key because it is usually that key, misspelled.
  Status finish();

 private:
  const toml::node* find_node(std::string_view key);
  std::optional<std::string> find_string(std::string_view key, std::string_view example);
  std::optional<std::uint64_t> find_integer(std::string_view key, std::uint64_t minimum,
                                            std::uint64_t maximum);
  std::optional<std::size_t> find_choice(std::string_view key,
                                         const std::vector<std::string_view>& names);
  void read_child(const toml::table& table, std::string title, const ReadTable& read);
  std::unexpected<Error> make_located_error(std::string_view key, std::string_view cause) const;

  const toml::table& table_;
  std::string title_;
  std::filesystem::path file_;
  std::vector<std::string_view> known_keys_;
  std::vector<std::string_view> missing_keys_;
  Status status_;
};

}  // namespace keelkv::config
