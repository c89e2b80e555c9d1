// The options that ask for a mixture, and the table that shows one.
#pragma once

#include <CLI/CLI.hpp>
#include <cstdio>
#include <nlohmann/json_fwd.hpp>

#include "records/order/mix_request.h"

namespace eshuf {

// `request` must outlive the command.
void AddMixOptions(CLI::App& command, MixRequest& request);

// As the fields of POST /v1/jobs.
nlohmann::json MixFields(const MixRequest& request);

// Prints what ReportSources has put in `report`.
void PrintSources(const nlohmann::json& report, std::FILE* to = stdout);

// On standard error. PrintSources does that too.
void WarnOfUnevenHoldout(const nlohmann::json& report);

}  // namespace eshuf
