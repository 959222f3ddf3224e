# A seed now and then replayed differently

**Found by** `SimulationTest.aSeedReplaysExactly`. **The cause is not established, and the fault remains.**

**How it showed.** Seed 8 usually has 532,183 events. Twice it had 536,992, each time in a JVM that had run seeds 1 to 7. Both outcomes pass
every check.

**What was changed.** A proxy closed a replaced relay's links in the order of their identity hashes, and now does so in a fixed order. An
instrumented `HashMap` showed no other such walk in this seed. Before the change 2 of 20 runs differed, and after it none of 23.

**What speaks against that cause.** 57 runs with the order forced (reversed, rotated or shuffled) all had the usual count.

**What else was tried.** Constant and sequential identity hashes, frequent collections, C1 alone, and a check for events from other threads.
A timeout cut those runs off at 30 to 75%, and none had diverged by then. No run that differed was traced, which is the next step.

**It failed again after that change,** with the same two counts, so the relays were not the cause. The test itself has failed in two runs of three, far more
often than seed 8 has outside it. By reading, neither the jobs' soft reserve of heap nor the views' static counter reaches a simulated message.
