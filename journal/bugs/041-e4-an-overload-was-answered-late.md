# An overload was answered seconds late, and a stall's backlog was refused

**Found by** the first run of a wide cluster past its peak.

**How it showed.** Offered 1.25 times what it could serve, the median request took 5 s. After a proxy's pause of 2 s at half of the peak, 8,572 requests were refused.

**Cause.** Refused connections were rested until the client had none left. The limit on concurrency collapsed under its own refusals, or crept up until nothing queued. Any queue that stood for 1.5 s counted as an overload.

**Fix.** Refusals are paid from a loop's spare time, the limit follows the best recent throughput, and a stall's backlog is counted and worked off. [The design's entry](../refusing-the-excess.md) has the options, what failed,
and what is left: a proxy whose own CPU is full still answers late.

**Cost.** A refusal comes after a wait of 50 ms, where it came after 10.

**Tests.** `PooledClientTest`, and `AdmissionTest.aFullLoopSpendsLittleOnRefusals`.
