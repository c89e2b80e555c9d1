#include "cluster/worker/load/helped_writer.h"

#include <utility>
#include <vector>

#include "cluster/worker/load/helper_socket.h"
#include "runtime/base/bytes.h"

namespace eshuf {
namespace {

class HelpedWriter final : public ParquetWriter {
 public:
  HelpedWriter(int socket, WriterBuffers shared, FileWriter& file, bool& has_ended,
               bool& has_failed)
      : socket_(socket),
        shared_(shared),
        file_(&file),
        has_ended_(&has_ended),
        has_failed_(&has_failed) {}

  void Append(std::string_view bytes, std::span<const uint32_t> sizes) override {
    pb::RowsToWrite rows;
    rows.set_sizes(sizes.size());
    rows.set_bytes(bytes.size());
    if (!bytes.empty()) rows.set_offset(bytes.data() - shared_.rows.data());
    Require(SendMessage(socket_, rows) && SendBytes(socket_, BytesOf(sizes)));
    TakeAnswers();
  }

  std::vector<FileMark> Finish() override {
    pb::RowsToWrite end;
    end.set_finish(true);
    Require(SendMessage(socket_, end));
    const pb::RowsWritten last = TakeAnswers();
    std::vector<FileMark> marks;
    marks.reserve(last.marks().size());
    for (const auto& mark : last.marks()) marks.push_back({mark.offset(), mark.crc()});
    *has_ended_ = true;
    return marks;
  }

 private:
  // Returns the last.
  pb::RowsWritten TakeAnswers() {
    pb::RowsWritten told;
    do {
      Require(ReceiveMessage(socket_, told) && told.bytes() <= shared_.file.size());
      if (told.bytes() > 0) file_->Append(View(shared_.file.first(told.bytes())));
      if (told.more()) Require(SendTurn(socket_));
    } while (told.more());
    const auto kind = static_cast<ErrorKind>(told.failure_kind());
    if (kind == ErrorKind::kExhausted) {
      *has_failed_ = true;
      throw Error(kind, "eshuf-arrow needs a larger --memory to write these rows: {}",
                  told.failure());
    }
    if (told.failure_kind() != 0) throw Error(kind, "{}", told.failure());
    return told;
  }

  void Require(bool answered) {
    if (answered) return;
    *has_failed_ = true;
    throw Error(ErrorKind::kUnavailable,
                "eshuf-arrow is not installed there, or has crashed; the log says which");
  }

  int socket_;
  WriterBuffers shared_;
  FileWriter* file_;
  bool* has_ended_;
  bool* has_failed_;
};

class FileAtWorker final : public FileWriter {
 public:
  FileAtWorker(int socket, std::span<char> shared) : socket_(socket), shared_(shared) {}

  void Append(std::string_view bytes) override {
    while (!bytes.empty()) {
      if (filled_ == shared_.size()) {
        pb::RowsWritten told = Answer();
        told.set_more(true);
        RequireWorker(SendMessage(socket_, told) && ReceiveTurn(socket_));
      }
      const size_t count = bytes.copy(&shared_[filled_], shared_.size() - filled_);
      filled_ += count;
      bytes.remove_prefix(count);
    }
  }
  void Commit() override {}

  // For what has been appended since the last one.
  pb::RowsWritten Answer() {
    pb::RowsWritten told;
    told.set_bytes(std::exchange(filled_, 0));
    return told;
  }

 private:
  int socket_;
  std::span<char> shared_;
  size_t filled_ = 0;
};

// Returns the last answer.
pb::RowsWritten WriteRows(int socket, WriterBuffers shared, const pb::RowsWanted& wanted) {
  FileAtWorker file(socket, shared.file);
  std::unique_ptr<ParquetWriter> writer;  // It answers only after a whole request has been read.
  for (std::vector<uint32_t> sizes;;) {
    pb::RowsToWrite rows;
    RequireWorker(ReceiveMessage(socket, rows));
    sizes.resize(rows.sizes());
    RequireWorker(ReceiveBytes(socket, WritableBytesOf(std::span(sizes))));
    CHECK(rows.offset() <= shared.rows.size() &&
          rows.bytes() <= shared.rows.size() - rows.offset());
    if (!writer) {
      const auto codec = static_cast<PageCodec>(wanted.write_with_codec());
      writer = ParquetWriter::Open(wanted.format().header(), codec, /*threads=*/1, file);
    }
    if (rows.finish()) break;
    writer->Append(View(shared.rows.subspan(rows.offset(), rows.bytes())), sizes);
    RequireWorker(SendMessage(socket, file.Answer()));
  }
  const std::vector<FileMark> marks = writer->Finish();
  pb::RowsWritten told = file.Answer();
  for (const FileMark& mark : marks) {
    pb::RowsWritten::Mark& listed = *told.add_marks();
    listed.set_offset(mark.offset);
    listed.set_crc(mark.crc);
  }
  return told;
}

}  // namespace

std::unique_ptr<ParquetWriter> MakeHelpedWriter(int socket, WriterBuffers shared, FileWriter& file,
                                                bool& has_ended, bool& has_failed) {
  return std::make_unique<HelpedWriter>(socket, shared, file, has_ended, has_failed);
}

void WriteForWorker(int socket, WriterBuffers shared, const pb::RowsWanted& wanted) {
  pb::RowsWritten last;
  try {
    last = WriteRows(socket, shared, wanted);
  } catch (const std::exception& failure) {
    const auto* const error = dynamic_cast<const Error*>(&failure);
    last.set_failure_kind(
        static_cast<uint32_t>(error != nullptr ? error->kind() : ErrorKind::kExhausted));
    last.set_failure(failure.what());
  }
  SendMessage(socket, last);
}

}  // namespace eshuf
