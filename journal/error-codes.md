Codes for errors and problems are not in the product. The history has their code and tests.

# Codes for errors and problems

**The problem.** About 675 lines of the tests matched English, and one had found "hang" in "changed". Users' programs had the same choice: an HTTP
status that stands for many causes, such as 429 for a quota and for a rate, or the message. The program itself searched messages, for "versions differ"
and for an output folder that is not empty.

**The design.** An error has a kind, which decides what eshuf does about it, and a code for programs. The code is the kind's name unless
`error_codes.h` has a name for the cause. `health` has its own list. Nothing here was measured, since none of it is on a job's path.

| question | chosen | rejected |
|---|---|---|
| The type of a code | A name with its usual kind, in a header that only the throwers include. | An enum in `error.h` needs a second table of names, rebuilds every file for each new code, and cannot pass on a name that it does not know. |
| Where a failed command prints it | With `--json`, one last line of standard error. | Standard output may already hold a result, as for `health` and `rm`. And `submit --json \| jq -r .job` would give `null` where it gave nothing. A suffix on every message would need parsing. |
| `health` | `problem_codes`, in the order of `problems`. | Objects in `problems` would break programs that print its strings. |
| A failed job | `job_failed`, from the client. | The cause's code would be a new field of the stored record. |

**What went wrong.** A code is lost wherever an error is caught and thrown again with another kind. Two converted tests showed that for `outside_roots`,
which a worker turns into "not found" and the client then into "invalid". Both places now keep it. Others give the code of their new kind. To add context
and keep the code, write `Error(error.code(), ...)`.

**What stays text.** A test keeps its message where it checks a file's name, a number or the way out. That is most tests of bad input, whose code is
`invalid`. `cat` has no `--json`, and so prints no code. PyTorch makes a worker's exception anew from its message, so that one has its class's code.
