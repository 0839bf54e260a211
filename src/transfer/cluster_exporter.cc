#include "transfer/cluster_exporter.h"

#include <algorithm>
#include <future>
#include <set>
#include <string>

#include "base/thread_start.h"
#include "rdb/paged_key_writer.h"
#include "transfer/cluster_contents.h"
#include "transfer/library_check.h"

namespace keelkv::transfer {
namespace {

// A key that takes more memory is read in pages, so that no limit on replies applies to it.
constexpr std::int64_t kMaxDumpedBytes = 256 * kKiB;

// Returns the number of keys that still existed.
Result<std::size_t> dump_keys(client::ClusterClient& client, rdb::FileWriter& writer,
                              std::span<const resp::Reply> names) {
  std::vector<client::Request> requests;
  for (const resp::Reply& name : names) {
    const Slot slot = get_key_slot(name.text);
    requests.insert(requests.end(), {{slot, {"MULTI"}},
                                     {slot, {"DUMP", name.text}},
                                     {slot, {"PEXPIRETIME", name.text}},
                                     {slot, {"EXEC"}}});
  }
  KEELKV_ASSIGN_OR_RETURN(const std::vector<resp::Reply> replies, client.execute_all(requests));
  std::size_t count = 0;
  for (std::size_t index = 0; index < names.size(); ++index) {
    const std::vector<resp::Reply>& results = replies[4 * index + 3].elements;
    if (results.size() != 2 || results[0].is_error() || results[1].is_error()) {
      return make_error(ErrorCode::kInvalidArgument, "DUMP of key {:?} failed: {}",
                        names[index].text,
                        resp::format_reply(replies[4 * index + 3]).substr(0, 200));
    }
    if (results[0].is_null()) continue;
    const std::int64_t deadline = results[1].integer;
    KEELKV_RETURN_IF_ERROR(writer.add_key(names[index].text, results[0].text,
                                          deadline >= 0 ? std::optional(deadline) : std::nullopt));
    ++count;
  }
  return count;
}

// Returns whether the key still existed.
Result<bool> export_large_key(client::ClusterClient& client, rdb::FileWriter& writer,
                              const std::string& name) {
  const auto read_page = [&](const std::string& cursor) {
    const client::Request request{get_key_slot(name), {"DUMPSCAN", name, cursor}};
    return std::move(client.execute_once({&request, 1}).front());
  };
  rdb::PagedKeyWriter key_writer(writer, name);
  KEELKV_ASSIGN_OR_RETURN(resp::Reply page, read_page("0"));
  if (page.is_null()) return false;
  while (page.elements.size() == 2) {
    // The server encodes the next page while this thread converts the current one.
    std::future<Result<resp::Reply>> next_page;
    if (page.elements[0].text != "0") {
      next_page = start_async(std::bind_front(read_page, page.elements[0].text));
    }
    KEELKV_RETURN_IF_ERROR(key_writer.add_page(page.elements[1].text));
    if (!next_page.valid()) {
      KEELKV_RETURN_IF_ERROR(key_writer.finish());
      return true;
    }
    KEELKV_ASSIGN_OR_RETURN(page, next_page.get());
  }
  return make_error(ErrorCode::kCorruption, "DUMPSCAN returned {} elements", page.elements.size());
}

// Returns the number of keys that still existed.
Result<std::size_t> export_keys(client::ClusterClient& client, rdb::FileWriter& writer,
                                std::span<const resp::Reply> names) {
  std::vector<client::Request> requests;
  for (const resp::Reply& name : names)
    requests.push_back({get_key_slot(name.text), {"MEMORY", "USAGE", name.text}});
  KEELKV_ASSIGN_OR_RETURN(const std::vector<resp::Reply> sizes, client.execute_all(requests));
  std::vector<resp::Reply> small_names;
  std::size_t large_count = 0;
  for (std::size_t index = 0; index < names.size(); ++index) {
    if (sizes[index].integer <= kMaxDumpedBytes) {
      small_names.push_back(names[index]);
    } else {
      KEELKV_ASSIGN_OR_RETURN(const bool existed,
                              export_large_key(client, writer, names[index].text));
      large_count += existed ? 1 : 0;
    }
  }
  KEELKV_ASSIGN_OR_RETURN(const std::size_t small_count, dump_keys(client, writer, small_names));
  return large_count + small_count;
}

}  // namespace

Result<std::uint64_t> export_cluster(const client::ClusterOptions& options, const SlotSet& slots,
                                     rdb::FileWriter& writer,
                                     const std::function<void(std::uint64_t)>& report_progress) {
  client::ClusterClient client(options);
  KEELKV_RETURN_IF_ERROR(client.refresh_topology());
  KEELKV_ASSIGN_OR_RETURN(const std::vector<std::string> libraries, read_libraries(client));
  for (const std::string& source : libraries) {
    KEELKV_RETURN_IF_ERROR(check_library_loads(source, writer.get_dialect()));
    writer.add_function_library(source);
  }

  const std::vector<io::Endpoint>& primaries = client.get_primaries();
  std::uint64_t key_count = 0;
  std::set<io::Endpoint> scanned_primaries;
  for (Slot slot = 0; slot < kSlotCount; ++slot) {
    if (!slots[slot] || !scanned_primaries.insert(primaries[slot]).second) continue;
    KEELKV_RETURN_IF_ERROR(
        scan_shard(client, slot, [&](std::span<const resp::Reply> page) -> Status {
          std::vector<resp::Reply> names;
          std::ranges::copy_if(page, std::back_inserter(names), [&](const resp::Reply& name) {
            // A slot that has moved here from a scanned shard is in the file already.
            const Slot key_slot = get_key_slot(name.text);
            return slots[key_slot] && primaries[key_slot] == primaries[slot];
          });
          KEELKV_ASSIGN_OR_RETURN(const std::size_t count, export_keys(client, writer, names));
          report_progress(key_count += count);
          return {};
        }));
  }
  return key_count;
}

}  // namespace keelkv::transfer
