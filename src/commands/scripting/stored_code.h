// Scripts and function libraries in a shard's metadata keyspace, so that they are as durable as its
// data. docs/contributors/formats/scripts.md describes the keys.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstddef>
#include <map>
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
// SCRIPT FLUSH deletes all scripts in one record, and pauses the shard meanwhile.
inline constexpr std::size_t kMaxStoredCodeCount = 100'000;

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
// The result is sorted.
std::vector<std::string> list_stored_libraries(store::Transaction& transaction);
// Precondition: neither the library nor one of its functions is stored.
void store_library(store::Transaction& transaction, std::string_view name, std::string_view source,
                   const FunctionLibrary& library);
// Returns whether loading `source` as the library `name` needs REPLACE. It does not if a slot move
// has only just brought that source, because the client may be loading it on one shard after
// another.
bool is_library_name_taken(store::Transaction& transaction, std::string_view name,
                           std::string_view source);
// Returns whether it existed, or may have existed on the shard from which this one receives slots.
bool delete_stored_library(store::Transaction& transaction, std::string_view name);
void delete_stored_libraries(store::Transaction& transaction);

// --- Changes through an endpoint ---
//
// One shard gives each change its time, and the others apply it unless they have a later one. So
// all end with the same libraries, in whichever order the changes arrive.

// A shard may apply a change that takes longer than this to reach it, although a deletion follows.
inline constexpr Duration kMaxChangeDelay = 50s;

// The result is later than every change of libraries that the shard knows.
UnixMilliseconds choose_change_time(store::Transaction& transaction);
bool has_later_change(store::Transaction& transaction, std::string_view name,
                      UnixMilliseconds time_ms);
// Call this after the library has been stored or deleted.
void set_change_time(store::Transaction& transaction, std::string_view name,
                     UnixMilliseconds time_ms);
void delete_libraries_before(store::Transaction& transaction, UnixMilliseconds time_ms);

// --- Slot moves ---

// Without a source, it stands for a deletion; see export_library_deletions().
struct ExportedLibrary {
  std::string source;
  std::string sha;
  std::vector<std::string> function_names;
  UnixMilliseconds load_time_ms = 0;
};

struct ExportedScript {
  std::string source;
  bool is_evaluated = false;  // Only EVAL sent it.
};

struct ExportedCode {
  ShardId shard_id = 0;
  std::map<std::string, ExportedLibrary> libraries;  // The keys are library names.
  std::map<std::string, ExportedScript> scripts;     // The keys are SHA-1 digests.

  std::size_t count_source_bytes() const;
};

ExportedCode export_code(store::Transaction& transaction, ShardId shard_id);
// Adds the times of the recent deletions, and under the empty name that of the last flush, so that
// the target too ignores an earlier change that arrives late. It needs ClusterVersion::k5.
void export_library_deletions(store::Transaction& transaction, ExportedCode& code);

// Leaves the shard as if it had never had a script or a library. This does not count as a flush.
void reset_code(store::Transaction& transaction);

// Runs its argument as one transaction. A merge needs many, because the code can exceed a record.
using TransactionRunner = absl::FunctionRef<void(absl::FunctionRef<void(store::Transaction&)>)>;

// Of two versions of a library, the one that a client loaded or deleted later wins. Both functions
// delete only code that an earlier merge has added, and never code that a client gave to this
// shard.
void merge_libraries(const ExportedCode& code, TransactionRunner run_transaction);
void merge_scripts(const ExportedCode& code, TransactionRunner run_transaction);

}  // namespace keelkv::commands::scripting
