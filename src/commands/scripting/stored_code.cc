#include "commands/scripting/stored_code.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "base/bytes.h"
#include "base/injection.h"
#include "commands/shard_counters.h"
#include "store/keyspace_reader.h"
#include "store/types/set.h"
#include "store/types/sorted_set.h"

namespace keelkv::commands::scripting {
namespace {

using store::Key;
using store::Transaction;

constexpr std::string_view kScriptPrefix = "script:";
constexpr std::string_view kLibraryPrefix = "library:";
constexpr std::string_view kFunctionPrefix = "function:";
// This is a sorted set of SHAs, in the order of their first EVAL.
constexpr std::string_view kEvaluatedScriptsName = "evaluated-scripts";
// This is a set of the SHAs that came from another shard while this one had no slots.
constexpr std::string_view kInheritedScriptsName = "inherited-scripts";
constexpr std::string_view kVersionPrefix = "library-version:";
// Such an entry has the time of another shard's change whose result this shard already has. It only
// orders the changes of endpoints. The empty suffix stands for a flush.
constexpr std::string_view kMergedChangePrefix = "library-merged-change:";

// For this long a deletion keeps a slot move from bringing the library back, and a library that a
// slot move brought follows the shard that it came from.
constexpr UnixMilliseconds kVersionLifetimeMs = 60'000;
static_assert(kMaxChangeDelay < kVersionLifetimeMs * 1ms);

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
  for (const std::string_view name :
       store::KeyspaceReader(transaction).list_metadata_names(prefix)) {
    suffixes.emplace_back(name.substr(prefix.size()));
  }
  return suffixes;
}

void delete_with_prefix(Transaction& transaction, std::string_view prefix) {
  for (const std::string& suffix : list_suffixes(transaction, prefix)) {
    delete_metadata(transaction, prefix, suffix);
  }
}

// Represents the last load or deletion of a library.
struct LibraryVersion {
  UnixMilliseconds change_time_ms = 0;
  // These say when and from where a slot move brought the change, or are 0 if a client made it
  // here.
  UnixMilliseconds merge_time_ms = 0;
  ShardId origin_shard = 0;
};

LibraryVersion read_version(Transaction& transaction, std::string_view name) {
  const auto value = MetadataKey(transaction, kVersionPrefix, name).find_string();
  if (!value) return {};
  ByteReader reader(*value);
  return {static_cast<UnixMilliseconds>(reader.read_varint()),
          static_cast<UnixMilliseconds>(reader.read_varint()),
          static_cast<ShardId>(reader.read_varint())};
}

void write_version(Transaction& transaction, std::string_view name, const LibraryVersion& version) {
  std::string value;
  ByteWriter writer(value);
  writer.write_varint(version.change_time_ms);
  writer.write_varint(version.merge_time_ms);
  writer.write_varint(version.origin_shard);
  const bool is_deleted = !find_stored_library(transaction, name);
  MetadataKey entry(transaction, kVersionPrefix, name);
  transaction.set_string(
      entry.key, value,
      is_deleted ? transaction.get_now_ms() + kVersionLifetimeMs : store::kNoDeadline);
}

UnixMilliseconds read_merged_change_time(Transaction& transaction, std::string_view name) {
  const auto value = MetadataKey(transaction, kMergedChangePrefix, name).find_string();
  return value ? static_cast<UnixMilliseconds>(ByteReader(*value).read_varint()) : 0;
}

// Returns the time of the last known change of the library `name`, or flush if that is empty.
UnixMilliseconds read_change_time(Transaction& transaction, std::string_view name) {
  return std::max(read_merged_change_time(transaction, name),
                  name.empty()
                      ? read_shard_counter(transaction, ShardEvent::kLibraryFlush).last_time_ms
                      : read_version(transaction, name).change_time_ms);
}

// Returns the arguments for which read_change_time() may not be 0. They can repeat.
std::vector<std::string> list_changed_names(Transaction& transaction) {
  std::vector<std::string> names{""};
  for (const std::string_view prefix : {kVersionPrefix, kMergedChangePrefix})
    std::ranges::move(list_suffixes(transaction, prefix), std::back_inserter(names));
  return names;
}

void merge_change_time(Transaction& transaction, std::string_view name,
                       const ExportedLibrary& library) {
  if (library.load_time_ms <= read_change_time(transaction, name) ||
      find_stored_library(transaction, name).value_or("") != library.source) {
    return;
  }
  std::string value;
  ByteWriter(value).write_varint(library.load_time_ms);
  MetadataKey entry(transaction, kMergedChangePrefix, name);
  transaction.set_string(entry.key, value, transaction.get_now_ms() + kVersionLifetimeMs);
}

// Returns whether a slot move may have delivered a change ahead of the client that is making it.
bool is_recently_merged(Transaction& transaction, std::string_view name) {
  return is_within_fan_out(transaction, read_version(transaction, name).merge_time_ms);
}

bool follows_shard(Transaction& transaction, std::string_view name, ShardId shard_id) {
  const LibraryVersion version = read_version(transaction, name);
  return version.merge_time_ms != 0 && version.origin_shard == shard_id &&
         (!transaction.has_served_slots() ||
          transaction.get_now_ms() - version.merge_time_ms < kVersionLifetimeMs);
}

// Returns whether it existed.
bool erase_library(Transaction& transaction, std::string_view name) {
  if (!delete_metadata(transaction, kLibraryPrefix, name)) return false;
  for (const std::string& function_name : list_suffixes(transaction, kFunctionPrefix)) {
    if (find_stored_function(transaction, function_name)->library_name == name) {
      delete_metadata(transaction, kFunctionPrefix, function_name);
    }
  }
  return true;
}

void erase_libraries(Transaction& transaction) {
  for (const std::string_view prefix : {kLibraryPrefix, kFunctionPrefix, kVersionPrefix}) {
    delete_with_prefix(transaction, prefix);
  }
}

void erase_scripts(Transaction& transaction) {
  delete_with_prefix(transaction, kScriptPrefix);
  delete_metadata(transaction, kEvaluatedScriptsName, "");
  delete_metadata(transaction, kInheritedScriptsName, "");
}

bool supersedes_stored_library(Transaction& transaction, std::string_view name,
                               const ExportedLibrary& library, ShardId origin_shard) {
  const std::optional<std::string_view> stored = find_stored_library(transaction, name);
  if (stored == library.source || (stored && reach_injection_point("bug_keep_older_library"))) {
    return false;
  }
  UnixMilliseconds change_time_ms = read_version(transaction, name).change_time_ms;
  if (stored) {
    return follows_shard(transaction, name, origin_shard) || library.load_time_ms > change_time_ms;
  }
  change_time_ms = std::max(
      change_time_ms, read_shard_counter(transaction, ShardEvent::kLibraryFlush).last_time_ms);
  return change_time_ms == 0 || library.load_time_ms > change_time_ms;
}

// Leaves out a library that has a function with the name of one in a library that stays.
std::set<std::string_view> select_superseding_libraries(Transaction& transaction,
                                                        const ExportedCode& code) {
  std::set<std::string_view> names;
  for (const auto& [name, library] : code.libraries) {
    if (!library.source.empty() &&
        supersedes_stored_library(transaction, name, library, code.shard_id)) {
      names.insert(name);
    }
  }
  const auto is_function_name_taken = [&](const std::string& function_name) {
    const std::optional<StoredFunction> stored = find_stored_function(transaction, function_name);
    return stored && !names.contains(stored->library_name);
  };
  const auto has_conflict = [&](std::string_view name) {
    return std::ranges::any_of(code.libraries.at(std::string(name)).function_names,
                               is_function_name_taken);
  };
  while (std::erase_if(names, has_conflict) > 0) {
  }
  return names;
}

void store_script(Transaction& transaction, std::string_view sha, std::string_view source,
                  bool is_evaluated) {
  set_metadata(transaction, kScriptPrefix, sha, source);
  Key inherited = transaction.open_metadata(kInheritedScriptsName);
  transaction.remove_member(inherited, sha);
  Key evaluated = transaction.open_metadata(kEvaluatedScriptsName);
  if (!is_evaluated) {
    transaction.remove_score(evaluated, sha);
    return;
  }
  const store::SortedSet* shas = evaluated.get_sorted_set();
  const double sequence_number =
      shas == nullptr ? 0 : shas->get_at_rank(shas->size() - 1).score + 1;
  transaction.set_score(evaluated, sha, sequence_number);
  shas = evaluated.get_sorted_set();
  if (shas->size() > kMaxEvaluatedScriptCount) {
    delete_metadata(transaction, kScriptPrefix, shas->get_at_rank(0).member);
    transaction.remove_ranks(evaluated, 0, 1);
  }
}

bool is_evaluated_script(Transaction& transaction, std::string_view sha) {
  const store::SortedSet* shas = transaction.open_metadata(kEvaluatedScriptsName).get_sorted_set();
  return shas != nullptr && shas->find_score(sha);
}

void delete_inherited_scripts_except(Transaction& transaction, const ExportedCode& code) {
  Key inherited = transaction.open_metadata(kInheritedScriptsName);
  if (!inherited.exists()) return;
  std::vector<std::string> shas;
  inherited.get_set()->for_each([&](std::string_view sha) { shas.emplace_back(sha); });
  Key evaluated = transaction.open_metadata(kEvaluatedScriptsName);
  for (const std::string& sha : shas) {
    if (code.scripts.contains(sha)) continue;
    delete_metadata(transaction, kScriptPrefix, sha);
    transaction.remove_score(evaluated, sha);
    transaction.remove_member(inherited, sha);
  }
}

}  // namespace

