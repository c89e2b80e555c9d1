# A profile of `aws login` became another identity

Severity: wrong answer. Fixed in 0.6.0.

**Found by** an independent tester (a model).

**How it showed.** With `AWS_PROFILE` naming such a profile, requests were signed as the container's role.

**Cause.** `login_session` was an unknown setting, so the profile seemed to name no keys. A botocore from before that command does the same.

**Fix.** The program refuses it as it does SSO, wherever botocore would take it, and names the `credential_process` that works. The package never goes on to the machine's role from such a profile.

**Test.** `test_a_login_profile_never_becomes_the_containers_role`.
