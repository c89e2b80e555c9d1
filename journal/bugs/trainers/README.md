# Lessons: trainers

Most of these bugs skipped or repeated records at a resume, without an error. Nearly all have one cause, and most of the code that they describe is gone.

- **A loader cannot know what a loop is for.** [A look](look-moves-plain-state.md), [a preview](preview-takes-the-place.md), [a validation](accelerate-validation-still-empty.md) and [a second pass](reused-loader-gives-empty-loop.md)
  make the same calls as training. Each rule that guessed [refused sound programs](sound-loops-taken-for-looks.md) or left a hole. Now [the trainer states its place](../../a-stated-place.md), and reading moves nothing.
- **Look for two programs that make the same calls.** If they need different answers, no fix exists, and the interface must change. [One entry](bookmark-guesses-what-a-run-counts.md) took three fixes to find that out.
- **One fact needs one owner.** The position [had several](position-had-several-owners.md), and [one field held two numbers](bookmark-takes-pass-for-epoch.md).
- **Patching a framework breeds bugs.** Reading the stack and private counters needed a fix for each feature, as with [Lightning's finders](lightning-finder-drops-resume.md) and [Accelerate's list of loaders](accelerate-later-epoch.md).
  Use [public hooks](../../trainers-by-public-hooks.md).
- **Fetched is not trained.** Wrappers [read ahead](accelerate-plain-loader-loses-a-batch.md), and no checkpoint holds [accumulated gradients](lightning-loses-accumulated-batches.md).
- **A generator that has raised is finished,** so a caught error [ended the epoch](collate-error-ends-epoch.md). That came back [in two](records-end-short-after-error.md) [more places](fabric-wrapper-ends-loop.md).
- **Ranks must compare what they read.** A seed for each rank [lost a third of the records](ranks-slice-different-epochs.md), and [one comparison](ranks-compare-only-once.md) was not enough.
- **Refuse early.** A refused save loses weights, so raise at the first batch where you can. [One fix](numbered-preview-is-still-saved.md) was dropped for that reason.
- **A state's keys are a stored format.** PyTorch's distributed checkpoint [dropped the optional ones](distributed-checkpoint-loses-a-pass.md).
- **Generate programs, and resume each from every step.** That found [cases](accelerate-later-loader-finished.md) [that](failed-fit-turns-checks-off.md) nobody had thought of.

[The index](../INDEX.md#trainers) lists all of this area's entries.
