# A seed now and then replayed differently

**Found by** `SimulationTest.aSeedReplaysExactly`. **The cause was a fault in the JDK's compiler.** The wrong guesses come first.

**How it showed.** Seed 8 usually has 532,183 events. Twice it had 536,992, each time in a JVM that had run seeds 1 to 7. Both outcomes pass
every check.

**What was changed.** A proxy closed a replaced relay's links in the order of their identity hashes, and now does so in a fixed order. An
instrumented `HashMap` showed no other such walk in this seed. Before the change 2 of 20 runs differed, and after it none of 23.

**What speaks against that cause.** 57 runs with the order forced (reversed, rotated or shuffled) all had the usual count.

**What else was tried.** Constant and sequential identity hashes, frequent collections, C1 alone, and a check for events from other threads.
A timeout cut those runs off at 30 to 75%, and none had diverged by then. No run that differed had been traced.

**It failed again after that change,** with the same two counts, so the relays were not the cause. The test itself has failed in two runs of three, far more
often than seed 8 has outside it. By reading, neither the jobs' soft reserve of heap nor the views' static counter reaches a simulated message.

## The cause

I traced both runs of seed 8 in a JVM that had run the other seeds twice, with logging on, which the test turns off. They agreed for 45 simulated
seconds. Then a node refused a read in one, and had logged a `NullPointerException` in `Piece.list`, for a parameter that it had used four lines
earlier. Java does not allow that.

Between the two uses lies `Block next = more ? get(...) : block`. The C2 compiler allocates neither block. When compiled code meets a branch that it has
never seen, it must make them for the interpreter, and with `ReduceAllocationMerges` it makes only the one that was chosen. The other is null, though it
is still in use. Seventeen lines show this every time on Temurin 25.0.3, and never with the optimization off. They are now `CompilerOptionsTest`.
That explains why only a warm JVM showed it, and only once. Seed 8 then differed in both of two more JVMs, and in neither of two with it off.

So it was no fault of the test tools, as I had filed it. A real node could have refused a read so. Where null has a meaning, such as "no such row", it
could have given a wrong answer, though none was seen. Rewriting that line would have left every other choice between two new objects, so the
optimization is off in every Keystone JVM. What that costs was not measured by itself.
