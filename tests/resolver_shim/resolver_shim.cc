// A preloaded getaddrinfo() for names that end in ".test". The file $KEELKV_HOSTS_DIRECTORY/NAME
// holds the duration of the lookup in seconds, and then the addresses.
#include <dlfcn.h>
#include <netdb.h>
#include <unistd.h>

#include <array>
#include <cstdio>
#include <cstdlib>
#include <string_view>

extern "C" int getaddrinfo(const char* name, const char* service, const addrinfo* hints,
                           addrinfo** result) {
  const auto resolve = reinterpret_cast<decltype(&getaddrinfo)>(dlsym(RTLD_NEXT, "getaddrinfo"));
  if (name == nullptr || !std::string_view(name).ends_with(".test")) {
    return resolve(name, service, hints, result);
  }
  std::array<char, 4096> text{};
  std::snprintf(text.data(), text.size(), "%s/%s", std::getenv("KEELKV_HOSTS_DIRECTORY"), name);
  std::FILE* file = std::fopen(text.data(), "r");
  if (file == nullptr) return EAI_NONAME;
  if (std::fscanf(file, "%63s", text.data()) == 1) sleep(std::strtoul(text.data(), nullptr, 10));
  *result = nullptr;
  for (addrinfo** end = result; std::fscanf(file, "%63s", text.data()) == 1;) {
    resolve(text.data(), service, hints, end);
    while (*end != nullptr) end = &(*end)->ai_next;
  }
  std::fclose(file);
  return *result == nullptr ? EAI_AGAIN : 0;
}
