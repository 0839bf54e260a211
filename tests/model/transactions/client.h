// A client and its router: draws requests, and records their results.
#pragma once

#include <deque>

#include "model/transactions/call.h"

namespace keelkv::transaction_model {

class Client {
 public:
  // Schedules the requests, and the failures of the client's endpoint.
  Client(Cluster& cluster, AttemptRegistry& registry, std::deque<Request>& requests, int index);

  bool is_finished() const { return is_finished_; }

 private:
  Request draw_request();
  void start_request();
  void watch_keys();
  void read_replica();
  void send_request(bool is_resend);
  void handle_result(const CallResult& result);
  void check_watch_conflict() const;
  void schedule_next_request();
  void replace_front();
  void fail_front();

  Cluster& cluster_;
  Environment& environment_;
  AttemptRegistry& registry_;
  std::deque<Request>& requests_;
  const int index_;
  std::shared_ptr<Front> front_;
  Request* request_ = nullptr;
  std::shared_ptr<Call> call_;
  int stamp_;
  int request_count_ = 0;
  bool is_finished_ = false;
};

}  // namespace keelkv::transaction_model
