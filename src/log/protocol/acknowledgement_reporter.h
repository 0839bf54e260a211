// Collects the acknowledgements that gateways have asked for, so that one message per connection
// reports all logs of a sync.
#pragma once

#include <map>

#include "log/protocol/messages.h"

namespace keelkv::log {

class AcknowledgementReporter {
 public:
  void add_acknowledgement(ConnectionId connection, const Acknowledgement& acknowledgement) {
    MessageBody& body =
        reports_.try_emplace(connection, std::in_place_type<AcknowledgementReport>).first->second;
    std::get<AcknowledgementReport>(body).acknowledgements.push_back(acknowledgement);
  }

  void send_reports(MessageSender& sender) {
    for (auto& [connection, body] : reports_) {
      auto& acknowledgements = std::get<AcknowledgementReport>(body).acknowledgements;
      if (acknowledgements.empty()) continue;
      sender.send(connection, 0, body);
      acknowledgements.clear();
    }
  }

  void remove_connection(ConnectionId connection) { reports_.erase(connection); }

 private:
  std::map<ConnectionId, MessageBody> reports_;  // They are kept for their capacity.
};

}  // namespace keelkv::log
