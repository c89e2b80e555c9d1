#include "cluster/worker/load/rows_helper.h"

#include <spawn.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <optional>
#include <string>

#include "cluster/worker/load/helper_socket.h"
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

constexpr int kSharedDescriptor = STDERR_FILENO + 1;  // In the helper.

// This same program, which finds eshuf-arrow as any command does.
pid_t Spawn(int socket, int shared) {
  std::string program = "eshuf";
  std::string command = kRowsHelperCommand;
  const std::array<char*, 3> arguments{program.data(), command.data(), nullptr};
  posix_spawn_file_actions_t files;
  posix_spawn_file_actions_init(&files);
  posix_spawn_file_actions_adddup2(&files, socket, STDIN_FILENO);
  posix_spawn_file_actions_adddup2(&files, shared, kSharedDescriptor);
  posix_spawn_file_actions_addclosefrom_np(&files, kSharedDescriptor + 1);
  pid_t pid = 0;
  const int failure =
      posix_spawn(&pid, "/proc/self/exe", &files, nullptr, arguments.data(), environ);
  posix_spawn_file_actions_destroy(&files);
  if (failure != 0) throw SystemError(failure, "starting eshuf-arrow");
  return pid;
}

// Nobody waits for a paused worker, but one whose helper is paused looks sound, and would wait for
// ever. This returns once the process has ended, and leaves it to be reaped.
void ResumeWheneverPaused(pid_t process) {
  while (true) {
    siginfo_t change{};
    if (waitid(P_PID, process, &change, WSTOPPED | WEXITED | WNOWAIT) != 0) {
      if (errno != EINTR) return;
    } else if (change.si_code == CLD_STOPPED) {
      kill(process, SIGCONT);
    } else {
      return;
    }
  }
}

class HelpedReader final : public UnitReader {
 public:
  HelpedReader(const pb::RowsWanted& wanted, std::span<char> buffer, int socket, bool& has_ended)
      : path_(GivenPath(wanted.unit().extents(0).file())),
        buffer_(buffer),
        socket_(socket),
        has_ended_(&has_ended) {}

  std::optional<RecordBatch> Next() override {
    if (*has_ended_) return std::nullopt;
    SendTurn(socket_);  // If that fails, so does the wait for an answer.
    pb::RowsBatch told;
    do {
      Require(ReceiveMessage(socket_, told));
      ReadMonitor::Tell(std::chrono::milliseconds(told.waited_ms()));
    } while (told.has_waited_ms());
    if (told.failure_kind() != 0) {
      throw Error(static_cast<ErrorKind>(told.failure_kind()), "{}", told.failure());
    }
    file_bytes_read_ = told.file_bytes_read();
    *has_ended_ = told.origins().empty();
    if (*has_ended_) return std::nullopt;
    RecordBatch batch;
    size_t records = 0;
    for (const pb::RowsBatch::Origin& origin : told.origins()) {
      batch.origins.push_back({.extent = origin.extent(), .records = origin.records()});
      records += origin.records();
    }
    std::span<char> rest = buffer_;
    batch.sizes = Carve<uint32_t>(rest, records);
    Require(told.bytes() <= rest.size());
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
  int socket_;
  bool* has_ended_;
  uint64_t file_bytes_read_ = 0;
};

ReadLimits LimitsOf(const pb::RowsWanted& wanted) {
  return {.batch_bytes = wanted.batch_bytes(),
          .record_bytes_max = wanted.record_bytes_max(),
          .decoder_bytes_max = wanted.decoder_bytes_max()};
}

// Returns the last message.
pb::RowsBatch SendRows(const pb::RowsWanted& wanted, std::span<char> buffer,
                       std::span<char> shared) {
  const ReadMonitor monitor([](Duration held_up) {
    pb::RowsBatch told;
    told.set_waited_ms(held_up / 1ms);
    SendMessage(STDIN_FILENO, told);
  });
  const auto reader = UnitReader::Open(wanted.format(), wanted.unit(), LimitsOf(wanted), buffer);
  while (true) {
    const std::optional<RecordBatch> batch = reader->Next();
    RequireWorker(ReceiveTurn(STDIN_FILENO));
    pb::RowsBatch told;
    told.set_file_bytes_read(reader->file_bytes_read());
    if (!batch) return told;
    told.set_bytes(batch->bytes.size());
    for (const RecordBatch::Origin& origin : batch->origins) {
      pb::RowsBatch::Origin& listed = *told.add_origins();
      *listed.mutable_extent() = origin.extent;
      listed.set_records(origin.records);
    }
    std::span<char> rest = shared;
    std::ranges::copy(batch->sizes, Carve<uint32_t>(rest, batch->sizes.size()).begin());
    CHECK(batch->bytes.copy(rest.data(), rest.size()) == batch->bytes.size());
    RequireWorker(SendMessage(STDIN_FILENO, told));
  }
}

pb::RowsBatch SendRowsOrFailure(const pb::RowsWanted& wanted, std::span<char> buffer,
                                std::span<char> shared) {
  const auto failure = [](ErrorKind kind, std::string cause) {
    pb::RowsBatch last;
    last.set_failure_kind(static_cast<uint32_t>(kind));
    last.set_failure(std::move(cause));
    return last;
  };
  try {
    return SendRows(wanted, buffer, shared);
  } catch (const WindowTooLarge& error) {
    return failure(ErrorKind::kExhausted, error.what());
  } catch (const Error& error) {
    return failure(error.kind(), error.what());
  } catch (const std::exception& error) {
    return failure(ErrorKind::kExhausted,
                   fmt::format("{}: {}", GivenPath(wanted.unit().extents(0).file()), error.what()));
  }
}

}  // namespace

