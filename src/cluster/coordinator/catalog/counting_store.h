// For tests: a store that counts what is listed from it.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <utility>

#include "cluster/coordinator/meta/memory_meta_store.h"

namespace eshuf {

class CountingStore final : public MemoryMetaStore {
 public:
  using MemoryMetaStore::MemoryMetaStore;

  Task<MetaListing> List(std::string prefix, int64_t changed_after) override {
    MetaListing listing = co_await MemoryMetaStore::List(std::move(prefix), changed_after);
    ++listings;
    entries_listed += listing.entries.size();
    co_return listing;
  }

  int listings = 0;
  size_t entries_listed = 0;
};

}  // namespace eshuf
