// Encrypted and authenticated frames over a stream. A frame holds a message, data or an Error.
#pragma once

#include <google/protobuf/message_lite.h>

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "runtime/base/bytes.h"
#include "runtime/base/task.h"
#include "runtime/io/host.h"
#include "runtime/io/network.h"
#include "runtime/net/frame_packer.h"
#include "runtime/net/record_cipher.h"

namespace eshuf {

using Message = google::protobuf::MessageLite;

// No data frame is larger, so a buffer of this size takes any.
inline constexpr size_t kFrameBytes = 256 * kKiB;

// Names a message's type on the wire.
uint32_t TypeIdOf(const Message& message);

// One task uses a channel at a time. Every call throws kUnavailable if the stream breaks, a frame
// is damaged or no byte moves for the timeout; a receiving call also throws what the peer sent
// with SendError. After any of these, or a cancelled call, the channel is of no more use.
class Channel {
 public:
  Channel(Host& host, std::unique_ptr<Stream> stream, Duration timeout);

  // For the handshake, which must end with Secure before anything else is sent or received.
  Task<> SendClear(std::string frame);
  Task<> ReceiveClear(Message& message);

  // `greeting` is the rest of this end's clear frames, to go ahead of its first sealed one. A
  // caller gives `server_proof`, and opens no record until a Welcome has brought the same.
  void Secure(RecordCipher sending, RecordCipher receiving, std::string greeting,
              std::string server_proof = "");

  // Sends a message, and with it any first data.
  Task<> Send(const Message& message, std::string_view data = {});
  Task<> SendData(std::string_view data);  // Of any size.

  // Sends `message` as if it also had the fields of `serialized`, a message of the same type.
  // Those are copied only piece by piece, so a thousand calls at once can share them.
  Task<> SendMerged(const Message& message, std::string_view serialized);

  // Sends one data frame. It is compressed in place if the channel has a packer and that pays, and
  // encrypted in place, so `frame` is left holding garbage.
  Task<> SendFrame(std::span<char> frame);

  struct Sent {
    uint64_t bytes = 0;
    uint64_t wire_bytes = 0;
  };

  // Sends the first of `bytes` of data, after a short `message` if there is one: a frame, and a few
  // more if the stream takes them at once. `fill` makes each in the front of `buffer`, maybe on
  // another thread, which also sends it. If `fill` throws, the error can still be sent.
  Task<Sent> SendFrames(std::span<char> buffer, uint64_t bytes, const Message* message,
                        std::function<void(std::span<char>)> fill);

  // Before Secure, it goes in the clear.
  Task<> SendError(const Error& error);

  // Renews the timeout of a peer that waits for an answer, and is otherwise ignored.
  Task<> SendSignOfLife();

  // Waits for a message and returns the id of its type, without consuming it.
  Task<uint32_t> PeekType();
  Task<> Receive(Message& message);

  // Receives one data frame into the front of `into`, which must have room for it, and a few more
  // if they fit and have arrived whole.
  Task<std::string_view> ReceiveFrame(std::span<char> into);

  // Receives the next frame only if it is plain data that fits and has arrived whole, and otherwise
  // gives nothing. It never waits, so offloaded work may call it.
  std::string_view TryReceiveFrame(std::span<char> into);

  // Receives data frames that fill `into` exactly.
  Task<> ReceiveData(std::span<char> into);

  // For a channel between calls: whether the peer has neither closed it nor sent anything.
  bool Quiet();

  // Waits, without a limit, until it may no longer be quiet.
  Task<> Arrival() { return stream_->Readable(); }

  // Discards all that arrives until the peer closes.
  Task<> Drain();

  // False if a frame was left half sent.
  [[nodiscard]] bool between_frames() const { return !writing_; }

  // Also those of a frame that has arrived only in part. Another task may ask.
  [[nodiscard]] uint64_t wire_bytes_received() const { return wire_bytes_received_; }

  [[nodiscard]] bool secured() const { return ciphers_.has_value(); }
  [[nodiscard]] bool has_packer() const { return packer_ != nullptr; }
  void set_packer(FramePacker* packer) { packer_ = packer; }
  // Every frame carries the priority of its call.
  void set_priority(Priority priority) { priority_ = priority; }
  [[nodiscard]] Priority peeked_priority() const { return static_cast<Priority>(header_.priority); }

  void set_timeout(Duration timeout) { timeout_ = timeout; }
  void set_message_bytes_max(uint32_t bytes) { message_bytes_max_ = bytes; }

 private:
  struct Header {
    uint32_t type;  // A message's type id, or that of data, packed data or an error.
    uint32_t size : 30;
    uint32_t priority : 2;

    [[nodiscard]] bool is_sign_of_life() const;
  };

  struct Outgoing {
    std::string front;                       // Sealed records, and the tag of `data`.
    std::array<std::string_view, 2> pieces;  // What is left of `front`, and of data behind it.
    size_t left = 0;
  };

  // A record that may have arrived in part.
  struct Incoming {
    std::span<char> text;
    AeadTag tag{};
    size_t arrived = 0;  // Of the tag, and then of the text.

    [[nodiscard]] size_t missing() const { return tag.size() + text.size() - arrived; }
  };

  // Each of these adds to `out`. Data must come last, and is sealed where it lies.
  void SealHeader(Outgoing& out, uint32_t type, size_t size);
  void SealCopy(Outgoing& out, std::string_view record, std::string_view more = {});
  void SealData(Outgoing& out, uint32_t type, std::span<char> data);

  // Sends all but the last record of a message or an error, and leaves that one in `out`.
  Task<> SealMessage(Outgoing& out, uint32_t type, std::string_view payload,
                     std::string_view more = {});

  void StartWrite(Outgoing& out);  // Writes what it can without waiting.
  Task<> FinishWrite(Outgoing& out);
  Task<> Write(Outgoing& out);
  Task<> WriteMessage(uint32_t type, std::string payload, std::string_view more = {});
  Task<> WriteData(Outgoing& out, std::string_view data);

  Task<> ReadWelcome();
  Task<> ReadHeader();
  Task<std::string> ReadMessage();
  Task<> ReadRecord(std::span<char> into);
  Task<> Read(std::span<char> into);

  [[nodiscard]] bool HasHeaderOf(uint32_t type, size_t room) const;

  // About how many bytes TryReadRecord would now copy or decrypt.
  size_t WorkFor(const Incoming& record);

  // These read what they can without waiting.
  size_t ReadArrived(std::span<char> into);
  bool TryReadRecord(Incoming& record);
  void TryReadHeader();
  bool HasWholeFrame(size_t room);

  struct Ciphers {
    RecordCipher sending;
    RecordCipher receiving;
  };
  Ciphers& ciphers();

  Host* host_;
  std::unique_ptr<Stream> stream_;
  Duration timeout_;
  FramePacker* packer_ = nullptr;
  uint32_t message_bytes_max_ = 64 * kMiB;
  std::optional<Ciphers> ciphers_;
  std::string greeting_;      // Empty once it is sent.
  std::string server_proof_;  // Empty once it has come.
  Header header_{};
  Priority priority_ = Priority::kBatch;
  bool header_read_ = false;
  bool writing_ = false;
  std::atomic<uint64_t> wire_bytes_received_ = 0;  // Offloaded work reads too.

  // Lets one system call fetch a header and a small message. A thousand peers cost 384 kB.
  std::array<char, 192> ahead_buffer_{};
  std::string_view ahead_;
};

}  // namespace eshuf
