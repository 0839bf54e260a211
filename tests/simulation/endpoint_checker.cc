#include "simulation/endpoint_checker.h"

#include <algorithm>

namespace keelkv::simulation {

// --- Registers ---

EndpointChecker::WriterIndex EndpointChecker::add_writer(bool has_total_order) {
  writers_.push_back({has_total_order});
  return writers_.size() - 1;
}

std::size_t EndpointChecker::begin_write(WriterIndex writer_index, std::size_t tag_index) {
  constexpr std::size_t kRecentWriteCount = 12;
  recent_writer_indexes_.push_back(writer_index);
  if (recent_writer_indexes_.size() > kRecentWriteCount) recent_writer_indexes_.pop_front();
  std::vector<Write>& writes = writers_[writer_index].writes;
  writes.push_back({tag_index, scheduler_.get_time()});
  return writes.size();
}

void EndpointChecker::finish_write(WriterIndex writer_index, std::size_t number,
                                   RequestOutcome outcome) {
  Writer& writer = writers_[writer_index];
  Write& write = writer.writes[number - 1];
  write.outcome = outcome;
  if (outcome == RequestOutcome::kExecuted) {
    std::size_t& shown_number = writer.shown_numbers[write.tag_index];
    shown_number = std::max(shown_number, number);
  }
  check_write(writer_index, number);
}

void EndpointChecker::check_write(WriterIndex writer_index, std::size_t number) {
  const Write& write = writers_[writer_index].writes[number - 1];
  if (write.outcome == RequestOutcome::kRefused && write.first_seen_time)
    scheduler_.report_violation("write {} of writer {} was refused, and read", number,
                                writer_index);
  if (write.outcome == RequestOutcome::kExecuted && write.was_overtaken) {
    scheduler_.report_violation("a reader missed write {} of writer {} after a later one", number,
                                writer_index);
  }
}

EndpointChecker::Read EndpointChecker::draw_read(std::optional<WriterIndex> writer_index) {
  if (!writer_index && !recent_writer_indexes_.empty())
    writer_index = recent_writer_indexes_[scheduler_.draw_index(recent_writer_indexes_.size())];
  Read read{writer_index.value_or(0), scheduler_.draw_index(kTagCount)};
  const Writer& writer = writers_[read.writer_index];
  if (!writer.writes.empty()) {
    const std::size_t age = scheduler_.draw_index(std::min<std::size_t>(writer.writes.size(), 3));
    read.tag_index = writer.writes[writer.writes.size() - 1 - age].tag_index;
  }
  read.min_number = writer.shown_numbers[read.tag_index];
  return read;
}

void EndpointChecker::check_read(const Read& read, std::size_t number, bool has_total_order,
                                 SeenNumbers& seen) {
  Writer& writer = writers_[read.writer_index];
  if (const std::size_t min_number = std::max(read.min_number, seen[read.tag_index]);
      number < min_number) {
    return scheduler_.report_violation("a read shows write {} of writer {} after a reply showed {}",
                                       number, read.writer_index, min_number);
  }
  seen[read.tag_index] = number;
  if (number > 0) {
    Write& write = writer.writes.at(number - 1);
    if (!write.first_seen_time) write.first_seen_time = scheduler_.get_time();
    writer.shown_numbers[read.tag_index] = std::max(writer.shown_numbers[read.tag_index], number);
    check_write(read.writer_index, number);
  }
  if (!has_total_order || !writer.has_total_order) return;
  for (std::size_t later = number + 1; later < std::ranges::max(seen); ++later) {
    if (writer.writes[later - 1].tag_index != read.tag_index) continue;
    writer.writes[later - 1].was_overtaken = true;
    check_write(read.writer_index, later);
  }
}

void EndpointChecker::check_read_precedes_write(const Read& read, std::size_t number,
                                                WriterIndex writer_index,
                                                std::size_t write_number) {
  const std::optional<Duration>& seen_time =
      writers_[writer_index].writes[write_number - 1].first_seen_time;
  if (number > 0 && seen_time &&
      *seen_time < writers_[read.writer_index].writes[number - 1].start_time) {
    scheduler_.report_violation("a read took effect after the later write {} of writer {}",
                                write_number, writer_index);
  }
}

// --- Queues ---

std::size_t EndpointChecker::begin_push(std::size_t tag_index) {
  elements_.push_back({tag_index});
  return elements_.size() - 1;
}

void EndpointChecker::finish_push(std::size_t element, RequestOutcome outcome) {
  elements_[element].outcome = outcome;
  ++queues_[elements_[element].tag_index].push_count;
  if (outcome == RequestOutcome::kRefused && elements_[element].is_popped)
    scheduler_.report_violation("element {} was refused, and popped", element);
}

void EndpointChecker::record_pop(std::size_t element) {
  if (std::exchange(elements_.at(element).is_popped, true))
    scheduler_.report_violation("element {} was popped twice", element);
  if (elements_[element].outcome == RequestOutcome::kRefused)
    scheduler_.report_violation("element {} was refused, and popped", element);
}

void EndpointChecker::record_empty_queue(std::size_t tag_index, std::size_t push_count) {
  Queue& queue = queues_[tag_index];
  queue.drained_push_count = std::max(queue.drained_push_count, push_count);
}

std::optional<std::size_t> EndpointChecker::find_undrained_tag() const {
  const auto queue = std::ranges::find_if(queues_, [](const Queue& candidate) {
    return candidate.drained_push_count < candidate.push_count;
  });
  return queue == queues_.end() ? std::nullopt : std::optional(queue - queues_.begin());
}

void EndpointChecker::check_lost_elements() {
  std::array<std::size_t, kTagCount> lost_counts{};
  for (const Element& element : elements_) {
    if (element.outcome != RequestOutcome::kExecuted || element.is_popped) continue;
    if (++lost_counts[element.tag_index] > queues_[element.tag_index].unknown_pop_count)
      scheduler_.report_violation("queue {} has lost an element", element.tag_index);
  }
}

}  // namespace keelkv::simulation
