// How a primary handles each message, as a participant and as a home.
#pragma once

#include "model/transactions/primary.h"

namespace keelkv::transaction_model {

enum class Handling { kDone, kMustWait };

// Precondition: `primary` owns `message.slot`.
Handling handle_message(Primary& primary, const Message& message);

}  // namespace keelkv::transaction_model