std::optional<std::string_view> find_stored_script(Transaction& transaction, std::string_view sha) {
  return MetadataKey(transaction, kScriptPrefix, sha).find_string();
}

void store_loaded_script(Transaction& transaction, const CompiledScript& script) {
  store_script(transaction, script.sha, script.source, /*is_evaluated=*/false);
}

void store_evaluated_script(Transaction& transaction, const CompiledScript& script) {
  store_script(transaction, script.sha, script.source, /*is_evaluated=*/true);
}

void delete_stored_scripts(Transaction& transaction) {
  erase_scripts(transaction);
  count_shard_event(transaction, ShardEvent::kScriptFlush);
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
  return store::KeyspaceReader(transaction).list_metadata_names(kFunctionPrefix).size();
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
  write_version(transaction, name, {transaction.get_now_ms()});
}

bool is_library_name_taken(Transaction& transaction, std::string_view name,
                           std::string_view source) {
  const std::optional<std::string_view> stored = find_stored_library(transaction, name);
  if (!stored) return false;
  // A shard without slots can lag behind its source, which gives the error if there is one.
  if (!transaction.has_served_slots()) return read_version(transaction, name).merge_time_ms == 0;
  return stored != source || !is_recently_merged(transaction, name);
}

bool delete_stored_library(Transaction& transaction, std::string_view name) {
  if (!erase_library(transaction, name) && transaction.has_served_slots() &&
      !is_recently_merged(transaction, name)) {
    return false;
  }
  write_version(transaction, name, {transaction.get_now_ms()});
  return true;
}

