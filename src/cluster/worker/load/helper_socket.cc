#include "cluster/worker/load/helper_socket.h"

#include <sys/mman.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <cstdint>
#include <string>
#include <string_view>

#include "runtime/base/bytes.h"
#include "runtime/base/error.h"

namespace eshuf {
namespace {

constexpr const char* kSharedBuffer = "the memory that is shared with eshuf-arrow";

bool SendBytes(int socket, std::string_view bytes) {
  while (!bytes.empty()) {
    const ssize_t count = send(socket, bytes.data(), bytes.size(), MSG_NOSIGNAL);
    if (count < 0 && errno != EINTR) return false;
    if (count > 0) bytes.remove_prefix(count);
  }
  return true;
}

bool ReceiveBytes(int socket, std::span<char> into) {
  while (!into.empty()) {
    const ssize_t count = recv(socket, into.data(), into.size(), MSG_WAITALL);
    if (count == 0 || (count < 0 && errno != EINTR)) return false;
    if (count > 0) into = into.subspan(count);
  }
  return true;
}

}  // namespace

bool SendMessage(int socket, const google::protobuf::MessageLite& message) {
  const std::array size{static_cast<uint32_t>(message.ByteSizeLong())};
  return SendBytes(socket, BytesOf(std::span<const uint32_t>(size))) &&
         SendBytes(socket, message.SerializeAsString());
}

bool ReceiveMessage(int socket, google::protobuf::MessageLite& message) {
  std::array<char, sizeof(uint32_t)> size{};
  if (!ReceiveBytes(socket, size)) return false;
  std::string bytes(LoadAs<uint32_t>(size.data()), '\0');
  return ReceiveBytes(socket, bytes) && message.ParseFromString(bytes);
}

void RequireWorker(bool is_there) {
  if (!is_there) throw Error(ErrorKind::kUnavailable, "the worker has gone");
}

bool SendTurn(int socket) { return SendBytes(socket, "."); }

bool ReceiveTurn(int socket) {
  std::array<char, 1> turn{};
  return ReceiveBytes(socket, turn);
}

SharedBuffer::SharedBuffer(size_t bytes)
    : SharedBuffer(memfd_create("eshuf-rows", MFD_CLOEXEC), bytes) {}

SharedBuffer::SharedBuffer(int descriptor, size_t bytes) : file_(descriptor, kSharedBuffer) {
  void* const start = ftruncate(descriptor, static_cast<off_t>(bytes)) == 0
                          ? mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0)
                          : MAP_FAILED;
  if (start == MAP_FAILED) throw SystemError(errno, kSharedBuffer);
  bytes_ = {static_cast<char*>(start), bytes};
}

SharedBuffer::~SharedBuffer() { munmap(bytes_.data(), bytes_.size()); }

}  // namespace eshuf
