# D3: a stranger's refusal stopped every storage node

**Found by** independent testing of the core (a model).

**How it showed.** The nodes still listed the directory's old addresses, as the documented change of addresses has them do. Another
cluster's directory started there, and within two seconds all nodes had exited.

**Cause.** A node sends every twentieth heartbeat to all addresses, and stopped at the first refusal, whoever gave it.

**Fix.** A node stops only if no directory has ever sent it an image, and every address has refused it. Followers refuse too, so a folder that
is put into the wrong cluster is still refused at once. Otherwise the node logs one warning, and does not take the stranger for its leader. An
image of another cluster is ignored.

The first fix stopped a node at any refusal after 0.7 s without an image. One that started while its own directory was down still exited.

**Cost.** A node with a foreign folder stays up, unready, while one of the members is down. So does a running node whose directory has been
replaced by another cluster's.

**Tests.** `StrangerTest`. `FailoverTest` still covers the foreign folder.
