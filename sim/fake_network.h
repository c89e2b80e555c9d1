// TCP between simulated processes: ordered bytes, a window, delays, and links that can be cut.
#pragma once

#include <array>
#include <cstdint>
#include <ext/malloc_allocator.h>
#include <list>
#include <map>
#include <memory>
#include <set>
#include <string>

#include "runtime/io/network.h"
#include "sim/hardware.h"
#include "sim/world.h"

namespace eshuf::sim {

// Bits are flipped only on connections to this port. HTTP leaves that to TLS.
inline constexpr std::string_view kRpcPort = ":7000";
inline constexpr std::string_view kHttpPort = ":8000";

struct LinkSpeeds {
  Duration delay = 100us;  // The least one way. Chance adds up to as much again.
  uint64_t bytes_per_second = 1'000'000'000;
  size_t window_bytes = 1 << 20;
};

class FakeNetwork;
class FakeListener;

// Bytes on their way in one direction.
struct Pipe {
  // On a real machine these are the kernel's, so they bypass operator new and the meter of heaps.
  using Bytes = std::basic_string<char, std::char_traits<char>, __gnu_cxx::malloc_allocator<char>>;
  struct Packet {
    Instant arrives;
    Bytes bytes;
  };
  enum class End : uint8_t { kOpen, kClosed, kReset, kVanished };

  FakeNetwork* from;
  FakeNetwork* to;
  std::list<Packet> packets;
  size_t front_read = 0;
  size_t unread = 0;
  Instant last_arrival;
  std::list<Packet> unsent;  // Waiting for shared links, and for the disk until `arrives`.
  End end = End::kOpen;
  Signal changed;
};

struct Connection : UnlinkingHook {
  std::array<Pipe, 2> pipes;
  bool checksummed = false;
};

// All that the endpoints share. It must outlive them.
struct Switchboard {
  World& world;
  LinkSpeeds speeds;
  std::map<std::string, FakeNetwork*, std::less<>> endpoints;
  UnlinkingList<Connection> connections;
  Signal mended;
  RunQueue wires;
  TaskGroup carriers{wires};  // One for each pipe that has unsent packets.
};

// One process's endpoint, whose addresses are "NAME:PORT".
class FakeNetwork final : public Network {
 public:
  FakeNetwork(Switchboard& board, std::string name);

  std::unique_ptr<Listener> Listen(const std::string& address) override;
  Task<std::unique_ptr<Stream>> Connect(std::string address) override;

  // While it is cut, what this endpoint sends to the other waits. Cuts add up.
  void Cut(const FakeNetwork& to) { cuts_.insert(to.name_); }
  void CutBothWays(FakeNetwork& other) {
    Cut(other);
    other.Cut(*this);
  }
  void Mend(const FakeNetwork& to);
  [[nodiscard]] bool Reaches(const FakeNetwork& to) const;

  // Streams that are destroyed without power tell their peers nothing.
  void SetPower(bool on);
  [[nodiscard]] bool powered() const { return powered_; }

  // For one packet to or from `other`.
  Duration Delay(const FakeNetwork& other);

  [[nodiscard]] const std::string& name() const { return name_; }

  Hardware* hardware = nullptr;  // Of its machine, if that is simulated.
  int slowness = 1;              // Multiplies delays, and divides the rate.
  int flip_percent = 0;          // Of the writes to or from it.
  uint64_t writes = 0;           // To or from it. So is the next.
  uint64_t bytes = 0;
  int64_t streams_open = 0;
  int64_t streams_open_max = 0;
  uint64_t connections_opened = 0;

 private:
  friend FakeListener;

  void WakeWaiting();

  Switchboard* board_;
  std::string name_;
  bool powered_ = true;
  std::multiset<std::string> cuts_;
  std::map<std::string, FakeListener*> listeners_;
};

}  // namespace eshuf::sim
