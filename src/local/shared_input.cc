#include "local/shared_input.h"

#include <algorithm>
#include <memory>
#include <numeric>
#include <optional>

#include "runtime/base/error.h"
#include "runtime/base/memory.h"

namespace eshuf {
namespace {

// The memory of the true limits is lent in this many shares.
constexpr int kShares = 32;

uint64_t FileBytesIfKnown(const Inputs& inputs) {
  uint64_t bytes = 0;
  for (const pb::InputFile& file : inputs.files) {
    if (file.stream()) return 0;
    bytes += file.size();
  }
  return bytes;
}

Block WithoutFirst(const Block& block, uint64_t records) {
  const auto dropped = block.sizes.first(records);
  return {.bytes = block.bytes.substr(std::reduce(dropped.begin(), dropped.end(), uint64_t{0})),
          .sizes = block.sizes.subspan(records)};
}

Digest DigestOf(const Block& block) {
  Digest digest;
  const char* record = block.bytes.data();
  for (const uint32_t size : block.sizes) {
    digest.Add(digest.records, {record, size});
    record += size;
  }
  return digest;
}

}  // namespace

// Remembers how far the attempts at one unit have come.
class SharedInput::UnitPass {
 public:
  UnitPass(SharedInput& input, const pb::InputUnit& unit, const Reader& reader)
      : input_(&input), unit_(&unit), reader_(&reader) {}

  // Reads from the unit's start, and hands over the records that no earlier attempt has.
  void Attempt(const ReadLimits& limits, std::span<char> buffer) {
    const std::unique_ptr<UnitReader> source =
        UnitReader::Open(*input_->format_, *unit_, limits, buffer);
    uint64_t repeats = digest_.records;
    while (const std::optional<RecordBatch> batch = source->Next()) {
      const uint64_t dropped = std::min(repeats, batch->sizes.size());
      repeats -= dropped;
      if (dropped == batch->sizes.size()) continue;
      input_->keys_.Add(KeysOf(*input_->format_, *batch));
      Block block = WithoutFirst({.bytes = batch->bytes, .sizes = batch->sizes}, dropped);
      if (dropped == 0 && batch->origins.size() == 1) block.extent = &batch->origins[0].extent;
      Deliver(block);
      const uint64_t file_bytes = std::max(file_bytes_, source->file_bytes_read());
      input_->progress_.Add(file_bytes - std::exchange(file_bytes_, file_bytes));
    }
    const std::scoped_lock lock(input_->skipped_mutex_);
    input_->skipped_ += source->skipped();
  }

  [[nodiscard]] bool failed_in_take() const { return in_take_; }
  [[nodiscard]] const Digest& digest() const { return digest_; }

 private:
  void Deliver(const Block& block) {
    const Digest digest = reader_->hashes
                              ? DigestOf(block)
                              : Digest{.records = block.sizes.size(), .bytes = block.bytes.size()};
    in_take_ = true;
    reader_->take(block, digest_.records);
    in_take_ = false;
    digest_.Append(digest);
  }

  SharedInput* input_;
  const pb::InputUnit* unit_;
  const Reader* reader_;
  Digest digest_;
  uint64_t file_bytes_ = 0;
  bool in_take_ = false;
};

class SharedInput::Turn {
 public:
  Turn(SharedInput& input, int shares) : input_(&input), shares_(shares) {
    if (shares == 0) return;
    const std::scoped_lock first_in_line(input.queue_);
    std::unique_lock lock(input.shares_mutex_);
    input.shares_returned_.wait(lock, [&] { return input.shares_lent_ + shares <= kShares; });
    input.shares_lent_ += shares;
  }
  Turn(const Turn&) = delete;
  Turn& operator=(const Turn&) = delete;
  ~Turn() {
    const std::scoped_lock lock(input_->shares_mutex_);
    input_->shares_lent_ -= shares_;
    input_->shares_returned_.notify_one();
  }

 private:
  SharedInput* input_;
  int shares_;
};

SharedInput::SharedInput(const Inputs& inputs, const Budget& budget,
                         const std::string& scratch_folder, const ProgressSink& progress)
    : format_(&inputs.format),
      large_limits_(budget.large_limits()),
      keys_(scratch_folder, budget.key_ledger_bytes(), budget.threads()),
      progress_(progress, "reading", FileBytesIfKnown(inputs)) {}

Digest SharedInput::Read(const pb::InputUnit& unit, const Reader& reader) {
  UnitPass pass(*this, unit, reader);
  const bool only_once = std::ranges::any_of(
      unit.extents(), [](const pb::Extent& extent) { return extent.file().stream(); });
  for (int shares = 0; !only_once && shares < kShares; shares = std::max(1, 2 * shares)) {
    if (shares > 0) reader.before_large_turn();
    const Turn turn(*this, shares);
    ReadLimits limits = reader.limits;
    limits.decoder_bytes_max += large_limits_.decoder_bytes_max / kShares * shares;
    try {
      pass.Attempt(limits, reader.buffer);
      return pass.digest();
    } catch (const WindowTooLarge&) {
      continue;
    } catch (const Error& error) {
      if (pass.failed_in_take() || error.kind() != ErrorKind::kInvalid) throw;
      break;
    }
  }
  reader.before_large_turn();
  const Turn turn(*this, kShares);
  const Pages buffer(large_limits_.BufferBytes());
  pass.Attempt(large_limits_, buffer.bytes());
  return pass.digest();
}

Skipped SharedInput::Finish() {
  keys_.CheckDistinct();
  return skipped_;
}

}  // namespace eshuf
