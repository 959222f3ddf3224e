# D3: a stranger's refusal stopped every storage node

**Found by** independent testing of the core (a model).

**How it showed.** The nodes still listed the directory's old addresses, as the documented change of addresses has them do. Another
cluster's directory started there, and within two seconds all nodes had exited.

**Cause.** A node sends every twentieth heartbeat to all addresses, and stopped at the first refusal, whoever gave it.

**Fix.** A refusal stops a node only if no directory has ever sent it an image, after 0.7 s of asking all addresses. Otherwise it logs one
warning, and does not take the stranger for its leader. An image of another cluster is ignored. A folder that is put into the wrong cluster
is still refused, since all addresses then refuse it.

**What is left.** A node that starts while its own directory has no leader and the stranger does still exits, and must be started again.

**Cost.** A running node whose directory has been replaced by another cluster's stays up, unready. Nothing else.

**Tests.** `StrangerTest`. `FailoverTest` still covers the foreign folder.
