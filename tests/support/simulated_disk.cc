#include "support/simulated_disk.h"

#include <algorithm>
#include <utility>

#include "base/check.h"

namespace keelkv::log {
namespace {

constexpr std::uint64_t kSectorBytes = 512;

void overwrite_range(std::string& contents, std::uint64_t offset, std::string_view bytes) {
  if (contents.size() < offset + bytes.size()) contents.resize(offset + bytes.size());
  std::ranges::copy(bytes, contents.data() + offset);
}

}  // namespace

class SimulatedFileSystem::OpenFile final : public File {
 public:
  OpenFile(SimulatedFileSystem& disk, std::uint64_t inode_number, bool is_direct)
      : disk_(disk), inode_number_(inode_number), is_direct_(is_direct) {}

  Result<std::size_t> read(std::uint64_t offset, std::span<char> output) override {
    check_alignment(offset, {output.data(), output.size()});
    KEELKV_RETURN_IF_ERROR(disk_.check_available());
    const std::string& contents = get_inode().contents;
    return offset < contents.size() ? contents.copy(output.data(), output.size(), offset) : 0;
  }

  Status write(std::uint64_t offset, std::string_view bytes) override {
    check_alignment(offset, bytes);
    KEELKV_RETURN_IF_ERROR(disk_.count_operation());
    const std::uint64_t size = get_inode().contents.size();
    const std::uint64_t end = offset + bytes.size();
    if (end > size && disk_.get_used_bytes() + (end - size) > disk_.capacity_bytes_) {
      return make_error(ErrorCode::kNoSpace, "simulated disk is full");
    }
    record_change({.offset = offset, .bytes = std::string(bytes)});
    return {};
  }

  Status sync() override {
    KEELKV_RETURN_IF_ERROR(disk_.count_operation());
    Inode& inode = get_inode();
    for (const Change& change : std::exchange(inode.unsynced_changes, {})) {
      apply_change(change, inode.synced_contents);
    }
    return {};
  }

  // Like RWF_DSYNC, this leaves the file's other changes unsynced.
  Status write_durably(std::uint64_t offset, std::string_view bytes) override {
    KEELKV_RETURN_IF_ERROR(write(offset, bytes));
    KEELKV_RETURN_IF_ERROR(disk_.count_operation());
    Inode& inode = get_inode();
    std::erase_if(inode.unsynced_changes, [&](const Change& change) {
      const bool overlaps = change.offset < offset + bytes.size() &&
                            (change.is_truncation || offset < change.offset + change.bytes.size());
      if (overlaps) apply_change(change, inode.synced_contents);
      return overlaps;
    });
    return {};
  }

  Result<std::uint64_t> get_size() override {
    KEELKV_RETURN_IF_ERROR(disk_.check_available());
    return get_inode().contents.size();
  }

  Status truncate(std::uint64_t size) override {
    KEELKV_RETURN_IF_ERROR(disk_.count_operation());
    record_change({.offset = size, .is_truncation = true});
    return {};
  }

  Status allocate(std::uint64_t size) override {
    const std::uint64_t old_size = get_inode().contents.size();
    return size > old_size ? write(old_size, std::string(size - old_size, '\0')) : Status();
  }

 private:
  Inode& get_inode() { return disk_.inodes_.at(inode_number_); }

  void record_change(Change change) {
    apply_change(change, get_inode().contents);
    get_inode().unsynced_changes.push_back(std::move(change));
  }

  void check_alignment(std::uint64_t offset, std::string_view bytes) const {
    const auto address = reinterpret_cast<std::uintptr_t>(bytes.data());
    KEELKV_CHECK(!is_direct_ || (offset | bytes.size() | address) % kBlockBytes == 0,
                 "unaligned direct I/O: offset {}, size {}", offset, bytes.size());
  }

