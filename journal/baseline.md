# Baseline

The tag `baseline` is commit c99a505d31c3c44359c8d753336f3e80e504d185. The main job and the whole migration work there, and `.ci/run` passes. Later versions are measured against it.

It already has the cached range summaries and the changes in `overload.md`. No lookup or announce tuning precedes it. The figures in `comparison.md` are from the slightly earlier commit 3900ac6.
