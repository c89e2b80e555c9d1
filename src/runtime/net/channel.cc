#include "runtime/net/channel.h"

#include <algorithm>
#include <utility>

#include "runtime/base/checksum.h"
#include "runtime/base/crypto.h"
#include "runtime/io/stream_io.h"
#include "runtime/net/clear_frame.h"
#include "runtime/net/rpc.pb.h"

namespace eshuf {
namespace {

// A message is sealed and sent in records of this size, so a call that waits holds only one.
constexpr size_t kMessageRecordBytes = 16 * kKiB;
constexpr uint32_t kClearBytesMax = 256;

// Handing a frame to another thread and back costs a third as much as moving it. So a thread goes
// on while it can, for up to about a millisecond.
constexpr size_t kTurnBytes = 2 * kMiB;

// On one core, frames are moved by the event loop, and a longer turn would gain nothing.
size_t TurnBytes(Host& host) { return host.cores() > 1 ? kTurnBytes : 0; }

// A frame comes in many packets, none of which is worth waking up for. On a slow link it is read in
// parts all the same, so that any byte still renews the timeout.
constexpr FixedDuration kWholeFrameWait = 10ms;

Error Broken(std::string_view how) { return {ErrorKind::kUnavailable, "connection {}", how}; }

}  // namespace

uint32_t TypeIdOf(const Message& message) { return Crc32(message.GetTypeName()); }

Channel::Channel(Host& host, std::unique_ptr<Stream> stream, Duration timeout)
    : host_(&host), stream_(std::move(stream)), timeout_(timeout) {}

bool Channel::Header::is_sign_of_life() const { return type == kDataFrame && size == 0; }

Channel::Ciphers& Channel::ciphers() {
  CHECK(ciphers_.has_value());
  return *ciphers_;
}

Task<> Channel::SendClear(std::string frame) {
  CHECK(!ciphers_);
  Outgoing out{.front = std::move(frame)};
  co_await Write(out);
}

Task<> Channel::ReceiveClear(Message& message) {
  ClearHeader header{};
  co_await Read(WritableBytesOf(std::span(&header, 1)));
  // Anyone could have written it, so it is no reason to give up, and its text is not passed on.
  if (header.intact() && header.type == kErrorFrame) {
    throw Broken("handshake refused: the caller does not hold this cluster's secret");
  }
  if (!header.intact() || header.type != TypeIdOf(message) || header.size > kClearBytesMax) {
    throw Broken("did not begin with eshuf's handshake");
  }
  std::string bytes(header.size, '\0');
  co_await Read(bytes);
  if (Crc32(bytes) != header.crc || !message.ParseFromString(bytes))
    throw Broken("damaged a frame");
}

void Channel::Secure(RecordCipher sending, RecordCipher receiving, std::string greeting,
                     std::string server_proof) {
  CHECK(!ciphers_);
  ciphers_.emplace(std::move(sending), std::move(receiving));
  greeting_ = std::move(greeting);
  server_proof_ = std::move(server_proof);
}

// A record's tag goes ahead of it, so that the end of a frame needs no read of its own.
void Channel::SealCopy(Outgoing& out, std::string_view record, std::string_view more) {
  writing_ = true;
  const size_t start = out.front.size();
  out.front.append(sizeof(AeadTag), '\0').append(record).append(more);
  const std::span<char> sealed = std::span(out.front).subspan(start);
  std::ranges::copy(ciphers().sending.Seal(sealed.subspan(sizeof(AeadTag))), sealed.begin());
}

void Channel::SealHeader(Outgoing& out, uint32_t type, size_t size) {
  if (!greeting_.empty()) out.front.swap(greeting_);
  const Header header{.type = type,
                      .size = static_cast<uint32_t>(size),
                      .priority = static_cast<uint32_t>(priority_)};
  SealCopy(out, BytesOf(std::span(&header, 1)));
}

void Channel::SealData(Outgoing& out, uint32_t type, std::span<char> data) {
  SealHeader(out, type, data.size());
  if (data.empty()) return;
  out.front += View(ciphers().sending.Seal(data));
  out.pieces[1] = View(data);
}

Task<> Channel::SealMessage(Outgoing& out, uint32_t type, std::string_view payload,
                            std::string_view more) {
  SealHeader(out, type, payload.size() + more.size());
  while (!payload.empty() || !more.empty()) {
    const std::string_view first = payload.substr(0, kMessageRecordBytes);
    const std::string_view second = more.substr(0, kMessageRecordBytes - first.size());
    payload.remove_prefix(first.size());
    more.remove_prefix(second.size());
    SealCopy(out, first, second);
    if (payload.empty() && more.empty()) break;
    co_await Write(out);
    out.front.clear();
  }
}

void Channel::StartWrite(Outgoing& out) {
  out.pieces[0] = out.front;
  writing_ = true;
  out.left = WriteSome(*stream_, out.pieces);
  writing_ = out.left > 0;
}

Task<> Channel::FinishWrite(Outgoing& out) {
  while (out.left > 0) {
    co_await WithTimeout(*host_, timeout_, stream_->Writable());
    co_await MoveBytes(*host_, out.left, [&] { out.left = WriteSome(*stream_, out.pieces); });
  }
  writing_ = false;
}

Task<> Channel::Write(Outgoing& out) {
  StartWrite(out);
  if (out.left > 0) co_await FinishWrite(out);
}

Task<> Channel::WriteMessage(uint32_t type, std::string payload, std::string_view more) {
  Outgoing out;
  co_await SealMessage(out, type, payload, more);
  co_await Write(out);
}

Task<> Channel::WriteData(Outgoing& out, std::string_view data) {
  const size_t turn_bytes = TurnBytes(*host_);
  while (!data.empty()) {
    co_await MoveBytes(*host_, data.size(), [&] {
      for (size_t sent = 0;; out.front.clear()) {
        const std::string_view frame = data.substr(0, kFrameBytes);
        data.remove_prefix(frame.size());
        SealHeader(out, kDataFrame, frame.size());
        SealCopy(out, frame);
        StartWrite(out);
        sent += frame.size();
        if (out.left > 0 || data.empty() || sent >= turn_bytes) return;
      }
    });
    if (out.left > 0) co_await FinishWrite(out);
    out.front.clear();
  }
}

Task<> Channel::Send(const Message& message, std::string_view data) {
  const std::string bytes = message.SerializeAsString();
  Outgoing out;
  co_await SealMessage(out, TypeIdOf(message), bytes);
  co_await (data.empty() ? Write(out) : WriteData(out, data));
}

Task<> Channel::SendMerged(const Message& message, std::string_view serialized) {
  return WriteMessage(TypeIdOf(message), message.SerializeAsString(), serialized);
}

Task<> Channel::SendData(std::string_view data) {
  Outgoing out;
  co_await WriteData(out, data);
}

Task<> Channel::SendFrame(std::span<char> frame) {
  co_await SendFrames(frame, frame.size(), nullptr, [](std::span<char> /*filled*/) {});
}

Task<Channel::Sent> Channel::SendFrames(std::span<char> buffer, uint64_t bytes,
                                        const Message* message,
                                        std::function<void(std::span<char>)> fill) {
  // Nothing is sealed until `fill` has succeeded, so that its failure can still be sent.
  const std::string text = message != nullptr ? message->SerializeAsString() : "";
  CHECK(text.size() <= kMessageRecordBytes);
  Outgoing out;
  Sent sent;
  const auto frame = [&] { return buffer.first(std::min(buffer.size(), bytes - sent.bytes)); };
  const auto make = [&] { fill(frame()); };
  const auto send = [&](size_t packed_size) {
    out.front.clear();
    if (message != nullptr && sent.bytes == 0) {
      SealHeader(out, TypeIdOf(*message), text.size());
      if (!text.empty()) SealCopy(out, text);
    }
    const uint32_t type = packed_size < frame().size() ? kPackedFrame : kDataFrame;
    SealData(out, type, frame().first(packed_size));
    StartWrite(out);
    sent = {.bytes = sent.bytes + frame().size(), .wire_bytes = sent.wire_bytes + packed_size};
  };
  const size_t plain_frames = packer_ != nullptr ? packer_->FramesToSkip(frame().size()) : SIZE_MAX;
  if (plain_frames == 0) {
    co_await packer_->Pack(frame(), make, send);
  } else {
    const uint64_t enough = std::min<uint64_t>(bytes, TurnBytes(*host_));
    size_t frames = 0;
    co_await MoveBytes(*host_, frame().size(), [&] {
      do {
        make();
        send(frame().size());
      } while (++frames < plain_frames && out.left == 0 && sent.bytes < enough);
    });
    if (plain_frames != SIZE_MAX) packer_->Skipped(frames);
  }
  if (out.left > 0) co_await FinishWrite(out);
  if (packer_ != nullptr) packer_->CountSent(sent.bytes);
  co_return sent;
}

Task<> Channel::SendSignOfLife() { return WriteMessage(kDataFrame, ""); }

Task<> Channel::SendError(const Error& error) {
  std::string bytes = static_cast<char>(error.kind()) + std::string(error.what());
  if (!ciphers_) return SendClear(ClearFrame(kErrorFrame, bytes));
  return WriteMessage(kErrorFrame, std::move(bytes));
}

size_t Channel::ReadArrived(std::span<char> into) {
  const size_t wanted = into.size();
  while (!into.empty()) {
    if (!ahead_.empty()) {
      const size_t count = ahead_.copy(into.data(), into.size());
      ahead_.remove_prefix(count);
      into = into.subspan(count);
      continue;
    }
    const bool small = into.size() < ahead_buffer_.size();
    const std::optional<size_t> count = stream_->TryRead(small ? std::span(ahead_buffer_) : into);
    if (!count) throw Broken("closed");
    if (*count == 0) break;
    wire_bytes_received_.fetch_add(*count, std::memory_order_relaxed);
    if (small) {
      ahead_ = {ahead_buffer_.data(), *count};
    } else {
      into = into.subspan(*count);
    }
  }
  return wanted - into.size();
}

Task<> Channel::Read(std::span<char> into) {
  while (!(into = into.subspan(ReadArrived(into))).empty()) {
    co_await WithTimeout(*host_, timeout_, stream_->Readable());
  }
}

bool Channel::TryReadRecord(Incoming& record) {
  if (record.arrived < sizeof(AeadTag)) {
    record.arrived += ReadArrived(std::span(record.tag).subspan(record.arrived));
    if (record.arrived < sizeof(AeadTag)) return false;
  }
  record.arrived += ReadArrived(record.text.subspan(record.arrived - sizeof(AeadTag)));
  if (record.missing() > 0) return false;
  if (!ciphers().receiving.Open(record.text, record.tag)) throw Broken("damaged a frame");
  return true;
}

size_t Channel::WorkFor(const Incoming& record) {
  const size_t size = record.text.size();
  if (!MoveBytes::Offloads(*host_, size)) return size;
  const size_t arrived = ahead_.size() + stream_->BytesArrived();
  return arrived < record.missing() ? arrived : size;
}

Task<> Channel::ReadRecord(std::span<char> into) {
  Incoming record{.text = into};
  bool whole = false;
  while (true) {
    co_await MoveBytes(*host_, WorkFor(record), [&] { whole = TryReadRecord(record); });
    if (whole) co_return;
    co_await WithTimeout(*host_, timeout_, stream_->Readable());
  }
}

// A header that has arrived in part, or a close, is left to ReadHeader.
void Channel::TryReadHeader() {
  if (ahead_.empty()) ahead_ = {ahead_buffer_.data(), stream_->TryRead(ahead_buffer_).value_or(0)};
  if (ahead_.size() < sizeof(AeadTag) + sizeof header_) return;
  Incoming record{.text = WritableBytesOf(std::span(&header_, 1))};
  header_read_ = TryReadRecord(record) && !header_.is_sign_of_life();
}

Task<> Channel::ReadWelcome() {
  pb::Welcome welcome;
  co_await ReceiveClear(welcome);
  if (!SecretsEqual(welcome.proof(), server_proof_)) {
    throw Broken("reached a server that does not hold this cluster's secret");
  }
  std::string().swap(server_proof_);
}

Task<> Channel::ReadHeader() {
  if (!server_proof_.empty()) co_await ReadWelcome();
  while (!header_read_) {
    co_await ReadRecord(WritableBytesOf(std::span(&header_, 1)));
    header_read_ = !header_.is_sign_of_life();
  }
  if (header_.type != kDataFrame && header_.type != kPackedFrame &&
      header_.size > message_bytes_max_) {
    throw Error(ErrorKind::kInvalid, "a message of {} bytes is too large", uint32_t{header_.size});
  }
  if (header_.type != kErrorFrame) co_return;
  const std::string text = co_await ReadMessage();
  if (text.empty()) throw Broken("carried an empty error");
  throw Error(static_cast<ErrorKind>(text[0]), "{}", std::string_view(text).substr(1));
}

Task<std::string> Channel::ReadMessage() {
  header_read_ = false;
  std::string bytes(header_.size, '\0');
  for (size_t done = 0; done < bytes.size(); done += kMessageRecordBytes) {
    co_await ReadRecord(
        std::span(bytes).subspan(done, std::min(kMessageRecordBytes, bytes.size() - done)));
  }
  co_return bytes;
}

Task<uint32_t> Channel::PeekType() {
  co_await ReadHeader();
  co_return header_.type;
}

Task<> Channel::Receive(Message& message) {
  co_await ReadHeader();
  if (header_.type != TypeIdOf(message)) throw Broken("carried an unexpected frame");
  if (!message.ParseFromString(co_await ReadMessage())) throw Broken("carried a malformed message");
}

bool Channel::HasHeaderOf(uint32_t type, size_t room) const {
  return header_read_ && header_.type == type && header_.size > 0 &&
         header_.size <= std::min(room, kFrameBytes);
}

bool Channel::HasWholeFrame(size_t room) {
  if (!header_read_) TryReadHeader();
  return HasHeaderOf(kDataFrame, room) &&
         ahead_.size() + stream_->BytesArrived() >= sizeof(AeadTag) + header_.size;
}

std::string_view Channel::TryReceiveFrame(std::span<char> into) {
  if (!server_proof_.empty() || !HasWholeFrame(into.size())) return {};
  header_read_ = false;
  Incoming frame{.text = into.first(header_.size)};
  while (!TryReadRecord(frame)) {  // A stream may pause once, to give other tasks a turn.
    if (stream_->BytesArrived() == 0) throw Broken("lost what had arrived");
  }
  return View(frame.text);
}

Task<std::string_view> Channel::ReceiveFrame(std::span<char> into) {
  co_await ReadHeader();
  if (packer_ != nullptr && HasHeaderOf(kPackedFrame, into.size())) {
    header_read_ = false;
    co_await ReadRecord(into.first(header_.size));
    co_return View(into.first(co_await packer_->Unpack(into, header_.size)));
  }
  if (!HasHeaderOf(kDataFrame, into.size())) throw Broken("carried an unexpected frame");

  const size_t enough = std::min(into.size(), TurnBytes(*host_));
  size_t received = 0;
  const auto begin_frame = [&] {
    header_read_ = false;
    return std::optional(Incoming{.text = into.subspan(received, header_.size)});
  };
  std::optional<Incoming> frame = begin_frame();
  const auto read = [&] {
    while (frame && TryReadRecord(*frame)) {
      received += frame->text.size();
      const bool goes_on = received < enough && HasWholeFrame(into.size() - received);
      frame = goes_on ? begin_frame() : std::nullopt;
    }
  };
  while (frame) {
    size_t work = WorkFor(*frame);
    if (work < frame->text.size()) {
      co_await WaitAtMost(*host_, stream_->ReadableFor(frame->missing() - ahead_.size()),
                          kWholeFrameWait);
      work = WorkFor(*frame);
    }
    co_await MoveBytes(*host_, work, read);
    if (frame) co_await WithTimeout(*host_, timeout_, stream_->Readable());
  }
  co_return View(into.first(received));
}

Task<> Channel::ReceiveData(std::span<char> into) {
  while (!into.empty()) into = into.subspan((co_await ReceiveFrame(into)).size());
}

Task<> Channel::Drain() {
  std::string waste(4 * kKiB, '\0');
  while (co_await ReadSome(*host_, *stream_, waste, timeout_) > 0) {
  }
}

bool Channel::Quiet() {
  if (!ahead_.empty()) return false;
  try {
    const std::optional<size_t> count = stream_->TryRead(ahead_buffer_);
    ahead_ = {ahead_buffer_.data(), count.value_or(0)};
    return count == 0;
  } catch (const Error&) {
    return false;
  }
}

}  // namespace eshuf