uint64_t RowsHelperBytes(const ReadLimits& limits) {
  return kHelperProgramBytes + limits.BufferBytes() + (limits.decoder_bytes_max * 5 / 4);
}

std::unique_ptr<UnitReader> RowsHelper::Open(const pb::Format& format, const pb::InputUnit& unit) {
  if (unit.extents().empty()) throw Error(ErrorKind::kInvalid, "a unit has some file");
  pb::RowsWanted wanted;
  *wanted.mutable_format() = format;
  *wanted.mutable_unit() = unit;
  wanted.set_batch_bytes(limits_.batch_bytes);
  wanted.set_record_bytes_max(limits_.record_bytes_max);
  wanted.set_decoder_bytes_max(limits_.decoder_bytes_max);
  CHECK(is_ready_ == socket_.has_value());
  is_ready_ = false;
  if (!socket_) {
    ReturnPages(room_);
    std::array<int, 2> sockets{};
    if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, sockets.data()) != 0) {
      throw SystemError(errno, "starting eshuf-arrow");
    }
    socket_.emplace(sockets[0], "a socket");
    process_ = Spawn(Descriptor(sockets[1], "a socket").get(), shared_->descriptor());
    resumer_ = std::jthread(ResumeWheneverPaused, process_);
  }
  SendMessage(socket_->get(), wanted);  // If that fails, so does the wait for an answer.
  return std::make_unique<HelpedReader>(wanted, shared_->bytes(), socket_->get(), is_ready_);
}

void RowsHelper::Stop() {
  shared_.reset();
  if (process_ == 0) return;
  kill(process_, SIGKILL);
  resumer_ = {};  // It must end while the process's id is still taken.
  while (waitpid(process_, nullptr, 0) < 0 && errno == EINTR) {
  }
  process_ = 0;
}

void RunRowsHelper() {
  RequireArrow();
  WatchLocalFiles();
  pb::RowsWanted wanted;
  if (!ReceiveMessage(STDIN_FILENO, wanted) || wanted.unit().extents().empty()) {
    throw Error(ErrorKind::kInvalid, "only workers use this command");
  }
  const ReadLimits limits = LimitsOf(wanted);  // The same for all units of one process.
  LimitOwnMemory(RowsHelperBytes(limits));
  const Pages buffer(limits.BufferBytes());
  const SharedBuffer shared(kSharedDescriptor, limits.BufferBytes());
  do {
    SendMessage(STDIN_FILENO, SendRowsOrFailure(wanted, buffer.bytes(), shared.bytes()));
  } while (ReceiveMessage(STDIN_FILENO, wanted));
}

}  // namespace eshuf
