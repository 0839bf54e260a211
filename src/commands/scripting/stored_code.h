// Scripts and function libraries in a shard's metadata keyspace, so that they are as durable as its
// data. docs/formats/scripts.md describes the keys.
#pragma once

#include <cstddef>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "commands/scripting/compiled_code.h"
#include "store/transaction.h"

namespace keelkv::commands::scripting {

inline constexpr std::size_t kShaSize = 40;

// Of the scripts that only EVAL sent, a shard keeps the newest this many.
inline constexpr std::size_t kMaxEvaluatedScriptCount = 500;

// The views that these functions return stay valid until the transaction finishes.

// `sha` is lowercase and has kShaSize digits.
std::optional<std::string_view> find_stored_script(store::Transaction& transaction,
                                                   std::string_view sha);
// Keeps the script until SCRIPT FLUSH.
void store_loaded_script(store::Transaction& transaction, const CompiledScript& script);
// Precondition: the script is not stored.
void store_evaluated_script(store::Transaction& transaction, const CompiledScript& script);
void delete_stored_scripts(store::Transaction& transaction);
// Returns their SHAs.
std::vector<std::string> list_stored_scripts(store::Transaction& transaction);

struct StoredFunction {
  std::string_view library_sha;
  std::string_view library_name;
};

// `name` is lowercase.
std::optional<StoredFunction> find_stored_function(store::Transaction& transaction,
                                                   std::string_view name);
std::size_t count_stored_functions(store::Transaction& transaction);

// Returns the source.
std::optional<std::string_view> find_stored_library(store::Transaction& transaction,
                                                    std::string_view name);
// Sorted.
std::vector<std::string> list_stored_libraries(store::Transaction& transaction);
// Precondition: neither the library nor one of its functions is stored.
void store_library(store::Transaction& transaction, std::string_view name, std::string_view source,
                   const FunctionLibrary& library);
// Returns whether it existed.
bool delete_stored_library(store::Transaction& transaction, std::string_view name);
void delete_stored_libraries(store::Transaction& transaction);

// Adds the string `value` under the metadata key `name` of another shard, unless this shard has its
// own version. Call it in the order of the names, which puts functions before their libraries.
void merge_metadata(store::Transaction& transaction, std::string_view name, std::string_view value);

}  // namespace keelkv::commands::scripting
