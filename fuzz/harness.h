// What the targets share. Each input gets a new simulated process, so a finding repeats by itself.
#pragma once

#include <unistd.h>

#include <array>
#include <cstdint>
#include <filesystem>
#include <fstream>
#include <functional>
#include <memory>
#include <random>
#include <string>
#include <string_view>

#include "runtime/base/checksum.h"
#include "runtime/io/stream_io.h"
#include "sim/process.h"
#include "sim/world.h"

namespace eshuf::fuzz {

// Each target defines it. A refusal is a right answer; a crash, a CHECK or a hang is a finding.
void Fuzz(std::string_view input);

inline void RequireNoViolation(const sim::Outcome& outcome) {
  if (outcome.violation.empty()) return;
  fmt::print(stderr, "{}\n", outcome.violation);
  std::abort();
}

// The server and its client talk over a simulated network, in simulated time.
class Scene {
 public:
  using Server = std::function<Task<>(Scene&)>;

  // Runs until the client ends. The server must not end before it.
  static void Play(const Server& server, const Server& client) {
    Scene scene;
    scene.host.Start(server(scene));
    scene.host.Start(scene.StopAfter(client));
    scene.world.Run();
    scene.host.Kill();
    RequireNoViolation(scene.world.outcome());
  }

  // Writes the bytes in pieces that arrive apart. The bytes themselves decide where the cuts fall.
  Task<> Deliver(Stream& stream, std::string_view bytes) {
    std::minstd_rand dice(Crc32(bytes));
    const size_t piece_bytes_max = std::array<size_t, 4>{1, 4, 64, 65536}[dice() % 4];
    while (!bytes.empty()) {
      std::string_view piece = bytes.substr(0, 1 + dice() % piece_bytes_max);
      bytes.remove_prefix(piece.size());
      co_await WriteAll(host, stream, std::span(&piece, 1), 2s);
      co_await host.Sleep(1ms);
    }
  }

  // Writes the bytes to the listener's port, and reads until it is closed or falls silent.
  Task<> Exchange(const Listener& listener, std::string_view bytes) {
    const std::unique_ptr<Stream> stream = co_await host.network().Connect(listener.address());
    co_await Deliver(*stream, bytes);
    std::array<char, 4096> answer{};
    while (co_await ReadSome(host, *stream, answer, 2s) > 0) {
    }
  }

  sim::World world{1, false};
  sim::Switchboard board{.world = world};
  sim::Process host{board, "here", {}};
  std::unique_ptr<Listener> rpc = host.network().Listen("here:7000");
  std::unique_ptr<Listener> http = host.network().Listen("here:8000");

 private:
  Task<> StopAfter(const Server& client) {
    std::ignore = co_await Try(client(*this));
    world.Stop();
  }
};

// Real files, for one input.
class Folder {
 public:
  Folder() { std::filesystem::create_directory(path); }
  Folder(const Folder&) = delete;
  Folder& operator=(const Folder&) = delete;
  ~Folder() { std::filesystem::remove_all(path); }

  std::string Write(std::string_view name, std::string_view bytes) {
    std::ofstream(path / name, std::ios::binary) << bytes;
    return path / name;
  }

  const std::filesystem::path path =
      std::filesystem::temp_directory_path() / fmt::format("eshuf-fuzz-{}", getpid());
};

// Removes and returns what comes before the next `separator`, or all if there is none.
inline std::string_view CutAt(std::string_view& input, std::string_view separator) {
  const std::string_view piece = input.substr(0, input.find(separator));
  input.remove_prefix(std::min(input.size(), piece.size() + separator.size()));
  return piece;
}

}  // namespace eshuf::fuzz

// NOLINTNEXTLINE(misc-definitions-in-headers): a target is one source file.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  eshuf::fuzz::Fuzz({reinterpret_cast<const char*>(data), size});
  return 0;
}
