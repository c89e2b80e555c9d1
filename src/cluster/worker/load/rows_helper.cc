#include "cluster/worker/load/rows_helper.h"

#include <spawn.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <optional>
#include <string>

#include "cluster/worker/load/rows_helper.pb.h"
#include "records/files/storage.h"
#include "records/format/file_names.h"
#include "records/input/parquet_library.h"
#include "records/s3/read_monitor.h"
#include "runtime/base/bytes.h"
#include "runtime/base/memory.h"
#include "runtime/io/descriptor.h"
#include "runtime/io/machine_limits.h"

namespace eshuf {
namespace {

// For Arrow's code, a file's footer and the connection to a store.
constexpr uint64_t kHelperProgramBytes = 96 * kMiB;

// These two return false if the other side has gone.
bool Send(int socket, std::string_view bytes) {
  while (!bytes.empty()) {
    const ssize_t count = send(socket, bytes.data(), bytes.size(), MSG_NOSIGNAL);
    if (count < 0 && errno != EINTR) return false;
    if (count > 0) bytes.remove_prefix(count);
  }
  return true;
}

bool Receive(int socket, std::span<char> into) {
  while (!into.empty()) {
    const ssize_t count = recv(socket, into.data(), into.size(), MSG_WAITALL);
    if (count == 0 || (count < 0 && errno != EINTR)) return false;
    if (count > 0) into = into.subspan(count);
  }
  return true;
}

bool SendMessage(int socket, const google::protobuf::MessageLite& message) {
  const std::array size{static_cast<uint32_t>(message.ByteSizeLong())};
  return Send(socket, BytesOf(std::span<const uint32_t>(size))) &&
         Send(socket, message.SerializeAsString());
}

bool ReceiveMessage(int socket, google::protobuf::MessageLite& message) {
  std::array<char, sizeof(uint32_t)> size{};
  if (!Receive(socket, size)) return false;
  std::string bytes(LoadAs<uint32_t>(size.data()), '\0');
  return Receive(socket, bytes) && message.ParseFromString(bytes);
}

// This same program, which finds eshuf-arrow as any command does.
pid_t Spawn(int socket) {
  std::string program = "eshuf";
  std::string command = kRowsHelperCommand;
  const std::array<char*, 3> arguments{program.data(), command.data(), nullptr};
  posix_spawn_file_actions_t files;
  posix_spawn_file_actions_init(&files);
  posix_spawn_file_actions_adddup2(&files, socket, STDIN_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&files, STDERR_FILENO + 1);
  pid_t pid = 0;
  const int failure =
      posix_spawn(&pid, "/proc/self/exe", &files, nullptr, arguments.data(), environ);
  posix_spawn_file_actions_destroy(&files);
  if (failure != 0) throw SystemError(failure, "starting eshuf-arrow");
  return pid;
}

class HelpedReader final : public UnitReader {
 public:
  HelpedReader(const pb::RowsWanted& wanted, std::span<char> buffer, std::array<int, 2> sockets)
      : path_(GivenPath(wanted.unit().extents(0).file())),
        buffer_(buffer),
        socket_(sockets[0], "a socket"),
        helper_(Spawn(Descriptor(sockets[1], "a socket").get())) {
    SendMessage(socket_.get(), wanted);  // If that fails, so does Next.
  }
  ~HelpedReader() override {
    kill(helper_, SIGKILL);
    while (waitpid(helper_, nullptr, 0) < 0 && errno == EINTR) {
    }
  }

  std::optional<RecordBatch> Next() override {
    pb::RowsBatch told;
    do {
      Require(ReceiveMessage(socket_.get(), told));
      ReadMonitor::Tell(std::chrono::milliseconds(told.waited_ms()));
    } while (told.has_waited_ms());
    if (told.failure_kind() != 0) {
      throw Error(static_cast<ErrorKind>(told.failure_kind()), "{}", told.failure());
    }
    file_bytes_read_ = told.file_bytes_read();
    if (told.origins().empty()) return std::nullopt;
    RecordBatch batch;
    size_t records = 0;
    for (const pb::RowsBatch::Origin& origin : told.origins()) {
      batch.origins.push_back({.extent = origin.extent(), .records = origin.records()});
      records += origin.records();
    }
    std::span<char> rest = buffer_;
    batch.sizes = Carve<uint32_t>(rest, records);
    Require(told.bytes() <= rest.size() &&
            Receive(socket_.get(), buffer_.first(batch.sizes.size_bytes())) &&
            Receive(socket_.get(), rest.first(told.bytes())));
    batch.bytes = View(rest.first(told.bytes()));
    return batch;
  }

