# A run's past is in its match

**The problem.** Where an epoch starts in each dataset was worked out from the arguments of the day. After an edit of the mixtures or the weights, every record of the next epochs had been trained on.

| option | outcome |
|---|---|
| Save only the amounts consumed before the epoch | A resume within the epoch also needs its mixture, and the run's name needs the first one. |
| **Save each mixture that was due, once for each change** | Chosen. The dry runs are repeated from those, so requests and orders stay as they were. |
| With other fixed amounts, go on where the run ended | It would change the order of stages that repeated nothing. |
| **Refuse other fixed amounts if they would repeat records early** | Chosen. The error names `mixture`, which then goes on exactly. |
| Never shuffle a mixture ahead | Each epoch would wait for its shuffle. So the early answer is a guess, and the epoch is planned again if it changes. |

**What failed.** The first rule asked each stage to start where the last had ended. That refused two sound runs of the tests: one took an earlier, untouched stretch of the same pass, and one skipped an epoch.
So the match keeps the stretches that were taken, [until they cover a pass](bugs/runs/a-gap-in-a-pass-is-forgotten.md).

A wrong guess costs one shuffle. Its job stays until `keep_last` or its expiry removes it, since another run may be reading it. Matches of earlier releases have no past, and resume as they did.