void delete_stored_libraries(Transaction& transaction) {
  erase_libraries(transaction);
  count_shard_event(transaction, ShardEvent::kLibraryFlush);
}

UnixMilliseconds choose_change_time(Transaction& transaction) {
  UnixMilliseconds time_ms = 0;
  for (const std::string& name : list_changed_names(transaction))
    time_ms = std::max(time_ms, read_change_time(transaction, name));
  return std::max(time_ms + 1, transaction.get_now_ms());
}

bool has_later_change(Transaction& transaction, std::string_view name, UnixMilliseconds time_ms) {
  return read_change_time(transaction, name) > time_ms ||
         read_change_time(transaction, "") > time_ms;
}

void set_change_time(Transaction& transaction, std::string_view name, UnixMilliseconds time_ms) {
  write_version(transaction, name, {time_ms});
}

void delete_libraries_before(Transaction& transaction, UnixMilliseconds time_ms) {
  const auto is_kept = [&](std::string_view name) {
    return read_change_time(transaction, name) > time_ms;
  };
  for (const std::string& name : list_suffixes(transaction, kFunctionPrefix)) {
    if (!is_kept(find_stored_function(transaction, name)->library_name))
      delete_metadata(transaction, kFunctionPrefix, name);
  }
  for (const std::string_view prefix : {kLibraryPrefix, kVersionPrefix}) {
    for (const std::string& name : list_suffixes(transaction, prefix)) {
      if (!is_kept(name)) delete_metadata(transaction, prefix, name);
    }
  }
  count_shard_event(
      transaction, ShardEvent::kLibraryFlush,
      std::max(time_ms, read_shard_counter(transaction, ShardEvent::kLibraryFlush).last_time_ms));
}

