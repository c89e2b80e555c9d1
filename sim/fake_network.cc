#include "sim/fake_network.h"

#include <algorithm>
#include <deque>
#include <optional>
#include <utility>

#include "runtime/io/address.h"

namespace eshuf::sim {
namespace {

using End = Pipe::End;

Error Reset() { return {ErrorKind::kUnavailable, "connection reset"}; }

// Has the two machines spend their time on so many bytes, and returns when both have.
Instant Occupy(const Pipe& pipe, Instant now, uint64_t bytes, bool new_message) {
  Instant done = now;
  Hardware* const from = pipe.from->hardware;
  Hardware* const to = pipe.to->hardware;
  for (const auto& [end, link] : {std::pair(from, &Hardware::link_out), {to, &Hardware::link_in}}) {
    if (end == nullptr) continue;
    const uint64_t extra = new_message ? end->speeds.core_bytes_per_message : 0;
    done = std::max(done, end->cores.Serve(now, bytes + extra));
    if (from != to) done = std::max(done, (end->*link).Serve(now, bytes));
  }
  return done;
}

// A pipe has one slice at a time in each queue, so that all get equal shares, as TCP's flows do.
// NOLINTNEXTLINE(performance-unnecessary-value-param): it keeps the pipes.
Task<> Carry(World& world, std::shared_ptr<Connection> connection, size_t side) {
  Pipe& pipe = connection->pipes.at(side);
  const Pipe& back = connection->pipes.at(1 - side);
  const Hardware& hardware =
      pipe.from->hardware != nullptr ? *pipe.from->hardware : *pipe.to->hardware;
  for (; !pipe.unsent.empty(); pipe.unsent.pop_front()) {
    const Pipe::Packet& packet = pipe.unsent.front();
    if (packet.arrives > world.now()) co_await world.SleepUntil(packet.arrives);
    for (size_t done = 0; done < packet.bytes.size(); done += hardware.speeds.slice_bytes) {
      if (pipe.end == End::kVanished || back.end != End::kOpen) break;
      Pipe::Bytes slice = packet.bytes.substr(done, hardware.speeds.slice_bytes);
      co_await world.SleepUntil(Occupy(pipe, world.now(), slice.size(), done == 0));
      pipe.last_arrival = std::max(pipe.last_arrival, world.now() + pipe.from->Delay(*pipe.to));
      pipe.packets.push_back({.arrives = pipe.last_arrival, .bytes = std::move(slice)});
      pipe.changed.NotifyAll();
    }
  }
  pipe.changed.NotifyAll();
}

class FakeStream final : public Stream {
 public:
  FakeStream(Switchboard& board, std::shared_ptr<Connection> connection, size_t side)
      : board_(&board),
        world_(&board.world),
        connection_(std::move(connection)),
        side_(side),
        out_(&connection_->pipes.at(side)),
        in_(&connection_->pipes.at(1 - side)) {
    FakeNetwork& self = *out_->from;
    self.streams_open_max = std::max(self.streams_open_max, ++self.streams_open);
  }

  ~FakeStream() override {
    --out_->from->streams_open;
    if (out_->from->powered()) {
      out_->end = in_->unread > 0 ? End::kReset : End::kClosed;
      Depart(0);
    } else {
      out_->end = End::kVanished;
      while (!out_->packets.empty() && out_->packets.back().arrives > world_->now()) {
        out_->packets.pop_back();
      }
    }
    out_->changed.NotifyAll();
    in_->changed.NotifyAll();
  }

  std::optional<size_t> TryRead(std::span<char> into) override {
    size_t count = 0;
    while (count < into.size() && !in_->packets.empty() && Arrived()) {
      const Pipe::Bytes& bytes = in_->packets.front().bytes;
      const size_t copied = bytes.copy(&into[count], into.size() - count, in_->front_read);
      count += copied;
      in_->front_read += copied;
      if (in_->front_read < bytes.size()) break;
      in_->packets.pop_front();
      in_->front_read = 0;
    }
    in_->unread -= count;
    if (count > 0) in_->changed.NotifyAll();
    if (count > 0 || !Arrived()) return count;
    if (in_->end != End::kClosed) throw Reset();
    return std::nullopt;
  }

  size_t BytesArrived() override {
    if (!Arrived()) return 0;  // A cut holds back even what is due.
    size_t bytes = 0;
    for (const Pipe::Packet& packet : in_->packets) {
      if (packet.arrives > world_->now()) break;
      bytes += packet.bytes.size();
    }
    return bytes - in_->front_read;
  }

