#include "runtime/io/socket_stream.h"

#include <poll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <array>
#include <cerrno>
#include <system_error>
#include <utility>

namespace eshuf {
namespace {

constexpr size_t kPiecesPerWriteMax = 64;

// A reader whose peer never pauses is made to wait this often, so that other tasks get a turn.
constexpr unsigned kReadsPerTurn = 256;

}  // namespace

SocketStream::SocketStream(Poller& poller, Descriptor socket, std::string peer)
    : socket_(std::move(socket)), watch_(poller, socket_.get()), peer_(std::move(peer)) {}

std::optional<size_t> SocketStream::TryRead(std::span<char> into) {
  if (into.empty()) return 0;
  // Even when its turn is over a reader learns of a close, so a pooled connection is judged right.
  const bool turn_over = ++reads_in_turn_ > kReadsPerTurn;
  if ((turn_over && !watch_.hung_up) || !watch_.reading.ready.exchange(false)) {
    reads_in_turn_ = 0;
    return 0;
  }
  const ssize_t count = recv(descriptor(), into.data(), into.size(), turn_over ? MSG_PEEK : 0);
  // TCP gives less than was asked for only if it has no more.
  if (std::cmp_equal(count, into.size()) || watch_.hung_up) watch_.reading.ready = true;
  if (count == 0) return std::nullopt;
  if (count > 0 && !turn_over) return count;
  reads_in_turn_ = 0;
  return count > 0 ? 0 : NothingOrThrow();
}

size_t SocketStream::BytesArrived() {
  int bytes = 0;
  ioctl(descriptor(), FIONREAD, &bytes);
  if (bytes > 0) watch_.reading.ready = true;  // The poller may not have heard of them yet.
  return bytes;
}

void SocketStream::WakeAt(int bytes) {
  if (std::exchange(wakes_at_bytes_, bytes) == bytes) return;
  setsockopt(descriptor(), SOL_SOCKET, SO_RCVLOWAT, &bytes, sizeof bytes);
  if (!watch_.reading.ready && BytesArrived() > 0) watch_.reading.ready = true;
}

Task<> SocketStream::Readable() {
  WakeAt(1);
  return watch_.Wait(watch_.reading);
}

Task<> SocketStream::ReadableFor(size_t bytes) {
  watch_.reading.ready = true;  // Fewer bytes come without an edge.
  if (watch_.hung_up) co_return;
  WakeAt(static_cast<int>(bytes));
  co_await watch_.reading.news.Wait();
}

size_t SocketStream::TryWrite(std::span<const std::string_view> pieces) {
  std::array<iovec, kPiecesPerWriteMax> vectors;
  msghdr message{.msg_iov = vectors.data()};
  size_t offered = 0;
  for (const std::string_view piece : pieces) {
    if (piece.empty()) continue;
    vectors[message.msg_iovlen++] = {const_cast<char*>(piece.data()), piece.size()};
    offered += piece.size();
    if (message.msg_iovlen == vectors.size()) break;
  }
  watch_.writing.ready = false;
  const ssize_t count = sendmsg(descriptor(), &message, MSG_NOSIGNAL);
  const bool full = count >= 0 ? std::cmp_less(count, offered) : errno == EAGAIN;
  if (!full) watch_.writing.ready = true;
  return count >= 0 ? count : NothingOrThrow();
}

// A TCP socket counts as writable only while a third of its buffer is free.
bool SocketStream::HasRoom() {
  watch_.writing.ready = false;
  pollfd wanted{.fd = descriptor(), .events = POLLOUT};
  if (poll(&wanted, 1, 0) == 0) return false;
  watch_.writing.ready = true;
  return true;
}

size_t SocketStream::NothingOrThrow() const {
  const int code = errno;
  if (code == EAGAIN) return 0;
  throw Error(ErrorKind::kUnavailable, "{}: {}", peer_, std::generic_category().message(code));
}

}  // namespace eshuf
