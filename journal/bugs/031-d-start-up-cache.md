# The image's start-up cache crashed on another kind of CPU

**How it showed.** A cache that was recorded on a CPU with AVX-512 was loaded by a proxy on an emulated CPU without it. The proxy served, and
then died with `SIGILL` in an adapter during G1's marking, in two runs of two. The Dockerfile records the cache where the image is built.

**Cause.** JDK 25 before 25.0.5 puts the adapters between compiled and interpreted code into the cache as machine code, and does not check
the CPU that loads them (JDK-8388703).

| Option | Verdict |
|---|---|
| Record the cache at each container's start | It takes longer than the start that it would shorten |
| Refuse a JDK before 25.0.5 | It would refuse the JDK that the project is built with |
| `-XX:-AOTAdapterCaching` | Chosen. The same proxy then survived three marking cycles |

**Test.** `CompilerOptionsTest.theStartUpCacheHoldsNoMachineCode` records a cache with the common options, and reads the JVM's log of it.
The crash itself needs an emulator, so no test has it.

**Not checked.** What the flag adds to a start, and real hardware of two kinds.