  [[nodiscard]] Skipped skipped() const override { return {}; }
  [[nodiscard]] uint64_t file_bytes_read() const override { return file_bytes_read_; }

 private:
  void Require(bool answered) const {
    if (answered) return;
    throw Error(ErrorKind::kNotFound,
                "{}: eshuf-arrow is not installed with them, or has crashed; their logs say which",
                path_);
  }

  std::string path_;
  std::span<char> buffer_;
  Descriptor socket_;
  pid_t helper_;
  uint64_t file_bytes_read_ = 0;
};

// Returns the last message.
pb::RowsBatch SendRows(const pb::RowsWanted& wanted) {
  const ReadLimits limits{.batch_bytes = wanted.batch_bytes(),
                          .record_bytes_max = wanted.record_bytes_max(),
                          .decoder_bytes_max = wanted.decoder_bytes_max()};
  LimitOwnMemory(RowsHelperBytes(limits));
  const ReadMonitor monitor([](Duration held_up) {
    pb::RowsBatch told;
    told.set_waited_ms(held_up / 1ms);
    SendMessage(STDIN_FILENO, told);
  });
  const Pages buffer(limits.BufferBytes());
  const auto reader = UnitReader::Open(wanted.format(), wanted.unit(), limits, buffer.bytes());
  while (true) {
    const std::optional<RecordBatch> batch = reader->Next();
    pb::RowsBatch told;
    told.set_file_bytes_read(reader->file_bytes_read());
    if (!batch) return told;
    told.set_bytes(batch->bytes.size());
    for (const RecordBatch::Origin& origin : batch->origins) {
      pb::RowsBatch::Origin& listed = *told.add_origins();
      *listed.mutable_extent() = origin.extent;
      listed.set_records(origin.records);
    }
    if (!SendMessage(STDIN_FILENO, told) || !Send(STDIN_FILENO, BytesOf(batch->sizes)) ||
        !Send(STDIN_FILENO, batch->bytes)) {
      throw Error(ErrorKind::kUnavailable, "the worker has gone");
    }
  }
}

}  // namespace

uint64_t RowsHelperBytes(const ReadLimits& limits) {
  return kHelperProgramBytes + limits.BufferBytes() + (limits.decoder_bytes_max * 5 / 4);
}

std::unique_ptr<UnitReader> StartRowsHelper(const pb::Format& format, const pb::InputUnit& unit,
                                            const ReadLimits& limits, std::span<char> buffer) {
  if (unit.extents().empty()) throw Error(ErrorKind::kInvalid, "a unit has some file");
  pb::RowsWanted wanted;
  *wanted.mutable_format() = format;
  *wanted.mutable_unit() = unit;
  wanted.set_batch_bytes(limits.batch_bytes);
  wanted.set_record_bytes_max(limits.record_bytes_max);
  wanted.set_decoder_bytes_max(limits.decoder_bytes_max);
  std::array<int, 2> sockets{};
  if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, sockets.data()) != 0) {
    throw SystemError(errno, "starting eshuf-arrow");
  }
  return std::make_unique<HelpedReader>(wanted, buffer, sockets);
}

void RunRowsHelper() {
  RequireArrow();
  WatchLocalFiles();
  pb::RowsWanted wanted;
  if (!ReceiveMessage(STDIN_FILENO, wanted) || wanted.unit().extents().empty()) {
    throw Error(ErrorKind::kInvalid, "only workers use this command");
  }
  pb::RowsBatch last;
  const auto fail = [&last](ErrorKind kind, std::string cause) {
    last.set_failure_kind(static_cast<uint32_t>(kind));
    last.set_failure(std::move(cause));
  };
  try {
    last = SendRows(wanted);
  } catch (const WindowTooLarge& error) {
    fail(ErrorKind::kExhausted, error.what());
  } catch (const Error& error) {
    fail(error.kind(), error.what());
  } catch (const std::exception& error) {
    fail(ErrorKind::kExhausted,
         fmt::format("{}: {}", GivenPath(wanted.unit().extents(0).file()), error.what()));
  }
  SendMessage(STDIN_FILENO, last);
}

}  // namespace eshuf