  SimulatedFileSystem& disk_;
  std::uint64_t inode_number_;
  bool is_direct_;
};

Result<std::unique_ptr<File>> SimulatedFileSystem::open_file(const std::string& name,
                                                             OpenOptions options) {
  KEELKV_RETURN_IF_ERROR(check_available());
  if (!directory_.contains(name)) {
    if (!options.create) return make_error(ErrorCode::kNotFound, "no file {:?}", name);
    KEELKV_RETURN_IF_ERROR(count_operation());
    inodes_[next_inode_number_] = {};
    directory_[name] = next_inode_number_++;
  }
  return std::make_unique<OpenFile>(*this, directory_.at(name), options.direct);
}

Status SimulatedFileSystem::remove_file(const std::string& name) {
  KEELKV_RETURN_IF_ERROR(count_operation());
  directory_.erase(name);
  return {};
}

Result<std::vector<std::string>> SimulatedFileSystem::list_files() {
  KEELKV_RETURN_IF_ERROR(check_available());
  std::vector<std::string> names;
  names.reserve(directory_.size());
  for (const auto& [name, inode_number] : directory_) names.push_back(name);
  return names;
}

Status SimulatedFileSystem::sync_directory() {
  KEELKV_RETURN_IF_ERROR(count_operation());
  synced_directory_ = directory_;
  return {};
}

Result<DiskSpace> SimulatedFileSystem::get_space() {
  KEELKV_RETURN_IF_ERROR(check_available());
  return DiskSpace{.total_bytes = capacity_bytes_,
                   .free_bytes = capacity_bytes_ - std::min(capacity_bytes_, get_used_bytes())};
}

void SimulatedFileSystem::lose_power() {
  for (const auto& [name, inode_number] : Directory(synced_directory_)) {
    if (!directory_.contains(name) && random_() % 2 == 0) synced_directory_.erase(name);
  }
  for (const auto& [name, inode_number] : directory_) {
    if (random_() % 2 == 0) synced_directory_[name] = inode_number;
  }
  directory_ = synced_directory_;

  std::map<std::uint64_t, Inode> surviving_inodes;
  for (const auto& [name, inode_number] : directory_) {
    Inode& inode = surviving_inodes[inode_number] = std::move(inodes_.at(inode_number));
    for (const Change& change : std::exchange(inode.unsynced_changes, {})) {
      apply_change_partially(change, inode.synced_contents);
    }
    inode.contents = inode.synced_contents;
  }
  inodes_ = std::move(surviving_inodes);
}

std::uint64_t SimulatedFileSystem::get_used_bytes() const {
  std::uint64_t total = 0;
  for (const auto& [name, inode_number] : directory_) {
    total += inodes_.at(inode_number).contents.size();
  }
  return total;
}

std::string_view SimulatedFileSystem::get_contents(const std::string& name) const {
  return inodes_.at(directory_.at(name)).contents;
}

void SimulatedFileSystem::flip_bit(const std::string& name, std::uint64_t offset) {
  Inode& inode = inodes_.at(directory_.at(name));
  const auto mask = static_cast<char>(1U << (random_() % 8));
  if (offset < inode.contents.size()) inode.contents[offset] ^= mask;
  if (offset < inode.synced_contents.size()) inode.synced_contents[offset] ^= mask;
}

void SimulatedFileSystem::apply_change(const Change& change, std::string& contents) {
  if (change.is_truncation) {
    contents.resize(change.offset);
  } else {
    overwrite_range(contents, change.offset, change.bytes);
  }
}

void SimulatedFileSystem::apply_change_partially(const Change& change, std::string& contents) {
  const std::uint64_t outcome = random_() % 3;
  if (outcome == 0) return;
  if (outcome == 1 || change.is_truncation) return apply_change(change, contents);
  // The kernel writes whole blocks, including the bytes around the change.
  const std::uint64_t first_offset = change.offset / kBlockBytes * kBlockBytes;
  std::string blocks =
      contents.substr(std::min(first_offset, contents.size()),
                      round_up_to_block(change.offset + change.bytes.size()) - first_offset);
  overwrite_range(blocks, change.offset - first_offset, change.bytes);
  for (std::uint64_t start = 0; start < blocks.size(); start += kSectorBytes) {
    std::string sector = blocks.substr(start, kSectorBytes);
    const std::uint64_t sector_outcome = random_() % 4;
    if (sector_outcome == 0) continue;
    if (sector_outcome == 1) std::ranges::generate(sector, [this] { return random_(); });
    overwrite_range(contents, first_offset + start, sector);
  }
}

Status SimulatedFileSystem::check_available() const {
  if (has_failed()) return make_error(ErrorCode::kIo, "simulated disk failure");
  return {};
}

Status SimulatedFileSystem::count_operation() {
  KEELKV_RETURN_IF_ERROR(check_available());
  if (operations_until_failure_ != kNever) --operations_until_failure_;
  return {};
}

void SimulatedDiskExecutor::submit(DiskQueue queue, Job job) {
  queues_.at(std::to_underlying(queue)).push_back(std::move(job));
  if (submit_observer_) submit_observer_(queue);
}

std::size_t SimulatedDiskExecutor::get_job_count(DiskQueue queue) const {
  return queues_.at(std::to_underlying(queue)).size();
}

DiskExecutor::Task SimulatedDiskExecutor::run_job(DiskQueue queue, std::size_t index) {
  KEELKV_CHECK(queue != DiskQueue::kWriteback || index == 0);
  std::deque<Job>& jobs = queues_.at(std::to_underlying(queue));
  Job job = std::move(jobs.at(index));
  jobs.erase(jobs.begin() + static_cast<std::ptrdiff_t>(index));
  return job();
}

void SimulatedDiskExecutor::run_until_idle() {
  for (std::size_t index = 0; index < kDiskQueueCount;) {
    if (queues_.at(index).empty()) {
      ++index;
      continue;
    }
    run_job(static_cast<DiskQueue>(index))();
    index = 0;
  }
}

}  // namespace keelkv::log
