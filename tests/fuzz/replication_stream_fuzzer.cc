// A live migration must translate any replication stream, or reject it, however the stream is
// divided. It must also decode any stored state without a crash.
#include "base/check.h"
#include "base/codec.h"
#include "migration/stream_reader.h"
#include "migration/target_state.h"
#include "migration/translator.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace keelkv;
  using namespace keelkv::migration;
  const std::string_view input(reinterpret_cast<const char*>(data), size);
  std::ignore = decode<Control>(input);
  std::ignore = decode<Origin>(input);

  const auto database = size % 3 == 0 ? std::optional<std::uint64_t>(size % 2) : std::nullopt;
  const std::size_t chunk_bytes = 1 + (size % 61);
  std::uint64_t selected_database = 0;
  StreamReader reader;
  for (std::size_t offset = 0; offset < size; offset += chunk_bytes) {
    reader.get_buffer().append(input.substr(offset, chunk_bytes));
    while (true) {
      const auto result = reader.read_command();
      if (!result) return 0;
      const std::optional<StreamReader::Command>& command = *result;
      if (!command) break;
      if (command->arguments.empty()) continue;
      const auto translation = translate_command(command->arguments, database, selected_database);
      if (!translation) continue;
      for (const client::Request& request : translation->requests)
        KEELKV_CHECK(request.command.size() >= 2, "a translated request has no key");
    }
  }
  return 0;
}
