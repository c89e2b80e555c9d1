// The checks behind the rules in rules.cc. Each throws a BrokenRule if the inputs break its rule.
#pragma once

#include <string>
#include <vector>

#include "records/input/rules/inspection.h"

namespace eshuf {

// one_set.cc
BrokenRule SeveralSets(std::string_view sets);
void CheckCopies(const Evidence& evidence);
void CheckLinks(const Evidence& evidence);
void CheckOutputs(const Evidence& evidence);
void CheckSeries(const Evidence& evidence);
void CheckCompanions(const Evidence& evidence);

// splits.cc
void CheckSplits(const Evidence& evidence);

// energon.cc
void CheckEnergonSplits(const Evidence& evidence);
void CheckEnergonExclusions(const Evidence& evidence);

// megatron_sets.cc
void CheckMegatronSets(const Evidence& evidence);

// uncommitted_files.cc
void CheckCommits(const Evidence& evidence);

// table_formats.cc
void CheckLoggedTables(const Evidence& evidence);
void CheckLance(const Evidence& evidence);
void CheckJoinedParquet(const Evidence& evidence);

// partitioned_tables.cc
void CheckOnePartitioning(const Evidence& evidence);
void CheckPartitionsOfText(const Evidence& evidence);
void CheckPartitionsOfPart(const Evidence& evidence);
void CheckPartitionsAboveParquet(const Evidence& evidence);
void CheckBarePartitions(const Evidence& evidence);
void CheckDoubledPartitions(const Evidence& evidence);
// For the user, on each column of text that only a folder's name holds.
std::vector<std::string> PartitionNotes(std::span<const std::string> paths, const Inputs& inputs);

// token_names.cc
void CheckNamesOfTokenFiles(const Evidence& evidence);

// text_parts.cc
void CheckCutText(const Evidence& evidence);
void CheckCommonFirstRow(const Evidence& evidence);

}  // namespace eshuf