  size_t TryWrite(std::span<const std::string_view> pieces) override {
    if (Refused()) throw Reset();
    size_t size = 0;
    for (const std::string_view piece : pieces) size += piece.size();
    size = std::min(size, Room());
    if (size == 0) return 0;
    Pipe::Bytes bytes;
    bytes.reserve(size);
    for (const std::string_view piece : pieces) bytes += piece.substr(0, size - bytes.size());
    MaybeFlip(bytes);
    for (FakeNetwork* endpoint : {out_->from, out_->to}) {
      ++endpoint->writes;
      endpoint->bytes += size;
    }
    world_->Trace(size);
    if (out_->from->hardware == nullptr && out_->to->hardware == nullptr) {
      SendInPackets(std::move(bytes));
    } else {
      if (out_->unsent.empty()) board_->carriers.Spawn(Carry(*world_, connection_, side_));
      const Instant read = world_->offloaded != nullptr ? world_->offloaded->disk_done : Instant();
      out_->unsent.push_back({.arrives = read, .bytes = std::move(bytes)});
    }
    out_->unread += size;
    out_->changed.NotifyAll();
    if (in_->end == End::kVanished) in_->changed.NotifyAll();
    return size;
  }

  Task<> Readable() override {
    while (!Arrived()) {
      if (const std::optional<Instant> due = NextArrival()) {
        co_await world_->SleepUntil(*due);
      } else {
        co_await in_->changed.Wait();
      }
    }
  }

  Task<> Writable() override {
    while (Room() == 0 && !Refused()) co_await out_->changed.Wait();
  }

 private:
  // What has been sent keeps its speed. So a slow link takes only a few seconds' worth, or it would
  // stay slow for long after its fault has ended.
  [[nodiscard]] size_t Room() const {
    const int slowness = std::max(out_->from->slowness, out_->to->slowness);
    const size_t window =
        std::min(board_->speeds.window_bytes, 1 + (5 * board_->speeds.bytes_per_second / slowness));
    return window - std::min(window, out_->unread);
  }

  // Returns when that many bytes, sent now, will arrive.
  Instant Depart(size_t size) {
    const int slowness = std::max(out_->from->slowness, out_->to->slowness);
    const Duration on_the_wire = Duration(1s) * size / board_->speeds.bytes_per_second * slowness;
    const Instant earliest = world_->now() + out_->from->Delay(*out_->to);
    return out_->last_arrival = std::max(out_->last_arrival, earliest) + on_the_wire;
  }

  // A write that takes a slow link seconds arrives bit by bit, so its receiver sees progress.
  void SendInPackets(Pipe::Bytes bytes) {
    const int slowness = std::max(out_->from->slowness, out_->to->slowness);
    const size_t in_a_second = 1 + (board_->speeds.bytes_per_second / slowness);
    const Instant end = Depart(bytes.size());
    for (size_t seconds_left = (bytes.size() - 1) / in_a_second; seconds_left > 0; --seconds_left) {
      const size_t size = bytes.size() - (seconds_left * in_a_second);
      out_->packets.push_back(
          {.arrives = end - (1s * static_cast<int>(seconds_left)), .bytes = bytes.substr(0, size)});
      bytes.erase(0, size);
    }
    out_->packets.push_back({.arrives = end, .bytes = std::move(bytes)});
  }

  void MaybeFlip(Pipe::Bytes& bytes) {
    const int chance = std::max(out_->from->flip_percent, out_->to->flip_percent);
    Dice& dice = world_->dice();
    if (chance == 0 || !connection_->checksummed || !dice.Percent(chance)) return;
    const uint64_t bit = dice.Below(8 * bytes.size());
    bytes[bit / 8] ^= 1 << (bit % 8);
    world_->Count("hit_wire_bit_flipped");
  }

  // Of the next bytes or of the end, if that is known. A machine that lost its power resets a
  // connection once it is back and is sent something.
  [[nodiscard]] std::optional<Instant> NextArrival() const {
    if (!in_->from->Reaches(*in_->to)) return std::nullopt;
    if (!in_->packets.empty()) return in_->packets.front().arrives;
    if (in_->end == End::kOpen || !in_->unsent.empty() ||
        (in_->end == End::kVanished && out_->unread == 0)) {
      return std::nullopt;
    }
    return in_->last_arrival;
  }

