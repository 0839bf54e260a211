#include "commands/scripting/stored_code.h"

#include <fmt/format.h>

#include <algorithm>

#include "store/types/sorted_set.h"

namespace keelkv::commands::scripting {
namespace {

using store::Key;
using store::Transaction;

constexpr std::string_view kScriptPrefix = "script:";
constexpr std::string_view kLibraryPrefix = "library:";
constexpr std::string_view kFunctionPrefix = "function:";
// A sorted set of SHAs, in the order of their first EVAL.
constexpr std::string_view kEvaluatedScriptsName = "evaluated-scripts";

// Owns the name of a metadata key, usually without an allocation.
class MetadataKey {
 public:
  MetadataKey(Transaction& transaction, std::string_view prefix, std::string_view suffix) {
    name_.append(prefix);
    name_.append(suffix);
    key = transaction.open_metadata({name_.data(), name_.size()});
  }
  MetadataKey(const MetadataKey&) = delete;
  MetadataKey& operator=(const MetadataKey&) = delete;

  std::optional<std::string_view> find_string() const {
    return key.exists() ? std::optional(key.get_string()) : std::nullopt;
  }

  Key key;

 private:
  fmt::basic_memory_buffer<char, 128> name_;
};

bool delete_metadata(Transaction& transaction, std::string_view prefix, std::string_view suffix) {
  MetadataKey entry(transaction, prefix, suffix);
  return transaction.delete_key(entry.key);
}

void set_metadata(Transaction& transaction, std::string_view prefix, std::string_view suffix,
                  std::string_view value) {
  MetadataKey entry(transaction, prefix, suffix);
  if (entry.find_string() != value) transaction.set_string(entry.key, value);
}

std::vector<std::string> list_suffixes(Transaction& transaction, std::string_view prefix) {
  std::vector<std::string> suffixes;
  for (const std::string_view name : transaction.list_metadata_names(prefix)) {
    suffixes.emplace_back(name.substr(prefix.size()));
  }
  return suffixes;
}

void delete_with_prefix(Transaction& transaction, std::string_view prefix) {
  for (const std::string& suffix : list_suffixes(transaction, prefix)) {
    delete_metadata(transaction, prefix, suffix);
  }
}

}  // namespace

std::optional<std::string_view> find_stored_script(Transaction& transaction, std::string_view sha) {
  return MetadataKey(transaction, kScriptPrefix, sha).find_string();
}

void store_loaded_script(Transaction& transaction, const CompiledScript& script) {
  set_metadata(transaction, kScriptPrefix, script.sha, script.source);
  Key evaluated = transaction.open_metadata(kEvaluatedScriptsName);
  transaction.remove_score(evaluated, script.sha);
}

void store_evaluated_script(Transaction& transaction, const CompiledScript& script) {
  set_metadata(transaction, kScriptPrefix, script.sha, script.source);
  Key evaluated = transaction.open_metadata(kEvaluatedScriptsName);
  const store::SortedSet* shas = evaluated.get_sorted_set();
  const double sequence_number =
      shas == nullptr ? 0 : shas->get_at_rank(shas->size() - 1).score + 1;
  transaction.set_score(evaluated, script.sha, sequence_number);
  shas = evaluated.get_sorted_set();
  if (shas->size() > kMaxEvaluatedScriptCount) {
    delete_metadata(transaction, kScriptPrefix, shas->get_at_rank(0).member);
    transaction.remove_ranks(evaluated, 0, 1);
  }
}

void delete_stored_scripts(Transaction& transaction) {
  delete_with_prefix(transaction, kScriptPrefix);
  delete_metadata(transaction, kEvaluatedScriptsName, "");
}

std::vector<std::string> list_stored_scripts(Transaction& transaction) {
  return list_suffixes(transaction, kScriptPrefix);
}

std::optional<StoredFunction> find_stored_function(Transaction& transaction,
                                                   std::string_view name) {
  const auto value = MetadataKey(transaction, kFunctionPrefix, name).find_string();
  if (!value) return std::nullopt;
  return StoredFunction{value->substr(0, kShaSize), value->substr(kShaSize)};
}

std::size_t count_stored_functions(Transaction& transaction) {
  return transaction.list_metadata_names(kFunctionPrefix).size();
}

std::optional<std::string_view> find_stored_library(Transaction& transaction,
                                                    std::string_view name) {
  return MetadataKey(transaction, kLibraryPrefix, name).find_string();
}

std::vector<std::string> list_stored_libraries(Transaction& transaction) {
  std::vector<std::string> names = list_suffixes(transaction, kLibraryPrefix);
  std::ranges::sort(names);
  return names;
}

void store_library(Transaction& transaction, std::string_view name, std::string_view source,
                   const FunctionLibrary& library) {
  set_metadata(transaction, kLibraryPrefix, name, source);
  for (const auto& [function_name, function] : library.functions) {
    set_metadata(transaction, kFunctionPrefix, function_name, library.sha + std::string(name));
  }
}

bool delete_stored_library(Transaction& transaction, std::string_view name) {
  if (!delete_metadata(transaction, kLibraryPrefix, name)) return false;
  for (const std::string& function_name : list_suffixes(transaction, kFunctionPrefix)) {
    if (find_stored_function(transaction, function_name)->library_name == name) {
      delete_metadata(transaction, kFunctionPrefix, function_name);
    }
  }
  return true;
}

void delete_stored_libraries(Transaction& transaction) {
  delete_with_prefix(transaction, kLibraryPrefix);
  delete_with_prefix(transaction, kFunctionPrefix);
}

void merge_metadata(Transaction& transaction, std::string_view name, std::string_view value) {
  // This shard's version of the library may lack the function.
  if (name.starts_with(kFunctionPrefix) && find_stored_library(transaction, value.substr(kShaSize)))
    return;
  Key key = transaction.open_metadata(name);
  if (!key.exists()) transaction.set_string(key, value);
}

}  // namespace keelkv::commands::scripting
