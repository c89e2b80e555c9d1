// What connects a worker and its helper for Parquet: a socket for messages, and shared memory for
// data, which through a socket would wake the other side for every few pages. Calls block. Those on
// the socket return false if the other side has gone.
#pragma once

#include <google/protobuf/message_lite.h>

#include <span>

#include "runtime/io/descriptor.h"

namespace eshuf {

// A message comes after its size as 4 bytes.
bool SendMessage(int socket, const google::protobuf::MessageLite& message);
bool ReceiveMessage(int socket, google::protobuf::MessageLite& message);

// For the helper. Throws kUnavailable unless a call on the socket has succeeded.
void RequireWorker(bool is_there);

// Hands the shared memory over to the other side, and waits for that.
bool SendTurn(int socket);
bool ReceiveTurn(int socket);

class SharedBuffer {
 public:
  explicit SharedBuffer(size_t bytes);  // A new one.
  SharedBuffer(int descriptor, size_t bytes);
  SharedBuffer(const SharedBuffer&) = delete;
  SharedBuffer& operator=(const SharedBuffer&) = delete;
  ~SharedBuffer();

  [[nodiscard]] int descriptor() const { return file_.get(); }
  [[nodiscard]] std::span<char> bytes() const { return bytes_; }

 private:
  Descriptor file_;
  std::span<char> bytes_;
};

}  // namespace eshuf
