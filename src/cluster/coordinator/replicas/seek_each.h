// A survey of some of an owner's blobs, which may be too many for the event loop.
#pragma once

#include <cstddef>
#include <functional>
#include <utility>

#include "cluster/coordinator/documents/steps.h"
#include "cluster/coordinator/replicas/survey.h"

namespace eshuf {

// Tells `note` where the blob of each number below `count` is, in order. Both functions may run on
// other threads.
inline Task<> SeekEach(Fleet fleet, size_t count, std::function<pb::Blob(size_t)> blob_at,
                       std::function<void(size_t, const Copies&)> note, SurveyScope scope = {}) {
  BlobList blobs;
  co_await OffloadInSteps(fleet.host, count, [&](size_t begin, size_t end) {
    for (size_t number = begin; number < end; ++number) blobs.Append(BlobList(blob_at(number)));
  });
  const Survey survey = co_await Survey::Take(fleet, std::move(blobs), std::move(scope));
  co_await OffloadInSteps(fleet.host, count, [&](size_t begin, size_t end) {
    for (size_t number = begin; number < end; ++number)
      note(number, survey.Of(survey.BlobAt(number)));
  });
}

}  // namespace eshuf
