// What the commands that talk to a cluster share.
#pragma once

#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <utility>

#include "cluster/client/api_client.h"
#include "runtime/base/task.h"
#include "runtime/io/real_host.h"

namespace eshuf {

// The cluster that ESHUF_URL and ESHUF_TOKEN name.
class Connection {
 public:
  explicit Connection(bool tells_of_delays = true);  // Throws kInvalid if either is missing.

  RealHost& host() { return *host_; }
  ApiClient& api() { return api_; }

  // The body of a GET.
  std::string Fetch(std::string path, HttpQuery query = {});

  template <typename T>
  T Run(Task<T> task) {
    return host_->Run(std::move(task));
  }

 private:
  std::unique_ptr<RealHost> host_;
  std::unique_ptr<Network> secure_;
  ApiClient api_;
};

// Whether a word that may name either means a job, and not a folder.
bool NamesJob(const std::string& word);

// Prints the one value of --json on standard output. Bytes that are not UTF-8 become U+FFFD.
void PrintJson(const nlohmann::json& value);

}  // namespace eshuf
