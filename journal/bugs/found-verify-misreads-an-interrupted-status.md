# `keystone verify` ended with a `NoSuchElementException` after SIGTERM

**Found by** a run that was interrupted (a model). It was repeated by sending SIGTERM to `verify` and to the `status` command that it was running.

**Cause.** `LocalCluster.status` ignored the command's exit code, and took its empty output for a cluster without processes. The next fault looked for a directory member
among them. Unlike the other commands, it also went on after the interrupt had stopped the cluster, which could then be judged as broken.

**Fix.** A `status` that fails, or that follows the stop, ends the run with a message that says so.

**Cost.** A `status` that fails for another reason now ends the run too, with exit code 2. While a cluster recovered, it used to be asked again.

**Test.** `LocalClusterTest`.
