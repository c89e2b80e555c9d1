// How a member of etcd that is about to start learns what the others are doing.
#pragma once

#include <filesystem>
#include <map>
#include <nlohmann/json_fwd.hpp>
#include <set>
#include <span>
#include <string>
#include <utility>

#include "app/launch/etcd_access.h"
#include "app/launch/etcd_start.h"
#include "app/launch/settings.h"

namespace eshuf {

// What a waiting launcher answers on its peer port, where etcd would list its members.
nlohmann::json WaitingReply(const MemberView& self, const Settings& settings,
                            const std::set<std::string>& milestones);

class EtcdSurvey {
 public:
  // `members` has a view for each metadata host, and `folder` is that of `members[self]`. What the
  // arguments refer to must outlive it.
  EtcdSurvey(Host& host, const Settings& settings, EtcdAccess& etcd, std::span<MemberView> members,
             size_t self, std::filesystem::path folder)
      : host_(&host),
        settings_(&settings),
        etcd_(&etcd),
        members_(members),
        self_(self),
        folder_(std::move(folder)) {}

  // Replaces the views of the other members.
  Task<> Update();
  [[nodiscard]] const std::string& last_failure() const { return last_failure_; }

  // Those that other launchers have found in their coordinators' folders, as text.
  [[nodiscard]] std::set<std::string> Milestones() const;

  Task<HttpResponse> AskForMembers(size_t member);

 private:
  Task<> Probe(size_t member);
  Task<MemberView> ViewOf(size_t member);
  Task<bool> HasRestored(std::string client_url);

  Host* host_;
  const Settings* settings_;
  EtcdAccess* etcd_;
  std::span<MemberView> members_;
  size_t self_;
  std::filesystem::path folder_;
  std::set<std::string> learner_urls_;                  // As any running member lists them.
  std::map<size_t, std::set<std::string>> milestones_;  // By member.
  std::string last_failure_;
};

}  // namespace eshuf
