// Checks what the clients of endpoints and routers see of each other's writes.
#pragma once

#include <array>
#include <deque>
#include <optional>
#include <vector>

#include "simulation/scheduler.h"

namespace keelkv::simulation {

// The clients use this many hash tags, whose slots are moved.
inline constexpr std::size_t kTagCount = 6;

enum class RequestOutcome : std::uint8_t { kPending, kExecuted, kRefused, kUnknown };

// Each connection is a writer. It numbers its writes from 1, and each stores its number in the
// writer's register of one tag. Each tag also has a queue, whose elements are numbered from 0.
class EndpointChecker {
 public:
  using WriterIndex = std::size_t;

  struct Read {
    WriterIndex writer_index = 0;
    std::size_t tag_index = 0;
    std::size_t min_number = 0;  // A reply had shown this before the read was sent.
  };

  // Holds what the earlier replies of one connection have shown of one writer.
  using SeenNumbers = std::array<std::size_t, kTagCount>;

  explicit EndpointChecker(Scheduler& scheduler) : scheduler_(scheduler) {}

  // --- Registers ---

  WriterIndex add_writer(bool has_total_order);
  std::size_t begin_write(WriterIndex writer_index, std::size_t tag_index);
  void finish_write(WriterIndex writer_index, std::size_t number, RequestOutcome outcome);
  // Prefers the registers that are being written.
  Read draw_read(std::optional<WriterIndex> writer_index);
  // `has_total_order` describes the reader's connection.
  void check_read(const Read& read, std::size_t number, bool has_total_order, SeenNumbers& seen);
  // `read` has returned `number`, and must have taken effect before the given write.
  void check_read_precedes_write(const Read& read, std::size_t number, WriterIndex writer_index,
                                 std::size_t write_number);

  // --- Queues ---

  std::size_t begin_push(std::size_t tag_index);
  void finish_push(std::size_t element, RequestOutcome outcome);
  void record_pop(std::size_t element);
  void record_unknown_pop(std::size_t tag_index) { ++queues_[tag_index].unknown_pop_count; }
  // A pop that was sent at `push_count` has found the queue empty.
  void record_empty_queue(std::size_t tag_index, std::size_t push_count);
  std::size_t get_push_count(std::size_t tag_index) const { return queues_[tag_index].push_count; }
  // Returns a tag whose queue may still have an element that was pushed with a reply.
  std::optional<std::size_t> find_undrained_tag() const;
  // Precondition: no request is pending, and every queue is drained.
  void check_lost_elements();

 private:
  struct Write {
    std::size_t tag_index = 0;
    Duration start_time{};
    RequestOutcome outcome = RequestOutcome::kPending;
    std::optional<Duration> first_seen_time = {};
    bool was_overtaken = false;  // A reader has seen a later write, and then not this one.
  };

  struct Writer {
    bool has_total_order = false;
    std::vector<Write> writes = {};
    SeenNumbers shown_numbers{};
  };

  struct Element {
    std::size_t tag_index = 0;
    RequestOutcome outcome = RequestOutcome::kPending;
    bool is_popped = false;
  };

  struct Queue {
    std::size_t push_count = 0;  // This counts the pushes that have been answered.
    std::size_t drained_push_count = 0;
    std::size_t unknown_pop_count = 0;
  };

  void check_write(WriterIndex writer_index, std::size_t number);

  Scheduler& scheduler_;
  std::deque<Writer> writers_;
  std::deque<WriterIndex> recent_writer_indexes_;
  std::vector<Element> elements_;
  std::array<Queue, kTagCount> queues_;
};

}  // namespace keelkv::simulation
