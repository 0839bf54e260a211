#include "config/table_reader.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <boost/algorithm/string.hpp>
#include <cctype>

#include "config/quantity.h"
#include "io/endpoint.h"

namespace keelkv::config {
namespace {

constexpr std::size_t kMaxIdentifierLength = 64;
constexpr std::size_t kMaxHostLength = 253;

bool is_word(std::string_view text, std::string_view punctuation, std::size_t max_length) {
  const auto is_allowed = [punctuation](unsigned char character) {
    return std::isalnum(character) != 0 || punctuation.contains(static_cast<char>(character));
  };
  return !text.empty() && text.size() <= max_length && std::ranges::all_of(text, is_allowed);
}

}  // namespace

TableReader::TableReader(const toml::table& table, std::string title, std::filesystem::path file)
    : table_(table), title_(std::move(title)), file_(std::move(file)) {}

void TableReader::require_keys(std::initializer_list<std::string_view> keys) {
  for (const std::string_view key : keys) {
    if (!table_.contains(key)) missing_keys_.push_back(key);
  }
}

void TableReader::read_string(std::string_view key, std::string& field) {
  if (auto text = find_string(key, "text")) field = std::move(*text);
}

void TableReader::read_identifier(std::string_view key, std::string& field) {
  auto text = find_string(key, "a1");
  if (!text) return;
  if (!is_word(*text, "._-", kMaxIdentifierLength) || !is_word(text->substr(0, 1), "", 1)) {
    return reject(key, fmt::format("{:?} must be 1 to {} letters, digits, '.', '_' or '-', and "
                                   "begin with a letter or a digit",
                                   *text, kMaxIdentifierLength));
  }
  field = std::move(*text);
}

void TableReader::read_host(std::string_view key, std::string& field) {
  const auto text = find_string(key, "10.0.0.1");
  if (!text) return;
  // An IPv6 address has at least two colons, so a single one introduces a port.
  if (!is_word(*text, "._-:", kMaxHostLength) || std::ranges::count(*text, ':') == 1) {
    return reject(key,
                  fmt::format("{:?} must be a host name or an IP address without a port", *text));
  }
  field = boost::to_lower_copy(*text);
}

void TableReader::read_address(std::string_view key, std::string& field) {
  read_string(key, field);
  if (const auto endpoint = io::parse_endpoint(field); !endpoint && !field.empty())
    reject(key, endpoint.error().message);
}

void TableReader::read_path(std::string_view key, std::filesystem::path& field) {
  const auto text = find_string(key, "/var/lib/keelkv");
  if (!text) return;
  if (text->empty() || text->contains('\0')) return reject(key, "must be a non-empty path");
  field = (file_.parent_path() / *text).lexically_normal();
}

void TableReader::read_boolean(std::string_view key, bool& field) {
  const toml::node* node = find_node(key);
  if (node == nullptr) return;
  if (!node->is_boolean()) return reject(key, "must be true or false, without quotes");
  field = node->as_boolean()->get();
}

void TableReader::read_number(std::string_view key, double& field, double minimum, double maximum) {
  const toml::node* node = find_node(key);
  if (node == nullptr) return;
  const std::optional<double> value = node->value<double>();
  if (!value || !(*value >= minimum && *value <= maximum)) {
    return reject(key, fmt::format("must be a number from {} to {}", minimum, maximum));
  }
  field = *value;
}

void TableReader::read_duration(std::string_view key, Duration& field, Duration minimum) {
  const auto text = find_string(key, "300ms");
  if (!text) return;
  const Result<Duration> value = parse_duration(*text);
  if (!value) return reject(key, value.error().message);
  if (*value < minimum) {
    return reject(
        key, fmt::format("{:?} is below the minimum of {} ms", *text, to_milliseconds(minimum)));
  }
  field = *value;
}

void TableReader::read_byte_count(std::string_view key, std::uint64_t& field,
                                  std::uint64_t minimum) {
  if (table_[key].is_integer()) return read_integer(key, field, minimum);
  const auto text = find_string(key, "64MiB");
  if (!text) return;
  const Result<std::uint64_t> value = parse_byte_count(*text);
  if (!value) return reject(key, value.error().message);
  if (*value < minimum) {
    return reject(
        key, fmt::format("{:?} is below the minimum of {}", *text, format_byte_count(minimum)));
  }
  field = *value;
}

void TableReader::read_table(std::string_view key, std::string title, const ReadTable& read) {
  const toml::node* node = find_node(key);
  if (node == nullptr) return;
  if (!node->is_table()) return reject(key, fmt::format("must be a table, written {}", title));
  read_child(*node->as_table(), std::move(title), read);
}

void TableReader::read_table_array(std::string_view key, const ReadTable& read) {
  const toml::node* node = find_node(key);
  if (node == nullptr) return;
  const std::string title = fmt::format("[[{}]]", key);
  if (!node->is_array_of_tables()) {
    return reject(key, fmt::format("must be an array of tables, each written {}", title));
  }
  for (const toml::node& element : *node->as_array()) read_child(*element.as_table(), title, read);
}

void TableReader::ignore_unread_keys() {
  for (const auto& [key, node] : table_) known_keys_.push_back(key.str());
}

void TableReader::reject(std::string_view key, std::string_view cause) {
  if (status_) status_ = make_located_error(key, fmt::format("{} in {}: {}", key, title_, cause));
}

Status TableReader::finish() {
  for (const auto& [key, node] : table_) {
    if (std::ranges::find(known_keys_, key.str()) != known_keys_.end()) continue;
    if (!status_ && missing_keys_.empty()) break;
    return make_located_error(
        key.str(), fmt::format("unknown setting {:?} in {}; the settings here are: {}", key.str(),
                               title_, fmt::join(known_keys_, ", ")));
  }
  if (missing_keys_.empty()) return status_;
  return make_located_error(missing_keys_.front(),
                            fmt::format("{} lacks {}", title_, fmt::join(missing_keys_, ", ")));
}

const toml::node* TableReader::find_node(std::string_view key) {
  known_keys_.push_back(key);
  return table_.get(key);
}

std::optional<std::string> TableReader::find_string(std::string_view key,
                                                    std::string_view example) {
  const toml::node* node = find_node(key);
  if (node == nullptr) return std::nullopt;
  if (!node->is_string()) reject(key, fmt::format("must be a string, such as {:?}", example));
  return node->value_exact<std::string>();
}

std::optional<std::uint64_t> TableReader::find_integer(std::string_view key, std::uint64_t minimum,
                                                       std::uint64_t maximum) {
  const toml::node* node = find_node(key);
  if (node == nullptr) return std::nullopt;
  const std::optional<std::int64_t> value = node->value_exact<std::int64_t>();
  if (value && std::cmp_greater_equal(*value, minimum) && std::cmp_less_equal(*value, maximum)) {
    return *value;
  }
  reject(key, fmt::format("must be an integer from {} to {}, without quotes", minimum, maximum));
  return std::nullopt;
}

std::optional<std::size_t> TableReader::find_choice(std::string_view key,
                                                    const std::vector<std::string_view>& names) {
  const auto text = find_string(key, names.front());
  if (!text) return std::nullopt;
  for (std::size_t index = 0; index < names.size(); ++index) {
    if (boost::iequals(names[index], *text)) return index;
  }
  reject(key, fmt::format("{:?} is not one of {}", *text, fmt::join(names, ", ")));
  return std::nullopt;
}

void TableReader::read_child(const toml::table& table, std::string title, const ReadTable& read) {
  TableReader child(table, std::move(title), file_);
  read(child);
  if (status_) status_ = child.finish();
}

std::unexpected<Error> TableReader::make_located_error(std::string_view key,
                                                       std::string_view cause) const {
  const toml::node* node = table_.get(key);
  const auto line = (node != nullptr ? node->source() : table_.source()).begin.line;
  return make_error(ErrorCode::kInvalidArgument, "{}:{}: {}", file_.string(), line, cause);
}

}  // namespace keelkv::config