void reset_code(Transaction& transaction) {
  erase_scripts(transaction);
  erase_libraries(transaction);
  delete_with_prefix(transaction, kMergedChangePrefix);
  reset_shard_counter(transaction, ShardEvent::kLibraryFlush);
}

std::size_t ExportedCode::count_source_bytes() const {
  std::size_t size_bytes = 0;
  for (const auto& [name, library] : libraries) size_bytes += library.source.size();
  for (const auto& [sha, script] : scripts) size_bytes += script.source.size();
  return size_bytes;
}

ExportedCode export_code(Transaction& transaction, ShardId shard_id) {
  ExportedCode code{.shard_id = shard_id};
  for (const std::string& name : list_stored_libraries(transaction)) {
    code.libraries[name] = {.source = std::string(*find_stored_library(transaction, name)),
                            .load_time_ms = read_version(transaction, name).change_time_ms};
  }
  for (std::string& name : list_suffixes(transaction, kFunctionPrefix)) {
    const StoredFunction function = *find_stored_function(transaction, name);
    ExportedLibrary& library = code.libraries.at(std::string(function.library_name));
    library.sha = function.library_sha;
    library.function_names.push_back(std::move(name));
  }
  for (const std::string& sha : list_stored_scripts(transaction)) {
    code.scripts[sha] = {std::string(*find_stored_script(transaction, sha)),
                         is_evaluated_script(transaction, sha)};
  }
  return code;
}

void export_library_deletions(Transaction& transaction, ExportedCode& code) {
  for (const std::string& name : list_changed_names(transaction)) {
    if (const UnixMilliseconds time_ms = read_change_time(transaction, name); time_ms != 0)
      code.libraries.try_emplace(name, ExportedLibrary{.load_time_ms = time_ms});
  }
}

void merge_libraries(const ExportedCode& code, TransactionRunner run_transaction) {
  std::set<std::string_view> names;
  run_transaction([&](Transaction& transaction) {
    for (const std::string& name : list_stored_libraries(transaction)) {
      const auto library = code.libraries.find(name);
      if ((library != code.libraries.end() && !library->second.source.empty()) ||
          !follows_shard(transaction, name, code.shard_id) ||
          reach_injection_point("bug_keep_deleted_library")) {
        continue;
      }
      erase_library(transaction, name);
      write_version(transaction, name,
                    {read_version(transaction, name).change_time_ms, transaction.get_now_ms(),
                     code.shard_id});
    }
    names = select_superseding_libraries(transaction, code);
  });
  for (const auto& entry : code.libraries) {
    run_transaction([&](Transaction& transaction) {
      const auto& [name, library] = entry;
      if (!names.contains(name)) return merge_change_time(transaction, name, library);
      erase_library(transaction, name);
      set_metadata(transaction, kLibraryPrefix, name, library.source);
      for (const std::string& function_name : library.function_names) {
        set_metadata(transaction, kFunctionPrefix, function_name, library.sha + name);
      }
      write_version(transaction, name,
                    {library.load_time_ms, transaction.get_now_ms(), code.shard_id});
    });
  }
}

void merge_scripts(const ExportedCode& code, TransactionRunner run_transaction) {
  run_transaction([&](Transaction& transaction) {
    if (transaction.has_served_slots()) {
      delete_metadata(transaction, kInheritedScriptsName, "");
    } else {
      delete_inherited_scripts_except(transaction, code);
    }
  });
  for (const auto& entry : code.scripts) {
    run_transaction([&](Transaction& transaction) {
      const auto& [sha, script] = entry;
      if (find_stored_script(transaction, sha) &&
          (script.is_evaluated || !is_evaluated_script(transaction, sha))) {
        return;
      }
      store_script(transaction, sha, script.source, script.is_evaluated);
      Key inherited = transaction.open_metadata(kInheritedScriptsName);
      if (!transaction.has_served_slots()) transaction.add_member(inherited, sha);
    });
  }
}

}  // namespace keelkv::commands::scripting
