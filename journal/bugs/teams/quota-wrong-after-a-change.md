# Quotas were passed after they had been changed

Severity: minor. Fixed in 0.3.0.

**Found by** an independent tester (a model). Its script was lost, so the case was rebuilt from the code.

**How it showed.** A team queued jobs under `--max-jobs 900`, and was set back to the default. A burst then took it to 1,199 jobs of
1,000. A team whose `--max-stored` was lifted and set again within a second passed that too.

**Cause.** The default is kept by slots, and jobs that came in under a set quota, or under 0.2.0, hold none. A set quota starts from
the usage that its last check in the same second wrote down, which growth without a quota does not change.

**Fix.** A job's record says whether it holds a slot. While a team has an active job without one, the default is checked as a set
quota is. A change of a team clears the usage that was written down.

**Tests.** `Access.TheQuotaOfJobsIsExactAfterAChange` and `Access.AQuotaCountsWhatCameWhileItWasLifted`.

**Cost.** Such a team's submissions take turns until those jobs have ended.
