// `eshuf decode-rows`, through which the Python package has a cluster's Parquet rows decoded.
//
// Both ways, a message is its size as 8 bytes and then its bytes. The first one in is the header.
// Each later one is a count of rows, their sizes (4 bytes each), and the rows. Its answer is a
// Parquet file of those rows, without compression.
#include <CLI/CLI.hpp>
#include <cstdio>
#include <numeric>
#include <optional>
#include <string>
#include <vector>

#include "app/cli/commands.h"
#include "records/input/parquet_library.h"
#include "records/output/parquet_shards.h"
#include "runtime/base/bytes.h"

namespace eshuf {
namespace {

void Expect(bool valid) {
  if (!valid) throw Error(ErrorKind::kInvalid, "standard input is no series of messages of rows");
}

// No value at the end of the input.
std::optional<std::string> Receive() {
  uint64_t size = 0;
  if (std::fread(&size, sizeof size, 1, stdin) != 1) return std::nullopt;
  std::string message(size, '\0');
  Expect(std::fread(message.data(), 1, size, stdin) == size);
  return message;
}

void Send(std::string_view message) {
  const uint64_t size = message.size();
  if (std::fwrite(&size, sizeof size, 1, stdout) != 1 ||
      std::fwrite(message.data(), 1, size, stdout) != size || std::fflush(stdout) != 0) {
    throw SystemError(errno, "standard output");
  }
}

void DecodeRows() {
  RequireArrow();
  const std::string header = Receive().value_or("");
  FileInMemory file;
  while (const std::optional<std::string> message = Receive()) {
    Expect(message->size() >= sizeof(uint32_t));
    const uint64_t count = LoadAs<uint32_t>(message->data());
    const uint64_t rows_begin = (1 + count) * sizeof(uint32_t);
    Expect(rows_begin <= message->size());
    std::vector<uint32_t> sizes(count);
    message->copy(reinterpret_cast<char*>(sizes.data()), count * sizeof(uint32_t),
                  sizeof(uint32_t));
    Expect(std::accumulate(sizes.begin(), sizes.end(), rows_begin) == message->size());
    const auto writer = ParquetWriter::Open(header, PageCodec::kNone, 1, file);
    writer->Append(std::string_view(*message).substr(rows_begin), sizes);
    writer->Finish();
    Send(file.bytes);
    file.bytes.clear();
  }
}

}  // namespace

void AddDecodeRowsCommand(CLI::App& app) {
  app.add_subcommand("decode-rows")->group("")->callback(DecodeRows);
}

}  // namespace eshuf
