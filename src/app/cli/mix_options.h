// The options that ask for a mixture, and the table that shows one.
#pragma once

#include <CLI/CLI.hpp>
#include <cstdio>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "cluster/client/api_client.h"
#include "records/order/mix_request.h"

namespace eshuf {

// `request` and `after`, which gets the jobs and folders of --after, must outlive the command.
void AddMixOptions(CLI::App& command, MixRequest& request, std::vector<std::string>& after);

// What a job has consumed.
Task<EarlierEpoch> AskEarlierEpoch(ApiClient& api, std::string job);

// All but `after`, as the fields of POST /v1/jobs.
nlohmann::json MixFields(const MixRequest& request);

// Prints what ReportSources has put in `report`.
void PrintSources(const nlohmann::json& report, std::FILE* to = stdout);

}  // namespace eshuf
