#include "cluster/coordinator/catalog/records.h"

#include <algorithm>

#include "runtime/base/bytes.h"

namespace eshuf {
namespace {

constexpr size_t kIdDigits = 16;

bool IsLetterOrDigit(char c) {
  return (c >= 'a' && c <= 'z') || (c >= 'A' && c <= 'Z') || (c >= '0' && c <= '9');
}

bool IsNameCharacter(char c) { return IsLetterOrDigit(c) || c == '.' || c == '_' || c == '-'; }

}  // namespace

std::string IdText(uint64_t id) { return fmt::format("{:016x}", id); }

std::optional<uint64_t> ParseId(std::string_view text) {
  return text.size() == kIdDigits ? ParseWholeNumber(text, 16) : std::nullopt;
}

uint64_t StoredId(std::string_view text) {
  const std::optional<uint64_t> id = ParseId(text.substr(text.rfind('/') + 1));
  if (!id) throw Error(ErrorKind::kCorrupt, "metadata '{}' does not end with an id", text);
  return *id;
}

void CheckName(std::string_view what, std::string_view name) {
  if (name.empty() || name.size() > 128 || !IsLetterOrDigit(name.front()) ||
      !std::ranges::all_of(name, IsNameCharacter)) {
    throw Error(ErrorKind::kInvalid,
                "'{}' is no {} name: use 1 to 128 ASCII letters, digits, '.', '_' and '-', "
                "beginning with a letter or a digit",
                name.substr(0, 200), what);
  }
}

Task<> DeleteEntries(MetaStore& meta, std::vector<MetaEntry> entries) {
  while (!entries.empty()) {
    MetaTransaction batch;
    for (; !entries.empty() && batch.deletes.size() < kBatchEntries; entries.pop_back()) {
      batch.deletes.push_back(std::move(entries.back().key));
    }
    co_await meta.Commit(std::move(batch));
  }
}

// By the order of their writes, so a wrong clock drops nothing early.
Task<> DeleteOldest(MetaStore& meta, std::string prefix, size_t kept) {
  if ((co_await meta.Glimpse(prefix)).count <= kept + (kept / 10)) co_return;
  std::vector<MetaEntry> entries = (co_await meta.List(prefix, 0)).entries;
  std::ranges::sort(entries, {}, &MetaEntry::revision);
  entries.resize(entries.size() - std::min(entries.size(), kept));
  co_await DeleteEntries(meta, std::move(entries));
}

}  // namespace eshuf
