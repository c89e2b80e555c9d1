#include "cluster/store/use_mark_file.h"

#include "cluster/store/checked_file.h"

namespace eshuf {
namespace {

constexpr const char* kFile = "witnesses";  // What 0.5.0 kept under this name counts as the mark.
constexpr Duration kDiskPatience = 2s;

}  // namespace

Task<pb::UseMark> UseMarkFile::Exchange(const pb::UseMark& told) {
  const Semaphore::Permit turn =
      co_await Within(*host_, kDiskPatience, "the disk", turns_.Acquire());
  if (!is_marked_) {
    co_await host_->Offload([&] {
      const bool exists = LoadCheckedFile(*disk_, kFile).has_value();
      if (told.used() && !exists) SaveCheckedFile(*disk_, kFile, "");
      is_marked_ = exists || told.used();
    });
  }
  pb::UseMark mark;
  mark.set_used(is_marked_);
  co_return mark;
}

}  // namespace eshuf