  [[nodiscard]] bool Arrived() const {
    const std::optional<Instant> due = NextArrival();
    return due && *due <= world_->now();
  }

  [[nodiscard]] bool Refused() const {
    return in_->end != End::kOpen && out_->unread > 0 && in_->from->Reaches(*in_->to);
  }

  Switchboard* board_;
  World* world_;
  std::shared_ptr<Connection> connection_;
  size_t side_;
  Pipe* out_;
  Pipe* in_;
};

}  // namespace

class FakeListener final : public Listener {
 public:
  FakeListener(FakeNetwork& endpoint, std::string address)
      : endpoint_(&endpoint), address_(std::move(address)) {
    const bool is_new = endpoint.listeners_.emplace(address_, this).second;
    CHECK(is_new);
  }
  ~FakeListener() override { endpoint_->listeners_.erase(address_); }

  Task<std::unique_ptr<Stream>> Accept() override {
    while (backlog_.empty()) co_await arrived_.Wait();
    std::unique_ptr<Stream> stream = std::move(backlog_.front());
    backlog_.pop_front();
    co_return stream;
  }

  [[nodiscard]] std::string address() const override { return address_; }

  // Returns the caller's end.
  std::unique_ptr<Stream> Admit(FakeNetwork& caller) {
    Switchboard& board = *endpoint_->board_;
    const auto connection = std::make_shared<Connection>();
    connection->pipes[0].from = connection->pipes[1].to = &caller;
    connection->pipes[0].to = connection->pipes[1].from = endpoint_;
    connection->checksummed = address_.ends_with(kRpcPort.substr(1));
    board.connections.push_back(*connection);
    backlog_.push_back(std::make_unique<FakeStream>(board, connection, 1));
    arrived_.NotifyAll();
    return std::make_unique<FakeStream>(board, connection, 0);
  }

 private:
  FakeNetwork* endpoint_;
  std::string address_;
  std::deque<std::unique_ptr<Stream>> backlog_;
  Signal arrived_;
};

FakeNetwork::FakeNetwork(Switchboard& board, std::string name)
    : board_(&board), name_(std::move(name)) {
  board.endpoints[name_] = this;
}

std::unique_ptr<Listener> FakeNetwork::Listen(const std::string& address) {
  board_->endpoints[address] = this;
  return std::make_unique<FakeListener>(*this, address);
}

Task<std::unique_ptr<Stream>> FakeNetwork::Connect(std::string address) {
  const bool was_used = board_->endpoints.contains(address);
  FakeNetwork& peer = *board_->endpoints.at(was_used ? address : std::string(HostOf(address)));
  co_await board_->world.SleepUntil(board_->world.now() + (2 * Delay(peer)));
  for (Hardware* const end : {hardware, peer.hardware}) {
    if (end == nullptr || end->speeds.core_bytes_per_connection == 0) continue;
    co_await board_->world.SleepUntil(
        end->cores.Serve(board_->world.now(), end->speeds.core_bytes_per_connection));
  }
  while (!Reaches(peer) || !peer.Reaches(*this)) co_await board_->mended.Wait();
  const auto listener = peer.listeners_.find(address);
  if (listener == peer.listeners_.end()) {
    throw Error(ErrorKind::kUnavailable, "{}: connection refused", address);
  }
  ++connections_opened;
  co_return listener->second->Admit(*this);
}

void FakeNetwork::Mend(const FakeNetwork& to) {
  cuts_.erase(cuts_.find(to.name_));
  WakeWaiting();
}

bool FakeNetwork::Reaches(const FakeNetwork& to) const {
  return powered_ && to.powered_ && !cuts_.contains(to.name_);
}

void FakeNetwork::SetPower(bool on) {
  powered_ = on;
  WakeWaiting();
}

void FakeNetwork::WakeWaiting() {
  board_->mended.NotifyAll();
  for (Connection& connection : board_->connections) {
    if (connection.pipes[0].from != this && connection.pipes[0].to != this) continue;
    for (Pipe& pipe : connection.pipes) pipe.changed.NotifyAll();
  }
}

Duration FakeNetwork::Delay(const FakeNetwork& other) {
  const Duration least = board_->speeds.delay * std::max(slowness, other.slowness);
  return least + board_->world.dice().UpTo(least);
}

}  // namespace eshuf::sim
