#include "shuffle/repeat_renamer.h"

#include <algorithm>
#include <optional>

#include "records/format/tar.h"

namespace eshuf {
namespace {

std::string_view TakeFront(std::string_view& bytes, uint64_t most) {
  const std::string_view front = bytes.substr(0, most);
  bytes.remove_prefix(front.size());
  return front;
}

}  // namespace

void RepeatRenamer::Add(std::string_view bytes, std::span<const RecordRow> rows, ChunkWriter& out) {
  while (!bytes.empty()) {
    if (record_bytes_left_ == 0) Begin(rows[records_begun_++]);
    const std::string_view part = TakeFront(bytes, record_bytes_left_);
    record_bytes_left_ -= part.size();
    folder_.empty() ? out.Append(part) : AddOfRepeat(part, out);
  }
}

void RepeatRenamer::Begin(const RecordRow& row) {
  record_bytes_left_ = row.size;
  folder_.clear();
  const auto& bounds = rules_->renamed();
  if ((std::ranges::upper_bound(bounds, row.number) - bounds.begin()) % 2 == 0) return;
  const RecordKey key = cipher_.KeyOf(row.number);
  folder_ = fmt::format("{:016x}{:016x}", key.high, key.low);
}

void RepeatRenamer::AddOfRepeat(std::string_view bytes, ChunkWriter& out) {
  while (!bytes.empty()) {
    if (data_bytes_left_ > 0) {
      const std::string_view data = TakeFront(bytes, data_bytes_left_);
      data_bytes_left_ -= data.size();
      out.Append(data);
      continue;
    }
    head_ += TakeFront(bytes, kTarBlockBytes - (head_.size() % kTarBlockBytes));
    if (const std::optional<TarMember> member = ParseTarMember(head_)) {
      MoveTarMember(head_, *member, folder_);
      out.Append(head_);
      head_.clear();
      data_bytes_left_ = member->bytes() - member->head_bytes;
    }
  }
}

}  // namespace eshuf
