// Lets many tasks ask one question at the cost of few, and still get no answer older than their
// call.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <utility>

#include "runtime/base/signal.h"
#include "runtime/base/task.h"
#include "runtime/io/host.h"

namespace eshuf {

// For what every rank of a training run asks. Each of a rank's few requests may wait this long.
inline constexpr Duration kPaceOfRanks = kFastPoll / 2;

// For each key, one question is under way at a time. Those who arrive meanwhile share the next.
// While they are shared, questions are also `pace` apart, however quickly they are answered.
template <typename Key, typename Answer>
class FreshAnswers {
 public:
  explicit FreshAnswers(Host& host, Duration pace = 0s) : host_(&host), pace_(pace) {}

  // Returns or throws as the `ask` of any caller with this key does.
  Task<Answer> Get(Key key, std::function<Task<Answer>()> ask) {
    const std::shared_ptr<Question> question = QuestionFor(std::move(key));
    const uint64_t too_old = question->asked;
    ++question->newcomers;
    while (question->answered <= too_old && question->has_asker) co_await question->left.Wait();
    if (question->answered <= too_old) {
      question->has_asker = true;
      const std::unique_ptr<Question, Leave> asker(question.get());
      const Duration early = question->next_due - host_->Now();
      if (early > 0s) co_await host_->Sleep(early);
      if (std::exchange(question->newcomers, 0) > 1) {
        question->next_due = host_->Now() + pace_;
      }
      ++question->asked;
      question->answer.emplace(co_await Try(ask()));
      question->answered = question->asked;
    }
    co_return static_cast<Answer>(question->answer->value());
  }

 private:
  struct Question {
    bool has_asker = false;
    Signal left;  // The asker has.
    size_t newcomers = 0;
    Instant next_due;
    uint64_t asked = 0;
    uint64_t answered = 0;
    std::optional<Result<Answer>> answer;
  };

  struct Leave {
    void operator()(Question* question) const {
      question->has_asker = false;
      question->left.NotifyAll();
    }
  };

  std::shared_ptr<Question> QuestionFor(Key key) {
    if (questions_.size() >= sweep_at_) {
      std::erase_if(questions_, [now = host_->Now()](const auto& entry) {
        return entry.second.use_count() == 1 && entry.second->next_due <= now;
      });
      sweep_at_ = std::max<size_t>(2 * questions_.size(), 16);
    }
    std::shared_ptr<Question>& question = questions_[std::move(key)];
    if (!question) question = std::make_shared<Question>();
    return question;
  }

  Host* host_;
  Duration pace_;
  std::map<Key, std::shared_ptr<Question>> questions_;
  size_t sweep_at_ = 0;
};

}  // namespace eshuf
