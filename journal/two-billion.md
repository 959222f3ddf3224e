# Two billion vertices on 96 machines

Only [release 0.1.0](large-graph.md#the-run-on-release-010) has run this graph. It takes 717 GB, so no single machine of ours can hold it.

## The questions

1. Do today's formats, the archive and the directory work with 16,384 partitions and a hub of 50 million edges?
2. At which rate does `churn` hold 50 ms, and what happens at 38,400 a second?
3. Does an index over 1.25 billion accounts get built to the end under load?
4. What do clients see when over 500 partitions go cold at once, when a machine is lost, and when a zone is?
5. Is every answer right, and does the audit pass afterwards?
