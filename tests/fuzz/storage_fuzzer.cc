// The input is a sequence of steps, which append entries that pass through the journal or bypass
// it, run single disk jobs, damage files and restart the storage. Recovery must never return a
// wrong entry, and must keep every synced entry unless a file was damaged.
#include "base/bytes.h"
#include "base/logging.h"
#include "unit/log/storage_fixture.h"

namespace keelkv::log {
namespace {

constexpr ShardId kShard = 0;
constexpr std::size_t kMaxInputBytes = 256;

enum class Step : std::uint8_t { kAppend, kRunJob, kTick, kCrash, kLosePower, kFlipBit, kCount };

class StorageRun : StorageFixture {
 public:
  StorageRun() {
    options.large_entry_bytes = 4 * kKiB;
    options.large_record_bytes = 2 * kKiB;
    start();
    entries_.push_back(append_entries(kShard, 1, 1));
  }

  // Returns false once damage has made the log unusable.
  bool run_step(Step step, std::uint16_t argument) {
    switch (step) {
      case Step::kAppend:
        append_entry(argument % (3 * kKiB), 1 + (argument >> 14));
        break;
      case Step::kRunJob:
        run_job(static_cast<DiskQueue>(argument % kDiskQueueCount));
        break;
      case Step::kTick:
        tick();
        break;
      default:
        step == Step::kCrash ? kill_process() : lose_power();
        if (step == Step::kFlipBit) flip_bit(argument);
        return restart_storage();
    }
    if (storage->get_synced_sequence() == storage->get_write_sequence())
      synced_lsn_ = storage->find_log(kShard)->get_sequenced_lsn();
    return true;
  }

 private:
  void append_entry(std::size_t record_bytes, std::size_t record_count) {
    DiskLog& log = *storage->find_log(kShard);
    std::string entry = make_entry(1, log.get_end().lsn + 1, record_bytes, record_count);
    if (!storage->can_append(entry.size())) return;
    log.append(*parse_entry(entry));
    entries_.push_back(std::move(entry));
  }

  void run_job(DiskQueue queue) {
    storage->flush();
    if (executor.get_job_count(queue) > 0) executor.run_job(queue)();
  }

  void flip_bit(std::uint16_t position) {
    const std::vector<std::string> names = list_files("");
    const std::string& name = names[position % names.size()];
    const std::size_t file_bytes = disk.get_contents(name).size();
    if (file_bytes > 0) disk.flip_bit(name, position % file_bytes);
    is_damaged_ = true;
  }

  bool restart_storage() {
    if (!try_start() || storage->find_log(kShard) == nullptr || !read_all(kShard)) {
      KEELKV_CHECK(is_damaged_, "the log of an intact disk cannot be read");
      return false;
    }
    const Lsn end_lsn = storage->find_log(kShard)->get_end().lsn;
    KEELKV_CHECK(is_damaged_ || end_lsn >= synced_lsn_, "the log ends at lsn {}, but {} was synced",
                 end_lsn, synced_lsn_);
    std::erase_if(entries_, [end_lsn](const std::string& entry) {
      return parse_entry(entry)->get_last_lsn() > end_lsn;
    });
    std::string expected_bytes;
    for (const std::string& entry : entries_) expected_bytes += entry;
    KEELKV_CHECK(read_all(kShard) == expected_bytes, "the entries up to lsn {} differ", end_lsn);
    return true;
  }

  std::vector<std::string> entries_;
  Lsn synced_lsn_ = 1;
  bool is_damaged_ = false;
};

}  // namespace
}  // namespace keelkv::log

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace keelkv;
  using namespace keelkv::log;
  set_log_level(LogLevel::kError);
  StorageRun run;
  ByteReader reader({reinterpret_cast<const char*>(data), std::min(size, kMaxInputBytes)});
  while (!reader.is_at_end()) {
    const auto step = static_cast<Step>(reader.read_byte() % std::to_underlying(Step::kCount));
    if (!run.run_step(step, reader.read_fixed<std::uint16_t>())) break;
  }
  return 0;
}
