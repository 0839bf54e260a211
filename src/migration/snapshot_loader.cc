#include "migration/snapshot_loader.h"

#include <deque>

#include "migration/deadlines.h"
#include "migration/fenced_target.h"
#include "migration/progress.h"
#include "transfer/cluster_importer.h"
#include "transfer/parallel_reader.h"

namespace keelkv::migration {
namespace {

constexpr std::size_t kClearedSlotsPerRound = 1024;
constexpr const char* kClearedKeysPerSlot = "128";

Status load_key(transfer::ClusterImporter& importer, rdb::EncodedKey& key) {
  bool has_field_deadlines = false;
  if (key.value != nullptr) {
    KEELKV_ASSIGN_OR_RETURN(has_field_deadlines, postpone_field_deadlines(*key.value));
  }
  if (key.deadline) {
    KEELKV_ASSIGN_OR_RETURN(key.deadline, postpone_deadline(*key.deadline));
  }
  if (key.deadline || has_field_deadlines) {
    importer.add_request(make_index_insertion(
        key.name, has_field_deadlines ? DeadlineScope::kKeyAndFields : DeadlineScope::kKey));
  }
  return importer.add_key(key);
}

}  // namespace

Status clear_slots(client::ClusterClient& target, SlotWriter& writer, std::vector<Slot> slots) {
  const std::string state_key = make_state_key();
  while (!slots.empty()) {
    const std::vector<Slot> round(slots.end() - std::min(slots.size(), kClearedSlotsPerRound),
                                  slots.end());
    slots.resize(slots.size() - round.size());
    std::vector<client::Request> requests;
    for (const Slot slot : round) {
      // EXISTS makes every node but the slot's primary refuse the transaction.
      requests.insert(
          requests.end(),
          {{slot, {"MULTI"}},
           {slot, {"EXISTS", make_marker_key(slot)}},
           {slot, {"CLUSTER", "GETKEYSINSLOT", std::to_string(slot), kClearedKeysPerSlot}},
           {slot, {"EXEC"}}});
    }
    std::vector<resp::Reply> replies;
    KEELKV_RETURN_IF_ERROR(target.retry_while_unavailable([&]() -> Status {
      KEELKV_ASSIGN_OR_RETURN(replies, target.execute_all(requests));
      return {};
    }));
    for (std::size_t index = 0; index < round.size(); ++index) {
      const resp::Reply& result = replies[4 * index + 3];
      if (result.elements.size() != 2 || result.elements[1].is_error()) {
        return make_error(ErrorCode::kCorruption, "listing the keys of slot {} returned {}",
                          round[index], resp::format_reply(result));
      }
      const std::string marker_key = make_marker_key(round[index]);
      client::Command deletion{"UNLINK"};
      for (const resp::Reply& name : result.elements[1].elements) {
        if (name.text != marker_key && name.text != state_key) deletion.push_back(name.text);
      }
      if (deletion.size() == 1) continue;
      writer.add_request({round[index], std::move(deletion)});
      slots.push_back(round[index]);
    }
    KEELKV_RETURN_IF_ERROR(writer.flush());
  }
  return {};
}

Status load_snapshot(const Options& options, std::string_view snapshot, const SlotWriter& writer,
                     std::size_t thread_count, const std::stop_token& stop_token,
                     std::atomic<std::uint64_t>& key_count) {
  std::deque<transfer::ClusterImporter> importers;
  for (std::size_t index = 0; index < thread_count; ++index) {
    KEELKV_RETURN_IF_ERROR(importers.emplace_back(make_fenced_target(options.target, writer))
                               .connect(/*allows_existing_keys=*/true));
  }
  transfer::ParallelReadOptions read_options{.database = options.database,
                                             .thread_count = thread_count};
  read_options.process_keys = [&](std::size_t thread_index,
                                  std::span<rdb::EncodedKey> keys) -> Status {
    if (stop_token.stop_requested())
      return make_error(ErrorCode::kCancelled, "the load was stopped");
    for (rdb::EncodedKey& key : keys) {
      if (!writer.has_slot(get_key_slot(key.name))) continue;
      if (const Status status = load_key(importers[thread_index], key); !status) {
        return make_error(status.error().code, "at key {:?}: {}", key.name.substr(0, 200),
                          status.error().message);
      }
    }
    return importers[thread_index].finish();
  };
  // copy_libraries() transfers the libraries.
  read_options.process_library = [](std::string_view) { return Status(); };
  read_options.report_batch = [&](std::size_t count) { key_count += count; };
  return transfer::read_in_parallel(snapshot, read_options);
}

}  // namespace keelkv::migration
