// The records of input files, of a folder of output and of a job, one at a time and in order.
#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <string_view>

#include "cluster/client/read/job.h"
#include "records/input/input.h"
#include "runtime/base/task.h"

namespace eshuf {

// The view lasts until the sink returns.
using WholeRecordSink = std::function<void(std::string_view)>;

void ForEachInputRecord(const Inputs& inputs, const WholeRecordSink& take);
void ForEachFolderRecord(const std::string& folder, const WholeRecordSink& take);

// This also gives the number that is stored with each record.
using NumberedRecordSink = std::function<void(uint64_t, std::string_view)>;
Task<> ForEachJobRecord(JobReader& job, NumberedRecordSink take);

}  // namespace eshuf
