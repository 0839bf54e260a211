// Checks that the requests on a set of counters are strictly serializable.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/clock.h"

namespace keelkv::simulation {

// Each increment has a value of its own, so the replies order the requests of each counter. Those
// orders, the connections' orders and real time must form no cycle.
class CounterHistory {
 public:
  struct Access {
    std::size_t key_index = 0;
    bool is_increment = false;
    std::int64_t value = 0;
  };

  struct Request {
    std::string client_name;
    Duration start_time{};
    Duration end_time{};
    std::vector<Access> accesses = {};
    std::optional<std::size_t> predecessor_index = {};  // Its connection orders it after that one.
  };

  // Takes a request that was executed, and returns its index.
  std::size_t add_request(Request request) {
    requests_.push_back(std::move(request));
    return requests_.size() - 1;
  }
  // Returns the requests of one cycle, or an empty string.
  std::string find_cycle() const;

 private:
  std::vector<Request> requests_;
};

}  // namespace keelkv::simulation
