# One long path took a mount from all teams

Severity: failure. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** A team without roots asked for exports to a path of 1 MB. Resolving it took minutes, so the coordinator took
the whole mount for hung, and refused it to everyone.

**Cause.** Each step of the path resolved all the steps before it again, and nothing limited the length.

**Fix.** A path must be shorter than 4,096 bytes, as Linux requires anyway, and each step looks at one name.

**Test.** `Roots.NoLinkOrDotsLeadOut`.

**Cost.** None.
